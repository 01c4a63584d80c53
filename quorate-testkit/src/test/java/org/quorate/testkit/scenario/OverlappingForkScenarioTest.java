package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.matchMessage;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;

import com.google.common.collect.Iterables;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.quorate.protocol.Epochs;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Route;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.disk.DiskImage;

/** A fork of the root shard overlaps several shards of the network (R7). */
class OverlappingForkScenarioTest extends ConflictScenario {
  private List<SimulatedNode> realNodes = List.of();
  private SimulatedNode founder;

  /**
   * The fork cannot reach the owners of one shard. They also get no report of another node's own
   * configuration, as if they shared no shard with it.
   */
  @Test
  void conflictStopsEveryShardThatForkOverlaps() {
    startNetworkAndFork(/* nodeCount= */ 24);
    List<SimulatedNode> keyOwners = cluster.getOwners(KEY);
    List<SimulatedNode> distantOwners =
        Iterables.find(
                cluster.getShardMap().getEntries(),
                entry -> !entry.activeOwners().containsAll(keyOwners))
            .activeOwners();
    SimulatedClient sender = addClient();

    removeNetworkFaults();
    cluster.blockLinks(List.of(founder), distantOwners);
    cluster.blockLinks(distantOwners, List.of(founder));
    dropMessages(
        matchRecipients(distantOwners)
            .and(envelope -> !Messages.containsHost(distantOwners, envelope.sender()))
            .and(
                matchMessage(message -> message.getConflictReport().getConfigurationsCount() > 1)));
    sendMessage(sender, List.of(founder), Message.newBuilder().setConflictingRoute(getRoute()));
    cluster.pollUntil(
        () -> cluster.getShardMap().getEntries().isEmpty(),
        Duration.ofSeconds(1),
        Duration.ofMinutes(2));

    assertThat(cluster.getShardMap().getEntries()).isEmpty();
  }

  /**
   * The fork keeps its quorum, and only its own lookups get replies. It hears of the route of its
   * shard's point, which its search for owners would find too.
   */
  @Test
  void forkRetiresAfterItHearsOfRevivalOfOneEnd() {
    startNetworkAndFork(/* nodeCount= */ 12);
    realNodes.forEach(node -> node.restoreFiles(node.captureDisk()));
    realNodes.forEach(SimulatedNode::start);
    runSeconds(30);
    assertThat(recoverShards().openedShards()).hasSizeGreaterThan(1);
    runSeconds(60);
    assertThat(hasForkRole()).isTrue();
    Route revivedRoute =
        Iterables.find(
            cluster.getShardMap().listRoutes(),
            route -> Shards.containsPosition(route.getShard(), Shards.computePoint(Shards.ROOT)));
    SimulatedClient sender = addClient();

    removeNetworkFaults();
    dropMessages(
        matchRecipients(founder)
            .and(matchSenders(founder, sender).negate())
            .and(matchMessage(message -> !message.hasFindPeersReply())));
    sendMessage(sender, List.of(founder), Message.newBuilder().setReplacingRoute(revivedRoute));
    runSeconds(60);

    assertThat(hasForkRole()).isFalse();
    removeNetworkFaults();
    runSeconds(30);
    assertOneChainServes("ada");
  }

  /** Both chains resume the epoch in which the founder was the only owner. */
  private void startNetworkAndFork(int nodeCount) {
    cluster = SimulatedCluster.startNodes(1, createSettings().withoutInvariantChecks());
    founder = cluster.getNodes().get(0);
    founder.crash();
    DiskImage image = founder.captureDisk();
    founder.start();
    realNodes = cluster.addNodes(nodeCount);
    cluster.waitUntilSettled();
    writeRecords(Map.of(KEY, "ada"));
    cluster.setBootstrapNodes(realNodes);
    founder.crash();
    cluster.waitUntilSettled();

    founder.rollBackDisk(image);
    cluster.isolatePeers(List.of(founder));
    founder.start();
    runSeconds(30);
    assertThat(isServing(founder)).isTrue();
  }

  private boolean hasForkRole() {
    return founder.getStatus().getRolesList().stream()
        .anyMatch(role -> Epochs.getGeneration(role.getConfiguration().getRoute().getEpoch()) == 0);
  }
}
