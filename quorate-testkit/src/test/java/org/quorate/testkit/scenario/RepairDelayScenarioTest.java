package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.DELTA_REPLY;
import static org.quorate.testkit.scenario.Messages.RANGE_REPLY;
import static org.quorate.testkit.scenario.Messages.matchMessage;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;
import static org.quorate.testkit.scenario.NodeState.getCount;
import static org.quorate.testkit.scenario.NodeState.getStoredRecord;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageRule;

/** Repairs beside slow links, steady writes, a disk limit and co-owners that are stale too. */
@Tag("slow")
class RepairDelayScenarioTest extends Scenario {
  private static final String LARGE_VALUE = "x".repeat(8_000);
  private static final Duration WRITE_INTERVAL = Duration.ofMillis(40);
  private static final Predicate<Envelope> FULL_PAGE =
      RANGE_REPLY
          .or(DELTA_REPLY)
          .and(matchMessage(message -> message.getSerializedSize() > LARGE_VALUE.length()));

  @Test
  void keepsCommittingWhileWipedOwnerIsRefilledOverSlowLinks() {
    verifyRefillUnderLoad(Duration.ofSeconds(4));
  }

  @Test
  void keepsCommittingWhileWipedOwnerIsRefilledOverFastLinks() {
    verifyRefillUnderLoad(Duration.ofMillis(200));
  }

  /** nodeA cannot activate, so the sealed owners keep serving the final delta to nodeC. */
  @Test
  void copiesBacklogThatFinalDeltaSkips() {
    startCluster(3);
    SimulatedClient client = addClient();
    MessageRule election = holdMessages(Messages.ELECTION);
    MessageRule deltas = dropMessages(DELTA_REPLY.and(matchRecipients(nodeC)));
    nodeC.wipeDisk();
    nodeC.start();
    awaitMatches(election, 1);
    List<String> keys = IntStream.range(0, 200).mapToObj(index -> "load/" + index).toList();
    keys.stream()
        .map(
            key ->
                startCommit(client, TransactionRequest.newBuilder().put(key, LARGE_VALUE).build()))
        .toList()
        .forEach(Scenario::assertCommitted);
    dropMessages(DELTA_REPLY.and(matchRecipients(nodeA)));
    election.release();
    waitUntil(() -> nodeC.getStatus().getRolesCount() > 0);
    MessageRule pages = holdMessages(FULL_PAGE.and(matchRecipients(nodeC)));
    deltas.remove();
    cluster.runFor(Duration.ofMillis(2_200));

    pages.release();
    waitUntil(() -> nodeC.getStatus().getRoles(0).getPhase() == RolePhase.ROLE_ACTIVE);

    assertThat(getCount(nodeC, "delta_backlogs_skipped")).isPositive();
    assertThat(keys).allMatch(key -> getStoredRecord(nodeC, key).hasValue());
  }

  @Test
  void replacesFailedOwnerIfFirstSubstituteIsSlow() {
    assertThat(listOwnersAfterRepair(/* isFirstSlow= */ true)).hasSizeGreaterThanOrEqualTo(3);
  }

  @Test
  void replacesFailedOwnerIfOtherSpareNodeIsSlow() {
    assertThat(listOwnersAfterRepair(/* isFirstSlow= */ false)).hasSizeGreaterThanOrEqualTo(3);
  }

  @Test
  void rejoinsAfterRestartDuringSlowRefillOfOtherOwner() {
    assertThat(listOwnersAfterRestartBesideSlowOwner(/* isWiped= */ true))
        .contains(nodeB)
        .doesNotContain(nodeC);

    removeNetworkFaults();
    cluster.waitUntil(() -> cluster.getOwners(KEY).contains(nodeC), Duration.ofSeconds(120));

    assertThat(getCount(nodeC, "records_copied")).as("copied once").isBetween(8_000L, 8_100L);
  }

