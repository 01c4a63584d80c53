package org.quorate.testkit.scenario;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.ANNOUNCEMENT;
import static org.quorate.testkit.scenario.Messages.DELTA_REPLY;
import static org.quorate.testkit.scenario.Messages.RANGE_REPLY;
import static org.quorate.testkit.scenario.Messages.REPAIR;
import static org.quorate.testkit.scenario.Messages.containsHost;
import static org.quorate.testkit.scenario.Messages.matchMessage;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;
import static org.quorate.testkit.scenario.NodeState.getStoredRecord;
import static org.quorate.testkit.simulation.network.MessageFilters.matchKey;
import static org.quorate.testkit.simulation.network.MessageFilters.matchTransaction;

import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.quorate.node.state.RecordCodec;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageRule;

/** An owner loses an applied commit while a retention sweep counts its report (R10). */
@Tag("slow")
class DamagedRetentionScenarioTest extends ShardedScenario {
  /**
   * The first owner of {@link #otherKey} applies a commit, tells the sweep so, and resumes with
   * three others. The remaining three then apply the commit, answer the sweep and stop.
   */
  @Test
  void keepsCommitThatOwnerLosesAfterReportingItAsApplied() {
    startShardedCluster(createExpiringSettings());
    SimulatedClient reader = addClient();
    SimulatedNode first = otherOwners.get(0);
    List<SimulatedNode> restarting = otherOwners.subList(0, 4);
    List<SimulatedNode> stopping = otherOwners.subList(4, 7);
    Call call = startTransfer(addClient());
    Predicate<Envelope> outcomes = ANNOUNCEMENT.and(matchTransaction(call.id()));
    MessageRule allOutcomes = dropMessages(outcomes.and(matchRecipients(otherOwners)));
    assertCommitted(call);
    cluster.runFor(RETENTION.multipliedBy(2));
    long shard = getConfiguration(copyFromUtf8(otherKey)).getRoute().getShard();
    // A handoff would spread the commit.
    dropMessages(
        matchMessage(message -> message.getSuccessorRequest().getRole().getShard() == shard));
    runSeconds(3);
    Predicate<Envelope> copy = RANGE_REPLY.or(DELTA_REPLY).or(REPAIR).and(matchKey(otherKey));
    MessageRule copies = dropMessages(copy.and(matchSenders(first)));
    MessageRule laterOutcomes =
        dropMessages(outcomes.and(matchRecipients(otherOwners.subList(1, 7))));
    allOutcomes.remove();
    awaitCommit(List.of(first));
    runSeconds(2);

    dropMessages(
        matchMessage(message -> message.getSettlementReply().getShard() == shard)
            .and(envelope -> containsHost(restarting, envelope.sender())));
    dropMessages(outcomes.and(matchRecipients(stopping).negate()));
    long epoch = getConfiguration(copyFromUtf8(otherKey)).getRoute().getEpoch();
    restarting.forEach(SimulatedNode::crash);
    copies.remove();
    first.loseStoredKey(RecordCodec.createStorageKey(copyFromUtf8(otherKey)));
    // Only as many owners resume as a quorum needs, and the first has to be among them.
    MessageRule laterMerges =
        holdMessages(DELTA_REPLY.and(matchRecipients(restarting.subList(1, 4))));
    restarting.forEach(SimulatedNode::start);
    waitUntil(() -> NodeState.getPhase(first, shard, epoch) == RolePhase.ROLE_ELECTING);
    laterMerges.release();
    dropMessages(copy.and(envelope -> containsHost(stopping, envelope.sender())));
    laterOutcomes.remove();
    awaitCommit(stopping);
    runSeconds(3);
    stopping.forEach(SimulatedNode::crash);
    cluster.runFor(RETENTION);

    removeNetworkFaults();
    cluster.runFor(SETTLE_BOUND);
    assertThat(reader.readSnapshot(List.of(otherKey)))
        .containsEntry(otherKey, createValue(2, "13"));
  }

  private void awaitCommit(List<SimulatedNode> owners) {
    waitUntil(
        () ->
            owners.stream().allMatch(owner -> getStoredRecord(owner, otherKey).getVersion() == 2));
  }
}
