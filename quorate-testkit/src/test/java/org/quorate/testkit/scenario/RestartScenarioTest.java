package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.ANNOUNCEMENT;
import static org.quorate.testkit.scenario.Messages.COMMIT_PROTOCOL;
import static org.quorate.testkit.scenario.Messages.DELTA_REPLY;
import static org.quorate.testkit.scenario.Messages.ELECTION;
import static org.quorate.testkit.scenario.Messages.FINAL_MERGE;
import static org.quorate.testkit.scenario.Messages.HEARTBEAT;
import static org.quorate.testkit.scenario.Messages.RANGE_REPLY;
import static org.quorate.testkit.scenario.Messages.READ_REPLY;
import static org.quorate.testkit.scenario.Messages.RECOVERY;
import static org.quorate.testkit.scenario.Messages.REGISTER_REPLY;
import static org.quorate.testkit.scenario.Messages.VOTES;
import static org.quorate.testkit.scenario.Messages.matchMessage;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;
import static org.quorate.testkit.scenario.NodeState.getCount;
import static org.quorate.testkit.scenario.NodeState.getPhase;
import static org.quorate.testkit.scenario.NodeState.getStoredRecord;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.Outcome;
import org.quorate.api.RefusalReason;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.disk.DiskImage;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageRule;

/** Restarts, power cuts, and disks that are old, empty, full or corrupt (R2 and R7). */
class RestartScenarioTest extends Scenario {
  /** What an owner comes back with. */
  enum OldDisk {
    RESTORED_FILES,
    ROLLED_BACK_DEVICE,
    IDENTITY_ONLY,
    SECOND_COPY
  }

  @Test
  void restartedOwnerDoesNotVoteWhileMajorityRuns() {
    startCluster(3);
    long epoch = getRoute().getEpoch();
    dropMessages(ELECTION);
    nodeA.restart();
    runSeconds(20);
    assertThat(getPhase(nodeA, epoch)).isEqualTo(RolePhase.ROLE_SUSPENDED);
    List<Envelope> answers =
        watchMessages(VOTES.or(READ_REPLY).or(REGISTER_REPLY).and(matchSenders(nodeA)));

    assertCommitted(startCommit(createBlindPut("9")));

    assertThat(answers).isEmpty();
    verifyRecord(2, "9");
  }

  @Test
  void outcomeIsFoundAfterEvictionAndAfterRestart() {
    startCluster(3);
    Call call = startCommit(createBlindPut("9"));
    assertCommitted(call);
    runSeconds(5);
    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.COMMITTED);

