package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.DELTA_REPLY;
import static org.quorate.testkit.scenario.Messages.ELECTION;
import static org.quorate.testkit.scenario.Messages.matchMessage;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;
import static org.quorate.testkit.scenario.NodeState.getPhase;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.api.TransactionRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.testing.KnownBugError;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.disk.DiskImage;
import org.quorate.testkit.simulation.network.DatagramSettings;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.LinkModel;
import org.quorate.testkit.simulation.network.MessageRule;

/** All owners restart, and A and B have to merge from C, whose link may be slow (R7). */
class SlowOwnerResumptionScenarioTest extends Scenario {
  private static final String LARGE_VALUE = "v".repeat(20_000);

  /** C has a lock whose write the others either have as a lock too, or have applied. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ownersDownloadNoValueThatTheyHave(boolean isApplied) {
    startCluster(3);
    long epoch = getRoute().getEpoch();
    MessageRule proposals = holdMessages(Messages.REGISTER_REQUEST);
    Call call = startCommit(createCheckedPut(LARGE_VALUE));
    awaitLocks(KEY, 1, nodeA, nodeB, nodeC);
    cluster.runFor(Duration.ofMillis(100));
    nodeC.crash();
    if (isApplied) {
      proposals.release();
      assertCommitted(call);
      awaitLocks(KEY, 0, nodeA, nodeB);
    }
    call.client().crash();
    cluster.getNodes().forEach(SimulatedNode::crash);
    removeNetworkFaults();
    runSeconds(1);
    dropMessages(ELECTION);
    // C keeps its lock while it can ask nothing.
    dropMessages(
        matchSenders(nodeC)
            .and(DELTA_REPLY.or(Messages.RANGE_REPLY).or(Messages.HEARTBEAT).negate()));
    List<Envelope> pages = watchMessages(DELTA_REPLY.and(matchSenders(nodeC)));

    cluster.getNodes().forEach(SimulatedNode::start);
    awaitPhase(epoch, RolePhase.ROLE_ELECTING, nodeA, nodeB);

    assertThat(pages)
        .allMatch(page -> page.message().getSerializedSize() < LARGE_VALUE.length())
        .anyMatch(page -> page.message().getDeltaReply().getOutlinesCount() > 0);
    removeNetworkFaults();
    verifyRecord(isApplied ? 2 : 1, isApplied ? LARGE_VALUE : "10");
  }

  /** Outcomes are not delivered, so all three keep the lock until the final merge. */
  @Test
  void handoffAfterResumptionDownloadsNoValueThatOwnersHave() {
    startCluster(3);
    long epoch = getRoute().getEpoch();
    dropMessages(Messages.REGISTER_REQUEST);
    Call call = startCommit(createCheckedPut(LARGE_VALUE));
    awaitLocks(KEY, 1, nodeA, nodeB, nodeC);
    cluster.runFor(Duration.ofMillis(100));
    call.client().crash();
    List<Envelope> pages = watchMessages(DELTA_REPLY);

    cluster.getNodes().forEach(SimulatedNode::restart);
    awaitPhase(epoch + 1, RolePhase.ROLE_ACTIVE, nodeA, nodeB, nodeC);

    assertThat(pages).allMatch(page -> page.message().getSerializedSize() < LARGE_VALUE.length());
    awaitLocks(KEY, 1, nodeA, nodeB, nodeC);
  }

  /** A request's digests cover only the first page, so the other pages need outlines. */
  @Test
  void handoffAfterResumptionDownloadsNoKnownValueOnLaterPages() {
    startCluster(3);
    long epoch = getRoute().getEpoch();
    SimulatedClient client = addClient();
    dropMessages(Messages.REGISTER_REQUEST.or(Messages.RECOVERY));
    String value = "v".repeat(100_000);
    List<String> keys = IntStream.range(0, 20).mapToObj(index -> "photo/" + index).toList();
    keys.forEach(
        key -> startCommit(client, TransactionRequest.newBuilder().put(key, value).build()));
    keys.forEach(key -> awaitLocks(key, 1, nodeA, nodeB, nodeC));
    runSeconds(2);
    client.crash();
    List<Envelope> pages = watchMessages(DELTA_REPLY);

    cluster.getNodes().forEach(SimulatedNode::restart);
    awaitPhase(epoch + 1, RolePhase.ROLE_ACTIVE, nodeA, nodeB, nodeC);

    assertThat(pages)
        .extracting(page -> page.message().getSerializedSize())
        .allMatch(byteCount -> byteCount < value.length());
    assertThat(keys).allMatch(key -> NodeState.countStoredLocks(nodeC, key) > 0);
  }

