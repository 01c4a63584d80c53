package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.quorate.api.Outcome;
import org.quorate.api.TransactionId;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.RegisterReply;
import org.quorate.testkit.simulation.ClusterSettings;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.LinkModel;

/** One of three owners fails while it aborts IDs, so that each later step needs both others. */
class FailedResolverScenarioTest extends Scenario {
  private static final int ID_COUNT = 150;

  @Test
  void settlesEveryIdOnSlowLossyLinks() {
    LongStream.rangeClosed(1, 8).forEach(this::verifySettlement);
  }

  /** A wait for the learner would add two recovery delays to the one that detects its silence. */
  @Test
  void recoversAbortWithoutWaitingForItsFailedResolver() {
    LinkModel links = LinkModel.createUniform(Duration.ofMillis(240), Duration.ofMillis(300));
    startCluster(3, createSettings().withLinks(links));
    Envelope abort = startAbortOfOrphan();
    // A node is its own learner once an earlier abort has measured its round trip to itself.
    for (int index = 0;
        index < 20 && !(isSentByLearner(abort) && hasOtherFirstRank(abort));
        index++) {
      runSeconds(10);
      abort = startAbortOfOrphan();
    }
    assertThat(abort)
        .matches(FailedResolverScenarioTest::isSentByLearner)
        .matches(this::hasOtherFirstRank);
    LockRequest request = abort.message().getLockRequest();
    findNode(abort.sender()).crash();
    List<Envelope> recoveries =
        watchMessages(Messages.REGISTER_REQUEST.and(Messages.BALLOT_ZERO.negate()));

    cluster.runFor(Duration.ofMillis(3L * request.getRecoveryDelayMillis()));

    assertThat(recoveries).isNotEmpty();
  }

  /** A slow coordinator has a long recovery delay, as a repeated abort has. */
  @Test
  void recoversAcceptedProposalWithoutWaitingForSlowCoordinator() {
    startCluster(3);
    SimulatedClient client = addClient();
    holdMessages(Messages.matchSenders(client)).setDelayMillis(() -> 900);
    for (int index = 0; index < 5; index++) {
      assertCommitted(startCommit(client, createBlindPut("free")));
    }
    runSeconds(2);
    dropMessages(Messages.matchMessage(Message::hasRegisterCopy));
    TransactionId id = client.createTransactionId();
    List<Envelope> requests = watchMessages(Messages.LOCK_REQUEST);
    client.startResolveOutcome(id);
    awaitMessage(
        Messages.matchMessage(
            message -> message.getRegisterReply().getKind() == RegisterReply.Kind.ACCEPTED));
    client.crash();
    LockRequest request = requests.get(0).message().getLockRequest();
    List<Envelope> recoveries = watchMessages(Messages.PREPARE);

    cluster.runFor(Duration.ofMillis(request.getRecoveryDelayMillis()));

    assertThat(recoveries)
        .as("with a recovery delay of %s ms", request.getRecoveryDelayMillis())
        .isNotEmpty();
    assertThat(resolveOutcome(id)).isEqualTo(Outcome.ABORTED);
  }

  /** Returns the first lock request that a node sends to abort the ID of a crashed client. */
  private Envelope startAbortOfOrphan() {
    SimulatedClient client = addClient();
    startTransaction(
        client, transaction -> transaction.read(List.of(KEY), records -> {}, () -> {}));
    runSeconds(1);
    client.crash();
    return awaitMessage(
        Messages.FROM_NODE
            .and(Messages.LOCK_REQUEST)
            .and(envelope -> envelope.sender() != envelope.recipient()));
  }

  private static boolean isSentByLearner(Envelope request) {
    return request
        .message()
        .getLockRequest()
        .getLearner()
        .equals(request.sender().getPeer().encode());
  }

  /** Returns whether the owner that starts the recovery first, by its rank, is not the sender. */
  private boolean hasOtherFirstRank(Envelope request) {
    int ownerIndex = getRoute().getOwnersList().indexOf(request.sender().getPeer().encode());
    return ((request.message().getLockRequest().getAttemptId() >>> 8) + ownerIndex) % 3 != 0;
  }

  private void verifySettlement(long seed) {
    LinkModel links = LinkModel.createUniform(Duration.ofMillis(240), Duration.ofMillis(300));
    startCluster(3, ClusterSettings.createDefault(seed).withLinks(links.withLoss(0.1)));
    SimulatedClient client = addClient();
    List<TransactionId> ids = new ArrayList<>();
    for (int index = 0; index < ID_COUNT; index++) {
      List<String> keys = List.of("orphan/" + index);
      ids.add(
          startTransaction(client, transaction -> transaction.read(keys, records -> {}, () -> {}))
              .id());
      cluster.runFor(Duration.ofMillis(7));
    }
    runSeconds(1);
    client.crash();
    runSeconds(15);

    nodeA.crash();
    runSeconds(15);

    assertThat(ids)
        .allMatch(
            id ->
                cluster.getRunningNodes().stream()
                    .anyMatch(
                        node ->
                            NodeState.getStoredRecord(node, getReceiptKey(id)).getVersion() > 0));
  }
}
