package org.quorate.testkit.simulation.swarm;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Range;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.runtime.Counters;
import org.quorate.protocol.wire.Message;
import org.quorate.testkit.simulation.ClusterSettings;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.disk.DiskImage;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageRule;
import org.quorate.testkit.simulation.runtime.SimulationFailure;
import org.quorate.testkit.simulation.swarm.RollbackObserver.Rollback;

/** A known issue explains only what depends on the answers that it discards. */
class KnownIssuesTest {
  private static final String KEY = "key";
  private static final String OTHER_KEY = "other";
  private static final Duration RESUMPTION_TIME = Duration.ofSeconds(20);
  private static final Duration LONG_WAIT = Duration.ofSeconds(60);

  private final SimulatedCluster cluster =
      SimulatedCluster.startNodes(3, ClusterSettings.createDefault(1).withoutInvariantChecks());
  private final SimulatedNode nodeA = cluster.getNodes().get(0);
  private final SimulatedNode nodeB = cluster.getNodes().get(1);
  private final SimulatedNode nodeC = cluster.getNodes().get(2);
  private final RollbackObserver rollbacks = new RollbackObserver(cluster);
  private final LockGrantObserver lockGrants = new LockGrantObserver(cluster.getQueue(), rollbacks);
  private final Counters counters = new Counters();

  @BeforeEach
  void writeFirstVersions() {
    cluster.getNetwork().addObserver(rollbacks);
    cluster.getNetwork().addObserver(lockGrants);
    cluster.setBootstrapNodes(List.of(nodeA, nodeB, nodeC));
    cluster.writeRecords(Map.of(KEY, "first", OTHER_KEY, "first"));
    cluster.runFor(LONG_WAIT);
  }

  @Test
  void attributesCommitAndReadOfFork() {
    SimulatedClient forkClient = startFork(/* recordsTrigger= */ true);
    commitPut(forkClient, "fork");
    forkClient.readSnapshot(List.of(KEY));
    stopFork();

    assertAttribution(KnownIssues.FORK);
  }

  @Test
  void attributesExportOfFork() {
    startFork(/* recordsTrigger= */ true).startExport(List.of(KEY), () -> 0).awaitResult();
    stopFork();

    assertAttribution(KnownIssues.FORK);
  }

  @Test
  void attributesExpiryOfUnannouncedCommit() {
    expireCommit(announcement -> {});

    assertAttribution(KnownIssues.EXPIRED_COMMIT);
  }

  /** Only the observer sees the announcements, as if the revival had ignored them. */
  @Test
  void rejectsExpiryOfAnnouncedCommit() {
    expireCommit(rollbacks::observeDelivery);

    assertRejection("history_");
  }

  @Test
  void rejectsForkWithoutTrigger() {
    commitPut(startFork(/* recordsTrigger= */ false), "fork");
    stopFork();

    assertRejection("history_lost_update");
  }

  @Test
  void rejectsStaleReadOfForksClientAfterFork() {
    SimulatedClient forkClient = startFork(/* recordsTrigger= */ true);
    commitPut(forkClient, "fork");
    stopFork();

    recordSnapshot(forkClient, Map.of(KEY, createValue(1, "first")));

    assertRejection("history_stale_read");
  }

  @Test
  void rejectsStaleReadOfOtherClientDuringFork() {
    SimulatedClient forkClient = startFork(/* recordsTrigger= */ true);
    long startMicros = cluster.getQueue().getMicros();
    commitPut(forkClient, "fork");
    cluster
        .getRecorder()
        .recordSnapshot(
            cluster.addClient().getHost().getIndex(),
            startMicros,
            Map.of(KEY, createValue(1, "first")));
    stopFork();

    assertRejection("history_stale_read");
  }

  @Test
  void rejectsHalfOfForksTransactionOnChosenChain() {
    SimulatedClient forkClient = startFork(/* recordsTrigger= */ true);
    TransactionRequest request =
        TransactionRequest.newBuilder()
            .expect(KEY, 1)
            .put(KEY, "fork")
            .expect(OTHER_KEY, 1)
            .put(OTHER_KEY, "fork")
            .build();
    assertThat(forkClient.commit(request).isCommitted()).isTrue();
    stopFork();

    recordSnapshot(
        cluster.addClient(),
        Map.of(KEY, createValue(2, "chosen"), OTHER_KEY, createValue(2, "fork")));

    assertRejection("history_");
  }

