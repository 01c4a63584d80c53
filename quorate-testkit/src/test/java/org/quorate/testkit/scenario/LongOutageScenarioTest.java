package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.NodeState.countStoredLocks;
import static org.quorate.testkit.scenario.NodeState.getStoredRecord;
import static org.quorate.testkit.simulation.network.MessageFilters.matchKind;

import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.Message;
import org.quorate.testing.KnownBugError;
import org.quorate.testkit.simulation.ShardMap;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;

/** Outages that outlast every fault of a random run, so that the other nodes drop their peers. */
@Tag("slow")
class LongOutageScenarioTest extends Scenario {
  /** The requests to stage a shard at a node that is neither its owner nor a substitute. */
  private List<Envelope> foreignCopies = List.of();

  enum Outage {
    PARTITION,
    POWER_CUT
  }

  private record Replica(SimulatedNode node, String key) {
    boolean isStored() {
      return getStoredRecord(node, key).getVersion() > 0;
    }

    boolean isLocked() {
      return countStoredLocks(node, key) > 0;
    }
  }

  @ParameterizedTest
  @EnumSource(Outage.class)
  void nodesRegainTheirShardsAfterOneMinute(Outage outage) {
    startCluster(30, createSettings().withGenesis(genesis -> genesis.setEligibilityMillis(15_000)));
    TransferLoad load = new TransferLoad(this, 16);
    load.startWriters(2);
    load.awaitCommits(1);
    Map<Long, List<SimulatedNode>> expectedOwners = getOwnersByShard();
    List<SimulatedNode> victims = List.of(nodeA, nodeB, nodeC);
    List<Replica> originalReplicas =
        Stream.concat(Stream.of(KEY), load.getAccounts().stream())
            .flatMap(
                key ->
                    cluster.getOwners(key).stream()
                        .filter(victims::contains)
                        .map(node -> new Replica(node, key)))
            .toList();

    switch (outage) {
      case PARTITION -> cluster.isolatePeers(victims);
      case POWER_CUT -> victims.forEach(SimulatedNode::crash);
    }
    runSeconds(60);
    assertThat(cluster.getOwners(KEY)).hasSize(7).doesNotContainAnyElementsOf(victims);
    switch (outage) {
      case PARTITION -> removeNetworkFaults();
      case POWER_CUT -> victims.forEach(SimulatedNode::start);
    }
    // A victim may own another shard for one epoch, and then deletes that copy. A row with a
    // lock is deleted in an original shard too, because nothing would settle the lock.
    List<Replica> retained =
        originalReplicas.stream()
            .filter(Replica::isStored)
            .filter(replica -> !replica.isLocked())
            .toList();
    assertThat(retained).extracting(Replica::node).containsAll(victims);

    // A record that is never absent cannot be copied whole. Fetching one takes longer than a poll.
    cluster.pollUntil(
        () -> {
          assertThat(retained).filteredOn(replica -> !replica.isStored()).as("deleted").isEmpty();
          return getOwnersByShard().equals(expectedOwners);
        },
        Duration.ofMillis(10),
        Duration.ofMinutes(1));
    assertThat(getOwnersByShard()).isEqualTo(expectedOwners);
    load.awaitCommits(1);
    load.stopAndVerify();
  }

  @ParameterizedTest
  @CsvSource({"PARTITION, 12", "POWER_CUT, 12", "POWER_CUT, 40"})
  void movesShardsOnlyBackWhileNodesReturn(Outage outage, int victimCount) {
    // Returning owners stay newcomers for longer in an older network, so its age is fixed.
    Map<Long, List<SimulatedNode>> originalOwners =
        runOutageAndReturn(
            outage,
            () -> List.of(cluster.getNodes().subList(40 - victimCount, 40)),
            Duration.ofMillis(102_632));

    assertThat(foreignCopies).isEmpty();
    assertThat(getOwnersByShard()).isEqualTo(originalOwners);
  }

  /** Four owners of one shard are replaced, and as newcomers they may not regain its majority. */
  @Test
  @ExpectedToFail(value = "slow-repair-tails", withExceptions = KnownBugError.class)
  void movesShardsBackInOlderNetwork() {
    Map<Long, List<SimulatedNode>> originalOwners =
        runOutageAndReturn(
            Outage.PARTITION,
            () -> Lists.partition(cluster.getOwners(KEY).subList(0, 4), 2),
            Duration.ofMinutes(5));

    assertThat(getOwnersByShard())
        .containsOnlyKeys(originalOwners.keySet())
        .allSatisfy((shard, owners) -> assertThat(owners).hasSize(Shards.OWNER_COUNT));
    // The fourth substitute stays, because it is among the closest peers.
    assertThat(getOwnersByShard().get(getRoute().getShard()))
        .filteredOn(originalOwners.get(getRoute().getShard())::contains)
        .hasSizeGreaterThanOrEqualTo(Shards.OWNER_COUNT - 1);
    KnownBugError.throwIf(!getOwnersByShard().equals(originalOwners) || !foreignCopies.isEmpty());
  }

  /**
   * Takes one group of victims down every 45 s. Ends 75 s after their return, and returns the
   * owners from before the outage.
   */
  private Map<Long, List<SimulatedNode>> runOutageAndReturn(
      Outage outage, Supplier<List<List<SimulatedNode>>> victimGroups, Duration networkAge) {
    startCluster(40, createSettings().withGenesis(genesis -> genesis.setEligibilityMillis(30_000)));
    cluster.runFor(networkAge.minusMillis(cluster.getQueue().getMillis()));
    Map<Long, List<SimulatedNode>> originalOwners = getOwnersByShard();
    List<SimulatedNode> victims = new ArrayList<>();
    for (List<SimulatedNode> group : victimGroups.get()) {
      victims.addAll(group);
      switch (outage) {
        case PARTITION -> cluster.isolatePeers(group);
        case POWER_CUT -> group.forEach(SimulatedNode::crash);
      }
      runSeconds(45);
    }
    Map<Long, List<SimulatedNode>> substitutes = getOwnersByShard();
    foreignCopies =
        watchMessages(
            matchKind(Message.BodyCase.STAGE_REQUEST)
                .and(
                    envelope ->
                        Stream.of(originalOwners, substitutes)
                            .flatMap(
                                owners ->
                                    owners
                                        .getOrDefault(
                                            envelope.message().getStageRequest().getShard(),
                                            List.of())
                                        .stream())
                            .noneMatch(node -> node.getHost().equals(envelope.recipient()))));

    removeNetworkFaults();
    victims.stream().filter(node -> !node.isRunning()).forEach(SimulatedNode::start);
    runSeconds(75);

    return originalOwners;
  }

  @Test
  void deletesRetainedRecordsWhenShardDoesNotReturn() {
    startCluster(8);
    nodeA.crash();
    waitUntil(() -> cluster.getOwners(KEY).size() == 7);
    cluster.waitUntilSettled();
    dropMessages(matchKind(Message.BodyCase.STAGE_REQUEST).and(matchRecipients(nodeA)));

    nodeA.start();
    waitUntil(() -> nodeA.getStatus().getRolesCount() == 0);

    runSeconds(30);
    assertThat(getStoredRecord(nodeA, KEY).getVersion()).isOne();
    runSeconds(45);
    assertThat(getStoredRecord(nodeA, KEY).getVersion()).isZero();
    verifyRecord(1, "10");
  }

  private Map<Long, List<SimulatedNode>> getOwnersByShard() {
    return cluster.getShardMap().getEntries().stream()
        .collect(
            Collectors.toMap(entry -> entry.getRoute().getShard(), ShardMap.Entry::activeOwners));
  }
}
