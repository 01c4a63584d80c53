package org.quorate.testkit.history.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.history.CallResult.COMMITTED;
import static org.quorate.testkit.history.CallResult.NONE;
import static org.quorate.testkit.history.CallResult.REFUSED_CONFLICT;
import static org.quorate.testkit.history.CallResult.REFUSED_UNAVAILABLE;
import static org.quorate.testkit.history.CallResult.UNKNOWN;
import static org.quorate.testkit.history.check.HistoryBuilder.createExecution;
import static org.quorate.testkit.history.check.HistoryBuilder.createId;
import static org.quorate.testkit.history.check.HistoryBuilder.createPut;
import static org.quorate.testkit.history.check.HistoryBuilder.createRead;
import static org.quorate.testkit.history.check.HistoryBuilder.toMicros;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.quorate.api.Outcome;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Shards;
import org.quorate.testkit.history.CallResult;
import org.quorate.testkit.history.ClientRange;
import org.quorate.testkit.history.Execution;
import org.quorate.testkit.history.Mutation;
import org.quorate.testkit.history.Operation;
import org.quorate.testkit.history.Read;

/** Planted violations on version-checked transactions, each beside its nearest valid history. */
class HistoryCheckerTest {
  private static final Read X0 = createRead("x", 0, null);
  private static final Read Y0 = createRead("y", 0, null);
  private static final Read X1 = createRead("x", 1, "t1");
  private static final Read Y1 = createRead("y", 1, "t1");

  private final HistoryBuilder history = new HistoryBuilder();

  @Test
  void reportsAcknowledgedCommitMissingFromAudit() {
    history.addCreation(1, 0, 1, COMMITTED, "x").addAudit(X0).assertViolations(Rule.LOST_COMMIT);

    Violation violation = history.checkHistory().violations().get(0);
    assertThat(violation.keys()).containsExactly("x");
    assertThat(violation.ids()).containsExactly(createId(1));
    assertThat(violation.toString())
        .startsWith("saved_means_acknowledged/lost_commit: request [put \"x\"@0]")
        .contains("missing from \"x\"@0 (absent) in the audit");
  }

  @Test
  void reportsCommittedVersionWithAnotherValue() {
    history
        .addCreation(1, 0, 1, COMMITTED, "x")
        .addAudit(createRead("x", 1, "other"))
        .assertViolations(Rule.LOST_COMMIT);
  }

  @Test
  void reportsLostInitialRecord() {
    history
        .addOperation(new Operation.InitialRange("x", 1, null))
        .addAudit(X0)
        .assertViolations(Rule.LOST_COMMIT);
  }

  @Test
  void reportsChangedInitialNumber() {
    history
        .addOperation(new Operation.InitialRange("x", 1, 50L))
        .addSnapshot(0, 1, createRead("x1", 1, "50;"))
        .assertValid();
    history.addSnapshot(0, 1, createRead("x2", 1, "51;")).assertViolations(Rule.CONFLICTING_VALUES);
  }

  @Test
  void reportsUnknownTransactionAppliedInPart() {
    history
        .addCreation(1, 0, 1, NONE, "x", "y")
        .addAudit(X1, Y0)
        .assertViolations(Rule.PARTIAL_COMMIT);
  }

  @Test
  void reportsSnapshotThatShowsHalfOfCommit() {
    history
        .addCreation(1, 0, 5, COMMITTED, "x", "y")
        .addSnapshot(1, 2, X0, Y0)
        .addSnapshot(1, 2, X1, Y1)
        .assertValid();
    history.addSnapshot(1, 2, X1, Y0).assertViolations(Rule.NON_ATOMIC_READ);
  }

  @Test
  void reportsRefusedExecutionThatSawHalfOfCommit() {
    history
        .addCreation(1, 0, 5, COMMITTED, "x", "y")
        .addCall(
            2, 1, 6, REFUSED_CONFLICT, createExecution(2, List.of(X1, Y0), createPut("x", "t2")))
        .assertViolations(Rule.NON_ATOMIC_READ);
  }

