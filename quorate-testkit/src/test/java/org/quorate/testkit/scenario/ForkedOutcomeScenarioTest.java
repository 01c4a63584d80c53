package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.ANNOUNCEMENT;
import static org.quorate.testkit.scenario.Messages.FROM_NODE;
import static org.quorate.testkit.scenario.Messages.REGISTER_REQUEST;
import static org.quorate.testkit.scenario.Messages.TO_NODE;
import static org.quorate.testkit.scenario.Messages.containsHost;
import static org.quorate.testkit.scenario.Messages.matchMessage;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.api.TransactionRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Route;
import org.quorate.protocol.wire.Vote;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageRule;

/**
 * A fork of the shard of {@link #KEY} decides a transfer that also writes {@link #otherKey}, whose
 * shard has no fork (R7).
 */
class ForkedOutcomeScenarioTest extends ShardedScenario {
  /** The learner has the LATE votes of a quorum of the chosen chain before the first accept. */
  @Test
  @ExpectedToFail(value = "fork-commits-refused-write", withExceptions = AssertionError.class)
  void learnerOfForkAnnouncesNoCommitAfterChosenOwnersRefusedItsWrite() {
    startShardedCluster(createSettings().withoutInvariantChecks());
    SimulatedClient client = addClient();
    client.readSnapshot(List.of(KEY, otherKey));
    List<SimulatedNode> forkOwners = keyOwners.subList(0, 4);
    Predicate<Envelope> fromFork = envelope -> containsHost(forkOwners, envelope.sender());
    Predicate<Envelope> toFork = matchRecipients(forkOwners);
    Route chosenRoute = replaceAndRollBackOwners(forkOwners);
    Predicate<Envelope> voteCopy = matchMessage(Message::hasVoteCopy);
    dropMessages(
        FROM_NODE
            .and(TO_NODE)
            .and(envelope -> fromFork.test(envelope) != toFork.test(envelope))
            .and(voteCopy.or(ANNOUNCEMENT).negate()));
    MessageRule chosenOwners =
        dropMessages(matchSenders(client).and(toFork.or(matchRecipients(otherOwners)).negate()));
    forkOwners.forEach(SimulatedNode::start);
    runSeconds(30);
    client.readSnapshot(List.of(KEY));
    dropMessages(REGISTER_REQUEST.and(matchSenders(client)).and(toFork.negate()));
    MessageRule proposals = holdMessages(REGISTER_REQUEST.and(matchSenders(client)).and(toFork));
    List<Envelope> lateVotes =
        watchMessages(matchMessage(ForkedOutcomeScenarioTest::isCopyOfLateVote).and(toFork));
    TransactionRequest transfer =
        TransactionRequest.newBuilder().put(KEY, "7").put(otherKey, "13").build();
    startCommit(client, createIdInShardOf(client, KEY), transfer);
    awaitMatches(proposals, forkOwners.size());
    chosenOwners.remove();
    client.execute(() -> client.getSession().getRouteCache().addRoute(chosenRoute));
    waitUntil(() -> lateVotes.stream().map(Envelope::sender).distinct().count() >= 4);
    cluster.runFor(Duration.ofMillis(50));

    proposals.release();
    runSeconds(1);
    client.crash();
    forkOwners.forEach(SimulatedNode::crash);
    runSeconds(60);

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
