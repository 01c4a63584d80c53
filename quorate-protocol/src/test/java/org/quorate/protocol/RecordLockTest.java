package org.quorate.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.quorate.protocol.RecordLock.State;
import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.Lock;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Record;

class RecordLockTest {
  private static final long EPOCH = 1;
  private static final long OFFERED_TIMESTAMP = 10;
  private static final long GRANT_TIMESTAMP = 20;
  private static final long READ_TIMESTAMP = 30;
  private static final long COMMIT_TIMESTAMP = 40;
  private static final Change WRITE =
      Change.newBuilder().setReplace(Change.Replace.newBuilder().setDelete(true)).build();
  private static final Change UPDATE =
      Change.newBuilder().setAdd(Change.Add.newBuilder().setDelta(1)).build();
  private static final RecordLock PREDECESSOR =
      RecordLock.createLock(ByteString.EMPTY, /* attemptId= */ 2, /* priority= */ 1);

  /** The next state and grant timestamp of a granted lock. Each merged lock was granted too. */
  private static final String TABLE =
      """
      READ               | MERGE_WRITE                  | WRITE_PENDING 20
      READ               | MERGE_PROVISIONAL            | SHARED_PROVISIONAL 0
      READ               | MERGE_SHARED                 | SHARED_PENDING 0
      READ               | MERGE_COMMITTED              | COMMITTED 0
      READ               | REQUEST_CHANGE               | WRITE_PENDING 20
      SHARED_PROVISIONAL | CONFIRM                      | SHARED_PENDING 31
      SHARED_PROVISIONAL | MERGE_READ MERGE_WRITE MERGE_SHARED | SHARED_PENDING 0
      SHARED_PROVISIONAL | MERGE_COMMITTED              | COMMITTED 0
      SHARED_PENDING     | MARK_PROVISIONAL             | SHARED_PROVISIONAL 20

      WRITE_PENDING SHARED_PENDING                         | MERGE_COMMITTED  | COMMITTED 20
      READ WRITE_PENDING SHARED_PROVISIONAL SHARED_PENDING | COMMIT           | COMMITTED 20
      READ WRITE_PENDING SHARED_PROVISIONAL COMMITTED      | MARK_PROVISIONAL | illegal

      READ               | * | READ 20
      WRITE_PENDING      | * | WRITE_PENDING 20
      SHARED_PROVISIONAL | * | SHARED_PROVISIONAL 20
      SHARED_PENDING     | * | SHARED_PENDING 20
      COMMITTED          | * | COMMITTED 20
      """;

  enum Event {
    REQUEST_READ,
    REQUEST_CHANGE,
    MARK_PROVISIONAL,
    CONFIRM,
    COMMIT,
    MERGE_READ,
    MERGE_WRITE,
    MERGE_PROVISIONAL,
    MERGE_SHARED,
    MERGE_COMMITTED
  }

  static List<Arguments> listCases() {
    return StateTable.parseTable(State.class, Event.class, TABLE);
  }

