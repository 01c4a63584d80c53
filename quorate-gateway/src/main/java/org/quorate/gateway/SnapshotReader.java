package org.quorate.gateway;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.quorate.api.ChangePage;
import org.quorate.api.Limits;
import org.quorate.api.RecordPage;
import org.quorate.api.VersionedValue;
import org.quorate.client.QuorateClient;
import org.quorate.gateway.json.ChangeForms;
import org.quorate.protocol.ChangeLimits;
import org.quorate.protocol.PageRequest;
import org.quorate.protocol.Shards;

/** Reads snapshots within a share of the heap. Only those with large values wait for it. */
final class SnapshotReader {
  /** Uses a snapshot, whose memory is reserved until it returns. */
  interface SnapshotConsumer {
    void acceptSnapshot(Map<String, VersionedValue> records) throws IOException;
  }

  /** The limits on threads bound the snapshots of up to this size. */
  static final int MAX_UNRESERVED_BYTES = 64 * 1024;

  /** A snapshot's size is unknown beforehand, so a larger one first tries with this reservation. */
  private static final int FIRST_RESERVATION_BYTES = 1024 * 1024;

  private final MemoryBudget budget;

  /** Creates a reader. A value exists about 3 times while it is reassembled and parsed. */
  SnapshotReader(MemoryBudget budget) {
    this.budget = budget;
  }

  static long sumValueBytes(Map<String, VersionedValue> records) {
    return records.values().stream().mapToLong(VersionedValue::getSize).sum();
  }

  void readSnapshot(QuorateClient client, List<String> keys, SnapshotConsumer consumer)
      throws IOException {
    try (MemoryBudget.Reservation reservation = budget.createReservation()) {
      consumer.acceptSnapshot(readSnapshot(client, keys, reservation));
    }
  }

  /**
   * Passes on {@code records} and returns true, unless they are large and the budget is used up.
   */
  boolean tryPassRecords(Map<String, VersionedValue> records, SnapshotConsumer consumer)
      throws IOException {
    long byteCount = sumValueBytes(records);
    try (MemoryBudget.Reservation reservation = budget.createReservation()) {
      if (byteCount > MAX_UNRESERVED_BYTES && !reservation.trySetSize(byteCount, Duration.ZERO)) {
        return false;
      }
      consumer.acceptSnapshot(records);
      return true;
    }
  }

  /** Returns a snapshot, and leaves its size in {@code reservation} if it has large values. */
  static Map<String, VersionedValue> readSnapshot(
      QuorateClient client, List<String> keys, MemoryBudget.Reservation reservation) {
    long startNanos = System.nanoTime();

    if (keys.size() > Limits.MAX_RECORD_COUNT) {
      // This covers the most values that need no download, which the next call does not limit.
      reservation.setSize(FIRST_RESERVATION_BYTES, Duration.ZERO);
    }
    Map<String, VersionedValue> records = client.findSmallSnapshot(keys, MAX_UNRESERVED_BYTES);
    int maxBytes = Math.min(keys.size() * Limits.MAX_VALUE_BYTES, Limits.MAX_SNAPSHOT_BYTES);
    for (int limit = Math.min(FIRST_RESERVATION_BYTES, maxBytes);
        records == null;
        limit = maxBytes) {
      // Half of the timeout is left for the read, whose failure would count as an outage.
      reservation.setSize(0, Duration.ZERO);
      reservation.setSize(limit, getRemainingTimeout(client, startNanos).dividedBy(2));
      records =
          client
              .withTimeout(getRemainingTimeout(client, startNanos))
              .findSmallSnapshot(keys, limit);
      if (records != null) {
        reservation.setSize(Math.min(sumValueBytes(records), limit), Duration.ZERO);
      }
    }
    return records;
  }

  MemoryBudget.Reservation createReservation() {
    return budget.createReservation();
  }

  /** Returns a page of a partition, and leaves its size in {@code reservation}. */
  static RecordPage readPage(
      QuorateClient client, PageRequest request, MemoryBudget.Reservation reservation) {
    long startNanos = System.nanoTime();
    int maxBytes = PageRequest.MAX_PAGE_BYTES + Limits.MAX_VALUE_BYTES;
    if (!reservation.leavesHalfFree(maxBytes)) {
      // A page keeps its reservation until it fails, so first check that its shard has a quorum.
      var unused = client.findSmallSnapshot(List.of(request.partition()), /* maxValueBytes= */ 0);
    }
    reservation.setSize(maxBytes, getRemainingTimeout(client, startNanos).dividedBy(2));
    RecordPage page =
        client
            .withTimeout(getRemainingTimeout(client, startNanos))
            .listRecords(request.partition(), request.limit(), request.cursor());
    reservation.setSize(sumValueBytes(page.records()), Duration.ZERO);
    return page;
  }

  /**
   * Returns a page of the change feed, and leaves the size of its replies in {@code reservation}.
   */
  static ChangePage readChanges(
      QuorateClient client, ChangeForms.Query query, MemoryBudget.Reservation reservation) {
    long startNanos = System.nanoTime();
    reservation.setSize(
        (long) Shards.OWNER_COUNT * ChangeLimits.MAX_PAGE_BYTES, client.getTimeout().dividedBy(2));
    return client
        .withTimeout(getRemainingTimeout(client, startNanos))
        .readChangePage(query.cursor(), query.prefix());
  }

  private static Duration getRemainingTimeout(QuorateClient client, long startNanos) {
    Duration remaining = client.getTimeout().minusNanos(System.nanoTime() - startNanos);
    return Duration.ofMillis(Math.max(remaining.toMillis(), 1));
  }
}