  /** C misses a write after its comparison, so only the final merge can give it the record. */
  @Test
  void handoffAfterResumptionDownloadsNewerRecord() {
    startCluster(3);
    long epoch = getRoute().getEpoch();
    SimulatedClient client = addClient();
    dropMessages(Messages.COMMIT_PROTOCOL.and(matchRecipients(nodeC)));
    MessageRule merges = holdMessages(Messages.FINAL_MERGE.and(matchSenders(nodeC)));
    cluster.getNodes().forEach(SimulatedNode::restart);
    awaitMatches(merges, 1);
    // Without heartbeats, A and B keep their sealed roles.
    dropMessages(Messages.HEARTBEAT);
    assertCommitted(startCommit(client, createCheckedPut(LARGE_VALUE)));
    awaitLocks(KEY, 0, nodeA, nodeB);

    merges.release();
    awaitPhase(epoch + 1, RolePhase.ROLE_ACTIVE, nodeC);

    assertThat(NodeState.getStoredRecord(nodeC, KEY).getValue().toStringUtf8())
        .isEqualTo(LARGE_VALUE);
  }

  @Test
  void ownersStoreValueOfLockThatOnlyOneOwnerHas() {
    startCluster(3);
    long epoch = getRoute().getEpoch();
    dropMessages(Messages.LOCK_REQUEST.and(matchRecipients(nodeA, nodeB)));
    dropMessages(Messages.REGISTER_REQUEST.or(ELECTION));
    Call call = startCommit(createCheckedPut(LARGE_VALUE));
    awaitLocks(KEY, 1, nodeC);
    cluster.runFor(Duration.ofMillis(100));
    call.client().crash();

    cluster.getNodes().forEach(SimulatedNode::restart);
    awaitPhase(epoch, RolePhase.ROLE_ELECTING, nodeA, nodeB);

    for (SimulatedNode node : List.of(nodeA, nodeB)) {
      assertThat(node.getStorage().getVisibleEntries().values())
          .anyMatch(value -> value.toStringUtf8().contains(LARGE_VALUE));
    }
  }

  @Test
  void ownersDownloadValueOfLockThatRollbackErased() {
    startCluster(3, createSettings().withoutInvariantChecks());
    long epoch = getRoute().getEpoch();
    runSeconds(30);
    nodeB.crash();
    DiskImage image = nodeA.captureDisk();
    dropMessages(matchMessage(Message::hasOutcomeAnnouncement).or(Messages.HEARTBEAT));
    Call call = startCommit(createCheckedPut(LARGE_VALUE));
    assertCommitted(call);
    call.client().crash();
    cluster.getNodes().forEach(SimulatedNode::crash);
    nodeA.rollBackDisk(image);
    removeNetworkFaults();
    dropMessages(ELECTION);

    cluster.getNodes().forEach(SimulatedNode::start);
    awaitPhase(epoch, RolePhase.ROLE_ELECTING, nodeA, nodeB);
    nodeC.crash();
    removeNetworkFaults();

    verifyRecord(2, LARGE_VALUE);
  }

  /**
   * Only C has the commit. It answers heartbeats, or only the requests of the merge. The request
   * for a page times out after 120 s.
   */
  @ParameterizedTest
  @CsvSource({"false, 60", "true, 60", "false, 300"})
  void resumptionWaitsForSlowOwnerWithOnlyCopy(boolean losesHeartbeats, long waitSeconds) {
    startCluster(3, createSettings().withoutInvariantChecks());
    long epoch = getRoute().getEpoch();
    runSeconds(30);
    nodeB.crash();
    DiskImage image = nodeA.captureDisk();
    dropMessages(Messages.HEARTBEAT);
    assertCommitted(startCommit(createCheckedPut("ada")));
    cluster.getNodes().forEach(SimulatedNode::crash);
    nodeA.rollBackDisk(image);
    removeNetworkFaults();
    MessageRule pages = holdMessages(DELTA_REPLY.and(matchSenders(nodeC)));

    cluster.getNodes().forEach(SimulatedNode::start);
    runSeconds(3);
    if (losesHeartbeats) {
      dropMessages(Messages.HEARTBEAT.and(matchSenders(nodeC)));
    }
    runSeconds(waitSeconds);

    assertThat(List.of(nodeA, nodeB))
        .extracting(node -> getPhase(node, epoch))
        .containsOnly(RolePhase.ROLE_SUSPENDED);
    assertThat(nodeA.getStatus().getWarningsList())
        .anyMatch(text -> text.contains("rows of " + nodeC.getHost().getPeer().formatAddress()));
    pages.release();
    verifyRecord(2, "ada");
  }

  @Test
  void resumesWithoutOwnerThatFailsDuringMerge() {
    startCluster(3);
    MessageRule pages = dropMessages(DELTA_REPLY.and(matchSenders(nodeC)));
    cluster.getNodes().forEach(SimulatedNode::restart);
    awaitMatches(pages, 2);

    nodeC.crash();

    waitUntil(() -> cluster.getOwners(KEY).containsAll(List.of(nodeA, nodeB)));
    verifyRecord(1, "10");
  }

