package org.quorate.testkit.scenario;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.CheckedSteps.runSteps;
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
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.api.VersionedValue;
import org.quorate.node.state.RecordCodec;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageRule;

/** An owner loses an applied commit while a retention sweep counts its report (R10). */
@Tag("slow")
class DamagedRetentionScenarioTest extends ShardedScenario {
  private static final VersionedValue COMMITTED = createValue(2, "13");

  /** The case needs a sweep that stays open for a second, which most runs have. */
  private static final int MAX_RUN_COUNT = 10;

  @Test
  @ExpectedToFail(value = "retention-after-damage", withExceptions = AssertionError.class)
  void keepsCommitThatOwnerLosesAfterReportingItAsApplied() {
    for (int index = 0; index < MAX_RUN_COUNT; index++) {
      int delaySeconds = index;

      assertThat(runSteps(() -> readAfterSweep(delaySeconds, /* isDamaged= */ true)))
          .containsValue(COMMITTED);
    }
  }

  @Test
  void keepsCommitWhoseOwnerRestartsAfterReportingItAsApplied() {
    assertThat(readAfterSweep(/* delaySeconds= */ 0, /* isDamaged= */ false))
        .containsValue(COMMITTED);
  }

  /**
   * The first owner of {@link #otherKey} applies a commit, tells the sweep so, and resumes with
   * three others. The remaining three then apply the commit, complete the sweep's quorum and stop.
   */
  private Map<String, VersionedValue> readAfterSweep(int delaySeconds, boolean isDamaged) {
    startShardedCluster(createExpiringSettings());
    SimulatedClient reader = addClient();
    SimulatedNode first = otherOwners.get(0);
    List<SimulatedNode> restarting = otherOwners.subList(0, 4);
    List<SimulatedNode> stopping = otherOwners.subList(4, 7);
    Call call = startTransfer(addClient());
    Predicate<Envelope> outcomes = ANNOUNCEMENT.and(matchTransaction(call.id()));
    MessageRule allOutcomes = dropMessages(outcomes.and(matchRecipients(otherOwners)));
    assertCommitted(call);
    cluster.runFor(RETENTION.multipliedBy(2).plusSeconds(delaySeconds));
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
    restarting.forEach(SimulatedNode::crash);
    copies.remove();
    if (isDamaged) {
      first.loseStoredKey(RecordCodec.createStorageKey(copyFromUtf8(otherKey)));
    }
    // Only as many owners resume as a quorum needs, and the first has to be among them.
    MessageRule laterMerges =
        holdMessages(DELTA_REPLY.and(matchRecipients(restarting.subList(1, 4))));
    restarting.forEach(SimulatedNode::start);
    waitUntil(() -> cluster.getOwners(otherKey).contains(first));
    laterMerges.release();
    dropMessages(copy.and(envelope -> containsHost(stopping, envelope.sender())));
    laterOutcomes.remove();
    awaitCommit(stopping);
    runSeconds(3);
    stopping.forEach(SimulatedNode::crash);
    cluster.runFor(RETENTION);

    removeNetworkFaults();
    cluster.runFor(SETTLE_BOUND);
    return reader.readSnapshot(List.of(otherKey));
  }

  private void awaitCommit(List<SimulatedNode> owners) {
    waitUntil(
        () ->
            owners.stream().allMatch(owner -> getStoredRecord(owner, otherKey).getVersion() == 2));
  }
}