  @Test
  void replacesFailedOwnerDuringSlowRefillOfOtherOwner() {
    startCluster(5);
    installLargeRecords(4_000);
    MessageRule pages = holdMessages(FULL_PAGE.and(matchRecipients(nodeC)));
    nodeC.wipeDisk();
    nodeC.start();
    runSeconds(10);
    SimulatedNode spareNode = cluster.addNode();

    nodeB.crash();
    deliverPagesSlowly(pages, 6);

    assertThat(cluster.getOwners(KEY)).contains(spareNode).hasSize(4);
  }

  @Test
  void replacesFailedOwnerIfFirstTwoSubstitutesAreSlow() {
    startCluster(3);
    installLargeRecords(8_000);
    // The second owner would stage plans of its own, which may include the fast node.
    dropMessages(matchMessage(Message::hasStageRequest).and(matchSenders(nodeB)));
    nodeC.crash();
    runSeconds(15);
    MessageRule pages = holdMessages(FULL_PAGE.and(matchRecipients(cluster.addNodes(2))));
    deliverPagesSlowly(pages, 6);

    SimulatedNode fastNode = cluster.addNode();
    deliverPagesSlowly(pages, 8);

    assertThat(cluster.getOwners(KEY)).contains(fastNode).hasSize(3);
  }

  @Test
  void keepsFiveOwnersWhileOnlySubstituteIsSlow() {
    startCluster(5);
    installLargeRecords(8_000);
    MessageRule pages = holdMessages(FULL_PAGE.and(matchRecipients(cluster.addNode())));
    runSeconds(1);

    nodeC.crash();
    deliverPagesSlowly(pages, 18);

    assertThat(getRoute().getOwnersCount()).isEqualTo(5);
  }

  @Test
  void rejoinsAfterRestartBesideSlowOwnerThatKeptItsDisk() {
    assertThat(listOwnersAfterRestartBesideSlowOwner(/* isWiped= */ false)).contains(nodeB);
  }

  @Test
  void rejoinsAfterRestartAboveDiskLimit() {
    assertThat(listOwnersAfterRestart(100_000)).contains(nodeC);
  }

  @Test
  void rejoinsAfterRestartBelowDiskLimit() {
    assertThat(listOwnersAfterRestart(100_000_000)).contains(nodeC);
  }

  @Test
  void refillsReplacedDiskIfShardTakesMostOfDiskLimit() {
    replaceDiskOfNodeC(3, 470_000);

    assertThat(cluster.getOwners(KEY)).contains(nodeC);
  }

  @Test
  void warnsIfShardExceedsDiskLimitOfReplacedDisk() {
    replaceDiskOfNodeC(3, 390_000);

    assertThat(cluster.getOwners(KEY)).doesNotContain(nodeC);
    assertThat(nodeC.getStatus().getWarningsList()).anyMatch(text -> text.contains("--disk-limit"));
  }

  /** The spare is closer than an owner, and the shard fits its limit only without the margin. */
  @Test
  void repairsOntoNodeThatHasRefusedMoveForMargin() {
    startCluster(7);
    installLargeRecords(50);
    SimulatedNode spare = addSpareThatRefusesMove(470_000);

    nodeC.crash();
    runSeconds(120);

    assertThat(cluster.getOwners(KEY)).contains(spare).hasSize(7);
  }

  private SimulatedNode addSpareThatRefusesMove(long diskLimitBytes) {
    for (int attemptCount = 0; attemptCount < 20; attemptCount++) {
      SimulatedNode spare = cluster.addNode();
      spare.getStorage().setDiskLimitBytes(diskLimitBytes);
      if (cluster.pollUntil(
          () -> getCount(spare, "copies_refused_for_space") > 0,
          Duration.ofSeconds(1),
          Duration.ofMinutes(15))) {
        return spare;
      }
      spare.crash();
    }
    throw new AssertionError("none of 20 new nodes was offered the shard");
  }

