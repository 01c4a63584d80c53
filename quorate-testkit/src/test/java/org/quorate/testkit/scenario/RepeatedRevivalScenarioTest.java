package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.NodeState.getStoredRecord;

import com.google.common.collect.Iterables;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.VersionedValue;
import org.quorate.client.revival.RevivalPlan;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.ReviveReply;
import org.quorate.protocol.wire.ReviveRequest;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageRule;

/** Two revivals of one shard, of which the second does not know of the first. */
class RepeatedRevivalScenarioTest extends ConflictScenario {
  private static final Predicate<Envelope> STAGE_REQUEST =
      Messages.matchMessage(Message::hasStageRequest);

  /** As after a revival of another shard by an earlier release, which used the time. */
  private static final long FUTURE_GENERATION = 1 << 30;

  /** The generation that the test imposes on each revival, or 0 for that of its plan. */
  private long fixedGeneration;

  private SimulatedClient operator;

  @ParameterizedTest
  @CsvSource({"1, 1, 0", "1, 1, 2", "9, 1, 0", "9, 1, 2", "1, 9, 0", "1, 9, 2"})
  void revivalsThatShareNoMessageBothStop(
      long firstGeneration, long secondGeneration, int addedNodeCount) {
    fixedGeneration = firstGeneration;
    startFirstRevival(/* dropsStaging= */ false);
    cluster.addNodes(addedNodeCount);
    runSeconds(60);
    assertCommitted(startCommit(createBlindPut("first")));
    runSeconds(5);
    List<SimulatedNode> firstNodes = cluster.getRunningNodes();
    firstNodes.forEach(SimulatedNode::crash);
    nodeC.start();
    fixedGeneration = secondGeneration;
    reviveShard(List.of(nodeC));
    assertCommitted(startCommit(createBlindPut("second")));

    firstNodes.forEach(SimulatedNode::start);
    runSeconds(90);

    assertBothChainsAreStopped();
    assertThat(listArchivedValues(cluster.getNodes())).doesNotContain("first", "second");
    keepBranchOf(nodeC);
    assertOneChainServes("second");
    assertThat(cluster.getOwners(KEY))
        .hasSize(3 + addedNodeCount)
        .extracting(owner -> getStoredRecord(owner, KEY).getValue().toStringUtf8())
        .containsOnly("second");
    assertThat(listArchivedValues(firstNodes)).contains("first");
  }

