package org.quorate.testkit.history.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.history.CallResult.COMMITTED;
import static org.quorate.testkit.history.CallResult.NONE;
import static org.quorate.testkit.history.CallResult.REFUSED_CONFLICT;
import static org.quorate.testkit.history.CallResult.REFUSED_GUARD;
import static org.quorate.testkit.history.CallResult.UNKNOWN;
import static org.quorate.testkit.history.check.HistoryBuilder.createAdd;
import static org.quorate.testkit.history.check.HistoryBuilder.createRead;

import org.junit.jupiter.api.Test;
import org.quorate.testkit.history.Mutation;
import org.quorate.testkit.history.Operation;

/** Planted violations on guarded updates, which commit without learning their version. */
class HistoryCheckerGuardedTest {
  private final HistoryBuilder history =
      new HistoryBuilder()
          .addInitial(createRead("account/a", 1, "10"), createRead("account/b", 1, "10"));

  private static Mutation createAppend(String key, String suffix) {
    return new Mutation.Append(key, suffix);
  }

  @Test
  void reportsLostAdd() {
    history
        .addBlindCall(1, 0, 1, COMMITTED, createAdd("account/a", 5))
        .addAudit(createRead("account/a", 1, "10"))
        .assertViolations(Rule.LOST_COMMIT);
  }

  @Test
  void reportsReadThatMissesAcknowledgedAdd() {
    history
        .addBlindCall(1, 0, 1, COMMITTED, createAdd("account/a", 5))
        .addSnapshot(2, 3, createRead("account/a", 1, "10"))
        .assertViolations(Rule.STALE_READ);
  }

  @Test
  void reportsRetriedAddAppliedTwice() {
    history
        .addBlindCall(1, 0, 1, UNKNOWN, createAdd("account/a", 5))
        .addBlindCall(1, 2, 3, COMMITTED, createAdd("account/a", 5))
        .addSnapshot(4, 5, createRead("account/a", 2, "15"))
        .assertValid();
    history.addAudit(createRead("account/a", 3, "20")).assertViolations(Rule.UNEXPLAINED_VERSION);
  }

  @Test
  void reportsRefusedAddThatAppears() {
    history
        .addBlindCall(1, 0, 1, REFUSED_CONFLICT, createAdd("account/a", 5))
        .addAudit(createRead("account/a", 2, "15"))
        .assertViolations(Rule.REFUSED_APPLIED);
  }

  @Test
  void reportsNumberThatNoSubsetOfAddsExplains() {
    history
        .addBlindCall(1, 0, 9, COMMITTED, createAdd("account/a", 1))
        .addBlindCall(2, 0, 9, NONE, createAdd("account/a", 4))
        .addBlindCall(3, 0, 9, COMMITTED, createAdd("account/a", 16))
        .addSnapshot(1, 2, createRead("account/a", 3, "27"))
        .assertValid();
    history
        .addSnapshot(1, 2, createRead("account/a", 2, "15"))
        .assertViolations(Rule.UNEXPLAINED_NUMBER);
  }

  @Test
  void reportsNumberBelowBound() {
    history
        .addBlindCall(1, 0, 1, COMMITTED, createAdd("account/a", -8))
        .addBlindCall(2, 0, 1, COMMITTED, createAdd("account/a", -8))
        .addAudit(createRead("account/a", 3, "-6"))
        .assertViolations(Rule.BOUND_BROKEN);
  }

  @Test
  void reportsGuardRefusalUnlessConcurrentAddJustifiesIt() {
    history
        .addBlindCall(1, 2, 3, REFUSED_GUARD, createAdd("account/a", -8), createAdd("account/b", 8))
        .addBlindCall(2, 4, 5, COMMITTED, createAdd("account/a", -3))
        .assertViolations(Rule.UNJUSTIFIED_GUARD_REFUSAL);
    history.addBlindCall(3, 0, 9, COMMITTED, createAdd("account/a", -3)).assertValid();
  }

