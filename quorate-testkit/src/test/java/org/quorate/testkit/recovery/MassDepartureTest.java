package org.quorate.testkit.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Shards;
import org.quorate.testkit.simulation.ClusterSettings;
import org.quorate.testkit.simulation.ShardMap;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.LinkModel;

/** 30 of 100 simulated nodes crash at once, under load and with wide-area delay and loss. */
@Tag("slow")
class MassDepartureTest {
  private static final int CLUSTER_SIZE = 100;
  private static final int DEPARTING_COUNT = 30;
  private static final int KEY_COUNT = 2_000;
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(8);
  private static final Duration CALL_INTERVAL = Duration.ofMillis(100);

  /** One finished transaction, and whether its key or its decision record had no quorum. */
  private record Call(boolean needsLostShard, TransactionResult result, long durationMillis) {}

  private final List<Call> calls = new ArrayList<>();
  private final List<SimulatedClient> clients = new ArrayList<>();
  private final Set<Long> lostShards = new TreeSet<>();
  private SimulatedCluster cluster;
  private int callCount;

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void shardsWithQuorumRepairThemselvesAndOthersWaitForTheirOwners(long seed) {
    startCluster(seed);
    List<SimulatedNode> departing = new ArrayList<>(cluster.getNodes());
    Collections.shuffle(departing, cluster.createRandom());
    departing.subList(DEPARTING_COUNT, CLUSTER_SIZE).clear();
    Collection<ShardMap.Entry> shards = cluster.getShardMap().getEntries();
    int damagedCount = 0;
    for (ShardMap.Entry shard : shards) {
      long departingCount = shard.activeOwners().stream().filter(departing::contains).count();
      if (departingCount >= Shards.getQuorumSize(Shards.OWNER_COUNT)) {
        lostShards.add(shard.getRoute().getShard());
      } else if (departingCount > 0) {
        damagedCount++;
      }
    }
    assertThat(lostShards).isNotEmpty();
    long initialHandoffCount = countHandoffs();
    runLoadUntil(() -> calls.size() > 50);
    calls.clear();

    departing.forEach(SimulatedNode::crash);
    long repairMillis = runLoadUntil(() -> countFullShards() == shards.size() - lostShards.size());
    runLoadUntil(() -> calls.size() > 600);

    long handoffCount = countHandoffs() - initialHandoffCount;
    assertThat(handoffCount).isBetween((long) damagedCount, 2L * damagedCount);
    assertThat(cluster.addClient().getNetworkStatus().findShardsWithoutQuorum())
        .containsExactlyInAnyOrderElementsOf(lostShards);
    List<Call> servedCalls = calls.stream().filter(call -> !call.needsLostShard()).toList();
    List<Call> refusedCalls = calls.stream().filter(Call::needsLostShard).toList();
    System.out.printf(
        "seed %d: %d shards, %d damaged, %d lost; %d handoffs, repaired in %d ms%n  served %s%n  refused %s%n",
        seed,
        shards.size(),
        damagedCount,
        lostShards.size(),
        handoffCount,
        repairMillis,
        describeCalls(servedCalls),
        describeCalls(refusedCalls));
    assertThat(servedCalls)
        .extracting(Call::result)
        .hasOnlyElementsOfType(TransactionResult.Committed.class);
    assertThat(refusedCalls)
        .isNotEmpty()
        .allMatch(
            call ->
                call.result() instanceof TransactionResult.Refused refused
                    && refused.reason() == RefusalReason.UNAVAILABLE);

    // A client that knows of a shard's outage does not wait out the whole stall timeout again.
    assertThat(refusedCalls).anyMatch(call -> call.durationMillis() < STALL_TIMEOUT.toMillis() / 2);

    departing.forEach(SimulatedNode::start);
    long resumeMillis = runLoadUntil(() -> countShardsWithQuorum() >= shards.size());
    long settleMillis = runLoadUntil(cluster::isSettled);
    System.out.printf(
        "  after the return: quorums in %d ms, settled %d ms later, %d handoffs%n",
        resumeMillis, settleMillis, countHandoffs() - initialHandoffCount - handoffCount);
    cluster.runFor(Duration.ofSeconds(40));
    calls.clear();
    runLoadUntil(() -> calls.size() > 100);
    assertThat(calls)
        .extracting(Call::result)
        .hasOnlyElementsOfType(TransactionResult.Committed.class);
    cluster.runFor(Duration.ofSeconds(40));
    assertThat(cluster.countLocks()).isZero();
    cluster.checkHistory();
  }

