package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.RANGE_REPLY;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.quorate.protocol.Peer;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.MessageRule;

/** Owners fail while a node without a copy fetches the shard from them. */
class LostSourceScenarioTest extends Scenario {
  /**
   * Three sources answer the first probe and then fail. The first holds the only range, and the
   * other two are next in line for it.
   */
  @Test
  void firstCopyWaitsForOneTimeoutAfterThreeSourcesFail() {
    startCluster(7);
    List<SimulatedNode> owners =
        getRoute().getOwnersList().stream()
            .map(owner -> findNode(cluster.getNetwork().findHost(Peer.decode(owner).address())))
            .toList();
    SimulatedNode newcomer = cluster.addNode();
    MessageRule probeReplies =
        holdMessages(
            RANGE_REPLY.and(matchRecipients(newcomer)).and(matchSenders(owners.get(0)).negate()));
    MessageRule pageRequests =
        dropMessages(
            matchSenders(newcomer)
                .and(matchRecipients(owners.get(0)))
                .and(envelope -> envelope.message().getRangeRequest().getProbesCount() > 1));
    owners.get(6).drain(/* leaving= */ false);
    awaitMatches(pageRequests, 1);
    probeReplies.release();
    cluster.runFor(Duration.ofMillis(100));

    owners.subList(0, 3).forEach(SimulatedNode::crash);

    assertThat(
            cluster.pollUntil(
                () -> newcomer.getCounters().getCounts().containsKey("records_copied"),
                Duration.ofMillis(100),
                SETTLE_BOUND.dividedBy(2)))
        .as("%s has copied a record", newcomer)
        .isTrue();
    verifyRecord(1, "10");
  }
}