  @Test
  void reportsSnapshotThatMissesDependencyOfCommit() {
    history
        .addCreation(1, 0, 9, COMMITTED, "x", "y")
        .addCall(2, 1, 9, COMMITTED, createExecution(2, List.of(Y1), createPut("z", "t2")))
        .addSnapshot(1, 8, X0, createRead("z", 1, "t2"))
        .assertViolations(Rule.NON_ATOMIC_READ);
  }

  @Test
  void reportsTwoCommitsOnOneVersion() {
    history
        .addCreation(1, 0, 1, COMMITTED, "x")
        .addCreation(2, 0, 1, COMMITTED, "x")
        .assertViolations(Rule.LOST_UPDATE);
  }

  @Test
  void reportsWriteSkew() {
    history
        .addCall(1, 0, 2, COMMITTED, createExecution(1, List.of(X0, Y0), createPut("x", "t1")))
        .addCall(2, 0, 2, COMMITTED, createExecution(1, List.of(X0, Y0), createPut("y", "t2")))
        .assertViolations(Rule.LOST_UPDATE);
  }

  @Test
  void reportsVersionWithTwoValues() {
    history
        .addCreation(1, 0, 9, UNKNOWN, "x")
        .addCreation(2, 0, 9, UNKNOWN, "x")
        .addSnapshot(1, 2, X1)
        .addSnapshot(1, 2, createRead("x", 1, "t2"))
        .assertViolations(Rule.CONFLICTING_VALUES);
  }

  @Test
  void reportsVersionThatNobodyWrote() {
    history
        .addCreation(1, 0, 1, COMMITTED, "x")
        .addAudit(createRead("x", 2, "t1"))
        .assertViolations(Rule.UNEXPLAINED_VERSION);
  }

  @Test
  void reportsHugeVersionWithoutVisitingEachVersion() {
    history
        .addAudit(createRead("x", Long.MAX_VALUE, "t1"))
        .assertViolations(Rule.UNEXPLAINED_VERSION);
  }

  @Test
  void reportsReadOfRequestNotYetSubmitted() {
    history
        .addSnapshot(0, 1, X1)
        .addBlindCall(1, 2, 3, COMMITTED, createPut("x", "t1"))
        .assertViolations(Rule.UNEXPLAINED_VERSION);
  }

  @Test
  void reportsRefusedRequestThatAppears() {
    history
        .addCreation(1, 0, 1, REFUSED_UNAVAILABLE, "x")
        .addAudit(X1)
        .assertViolations(Rule.REFUSED_APPLIED);
  }

  @Test
  void reportsAbortedRequestThatAppears() {
    history
        .addCreation(1, 0, 1, UNKNOWN, "x")
        .addResolution(1, 2, 3, Outcome.ABORTED)
        .addAudit(X1)
        .assertViolations(Rule.REFUSED_APPLIED);
  }

  @Test
  void reportsEarlierCallThatCommitsDespiteRefusal() {
    history
        .addCreation(1, 0, 1, NONE, "x")
        .addCreation(1, 2, 3, REFUSED_CONFLICT, "y")
        .addAudit(X1, Y0)
        .assertViolations(Rule.REFUSED_APPLIED);
  }

  @Test
  void reportsCommitOfIdAfterItsRefusal() {
    history
        .addCreation(1, 0, 1, REFUSED_UNAVAILABLE, "x")
        .addCreation(1, 2, 3, COMMITTED, "x")
        .addAudit(X1)
        .assertViolations(Rule.OUTCOMES_DISAGREE);
  }

  @Test
  void reportsRefusalOfCommittedId() {
    history
        .addCreation(1, 0, 1, COMMITTED, "x")
        .addCall(1, 2, 3, REFUSED_CONFLICT)
        .assertViolations(Rule.OUTCOMES_DISAGREE);
  }

  @Test
  void reportsIdThatIsCommittedAndAborted() {
    history
        .addCreation(1, 0, 1, COMMITTED, "x")
        .addResolution(1, 2, 3, Outcome.EXPIRED)
        .assertValid();
    history.addResolution(1, 2, 3, Outcome.ABORTED).assertViolations(Rule.OUTCOMES_DISAGREE);
  }

