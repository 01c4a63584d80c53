package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.CheckedSteps.runSteps;
import static org.quorate.testkit.scenario.Messages.DELTA_REPLY;
import static org.quorate.testkit.scenario.Messages.RANGE_REPLY;
import static org.quorate.testkit.scenario.Messages.matchMessage;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.NodeState.getStoredRecord;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Record;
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
  @ExpectedToFail(value = "handoff-backlog", withExceptions = AssertionError.class)
  void keepsCommittingWhileWipedOwnerIsRefilledOverSlowLinks() {
    assertThat(runSteps(() -> measureLongestPause(Duration.ofSeconds(4)))).isLessThan(SETTLE_BOUND);
  }

  @Test
  void keepsCommittingWhileWipedOwnerIsRefilledOverFastLinks() {
    assertThat(measureLongestPause(Duration.ofMillis(200))).isLessThan(SETTLE_BOUND);
  }

  @Test
  @ExpectedToFail(value = "slow-peer-blocks-repair", withExceptions = AssertionError.class)
  void replacesFailedOwnerIfFirstSubstituteIsSlow() {
    assertThat(runSteps(() -> listOwnersAfterRepair(/* isFirstSlow= */ true)))
        .hasSizeGreaterThanOrEqualTo(3);
  }

  @Test
  void replacesFailedOwnerIfOtherSpareNodeIsSlow() {
    assertThat(listOwnersAfterRepair(/* isFirstSlow= */ false)).hasSizeGreaterThanOrEqualTo(3);
  }

  @Test
  @ExpectedToFail(value = "disk-limit-blocks-rejoin", withExceptions = AssertionError.class)
  void rejoinsAfterRestartAboveDiskLimit() {
    assertThat(runSteps(() -> listOwnersAfterRestart(100_000))).contains(nodeC);
  }

  @Test
  void rejoinsAfterRestartBelowDiskLimit() {
    assertThat(listOwnersAfterRestart(100_000_000)).contains(nodeC);
  }

  @Test
  @ExpectedToFail(value = "missed-deletion-stays", withExceptions = AssertionError.class)
  void erasesValueWithinMinuteAtThreeOwnersThatMissedItsDeletion() {
    assertThat(runSteps(() -> listStaleOwnersAfterDeletions(3, 500))).isEmpty();
  }

  @Test
  void erasesValueWithinMinuteAtOneOwnerThatMissedItsDeletion() {
    assertThat(listStaleOwnersAfterDeletions(1, 20)).isEmpty();
  }

  /**
   * Returns the longest time with no commit while a wiped owner is refilled and clients write 200
   * kB a second. The pages of all copies arrive once per {@code pageInterval}.
   */
  private Duration measureLongestPause(Duration pageInterval) {
    startCluster(3, createSettings().withoutInvariantChecks());
    installLargeRecords(2_000);
    SimulatedClient client = addClient();
    nodeC.wipeDisk();
    nodeC.start();
    List<Call> calls = new ArrayList<>();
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
      if (calls.subList(firstIndex, calls.size()).stream()
          .anyMatch(
              call ->
                  call.result().isDone()
                      && call.awaitResult() instanceof TransactionResult.Committed)) {
        lastCommitMillis = cluster.getQueue().getMillis();
      }
      maxPauseMillis = Math.max(maxPauseMillis, cluster.getQueue().getMillis() - lastCommitMillis);
    }
    return Duration.ofMillis(maxPauseMillis);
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

  /**
   * Returns the owners that have a value 60 s after missing its deletion. Each owner compares with
   * a random co-owner, so the deletion is repeated until one is stale.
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
      runSeconds(60);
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