    cluster.getNodes().forEach(SimulatedNode::restart);
    cluster.waitUntilSettled();

    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.COMMITTED);
  }

  @Test
  void resumesOnlyAfterMajorityHasAnswered() {
    startCluster(3);
    long epoch = getRoute().getEpoch();
    cluster.getNodes().forEach(SimulatedNode::crash);
    nodeA.start();
    runSeconds(60);
    assertThat(getPhase(nodeA, epoch)).isEqualTo(RolePhase.ROLE_SUSPENDED);

    nodeB.start();

    awaitPhase(epoch, RolePhase.ROLE_ELECTING, nodeA);
    verifyRecord(1, "10");
  }

  @Test
  void resumesSealedRoleWhenSecondOwnerRestartsBeforeMerge() {
    startCluster(3);
    long epoch = getRoute().getEpoch();
    dropMessages(FINAL_MERGE);
    nodeA.restart();
    awaitPhase(epoch, RolePhase.ROLE_SEALED, nodeB, nodeC);
    runSeconds(1);
    assertThat(cluster.getOwners(KEY)).isEmpty();

    nodeB.restart();
    removeNetworkFaults();
    cluster.waitUntilSettled();

    assertThat(cluster.sumCounters()).containsKey("roles_resumed");
    assertCommitted(startCommit(createCheckedPut("9")));
    verifyRecord(2, "9");
  }

  /** The second restart comes before the first write, after it, and after the role resumed. */
  @ParameterizedTest
  @ValueSource(ints = {0, 10, 1_000, 5_000})
  void resumesAfterRestartingTwiceFollowingPowerCut(int firstUptimeMillis) {
    startCluster(3);
    assertCommitted(startCommit(createCheckedPut("9")));
    cluster.getNodes().forEach(SimulatedNode::crash);
    nodeA.start();
    nodeB.start();
    cluster.runFor(Duration.ofMillis(firstUptimeMillis));

    nodeA.restart();

    waitUntil(() -> cluster.getOwners(KEY).size() == 2);
    assertThat(cluster.sumCounters()).doesNotContainKey("rollbacks_witnessed");
    verifyRecord(2, "9");
  }

  @Test
  void detectsRollbackAfterCopyRaisedSequencePastWitnessedOne() {
    startCluster(3);
    MessageRule elections = dropMessages(ELECTION);
    DiskImage backup = nodeA.captureDisk();
    // Each of these records costs the copy one sync, and nodeA none before its rollback.
    MessageRule isolation = dropMessages(HEARTBEAT.negate().and(matchRecipients(nodeA)));
    for (int index = 0; index < 20; index++) {
      cluster.writeRecords(Map.of("item/" + index, "v".repeat(150_000)));
    }
    isolation.remove();
    dropMessages(COMMIT_PROTOCOL.and(matchRecipients(nodeC)).or(ANNOUNCEMENT).or(RECOVERY));
    assertCommitted(startCommit(createCheckedPut("9")));
    runSeconds(2);
    Predicate<Envelope> marks = HEARTBEAT.and(matchSenders(nodeA)).and(matchRecipients(nodeC));
    long witnessedSequence = getSequence(awaitMessage(marks));
    runSeconds(1);

    MessageRule witnesses =
        dropMessages(
            matchMessage(message -> message.getHeartbeat().getIsReply())
                .and(matchRecipients(nodeA)));
    nodeA.rollBackDisk(backup);
    nodeA.start();
    awaitMessage(marks.and(mark -> getSequence(mark) > witnessedSequence));
    nodeB.crash();
    witnesses.remove();
    elections.remove();
    runSeconds(20);

    assertThat(getCount(nodeA, "rollbacks_witnessed")).isPositive();
    assertUnreadable(cluster.addClient());
    nodeB.start();
    removeNetworkFaults();
    cluster.waitUntilSettled();
    verifyRecord(2, "9");
  }

  @Test
  void doesNotResumeEpochThatClientReportsAsOutlived() {
    startCluster(3);
    long epoch = getRoute().getEpoch();
    DiskImage backup = captureDiskAndAdvanceTwoEpochs(epoch);
    SimulatedClient client = addClient();
    assertCommitted(startCommit(client, createCheckedPut("9")));

    nodeB.crash();
    nodeA.rollBackDisk(backup);
    nodeA.start();
    nodeC.start();
    assertUnreadable(client);
    runSeconds(20);

    assertThat(getPhase(nodeA, epoch)).isEqualTo(RolePhase.ROLE_SUSPENDED);
    assertThat(getCount(nodeA, "resumptions_deferred")).isPositive();
    assertThat(getCount(nodeA, "rollbacks_witnessed")).isZero();
  }

  @Test
  void reportOfLaterEpochOutlastsItsSenderAndRestarts() {
    startCluster(3);
    long epoch = getRoute().getEpoch();
    DiskImage backup = captureDiskAndAdvanceTwoEpochs(epoch);
    SimulatedClient client = addClient();
    nodeB.crash();
    nodeA.rollBackDisk(backup);
    nodeA.start();
    nodeC.start();
    assertUnreadable(client);

    client.crash();
    nodeA.restart();
    nodeC.restart();
    runSeconds(600);

    assertUnreadable(cluster.addClient());
    assertThat(nodeA.getStatus().getWarningsList()).anyMatch(text -> text.contains("later epoch"));
    recoverShards();
    assertThat(cluster.readRecords(List.of(KEY))).containsEntry(KEY, "10");
  }

  @Test
  void resumesAdoptedStoreAlthoughClientReportsLaterEpoch() {
    startCluster(3);
    long epoch = getRoute().getEpoch();
    DiskImage backupOfB = nodeB.captureDisk();
    DiskImage backup = captureDiskAndAdvanceTwoEpochs(epoch);
    SimulatedClient client = addClient();
    client.readSnapshot(List.of(KEY));

    nodeB.restoreFiles(backupOfB);
    nodeA.restoreFiles(backup);
    dropMessages(ELECTION);
    for (SimulatedNode node : List.of(nodeA, nodeB, nodeC)) {
      node.adoptStore();
      node.start();
    }
    client.startSnapshot(List.of(KEY));
    runSeconds(20);

    assertThat(getPhase(nodeA, epoch)).isEqualTo(RolePhase.ROLE_ELECTING);
    assertThat(getPhase(nodeC, epoch)).isEqualTo(RolePhase.ROLE_ELECTING);
  }

  @ParameterizedTest
  @EnumSource(OldDisk.class)
  void neverServesOldValueFromOldDisk(OldDisk oldDisk) {
    startCluster(3);
    SimulatedClient client = addClient();
    MessageRule lag =
        dropMessages(
            ELECTION.or(
                COMMIT_PROTOCOL.or(RANGE_REPLY).or(DELTA_REPLY).and(matchRecipients(nodeC))));
    // Only a block-level rollback is left to a witness to detect.
    MessageRule marks =
        dropMessages(HEARTBEAT.and(envelope -> oldDisk != OldDisk.ROLLED_BACK_DEVICE));
    DiskImage backup = nodeA.captureDisk();
    SimulatedNode returning = oldDisk == OldDisk.SECOND_COPY ? cluster.cloneNode(nodeA) : nodeA;
    if (oldDisk == OldDisk.SECOND_COPY) {
      returning.crash();
    }
    assertCommitted(startCommit(client, createCheckedPut("9")));
    runSeconds(2);
    assertThat(getStoredRecord(nodeC, KEY).getVersion()).isOne();

    cluster.isolatePeers(oldDisk == OldDisk.SECOND_COPY ? List.of(nodeA, nodeB) : List.of(nodeB));
    switch (oldDisk) {
      case RESTORED_FILES, SECOND_COPY -> returning.restoreFiles(backup);
      case ROLLED_BACK_DEVICE -> returning.rollBackDisk(backup);
      case IDENTITY_ONLY -> returning.wipeDisk();
    }
    marks.remove();
    // A role that resumed would serve only after an election.
    lag.remove();
    for (int startCount = 0; startCount < 2; startCount++) {
      returning.restart();
      runSeconds(15);
      assertUnreadable(client);
      assertRefused(startCommit(client, createCheckedPut("stale")), RefusalReason.UNAVAILABLE);
    }

    removeNetworkFaults();
    cluster.waitUntilSettled();
    verifyRecord(2, "9");
  }

  @Test
  void keepsAcknowledgedCommitsThroughPowerCutUnderLoad() {
    startCluster(12, createSettings().withSyncLatency(Duration.ofMillis(20)));
    TransferLoad load = new TransferLoad(this, 16);
    load.startWriters(8);
    load.awaitCommits(3);
    waitUntil(() -> cluster.countLocks() > 0);

    cluster.getNodes().forEach(SimulatedNode::crash);
    runSeconds(5);
    cluster.getNodes().stream()
        .filter(node -> !List.of(nodeA, nodeB, nodeC).contains(node))
        .forEach(SimulatedNode::start);

    cluster.waitUntilSettled();
    load.awaitCommits(1);
    load.stopAndVerify();
  }

  @Test
  void acknowledgesNothingWhileMajorityOfDisksIsFull() {
    startCluster(3);
    nodeA.setDiskFull(true);
    assertCommitted(startCommit(createCheckedPut("9")));
    runSeconds(1);

    nodeB.setDiskFull(true);
    Call call = startCommit(createDecrement());
    assertRefused(call, RefusalReason.UNAVAILABLE);
    assertThat(nodeB.getStatus().getWarningsList()).anyMatch(warning -> warning.contains("disk"));

    nodeA.setDiskFull(false);
    nodeB.setDiskFull(false);
    cluster.waitUntilSettled();
    assertCommitted(startCommit(createDecrement()));
    verifyRecord(3, "8");
  }

  @Test
  void replacesCorruptStoreWithoutOperator() {
    startCluster(3);
    nodeA.crash();
    assertCommitted(startCommit(createCheckedPut("9")));

    nodeA.start();
    nodeA.corruptDiskWhen(() -> true);
    waitUntil(() -> getCount(nodeA, "simulated_corruption_detected") == 1);
    cluster.waitUntilSettled();

    assertThat(getStoredRecord(nodeA, KEY).getVersion()).isEqualTo(2);
    nodeB.crash();
    verifyRecord(2, "9");
  }

  /** Returns the disk of A in {@code epoch}, which A and B then leave while C is down. */
  private DiskImage captureDiskAndAdvanceTwoEpochs(long epoch) {
    nodeC.crash();
    DiskImage backup = nodeA.captureDisk();
    for (int handoffCount = 1; handoffCount <= 2; handoffCount++) {
      nodeB.restart();
      awaitPhase(epoch + handoffCount, RolePhase.ROLE_ACTIVE, nodeA, nodeB);
    }
    return backup;
  }

  private static long getSequence(Envelope heartbeat) {
    return heartbeat.message().getHeartbeat().getMark().getSequence();
  }
}