  @Test
  void reportsIdAppliedByTwoCalls() {
    history
        .addCreation(1, 0, 1, UNKNOWN, "x")
        .addCall(1, 2, 3, COMMITTED, createExecution(2, List.of(X1), createPut("x", "again")))
        .assertValid();
    history.addAudit(createRead("x", 2, "again")).assertViolations(Rule.APPLIED_TWICE);
  }

  @Test
  void infersCommittedExecutionFromRival() {
    history
        .addCreation(1, 0, 9, COMMITTED, "x")
        .addCall(
            2,
            0,
            9,
            COMMITTED,
            createExecution(1, List.of(X0), createPut("x", "first")),
            createExecution(2, List.of(X1), createPut("x", "second")));

    assertThat(history.checkHistory().uncheckedCounts())
        .doesNotContainKey(Unchecked.UNDETERMINED_EXECUTION);
    history.addSnapshot(10, 11, X1).assertViolations(Rule.STALE_READ);
  }

  @ParameterizedTest
  @EnumSource(names = {"COMMITTED", "UNKNOWN"})
  void reportsCommitOfExecutionThatRerunHasSuperseded(CallResult result) {
    history
        .addCall(
            1,
            0,
            9,
            result,
            createExecution(1, List.of(X0), createPut("x", "t1")),
            createExecution(2, List.of(X1), createPut("x", "second")))
        .addAudit(X1);

    assertThat(history.checkHistory().violations())
        .extracting(Violation::rule)
        .contains(Rule.SUPERSEDED_APPLIED);
  }

  @Test
  void countsUndecidedCasesAsUnchecked() {
    history
        .addCreation(1, 0, 1, NONE, "x")
        .addCreation(2, 0, 1, NONE, "y")
        .addCreation(2, 0, 1, COMMITTED, "z")
        .assertValid();

    assertThat(history.checkHistory().uncheckedCounts())
        .isEqualTo(
            Map.of(
                Unchecked.UNDETERMINED_OUTCOME,
                1L,
                Unchecked.UNDETERMINED_EXECUTION,
                1L,
                Unchecked.UNOBSERVED_SETTLEMENT,
                1L,
                Unchecked.UNAUDITED_RECORD,
                3L,
                Unchecked.LOCK_COUNT,
                1L));
  }

  @Test
  void leavesRecordWithMinimumVersionUnchecked() {
    history
        .addBlindCall(1, 0, 1, COMMITTED, new Mutation.Put("x", Values.fromText("t1"), 500))
        .addAudit(createRead("x", 500, "t1"))
        .assertValid();

    assertThat(history.checkHistory().uncheckedCounts()).containsEntry(Unchecked.VERSION_JUMP, 1L);
  }

  @Test
  void reportsStaleReadOnlyBeyondClockTolerance() {
    history.addCreation(1, 0, 1, COMMITTED, "x").addSnapshot(1, 2, X0).assertValid();
    history.addSnapshot(3, 4, X0).assertViolations(Rule.STALE_READ);

    assertThat(history.checkWithTolerance(1).isValid()).isFalse();
    assertThat(history.checkWithTolerance(2).isValid()).isTrue();
  }

  @Test
  void reportsReadOlderThanReadOfAnotherClient() {
    history
        .addCreation(1, 0, 9, COMMITTED, "x")
        .addSnapshot(1, 2, X1)
        .addSnapshot(3, 4, X0)
        .assertViolations(Rule.STALE_READ);
  }

  @Test
  void reportsDecreasingVersionOfOneClientDespiteTolerance() {
    history
        .addCreation(1, 0, 9, COMMITTED, "x")
        .addClientSnapshot(7, 1, 2, X1)
        .addClientSnapshot(7, 3, 4, X0);

    assertThat(history.checkWithTolerance(60).violations())
        .extracting(Violation::rule)
        .containsExactly(Rule.VERSION_DECREASED);
  }