  @Test
  void resumesOnlyWithLocksOfEveryPage() {
    startCluster(3);
    long epoch = getRoute().getEpoch();
    SimulatedClient client = addClient();
    nodeC.crash();
    dropMessages(Messages.REGISTER_REQUEST.or(Messages.RECOVERY).or(ELECTION));
    List<String> keys = IntStream.range(0, 20).mapToObj(index -> "photo/" + index).toList();
    keys.forEach(
        key ->
            startCommit(
                client, TransactionRequest.newBuilder().put(key, "v".repeat(100_000)).build()));
    keys.forEach(key -> awaitLocks(key, 1, nodeA, nodeB));
    runSeconds(2);
    client.crash();
    MessageRule lastRange =
        holdMessages(matchMessage(message -> message.getDeltaRequest().getShard() == 0b1111));

    nodeB.crash();
    nodeA.restart();
    nodeC.start();
    runSeconds(15);
    assertThat(getPhase(nodeC, epoch)).isEqualTo(RolePhase.ROLE_SUSPENDED);
    lastRange.release();
    awaitPhase(epoch, RolePhase.ROLE_ELECTING, nodeC);

    assertThat(keys).allMatch(key -> NodeState.countStoredLocks(nodeC, key) > 0);
  }

  /** C lacks the values of a few pages among many whose outlines come in one reply. */
  @Test
  void resumesWithLocksThatFollowKnownPages() {
    startCluster(3);
    long epoch = getRoute().getEpoch();
    SimulatedClient client = addClient();
    dropMessages(Messages.REGISTER_REQUEST.or(Messages.RECOVERY).or(ELECTION));
    List<String> keys = IntStream.range(0, 40).mapToObj(index -> "photo/" + index).toList();
    for (String key : keys) {
      if (key.equals("photo/36")) {
        runSeconds(2);
        nodeC.crash();
      }
      startCommit(client, TransactionRequest.newBuilder().put(key, "v".repeat(132_000)).build());
    }
    runSeconds(2);
    client.crash();
    List<Envelope> batches =
        watchMessages(
            matchRecipients(nodeC)
                .and(matchMessage(reply -> reply.getDeltaReply().getFollowingPagesCount() > 0)));

    nodeB.crash();
    nodeA.restart();
    nodeC.start();
    awaitPhase(epoch, RolePhase.ROLE_ELECTING, nodeC);

    assertThat(batches).isNotEmpty();
    assertThat(keys).allMatch(key -> NodeState.countStoredLocks(nodeC, key) > 0);
    assertThat(nodeC.getStorage().getVisibleEntries().values())
        .filteredOn(value -> value.size() > 132_000)
        .hasSameSizeAs(keys);
  }

  @Test
  void resumesWithinBoundBesideStaleOwner() {
    restartBesideStaleOwner(/* lossProbability= */ 0);

    assertThat(cluster.getOwners(KEY)).contains(nodeA, nodeB);
    assertCommitted(startCommit(createCheckedPut("ada")));
  }

  @Test
  @ExpectedToFail(value = "slow-minority-delays-resumption", withExceptions = KnownBugError.class)
  void resumesWithinBoundBesideStaleOwnerWithLossyLink() {
    restartBesideStaleOwner(/* lossProbability= */ 0.25);
    boolean isLate = cluster.getOwners(KEY).isEmpty();

    assertThat(
            cluster.pollUntil(
                () -> cluster.getOwners(KEY).containsAll(List.of(nodeA, nodeB)),
                Duration.ofSeconds(1),
                Duration.ofMinutes(10)))
        .isTrue();

    assertCommitted(startCommit(createCheckedPut("ada")));
    KnownBugError.throwIf(isLate);
  }

  @Test
  void slowOwnerIsNotSkippedWithoutUnsuspectedMajority() {
    startCluster(3);
    long epoch = getRoute().getEpoch();
    dropMessages(DELTA_REPLY.and(matchSenders(nodeC)));
    nodeA.changeFileOwner();

    cluster.getNodes().forEach(SimulatedNode::restart);
    runSeconds(60);

    assertThat(List.of(nodeA, nodeB))
        .extracting(node -> getPhase(node, epoch))
        .containsOnly(RolePhase.ROLE_SUSPENDED);
  }

  /** Returns 30 s after the restart. */
  private void restartBesideStaleOwner(double lossProbability) {
    startCluster(3, createSettings().withDatagrams(new DatagramSettings(1_280, 12_500_000)));
    installRecords(createRecords(20_000, /* version= */ 1));
    nodeC.crash();
    installRecords(createRecords(2_000, /* version= */ 2));
    LinkModel links = LinkModel.createUniform(Duration.ofMillis(50), Duration.ofMillis(300));
    LinkModel lossyLinks = links.withLoss(lossProbability);
    cluster
        .getNetwork()
        .setLinkModel(
            (sender, recipient, random) ->
                (List.of(sender, recipient).contains(nodeC.getHost()) ? lossyLinks : links)
                    .sampleDelayMicros(sender, recipient, random));

    cluster.getNodes().forEach(SimulatedNode::restart);
    cluster.runFor(SETTLE_BOUND);
  }

  private static List<Record> createRecords(int recordCount, long version) {
    return IntStream.range(0, recordCount)
        .mapToObj(
            index ->
                Record.newBuilder()
                    .setKey(ByteString.copyFromUtf8("item/" + index))
                    .setVersion(version)
                    .setValue(ByteString.copyFromUtf8(Long.toString(version).repeat(200)))
                    .build())
        .toList();
  }
}
