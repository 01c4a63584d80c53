package org.quorate.transport;

import com.google.common.math.IntMath;
import java.math.RoundingMode;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.quorate.protocol.BoundedMap;
import org.quorate.protocol.SheddingRanks;
import org.quorate.protocol.runtime.Counters;
import org.quorate.protocol.runtime.Network;

/**
 * Received datagrams that wait for processing, served round-robin by source address. A flood then
 * overflows its own queue instead of the socket buffer that all senders share.
 *
 * <p>Co-owners have priority. An abort or a recovery takes several hops between them, and would
 * miss the deadline of promise 4 if each hop waited behind thousands of clients.
 *
 * <p>Datagrams that the node will only reject come last, so that they delay no admitted call. One
 * rejection from any owner tells a client of the overload, so most of them may be dropped unread.
 */
public final class FairQueue<T> {
  static final int MAX_TOTAL_BYTES = 4 * 1024 * 1024;

  /**
   * An older datagram has been retransmitted or given up. Serving it would start work that nobody
   * waits for, and would keep a slow receiver busy long after an overload has ended.
   */
  static final long MAX_WAIT_MILLIS = 1_000;

  /**
   * A co-owner sends as much as many clients. With short turns, the votes and outcomes of admitted
   * calls would wait longest and be dropped first.
   */
  static final int DATAGRAMS_PER_TURN = 128;

  /**
   * A client with fewer datagrams gets one in each turn. In a backlog, the others are mostly copies
   * of its request, and one rejection for each client ends an overload sooner than several for few.
   */
  static final int MIN_DATAGRAMS_FOR_LONG_TURN = 16;

  /** Approximates the heap that a queued datagram uses beyond its length. */
  private static final int ENTRY_HEAP_BYTES = 256;

  /** Timers and other sockets run between two batches. */
  private static final int MAX_DATAGRAMS_PER_BATCH = 64;

  /** The rest of a batch is for the other sources, so that a shard copy cannot starve clients. */
  static final int MAX_PRIORITY_DATAGRAMS_PER_BATCH = 48;

  private static final int MAX_PRIORITY_SOURCE_COUNT = 1_024;

  /**
   * Rejections get a third of a batch, or this many. A longer batch of them would count as a
   * queueing delay of the next datagram.
   */
  static final int MIN_EXCESS_DATAGRAMS_PER_BATCH = 8;

  static final int MAX_EXCESS_DATAGRAM_COUNT = 512;

  private record ExcessEntry<T>(InetSocketAddress address, T datagram, long arrivalMillis) {}

  private record Entry<T>(T datagram, int bytes, int rank, long arrivalMillis) {}

  private static final class Source<T> {
    final InetSocketAddress address;
    final ArrayDeque<Entry<T>> datagrams = new ArrayDeque<>(2);
    int bytes;
    int servedCount;

    Source(InetSocketAddress address) {
      this.address = address;
    }
  }

  private final Counters counters;
  private final Map<InetSocketAddress, Source<T>> sources = new HashMap<>();
  private final ArrayDeque<Source<T>> serviceOrder = new ArrayDeque<>();
  private final ArrayDeque<Source<T>> priorityOrder = new ArrayDeque<>();
  private final Set<InetSocketAddress> priorityAddresses =
      Collections.newSetFromMap(new BoundedMap<>(MAX_PRIORITY_SOURCE_COUNT));

  /** The datagrams above {@link #maxRank}, newest last. */
  private final ArrayDeque<ExcessEntry<T>> excessEntries = new ArrayDeque<>();

  private int maxRank = Integer.MAX_VALUE;
  private int excessArrivalCount;
  private int representedCount = 1;
  private int totalBytes;
  private long servedDelayMillis;

  /** Creates an empty queue that reports dropped datagrams to {@code counters}. */
  public FairQueue(Counters counters) {
    this.counters = counters;
  }

  /** Returns whether no datagram waits. */
  public boolean isEmpty() {
    return sources.isEmpty() && excessEntries.isEmpty();
  }

  /** Serves {@code address} at the start of each batch, from when its queue is next empty. */
  public void prioritizeSource(InetSocketAddress address) {
    priorityAddresses.add(address);
  }

  /** See {@link Network#getQueueDelayMillis}. Returns 0 if no datagram is being served. */
  public long getServedDelayMillis() {
    return servedDelayMillis;
  }

  /** See {@link Network#setMaxRank}. */
  public void setMaxRank(int rank) {
    maxRank = rank;
  }

