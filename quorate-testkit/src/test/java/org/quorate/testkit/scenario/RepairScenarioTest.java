package org.quorate.testkit.scenario;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.COMMIT_PROTOCOL;
import static org.quorate.testkit.scenario.Messages.DELTA_REPLY;
import static org.quorate.testkit.scenario.Messages.RANGE_REPLY;
import static org.quorate.testkit.scenario.Messages.READ_REPLY;
import static org.quorate.testkit.scenario.Messages.VOTES;
import static org.quorate.testkit.scenario.Messages.matchMessage;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;
import static org.quorate.testkit.scenario.NodeState.getCount;
import static org.quorate.testkit.scenario.NodeState.getPhase;
import static org.quorate.testkit.scenario.NodeState.getStoredRecord;

import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.Outcome;
import org.quorate.api.TransactionId;
import org.quorate.node.state.NodeStore;
import org.quorate.node.state.OutcomeBlocks;
import org.quorate.node.state.RecordCodec;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageRule;
import org.quorate.testkit.simulation.network.SimulatedHost;

/** What a repair moves, rows lost to damage, and outcomes that fill in after an activation. */
class RepairScenarioTest extends Scenario {
  private static final String OTHER_KEY = "stock/saw";

  /** An old transaction that has committed. */
  private TransactionId oldId;

  @Test
  void restartMovesOnlyChangedRecords() {
    startCluster(3);
    installItems(20_000);
    nodeC.crash();
    assertCommitted(startCommit(createCheckedPut("9")));
    runSeconds(2);
    List<Envelope> messages = watchMessages(RANGE_REPLY.or(matchMessage(Message::hasRangeRequest)));

    restartThroughHandoff(nodeC);

    assertThat(getStoredRecord(nodeC, KEY).getVersion()).isEqualTo(2);
    assertThat(
            messages.stream()
                .flatMap(sent -> sent.message().getRangeReply().getRecordsList().stream()))
        .noneMatch(record -> record.getKey().startsWith(copyFromUtf8("item/")));
    assertThat(messages.stream().mapToInt(sent -> sent.message().getSerializedSize()).sum())
        .isLessThan(10_000);
    verifyRecord(2, "9");
  }

  @Test
  void firstCopyDoesNotWaitForPagesOfSlowSource() {
    startCluster(5);
    installItems(60_000);
    long epoch = getRoute().getEpoch();
    // Not every source gets a page, so the slow one is the first that sends records.
    AtomicReference<SimulatedHost> slowSource = new AtomicReference<>();
    MessageRule slowPages =
        holdMessages(
            RANGE_REPLY
                .and(matchMessage(message -> message.getRangeReply().getRecordsCount() > 0))
                .and(
                    page -> {
                      slowSource.compareAndSet(null, page.sender());
                      return page.sender().equals(slowSource.get());
                    }));
    SimulatedNode newOwner = cluster.addNode();

    nodeC.drain(/* leaving= */ false);

    awaitPhase(epoch + 1, RolePhase.ROLE_ACTIVE, newOwner);
    assertThat(slowPages.getMatchCount()).isPositive();
  }

  @Test
  void twoOwnersOfThreeRepairDifferentDamagedRecords() {
    startCluster(3);
    writeRecords(Map.of(OTHER_KEY, "4"));

    loseRecord(nodeA, KEY);
    loseRecord(nodeB, OTHER_KEY);
    cluster.waitUntilSettled();

    assertThat(getStoredRecord(nodeA, KEY).getVersion()).isOne();
    assertThat(getStoredRecord(nodeB, OTHER_KEY).getVersion()).isOne();
    verifyRecords(Map.of(KEY, createValue(1, "10"), OTHER_KEY, createValue(1, "4")));
  }

  @Test
  void damagedOwnerWaitsForTheOtherVoter() {
    commitWithoutNodeC();

    nodeB.crash();
    loseRecord(nodeA, KEY);
    removeNetworkFaults();
    runSeconds(30);

    assertUnreadable(cluster.addClient());
    assertThat(nodeA.getStatus().getWarningsList()).anyMatch(text -> text.contains("Damage"));
    nodeB.start();
    cluster.waitUntilSettled();
    verifyRecord(2, "9");
  }

  @Test
  void recordDamagedAtBothVotersIsNotReplacedByOlderVersion() {
    commitWithoutNodeC();

    loseRecord(nodeA, KEY);
    loseRecord(nodeB, KEY);
    removeNetworkFaults();
    runSeconds(30);

    assertUnreadable(cluster.addClient());
  }

  @Test
  void ownerThatHasLostLocksDoesNotResume() {
    startCluster(3);

    nodeB.crash();
    nodeA.loseStoredKey(RecordCodec.createLockKey(1, copyFromUtf8(KEY)));
    nodeA.start();
    runSeconds(30);

    assertUnreadable(cluster.addClient());
    nodeB.start();
    cluster.waitUntilSettled();
    verifyRecord(1, "10");
  }

