package org.quorate.testkit.history.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.quorate.testkit.history.Operation;

/**
 * A submitted request, which may be the one that its ID committed. It is committed, excluded, or
 * neither while the history allows both; it never changes from one to the other.
 */
final class Candidate implements Evidence {
  final TransactionHistory transaction;
  final CallSummary call;
  final List<Access> accesses;

  /** When the execution began that submitted the request. */
  final long startMicros;

  final long submitMicros;
  boolean committed;
  @Nullable Exclusion exclusion;

  /** Set once a violation has cited a contradiction about this request. */
  boolean contradicted;

  /** The node in the dependency graph, if committed. */
  int node;

  /** Why a request cannot have committed, and the rule that is broken if it has. */
  record Exclusion(Rule rule, String reason, Object cause) {}

  Candidate(
      TransactionHistory transaction,
      CallSummary call,
      long startMicros,
      long submitMicros,
      int recordCount) {
    this.transaction = transaction;
    this.call = call;
    this.startMicros = startMicros;
    this.submitMicros = submitMicros;
    accesses = new ArrayList<>(recordCount);
  }

  boolean isExcluded() {
    return exclusion != null;
  }

  /** Returns when this request was reported as committed, or {@code NEVER}. */
  long getAcknowledgedMicros() {
    return committed ? transaction.acknowledgedMicros : Operation.NEVER;
  }

  /** Returns whether committing {@code other} is indistinguishable from committing this. */
  boolean hasSameEffect(Candidate other) {
    return accesses.size() == other.accesses.size()
        && accesses.stream()
            .allMatch(access -> other.accesses.stream().anyMatch(access::hasSameEffect));
  }

  @Override
  public void collectNames(Set<String> keys, Set<UUID> ids) {
    ids.add(transaction.id);
    accesses.forEach(access -> keys.add(access.record.key));
  }

  @Override
  public String toString() {
    return "request "
        + accesses.stream().map(Access::describeAction).toList()
        + " of "
        + transaction
        + ", submitted at "
        + submitMicros
        + " us";
  }
}
