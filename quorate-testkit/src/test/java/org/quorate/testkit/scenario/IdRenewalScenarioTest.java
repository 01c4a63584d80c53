package org.quorate.testkit.scenario;

import static org.quorate.testkit.scenario.Messages.matchRecipients;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.quorate.api.TransactionId;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.network.MessageRule;

/** A function runs for 12 s under an ID that was created 20 s before its call. */
class IdRenewalScenarioTest extends Scenario {
  private SimulatedClient client;

  @Test
  void commitsAlthoughOneOwnerMissesFirstLockRequest() {
    TransactionId id = createOldId();
    MessageRule loss =
        dropMessages(matchRecipients(nodeA).and(envelope -> envelope.message().hasLockRequest()));
    Call call = startSlowFunction(id);
    runSeconds(1);

    loss.remove();

    assertCommitted(call);
  }

  @Test
  void commitsAlthoughOneOwnerRestarts() {
    Call call = startSlowFunction(createOldId());
    runSeconds(1);

    nodeA.restart();

    assertCommitted(call);
  }

  private TransactionId createOldId() {
    startCluster(3);
    client = addClient();
    TransactionId id = client.createTransactionId();
    runSeconds(20);
    return id;
  }

  private Call startSlowFunction(TransactionId id) {
    long endMillis = cluster.getQueue().getMillis() + 12_000;
    return startTransaction(
        client,
        id,
        transaction ->
            transaction.read(
                List.of(KEY),
                records ->
                    client
                        .getSession()
                        .getContext()
                        .schedule(
                            Math.max(0, endMillis - cluster.getQueue().getMillis()),
                            () -> transaction.commit(createBlindPut("slow"))),
                () -> {}));
  }
}