  @Test
  void newOwnerServesRecordsButNoOldIdBeforeItsBackfill() {
    SimulatedNode newOwner = replaceNodeCWithoutBackfill();
    nodeB.crash();

    assertCommitted(startCommit(createCheckedPut("9")));
    runSeconds(2);
    List<Envelope> answers = watchMessages(READ_REPLY.or(VOTES).and(matchSenders(newOwner)));
    assertThat(resolveOutcome(oldId)).isIn(Outcome.COMMITTED, Outcome.UNKNOWN);
    // A vote follows a sync, so it would be sent after another owner has answered the call.
    runSeconds(2);
    String receiptKey = getReceiptKey(oldId).toString(ISO_8859_1);
    assertThat(answers)
        .noneMatch(
            answer -> answer.message().toByteString().toString(ISO_8859_1).contains(receiptKey));

    removeNetworkFaults();
    waitUntil(() -> getCount(newOwner, "outcome_backfills") == 1);
    assertThat(
            newOwner.getStorage().getVisibleEntries().keySet().stream()
                .filter(NodeStore.Table.OUTCOMES::containsKey)
                .count())
        .isEqualTo(10_002);
    assertThat(resolveOutcome(oldId)).isEqualTo(Outcome.COMMITTED);
  }

  @Test
  void shardIsAtTargetOnlyAfterBackfill() {
    SimulatedNode newOwner = replaceNodeCWithoutBackfill();
    runSeconds(10);

    assertThat(addClient().getNetworkStatus().isAtTarget()).isFalse();

    removeNetworkFaults();
    waitUntil(() -> getCount(newOwner, "outcome_backfills") == 1);
    assertThat(addClient().getNetworkStatus().isAtTarget()).isTrue();
  }

  @Test
  void predecessorKeepsOldOutcomesUntilMajorityHasThem() {
    startAgedCluster();
    long epoch = getRoute().getEpoch();
    dropMessages(Messages.FINAL_MERGE.and(matchSenders(nodeB)));
    SimulatedNode newOwner = addOwnerWithoutBackfill();
    runSeconds(30);

    assertThat(getPhase(nodeB, epoch + 1)).isEqualTo(RolePhase.ROLE_JOINING);
    assertThat(getPhase(nodeB, epoch)).isEqualTo(RolePhase.ROLE_SEALED);
    nodeA.crash();
    removeNetworkFaults();
    waitUntil(() -> getCount(newOwner, "outcome_backfills") == 1);
    assertThat(resolveOutcome(oldId)).isEqualTo(Outcome.COMMITTED);
  }

  @Test
  void ownerWithoutOldOutcomesChoosesNoSuccessor() {
    SimulatedNode newOwner = replaceNodeCWithoutBackfill();
    List<Envelope> replies =
        watchMessages(matchSenders(newOwner).and(matchMessage(Message::hasSuccessorReply)));
    long epoch = getRoute().getEpoch();

    cluster.addNode();
    nodeB.drain(/* leaving= */ false);
    awaitPhase(epoch + 1, RolePhase.ROLE_ACTIVE, nodeA);

    assertThat(replies).isEmpty();
  }

  @Test
  void ownerWithoutOldOutcomesIsSourceOfRecordsOnly() {
    SimulatedNode substitute = replaceNodeCWithoutBackfill();
    long epoch = getRoute().getEpoch();
    dropMessages(
        DELTA_REPLY
            .and(matchSenders(nodeB))
            .and(sent -> getPhase(nodeB, epoch) == RolePhase.ROLE_SEALED));
    // The handoff may ask either owner to copy the old outcomes, and the substitute receives none.
    dropMessages(
        matchMessage(message -> message.getStageRequest().getRequiresOutcomes())
            .and(matchRecipients(substitute)));
    SimulatedNode newOwner = cluster.addNode();

    nodeB.drain(/* leaving= */ false);

    awaitPhase(epoch + 1, RolePhase.ROLE_ACTIVE, nodeA, substitute, newOwner);
    assertCommitted(startCommit(createCheckedPut("9")));
    assertThat(resolveOutcome(oldId)).isEqualTo(Outcome.UNKNOWN);
    removeNetworkFaults();
    runSeconds(90);
    assertThat(resolveOutcome(oldId)).isEqualTo(Outcome.COMMITTED);
  }