  @Test
  void rejoinsAfterRestartWhileOtherOwnerRefusesShard() {
    replaceDiskOfNodeC(5, 390_000);

    nodeB.restart();
    runSeconds(30);

    assertThat(cluster.getOwners(KEY)).contains(nodeB).doesNotContain(nodeC).hasSize(4);

    nodeC.getStorage().setDiskLimitBytes(100_000_000);
    runSeconds(30);

    assertThat(cluster.getOwners(KEY)).hasSize(5);
  }

  @Test
  void erasesValueWithinMinuteAtThreeOwnersThatMissedItsDeletion() {
    assertThat(listStaleOwnersAfterDeletions(3, 500)).isEmpty();
  }

  @Test
  void erasesValueWithinMinuteAtOneOwnerThatMissedItsDeletion() {
    assertThat(listStaleOwnersAfterDeletions(1, 20)).isEmpty();
  }

  /**
   * Checks that commits continue, and none is omitted, while a wiped owner is refilled and clients
   * write 200 kB a second. The pages of all copies arrive once per {@code pageInterval}.
   */
  private void verifyRefillUnderLoad(Duration pageInterval) {
    startCluster(3, createSettings().withoutInvariantChecks());
    installLargeRecords(2_000);
    SimulatedClient client = addClient();
    nodeC.wipeDisk();
    nodeC.start();
    List<Call> calls = new ArrayList<>();
    List<String> keysBeforeSeal = List.of();
    long maxPauseMillis = 0;
    long lastCommitMillis = cluster.getQueue().getMillis();
    while (maxPauseMillis < SETTLE_BOUND.toMillis() && !cluster.getOwners(KEY).contains(nodeC)) {
      assertThat(calls.size()).as("writes before the repair ends").isLessThan(15_000);
      MessageRule pages = holdMessages(FULL_PAGE);
      int firstIndex = calls.size();
      for (int step = 0; step < pageInterval.dividedBy(WRITE_INTERVAL); step++) {
        calls.add(
            startCommit(
                client,
                TransactionRequest.newBuilder().put("load/" + calls.size(), LARGE_VALUE).build()));
        cluster.runFor(WRITE_INTERVAL);
      }
      pages.release();
      if (nodeC.getStatus().getRolesCount() == 0) {
        keysBeforeSeal =
            IntStream.range(0, firstIndex)
                .filter(index -> isCommitted(calls.get(index)))
                .mapToObj(index -> "load/" + index)
                .toList();
      }
      if (calls.subList(firstIndex, calls.size()).stream()
          .anyMatch(RepairDelayScenarioTest::isCommitted)) {
        lastCommitMillis = cluster.getQueue().getMillis();
      }
      maxPauseMillis = Math.max(maxPauseMillis, cluster.getQueue().getMillis() - lastCommitMillis);
    }
    assertThat(Duration.ofMillis(maxPauseMillis)).isLessThan(SETTLE_BOUND);
    assertThat(keysBeforeSeal).isNotEmpty().allMatch(key -> getStoredRecord(nodeC, key).hasValue());
  }

  private static boolean isCommitted(Call call) {
    return call.result().isDone() && call.awaitResult() instanceof TransactionResult.Committed;
  }

  /**
   * Returns the active owners 90 s after a repair began. One spare node gets its pages every 10 s.
   */
  private List<SimulatedNode> listOwnersAfterRepair(boolean isFirstSlow) {
    startCluster(3);
    installLargeRecords(4_000);
    nodeC.crash();
    runSeconds(15);
    List<SimulatedNode> spareNodes = new ArrayList<>(cluster.addNodes(2));
    SimulatedNode first =
        findNode(
            awaitMessage(matchMessage(Message::hasStageRequest).and(matchRecipients(spareNodes)))
                .recipient());
    spareNodes.remove(first);
    MessageRule pages =
        holdMessages(FULL_PAGE.and(matchRecipients(isFirstSlow ? first : spareNodes.get(0))));
    for (int step = 0; step < 9; step++) {
      runSeconds(10);
      pages.deliverHeldMessages();
    }
    return cluster.getOwners(KEY);
  }

