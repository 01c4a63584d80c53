package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.quorate.api.Principal;
import org.quorate.protocol.wire.ChangeRequest;
import org.quorate.protocol.wire.CommitListRequest;
import org.quorate.protocol.wire.ListRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.PinRequest;
import org.quorate.protocol.wire.ScanRequest;
import org.quorate.protocol.wire.WatchRequest;
import org.quorate.testkit.simulation.DishonestClient;
import org.quorate.testkit.simulation.SimulatedNode;

/** A node's credential allows what nodes send, and none of the requests that only clients send. */
class NodeCredentialScenarioTest extends MemberScenario {
  private static final Principal NODE =
      new Principal(Principal.Kind.NODE, "laptop", List.of(), 0, Principal.NO_EXPIRY, 0);

  @Test
  void ownersRefuseRequestsOfClients() {
    startLendingCluster(3);
    DishonestClient laptop = new DishonestClient(cluster, NODE, List.of());

    laptop.sendMessage(Message.newBuilder().setScanRequest(ScanRequest.getDefaultInstance()));
    laptop.sendMessage(Message.newBuilder().setListRequest(ListRequest.getDefaultInstance()));
    laptop.sendMessage(Message.newBuilder().setChangeRequest(ChangeRequest.getDefaultInstance()));
    laptop.sendMessage(Message.newBuilder().setPinRequest(PinRequest.getDefaultInstance()));
    laptop.sendMessage(Message.newBuilder().setWatchRequest(WatchRequest.getDefaultInstance()));
    laptop.sendMessage(
        Message.newBuilder().setCommitListRequest(CommitListRequest.getDefaultInstance()));
    runSeconds(1);

    assertThat(laptop.getReceivedMessages())
        .hasSize(6 * 3)
        .allMatch(reply -> reply.message().getForbidden().getDetail().startsWith("a node may not"));
  }

  @Test
  void nodesHandOffAndDelegateWithNoForbiddenMessage() {
    startLendingCluster(4);
    for (SimulatedNode node : cluster.getNodes()) {
      node.getHost().setPrincipal(NODE);
      node.restart();
    }
    runSeconds(30);
    cluster.getOwners(DEPOSIT).get(0).crash();
    runSeconds(30);

    assertCommitted(
        startCommit(addMember("ada"), createPayment(5, 5).append(HISTORY, "b").build()));

    verifyChanges(Map.of(DEPOSIT, "45", OTHER_DEPOSIT, "75", HISTORY, "ab"));
    assertThat(cluster.sumCounters()).doesNotContainKey("messages_forbidden");
  }
}