  @Test
  void substituteJoinsLaterEpochsWithoutOldOutcomes() {
    startAgedCluster(7);
    SimulatedNode substitute = replaceCrashedNodeA();
    long epoch = getRoute().getEpoch();

    nodeB.restart();

    awaitPhase(epoch + 1, RolePhase.ROLE_ACTIVE, nodeB, substitute);
    assertThat(getCount(substitute, "records_copied")).isLessThan(10);
    runSeconds(130);
    assertThat(getCount(substitute, "records_copied")).isGreaterThan(10_000);
    assertThat(getCount(substitute, "outcome_backfills")).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void substituteCopiesOldOutcomesOnlyIfOutageLasts(boolean isPermanent) {
    startCluster(7);
    oldId = installOldOutcomes(80_000);
    SimulatedNode substitute = replaceCrashedNodeA();
    runSeconds(45);
    assertThat(getCount(substitute, "records_copied")).isLessThan(10);

    if (!isPermanent) {
      nodeA.start();
      substitute.drain(/* leaving= */ false);
    }
    runSeconds(120);

    assertThat(getCount(substitute, "outcome_backfills")).isEqualTo(isPermanent ? 1 : 0);
    assertThat(getCount(nodeA, "records_copied")).isLessThan(10);
    assertThat(resolveOutcome(oldId)).isEqualTo(Outcome.COMMITTED);
  }

  @Test
  void restartedOwnerResumesIfRunningMajorityLacksOldOutcomes() {
    replaceNodeCWithoutBackfill();
    long epoch = getRoute().getEpoch();

    nodeB.restart();

    waitUntil(
        () ->
            getCount(nodeB, "roles_resumed") > 0
                && getPhase(nodeB, epoch) == RolePhase.ROLE_ELECTING);
    assertThat(resolveOutcome(oldId)).isEqualTo(Outcome.COMMITTED);
  }

  @Test
  void ownerResumesWithoutCopyingItsDeferredOutcomes() {
    SimulatedNode newOwner = replaceNodeCWithoutBackfill();
    long epoch = getRoute().getEpoch();
    dropMessages(Messages.ELECTION);

    cluster.getRunningNodes().forEach(SimulatedNode::restart);

    awaitPhase(epoch, RolePhase.ROLE_ELECTING, newOwner);
  }

  @Test
  void restartedOwnerRejoinsBeforeSlowMove() {
    startCluster(3);
    List<SimulatedNode> slowNodes = cluster.addNodes(2);
    dropMessages(RANGE_REPLY.and(matchRecipients(slowNodes)));
    runSeconds(20);
    long epoch = getRoute().getEpoch();

    nodeB.restart();

    awaitPhase(epoch + 1, RolePhase.ROLE_ACTIVE, nodeB);
  }

  private SimulatedNode replaceCrashedNodeA() {
    nodeA.crash();
    runSeconds(15);
    SimulatedNode substitute = cluster.addNode();
    waitUntil(() -> cluster.getOwners(KEY).contains(substitute));
    return substitute;
  }

  private void installItems(int count) {
    installRecords(
        IntStream.range(0, count)
            .mapToObj(
                index ->
                    Record.newBuilder()
                        .setKey(copyFromUtf8("item/" + index))
                        .setVersion(1)
                        .setValue(copyFromUtf8("free"))
                        .build())
            .toList());
  }

  private void commitWithoutNodeC() {
    startCluster(3);
    dropMessages(COMMIT_PROTOCOL.or(RANGE_REPLY).or(DELTA_REPLY).and(matchRecipients(nodeC)));
    assertCommitted(startCommit(createCheckedPut("9")));
    runSeconds(5);
    assertThat(getStoredRecord(nodeC, KEY).getVersion()).isOne();
  }

  private static void loseRecord(SimulatedNode node, String key) {
    node.loseStoredKey(RecordCodec.createStorageKey(copyFromUtf8(key)));
    node.start();
  }

  private SimulatedNode replaceNodeCWithoutBackfill() {
    startAgedCluster();
    SimulatedNode newOwner = addOwnerWithoutBackfill();
    waitUntil(() -> !nodeC.isRunning());
    return newOwner;
  }

  private SimulatedNode addOwnerWithoutBackfill() {
    long epoch = getRoute().getEpoch();
    SimulatedNode newOwner = cluster.addNode();
    int oldPeriod = RecordCodec.getPeriod(getReceiptKey(oldId));
    dropMessages(
        matchRecipients(newOwner)
            .and(
                matchMessage(
                    message ->
                        message.getRangeReply().getOutcomeBlocksList().stream()
                            .anyMatch(
                                block ->
                                    OutcomeBlocks.decodeBlock(block).get(0).getPeriod()
                                        == oldPeriod))));
    nodeC.drain(/* leaving= */ false);
    awaitPhase(epoch + 1, RolePhase.ROLE_ACTIVE, nodeA, newOwner);
    return newOwner;
  }

  private void startAgedCluster() {
    startAgedCluster(3);
  }

  /** Starts nodes whose owners have 10,000 outcomes that are a day old. */
  private void startAgedCluster(int nodeCount) {
    startCluster(nodeCount);
    oldId = installOldOutcomes(10_000);
  }
}