  @Test
  void ownerOfListedRevivalStopsNothing() {
    startFirstRevival(/* dropsStaging= */ false);
    assertCommitted(startCommit(createBlindPut("first")));
    runSeconds(5);
    SimulatedNode firstOwner = Iterables.getOnlyElement(cluster.getOwners(KEY));
    firstOwner.crash();
    reviveShard(cluster.getRunningNodes());
    assertCommitted(startCommit(createBlindPut("second")));

    firstOwner.start();
    runSeconds(120);

    assertOneChainServes("second");
    assertThat(cluster.sumCounters()).doesNotContainKey("conflicts_stored");
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 5, 1})
  void clientLeavesRevivalWhoseOwnersAreLost(int timeoutSeconds) {
    startFirstRevival(/* dropsStaging= */ false);
    cluster.setBootstrapNodes(List.of(nodeA, nodeB, nodeC));
    SimulatedClient client = addClient();
    assertCommitted(startCommit(client, createBlindPut("first")));
    cluster.getRunningNodes().forEach(SimulatedNode::crash);
    nodeC.start();
    reviveShard(List.of(nodeC));
    assertCommitted(startCommit(createBlindPut("second")));

    client.setTimeout(Duration.ofSeconds(timeoutSeconds));
    for (int callIndex = 0; callIndex < 20 / timeoutSeconds; callIndex++) {
      client.startSnapshot(List.of(KEY)).awaitResult();
    }

    assertThat(client.readSnapshot(List.of(KEY)).values())
        .extracting(VersionedValue::getString)
        .containsExactly("second");
  }

  @Test
  void survivorOfEarlierRevivalArchivesItsRowsAfterItRetires() {
    fixedGeneration = FUTURE_GENERATION;
    MessageRule staging = startFirstRevival(/* dropsStaging= */ true);
    SimulatedNode survivor = cluster.getOwners(KEY).contains(nodeA) ? nodeB : nodeA;
    runSeconds(1);
    cluster.getRunningNodes().forEach(SimulatedNode::crash);
    staging.remove();
    nodeC.start();
    reviveShard(List.of(nodeC));
    cluster.addNodes(2);
    runSeconds(30);
    nodeC.restart();
    runSeconds(30);
    dropMessages(STAGE_REQUEST.and(Messages.matchRecipients(survivor)));

    survivor.start();
    waitUntil(() -> survivor.getStatus().getRolesCount() == 0);
    runSeconds(180);

    assertThat(getStoredRecord(survivor, KEY).getVersion()).isZero();
    assertThat(survivor.getArchivedRecords())
        .extracting(record -> record.getValue().toStringUtf8())
        .contains("bob");
  }

  @Test
  void sourceOfUnrelatedRevivalShowsConflictToOperator() {
    SimulatedNode source = reviveTwiceAndStopAllNodes();
    List.of(source, nodeC).forEach(SimulatedNode::start);

    cluster.setBootstrapNodes(List.of(source, nodeC));
    runSeconds(15);

    assertThat(RevivalPlan.createPlans(cluster.addClient().getNetworkStatus())).isEmpty();
    keepBranchOf(nodeC);
    assertThat(cluster.readRecords(List.of(KEY))).containsEntry(KEY, "second");
  }

  @Test
  void laterRevivalOmitsRowsOfReplacedRevival() {
    reviveTwiceAndStopAllNodes();
    List.of(nodeA, nodeB, nodeC).forEach(SimulatedNode::start);
    cluster.setBootstrapNodes(List.of(nodeA, nodeB, nodeC));
    runSeconds(15);
    assertThat(List.of(nodeA, nodeB)).anyMatch(ConflictScenario::isServing);
    // The settlement would stop the omitted chain too, but only after the activation.
    List<Envelope> earlyActivations =
        watchMessages(
            sent ->
                sent.message().getReviveRequest().getStep() == ReviveRequest.Step.ACTIVATE
                    && (isServing(nodeA) || isServing(nodeB)));

    keepBranchOf(nodeC);

    assertThat(earlyActivations).isEmpty();
    assertThat(List.of(nodeA, nodeB)).noneMatch(ConflictScenario::isServing);
    cluster.getNetwork().healPartitions();
    assertThat(addClient().readSnapshot(List.of(KEY)))
        .containsEntry(KEY, createValue(getFloor() + 2, "second"));
  }

  /** Returns the source of the first revival, which has never been its owner. */
  private SimulatedNode reviveTwiceAndStopAllNodes() {
    fixedGeneration = FUTURE_GENERATION;
    startFirstRevival(/* dropsStaging= */ true);
    assertCommitted(startCommit(createBlindPut("first")));
    runSeconds(1);
    SimulatedNode source = isServing(nodeA) ? nodeB : nodeA;
    nodeA.crash();
    nodeB.crash();
    nodeC.start();
    reviveShard(List.of(nodeC));
    assertCommitted(startCommit(createRevivedPut("second")));
    runSeconds(1);
    // A restored store does not resume.
    nodeC.restoreFiles(nodeC.captureDisk());
    // Only the operator sees both revivals.
    cluster.blockLinks(List.of(nodeA, nodeB), List.of(nodeC));
    cluster.blockLinks(List.of(nodeC), List.of(nodeA, nodeB));
    return source;
  }

  /** Revives the shard on A and B, which have version 3. Returns the rule for stage requests. */
  private MessageRule startFirstRevival(boolean dropsStaging) {
    startCluster(5, createSettings().withoutInvariantChecks());
    List<SimulatedNode> lostOwners = cluster.getOwners(KEY).subList(3, 5);
    nodeC.crash();
    assertCommitted(startCommit(createCheckedPut("ada")));
    assertCommitted(startCommit(createBlindPut("bob")));
    runSeconds(1);
    lostOwners.forEach(SimulatedNode::crash);
    MessageRule staging =
        dropMessages(
            STAGE_REQUEST.and(
                envelope -> dropsStaging && envelope.sender() != envelope.recipient()));
    reviveShard(List.of(nodeA, nodeB));
    return staging;
  }

  private void reviveShard(List<SimulatedNode> survivors) {
    executePlan(applyFixedGeneration(createPlan(survivors)));
  }

  private RevivalPlan createPlan(List<SimulatedNode> survivors) {
    cluster.setBootstrapNodes(survivors);
    runSeconds(15);
    operator = cluster.addClient();
    return Iterables.getOnlyElement(RevivalPlan.createPlans(operator.getNetworkStatus()));
  }

  private void executePlan(RevivalPlan plan) {
    assertThat(operator.startRevival(plan).awaitResult()).isEqualTo(ReviveReply.Result.DONE);
  }

  private RevivalPlan applyFixedGeneration(RevivalPlan plan) {
    if (fixedGeneration == 0) {
      return plan;
    }
    Configuration.Builder configuration = plan.configuration().toBuilder();
    configuration.setRoute(
        configuration.getRoute().toBuilder().setEpoch(fixedGeneration << Integer.SIZE));
    return new RevivalPlan(
        configuration.build(),
        plan.lostRoute(),
        plan.missingOwners(),
        plan.survivors(),
        plan.divergedPeers(),
        plan.hasOnlyFormerOwners(),
        plan.isNetworkKnown());
  }
}
