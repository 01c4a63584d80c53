package org.quorate.testkit.simulation.disk;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.quorate.node.state.LiveRow;
import org.quorate.node.state.LockTable;
import org.quorate.node.state.LockTable.Ticket;
import org.quorate.node.state.NodeStore;
import org.quorate.node.state.ReadMarks;
import org.quorate.node.state.RowStore;
import org.quorate.protocol.KeyLayout;
import org.quorate.protocol.Keys;
import org.quorate.protocol.RecordLock;
import org.quorate.protocol.Records;
import org.quorate.protocol.VersionFloors;
import org.quorate.protocol.runtime.Counters;
import org.quorate.protocol.runtime.Environment;
import org.quorate.protocol.wire.AttemptOutcome;
import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.Lock;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.LockRequest.Mode;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.Route;
import org.quorate.protocol.wire.Row;
import org.quorate.testkit.simulation.runtime.EventQueue;
import org.quorate.testkit.simulation.runtime.SimulatedProcess;

class LockTableTest {
  private static final ByteString KEY = Keys.encodeKey("balance");
  private static final long ATTEMPT_ID = 100;
  private static final int BUSY_LOCK_COUNT = 16;
  private static final long COMMIT_TIMESTAMP = 40;
  private static final Change WRITE =
      Change.newBuilder().setReplace(Change.Replace.newBuilder().setDelete(true)).build();
  private static final Change UPDATE =
      Change.newBuilder().setAdd(Change.Add.newBuilder().setDelta(1)).build();
  private static final LockRequest REQUEST =
      LockRequest.newBuilder().setAttemptId(ATTEMPT_ID).setTimestamp(10).build();

  /**
   * The next state, by the state in the first line: none, or the first letter of READ,
   * WRITE_PENDING, PROVISIONAL, SHARED_PENDING or COMMITTED. A plus sign marks a new version.
   */
  private static final String TABLE =
      """
      STATE          | -       | R       | W  | P      | S      | C
      GRANT          | R       | R       | W  | P      | S      | C
      CONFIRM        | R       | R       | W  | S      | S      | C
      GRANT_BEHIND   | -       | R       | W  | S      | S      | C
      ACKNOWLEDGE    | W       | W       | W  | P      | S      | C
      MERGE          | W       | W       | W  | S      | S      | C
      ABANDON        | -       | -       | -  | -      | -      | -
      COMMIT         | - FETCH | R FETCH | -+ | C FOLD | C FOLD | C
      COMMIT_ON_BASE | - FETCH | R FETCH | -+ | -+     | -+     | -+
      NEWER_VERSION  | -+      | R+      | -+ | P+     | S+     | -+
      RAISE_FLOOR    | -       | R       | W  | P      | S      | C
      DELETE_ROW     | -       | -       | -  | -      | -      | -
      """;

  enum Event {
    GRANT,
    CONFIRM,
    /** Another attempt gets a read lock. */
    GRANT_BEHIND,
    ACKNOWLEDGE,
    MERGE,
    ABANDON,
    COMMIT,
    /** The outcome names this owner's version as the one that the change directly follows. */
    COMMIT_ON_BASE,
    NEWER_VERSION,
    RAISE_FLOOR,
    DELETE_ROW
  }

  private final EventQueue queue = new EventQueue();
  private final SimulatedProcess process = new SimulatedProcess(queue, () -> 0, 0);
  private final Environment environment =
      new Environment(process, new RowStoreTest.UnusedNetwork(), new Random(1), new Counters());
  private final NodeStore store =
      new NodeStore(
          new SimulatedStorage(queue, process, new Random(1), () -> 1_000, DiskImage.EMPTY),
          () -> 0);
  private final RowStore rows = new RowStore(environment, store, KeyLayout.PARTITIONED);
  private final ReadMarks readMarks = new ReadMarks(store);
  private final LockTable locks = rows.getLockTable();
  private final LiveRow row = rows.getRow(KEY);

  static List<Arguments> listCases() {
    List<List<String>> lines =
        TABLE.lines().map(Splitter.on('|').trimResults()::splitToList).toList();
    List<Arguments> cases = new ArrayList<>();
    for (Event event : Event.values()) {
      List<String> line = Iterables.find(lines, cells -> cells.get(0).equals(event.name()));
      for (int column = 1; column <= RecordLock.State.values().length + 1; column++) {
        cases.add(Arguments.of(lines.get(0).get(column), event, line.get(column)));
      }
    }
    return cases;
  }

  @ParameterizedTest(name = "{1} in {0}: {2}")
  @MethodSource("listCases")
  void followsStateTable(String state, Event event, String expected) {
    enterState(state);

    LockTable.RemainingWork work = applyEvent(event);

    assertThat(describeState() + (work == LockTable.RemainingWork.NONE ? "" : " " + work))
        .isEqualTo(expected);
    RowStore reloaded = new RowStore(environment, store, KeyLayout.PARTITIONED);
    assertThat(reloaded.getRow(KEY).getLocks()).containsExactlyInAnyOrderElementsOf(row.getLocks());
    assertThat(reloaded.getLockTable().getByteCount()).isEqualTo(locks.getByteCount());
  }

