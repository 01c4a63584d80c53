package org.quorate.client;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.quorate.api.TransactionResult;

/**
 * The transaction functions of one client that have read a record and are running their own code. A
 * transaction that such a function starts on another thread looks like any concurrent one, so this
 * class notes every transaction that has started since the read of one of its keys, and commits
 * meanwhile. Thread-safe.
 */
final class WaitingFunctions {
  /** The time from the end of a function's read until its next read or its return. */
  final class Interval {
    /** For each key that the function has read, the sequence number of that read's end. */
    private final Map<String, Long> readSequences;

    private volatile boolean hasEnclosedCommit;

    private Interval(Map<String, Long> readSequences) {
      this.readSequences = ImmutableMap.copyOf(readSequences);
    }

    /** Returns whether a transaction that started after the read of a key has committed on it. */
    boolean endInterval() {
      intervals.remove(this);
      return hasEnclosedCommit;
    }
  }

  private final AtomicLong sequence = new AtomicLong();
  private final Set<Interval> intervals = ConcurrentHashMap.newKeySet();

  /** Returns a number above that of every earlier read and start of a transaction. */
  long drawSequence() {
    return sequence.incrementAndGet();
  }

  Interval startInterval(Map<String, Long> readSequences) {
    Interval interval = new Interval(readSequences);
    intervals.add(interval);
    return interval;
  }

  /** Notes the {@code result} of a transaction on {@code keys}. */
  void recordResult(long startSequence, Collection<String> keys, TransactionResult result) {
    boolean isNewCommit =
        result instanceof TransactionResult.Committed committed && !committed.byEarlierCall();
    if (!isNewCommit && !(result instanceof TransactionResult.Unknown)) {
      return;
    }
    for (Interval interval : intervals) {
      if (Iterables.any(
          keys, key -> interval.readSequences.getOrDefault(key, Long.MAX_VALUE) < startSequence)) {
        interval.hasEnclosedCommit = true;
      }
    }
  }
}
