package org.quorate.testkit.history.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Records that a client read together: a snapshot, an execution's reads or an audit batch. */
final class ReadSet implements Evidence {
  /** The operation that made the reads. */
  enum Kind {
    SNAPSHOT,
    WATCH_EVENT,
    STALE_SNAPSHOT,
    PAGE,
    EXECUTION,
    AUDIT
  }

  final Kind kind;
  final long client;

  /** The reads have all that ended before this time. */
  final long startMicros;

  final long endMicros;
  final @Nullable TransactionHistory transaction;
  final List<Observation> observations;

  /** The reads have all that their own client had read or committed before this time. */
  long ownMicros;

  /** The request that expects these versions, if the execution submitted one. */
  @Nullable Candidate candidate;

  /** Whether these are the last reads of a refused call, so that its result may rest on them. */
  boolean supportsRefusal;

  /** The node in the dependency graph, or -1. */
  int node = -1;

  ReadSet(
      Kind kind,
      long client,
      long startMicros,
      long endMicros,
      @Nullable TransactionHistory transaction,
      int readCount) {
    this.kind = kind;
    this.client = client;
    this.startMicros = startMicros;
    this.endMicros = endMicros;
    this.transaction = transaction;
    // The client does not see when a watch's read starts, only when it is delivered.
    ownMicros = kind == Kind.WATCH_EVENT ? endMicros : startMicros;
    observations = new ArrayList<>(readCount);
  }

  /** Returns, for reads that have not committed, whether no result rests on them. */
  boolean isDiscarded() {
    return kind == Kind.EXECUTION && !supportsRefusal;
  }

  String describeOperation() {
    return kind.name().toLowerCase(Locale.ROOT)
        + (transaction == null ? "" : " of transaction " + transaction.id)
        + (kind == Kind.AUDIT ? "" : " by client " + client)
        + " at "
        + startMicros
        + ".."
        + endMicros
        + " us";
  }

  @Override
  public void collectNames(Set<String> keys, Set<UUID> ids) {
    observations.forEach(observation -> observation.collectNames(keys, ids));
  }

  @Override
  public String toString() {
    return describeOperation()
        + observations.stream()
            .map(observation -> observation.record() + "@" + observation.version())
            .collect(Collectors.joining(", ", " that read [", "]"));
  }
}
