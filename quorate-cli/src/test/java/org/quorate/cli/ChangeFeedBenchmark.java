package org.quorate.cli;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.quorate.api.ChangeCursor;
import org.quorate.api.ExportOptions;
import org.quorate.api.Invite;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.client.ClientInstrumentation;
import org.quorate.client.QuorateClient;
import org.quorate.protocol.runtime.Counters;
import org.quorate.protocol.runtime.Network;
import org.quorate.transport.EventLoop;
import org.quorate.transport.TransportCounters;
import org.quorate.transport.UdpEndpoint;

/**
 * Compares polls of the change feed with a full export, and times bookings beside them. Arguments:
 * a full invite's file, and the number of records to load.
 */
public final class ChangeFeedBenchmark extends ClientInstrumentation {
  private static final int VALUE_BYTES = 100;
  private static final int REPEAT_COUNT = 3;
  private static final Duration BOOKING_DURATION = Duration.ofSeconds(10);

  private LongSupplier byteCount = () -> 0;

  private ChangeFeedBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    new ChangeFeedBenchmark()
        .runBenchmark(
            Invite.parse(Files.readString(Path.of(arguments[0]))), Integer.parseInt(arguments[1]));
  }

  @Override
  protected Network wrapEndpoint(UdpEndpoint endpoint, EventLoop loop, Counters counters) {
    byteCount =
        () ->
            loop.submit(
                    () ->
                        counters.getCounts().getOrDefault(TransportCounters.BYTES_RECEIVED, 0L)
                            + counters.getCounts().getOrDefault(TransportCounters.BYTES_SENT, 0L))
                .join();
    return endpoint;
  }

  private void runBenchmark(Invite invite, int recordCount) throws Exception {
    try (QuorateClient consumer = connectClient(invite);
        QuorateClient writer = QuorateClient.connect(invite)) {
      if (!writer.getRecord("item/" + (recordCount - 1)).isPresent()) {
        Random random = new Random(1);
        writer.importRecords(
            IntStream.range(0, recordCount)
                .mapToObj(
                    index -> {
                      byte[] value = new byte[VALUE_BYTES];
                      random.nextBytes(value);
                      return Map.entry("item/" + index, new VersionedValue(0, value));
                    })
                .iterator(),
            progress -> {});
      }
      for (int index = 0; index < REPEAT_COUNT; index++) {
        Thread.sleep(3_000);
        measureCall(
            "export",
            () -> consumer.exportRecords(ExportOptions.DEFAULT, (key, value) -> {}, () -> {}));
        List<String> keys = new ArrayList<>();
        ChangeCursor first =
            measureCall(
                "first poll",
                () -> consumer.readChanges(null, "item/", event -> keys.add(event.value())));
        checkState(
            Set.copyOf(keys).size() == recordCount, "the first poll has %s keys", keys.size());
        keys.clear();
        writer.runTransaction(transaction -> transaction.put("item/0", "changed"));
        Thread.sleep(3_000);
        AtomicReference<ChangeCursor> cursor =
            new AtomicReference<>(
                measureCall(
                    "one change",
                    () -> consumer.readChanges(first, "item/", event -> keys.add(event.value()))));
        checkState(keys.equals(List.of("item/0")), "the second poll has %s", keys);

        measureBookings("no poll", writer, () -> {});
        measureBookings(
            "a poll each second",
            writer,
            () -> cursor.set(consumer.readChanges(cursor.get(), "item/", event -> {})));
        measureBookings("first polls", writer, () -> consumer.readChanges(null, "", event -> {}));
      }
    }
  }

  private <T> T measureCall(String name, Supplier<T> call) {
    long startBytes = byteCount.getAsLong();
    long startNanos = System.nanoTime();
    T result = call.get();
    System.out.printf(
        "%s: %.1f ms, %s bytes%n",
        name, (System.nanoTime() - startNanos) / 1e6, countBytesAfterLateReplies() - startBytes);
    return result;
  }

  private long countBytesAfterLateReplies() {
    Uninterruptibles.sleepUninterruptibly(1, TimeUnit.SECONDS);
    return byteCount.getAsLong();
  }

  /** Runs {@code poll} with pauses of 1 s, and meanwhile one booking at a time. */
  private static void measureBookings(String name, QuorateClient writer, Runnable poll)
      throws InterruptedException {
    long endNanos = System.nanoTime() + BOOKING_DURATION.toNanos();
    CompletableFuture<Void> polls =
        CompletableFuture.runAsync(
            () -> {
              while (System.nanoTime() < endNanos) {
                poll.run();
                Uninterruptibles.sleepUninterruptibly(1, TimeUnit.SECONDS);
              }
            });
    List<Double> millis = new ArrayList<>();
    while (System.nanoTime() < endNanos) {
      long startNanos = System.nanoTime();
      String slot = "slot/" + millis.size();
      TransactionResult result =
          writer.runTransaction(
              transaction -> {
                transaction.put(slot, transaction.get(slot).isPresent() ? "ada" : "bob");
                transaction.add("deposit/" + slot, 1, 0, Long.MAX_VALUE);
              });
      checkState(result.isCommitted(), "a booking has the result %s", result);
      millis.add((System.nanoTime() - startNanos) / 1e6);
      Thread.sleep(20);
    }
    polls.join();
    Collections.sort(millis);
    System.out.printf(
        "%s bookings beside %s: p50 %.1f, p99 %.1f, max %.1f ms%n",
        millis.size(),
        name,
        millis.get(millis.size() / 2),
        millis.get(millis.size() * 99 / 100),
        Iterables.getLast(millis));
  }
}
