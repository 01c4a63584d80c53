package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.ANNOUNCEMENT;
import static org.quorate.testkit.scenario.Messages.CHANGE;
import static org.quorate.testkit.scenario.Messages.FROM_NODE;
import static org.quorate.testkit.scenario.Messages.LOCK_REQUEST;
import static org.quorate.testkit.scenario.Messages.OUTCOME;
import static org.quorate.testkit.scenario.Messages.REGISTER_REPLY;
import static org.quorate.testkit.scenario.Messages.REGISTER_REQUEST;
import static org.quorate.testkit.scenario.Messages.TO_NODE;
import static org.quorate.testkit.scenario.Messages.VOTES;
import static org.quorate.testkit.scenario.Messages.containsHost;
import static org.quorate.testkit.scenario.Messages.matchMessage;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.Outcome;
import org.quorate.api.TransactionRequest;
import org.quorate.protocol.Records;
import org.quorate.protocol.wire.KeyChange;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Route;
import org.quorate.protocol.wire.Vote;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageRule;

/**
 * A transfer has its lock on {@link #KEY} from a fork, and also writes {@link #otherKey}, whose
 * shard has no fork (R7).
 */
class ForkedOutcomeScenarioTest extends ShardedScenario {
  private List<SimulatedNode> forkOwners;
  private Predicate<Envelope> toFork;
  private Route chosenRoute;
  private SimulatedClient client;

  /** Drops the client's messages to all but the fork and the owners of {@link #otherKey}. */
  private MessageRule chosenOwners;

  /** What passes between the fork and the other nodes. */
  private Predicate<Envelope> crossingMessages =
      matchMessage(Message::hasVoteCopy).or(ANNOUNCEMENT);

  @Test
  void learnerOfForkAnnouncesNoCommitAfterChosenOwnersRefusedItsWrite() {
    startFork();
    proposeToForkAfterRefusal();

    runSeconds(1);
    client.crash();
    forkOwners.forEach(SimulatedNode::crash);
    runSeconds(60);

    assertTransferIsWhole();
  }

  /** The lock on {@link #otherKey} is from a second fork, so its real owners refuse the write. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void forkStopsAfterItsLookupAtRefusingOwner(boolean isIrrevocable) {
    startFork();
    Predicate<Envelope> fromOtherOwner = envelope -> containsHost(otherOwners, envelope.sender());
    Predicate<Envelope> withOtherOwner = fromOtherOwner.or(matchRecipients(otherOwners));
    crossingMessages = crossingMessages.or(LOCK_REQUEST.or(VOTES).and(withOtherOwner));
    dropMessages(CHANGE.and(matchSenders(client)));
    CarriedProposal.replaceNextProposal(
        cluster,
        write -> {
          KeyChange.Builder edited = write.toBuilder().setIrrevocable(isIrrevocable);
          if (write.getKey().toStringUtf8().equals(otherKey)) {
            edited.setLockOrigin(write.getLockOrigin().toBuilder().setBranch(1));
          }
          return edited.build();
        });
    crossingMessages =
        crossingMessages.or(
            matchMessage(message -> message.hasRouteRequest() || message.hasRouteUpdate()));
    // Owners that know the chosen chain's ABANDON would answer with it, and cast no vote.
    MessageRule chosenRecovery =
        holdMessages(
            REGISTER_REQUEST
                .and(FROM_NODE)
                .and(envelope -> !containsHost(forkOwners, envelope.sender())));
    startTransferDecidedBy(KEY);
    awaitMessage(CHANGE);
    cluster.runFor(Duration.ofMillis(100));
    client.crash();
    List<Envelope> commits =
        watchMessages(
            matchMessage(
                message ->
                    Records.commitsTransaction(message.getOutcomeAnnouncement().getDecision())));

    awaitMessage(Messages.matchVote(Vote.Kind.LATE));
    runSeconds(1);
    chosenRecovery.release();
    runSeconds(60);

    assertThat(commits).isEmpty();
    assertTransferIsWhole();
  }

  /** The real decision shard has chosen the COMMIT, and the fork has acknowledged its write. */
  @Test
  void clientThatKnowsChosenRouteReportsNoCommit() {
    startFork();
    MessageRule outcomes = holdMessages(REGISTER_REPLY.or(OUTCOME).and(matchRecipients(client)));
    Call call = startTransferDecidedBy(otherKey);
    awaitMatches(outcomes, otherOwners.size());
    cluster.runFor(Duration.ofMillis(100));

    client.execute(() -> client.getSession().getRouteCache().addRoute(chosenRoute));
    outcomes.release();

    assertUnknown(call);
  }

