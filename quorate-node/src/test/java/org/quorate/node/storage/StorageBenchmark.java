package org.quorate.node.storage;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Random;
import org.quorate.protocol.files.DurableFiles;
import org.quorate.protocol.runtime.Storage;
import org.quorate.transport.EventLoop;

/**
 * Measures the store alone under a node's access pattern, on Linux. journal/earlier-figures.md has
 * the command.
 *
 * <p>For each of its keys, a booking reads the row and puts a lock, and then syncs. Later it reads
 * the row again, deletes the lock and puts the row. Half of the accesses go to 1% of the rows.
 */
final class StorageBenchmark {
  private static final int VALUE_BYTES = 180;
  private static final int WARMUP_SECONDS = 5;
  private static final int MEASURED_SECONDS = 15;
  private static final int MAX_UNSYNCED_BOOKINGS = 256;
  private static final int LOCKED_BOOKING_COUNT = 150;

  private final EventLoop loop;
  private final Storage storage;
  private final int keyCount;
  private final int bookingsPerSecond;
  private final int[] versions;
  private final Random random = new Random(1);
  private final Deque<int[]> lockedBookings = new ArrayDeque<>();
  private final long startNanos = System.nanoTime();
  private long[] latencyNanos = new long[1024];
  private int completedCount;
  private long offeredCount;
  private int unsyncedCount;

  private StorageBenchmark(
      EventLoop loop, Storage storage, int rowCount, int keyCount, int bookingsPerSecond) {
    this.loop = loop;
    this.storage = storage;
    this.keyCount = keyCount;
    this.bookingsPerSecond = bookingsPerSecond;
    versions = new int[rowCount];
  }

  /** Arguments: row count, keys per booking, bookings per second. */
  public static void main(String[] arguments) throws Exception {
    int rowCount = Integer.parseInt(arguments[0]);
    Path directory = Files.createTempDirectory("quorate-storage-benchmark");
    try (EventLoop loop = EventLoop.start("benchmark")) {
      loop.setExceptionHandler(
          exception -> {
            exception.printStackTrace();
            System.exit(1);
          });
      loadRows(directory.resolve("rows.db"), rowCount);
      long openNanos = System.nanoTime();
      StoreOptions options = new StoreOptions(new JdbcSqliteEngine(), Long.MAX_VALUE);
      Storage storage = SqliteStorage.open(directory, options, loop, loop);
      System.out.printf(
          "%s: open %d ms, ",
          String.join(" ", arguments), (System.nanoTime() - openNanos) / 1_000_000);
      new StorageBenchmark(
              loop,
              storage,
              rowCount,
              Integer.parseInt(arguments[1]),
              Integer.parseInt(arguments[2]))
          .measureBookings();
      // The store reports the deletion of its files, which is of no interest now.
      loop.setExceptionHandler(exception -> {});
      DurableFiles.deleteDirectory(directory);
      System.exit(0);
    }
  }

  private void measureBookings() throws Exception {
    loop.execute(this::offerBookings);
    Thread.sleep(WARMUP_SECONDS * 1000L);
    loop.submit(() -> completedCount = 0).join();
    long cpuNanos = -readCpuNanos();
    long writtenBytes = -readProcessField("io", "write_bytes:");
    Thread.sleep(MEASURED_SECONDS * 1000L);
    long[] latencies = loop.submit(() -> Arrays.copyOf(latencyNanos, completedCount)).join();
    cpuNanos += readCpuNanos();
    writtenBytes += readProcessField("io", "write_bytes:");
    Arrays.sort(latencies);
    int count = latencies.length;
    System.out.printf(
        "%d bookings/s, %d us CPU and %.1f KB each, sync p50 %.2f p99 %.2f ms, RSS %d MiB%n",
        count / MEASURED_SECONDS,
        cpuNanos / count / 1000,
        writtenBytes / 1000.0 / count,
        latencies[count / 2] / 1e6,
        latencies[count / 100 * 99] / 1e6,
        readProcessField("status", "VmRSS:") / 1024);
  }

  /** Starts the bookings that are due, and skips those above the concurrency limit. */
  private void offerBookings() {
    long dueCount = (System.nanoTime() - startNanos) / 1000 * bookingsPerSecond / 1_000_000;
    for (; offeredCount < dueCount && unsyncedCount < MAX_UNSYNCED_BOOKINGS; offeredCount++) {
      startBooking();
    }
    offeredCount = dueCount;
    loop.schedule(Math.max(1, 1000 / bookingsPerSecond), this::offerBookings);
  }

  private void startBooking() {
    int[] rowIndexes = new int[keyCount];
    for (int index = 0; index < keyCount; index++) {
      int rowIndex = random.nextInt(random.nextBoolean() ? versions.length / 100 : versions.length);
      rowIndexes[index] = rowIndex;
      verifyRow(rowIndex);
      storage.put(createKey(2, rowIndex), createValue(0));
    }
    long syncNanos = System.nanoTime();
    unsyncedCount++;
    storage.sync(() -> finishLocking(rowIndexes, System.nanoTime() - syncNanos));
  }

  private void finishLocking(int[] rowIndexes, long elapsedNanos) {
    unsyncedCount--;
    if (completedCount == latencyNanos.length) {
      latencyNanos = Arrays.copyOf(latencyNanos, 2 * completedCount);
    }
    latencyNanos[completedCount++] = elapsedNanos;
    lockedBookings.add(rowIndexes);
    if (lockedBookings.size() > LOCKED_BOOKING_COUNT) {
      for (int rowIndex : lockedBookings.remove()) {
        verifyRow(rowIndex);
        storage.delete(createKey(2, rowIndex));
        storage.put(createKey(1, rowIndex), createValue(++versions[rowIndex]));
      }
    }
  }

  private void verifyRow(int rowIndex) {
    int version = storage.get(createKey(1, rowIndex)).asReadOnlyByteBuffer().getInt();
    checkState(version == versions[rowIndex], "row %s has version %s", rowIndex, version);
  }

  private static void loadRows(Path file, int rowCount) throws IOException {
    try (RowTable table = new RowTable(new JdbcSqliteEngine(), file)) {
      table.readCheckpoint();
      for (int startIndex = 0; startIndex < rowCount; startIndex += 50_000) {
        Overlay rows = new Overlay();
        for (int index = startIndex; index < Math.min(rowCount, startIndex + 50_000); index++) {
          rows.putEntry(new Entry(createKey(1, index), createValue(0)));
        }
        table.writeEntries(rows, 0);
      }
    }
  }

  private static ByteString createKey(int table, int rowIndex) {
    ByteBuffer key = ByteBuffer.allocate(25).put((byte) table);
    return UnsafeByteOperations.unsafeWrap(
        key.putLong(rowIndex * 0x9E3779B97F4A7C15L).putInt(rowIndex).array());
  }

  private static ByteString createValue(int version) {
    return UnsafeByteOperations.unsafeWrap(
        ByteBuffer.allocate(VALUE_BYTES).putInt(version).array());
  }

  private static long readCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }

  private static long readProcessField(String fileName, String prefix) throws IOException {
    return Files.readAllLines(Path.of("/proc/self", fileName)).stream()
        .filter(line -> line.startsWith(prefix))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
        .sum();
  }
}
