package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.ELECTION;
import static org.quorate.testkit.scenario.Messages.matchMessage;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.NodeState.getStoredRecord;

import com.google.common.collect.Iterables;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.TransactionRequest;
import org.quorate.client.revival.RevivalPlan;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.ReviveReply.Result;
import org.quorate.protocol.wire.ReviveRequest.Step;
import org.quorate.testkit.simulation.PendingResult;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageRule;
import org.quorate.testkit.simulation.network.Partition;

/** The lost majority returns after the fences of a revival, which has two survivors. */
class OvertakenRevivalScenarioTest extends Scenario {
  private static final Predicate<Envelope> STAGE_REQUEST = matchMessage(Message::hasStageRequest);

  private List<SimulatedNode> lostOwners;
  private SimulatedNode newOwner;
  private SimulatedNode source;
  private SimulatedClient client;
  private SimulatedClient operator;
  private Partition partition;
  private PendingResult<Result> revival;

  @Test
  void refusesActivationIfOnlySourceReachesReturnedMajority() {
    MessageRule activation = startRevival(Step.ACTIVATE);
    // The source keeps its valid fence, so only its loss check finds the majority.
    dropMessages(STAGE_REQUEST.or(ELECTION));
    healPartitionExceptForNewOwner();
    assertCommitted(startCommit(client, createCheckedPut("ada")));

    activation.release();

    assertThat(revival.awaitResult()).isEqualTo(Result.OWNER_RUNNING);
    removeNetworkFaults();
    runSeconds(30);
    assertThat(addClient().readSnapshot(List.of(KEY))).containsEntry(KEY, createValue(2, "ada"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesActivationIfSourceHasCopiedFromLostChain(boolean dropsElection) {
    MessageRule verification = startRevival(Step.VERIFY);
    // Staging the source may take longer than the timeout of the held request.
    newOwner.startSleep();
    operator.startSleep();
    MessageRule staging = dropMessages(STAGE_REQUEST);
    MessageRule elections = dropMessages(ELECTION);
    long epoch = getRoute().getEpoch();
    commitOnLostChain();
    staging.remove();
    awaitCopyOnSource();
    if (!dropsElection) {
      elections.remove();
      waitUntil(() -> hasOnlyRolesAfter(source, epoch));
    }
    lostOwners.forEach(SimulatedNode::crash);

    newOwner.resume();
    operator.resume();
    verification.release();

    // A source that has rejoined does not suspect the crashed owners yet.
    assertThat(revival.awaitResult()).isIn(Result.OWNER_RUNNING, Result.HAS_QUORUM);
  }

  @Test
  void refusesActivationIfSourceKnowsLaterEpochOfLostChain() {
    MessageRule activation = startRevival(Step.ACTIVATE);
    // The source copies nothing, so its fence stays valid.
    dropMessages(STAGE_REQUEST.and(matchRecipients(source)));
    commitOnLostChain();
    waitUntil(() -> !cluster.getOwners(KEY).contains(source));
    runSeconds(2);
    lostOwners.forEach(SimulatedNode::crash);

    activation.release();

    assertThat(revival.awaitResult()).isEqualTo(Result.OWNER_RUNNING);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sourceAddsNoCommitOfLostChainToRevivedShard(boolean startsCopy) {
    MessageRule confirmation = startRevival(Step.CONFIRM);
    Partition isolation = cluster.isolatePeers(List.of(newOwner));
    MessageRule elections = dropMessages(ELECTION);
    MessageRule staging = dropMessages(STAGE_REQUEST);
    commitOnLostChain();
    if (startsCopy) {
      staging.remove();
      awaitCopyOnSource();
    }
    lostOwners.forEach(SimulatedNode::crash);
    isolation.heal();
    elections.remove();
    staging.remove();

    confirmation.release();
    finishRevival();
    assertCommitted(startCommit(createRevivedPut("revived")));
    cluster.addNode();
    runSeconds(60);

    assertThat(cluster.getOwners(KEY))
        .contains(source)
        .allMatch(owner -> getStoredRecord(owner, KEY).getValue().toStringUtf8().equals("revived"));
    assertThat(source.getArchivedRecords())
        .filteredOn(record -> record.getValue().toStringUtf8().equals("bob"))
        .hasSize(startsCopy ? 1 : 0);
  }

  @Test
  void sourceMergesNoRecordThatLostChainHasFolded() {
    MessageRule confirmation = startRevival(Step.CONFIRM);
    Partition isolation = cluster.isolatePeers(List.of(newOwner));
    MessageRule handoffs = dropMessages(ELECTION.or(STAGE_REQUEST));
    healPartitionExceptForNewOwner();
    MessageRule repairs =
        holdMessages(matchMessage(Message::hasRepair).and(matchRecipients(source)));
    assertCommitted(startCommit(client, createCheckedPut("20")));
    // Owners fold only updates that overlap.
    TransactionRequest credit =
        TransactionRequest.newBuilder().add(KEY, 1, 0, 100).add("new", 1, 0, 100).build();
    List.of(startCommit(client, credit), startCommit(client, credit), startCommit(client, credit))
        .forEach(call -> assertCommitted(call));
    awaitMatches(repairs, 1);
    repairs.release();
    runSeconds(1);
    lostOwners.forEach(SimulatedNode::crash);
    isolation.heal();
    handoffs.remove();

    confirmation.release();
    finishRevival();
    assertCommitted(startCommit(createRevivedPut("revived")));
    cluster.addNode();
    runSeconds(60);

    assertThat(cluster.getOwners(KEY))
        .contains(source)
        .extracting(owner -> getStoredRecord(owner, KEY).getValue().toStringUtf8())
        .containsOnly("revived");
    assertThat(getStoredRecord(source, "new").getVersion()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void survivorLeavesAfterAbandonedRevival(boolean hasRejoined) {
    MessageRule activation = startRevival(Step.ACTIVATE);
    dropMessages(STAGE_REQUEST.and(matchRecipients(source)).and(envelope -> !hasRejoined));
    partition.heal();
    activation.release();
    assertThat(revival.awaitResult()).isEqualTo(Result.OWNER_RUNNING);
    cluster.addNode();
    runSeconds(30);

    source.drain(/* leaving= */ true);

    waitUntil(() -> !source.isRunning());
    assertThat(addClient().readSnapshot(List.of(KEY))).containsEntry(KEY, createValue(1, "10"));
  }

  /** Isolates 3 of 5 owners, and returns the rule that holds the revival at {@code heldStep}. */
  private MessageRule startRevival(Step heldStep) {
    startCluster(5, createSettings().withoutInvariantChecks());
    lostOwners = cluster.getOwners(KEY).subList(2, 5);
    client = addClient();
    MessageRule elections = dropMessages(ELECTION);
    partition = cluster.isolatePeers(lostOwners);
    cluster.setBootstrapNodes(List.of(nodeA, nodeB));
    runSeconds(15);
    operator = cluster.addClient();
    RevivalPlan plan =
        Iterables.getOnlyElement(RevivalPlan.createPlans(operator.getNetworkStatus()));
    boolean isNodeAOwner =
        ShardRoute.decode(plan.configuration().getRoute())
            .owners()
            .contains(nodeA.getHost().getPeer());
    newOwner = isNodeAOwner ? nodeA : nodeB;
    source = isNodeAOwner ? nodeB : nodeA;
    MessageRule heldRequests = holdMessages(matchStep(heldStep));
    // A source that knew the revived route would redirect the clients of the lost chain.
    MessageRule revivedRoute =
        dropMessages(
            Messages.matchSenders(newOwner)
                .and(matchRecipients(source))
                .and(envelope -> ConflictScenario.isServing(newOwner)));
    revival = operator.startRevival(plan);
    awaitMatches(heldRequests, 1);
    revivedRoute.remove();
    elections.remove();
    return heldRequests;
  }

  /** Repeats the settlement, which the isolation of the new owner may have ended. */
  private void finishRevival() {
    revival.awaitResult();
    assertThat(cluster.addClient().startRecovery().awaitResult().failures()).isEmpty();
  }

  private void healPartitionExceptForNewOwner() {
    cluster.blockLinks(List.of(newOwner), lostOwners);
    cluster.blockLinks(lostOwners, List.of(newOwner));
    partition.heal();
  }

  /** Lets the lost owners return and commit versions 2 and 3. */
  private void commitOnLostChain() {
    healPartitionExceptForNewOwner();
    // A node applies a request that follows its outcome, also with a suspended role.
    MessageRule lateRequests = holdMessages(Messages.LOCK_REQUEST.and(matchRecipients(source)));
    assertCommitted(startCommit(client, createCheckedPut("ada")));
    assertCommitted(startCommit(client, createBlindPut("bob")));
    runSeconds(1);
    lateRequests.release();
    runSeconds(1);
  }

  private void awaitCopyOnSource() {
    waitUntil(() -> getStoredRecord(source, KEY).getVersion() == 3);
  }

  private static boolean hasOnlyRolesAfter(SimulatedNode node, long epoch) {
    return node.getStatus().getRolesList().stream()
        .allMatch(role -> role.getConfiguration().getRoute().getEpoch() > epoch);
  }

  private static Predicate<Envelope> matchStep(Step step) {
    return matchMessage(message -> message.getReviveRequest().getStep() == step);
  }
}
