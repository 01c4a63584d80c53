package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.COMMIT_PROTOCOL;
import static org.quorate.testkit.scenario.Messages.ELECTION;
import static org.quorate.testkit.scenario.Messages.LOCK_REQUEST;
import static org.quorate.testkit.scenario.Messages.RANGE_REPLY;
import static org.quorate.testkit.scenario.Messages.READ_REPLY;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;
import static org.quorate.testkit.scenario.NodeState.getCount;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.api.TransactionResult;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.testing.KnownBugError;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.disk.DiskImage;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageRule;
import org.quorate.testkit.simulation.network.Partition;

/** What a restarted owner needs in order to resume its role (R7). */
class ResumptionScenarioTest extends Scenario {
  @Test
  void resumesAfterThreeHundredStartsWithoutMajority() {
    startCluster(3);
    cluster.getNodes().forEach(SimulatedNode::crash);
    for (int startCount = 0; startCount < 300; startCount++) {
      nodeA.restart();
      cluster.runFor(Duration.ofMillis(100));
    }

    nodeB.start();

    waitUntil(() -> cluster.getOwners(KEY).size() == 2);
    verifyRecord(1, "10");
  }

  /** C has witnessed a start of A that the lineage has evicted since. */
  @Test
  void resumesAfterEvictionOfWitnessedStart() {
    startCluster(3);
    long epoch = getRoute().getEpoch();
    dropMessages(ELECTION);
    cluster.getNodes().forEach(SimulatedNode::restart);
    awaitPhase(epoch, RolePhase.ROLE_ELECTING, nodeA);
    runSeconds(5);
    nodeC.restart();
    runSeconds(1);
    cluster.getNodes().forEach(SimulatedNode::crash);
    for (int startCount = 0; startCount < 300; startCount++) {
      nodeA.restart();
      cluster.runFor(Duration.ofMillis(100));
    }

    nodeC.start();

    awaitPhase(epoch, RolePhase.ROLE_ELECTING, nodeA, nodeC);
    assertThat(getCount(nodeA, "rollbacks_witnessed")).isZero();
    verifyRecord(1, "10");
  }

  @ParameterizedTest
  @CsvSource({"40, 8000", "3, 262144"})
  void currentOwnersDownloadNoObsoleteValue(int recordCount, int valueBytes) {
    startCluster(3);
    long epoch = getRoute().getEpoch();
    dropMessages(ELECTION);
    for (String letter : List.of("a", "b")) {
      for (int index = 0; index < recordCount; index++) {
        cluster.writeRecords(Map.of("item/" + index, letter.repeat(valueBytes)));
      }
      runSeconds(5);
      nodeC.crash();
    }
    List<Envelope> pages = watchMessages(RANGE_REPLY.and(matchSenders(nodeC)));

    cluster.getNodes().forEach(SimulatedNode::restart);
    awaitPhase(epoch, RolePhase.ROLE_ELECTING, nodeA, nodeB);

    assertThat(pages)
        .isNotEmpty()
        .allMatch(page -> page.message().getRangeReply().getRecordsCount() == 0);
    verifyRecord(1, "10");
  }

  /** C is slow to answer, and merges the current values while A and B merge from it. */
  @Test
  void staleOwnerDoesNotSendBackValuesThatItMerges() {
    startCluster(3);
    long epoch = getRoute().getEpoch();
    dropMessages(ELECTION);
    nodeC.crash();
    writeRecords(Map.of("photo", "b".repeat(8_000)));
    MessageRule delay =
        holdMessages(
            RANGE_REPLY
                .and(matchSenders(nodeC))
                .and(Messages.matchMessage(message -> message.getRangeReply().hasCursor())));
    List<Envelope> deltas = watchMessages(Messages.DELTA_REPLY.and(matchSenders(nodeC)));

    cluster.getNodes().forEach(SimulatedNode::restart);
    waitUntil(() -> NodeState.getStoredRecord(nodeC, "photo").getVersion() == 1);
    delay.release();
    awaitPhase(epoch, RolePhase.ROLE_ELECTING, nodeA, nodeB);

    assertThat(deltas)
        .isNotEmpty()
        .allMatch(delta -> delta.message().getDeltaReply().getRowsCount() == 0);
    verifyRecord(1, "10");
  }

  /** A and C see what they would if B had failed before the commit, and no disk were restored. */
  @Test
  @ExpectedToFail(value = "unwitnessed-rollback", withExceptions = KnownBugError.class)
  void commitSurvivesRollbackOfOneVoterWhileOtherIsDown() {
    startCluster(3, createSettings().withoutInvariantChecks());
    SimulatedClient client = addClient();
    runSeconds(30);
    nodeC.crash();
    DiskImage image = nodeA.captureDisk();
    assertCommitted(startCommit(client, createCheckedPut("ada")));
    nodeB.crash();
    nodeA.rollBackDisk(image);

    nodeA.start();
    nodeC.start();
    runSeconds(20);

    KnownBugError.throwIf(startCommit(createCheckedPut("bob")).awaitResult().isCommitted());
  }

  /**
   * A grants a lock and then loses that grant in a rollback. B, which keeps running, grants it only
   * after A has merged from it and has committed a rival with C.
   */
  @Test
  void voteFromBeforeRollbackFormsNoQuorumWithLaterOne() {
    startCluster(3, createSettings().withoutInvariantChecks());
    long epoch = getRoute().getEpoch();
    SimulatedClient client = addClient();
    SimulatedClient rivalClient = addClient();
    MessageRule elections = dropMessages(ELECTION);
    runSeconds(30);
    DiskImage image = nodeA.captureDisk();
    MessageRule delay = dropMessages(matchSenders(client).and(matchRecipients(nodeB, nodeC)));
    dropMessages(
        COMMIT_PROTOCOL
            .or(READ_REPLY)
            .or(RANGE_REPLY)
            .or(Messages.DELTA_REPLY)
            .and(matchSenders(client).negate())
            .and(matchRecipients(nodeB)));
    dropMessages(Messages.RECOVERY);
    MessageRule marks = dropMessages(Messages.HEARTBEAT.and(matchSenders(nodeA)));
    Call call = startCommit(client, createCheckedPut("ada"));
    awaitMessage(Messages.VOTES.and(matchSenders(nodeA)).and(matchRecipients(client)));
    cluster.runFor(Duration.ofMillis(100));
    dropMessages(LOCK_REQUEST.and(matchSenders(client)).and(matchRecipients(nodeA, nodeC)));
    nodeA.rollBackDisk(image);
    marks.remove();
    nodeA.start();
    nodeC.restart();
    awaitPhase(epoch, RolePhase.ROLE_ELECTING, nodeA, nodeC);
    Partition partition = cluster.isolatePeers(List.of(nodeB, client));
    elections.remove();
    assertCommitted(startCommit(rivalClient, createCheckedPut("bob")));

    delay.remove();
    awaitMessage(Messages.VOTES.and(matchSenders(nodeB)).and(matchRecipients(client)));
    cluster.runFor(Duration.ofMillis(100));
    partition.heal();

    assertThat(call.awaitResult()).isNotInstanceOf(TransactionResult.Committed.class);
    verifyRecord(2, "bob");
  }
}
