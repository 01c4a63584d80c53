package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.NodeState.getStoredRecord;

import com.google.common.collect.Iterables;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.client.revival.RevivalPlan;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.ReviveReply;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageRule;
import org.quorate.testkit.simulation.network.Partition;

/** Two revivals of one shard, of which the second does not know of the first. */
class RepeatedRevivalScenarioTest extends Scenario {
  private static final Predicate<Envelope> STAGE_REQUEST =
      Messages.matchMessage(Message::hasStageRequest);

  /** As after a revival by a clock that was years ahead. */
  private static final long FUTURE_GENERATION = 1 << 30;

  /** The generation that the test imposes on each revival, or 0 for that of its plan and time. */
  private long fixedGeneration;

  private SimulatedClient operator;

  @ParameterizedTest
  @CsvSource({"0, false", "2, false", "0, true", "2, true"})
  void earlierRevivalSetsItsCommitsAside(int addedNodeCount, boolean hasSameGeneration) {
    fixedGeneration = hasSameGeneration ? FUTURE_GENERATION : 0;
    verifyLaterRevivalWins(addedNodeCount, /* isRepeated= */ false);
  }

  @Test
  void earlierRevivalOfHigherGenerationSetsItsCommitsAside() {
    verifyLaterRevivalWins(/* addedNodeCount= */ 0, /* isRepeated= */ true);
  }

  @Test
  @ExpectedToFail(value = "earlier-revival-replaces-later", withExceptions = AssertionError.class)
  void laterRevivalWinsAlthoughClockOfEarlierOneWasAhead() {
    fixedGeneration = FUTURE_GENERATION;
    startFirstRevival(/* dropsStaging= */ false);
    fixedGeneration = 0;

    verifySecondRevivalWins(/* addedNodeCount= */ 0);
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
  void laterRevivalOmitsRowsOfReplacedRevival() {
    fixedGeneration = FUTURE_GENERATION;
    startFirstRevival(/* dropsStaging= */ true);
    assertCommitted(startCommit(createBlindPut("first")));
    runSeconds(1);
    nodeA.crash();
    nodeB.crash();
    nodeC.start();
    reviveShard(List.of(nodeC));
    assertCommitted(startCommit(createRevivedPut("second")));
    runSeconds(1);
    // A restored store does not resume.
    nodeC.restoreFiles(nodeC.captureDisk());
    // Only the operator sees both revivals until the third is active.
    Partition toNodeC = cluster.blockLinks(List.of(nodeA, nodeB), List.of(nodeC));
    Partition fromNodeC = cluster.blockLinks(List.of(nodeC), List.of(nodeA, nodeB));
    List.of(nodeA, nodeB, nodeC).forEach(SimulatedNode::start);
    RevivalPlan plan = createPlan(List.of(nodeA, nodeB, nodeC));

    executePlan(plan);

    assertThat(List.of(nodeA, nodeB))
        .flatExtracting(node -> node.getStatus().getRolesList())
        .noneMatch(role -> role.getPhase() == RolePhase.ROLE_ACTIVE);
    toNodeC.heal();
    fromNodeC.heal();
    assertThat(addClient().readSnapshot(List.of(KEY)))
        .containsEntry(KEY, createValue(2 * FLOOR + 2, "second"));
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

  private void verifyLaterRevivalWins(int addedNodeCount, boolean isRepeated) {
    startFirstRevival(/* dropsStaging= */ false);
    if (isRepeated) {
      SimulatedNode revivedOwner = Iterables.getOnlyElement(cluster.getOwners(KEY));
      revivedOwner.crash();
      reviveShard(cluster.getRunningNodes());
      revivedOwner.start();
    }
    verifySecondRevivalWins(addedNodeCount);
  }

  private void verifySecondRevivalWins(int addedNodeCount) {
    cluster.addNodes(addedNodeCount);
    runSeconds(60);
    assertCommitted(startCommit(createBlindPut("first")));
    runSeconds(5);
    List<SimulatedNode> firstNodes = cluster.getRunningNodes();
    firstNodes.forEach(SimulatedNode::crash);
    nodeC.start();
    reviveShard(List.of(nodeC));
    assertCommitted(startCommit(createRevivedPut("second")));

    firstNodes.forEach(SimulatedNode::start);
    runSeconds(120);

    for (SimulatedNode node : cluster.getRunningNodes()) {
      cluster.setBootstrapNodes(List.of(node));
      assertThat(addClient().readSnapshot(List.of(KEY)))
          .containsEntry(KEY, createValue(FLOOR + 2, "second"));
    }
    assertThat(cluster.getOwners(KEY))
        .hasSize(3 + addedNodeCount)
        .allMatch(owner -> getStoredRecord(owner, KEY).getVersion() == FLOOR + 2);
    assertThat(firstNodes)
        .flatExtracting(SimulatedNode::getArchivedRecords)
        .extracting(record -> record.getValue().toStringUtf8())
        .contains("first");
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
