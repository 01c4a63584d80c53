package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.protocol.wire.Message;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.LinkModel;
import org.quorate.testkit.simulation.network.MessageFilters;
import org.quorate.testkit.simulation.network.MessageRule;

/** A client's first read after an outage in which every owner has changed its address. */
class EndedOutageScenarioTest extends Scenario {
  @Test
  void readsFromMovedOwnersAfterOutageRecordExpires() {
    assertReadAfterRestart(/* delaySeconds= */ 65, /* lookupLossMillis= */ 2_000);
  }

  /** After 5 s, the call's first lookup has timed out. */
  @ParameterizedTest
  @ValueSource(longs = {2_000, 5_000})
  void readsFromMovedOwnersWhileOutageIsRecorded(long lookupLossMillis) {
    assertReadAfterRestart(/* delaySeconds= */ 35, lookupLossMillis);
  }

  private void assertReadAfterRestart(long delaySeconds, long lookupLossMillis) {
    startCluster(
        3,
        createSettings()
            .withLinks(LinkModel.createUniform(Duration.ofMillis(250), Duration.ofMillis(300))));
    SimulatedClient client = addClient();
    cluster.getNodes().forEach(SimulatedNode::crash);
    assertUnreadable(client);
    cluster.getNodes().forEach(SimulatedNode::changeAddress);
    cluster.getNodes().forEach(SimulatedNode::start);
    client.refreshAddresses();
    runSeconds(delaySeconds);
    verifyRecord(1, "10");

    // This equals a lookup whose first transmissions select only addresses that are gone.
    MessageRule lookups = dropMessages(MessageFilters.matchKind(Message.BodyCase.ROUTE_REQUEST));
    cluster.getQueue().scheduleMillis(lookupLossMillis, lookups::remove);

    assertThat(client.startSnapshot(List.of(KEY)).awaitResult())
        .as("the first read of the client that saw the outage")
        .contains(Map.of(KEY, createValue(1, "10")));
  }
}
