package org.quorate.benchmarks.peers;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.quorate.benchmarks.peers.StoreConnection.CommitResult;
import org.quorate.benchmarks.peers.StoreConnection.Row;

/**
 * Reads from {@code reader}, computes the new values, and commits them at {@code leader}. A value
 * has its balance and the ID of its last booking, then random bytes.
 */
record BookingClient(StoreConnection reader, StoreConnection leader) {
  /** A committed booking. {@code commitNanos} is the duration of its last commit request. */
  record Commit(int attemptCount, long commitNanos) {}

  /** Prepares the statements and gives TCP samples of the round-trip time. Changes no record. */
  void warmConnections(int recordIndex) throws Exception {
    for (int iteration = 0; iteration < 3; iteration++) {
      reader.readRows(List.of(recordIndex));
      leader.readRows(List.of(recordIndex));
    }
    if (leader
        .commitRows(List.of(new Row(recordIndex, Integer.MAX_VALUE, new byte[0])))
        .committed()) {
      throw new IllegalStateException("record " + recordIndex + " accepted a mismatched version");
    }
  }

  /** Adds {@code amounts} to the balances, by record index, and retries conflicts immediately. */
  Commit runBooking(Map<Integer, Long> amounts) throws Exception {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(PeerDriver.TIMEOUT_SECONDS);
    long bookingId = ThreadLocalRandom.current().nextLong();
    List<Integer> indexes = amounts.keySet().stream().sorted().toList();
    List<Row> rows = List.of();
    for (int attemptCount = 1; System.nanoTime() - deadlineNanos < 0; attemptCount++) {
      List<Row> writes = new ArrayList<>();
      for (Row row : rows.isEmpty() ? reader.readRows(indexes) : rows) {
        byte[] value = new byte[row.value().length];
        ThreadLocalRandom.current().nextBytes(value);
        ByteBuffer.wrap(value)
            .putLong(row.getBalance() + requireNonNull(amounts.get(row.index())))
            .putLong(bookingId);
        writes.add(new Row(row.index(), row.version(), value));
      }
      long startNanos = System.nanoTime();
      CommitResult result = leader.commitRows(writes);
      if (result.committed()) {
        return new Commit(attemptCount, System.nanoTime() - startNanos);
      }
      rows = result.currentRows();
    }
    throw new TimeoutException("no commit within " + PeerDriver.TIMEOUT_SECONDS + " s: " + indexes);
  }
}