  @ParameterizedTest(name = "{1} in {0}: {2}")
  @MethodSource("listCases")
  void followsStateTable(State state, Event event, String expected) {
    RecordLock lock = createGrantedLock(state);

    if (expected.equals("illegal")) {
      assertThatThrownBy(() -> applyEvent(lock, event))
          .isInstanceOf(IllegalStateException.class)
          .hasMessageContaining(state.name());
    } else {
      RecordLock next = applyEvent(lock, event);
      assertThat(next.getState() + " " + next.getGrantTimestamp()).isEqualTo(expected);
      assertThat(next.isGrantedIn(EPOCH)).isEqualTo(next.getGrantTimestamp() > 0);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "READ, true",
    "WRITE_PENDING, true",
    "SHARED_PROVISIONAL, false",
    "SHARED_PENDING, true",
    "COMMITTED, false"
  })
  void blocksOnlyReadsThatItCouldPrecede(State state, boolean blocksReads) {
    RecordLock lock = createGrantedLock(state);

    assertThat(lock.blocksReadAt(OFFERED_TIMESTAMP, createRecord(0, 0))).isEqualTo(blocksReads);
    assertThat(lock.blocksReadAt(OFFERED_TIMESTAMP - 1, createRecord(0, 0))).isFalse();
    assertThat(lock.blocksReadAt(READ_TIMESTAMP, createRecord(1, READ_TIMESTAMP + 1))).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "READ, false, false",
    "WRITE_PENDING, true, true",
    "SHARED_PROVISIONAL, false, false",
    "SHARED_PENDING, false, false",
    "COMMITTED, false, true"
  })
  void endsWithNewerRecord(State state, boolean endsWithAnyVersion, boolean endsAtCommitTimestamp) {
    RecordLock lock = createGrantedLock(state);

    assertThat(lock.isObsolete(createRecord(0, 0))).isFalse();
    assertThat(lock.isObsolete(createRecord(1, COMMIT_TIMESTAMP - 1)))
        .isEqualTo(endsWithAnyVersion);
    assertThat(lock.isObsolete(createRecord(1, COMMIT_TIMESTAMP))).isEqualTo(endsAtCommitTimestamp);
  }

  @ParameterizedTest
  @EnumSource(State.class)
  void mayCommitBelowItsGrant(State state) {
    RecordLock lock = createGrantedLock(state);

    assertThat(lock.mayPrecede(OFFERED_TIMESTAMP - 1)).isFalse();
    assertThat(lock.mayPrecede(OFFERED_TIMESTAMP)).isEqualTo(state != State.COMMITTED);
    assertThat(lock.mayPrecede(COMMIT_TIMESTAMP)).isTrue();
  }

  @ParameterizedTest
  @EnumSource(State.class)
  void grantIsStoredAndNeverSent(State state) {
    RecordLock lock = RecordLock.decode(createGrantedLock(state).encodeForStore());
    assertThat(lock.isGrantedIn(EPOCH)).isTrue();
    assertThat(lock.isGrantedIn(EPOCH + 1)).isFalse();
    assertThat(lock.hasPredecessor(PREDECESSOR)).isTrue();

    List<Lock> messages =
        List.of(
            lock.encodeForMerge(),
            lock.encodeForExport(),
            lock.encodeForFold(),
            lock.encodeForWaiter(/* includesChange= */ true));

    assertThat(RecordLock.decodeAll(messages))
        .noneMatch(
            copy ->
                copy.isGrantedIn(EPOCH)
                    || copy.getGrantTimestamp() > 0
                    || copy.hasPredecessor(PREDECESSOR));
  }

  private static RecordLock applyEvent(RecordLock lock, Event event) {
    return switch (event) {
      case REQUEST_READ -> addRequest(lock, null);
      case REQUEST_CHANGE -> addRequest(lock, lock.isShared() ? UPDATE : WRITE);
      case MARK_PROVISIONAL -> lock.markProvisional();
      case CONFIRM -> lock.confirmAbove(READ_TIMESTAMP);
      case COMMIT -> lock.markCommitted(COMMIT_TIMESTAMP);
      case MERGE_READ -> mergeLock(lock, State.READ);
      case MERGE_WRITE -> mergeLock(lock, State.WRITE_PENDING);
      case MERGE_PROVISIONAL -> mergeLock(lock, State.SHARED_PROVISIONAL);
      case MERGE_SHARED -> mergeLock(lock, State.SHARED_PENDING);
      case MERGE_COMMITTED -> mergeLock(lock, State.COMMITTED);
    };
  }

  private static RecordLock mergeLock(RecordLock lock, State sourceState) {
    return lock.mergeLock(RecordLock.decode(createGrantedLock(sourceState).encodeForMerge()));
  }

  private static RecordLock createGrantedLock(State state) {
    RecordLock empty =
        RecordLock.createLock(ByteString.EMPTY, /* attemptId= */ 1, /* priority= */ 1);
    RecordLock lock =
        switch (state) {
          case READ -> addRequest(empty, null);
          case WRITE_PENDING -> addRequest(empty, WRITE);
          case SHARED_PROVISIONAL -> addRequest(empty, UPDATE).markProvisional();
          case SHARED_PENDING -> addRequest(empty, UPDATE);
          case COMMITTED -> addRequest(empty, UPDATE).markCommitted(COMMIT_TIMESTAMP);
        };
    assertThat(lock.getState()).isEqualTo(state);
    return lock.addGrant(EPOCH, GRANT_TIMESTAMP, List.of(PREDECESSOR));
  }

  private static RecordLock addRequest(RecordLock lock, @Nullable Change change) {
    LockRequest.Entry.Builder entry = LockRequest.Entry.newBuilder();
    return lock.addRequest(
        LockRequest.newBuilder().setTimestamp(OFFERED_TIMESTAMP).build(),
        (change == null ? entry : entry.setChange(change)).build());
  }

  private static Record createRecord(long version, long timestamp) {
    return Record.newBuilder().setVersion(version).setTimestamp(timestamp).build();
  }
}
