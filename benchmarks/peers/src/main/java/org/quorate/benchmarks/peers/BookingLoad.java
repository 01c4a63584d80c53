package org.quorate.benchmarks.peers;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.testkit.profile.Profile;
import org.quorate.testkit.workload.LatencyHistogram;
import org.quorate.testkit.workload.RecordPicker;

/**
 * Starts the bookings of a profile, in an open or a closed loop. Each client runs one at a time.
 */
final class BookingLoad {
  private final Profile.Load load;
  private final Random random;
  private final RecordPicker picker;
  private final List<ProcessHandle> members;
  private final Executor executor;
  private final Queue<BookingClient> idleClients;
  private final int maxPendingCount;
  private final Semaphore permits;
  private final Map<Integer, Long> expectedBalances = new ConcurrentHashMap<>();
  private final LatencyHistogram startLag = new LatencyHistogram();
  private final LatencyHistogram bookings = new LatencyHistogram();
  private final LatencyHistogram commits = new LatencyHistogram();
  private long attemptCount;
  private long scheduledNanos = System.nanoTime();

  BookingLoad(
      Profile profile,
      List<BookingClient> clients,
      List<ProcessHandle> members,
      long seed,
      Executor executor) {
    this.members = members;
    this.executor = executor;
    load = profile.load();
    random = new Random(seed);
    picker = new RecordPicker(profile, random);
    idleClients = new ConcurrentLinkedQueue<>(clients);
    maxPendingCount =
        isClosedLoop() ? Math.min(load.closedLoopConcurrency(), clients.size()) : clients.size();
    permits = new Semaphore(maxPendingCount);
  }

  /** Returns the sum of the committed amounts by record index, including the warm-up. */
  Map<Integer, Long> getExpectedBalances() {
    return expectedBalances;
  }

  /** Returns a report with the field names of {@code quorate bench --json}. */
  ObjectNode measureBookings(Duration warmUp, Duration duration) {
    startBookings(warmUp, false);
    // Asynchronous, because reading the CPU time of many processes would delay the arrivals.
    CompletableFuture<Long> initialCpuMillis =
        CompletableFuture.supplyAsync(this::readMemberCpuMillis, executor);
    startBookings(duration, true);
    CompletableFuture<Long> finalCpuMillis =
        CompletableFuture.supplyAsync(this::readMemberCpuMillis, executor);
    // The load continues, so the last measured bookings have the same contention as the others.
    startBookings(Duration.ofSeconds(2), false);
    permits.acquireUninterruptibly(maxPendingCount);
    double cpuMillis = finalCpuMillis.join() - initialCpuMillis.join();
    double committedCount = bookings.getFiniteCount();
    return JsonNodeFactory.instance
        .objectNode()
        .put("booking_count", bookings.getCount())
        .put("committed_fraction", committedCount / bookings.getCount())
        .put("committed_per_second", committedCount / duration.toSeconds())
        .put("vanished_fraction", 0)
        .put("booking_p50_ms", bookings.computeQuantile(0.5))
        .put("booking_p99_ms", bookings.computeQuantile(0.99))
        .put("booking_p999_ms", bookings.computeQuantile(0.999))
        .put("commit_p50_ms", commits.computeQuantile(0.5))
        .put("commit_p99_ms", commits.computeQuantile(0.99))
        .put("attempts_per_booking", attemptCount / committedCount)
        .put("node_cpu_ms_per_booking", cpuMillis / bookings.getCount())
        .put("start_lag_p99_ms", startLag.computeQuantile(0.99));
  }

  private void startBookings(Duration duration, boolean measured) {
    long endNanos = scheduledNanos + duration.toNanos();
    while (scheduledNanos - endNanos < 0) {
      permits.acquireUninterruptibly();
      if (isClosedLoop()) {
        scheduledNanos = System.nanoTime();
      } else {
        scheduledNanos += (long) (random.nextExponential() * 1e9 / load.bookingsPerSecond());
        Uninterruptibles.sleepUninterruptibly(
            scheduledNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
      }
      long startNanos = scheduledNanos;
      Map<Integer, Long> amounts = picker.pickAmounts(List.of());
      BookingClient client = idleClients.remove();
      executor.execute(() -> runBooking(client, amounts, startNanos, measured));
    }
  }

  private void runBooking(
      BookingClient client, Map<Integer, Long> amounts, long startNanos, boolean measured) {
    long lagNanos = System.nanoTime() - startNanos;
    BookingClient.Commit commit = null;
    try {
      commit = client.runBooking(amounts);
      amounts.forEach((index, amount) -> expectedBalances.merge(index, amount, Long::sum));
    } catch (Exception exception) {
      System.err.println("booking of records " + amounts.keySet() + " failed: " + exception);
    }
    if (measured) {
      addBooking(lagNanos, System.nanoTime() - startNanos, commit);
    }
    idleClients.add(client);
    permits.release();
  }

  /** Adds a booking to the statistics. It has failed if {@code commit} is null. */
  private synchronized void addBooking(
      long lagNanos, long latencyNanos, BookingClient.@Nullable Commit commit) {
    startLag.addLatency((int) TimeUnit.NANOSECONDS.toMillis(lagNanos));
    if (commit == null) {
      bookings.addLatency(LatencyHistogram.INFINITE);
      return;
    }
    bookings.addLatency((int) TimeUnit.NANOSECONDS.toMillis(latencyNanos));
    commits.addLatency((int) TimeUnit.NANOSECONDS.toMillis(commit.commitNanos()));
    attemptCount += commit.attemptCount();
  }

  private boolean isClosedLoop() {
    return load.closedLoopConcurrency() > 0;
  }

  /** Returns the CPU time of the members and of their child processes. */
  private long readMemberCpuMillis() {
    return Stream.concat(
            members.stream(), members.stream().flatMap(ProcessHandle::children).toList().stream())
        .mapToLong(process -> process.info().totalCpuDuration().orElse(Duration.ZERO).toMillis())
        .sum();
  }
}
