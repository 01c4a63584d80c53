package org.quorate.client;

import java.util.Collection;
import java.util.Collections;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.quorate.api.TransactionResult;

/**
 * The transaction functions of one client that have read a record and are running their own code. A
 * transaction that such a function starts on another thread looks like any concurrent one, so this
 * class notes every transaction that starts and commits meanwhile. Thread-safe.
 */
final class WaitingFunctions {
  /** The time from the end of a function's read until its next read or its return. */
  final class Interval {
    private final long startSequence = drawSequence();
    private final Set<String> readKeys;
    private volatile boolean hasEnclosedCommit;

    private Interval(Set<String> readKeys) {
      this.readKeys = readKeys;
    }

    /** Returns whether a transaction on a read key has started and committed in this interval. */
    boolean endInterval() {
      intervals.remove(this);
      return hasEnclosedCommit;
    }
  }

  private final AtomicLong sequence = new AtomicLong();
  private final Set<Interval> intervals = ConcurrentHashMap.newKeySet();

  /** Returns a number above that of every earlier start of an interval or a transaction. */
  long drawSequence() {
    return sequence.incrementAndGet();
  }

  Interval startInterval(Set<String> readKeys) {
    Interval interval = new Interval(readKeys);
    intervals.add(interval);
    return interval;
  }

  /** Notes the {@code result} of a transaction on {@code keys}. */
  void recordResult(long startSequence, Collection<String> keys, TransactionResult result) {
    if (!result.isCommitted() && !(result instanceof TransactionResult.Unknown)) {
      return;
    }
    for (Interval interval : intervals) {
      if (interval.startSequence < startSequence
          && !Collections.disjoint(interval.readKeys, keys)) {
        interval.hasEnclosedCommit = true;
      }
    }
  }
}
