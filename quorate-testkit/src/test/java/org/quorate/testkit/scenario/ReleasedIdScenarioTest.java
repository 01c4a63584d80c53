package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.matchMessage;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.quorate.api.RefusalReason;
import org.quorate.protocol.wire.Message;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.LinkModel;

/** A client reaches only a former owner, which is the one node that hears of its ID. */
class ReleasedIdScenarioTest extends Scenario {
  @Test
  void settlesWithinBoundOfReleaseOnSlowLinks() {
    Duration delay = Duration.ofMillis(300);
    startCluster(4, createSettings().withLinks(LinkModel.createUniform(delay, delay)));
    SimulatedClient client = addClient();
    cluster.isolatePeers(List.of(client, nodeA));
    waitUntil(() -> !cluster.getOwners(KEY).contains(nodeA) && cluster.getOwners(KEY).size() == 3);
    List<Envelope> releases =
        watchMessages(
            matchSenders(client)
                .and(matchMessage(message -> message.getOutcomeAnnouncement().getNeedsReport())));
    client.setTimeout(Duration.ofSeconds(3));
    Call call = startCommit(client, createBlindPut("0"));
    assertRefused(call, RefusalReason.UNAVAILABLE);
    assertThat(releases).isNotEmpty();
    client.crash();
    runSeconds(1);

    cluster.getNetwork().healPartitions();
    dropMessages(matchMessage(Message::hasStageRequest).and(matchRecipients(nodeA)));
    cluster.runFor(SETTLE_BOUND.minusSeconds(1));

    assertThat(cluster.getOwners(KEY))
        .doesNotContain(nodeA)
        .allMatch(
            owner -> NodeState.getStoredRecord(owner, getReceiptKey(call.id())).getVersion() == 1);
    verifyRecord(1, "10");
  }
}
