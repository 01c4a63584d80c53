package org.quorate.testkit.history.check;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.quorate.protocol.KeyLayout;
import org.quorate.protocol.Keys;
import org.quorate.testkit.history.CallResult;
import org.quorate.testkit.history.Operation;

/** Checks that unknown results settle in time and that no lock is left. */
final class SettlementCheck {
  /** A shorter resolution may have timed out through loss or a slow link alone. */
  private static final long MIN_CONCLUSIVE_RESOLUTION_MICROS = 10_000_000;

  private final HistoryIndex index;
  private final Timeline timeline;
  private final Findings findings;

  /** Has every partial outage. Most IDs are far from all of them, and need no closer look. */
  private final Timeline widestTimeline;

  SettlementCheck(HistoryIndex index, Findings findings) {
    this.index = index;
    this.timeline = index.timeline;
    this.findings = findings;
    this.widestTimeline = timeline.withOutages(index.partialOutages);
  }

  /** Runs the check and sets the deadline of each ID with an unanswered call. */
  void checkSettlements() {
    for (Operation.Resolution resolution : index.unansweredResolutions) {
      TransactionHistory transaction = index.transactions.getOrCreate(resolution.id());
      Timeline resolverTimeline =
          selectOutages(
              matchOutages(transaction).or(outage -> outage.containsClient(resolution.client())));
      if (resolution.endMicros() - resolution.startMicros() >= MIN_CONCLUSIVE_RESOLUTION_MICROS
          && !resolverTimeline.hasOutage(resolution.startMicros(), resolution.endMicros())) {
        transaction.unsettledMicros =
            Math.max(transaction.unsettledMicros, resolution.startMicros());
      }
    }
    index.transactions.forEachInParallel(
        transaction -> {
          if (hasUnansweredRequest(transaction)) {
            checkTransaction(transaction);
          }
        });
    if (index.lockCounts.isEmpty()) {
      findings.addUnchecked(Unchecked.LOCK_COUNT);
    }
    for (long lockCount : index.lockCounts) {
      if (lockCount > 0) {
        findings.addViolation(Rule.LOCKS_LEFT, "%s locks remain at the end of the run", lockCount);
      }
    }
  }

  private static boolean hasUnansweredRequest(TransactionHistory transaction) {
    // A call that has submitted no request counts only if somebody has watched its ID.
    boolean isObserved = transaction.unsettledMicros != Long.MIN_VALUE;
    return Iterables.any(
        isObserved
            ? transaction.calls
            : Lists.transform(transaction.candidates, candidate -> candidate.call),
        SettlementCheck::isUnanswered);
  }

  static boolean isUnanswered(CallSummary call) {
    return call.result() == CallResult.UNKNOWN || call.result() == CallResult.NONE;
  }

  private Timeline selectOutages(Predicate<Operation.PartialOutage> condition) {
    return timeline.withOutages(index.partialOutages.stream().filter(condition).toList());
  }

  /** Matches the outages that cover a running call, the decision record or a record. */
  private Predicate<Operation.PartialOutage> matchOutages(TransactionHistory transaction) {
    byte[] id =
        Bytes.concat(
            Longs.toByteArray(transaction.id.getMostSignificantBits()),
            Longs.toByteArray(transaction.id.getLeastSignificantBits()));
    long[] positions =
        Stream.concat(
                Stream.of(Keys.getReceiptKey(ByteString.copyFrom(id))),
                transaction.candidates.stream()
                    .flatMap(candidate -> candidate.accesses.stream())
                    .map(access -> ByteString.copyFromUtf8(access.record.key)))
            .mapToLong(KeyLayout.PARTITIONED::computePosition)
            .toArray();
    long startMicros =
        transaction.calls.stream().mapToLong(CallSummary::startMicros).min().orElse(Long.MIN_VALUE);
    return outage ->
        !timeline.isBefore(outage.endMicros(), startMicros)
            && (Arrays.stream(positions).anyMatch(outage::containsPosition)
                || transaction.calls.stream()
                    .anyMatch(
                        call ->
                            !timeline.isBefore(call.endMicros(), outage.startMicros())
                                && !timeline.isBefore(outage.endMicros(), call.startMicros())
                                && outage.containsClient(call.client())));
  }

  private void checkTransaction(TransactionHistory transaction) {
    Timeline ownTimeline =
        transaction.calls.stream()
                .anyMatch(
                    call ->
                        widestTimeline.hasOutage(
                            call.startMicros(), timeline.getSettlementDeadline(call.endMicros())))
            ? selectOutages(matchOutages(transaction))
            : timeline;
    transaction.deadlineMicros = getDeadline(ownTimeline, transaction, Operation.NEVER);
    if (transaction.deadlineMicros != getDeadline(timeline, transaction, Operation.NEVER)) {
      findings.addUnchecked(Unchecked.POSTPONED_DEADLINE);
    }
    long settledMicros = getSettledMicros(transaction);
    long unsettledMicros = transaction.unsettledMicros;
    long deadlineMicros = getDeadline(ownTimeline, transaction, unsettledMicros);
    if (timeline.isBefore(deadlineMicros, unsettledMicros) && unsettledMicros <= settledMicros) {
      findings.addViolation(
          Rule.LATE_SETTLEMENT,
          "%s was unsettled at %s us, after its deadline at %s us: %s",
          transaction,
          unsettledMicros,
          deadlineMicros,
          transaction.calls);
    } else if (settledMicros > transaction.deadlineMicros || settledMicros == Operation.NEVER) {
      findings.addUnchecked(Unchecked.UNOBSERVED_SETTLEMENT);
    }
  }

  /** Returns the deadline that follows from the calls begun by {@code timeMicros}, or NEVER. */
  private static long getDeadline(
      Timeline timeline, TransactionHistory transaction, long timeMicros) {
    long lastMessageMicros = Long.MIN_VALUE;
    for (CallSummary call : transaction.calls) {
      if (!timeline.isBefore(timeMicros, call.startMicros())) {
        lastMessageMicros = Math.max(lastMessageMicros, call.endMicros());
      }
    }
    return lastMessageMicros == Long.MIN_VALUE
        ? Operation.NEVER
        : timeline.getSettlementDeadline(lastMessageMicros);
  }

  private long getSettledMicros(TransactionHistory transaction) {
    long settledMicros =
        Math.min(
            transaction.settledMicros,
            Math.min(transaction.acknowledgedMicros, transaction.abortedMicros));
    for (CallSummary refusal : transaction.calls) {
      if (refusal.result().isRefused()) {
        settledMicros = Math.min(settledMicros, refusal.endMicros());
      }
    }
    return settledMicros;
  }
}
