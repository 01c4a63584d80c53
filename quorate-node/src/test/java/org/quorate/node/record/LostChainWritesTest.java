package org.quorate.node.record;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.protocol.Keys;
import org.quorate.protocol.RecordLock;
import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.Vote;

class LostChainWritesTest {
  /** The write expects version 6 at timestamp 100. A commit timestamp of 0 is no outcome. */
  @ParameterizedTest
  @CsvSource({
    "6, 0, 50, WAITING",
    "6, 90, 150, BROKEN",
    "7, 110, 50, ACKNOWLEDGED",
    "7, 0, 0, ACKNOWLEDGED",
    "5, 110, 0, BROKEN",
    "5, 90, 50, BROKEN",
    "5, 90, 0, WAITING",
    "5, 90, 150, ACKNOWLEDGED"
  })
  void comparesWriteWithUnfoldedUpdates(
      long mark, long markedTimestamp, long unmarkedTimestamp, Vote.Kind expected) {
    Record record = Record.newBuilder().setKey(Keys.encodeKey("drill")).setVersion(5).build();
    Change update = Change.newBuilder().setAdd(Change.Add.newBuilder().setDelta(1)).build();
    List<RecordLock> locks =
        List.of(
            createLock(2, update.toBuilder().setBreakMark(mark).build(), markedTimestamp),
            createLock(3, update, unmarkedTimestamp));
    LockRequest request = LockRequest.newBuilder().setAttemptId(1).setTimestamp(100).build();

    assertThat(LostChainWrites.classifyWrite(record, locks, request, /* expectedVersion= */ 6))
        .isEqualTo(expected);
  }

  private static RecordLock createLock(long attemptId, Change change, long commitTimestamp) {
    return RecordLock.createLock(ByteString.EMPTY, attemptId, /* priority= */ 1)
        .replaceChange(change)
        .markCommitted(commitTimestamp);
  }
}