  @Test
  void reportsDecreasingVersionBetweenExecutions() {
    history
        .addCreation(1, 0, 9, COMMITTED, "x")
        .addCall(
            2,
            1,
            5,
            REFUSED_CONFLICT,
            createExecution(2, List.of(X1)),
            createExecution(3, List.of(X0)))
        .assertViolations(Rule.VERSION_DECREASED);
  }

  @Test
  void reportsSnapshotThatOrdersUnrelatedCommitsAgainstRealTime() {
    history
        .addCreation(1, 1, 2, COMMITTED, "x")
        .addCreation(2, 3, 4, COMMITTED, "y")
        .addSnapshot(0, 5, X0, createRead("y", 1, "t2"))
        .assertViolations(Rule.SNAPSHOT_OUT_OF_ORDER);
    history.addSnapshot(0, 5, X1, Y0).assertViolations(Rule.SNAPSHOT_CYCLE);
  }

  @ParameterizedTest
  @EnumSource(names = {"REFUSED_ABORTED", "REFUSED_CONFLICT"})
  void reportsCommitsOutOfOrderOnlyInExecutionThatDecidesResult(CallResult result) {
    Read y1 = createRead("y", 1, "t2");
    Execution outOfOrder = createExecution(5, List.of(X0, y1));
    history
        .addCreation(1, 1, 2, COMMITTED, "x")
        .addCreation(2, 3, 4, COMMITTED, "y")
        .addCall(3, 0, 7, result, outOfOrder, createExecution(6, List.of(X1, y1)))
        .assertValid();

    history.addCall(4, 0, 7, result, outOfOrder).assertViolations(Rule.SNAPSHOT_OUT_OF_ORDER);
  }

  @Test
  void reportsDiscardedExecutionThatContradictsSnapshotButNotExecution() {
    history
        .addCreation(1, 1, 2, COMMITTED, "x")
        .addCreation(2, 3, 4, COMMITTED, "y")
        .addCall(
            3,
            0,
            7,
            CallResult.REFUSED_UNAVAILABLE,
            createExecution(5, List.of(X0, createRead("y", 1, "t2"))))
        .addCall(4, 0, 7, CallResult.REFUSED_ABORTED, createExecution(5, List.of(X1, Y0)))
        .assertValid();

    history.addSnapshot(0, 5, X1, Y0).assertViolations(Rule.SNAPSHOT_CYCLE);
  }

  @Test
  void acceptsSnapshotWithOneOfTwoConcurrentCommits() {
    history
        .addCreation(1, 1, 3, COMMITTED, "x")
        .addCreation(2, 2, 4, COMMITTED, "y")
        .addSnapshot(0, 5, X0, createRead("y", 1, "t2"))
        .assertValid();
  }

  @Test
  void reportsWatchEventBelowEarlierReadOfItsClient() {
    history
        .addCreation(1, 1, 2, COMMITTED, "x")
        .addClientSnapshot(77, 2, 3, X1)
        .addOperation(new Operation.WatchEvent(78, 0, HistoryBuilder.toMicros(4), List.of(X0)))
        .assertValid();
    history
        .addOperation(new Operation.WatchEvent(77, 0, HistoryBuilder.toMicros(4), List.of(X0)))
        .assertViolations(Rule.VERSION_DECREASED);
  }

  @Test
  void reportsStaleSnapshotThatMissesOlderCommit() {
    history
        .addCreation(1, 1, 2, COMMITTED, "x")
        .addOperation(createStaleSnapshot(77, 6, X0))
        .assertValid();
    history.addOperation(createStaleSnapshot(77, 8, X0)).assertViolations(Rule.STALE_READ);
  }

  @Test
  void reportsStaleSnapshotBelowEarlierReadOfItsClient() {
    history
        .addCreation(1, 1, 2, COMMITTED, "x")
        .addClientSnapshot(77, 2, 3, X1)
        .addOperation(createStaleSnapshot(78, 4, X0))
        .assertValid();
    history.addOperation(createStaleSnapshot(77, 4, X0)).assertViolations(Rule.VERSION_DECREASED);
  }