  @Test
  void grantOfNewEpochIsAboveLaterReads() {
    grantLock(REQUEST, WRITE, /* epoch= */ 1);
    readMarks.raiseMark(row.getPosition(), 30);

    assertThat(grantLock(REQUEST, WRITE, /* epoch= */ 1).getGrantTimestamp()).isEqualTo(10);
    assertThat(grantLock(REQUEST, WRITE, /* epoch= */ 2).getGrantTimestamp()).isEqualTo(31);
  }

  @Test
  void retriesReadsFirstAndThenOldestRequestUntilItsLastAnswer() {
    List<Long> retriedIds = new ArrayList<>();
    for (Ticket ticket :
        List.of(new Ticket(9, 1), new Ticket(5, 2), new Ticket(LockTable.READ_PRIORITY, 3))) {
      locks.putWaiter(
          KEY,
          ticket,
          /* requestBytes= */ 0,
          unused -> {
            retriedIds.add(ticket.id());
            return ticket.id() != 1;
          });
    }

    locks.retryWaiters(row);
    locks.retryWaiters(row);

    assertThat(retriedIds).containsExactly(3L, 2L, 1L, 1L);
  }

  private void enterState(String state) {
    if (state.equals("P")) {
      LongStream.rangeClosed(1, BUSY_LOCK_COUNT).forEach(attemptId -> mergeLock(attemptId, UPDATE));
    }
    if (!state.equals("-")) {
      grantLock(
          REQUEST,
          Map.of("R", Change.getDefaultInstance(), "W", WRITE).getOrDefault(state, UPDATE),
          /* epoch= */ 1);
    }
    if (state.equals("C")) {
      applyEvent(Event.COMMIT);
    }
    assertThat(describeState()).isEqualTo(state);
  }

  private String describeState() {
    RecordLock lock = row.getLock(ATTEMPT_ID);
    String name = lock == null ? "-" : lock.getState().name().replace("SHARED_PROVISIONAL", "P");
    return name.charAt(0) + (row.getRecord().getVersion() > 0 ? "+" : "");
  }

  /** Each request repeats the lock's change, as {@code LockVoter} refuses any other. */
  private LockTable.RemainingWork applyEvent(Event event) {
    RecordLock lock = row.getLock(ATTEMPT_ID);
    Change stored = lock == null ? Change.getDefaultInstance() : lock.getChange();
    Change next = Records.isShared(stored) ? UPDATE : WRITE;
    switch (event) {
      case GRANT -> grantLock(REQUEST, stored, /* epoch= */ 1);
      case CONFIRM ->
          grantLock(
              REQUEST.toBuilder().setCommitTimestamp(COMMIT_TIMESTAMP).build(),
              stored,
              /* epoch= */ 1);
      case GRANT_BEHIND ->
          locks.grantLock(
              row,
              REQUEST.toBuilder().setAttemptId(ATTEMPT_ID + 1).build(),
              LockRequest.Entry.getDefaultInstance(),
              /* epoch= */ 1,
              List.copyOf(row.getLocks()),
              readMarks);
      case ACKNOWLEDGE ->
          locks.acknowledgeWrite(
              row, REQUEST, LockRequest.Entry.newBuilder().setChange(next).build());
      case MERGE -> mergeLock(ATTEMPT_ID, next);
      case NEWER_VERSION ->
          rows.mergeRecord(
              Record.newBuilder().setKey(KEY).setVersion(1).setTimestamp(COMMIT_TIMESTAMP).build());
      case RAISE_FLOOR ->
          locks.raiseVersions(
              row, Route.newBuilder().setVersionFloor(VersionFloors.MIN_GAP).build());
      case DELETE_ROW -> rows.deleteRow(KEY);
      case ABANDON, COMMIT, COMMIT_ON_BASE -> {
        AttemptOutcome.Entry.Builder entry = AttemptOutcome.Entry.newBuilder();
        return locks.applyDecision(
            row,
            ATTEMPT_ID,
            event == Event.ABANDON ? Records.ABANDON : Records.createCommit(COMMIT_TIMESTAMP),
            (event == Event.COMMIT_ON_BASE ? entry.setBaseVersion(0) : entry).build());
      }
    }
    return LockTable.RemainingWork.NONE;
  }

  private void mergeLock(long attemptId, Change change) {
    rows.mergeRow(
        Row.newBuilder()
            .setRecord(Record.newBuilder().setKey(KEY))
            .addLocks(Lock.newBuilder().setAttemptId(attemptId).setChange(change))
            .build());
  }

  /** An empty {@code change} asks for a read lock. */
  private RecordLock grantLock(LockRequest request, Change change, long epoch) {
    LockRequest.Entry entry =
        change.equals(Change.getDefaultInstance())
            ? LockRequest.Entry.getDefaultInstance()
            : LockRequest.Entry.newBuilder().setMode(Mode.VOTE).setChange(change).build();
    return locks.grantLock(row, request, entry, epoch, /* predecessors= */ List.of(), readMarks);
  }
}
