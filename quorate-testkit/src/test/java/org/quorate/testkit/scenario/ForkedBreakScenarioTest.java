package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.CHANGE;
import static org.quorate.testkit.scenario.Messages.FROM_NODE;
import static org.quorate.testkit.scenario.Messages.PROBE;
import static org.quorate.testkit.scenario.Messages.TO_NODE;
import static org.quorate.testkit.scenario.Messages.containsHost;
import static org.quorate.testkit.scenario.Messages.matchBreakValue;
import static org.quorate.testkit.scenario.Messages.matchMessage;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;

import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.quorate.api.Outcome;
import org.quorate.protocol.wire.LockBreak;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Vote;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageRule;

/** A fork chooses a break that one backup has accepted, although the chosen chain kept the lock. */
class ForkedBreakScenarioTest extends ShardedScenario {
  @Test
  void forkAbandonsNoCommitThatClientHasSeen() {
    startShardedCluster(createSettings().withoutInvariantChecks());
    SimulatedClient client = addClient();
    List<SimulatedNode> forkOwners = keyOwners.subList(0, 4);
    Predicate<Envelope> toDecisionOwner = matchRecipients(decisionOwners);
    dropMessages(PROBE.or(Messages.OUTCOME).or(Messages.RENUNCIATION).or(CHANGE.and(FROM_NODE)));
    dropMessages(Messages.VOTES.and(toDecisionOwner));
    MessageRule writes = holdMessages(CHANGE.and(matchSenders(client)));
    MessageRule accepts =
        dropMessages(
            matchBreakValue(LockBreak::hasBrokenVersion).and(matchRecipients(nodeA).negate()));
    Call call = startCommit(client, createRemoteId(client), createBlindPut("7"));
    awaitMatches(accepts, keyOwners.size() - 1);
    cluster.runFor(Duration.ofMillis(100));
    var images = forkOwners.stream().map(SimulatedNode::captureDisk).toList();
    nodeA.crash();
    List<Envelope> acknowledgements = watchMessages(Messages.matchVote(Vote.Kind.ACKNOWLEDGED));
    writes.release();
    waitUntil(() -> acknowledgements.stream().map(Envelope::sender).distinct().count() >= 4);
    runSeconds(1);
    assertThat(acknowledgements)
        .flatMap(envelope -> envelope.message().getVotes().getVotesList())
        .as("acknowledgements that are no proof")
        .anyMatch(Vote::getMayLackBreak);
    boolean hasSeenCommit = call.result().isDone() && countCommits(List.of(call)) == 1;
    client.crash();

    keyOwners.stream().skip(1).forEach(SimulatedNode::crash);
    for (int index = 0; index < forkOwners.size(); index++) {
      forkOwners.get(index).rollBackDisk(images.get(index));
    }
    removeNetworkFaults();
    Predicate<Envelope> toFork = matchRecipients(forkOwners);
    dropMessages(
        FROM_NODE
            .and(TO_NODE)
            .and(envelope -> containsHost(forkOwners, envelope.sender()) != toFork.test(envelope))
            .and(CHANGE.or(Messages.VOTES).or(matchMessage(Message::hasRouteUpdate)).negate()));
    List<Envelope> refusals = watchMessages(Messages.matchVote(Vote.Kind.BROKEN));
    forkOwners.forEach(SimulatedNode::start);
    runSeconds(60);

    assertThat(refusals).isNotEmpty();
    assertThat(resolveOutcome(call.id()))
        .isEqualTo(hasSeenCommit ? Outcome.COMMITTED : Outcome.ABORTED);
  }
}
