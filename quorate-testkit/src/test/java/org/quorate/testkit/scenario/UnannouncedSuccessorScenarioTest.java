package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.TO_NODE;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;
import static org.quorate.testkit.scenario.NodeState.getPhase;
import static org.quorate.testkit.simulation.network.MessageFilters.matchKind;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageRule;

/** A successor is chosen, and its proposer fails before another node hears of that (R4). */
class UnannouncedSuccessorScenarioTest extends Scenario {
  /** A shard with a failed owner does not split, so the two others have no change of their own. */
  @Test
  void ownersFinishSuccessorThatOnlyClientKnows() {
    SimulatedClient client = announceSuccessorOnlyToClient();
    // The elections that B and C have started for the split time out.
    runSeconds(60);
    removeNetworkFaults();

    runSeconds(30);

    assertThat(client.readSnapshot(List.of(KEY))).containsEntry(KEY, createValue(1, "10"));
  }

  @Test
  void ownersDoNotAnswerClientThatKnowsSuccessor() {
    assertNoReadReply(announceSuccessorOnlyToClient());
  }

  @Test
  void ownersThatKnowRouteOfSuccessorAnswerNoClient() {
    SimulatedClient client = announceSuccessorOnlyToClient();
    SimulatedClient staleClient = addClient();
    staleClient.readSnapshot(List.of(KEY));
    dropMessages(matchKind(Message.BodyCase.ROUTE_UPDATE).and(matchRecipients(staleClient)));

    for (ShardRoute route : client.getSession().getRouteCache().getRoutes()) {
      ConflictScenario.sendMessage(
          client, List.of(nodeB, nodeC), Message.newBuilder().setReplacingRoute(route.wire()));
    }
    runSeconds(1);

    assertNoReadReply(staleClient);
  }

  private void assertNoReadReply(SimulatedClient client) {
    List<Envelope> replies = watchMessages(Messages.READ_REPLY.and(matchRecipients(client)));
    assertUnreadable(client);
    assertThat(replies).isEmpty();
    assertThat(List.of(nodeB, nodeC)).allMatch(ConflictScenario::isServing);
  }

  /** Returns that client. A has crashed, and the elections of B and C are still dropped. */
  private SimulatedClient announceSuccessorOnlyToClient() {
    startCluster(3, createSettings().withGenesis(genesis -> genesis.setSplitBytes(50_000)));
    long epoch = getRoute().getEpoch();
    SimulatedClient client = addClient();
    dropMessages(matchKind(Message.BodyCase.HANDOFF).or(Messages.FINAL_MERGE));
    MessageRule elections = dropMessages(Messages.ELECTION);
    for (int index = 0; index < 20; index++) {
      cluster.writeRecords(Map.of("item/" + index, "x".repeat(4_000)));
    }
    dropMessages(Messages.ELECTION.and(matchSenders(nodeB, nodeC)));
    elections.remove();
    cluster.waitUntil(
        () -> getPhase(nodeA, epoch) == RolePhase.ROLE_SEALED, SETTLE_BOUND.multipliedBy(4));
    dropMessages(matchSenders(nodeA).and(TO_NODE));
    // The read must not end before A has redirected the client.
    MessageRule reads = dropMessages(Messages.READ_REPLY);
    client.startSnapshot(List.of(KEY));
    waitUntil(() -> client.getSession().getRouteCache().getMaxDepth() > 0);
    nodeA.crash();
    runSeconds(1);
    reads.remove();
    return client;
  }
}
