package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.quorate.api.Outcome;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionRequest;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.LinkModel;

/** A request with no read moves 3 from {@link #KEY} to another shard, on a wide-area network. */
final class ShardedCreditScenarioTest extends ShardedScenario {
  private SimulatedClient client;

  @BeforeEach
  void startPeers() {
    startShardedCluster(createSettings());
    cluster
        .getNetwork()
        .setLinkModel(LinkModel.createUniform(Duration.ofMillis(100), Duration.ofMillis(110)));
    client = addClient();
  }

  @Test
  void stagesPaymentAfterTheRoundOfItsReceipt() {
    assertCommitted(startPayment(3));

    assertThat(NodeState.getCount(client, "attempts")).isOne();
    assertThat(NodeState.getCount(client, "attempts_staged")).isOne();
    verifyTransferred();
  }

  @Test
  void brokenGuardLeavesNoCredit() {
    assertRefused(startPayment(11), RefusalReason.GUARD);

    verifyRecords(Map.of(KEY, createValue(1, "10"), otherKey, createValue(1, "10")));
  }

  @Test
  void accountIsReadableWhileDecisionShardOfCreditLockIsDown() {
    decisionOwners.forEach(SimulatedNode::pause);
    Call call = startPayment(3);
    awaitLocks(otherKey, 1, otherOwners.toArray(SimulatedNode[]::new));
    client.crash();
    runSeconds(10);

    assertThat(addClientOf(otherOwners.get(0)).readSnapshot(List.of(otherKey)))
        .containsValue(createValue(1, "10"));

    decisionOwners.forEach(SimulatedNode::resume);
    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.ABORTED);
    verifyRecords(Map.of(KEY, createValue(1, "10"), otherKey, createValue(1, "10")));
  }

  private Call startPayment(long amount) {
    return startCommit(
        client,
        createRemoteId(client),
        TransactionRequest.newBuilder()
            .add(KEY, -amount, 0, Long.MAX_VALUE)
            .add(otherKey, amount)
            .build());
  }
}
