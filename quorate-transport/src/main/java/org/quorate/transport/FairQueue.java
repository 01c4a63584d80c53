package org.quorate.transport;

import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.quorate.protocol.BoundedMap;
import org.quorate.protocol.runtime.Counters;

/**
 * Received datagrams that wait for processing, served round-robin by source address. A flood then
 * overflows its own queue instead of the socket buffer that all senders share.
 *
 * <p>Co-owners have priority. An abort or a recovery takes several hops between them, and would
 * miss the deadline of promise 4 if each hop waited behind thousands of clients.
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

  private record Entry<T>(T datagram, int bytes, long arrivalMillis) {}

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
  private int totalBytes;
  private long servedDelayMillis;

  /** Creates an empty queue that reports dropped datagrams to {@code counters}. */
  public FairQueue(Counters counters) {
    this.counters = counters;
  }

  /** Returns whether no datagram waits. */
  public boolean isEmpty() {
    return sources.isEmpty();
  }

  /** Serves {@code address} at the start of each batch, from when its queue is next empty. */
  public void prioritizeSource(InetSocketAddress address) {
    priorityAddresses.add(address);
  }

  /** Returns how long the datagram that is being served has waited; 0 if there is none. */
  public long getServedDelayMillis() {
    return servedDelayMillis;
  }

  /** Returns false if the source already holds as much as is left for all others. */
  public boolean addDatagram(InetSocketAddress address, T datagram, int length, long nowMillis) {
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
    source.datagrams.add(new Entry<>(datagram, bytes, nowMillis));
    source.bytes += bytes;
    totalBytes += bytes;
    return true;
  }

  /** Passes a bounded number of datagrams to {@code consumer}, and drops those that are too old. */
  public void serveBatch(long nowMillis, BiConsumer<InetSocketAddress, T> consumer) {
    for (int count = 0; count < MAX_DATAGRAMS_PER_BATCH && !isEmpty(); ) {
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
      count++;
      servedDelayMillis = nowMillis - entry.arrivalMillis();
      consumer.accept(source.address, entry.datagram());
      servedDelayMillis = 0;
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
