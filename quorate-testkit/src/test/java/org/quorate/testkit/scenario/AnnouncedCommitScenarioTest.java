package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.matchRecipients;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.api.Outcome;
import org.quorate.testing.KnownBugError;
import org.quorate.testkit.simulation.SimulatedClient;

/** The survivor of a shard has heard of a commit, and has none of its writes. */
class AnnouncedCommitScenarioTest extends Scenario {
  @Test
  @ExpectedToFail(
      value = "announced-commit-revived-without-writes",
      withExceptions = KnownBugError.class)
  void revivalReportsNoCommitWithoutItsWrites() {
    startCluster(3, createSettings().withoutInvariantChecks());
    SimulatedClient client = addClient();
    dropMessages(matchRecipients(nodeC).and(Messages.ANNOUNCEMENT.or(Messages.HEARTBEAT).negate()));
    Call call = startCommit(client, createBlindPut("7"));
    assertCommitted(call);
    runSeconds(1);
    client.crash();
    nodeA.crash();
    nodeB.crash();
    runSeconds(1);
    removeNetworkFaults();
    cluster.setBootstrapNodes(List.of(nodeC));
    runSeconds(15);

    recoverShards();

    Outcome outcome = resolveOutcome(call.id());
    assertThat(cluster.readRecords(List.of(KEY))).containsEntry(KEY, "10");
    KnownBugError.throwIf(outcome == Outcome.COMMITTED);
    assertThat(outcome).isEqualTo(Outcome.EXPIRED);
  }
}
