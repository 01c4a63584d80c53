package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.matchMessage;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionId;
import org.quorate.protocol.TransactionIdTag;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Vote;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.LinkModel;

/** A client reaches only a former owner, which is the one node that hears of its ID. */
class ReleasedIdScenarioTest extends Scenario {
  @ParameterizedTest
  @ValueSource(ints = {0, 7, 14, 600})
  void settlesWithinBoundOfReleaseOnSlowLinks(int postdatedSeconds) {
    TransactionId id = releaseIdOnFormerOwner(Duration.ofSeconds(postdatedSeconds));
    // Without the former owner's own abort, only its report can settle the ID.
    dropMessages(Messages.LOCK_REQUEST.and(matchSenders(nodeA)));

    cluster.runFor(SETTLE_BOUND.minusSeconds(1));

    verifyAborted(id);
  }

  /** The owner crashes {@code crashSeconds} after the release, and starts 10 s later. */
  @ParameterizedTest
  @ValueSource(ints = {2, 6, 7, 8, 9, 10, 13, 14, 15})
  void settlesWithinBoundIfFormerOwnerIsBrieflyDown(int crashSeconds) {
    TransactionId id = releaseIdOnFormerOwner(Duration.ZERO);

    runSeconds(crashSeconds - 1);
    nodeA.crash();
    runSeconds(10);
    nodeA.start();
    cluster.runFor(SETTLE_BOUND.minusSeconds(crashSeconds + 10));

    verifyAborted(id);
  }

  /** The release is lost, and the restarted owner grants the next attempt no lock. */
  @Test
  void settlesIdWhoseNextAttemptEndsItsOnlyLock() {
    SimulatedClient client = isolateClientWithFormerOwner();
    dropMessages(matchSenders(client).and(Messages.OUTCOME));
    Call call = startCommit(client, createBlindPut("0"));
    awaitMessage(Messages.matchVote(Vote.Kind.GRANTED));
    nodeA.restart();
    awaitMessage(matchMessage(message -> message.getLockRequest().getAbandonedAttemptNonce() != 0));
    client.crash();
    runSeconds(1);

    reconnectFormerOwner();
    cluster.runFor(SETTLE_BOUND.minusSeconds(1));

    verifyAborted(call.id());
  }

  /** Returns 1 s after the release of an ID that is dated {@code idOffset} after network time. */
  private TransactionId releaseIdOnFormerOwner(Duration idOffset) {
    SimulatedClient client = isolateClientWithFormerOwner();
    List<Envelope> releases =
        watchMessages(
            matchSenders(client)
                .and(matchMessage(message -> message.getOutcomeAnnouncement().getNeedsReport())));
    long idMillis = getCreationMillis(client.createTransactionId()) + idOffset.toMillis();
    TransactionId id =
        new TransactionId(
            TransactionIdTag.createBoundTag(/* networkId= */ "")
                .drawUuid(idMillis, cluster.createRandom()));
    client.getSession().getCoordinator().adoptUnusedId(id);
    client.setTimeout(Duration.ofSeconds(3));
    assertRefused(startCommit(client, id, createBlindPut("0")), RefusalReason.UNAVAILABLE);
    assertThat(releases).isNotEmpty();
    client.crash();
    runSeconds(1);
    reconnectFormerOwner();
    return id;
  }

  private SimulatedClient isolateClientWithFormerOwner() {
    Duration delay = Duration.ofMillis(300);
    startCluster(4, createSettings().withLinks(LinkModel.createUniform(delay, delay)));
    SimulatedClient client = addClient();
    cluster.isolatePeers(List.of(client, nodeA));
    waitUntil(() -> !cluster.getOwners(KEY).contains(nodeA) && cluster.getOwners(KEY).size() == 3);
    return client;
  }

  private void reconnectFormerOwner() {
    cluster.getNetwork().healPartitions();
    dropMessages(matchMessage(Message::hasStageRequest).and(matchRecipients(nodeA)));
  }

  private void verifyAborted(TransactionId id) {
    assertThat(cluster.getOwners(KEY))
        .doesNotContain(nodeA)
        .allMatch(owner -> NodeState.getStoredRecord(owner, getReceiptKey(id)).getVersion() == 1);
    verifyRecord(1, "10");
  }
}
