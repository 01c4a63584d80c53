package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.FROM_NODE;
import static org.quorate.testkit.scenario.Messages.VOTES;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchVote;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.api.Outcome;
import org.quorate.protocol.wire.Vote;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.network.MessageRule;

/** A minority of the decision owners can send to the other nodes but receives nothing from them. */
class OneWayPartitionScenarioTest extends Scenario {
  /** The three minorities together cover every rank. */
  @ParameterizedTest
  @CsvSource({"0, 13", "2, 13", "4, 13", "0, 18", "2, 18", "4, 18"})
  void settlesOrphanWithinBound(int firstNodeIndex, int faultSeconds) {
    startCluster(7);
    SimulatedClient client = addClient();
    SimulatedClient observer = addClient();
    dropMessages(VOTES.and(matchRecipients(client)));
    Call orphan = startCommit(client, createCheckedPut("9"));
    awaitMessage(matchVote(Vote.Kind.GRANTED));
    client.crash();
    runSeconds(faultSeconds);

    MessageRule partition =
        dropMessages(
            FROM_NODE.and(
                matchRecipients(cluster.getNodes().subList(firstNodeIndex, firstNodeIndex + 3))));
    runSeconds(SETTLE_BOUND.toSeconds() - faultSeconds);

    assertThat(observer.startPeekOutcome(orphan.id()).awaitResult()).isEqualTo(Outcome.ABORTED);
    assertThat(partition.getMatchCount()).isPositive();
    verifyRecord(1, "10");
  }
}
