package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.Principal;
import org.quorate.api.TransactionRequest;
import org.quorate.node.replica.DrainMode;
import org.quorate.protocol.Peer;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.Message;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.swarm.PlacementCheck;

/**
 * Neither a zone nor the volunteers get a majority. A letter is a zone, and a capital one a
 * volunteer in it.
 */
@Tag("slow")
class ZoneScenarioTest extends Scenario {
  @ParameterizedTest
  @ValueSource(strings = {"aabc", "aaabbc", "aaaaaabbbc", "aaaaaaaaaaaaaaaabbbbbbbbcccccc"})
  void commitsDuringLossOfLargestZoneAndRestoresLimit(String zones) {
    startZones(zones);
    List<SimulatedNode> lost = listNodes("a");

    lost.forEach(SimulatedNode::crash);
    commitToAllShards();
    runSeconds(30);
    lost.forEach(SimulatedNode::start);

    new PlacementCheck(cluster).waitUntilSpread();
    listNodes("b").forEach(SimulatedNode::crash);
    commitToAllShards();
    verifyRecord(1, "10");
  }

  @Test
  void keepsLimitInEveryEpochWhileNodesJoinAndFail() {
    startZones("aaabbbccc");
    List<Envelope> handoffs = watchMessages(Messages.matchMessage(Message::hasHandoff));

    addNodes("aaaaaaaaaaaabbbbbccc");
    runSeconds(120);
    for (SimulatedNode node : List.copyOf(cluster.getNodes().subList(0, 9))) {
      node.crash();
      runSeconds(20);
    }

    assertThat(handoffs).isNotEmpty();
    for (Envelope handoff : handoffs) {
      assertThat(handoff.message().getHandoff().getSuccessors().getConfigurationsList())
          .allMatch(successor -> countLargestZone(successor) <= 3);
    }
  }

  @Test
  void endsMajorityOfZoneSoonAfterRepair() {
    cluster =
        new SimulatedCluster(
            createSettings().withGenesis(genesis -> genesis.setEligibilityMillis(30_000)));
    addNodes("aaaabbbc");
    cluster.runFor(Duration.ofMinutes(5));
    listNodes("c").forEach(SimulatedNode::crash);
    waitUntil(() -> listOwners("a").size() == 4 && cluster.getOwners(KEY).size() == 7);

    addNodes("c");
    runSeconds(45);

    assertThat(listOwners("c")).hasSize(1);
  }

  @Test
  void dividesShardEvenlyBetweenTwoZones() {
    startZones("aaaaaaabbb");
    runSeconds(60);

    assertThat(cluster.getShardMap().getEntries())
        .allMatch(shard -> countLargestZone(shard.configuration()) == 4);
  }

  @Test
  void lastNodeOfZoneLeavesOnlyWithConsent() {
    startZones("aabc");
    SimulatedNode leaving = listNodes("c").get(0);

    leaving.startDrain(DrainMode.LEAVE);
    runSeconds(60);
    assertThat(listOwners("c")).containsExactly(leaving);

    leaving.startDrain(DrainMode.LEAVE_UNCONDITIONALLY);
    waitUntil(() -> !leaving.isRunning());
    assertThat(cluster.getOwners(KEY)).hasSize(3);
  }

  @Test
  void leaveMakesNoTemporaryMajorityPermanent() {
    startZones("aab");
    SimulatedNode leaving = listNodes("b").get(0);

    leaving.startDrain(DrainMode.LEAVE);
    addNodes("c");
    runSeconds(60);

    assertThat(leaving.isRunning()).isTrue();
  }

  @Test
  void fullServersKeepTheirCopiesBesideVolunteersWithRoom() {
    startZones("aaaBB");

    listNodes("a").forEach(node -> node.getStorage().setDiskLimitBytes(1));
    runSeconds(200);

    assertThat(cluster.getOwners(KEY)).hasSize(5);
  }

