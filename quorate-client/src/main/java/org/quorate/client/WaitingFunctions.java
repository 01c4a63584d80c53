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
 * The transaction functions of this process that have read a record and are running their own code.
 * A transaction that such a function starts on another thread looks like any concurrent one, so
 * this class notes every transaction that has started since the read of one of its keys, and
 * commits meanwhile. Thread-safe.
 */
final class WaitingFunctions {
  /** A function can start a transaction through any client of its process. */
  static final WaitingFunctions INSTANCE = new WaitingFunctions();

  /** The time from the end of a function's read until its next read or its return. */
  final class Interval {
    /** For each key that the function has read, the sequence number of that read's end. */
    private final Map<String, Long> readSequences;

    private final ClientTransport transport;
    private volatile boolean hasEnclosedCommit;

    private Interval(ClientTransport transport, Map<String, Long> readSequences) {
      this.transport = transport;
      this.readSequences = ImmutableMap.copyOf(readSequences);
    }

    void endInterval() {
      intervals.remove(this);
    }

    /** Returns whether a transaction has started and committed on a key since its read. */
    boolean hasEnclosedCommit() {
      return hasEnclosedCommit;
    }
  }

  private final AtomicLong sequence = new AtomicLong();
  private final Set<Interval> intervals = ConcurrentHashMap.newKeySet();

  private WaitingFunctions() {}

  /** Returns a number above that of every earlier read and start of a transaction. */
  long drawSequence() {
    return sequence.incrementAndGet();
  }

  Interval startInterval(ClientTransport transport, Map<String, Long> readSequences) {
    Interval interval = new Interval(transport, readSequences);
    intervals.add(interval);
    return interval;
  }

  /** Notes the {@code result} of a transaction on {@code keys}. */
  void recordResult(
      ClientTransport transport,
      long startSequence,
      Collection<String> keys,
      TransactionResult result) {
    boolean isNewCommit =
        result instanceof TransactionResult.Committed committed && !committed.byEarlierCall();
    if (!isNewCommit && !(result instanceof TransactionResult.Unknown)) {
      return;
    }
    for (Interval interval : intervals) {
      if (interval.transport.getNetworkId().equals(transport.getNetworkId())
          && Iterables.any(
              keys,
              key -> interval.readSequences.getOrDefault(key, Long.MAX_VALUE) < startSequence)) {
        interval.hasEnclosedCommit = true;
      }
    }
  }
}
