package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.ANNOUNCEMENT;
import static org.quorate.testkit.scenario.Messages.CHANGE;
import static org.quorate.testkit.scenario.Messages.ELECTION;
import static org.quorate.testkit.scenario.Messages.FROM_NODE;
import static org.quorate.testkit.scenario.Messages.OUTCOME;
import static org.quorate.testkit.scenario.Messages.REGISTER_REQUEST;
import static org.quorate.testkit.scenario.Messages.REPAIR;
import static org.quorate.testkit.scenario.Messages.matchMessage;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.NodeState.getStoredRecord;

import com.google.common.collect.Iterables;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.quorate.api.Outcome;
import org.quorate.api.TransactionRequest;
import org.quorate.api.Write;
import org.quorate.client.revival.RevivalPlan;
import org.quorate.protocol.Records;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.ReviveRequest.Step;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.MessageRule;
import org.quorate.testkit.simulation.network.Partition;

/** A survivor has only the lock of a commit, and learns its outcome after a revival's merge. */
class FencedSourceScenarioTest extends Scenario {
  /** No raised record would replace a version that the source installed for this key. */
  private static final String NEW_KEY = "booking";

  /** The lost owners write this key after the merge, with a version above the floor. */
  private static final String LATE_KEY = "payment";

  @Test
  void sourceAppliesNoOutcomeThatRevivedShardHasAbandoned() {
    startCluster(5, createSettings().withoutInvariantChecks());
    List<SimulatedNode> lostOwners = cluster.getOwners(KEY).subList(2, 5);
    MessageRule decisions =
        dropMessages(
            REGISTER_REQUEST.or(ANNOUNCEMENT).or(REPAIR).and(matchRecipients(nodeA, nodeB)));
    Call call =
        startCommit(
            TransactionRequest.newBuilder()
                .expect(KEY, 1)
                .put(KEY, "ada")
                .expect(NEW_KEY, 0)
                .put(NEW_KEY, "ada")
                .build());
    assertCommitted(call);
    awaitLocks(KEY, 1, nodeA, nodeB);
    MessageRule elections = dropMessages(ELECTION);
    Partition partition = cluster.isolatePeers(lostOwners);
    cluster.setBootstrapNodes(List.of(nodeA, nodeB));
    runSeconds(15);
    decisions.remove();
    SimulatedClient operator = cluster.addClient();
    RevivalPlan plan =
        Iterables.getOnlyElement(RevivalPlan.createPlans(operator.getNetworkStatus()));
    List<?> revivedOwners = ShardRoute.decode(plan.configuration().getRoute()).owners();
    SimulatedNode newOwner = revivedOwners.contains(nodeA.getHost().getPeer()) ? nodeA : nodeB;
    SimulatedNode source = newOwner == nodeA ? nodeB : nodeA;
    MessageRule confirmation =
        holdMessages(matchMessage(message -> message.getReviveRequest().getStep() == Step.CONFIRM));
    operator.startRevival(plan);
    awaitMatches(confirmation, 1);
    Partition isolation = cluster.isolatePeers(List.of(newOwner));
    MessageRule staging = dropMessages(matchMessage(Message::hasStageRequest));

    partition.heal();
    awaitMessage(
        OUTCOME
            .and(matchRecipients(source))
            .and(
                matchMessage(
                    message -> Records.isCommit(message.getOutcomeReply().getDecision()))));
    MessageRule lateRequests =
        holdMessages(CHANGE.and(FROM_NODE.negate()).and(matchRecipients(source)));
    assertCommitted(
        startCommit(
            call.client(),
            TransactionRequest.newBuilder()
                .expect(LATE_KEY, 0)
                .write(LATE_KEY, new Write.Put(new byte[1], HIGH_VERSION))
                .build()));
    runSeconds(1);
    lostOwners.forEach(SimulatedNode::crash);
    isolation.heal();
    List.of(elections, staging).forEach(MessageRule::remove);
    confirmation.release();

    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.EXPIRED);
    cluster.addNode();
    runSeconds(60);
    // An owner applies a delayed request if it has cached the attempt's COMMIT.
    lateRequests.release();
    runSeconds(1);
    assertThat(cluster.getOwners(KEY))
        .contains(source)
        .extracting(owner -> getStoredRecord(owner, KEY).getValue().toStringUtf8())
        .containsOnly("10");
    assertThat(getStoredRecord(source, NEW_KEY).getVersion()).isZero();
    assertThat(getStoredRecord(source, LATE_KEY).getVersion()).isZero();
    assertThat(cluster.countLocks()).isZero();
  }
}