  @Test
  void reportsStaleSnapshotThatMissesAdditionOfItsClient() {
    history
        .addBlindCall(1, 1, 2, COMMITTED, HistoryBuilder.createAdd("x", 1))
        .addBlindCall(2, 1, 2, COMMITTED, HistoryBuilder.createAdd("x", 1))
        .addOperation(createStaleSnapshot(77, 4, X0))
        .assertValid();
    history.addOperation(createStaleSnapshot(100, 4, X0)).assertViolations(Rule.STALE_READ);
  }

  @Test
  void reportsStaleSnapshotWithHalfOfCommitButNotWithLaterOfTwo() {
    Read laterRead = createRead("z", 1, "t2");
    history
        .addCreation(1, 1, 2, COMMITTED, "x", "y")
        .addCreation(2, 3, 4, COMMITTED, "z")
        .addOperation(createStaleSnapshot(77, 5, X0, Y0, laterRead))
        .assertValid();
    history.addOperation(createStaleSnapshot(78, 5, X1, Y0)).assertViolations(Rule.NON_ATOMIC_READ);
  }

  @Test
  void reportsStaleSnapshotThatContradictsSnapshotButNotExecution() {
    history
        .addCreation(1, 1, 2, COMMITTED, "x")
        .addCreation(2, 3, 4, COMMITTED, "y")
        .addCall(3, 0, 7, CallResult.REFUSED_ABORTED, createExecution(5, List.of(X1, Y0)))
        .addOperation(createStaleSnapshot(77, 5, X0, createRead("y", 1, "t2")))
        .assertValid();
    history.addSnapshot(0, 5, X1, Y0).assertViolations(Rule.SNAPSHOT_CYCLE);
  }

  /** Returns a snapshot with a staleness of 5 s. */
  private static Operation createStaleSnapshot(long client, int second, Read... reads) {
    long micros = HistoryBuilder.toMicros(second);
    return new Operation.StaleSnapshot(
        client,
        micros,
        micros + 1,
        HistoryBuilder.toMicros(5),
        /* watchEvent= */ false,
        List.of(reads));
  }

  @Test
  void reportsRerunThatMissesCommitAcknowledgedBeforeIt() {
    long rerunMicros = HistoryBuilder.toMicros(3);
    history
        .addCreation(1, 1, 2, COMMITTED, "x")
        .addCall(
            2,
            0,
            4,
            CallResult.REFUSED_ABORTED,
            new Execution(rerunMicros, rerunMicros, List.of(X0), null))
        .assertViolations(Rule.STALE_READ);
  }

  @Test
  void reportsCommitsOrderedAgainstRealTime() {
    // The versions give the order 2, 3, 1, although 1 ends before 2 starts.
    history
        .addCall(
            1,
            1,
            2,
            COMMITTED,
            createExecution(1, List.of(createRead("x", 1, "t3")), createPut("x", "t1")))
        .addCreation(2, 3, 4, COMMITTED, "y")
        .addBlindCall(3, 0, 9, COMMITTED, createPut("x", "t3"), createPut("y", "t3"))
        .addAudit(createRead("y", 2, "t3"))
        .assertViolations(Rule.COMMIT_CYCLE);

    assertThat(history.checkHistory().violations().get(0).ids())
        .containsExactlyInAnyOrder(createId(1), createId(2), createId(3));
    assertThat(history.checkWithTolerance(1).isValid()).isTrue();
  }

  @Test
  void reportsLateSettlementUnlessOutageExplainsIt() {
    history.addCreation(1, 0, 1, NONE, "x").addSettlement(1, 31, 40).assertValid();
    history.addSettlement(1, 32, 40).assertViolations(Rule.LATE_SETTLEMENT);
    history
        .addOperation(new Operation.Outage(toMicros(100), toMicros(200)))
        .assertViolations(Rule.LATE_SETTLEMENT);
    history.addOperation(new Operation.Outage(toMicros(1), toMicros(2))).assertValid();
  }

  @Test
  void reportsLateSettlementOfWatchedCallWithoutRequest() {
    history.addCall(1, 0, 1, NONE).addSettlement(1, 31, 40).assertValid();
    history.addSettlement(1, 32, 40).assertViolations(Rule.LATE_SETTLEMENT);
  }

