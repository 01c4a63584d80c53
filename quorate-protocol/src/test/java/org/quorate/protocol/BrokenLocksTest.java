package org.quorate.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.quorate.protocol.wire.BrokenLock;
import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.LockBreak;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.Register;

class BrokenLocksTest {
  private static final BrokenLock LOCK =
      BrokenLock.newBuilder()
          .setTransactionId(ByteString.copyFrom(new byte[16]))
          .setAttemptId(7)
          .build();
  private static final Record RECORD = Record.newBuilder().addBrokenLocks(LOCK).build();

  @Test
  void updateFromBeforeBreakKeepsList() {
    RecordLock update =
        RecordLock.createLock(ByteString.EMPTY, /* attemptId= */ 1, /* priority= */ 1)
            .replaceChange(Change.newBuilder().setAppend(ByteString.EMPTY).build());

    assertThat(Records.applyLock(RECORD, update, /* commitTimestamp= */ 1).getBrokenLocksList())
        .containsExactly(LOCK);
  }

  @Test
  void reportsUnchosenRegisterOnlyIfRecordListsIt() {
    List<Register> promises =
        List.of(
            Register.newBuilder()
                .setAttemptId(7)
                .setLockBreak(LockBreak.getDefaultInstance())
                .build());

    assertThat(BrokenLocks.listUnsettled(promises, RECORD)).containsExactly(LOCK);
    assertThat(BrokenLocks.listUnsettled(promises, Record.getDefaultInstance())).isEmpty();
  }

  @Test
  void rejectsLongListAndMalformedId() {
    Change longList = Change.newBuilder().addAllBrokenLocks(Collections.nCopies(113, LOCK)).build();
    Change emptyId = Change.newBuilder().addBrokenLocks(BrokenLock.getDefaultInstance()).build();

    assertThatIllegalArgumentException()
        .isThrownBy(() -> BrokenLocks.checkList(longList))
        .withMessageContaining("113");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> BrokenLocks.checkList(emptyId))
        .withMessageContaining("length 0");
  }
}
