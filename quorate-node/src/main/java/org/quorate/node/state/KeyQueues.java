package org.quorate.node.state;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.quorate.node.state.LockTable.Ticket;
import org.quorate.node.state.LockTable.Waiter;
import org.quorate.protocol.runtime.CoalescedTask;
import org.quorate.protocol.runtime.Environment;

/**
 * The one queue of each key: every request that gets another answer when the key's row changes,
 * oldest first. It is bounded and volatile, and affects progress only, because a request that is
 * missing here is answered again when it is retransmitted.
 */
final class KeyQueues {
  private static final int MAX_QUEUE_LENGTH = 2_048;
  private static final long MAX_QUEUED_BYTES = 12 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 400;

  /** The mean turn is a moving average over about this many turns. */
  private static final int MAX_TURN_COUNT = 8;

  private record Entry(Ticket ticket, int byteCount, long expiryMillis) {}

  private static final class Queue {
    final NavigableMap<Ticket, Waiter> waiters = new TreeMap<>();
    final Map<Long, Entry> entriesById = new HashMap<>(2);
    long turnStartMillis;
    long meanTurnMillis;
    int turnCount;

    Queue(long nowMillis) {
      turnStartMillis = nowMillis;
    }
  }

  private final Environment environment;
  private final RowStore rows;
  private final Map<ByteString, Queue> queuesByKey = new LinkedHashMap<>();
  private final CoalescedTask expiry;
  private long queuedBytes;

  KeyQueues(Environment environment, RowStore rows) {
    this.environment = environment;
    this.rows = rows;
    this.expiry =
        new CoalescedTask(
            environment.scheduler(), LockTable.WAITER_EXPIRY_MILLIS / 4, this::expireWaiters);
  }

  void putWaiter(ByteString key, Ticket ticket, int byteCount, Waiter waiter) {
    removeWaiter(key, ticket.id());
    Queue queue = queuesByKey.get(key);
    if (queuedBytes >= MAX_QUEUED_BYTES
        || (queue != null && queue.waiters.size() >= MAX_QUEUE_LENGTH)) {
      environment.counters().increment("queue_entries_shed");
      return;
    }
    queue =
        queuesByKey.computeIfAbsent(
            key, unused -> new Queue(environment.scheduler().getMonotonicMillis()));
    Entry entry =
        new Entry(
            ticket,
            byteCount + ENTRY_OVERHEAD_BYTES,
            environment.scheduler().getMonotonicMillis() + LockTable.WAITER_EXPIRY_MILLIS);
    queue.waiters.put(ticket, waiter);
    queue.entriesById.put(ticket.id(), entry);
    queuedBytes += entry.byteCount();
    expiry.scheduleIf(true);
  }

  boolean hasWaiters(ByteString key) {
    return queuesByKey.containsKey(key);
  }

  /** Notes that an exclusive lock on {@code key} has ended. */
  void recordTurn(ByteString key) {
    Queue queue = queuesByKey.get(key);
    if (queue != null) {
      long nowMillis = environment.scheduler().getMonotonicMillis();
      queue.turnCount = Math.min(queue.turnCount + 1, MAX_TURN_COUNT);
      queue.meanTurnMillis +=
          (nowMillis - queue.turnStartMillis - queue.meanTurnMillis) / queue.turnCount;
      queue.turnStartMillis = nowMillis;
    }
  }

  /** One stalled lock would make a shorter series misleading. */
  long getMeanTurnMillis(ByteString key) {
    Queue queue = queuesByKey.get(key);
    return queue == null || queue.turnCount < MAX_TURN_COUNT / 2 ? 0 : queue.meanTurnMillis;
  }

  void removeWaiter(ByteString key, long id) {
    Queue queue = queuesByKey.get(key);
    Entry entry = queue == null ? null : queue.entriesById.remove(id);
    if (queue != null && entry != null) {
      queue.waiters.remove(entry.ticket());
      queuedBytes -= entry.byteCount();
      if (queue.waiters.isEmpty()) {
        queuesByKey.remove(key);
      }
    }
  }

  @Nullable Waiter findWaiter(ByteString key, Ticket ticket) {
    Queue queue = queuesByKey.get(key);
    return queue == null ? null : queue.waiters.get(ticket);
  }

  Collection<Waiter> getOlderLockWaiters(ByteString key, Ticket ticket) {
    Queue queue = queuesByKey.get(key);
    return queue == null
        ? ImmutableList.of()
        : queue
            .waiters
            .subMap(new Ticket(LockTable.READ_PRIORITY + 1, Long.MIN_VALUE), ticket)
            .values();
  }

  void retryWaiters(LiveRow row) {
    Queue queue = queuesByKey.get(row.getKey());

    if (queue != null) {
      new TreeMap<>(queue.waiters)
          .forEach(
              (ticket, waiter) -> {
                if (waiter.retry(row)) {
                  removeWaiter(row.getKey(), ticket.id());
                }
              });
    }
  }

  private void expireWaiters() {
    long nowMillis = environment.scheduler().getMonotonicMillis();
    ImmutableMap.copyOf(queuesByKey)
        .forEach(
            (key, queue) -> {
              List<Entry> expired = new ArrayList<>(queue.entriesById.values());
              expired.removeIf(entry -> entry.expiryMillis() > nowMillis);
              expired.forEach(entry -> removeWaiter(key, entry.ticket().id()));
              if (!expired.isEmpty()) {
                retryWaiters(rows.getRow(key));
              }
            });
    expiry.scheduleIf(!queuesByKey.isEmpty());
  }
}