  @Test
  void postponesDeadlineOnlyForTransactionsThatPartialOutageAffects() {
    history.addCreation(1, 0, 1, NONE, "x").addSettlement(1, 45, 50);
    history
        .addOperation(createPartialOutage(10, 20, ByteString.copyFromUtf8("y"), 101))
        .assertViolations(Rule.LATE_SETTLEMENT);
    history
        .addOperation(createPartialOutage(10, 20, ByteString.copyFromUtf8("y"), 100))
        .assertViolations(Rule.LATE_SETTLEMENT);
    history
        .addOperation(createPartialOutage(5, 14, ByteString.copyFromUtf8("x"), 100))
        .assertViolations(Rule.LATE_SETTLEMENT);
  }

  @ParameterizedTest
  @CsvSource({"x, 101", "receipt, 101", "y, 100"})
  void postponesDeadlineForOutageOfRecordReceiptOrClient(String key, long client) {
    ByteString lostKey =
        key.equals("receipt")
            ? Keys.getReceiptKey(ByteString.copyFrom(Bytes.concat(new byte[15], new byte[] {1})))
            : ByteString.copyFromUtf8(key);
    history.addCreation(1, 0, 1, NONE, "x").addSettlement(1, 45, 50);
    history.addOperation(createPartialOutage(0, 20, lostKey, client)).assertValid();
    assertThat(history.checkHistory().uncheckedCounts())
        .containsEntry(Unchecked.POSTPONED_DEADLINE, 1L);
  }

  private static Operation createPartialOutage(int start, int end, ByteString key, long client) {
    return new Operation.PartialOutage(
        toMicros(start),
        toMicros(end),
        List.of(Shards.getShardAt(Keys.computePosition(key), Shards.MAX_DEPTH)),
        List.of(new ClientRange(client, client)));
  }

  @Test
  void restartsSettlementDeadlineAtRetry() {
    history
        .addCreation(1, 0, 1, UNKNOWN, "x")
        .addCreation(1, 20, 21, NONE, "x")
        .addSettlement(1, 50, 51)
        .assertValid();
  }

  @Test
  void reportsLongResolutionThatFailsAfterDeadline() {
    history
        .addCreation(1, 0, 1, UNKNOWN, "x")
        .addResolution(1, 40, 41, Outcome.UNKNOWN)
        .assertValid();
    history.addResolution(1, 40, 60, Outcome.UNKNOWN).assertViolations(Rule.LATE_SETTLEMENT);
  }

  @Test
  void reportsCommitThatAppearsAfterDeadline() {
    history.addCreation(1, 0, 1, NONE, "x").addSnapshot(20, 21, X0).addAudit(X1).assertValid();
    history.addSnapshot(40, 41, X0).assertViolations(Rule.LATE_SETTLEMENT);
  }

  @Test
  void reportsLocksLeft() {
    history.addOperation(new Operation.LockCount(0)).assertValid();
    history.addOperation(new Operation.LockCount(3)).assertViolations(Rule.LOCKS_LEFT);
  }

  @Test
  void reportsChangedSumInAuditOfChangedRecordsOnly() {
    history
        .addOperation(new Operation.InitialRange("account/", 1, 50L))
        .addOperation(new Operation.ConservedSum("account/", 5_000_000, 250_000_000))
        .addBlindCall(
            1, 0, 1, COMMITTED, createPut("account/1", "40"), createPut("account/2", "61"))
        .addAudit(createRead("account/1", 2, "40"))
        .assertValid();
    assertThat(history.checkHistory().uncheckedCounts()).containsKey(Unchecked.CONSERVED_SUM);

    history.addAudit(createRead("account/2", 2, "61")).assertViolations(Rule.SUM_NOT_CONSERVED);
  }

  @Test
  void countsEveryViolationAndListsTwentyPerRule() {
    for (int id = 0; id < 50; id++) {
      history.addOperation(new Operation.LockCount(1));
    }

    assertThat(history.checkHistory().violationCount()).isEqualTo(50);
    assertThat(history.checkHistory().violations()).hasSize(20);
  }
}