  @Test
  void rejectsForkThatServesInPlaceOfNetwork() {
    startFork(/* recordsTrigger= */ true);
    SimulatedClient client = cluster.addClient();
    assertThat(
            client
                .commit(TransactionRequest.newBuilder().put(OTHER_KEY, "chosen").build())
                .isCommitted())
        .isTrue();
    rollbacks.checkServingRoutes();

    cluster.getNodes().stream().skip(2).forEach(SimulatedNode::crash);

    assertThat(rollbacks.listForkedAnswers())
        .noneMatch(answer -> answer.recipientKey().equals(client.getHost().getPublicKey()));
    assertThatThrownBy(rollbacks::checkServingRoutes)
        .hasMessageStartingWith("fork_replaced_network");
  }

  @Test
  void attributesCommitThatRollbackHasErased() {
    eraseCommit();

    assertAttribution(KnownIssues.UNWITNESSED_ROLLBACK);
  }

  @Test
  void rejectsLossOfCommitAfterRollback() {
    eraseCommit();

    recordSnapshot(cluster.addClient(), Map.of(KEY, createValue(1, "first")));

    assertRejection("history_stale_read");
  }

  @Test
  void attributesMissingOutcomeOfIdThatOnlyForkHasLocked() {
    SimulatedClient forkClient = startFork(/* recordsTrigger= */ true);
    startMonitor();
    dropAborts();
    ByteString id = leaveOrphan(forkClient);
    assertThat(KnownIssues.findCountedViolation(counters)).isNull();
    stopFork();

    assertThat(KnownIssues.findCountedViolation(counters))
        .hasMessageStartingWith("settlement_forked");
    assertThat(counters.getCounts()).containsExactly(Map.entry("settlement_forked", 1L));
    assertThat(lockGrants.getAcknowledgedIds(cluster.getRunningNodes()).get(id))
        .isNotEmpty()
        .matches(grants -> rollbacks.areAllForked(List.copyOf(grants)));
  }

  @Test
  void requiresOutcomeOfIdThatChosenChainHasLockedDuringFork() {
    startFork(/* recordsTrigger= */ true);
    startMonitor();
    dropAborts();
    ByteString id = leaveOrphan(cluster.addClient());

    assertThatThrownBy(
            () -> {
              stopFork();
              cluster.runFor(LONG_WAIT);
            })
        .hasMessageStartingWith("late_settlement");
    assertThat(
            rollbacks.areAllForked(
                lockGrants.getAcknowledgedIds(cluster.getRunningNodes()).get(id)))
        .isFalse();
  }

  @Test
  void countsFromLockOfChosenChainIfForkHasLockedIdBefore() {
    SimulatedClient forkClient = startFork(/* recordsTrigger= */ true);
    dropAborts();
    ByteString id = leaveOrphan(forkClient);
    stopFork();
    assertThat(lockGrants.findChosenLockMillis(id)).isEqualTo(Long.MAX_VALUE);
    long startMillis = cluster.getQueue().getMillis();

    leaveOrphan(cluster.addClient(), TransactionId.fromByteArray(id.toByteArray()));

    assertThat(lockGrants.findChosenLockMillis(id))
        .isBetween(startMillis, cluster.getQueue().getMillis());
  }

  /** Commits version 2 with 7 owners, and returns a client of A and B, which have version 1. */
  private SimulatedClient startFork(boolean recordsTrigger) {
    long captureMicros = cluster.getQueue().getMicros();
    DiskImage imageA = nodeA.captureDisk();
    DiskImage imageB = nodeB.captureDisk();
    cluster.addNodes(4);
    cluster.waitUntilSettled();
    commitPut(cluster.addClient(), "chosen");
    nodeA.rollBackDisk(imageA);
    nodeB.rollBackDisk(imageB);
    if (recordsTrigger) {
      recordTrigger(captureMicros);
    }
    SimulatedClient forkClient = cluster.addClient();
    cluster.isolatePeers(List.of(nodeA, nodeB, forkClient));
    nodeA.start();
    nodeB.start();
    cluster.runFor(RESUMPTION_TIME);
    return forkClient;
  }

  private void stopFork() {
    cluster.getNetwork().healPartitions();
    cluster.runFor(LONG_WAIT);
    cluster.waitUntilSettled();
  }

