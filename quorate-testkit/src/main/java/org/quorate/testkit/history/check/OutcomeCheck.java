package org.quorate.testkit.history.check;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quorate.testkit.history.Operation;

/** Compares the answers about each ID, and excludes the requests that those answers rule out. */
final class OutcomeCheck {
  private final Timeline timeline;
  private final Findings findings;

  OutcomeCheck(Timeline timeline, Findings findings) {
    this.timeline = timeline;
    this.findings = findings;
  }

  /** Checks {@code transaction} and adds the accesses of its distinct requests to their records. */
  void checkTransaction(TransactionHistory transaction) {
    boolean answersAllowCommit = false;
    for (Candidate candidate : transaction.candidates) {
      Candidate.Exclusion exclusion = findExclusion(candidate);
      answersAllowCommit |= exclusion == null;
      if (exclusion != null) {
        candidate.exclusion = exclusion;
      }
    }
    boolean aborted = transaction.abortedMicros != Operation.NEVER;
    if (transaction.isAcknowledged() && aborted) {
      findings.addViolation(
          Rule.OUTCOMES_DISAGREE,
          "%s was also reported as aborted at %s us",
          transaction,
          transaction.abortedMicros);
    } else if (transaction.isAcknowledged()
        && !answersAllowCommit
        && !transaction.calls.isEmpty()) {
      findings.addViolation(
          Rule.OUTCOMES_DISAGREE,
          "%s has no request that was submitted by then and not refused: %s",
          transaction,
          transaction.calls);
    }
    if (transaction.candidates.size() > 1) {
      mergeIdenticalRequests(transaction.candidates);
    }
    for (Candidate candidate : transaction.candidates) {
      candidate.contradicted = transaction.isAcknowledged() && !answersAllowCommit;
      candidate.accesses.forEach(access -> access.record.addAccess(access));
    }
  }

  private Candidate.@Nullable Exclusion findExclusion(Candidate candidate) {
    TransactionHistory transaction = candidate.transaction;
    if (transaction.abortedMicros != Operation.NEVER) {
      return new Candidate.Exclusion(
          Rule.REFUSED_APPLIED, "it was reported as aborted at", transaction.abortedMicros + " us");
    }
    for (CallSummary call : transaction.calls) {
      if (call.result().isRefused()) {
        return new Candidate.Exclusion(Rule.REFUSED_APPLIED, "it is refused by the", call);
      }
    }
    if (timeline.isBefore(transaction.acknowledgedMicros, candidate.submitMicros)) {
      return new Candidate.Exclusion(
          Rule.APPLIED_TWICE, "it was submitted after the commit of", transaction);
    }
    return null;
  }

  /** Keeps the earliest of each set of retries that no observation could tell apart. */
  private static void mergeIdenticalRequests(List<Candidate> candidates) {
    List<Candidate> sorted = new ArrayList<>(candidates);
    sorted.sort(
        Comparator.comparing(Candidate::isExcluded)
            .thenComparingLong(candidate -> candidate.submitMicros));
    candidates.clear();
    for (Candidate candidate : sorted) {
      if (candidates.stream().noneMatch(candidate::hasSameEffect)) {
        candidates.add(candidate);
      }
    }
  }
}