  @Test
  void idWithRefusedWriteDoesNotResolveAsCommitted() {
    startFork();
    Call call = startTransferWithRefusedWrite(client);
    call.awaitResult();

    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.ABORTED);
    assertThat(cluster.readRecords(List.of(KEY, otherKey)))
        .isEqualTo(Map.of(KEY, "10", otherKey, "10"));
  }

  /** The real decision shard has accepted a {@link CarriedProposal}. */
  @Test
  void storedProposalWithRefusedWriteDoesNotApplyInPart() {
    startFork();
    SimulatedClient injector = cluster.addClient();
    CarriedProposal.replaceNextProposal(cluster, injector, UnaryOperator.identity());
    Call call = startTransferWithRefusedWrite(injector);
    call.awaitResult();

    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.EXPIRED);
    assertThat(cluster.readRecords(List.of(KEY, otherKey)))
        .isEqualTo(Map.of(KEY, "10", otherKey, "10"));
  }

  /** The decision shard is real, and the fork that has granted the lock stops before round 2. */
  private Call startTransferWithRefusedWrite(SimulatedClient proposer) {
    dropMessages(CHANGE.and(toFork));
    MessageRule proposals = holdMessages(REGISTER_REQUEST.and(matchSenders(proposer)));
    Call call = startTransferDecidedBy(otherKey);
    awaitMatches(proposals, otherOwners.size());
    forkOwners.forEach(SimulatedNode::crash);
    // The client learns no route from now on.
    dropMessages(matchMessage(Message::hasRouteUpdate).and(matchRecipients(client)));
    proposals.release();
    return call;
  }

  private void startFork() {
    startShardedCluster(createSettings().withoutInvariantChecks());
    client = addClient();
    client.readSnapshot(List.of(KEY, otherKey));
    forkOwners = keyOwners.subList(0, 4);
    Predicate<Envelope> fromFork = envelope -> containsHost(forkOwners, envelope.sender());
    toFork = matchRecipients(forkOwners);
    chosenRoute = replaceAndRollBackOwners(forkOwners);
    dropMessages(
        FROM_NODE
            .and(TO_NODE)
            .and(envelope -> fromFork.test(envelope) != toFork.test(envelope))
            .and(envelope -> !crossingMessages.test(envelope)));
    chosenOwners =
        dropMessages(matchSenders(client).and(toFork.or(matchRecipients(otherOwners)).negate()));
    forkOwners.forEach(SimulatedNode::start);
    runSeconds(30);
    client.readSnapshot(List.of(KEY));
  }

  /** The learner has the LATE votes of a quorum of the chosen chain before the first accept. */
  private void proposeToForkAfterRefusal() {
    dropMessages(REGISTER_REQUEST.and(matchSenders(client)).and(toFork.negate()));
    MessageRule proposals = holdMessages(REGISTER_REQUEST.and(matchSenders(client)).and(toFork));
    List<Envelope> lateVotes =
        watchMessages(matchMessage(ForkedOutcomeScenarioTest::isCopyOfLateVote).and(toFork));
    startTransferDecidedBy(KEY);
    awaitMatches(proposals, forkOwners.size());
    chosenOwners.remove();
    client.execute(() -> client.getSession().getRouteCache().addRoute(chosenRoute));
    waitUntil(() -> lateVotes.stream().map(Envelope::sender).distinct().count() >= 4);
    cluster.runFor(Duration.ofMillis(50));
    proposals.release();
  }

  /** Starts the transfer with its decision record in the shard of {@code key}. */
  private Call startTransferDecidedBy(String key) {
    TransactionRequest transfer =
        TransactionRequest.newBuilder().put(KEY, "7").put(otherKey, "13").build();
    return startCommit(client, createIdInShardOf(client, key), transfer);
  }

  private void assertTransferIsWhole() {
    assertThat(cluster.readRecords(List.of(KEY, otherKey)))
        .isIn(Map.of(KEY, "10", otherKey, "10"), Map.of(KEY, "7", otherKey, "13"));
  }

  private static boolean isCopyOfLateVote(Message message) {
    return message.getVoteCopy().getVotesList().stream()
        .anyMatch(vote -> vote.getKind() == Vote.Kind.LATE);
  }

  /** Returns the route of {@link #KEY} after the handoffs that have removed {@code owners}. */
  private Route replaceAndRollBackOwners(List<SimulatedNode> owners) {
    var images = owners.stream().map(SimulatedNode::captureDisk).toList();
    for (SimulatedNode owner : owners) {
      owner.drain(/* leaving= */ true);
      owner.crash();
      cluster.waitUntilSettled();
    }
    Route chosenRoute = getRoute();
    for (int index = 0; index < owners.size(); index++) {
      owners.get(index).rollBackDisk(images.get(index));
    }
    return chosenRoute;
  }
}