  /** A and B commit version 2. B fails, A is rolled back, and A and C commit a rival. */
  private void eraseCommit() {
    nodeC.crash();
    long captureMicros = cluster.getQueue().getMicros();
    DiskImage image = nodeA.captureDisk();
    commitPut(cluster.addClient(), "erased");
    nodeB.crash();
    nodeA.rollBackDisk(image);
    recordTrigger(captureMicros);
    nodeA.start();
    nodeC.start();
    cluster.runFor(RESUMPTION_TIME);
    commitPut(cluster.addClient(), "rival");
  }

  private void recordTrigger(long captureMicros) {
    rollbacks.recordTrigger(
        new Rollback(nodeA.getHost(), Range.closed(captureMicros, cluster.getQueue().getMicros())));
  }

  /** Moves all stores after a staged commit, of which no node has seen a proof or an outcome. */
  private void expireCommit(Consumer<Envelope> announcementObserver) {
    MessageRule evidence =
        cluster.dropMessages(
            envelope -> {
              Message message = envelope.message();
              if (message.hasOutcomeAnnouncement()) {
                announcementObserver.accept(envelope);
              }
              return message.hasOutcomeAnnouncement()
                  || message.hasOutcomeRequest()
                  || (!envelope.sender().isOutboundOnly()
                      && !envelope.recipient().isOutboundOnly());
            });
    SimulatedClient client = cluster.addClient();
    TransactionId id = client.createTransactionId();
    TransactionRequest request = TransactionRequest.newBuilder().put(KEY, "second").build();
    assertThat(client.startCommit(id, request).awaitResult().isCommitted()).isTrue();
    cluster.runFor(Duration.ofMillis(100));
    client.crash();
    cluster.getNodes().forEach(node -> node.restoreFiles(node.captureDisk()));
    evidence.remove();
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(RESUMPTION_TIME);
    assertThat(cluster.addClient().startRecovery().awaitResult().failures()).isEmpty();
    assertThat(cluster.readRecords(List.of(KEY))).containsEntry(KEY, "first");
  }

  private void startMonitor() {
    ClusterHealth health = new ClusterHealth(cluster);
    QuorumMonitor quorums = new QuorumMonitor(cluster, health, new LossBudget(cluster, health));
    new SettlementMonitor(cluster, quorums, lockGrants, counters).start();
  }

  private void dropAborts() {
    cluster.dropMessages(envelope -> envelope.message().getLockRequest().getAbortsTransaction());
  }

  private ByteString leaveOrphan(SimulatedClient client) {
    client.createTransactionId();
    return leaveOrphan(client, client.createPortableTransactionId());
  }

  private ByteString leaveOrphan(SimulatedClient client, TransactionId id) {
    client.startTransaction(
        id, context -> context.read(List.of(KEY), records -> client.crashAfterTask(), () -> {}));
    cluster.waitUntil(() -> !client.isRunning(), LONG_WAIT);
    return ByteString.copyFrom(id.toByteArray());
  }

  /** Records a snapshot that the cluster has not returned. */
  private void recordSnapshot(SimulatedClient client, Map<String, VersionedValue> records) {
    cluster.runFor(Duration.ofSeconds(1));
    cluster
        .getRecorder()
        .recordSnapshot(client.getHost().getIndex(), cluster.getQueue().getMicros(), records);
  }

  private void assertAttribution(String expectedIssue) {
    assertThatThrownBy(cluster::checkHistory).isInstanceOf(SimulationFailure.class);
    assertThat(KnownIssues.attributeViolations(cluster, rollbacks)).isEqualTo(expectedIssue);
  }

  private void assertRejection(String expectedKindPrefix) {
    assertThatThrownBy(() -> KnownIssues.attributeViolations(cluster, rollbacks))
        .isInstanceOf(SimulationFailure.class)
        .hasMessageStartingWith(expectedKindPrefix);
  }

  private static void commitPut(SimulatedClient client, String value) {
    TransactionRequest request =
        TransactionRequest.newBuilder().expect(KEY, 1).put(KEY, value).build();
    assertThat(client.commit(request).isCommitted()).isTrue();
  }

  private static VersionedValue createValue(long version, String value) {
    return new VersionedValue(version, value.getBytes(UTF_8));
  }
}