  /**
   * Returns the active owners 60 s after {@code nodeB} has restarted. {@code nodeC} restarted 10 s
   * before it, and gets its pages every 10 s. Each delivery is a window of up to 1,200 records, so
   * 6 deliveries cannot complete a refill.
   */
  private List<SimulatedNode> listOwnersAfterRestartBesideSlowOwner(boolean isWiped) {
    startCluster(5);
    installLargeRecords(8_000);
    MessageRule pages = holdMessages(FULL_PAGE.and(matchRecipients(nodeC)));
    if (isWiped) {
      nodeC.wipeDisk();
      nodeC.start();
      // The shard of 64 MB fits once, but not twice.
      nodeC.getStorage().setDiskLimitBytes(80_000_000);
    } else {
      nodeC.restart();
    }
    runSeconds(10);
    nodeB.restart();
    deliverPagesSlowly(pages, 6);
    return cluster.getOwners(KEY);
  }

  /** Delivers the messages that {@code pages} holds once in each of some intervals of 10 s. */
  private void deliverPagesSlowly(MessageRule pages, int intervalCount) {
    for (int step = 0; step < intervalCount; step++) {
      pages.deliverHeldMessages();
      runSeconds(10);
    }
  }

  /** Returns the active owners 60 s after {@code nodeC}, which holds 400 kB, has restarted. */
  private List<SimulatedNode> listOwnersAfterRestart(long diskLimitBytes) {
    startCluster(3);
    installLargeRecords(50);
    cluster.getNodes().forEach(node -> node.getStorage().setDiskLimitBytes(diskLimitBytes));
    runSeconds(5);
    nodeC.restart();
    nodeC.getStorage().setDiskLimitBytes(diskLimitBytes);
    runSeconds(60);
    return cluster.getOwners(KEY);
  }

  /** Starts {@code nodeC} on an empty disk beside a shard of 400 kB, and runs for 60 s. */
  private void replaceDiskOfNodeC(int nodeCount, long diskLimitBytes) {
    startCluster(nodeCount);
    installLargeRecords(50);
    nodeC.wipeDisk();
    nodeC.start();
    nodeC.getStorage().setDiskLimitBytes(diskLimitBytes);
    runSeconds(60);
  }

  /**
   * Returns the owners that have a value 50 s after missing its deletion, which leaves 10 s of the
   * minute for the checkpoint that erases it. Each owner compares with random co-owners, so the
   * deletion is repeated until one is stale.
   */
  private List<SimulatedNode> listStaleOwnersAfterDeletions(int cutOffCount, int maxRoundCount) {
    startCluster(7);
    SimulatedClient client = addClient();
    List<SimulatedNode> staleOwners = List.of();
    for (int round = 0; round < maxRoundCount && staleOwners.isEmpty(); round++) {
      String key = "deleted/" + round;
      assertCommitted(startCommit(client, TransactionRequest.newBuilder().put(key, "1").build()));
      runSeconds(2);
      MessageRule partition =
          dropMessages(matchRecipients(cluster.getOwners(key).subList(0, cutOffCount)));
      assertCommitted(startCommit(client, TransactionRequest.newBuilder().delete(key).build()));
      runSeconds(1);
      partition.remove();
      runSeconds(49);
      staleOwners =
          cluster.getOwners(key).stream()
              .filter(owner -> getStoredRecord(owner, key).hasValue())
              .toList();
    }
    return staleOwners;
  }

  private void installLargeRecords(int count) {
    ByteString value = ByteString.copyFromUtf8(LARGE_VALUE);
    installRecords(
        IntStream.range(0, count)
            .mapToObj(
                index ->
                    Record.newBuilder()
                        .setKey(ByteString.copyFromUtf8("item/" + index))
                        .setVersion(1)
                        .setValue(value)
                        .build())
            .toList());
  }
}
