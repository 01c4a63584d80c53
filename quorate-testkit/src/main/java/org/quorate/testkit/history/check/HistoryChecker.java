package org.quorate.testkit.history.check;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.quorate.testkit.history.Operation;

/** Takes the operations of a history in any order, from any threads, then checks them once. */
public final class HistoryChecker implements Consumer<Operation> {
  private final Findings findings = new Findings();
  private final HistoryIndex index;
  private boolean checked;

  /** Creates a checker for a history whose times all come from one clock. */
  public HistoryChecker() {
    this(Duration.ZERO);
  }

  /**
   * Creates a checker for a history from several machines.
   *
   * @param clockTolerance the largest difference between any two of their clocks
   * @throws IllegalArgumentException if {@code clockTolerance} is negative
   */
  public HistoryChecker(Duration clockTolerance) {
    checkArgument(!clockTolerance.isNegative(), "clockTolerance is negative: %s", clockTolerance);
    index = new HistoryIndex(new Timeline(TimeUnit.MICROSECONDS.convert(clockTolerance)), findings);
  }

  /** Checks {@code operations}, whose times all come from one clock. */
  public static CheckReport checkOperations(Iterable<? extends Operation> operations) {
    HistoryChecker checker = new HistoryChecker();
    operations.forEach(checker);
    return checker.checkHistory();
  }

  @Override
  public void accept(Operation operation) {
    checkState(!checked, "the history has already been checked");
    index.addOperation(operation);
  }

  /**
   * Checks the operations accepted so far.
   *
   * @throws IllegalStateException if called twice
   */
  public CheckReport checkHistory() {
    checkState(!checked, "the history has already been checked");
    checked = true;
    index.completeIndex();
    new SettlementCheck(index, findings).checkSettlements();
    index.transactions.forEachInParallel(
        new OutcomeCheck(index.timeline, findings)::checkTransaction);
    index.records.forEachInParallel(RecordHistory::sortAccesses);
    new CommitInference(index, findings).inferCommits();
    index.records.forEachInParallel(this::checkRecord);
    new GuardRefusalCheck(index.timeline, findings).checkRefusals(index.guardRefusals);
    new ConservationCheck(index, findings).checkSums();
    List<Candidate> commits = new ArrayList<>();
    long commitCount = 0;
    long unknownCount = 0;
    for (TransactionHistory transaction : index.transactions.getValues()) {
      commitCount += collectCommit(transaction, commits) ? 1 : 0;
      unknownCount += transaction.calls.stream().anyMatch(SettlementCheck::isUnanswered) ? 1 : 0;
    }
    new PageCheck(index, findings).checkPages();
    new ChangeCheck(index, findings).checkConsumers();
    new SerializabilityCheck(index, findings).checkCycles(commits);
    return findings.createReport(
        index.transactions.getValues().size(), commitCount, unknownCount, index.readCount.sum());
  }

  private void checkRecord(RecordHistory record) {
    FreshnessCheck.checkValues(record, findings);
    new FreshnessCheck(record, index.timeline, findings).checkRealTime();
    new CounterCheck(index.timeline, findings).checkRecord(record);
    if (record.audit == null && record.canHaveChanged()) {
      findings.addUnchecked(Unchecked.UNAUDITED_RECORD);
    }
  }

  /** Adds the committed request, if it is known, and returns whether the ID committed. */
  private boolean collectCommit(TransactionHistory transaction, List<Candidate> commits) {
    boolean possible = false;
    for (Candidate candidate : transaction.candidates) {
      if (candidate.committed) {
        commits.add(candidate);
        return true;
      }
      possible |= !candidate.isExcluded();
    }
    if (transaction.isAcknowledged()) {
      findings.addUnchecked(Unchecked.UNDETERMINED_EXECUTION);
    } else if (possible) {
      findings.addUnchecked(Unchecked.UNDETERMINED_OUTCOME);
    }
    return transaction.isAcknowledged();
  }
}
