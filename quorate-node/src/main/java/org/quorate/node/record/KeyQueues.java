package org.quorate.node.record;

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
import org.quorate.node.owner.OwnerContext;
import org.quorate.node.shard.Role;
import org.quorate.node.state.LiveRow;
import org.quorate.protocol.runtime.CoalescedTask;

/**
 * The one queue of each key: every request that gets another answer when the key's row changes,
 * oldest first. It is bounded and volatile, and affects progress only, because a request that is
 * missing here is answered again when it is retransmitted.
 */
final class KeyQueues {
  /** Reads go before every lock request, so that a stream of locks cannot starve them. */
  static final long READ_PRIORITY = 0;

  private static final int MAX_QUEUE_LENGTH = 2_048;
  private static final long MAX_QUEUED_BYTES = 12 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 400;

  /** A sender retransmits well within this time, which renews its entry. */
  static final long EXPIRY_MILLIS = 4_000;

  /** A queued request. */
  interface Waiter {
    /** Answers anew if {@code row} allows it, and returns whether that answer was the last. */
    boolean retry(Role role, LiveRow row);
  }

  /** A waiter's order in its queue. {@code id} is its attempt's, or its request's for a read. */
  record Ticket(long priority, long id) implements Comparable<Ticket> {
    @Override
    public int compareTo(Ticket other) {
      return priority != other.priority
          ? Long.compare(priority, other.priority)
          : Long.compare(id, other.id);
    }
  }

  private record Entry(Ticket ticket, int byteCount, long expiryMillis) {}

  private static final class Queue {
    final NavigableMap<Ticket, Waiter> waiters = new TreeMap<>();
    final Map<Long, Entry> entriesById = new HashMap<>(2);
  }

  private final OwnerContext context;
  private final Map<ByteString, Queue> queuesByKey = new LinkedHashMap<>();
  private final CoalescedTask expiry;
  private long queuedBytes;

  KeyQueues(OwnerContext context) {
    this.context = context;
    this.expiry =
        new CoalescedTask(
            context.peer().environment().scheduler(), EXPIRY_MILLIS / 4, this::expireWaiters);
  }

  /** Adds or renews {@code waiter}, whose request has {@code byteCount} bytes. */
  void putWaiter(ByteString key, Ticket ticket, int byteCount, Waiter waiter) {
    removeWaiter(key, ticket.id());
    Queue queue = queuesByKey.get(key);
    if (queuedBytes >= MAX_QUEUED_BYTES
        || (queue != null && queue.waiters.size() >= MAX_QUEUE_LENGTH)) {
      context.peer().countEvent("queue_entries_shed");
      return;
    }
    queue = queuesByKey.computeIfAbsent(key, unused -> new Queue());
    Entry entry =
        new Entry(
            ticket,
            byteCount + ENTRY_OVERHEAD_BYTES,
            context.peer().getMonotonicMillis() + EXPIRY_MILLIS);
    queue.waiters.put(ticket, waiter);
    queue.entriesById.put(ticket.id(), entry);
    queuedBytes += entry.byteCount();
    expiry.scheduleIf(true);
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

  /** Returns a view of the lock requests for {@code key} that are older than {@code ticket}. */
  Collection<Waiter> getOlderLockWaiters(ByteString key, Ticket ticket) {
    Queue queue = queuesByKey.get(key);
    return queue == null
        ? ImmutableList.of()
        : queue.waiters.subMap(new Ticket(READ_PRIORITY + 1, Long.MIN_VALUE), ticket).values();
  }

  /** Gives each waiter of {@code row}, oldest first, the chance of a new answer. */
  void retryWaiters(LiveRow row) {
    Queue queue = queuesByKey.get(row.getKey());
    Role role = queue == null ? null : context.roles().findActiveRole(row.getPosition());
    if (queue != null && role != null) {
      new TreeMap<>(queue.waiters)
          .forEach(
              (ticket, waiter) -> {
                if (waiter.retry(role, row)) {
                  removeWaiter(row.getKey(), ticket.id());
                }
              });
    }
  }

  private void expireWaiters() {
    long nowMillis = context.peer().getMonotonicMillis();
    ImmutableMap.copyOf(queuesByKey)
        .forEach(
            (key, queue) -> {
              List<Entry> expired = new ArrayList<>(queue.entriesById.values());
              expired.removeIf(entry -> entry.expiryMillis() > nowMillis);
              expired.forEach(entry -> removeWaiter(key, entry.ticket().id()));
              if (!expired.isEmpty()) {
                retryWaiters(context.rows().getRow(key));
              }
            });
    expiry.scheduleIf(!queuesByKey.isEmpty());
  }
}
