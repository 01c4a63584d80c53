package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Range;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.TransactionRequest;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.transaction.read.ReadBarrier;
import org.quorate.protocol.wire.BarrierRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.testkit.simulation.DishonestClient;
import org.quorate.testkit.simulation.PendingResult;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.network.LinkModel;

/** A member's reads of a busy key end, although its barriers have a quota. */
@Tag("slow")
class MemberReadProgressScenarioTest extends MemberScenario {
  private static final int PERIOD_COUNT = 4;
  private static final Duration PERIOD = Duration.ofSeconds(20);
  private static final TransactionRequest INCREMENT =
      TransactionRequest.newBuilder().add(KEY, 1, 0, Long.MAX_VALUE).build();

  private final List<Call> calls = new ArrayList<>();
  private SimulatedClient writer;

  @ParameterizedTest
  @ValueSource(ints = {8, 25})
  void watchDeliversInEveryPeriod(int ratePerSecond) {
    AtomicInteger snapshotCount = new AtomicInteger();
    startReader().startWatch(List.of(KEY), records -> snapshotCount.incrementAndGet());
    List<Integer> snapshotCounts = new ArrayList<>();

    for (int period = 0; period < PERIOD_COUNT; period++) {
      runIncrements(ratePerSecond, PERIOD);
      snapshotCounts.add(snapshotCount.getAndSet(0));
    }

    assertThat(snapshotCounts).doesNotContain(0);
    calls.forEach(Scenario::assertCommitted);
  }

  @Test
  void consecutiveSnapshotsFinish() {
    int ratePerSecond = 15;
    SimulatedClient reader = startReader();
    List<PendingResult<Optional<Map<String, VersionedValue>>>> snapshots = new ArrayList<>();
    runIncrements(ratePerSecond, Duration.ofSeconds(3));

    while (snapshots.size() < 6) {
      snapshots.add(reader.startSnapshot(List.of(KEY)));
      while (!snapshots.stream().allMatch(PendingResult::isDone)) {
        runIncrements(ratePerSecond, Duration.ofSeconds(1));
      }
    }

    assertThat(snapshots).allSatisfy(snapshot -> assertThat(snapshot.awaitResult()).isPresent());
    calls.forEach(Scenario::assertCommitted);
  }

  /** A dishonest member renews two barriers without pause, at the lowest timestamp. */
  @Test
  void barriersBeyondQuotaDeferOnlyWritersInSharedInterval() {
    startCluster(3);
    writer = addClient();
    DishonestClient eve =
        new DishonestClient(cluster, createMember("eve", "read:" + KEY), List.of());
    BarrierRequest.Builder barrier =
        BarrierRequest.newBuilder().addKeys(ByteString.copyFromUtf8(KEY)).setLeaseMillis(20_000);
    cluster
        .getNetwork()
        .setLinkModel(LinkModel.createUniform(Duration.ofMillis(20), Duration.ofMillis(30)));
    long periodMillis = ReadBarrier.MAX_PERIOD_MILLIS;
    // The writers' half of the period.
    List<Range<Long>> freeIntervals =
        List.of(Range.open(2_816L, 4_096L), Range.open(5_376L, periodMillis));
    List<Boolean> deferrals = new ArrayList<>();

    for (int index = 0; index < 600; index++) {
      eve.sendMessage(Message.newBuilder().setBarrierRequest(barrier.setBarrierId(1 + index % 2)));
      long deferredCount = countDeferredRequests();
      long offsetMillis = eve.getTimestamp() / 1_000 % periodMillis;
      runIncrements(20, Duration.ofMillis(50));
      // The quota's burst has ended after 6 s, and 300 ms separate the samples from each boundary.
      if (index > 120
          && Iterables.any(
              freeIntervals,
              interval ->
                  interval.contains(offsetMillis - 300) && interval.contains(offsetMillis + 300))) {
        deferrals.add(countDeferredRequests() > deferredCount);
      }
    }

    assertThat(countDeferredRequests()).isPositive();
    assertThat(deferrals).isNotEmpty().containsOnly(false);
    calls.forEach(Scenario::assertCommitted);
  }

  private long countDeferredRequests() {
    return cluster.sumCounters().getOrDefault("requests_deferred_by_barriers", 0L);
  }

  private SimulatedClient startReader() {
    startCluster(3);
    writer = addClient();
    SimulatedClient reader = cluster.addClient(createMember("ada", "read:" + KEY));
    LinkModel links = LinkModel.createUniform(Duration.ofMillis(50), Duration.ofMillis(300));
    cluster.getNetwork().setLinkModel(links.withLoss(0.01));
    return reader;
  }

  private void runIncrements(int ratePerSecond, Duration duration) {
    for (int index = 0; index < ratePerSecond * duration.toMillis() / 1_000; index++) {
      calls.add(startCommit(writer, INCREMENT));
      cluster.runFor(Duration.ofMillis(1_000 / ratePerSecond));
    }
  }
}
