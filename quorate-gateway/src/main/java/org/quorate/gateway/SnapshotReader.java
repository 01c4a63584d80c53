package org.quorate.gateway;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.quorate.api.Limits;
import org.quorate.api.VersionedValue;
import org.quorate.client.QuorateClient;

/** Reads snapshots within a share of the heap. Only those with large values wait for it. */
final class SnapshotReader {
  /** Uses a snapshot, whose memory is reserved until it returns. */
  interface SnapshotConsumer {
    void acceptSnapshot(Map<String, VersionedValue> records) throws IOException;
  }

  /** The limits on requests and watches bound the snapshots of up to this size. */
  static final int MAX_UNRESERVED_BYTES = 64 * 1024;

  private final MemoryBudget budget;

  /** Creates a reader. A value exists about 3 times while it is reassembled and parsed. */
  SnapshotReader(MemoryBudget budget) {
    this.budget = budget;
  }

  private static long sumValueBytes(Map<String, VersionedValue> records) {
    return records.values().stream().mapToLong(VersionedValue::getSize).sum();
  }

  void readSnapshot(QuorateClient client, List<String> keys, SnapshotConsumer consumer)
      throws IOException {
    long startNanos = System.nanoTime();
    Map<String, VersionedValue> records =
        client.findSmallSnapshot(keys, MAX_UNRESERVED_BYTES / keys.size());
    try (MemoryBudget.Reservation reservation = budget.createReservation()) {
      if (records == null) {
        reservation.setSize(
            (long) keys.size() * Limits.MAX_VALUE_BYTES, getRemainingTimeout(client, startNanos));
        records = client.withTimeout(getRemainingTimeout(client, startNanos)).getSnapshot(keys);
        reservation.setSize(sumValueBytes(records), Duration.ZERO);
      }
      consumer.acceptSnapshot(records);
    }
  }

  private static Duration getRemainingTimeout(QuorateClient client, long startNanos) {
    Duration remaining = client.getTimeout().minusNanos(System.nanoTime() - startNanos);
    return Duration.ofMillis(Math.max(remaining.toMillis(), 1));
  }
}