  private void startCluster(long seed) {
    LinkModel links =
        LinkModel.createUniform(Duration.ofMillis(50), Duration.ofMillis(250)).withLoss(0.02);
    cluster =
        SimulatedCluster.startNodes(
            CLUSTER_SIZE, ClusterSettings.createDefault(seed).withLinks(links));
    // Every shard's periodic lookup has then run, so later handoffs are due to the departure.
    cluster.runFor(Duration.ofSeconds(130));
    cluster.waitUntilSettled();
    IntStream.range(0, 10).forEach(index -> clients.add(cluster.addClient()));
  }

  /** Starts a transaction on the next key at each interval, and returns the elapsed time. */
  private long runLoadUntil(BooleanSupplier condition) {
    long startMillis = cluster.getQueue().getMillis();
    while (!condition.getAsBoolean()) {
      assertThat(cluster.getQueue().getMillis() - startMillis)
          .as("time until the condition holds")
          .isLessThan(Duration.ofMinutes(5).toMillis());
      for (int index = 0; index < 5; index++) {
        startCall(clients.get(callCount % clients.size()), "key/" + callCount++ % KEY_COUNT);
        cluster.runFor(CALL_INTERVAL);
      }
    }
    return cluster.getQueue().getMillis() - startMillis;
  }

  private void startCall(SimulatedClient client, String key) {
    long startMillis = cluster.getQueue().getMillis();
    TransactionRequest request =
        TransactionRequest.newBuilder().put(key, "at " + startMillis).build();
    client
        .startCreateTransactionId()
        .addCallback(
            id -> {
              ByteString receiptKey =
                  Keys.getReceiptKey(ByteString.copyFrom(id.orElseThrow().toByteArray()));
              boolean needsLostShard = isLost(receiptKey) || isLost(ByteString.copyFromUtf8(key));
              boolean isAfterDeparture = cluster.getRunningNodes().size() < CLUSTER_SIZE;
              client
                  .startCommit(id.orElseThrow(), request)
                  .addCallback(
                      result -> {
                        // A call that straddles the departure or the return may end either way.
                        if (isAfterDeparture == cluster.getRunningNodes().size() < CLUSTER_SIZE) {
                          long durationMillis = cluster.getQueue().getMillis() - startMillis;
                          calls.add(new Call(needsLostShard, result, durationMillis));
                        }
                      });
            });
  }

  private boolean isLost(ByteString key) {
    long position = Keys.computePosition(key);
    return lostShards.stream().anyMatch(shard -> Shards.containsPosition(shard, position));
  }

  private long countFullShards() {
    return countShards(Shards.OWNER_COUNT);
  }

  private long countShardsWithQuorum() {
    return countShards(Shards.getQuorumSize(Shards.OWNER_COUNT));
  }

  private long countShards(int minActiveCount) {
    return cluster.getShardMap().getEntries().stream()
        .filter(shard -> shard.activeOwners().size() >= minActiveCount)
        .count();
  }

  /** Counts epochs, because two owners may both report one handoff. */
  private long countHandoffs() {
    return cluster.getShardMap().getEntries().stream()
        .mapToLong(shard -> shard.getRoute().getEpoch())
        .sum();
  }

  private static String describeCalls(List<Call> calls) {
    long[] millis = calls.stream().mapToLong(Call::durationMillis).sorted().toArray();
    return "%d calls, median %d ms, maximum %d ms"
        .formatted(millis.length, millis[millis.length / 2], millis[millis.length - 1]);
  }
}