  @Test
  void reportsGuardRefusalOfSmallAppend() {
    history
        .addBlindCall(1, 0, 1, REFUSED_GUARD, createAppend("x", "a;"))
        .assertViolations(Rule.UNJUSTIFIED_GUARD_REFUSAL);
  }

  @Test
  void leavesGuardRefusalOnTextUnchecked() {
    history
        .addInitial(createRead("x", 1, "10 apples"))
        .addBlindCall(1, 0, 1, REFUSED_GUARD, createAdd("x", 1))
        .assertValid();

    assertThat(history.checkHistory().uncheckedCounts()).containsEntry(Unchecked.GUARD_REFUSAL, 1L);
  }

  @Test
  void reportsSnapshotOfClosedGroupThatShowsHalfOfTransfer() {
    history
        .addOperation(new Operation.ConservedSum("account/", 2, 20))
        .addBlindCall(1, 0, 9, COMMITTED, createAdd("account/a", -3), createAdd("account/b", 3))
        .addSnapshot(1, 2, createRead("account/a", 2, "7"), createRead("account/b", 2, "13"))
        .assertValid();
    history
        .addSnapshot(1, 2, createRead("account/a", 2, "7"), createRead("account/b", 1, "10"))
        .assertViolations(Rule.SUM_NOT_CONSERVED);
  }

  @Test
  void reportsSnapshotsThatOrderAddsDifferently() {
    history
        .addBlindCall(1, 0, 9, COMMITTED, createAdd("account/a", 1))
        .addBlindCall(2, 0, 9, COMMITTED, createAdd("account/b", 1))
        .addSnapshot(1, 2, createRead("account/a", 2, "11"), createRead("account/b", 1, "10"))
        .addSnapshot(1, 2, createRead("account/a", 1, "10"), createRead("account/b", 2, "11"))
        .assertViolations(Rule.SNAPSHOT_CYCLE);
  }

  @Test
  void reportsAppendAppliedTwice() {
    history
        .addBlindCall(1, 0, 1, COMMITTED, createAppend("x", "a;"))
        .addAudit(createRead("x", 2, "a;a;"))
        .assertViolations(Rule.APPLIED_TWICE);
  }

  @Test
  void reportsAcknowledgedAppendReplacedByUnknownOne() {
    history
        .addBlindCall(1, 0, 1, COMMITTED, createAppend("x", "a;"))
        .addBlindCall(2, 0, 1, NONE, createAppend("x", "b;"))
        .addAudit(createRead("x", 1, "b;"))
        .assertViolations(Rule.LOST_COMMIT);
  }

  @Test
  void reportsLedgerThatIsNotPrefixOfLaterOne() {
    history
        .addBlindCall(1, 0, 9, COMMITTED, createAppend("x", "a;"))
        .addBlindCall(2, 0, 9, COMMITTED, createAppend("x", "b;"))
        .addAudit(createRead("x", 2, "a;b;"))
        .assertValid();
    history.addSnapshot(1, 2, createRead("x", 1, "b;")).assertViolations(Rule.UNEXPLAINED_VERSION);
  }

  @Test
  void reportsSnapshotThatShowsAppendOnOneLedgerOnly() {
    history
        .addBlindCall(1, 0, 9, NONE, createAppend("x", "a;"), createAppend("y", "a;"))
        .addSnapshot(1, 2, createRead("x", 1, "a;"), createRead("y", 0, null))
        .addAudit(createRead("x", 1, "a;"), createRead("y", 1, "a;"))
        .assertViolations(Rule.NON_ATOMIC_READ);
  }

  @Test
  void reportsLedgersThatOrderAppendsDifferently() {
    history
        .addBlindCall(1, 0, 9, COMMITTED, createAppend("x", "a;"), createAppend("y", "a;"))
        .addBlindCall(2, 0, 9, COMMITTED, createAppend("x", "b;"), createAppend("y", "b;"))
        .addAudit(createRead("x", 2, "a;b;"), createRead("y", 2, "b;a;"))
        .assertViolations(Rule.COMMIT_CYCLE);
  }
}
