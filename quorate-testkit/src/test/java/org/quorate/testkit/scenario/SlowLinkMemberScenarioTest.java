package org.quorate.testkit.scenario;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.quorate.api.TransactionRequest;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.network.LinkModel;

/** Round trips of 1.7 s on an idle network. */
class SlowLinkMemberScenarioTest extends MemberScenario {
  @Test
  void administratorCommits() {
    startCluster(3);

    assertCommitted(startPutOnSlowLinks(addClient()));
  }

  @Test
  void delegateCommits() {
    startCluster(3);

    Call call = startPutOnSlowLinks(cluster.addClient(createMember("ada", "read,own:slot/*")));

    assertCommitted(call);
  }

  private Call startPutOnSlowLinks(SimulatedClient client) {
    cluster
        .getNetwork()
        .setLinkModel(LinkModel.createUniform(Duration.ofMillis(820), Duration.ofMillis(900)));
    runSeconds(10);
    client.createTransactionId();
    return startCommit(
        client,
        client.createPortableTransactionId(),
        TransactionRequest.newBuilder().put("slot/1", "ada").build());
  }
}
