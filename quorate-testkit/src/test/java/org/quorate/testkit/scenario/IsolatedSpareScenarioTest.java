package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.matchMessage;
import static org.quorate.testkit.scenario.Messages.matchRecipients;

import com.google.common.collect.Iterables;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.protocol.wire.Message;
import org.quorate.testing.KnownBugError;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.DatagramSettings;
import org.quorate.testkit.simulation.network.Envelope;

/** A new client knows only nodes that have started in a partition, which then heals. */
class IsolatedSpareScenarioTest extends Scenario {
  /** Each spare has the other in its routing table, so neither is still joining. */
  @Test
  void readsThroughSparesThatKnowAddressOfOwner() {
    startCluster(3);
    cluster.setBootstrapNodes(List.of(nodeA));
    SimulatedNode first = cluster.addNode();
    cluster.setBootstrapNodes(List.of(first));
    SimulatedNode second = cluster.addNode();
    cluster.isolatePeers(List.of(first, second));
    runSeconds(10);

    removeNetworkFaults();

    assertReadThrough(List.of(first, second));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsThroughSpareThatKnowsNoAddress(boolean usesDatagrams) {
    startCluster(
        4,
        usesDatagrams
            ? createSettings().withDatagrams(new DatagramSettings(1_280, 12_500_000))
            : createSettings());
    SimulatedNode spare = healPartitionOfWipedSpare();

    assertReadThrough(List.of(spare));
  }

  @Test
  void readsThroughSpareThatKnowsNoAddressAfterMergeInterval() {
    startCluster(4);
    SimulatedNode spare = healPartitionOfWipedSpare();
    runSeconds(30);

    assertReadThrough(List.of(spare));
  }

  /** Each of the other nodes tries one of its missing addresses in 30 s. */
  @Test
  @Tag("slow")
  @ExpectedToFail(value = "healed-partition-hides-route", withExceptions = KnownBugError.class)
  void readsThroughSpareWhosePeersMissManyAddresses() {
    startCluster(8);
    List<SimulatedNode> lost = cluster.addNodes(40);
    lost.forEach(node -> node.drain(/* leaving= */ false));
    cluster.setBootstrapNodes(List.of(nodeA));
    SimulatedNode spare = cluster.addNode();
    runSeconds(10);
    lost.forEach(SimulatedNode::crash);
    spare.wipeDisk();
    cluster.setBootstrapNodes(lost.subList(0, 1));
    cluster.isolatePeers(List.of(spare));
    spare.start();
    runSeconds(600);
    // The partition ends when no node has a probe of the spare under way.
    List<Envelope> messages = watchMessages(matchRecipients(spare));
    for (int index = 0; index < 100 && (index == 0 || !messages.isEmpty()); index++) {
      messages.clear();
      runSeconds(10);
    }
    removeNetworkFaults();
    runSeconds(8);

    assertReadThrough(cluster.getOwners(KEY));
    cluster.setBootstrapNodes(List.of(spare));
    KnownBugError.throwIf(cluster.addClient().startSnapshot(List.of(KEY)).awaitResult().isEmpty());
  }

  /** The partition ends just after the owners have tried the address of the returned node. */
  private SimulatedNode healPartitionOfWipedSpare() {
    SimulatedNode spare =
        Iterables.find(cluster.getNodes(), node -> !cluster.getOwners(KEY).contains(node));
    SimulatedNode lost = cluster.addNode();
    lost.crash();
    spare.wipeDisk();
    cluster.setBootstrapNodes(List.of(lost));
    cluster.isolatePeers(List.of(spare));
    spare.start();
    runSeconds(600);
    awaitMessage(matchMessage(Message::hasFindPeersRequest).and(matchRecipients(spare)));
    runSeconds(3);
    removeNetworkFaults();
    // With some seeds the spare is a former owner, whose probes would bring it the route.
    dropMessages(matchMessage(Message::hasEpochProbe));
    return spare;
  }

  private void assertReadThrough(List<SimulatedNode> bootstrapNodes) {
    cluster.setBootstrapNodes(bootstrapNodes);

    assertThat(cluster.addClient().startSnapshot(List.of(KEY)).awaitResult())
        .contains(Map.of(KEY, createValue(1, "10")));
  }
}
