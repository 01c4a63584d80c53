package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.matchRecipients;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.TransactionRequest;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;

/**
 * The clocks of three of five owners were ahead, and the other two still have that network time.
 */
class CorrectedClockScenarioTest extends Scenario {
  private static final int CALL_COUNT = 10;

  @Test
  void commitsWhileOtherOwnersAnswer() {
    assertThat(
            countCommits(
                commitAfterCorrection(/* delaysOwner= */ false, /* keepsClientTime= */ false)))
        .isEqualTo(CALL_COUNT);
  }

  /** A client that takes its time from one of the two commits without the third owner. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsAfterDelayOfThirdOwner(boolean keepsClientTime) {
    assertThat(countCommits(commitAfterCorrection(/* delaysOwner= */ true, keepsClientTime)))
        .isEqualTo(CALL_COUNT);
    // The other owners would refuse an abort, so only the counter shows that none has started.
    assertThat(cluster.sumCounters()).doesNotContainKey("receipts_resolved_unprompted");
  }

  /** All faults end 12 s after the calls start, which is within their timeout of 20 s. */
  private List<Call> commitAfterCorrection(boolean delaysOwner, boolean keepsClientTime) {
    startCluster(5);
    List<SimulatedNode> owners = cluster.getOwners(KEY);
    owners.subList(0, 3).forEach(node -> node.setClockOffset(Duration.ofDays(365)));
    runSeconds(120);
    dropMessages(
        matchRecipients(owners.get(3), owners.get(4))
            .and(
                envelope ->
                    envelope.message().hasFindPeersRequest()
                        || envelope.message().hasFindPeersReply()));
    owners.forEach(node -> node.setClockOffset(Duration.ZERO));
    runSeconds(5);
    cluster.setBootstrapNodes(List.of(nodeB));
    dropMessages(
        matchRecipients(owners.get(3), owners.get(4))
            .and(envelope -> keepsClientTime && envelope.message().hasRouteRequest()));
    List<SimulatedClient> clients = addClients(CALL_COUNT);
    dropMessages(
        matchRecipients(nodeA).and(envelope -> delaysOwner && envelope.message().hasLockRequest()));
    List<Call> calls = new ArrayList<>();
    for (SimulatedClient client : clients) {
      calls.add(
          startCommit(
              client, TransactionRequest.newBuilder().put("key/" + calls.size(), "1").build()));
    }
    runSeconds(12);
    removeNetworkFaults();
    return calls;
  }
}