  /** See {@link Network#getRepresentedCount}. */
  public int getRepresentedCount() {
    return representedCount;
  }

  /** Returns false if the source already holds as much as is left for all others. */
  public boolean addDatagram(
      InetSocketAddress address, T datagram, int length, int rank, long nowMillis) {
    if (rank > maxRank) {
      addExcess(new ExcessEntry<>(address, datagram, nowMillis), rank);
      return true;
    }
    Source<T> source = sources.get(address);
    int bytes = length + ENTRY_HEAP_BYTES;
    if ((source == null ? 0 : source.bytes) + bytes > MAX_TOTAL_BYTES - totalBytes) {
      counters.increment(TransportCounters.DROPPED_OVERLOAD);
      return false;
    }
    if (source == null) {
      source = new Source<>(address);
      sources.put(address, source);
      (priorityAddresses.contains(address) ? priorityOrder : serviceOrder).add(source);
    }
    source.datagrams.add(new Entry<>(datagram, bytes, rank, nowMillis));
    source.bytes += bytes;
    totalBytes += bytes;
    return true;
  }

  /** Passes a bounded number of datagrams to {@code consumer}, and drops those that are too old. */
  public void serveBatch(long nowMillis, BiConsumer<InetSocketAddress, T> consumer) {
    int count = 0;
    while (count < MAX_DATAGRAMS_PER_BATCH && !sources.isEmpty()) {
      boolean servesPriority =
          serviceOrder.isEmpty()
              || (count < MAX_PRIORITY_DATAGRAMS_PER_BATCH && !priorityOrder.isEmpty());
      ArrayDeque<Source<T>> order = servesPriority ? priorityOrder : serviceOrder;
      Source<T> source = order.element();
      Entry<T> entry = removeEntry(order);
      if (nowMillis - entry.arrivalMillis() > MAX_WAIT_MILLIS) {
        counters.increment(TransportCounters.DROPPED_OVERLOAD);
        continue;
      }
      if (entry.rank() > maxRank) {
        // The limit has fallen since its arrival.
        addExcess(
            new ExcessEntry<>(source.address, entry.datagram(), entry.arrivalMillis()),
            entry.rank());
        continue;
      }
      count++;
      servedDelayMillis = nowMillis - entry.arrivalMillis();
      consumer.accept(source.address, entry.datagram());
      servedDelayMillis = 0;
    }
    serveExcess(nowMillis, Math.max(count / 2, MIN_EXCESS_DATAGRAMS_PER_BATCH), consumer);
  }

  /** The highest rank, that of requests for routes, is served last and dropped first. */
  private void addExcess(ExcessEntry<T> entry, int rank) {
    if (rank < SheddingRanks.MAX_RANK) {
      excessEntries.addLast(entry);
      excessArrivalCount++;
    } else {
      excessEntries.addFirst(entry);
    }
    if (excessEntries.size() > MAX_EXCESS_DATAGRAM_COUNT) {
      excessEntries.removeFirst();
      counters.increment(TransportCounters.DROPPED_OVERLOAD);
    }
  }

  /** The newest go first, so that a rejection is either prompt or omitted. */
  private void serveExcess(
      long nowMillis, int maxCount, BiConsumer<InetSocketAddress, T> consumer) {
    for (int count = maxCount; count > 0 && !excessEntries.isEmpty(); ) {
      ExcessEntry<T> entry = excessEntries.removeLast();
      if (nowMillis - entry.arrivalMillis() > MAX_WAIT_MILLIS) {
        counters.increment(TransportCounters.DROPPED_OVERLOAD);
        continue;
      }
      representedCount = IntMath.divide(excessArrivalCount, count--, RoundingMode.CEILING);
      excessArrivalCount -= representedCount;
      servedDelayMillis = sources.isEmpty() ? 0 : -1;
      consumer.accept(entry.address(), entry.datagram());
      servedDelayMillis = 0;
      representedCount = 1;
    }
  }

  private Entry<T> removeEntry(ArrayDeque<Source<T>> order) {
    Source<T> source = order.element();
    Entry<T> entry = source.datagrams.remove();
    source.bytes -= entry.bytes();
    totalBytes -= entry.bytes();
    if (source.datagrams.isEmpty()) {
      sources.remove(order.remove().address);
    } else if (++source.servedCount % DATAGRAMS_PER_TURN == 0
        || (order == serviceOrder && source.datagrams.size() < MIN_DATAGRAMS_FOR_LONG_TURN)) {
      order.add(order.remove());
    }
    return entry;
  }
}