  @Test
  void zoneOfCredentialOverridesThatOfNode() {
    startZones("abc");

    SimulatedNode node =
        cluster.addNode(
            added -> {
              added.setZone("a");
              added
                  .getHost()
                  .setPrincipal(
                      new Principal(
                          Principal.Kind.NODE,
                          "server",
                          List.of(),
                          0,
                          Principal.NO_EXPIRY,
                          0,
                          "d",
                          false));
            });

    assertThat(node.getStatus().getZone()).isEqualTo("d");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 8})
  void commitsAfterAllVolunteersHaveStopped(int serverCount) {
    startZones("a".repeat(serverCount) + "B".repeat(12));
    runSeconds(60);
    assertThat(cluster.getOwners(KEY)).hasSize(Math.min(7, 2 * serverCount - 1));

    listNodes("b").forEach(SimulatedNode::crash);

    commitToAllShards();
    verifyRecord(1, "10");
  }

  @Test
  void replacesServerByDistantOneAmongManyVolunteers() {
    startZones("aaaaa" + "B".repeat(100));

    cluster.getNodes().get(0).crash();
    runSeconds(60);

    assertThat(cluster.getShardMap().isFullyReplicated(7)).isTrue();
  }

  @Test
  void shrinksWhenOwnersRestartAsMajorityOfVolunteers() {
    startZones("aaabbbb");

    for (SimulatedNode node : listNodes("b")) {
      node.crash();
      node.markAsVolunteer();
      node.start();
      runSeconds(10);
    }
    runSeconds(130);

    assertThat(cluster.getOwners(KEY)).hasSize(5).containsAll(listNodes("a"));
  }

  /**
   * After the restart, only the configuration says which of the two silent owners is a volunteer.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void countsVolunteerThatHasBeenSilentSinceRestart(int serverIndex) {
    startZones("aaaBB");
    cluster.getNodes().forEach(SimulatedNode::crash);
    List<SimulatedNode> returning = new ArrayList<>(cluster.getNodes().subList(0, 4));
    returning.remove(serverIndex);

    returning.forEach(SimulatedNode::start);
    SimulatedNode substitute = addNodes("B").get(0);

    waitUntil(() -> cluster.getOwners(KEY).contains(substitute));
  }

  private void startZones(String zones) {
    cluster = new SimulatedCluster(createSettings());
    PlacementCheck check = new PlacementCheck(cluster);
    cluster.getNetwork().addObserver(check);
    addNodes(zones);
    cluster.waitUntilSettled();
    check.waitUntilSpread();
    writeRecords(Map.of(KEY, "10"));
  }

  private List<SimulatedNode> addNodes(String zones) {
    List<SimulatedNode> added = new ArrayList<>();
    for (char letter : zones.toCharArray()) {
      added.add(
          cluster.addNode(
              node -> {
                node.setZone(String.valueOf(Character.toLowerCase(letter)));
                if (Character.isUpperCase(letter)) {
                  node.markAsVolunteer();
                }
              }));
    }
    return added;
  }

  private List<SimulatedNode> listNodes(String zone) {
    return cluster.getNodes().stream().filter(node -> node.getZone().equals(zone)).toList();
  }

  private List<SimulatedNode> listOwners(String zone) {
    return listNodes(zone).stream().filter(cluster.getOwners(KEY)::contains).toList();
  }

  private int countLargestZone(Configuration configuration) {
    Multiset<String> zones = HashMultiset.create();
    for (Peer owner : Lists.transform(configuration.getRoute().getOwnersList(), Peer::decode)) {
      zones.add(findNode(cluster.getNetwork().findHost(owner.address())).getZone());
    }
    return Collections.max(zones.stream().map(zones::count).toList());
  }

  private void commitToAllShards() {
    TransactionRequest.Builder request = TransactionRequest.newBuilder();
    for (int index = 0; index < 64; index++) {
      request.put("item/" + index, "1");
    }
    assertCommitted(startCommit(cluster.addClient(), request.build()));
  }
}
