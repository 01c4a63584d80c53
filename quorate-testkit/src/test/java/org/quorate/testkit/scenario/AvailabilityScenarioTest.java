package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.quorate.testkit.scenario.Messages.matchVote;
import static org.quorate.testkit.scenario.NodeState.getCount;
import static org.quorate.testkit.scenario.NodeState.getStoredRecord;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.quorate.api.Limits;
import org.quorate.api.Outcome;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.protocol.wire.Vote;
import org.quorate.testkit.simulation.ClusterSettings;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.DatagramSettings;

/** Missing quorums, overload and a narrow network: prompt refusals, then a return of service. */
class AvailabilityScenarioTest extends ShardedScenario {
  /** Which shard has lost its quorum, and whether the transaction starts with a read round. */
  enum Outage {
    RECORD_SHARD(false, false),
    RECORD_SHARD_WITH_READ(false, true),
    DECISION_SHARD(true, false),
    DECISION_SHARD_WITH_READ(true, true);

    private final boolean isDecisionShard;
    private final boolean hasReadRound;

    Outage(boolean isDecisionShard, boolean hasReadRound) {
      this.isDecisionShard = isDecisionShard;
      this.hasReadRound = hasReadRound;
    }
  }

  @ParameterizedTest
  @EnumSource(Outage.class)
  void refusesNewTransactionWithoutQuorum(Outage outage) {
    startShardedCluster(createSettings());
    SimulatedClient client = addClient();
    List<SimulatedNode> stopped =
        (outage.isDecisionShard ? decisionOwners : keyOwners).subList(0, 4);
    stopped.forEach(SimulatedNode::crash);
    TransactionRequest request = outage.hasReadRound ? createBlindPut("9") : createCheckedPut("9");

    Call call = startCommit(client, createRemoteId(client), request);

    assertRefused(call, RefusalReason.UNAVAILABLE);
    // An attempt with a read lock frees it, and the next one waits for the receipt alone.
    assertThat(getCount(client, "attempts"))
        .isEqualTo(outage == Outage.DECISION_SHARD_WITH_READ ? 2 : 1);
    stopped.forEach(SimulatedNode::start);
    cluster.waitUntilSettled();
    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.ABORTED);
    assertCommitted(startCommit(client, createRemoteId(client), request));
    verifyRecord(2, "9");
  }

  /** After a stall, calls on the shard end before the silence that normally starts a lookup. */
  @Test
  void looksUpStaleRouteAfterOutage() {
    startCluster(4);
    Call call = startCommit(createBlindPut("9"));
    assertCommitted(call);
    SimulatedClient client = call.client();
    runSeconds(1);
    cluster.isolatePeers(List.of(client));
    for (SimulatedNode owner : List.of(nodeA, nodeB, nodeC)) {
      owner.crash();
      owner.changeAddress();
      owner.start();
      runSeconds(30);
    }
    assertThat(client.startPeekOutcome(call.id()).awaitResult()).isEqualTo(Outcome.UNKNOWN);
    runSeconds(10);

    removeNetworkFaults();

    assertThat(client.startPeekOutcome(call.id()).awaitResult()).isEqualTo(Outcome.COMMITTED);
    verifyRecord(2, "9");
  }

  /** An attempt that has proposed cannot be abandoned until the decision owners can write. */
  @Test
  void refusesNewTransactionOnceMajorityHasFailedToWrite() {
    startCluster(3);
    SimulatedClient client = addClient();
    client.readSnapshot(List.of(KEY));
    nodeA.setDiskFull(true);
    nodeB.setDiskFull(true);
    Call firstCall = startCommit(TransactionRequest.newBuilder().expect("other", 0).build());
    runSeconds(1);

    Call call = startCommit(client, createBlindPut("9"));

    assertRefused(call, RefusalReason.UNAVAILABLE);
    assertRefused(firstCall, RefusalReason.UNAVAILABLE);
    assertThat(getCount(client, "attempts_released")).isEqualTo(getCount(client, "attempts"));
    nodeA.setDiskFull(false);
    nodeB.setDiskFull(false);
    verifyRecord(1, "10");
  }

  @Test
  void refusesEarlyUnderOverloadAndRecovers() {
    startCluster(3);
    SimulatedClient client = addClient();
    cluster.getNodes().forEach(node -> node.setSyncLatency(Duration.ofSeconds(2)));
    byte[] value = new byte[Limits.MAX_VALUE_BYTES];
    List<Call> flood = new ArrayList<>();
    List<String> keys = IntStream.range(0, 120).mapToObj(index -> "flood/" + index).toList();
    for (String key : keys) {
      flood.add(
          startCommit(
              client, TransactionRequest.newBuilder().expect(key, 0).put(key, value).build()));
    }
    awaitMessage(matchVote(Vote.Kind.OVERLOADED));
    // A call waits for room for a quarter of its timeout, and then for the sync of its refusal.
    runSeconds(9);

    assertThat(flood)
        .filteredOn(call -> call.result().isDone())
        .hasSizeGreaterThan(flood.size() / 3)
        .allSatisfy(call -> assertRefused(call, RefusalReason.UNAVAILABLE));
    assertThat(cluster.getNodes()).allMatch(node -> node.getStorage().getBacklogBytes() < 20 << 20);

    cluster.getNodes().forEach(node -> node.setSyncLatency(cluster.getSettings().syncLatency()));
    assertThat(flood).noneMatch(call -> call.awaitResult() instanceof TransactionResult.Unknown);
    waitUntil(
        () ->
            cluster.getNodes().stream().allMatch(node -> node.getStorage().getBacklogBytes() == 0));
    assertCommitted(startCommit(client, createCheckedPut("9")));
    assertThat(keys.stream().filter(key -> client.readSnapshot(List.of(key)).get(key).isPresent()))
        .hasSize((int) countCommits(flood));
    verifyRecord(2, "9");
  }

  @Test
  void commitsAndHandsOffLargestTransactionAtMinimumMtu() {
    ClusterSettings settings = createSettings();
    startCluster(
        3,
        settings
            .withLinks(settings.links().withLoss(0.02))
            .withDatagrams(new DatagramSettings(1_280, 2_000_000)));
    int keyCount = Limits.MAX_TRANSACTION_BYTES / Limits.MAX_VALUE_BYTES;
    List<String> keys = IntStream.range(0, keyCount).mapToObj(Integer::toString).toList();
    String value = "v".repeat(Limits.MAX_VALUE_BYTES - 1);
    TransactionRequest.Builder request = TransactionRequest.newBuilder();
    keys.forEach(key -> request.put(key, value));

    assertCommitted(startCommit(request.build()));
    nodeC.wipeDisk();
    nodeC.start();
    cluster.waitUntilSettled();

    assertThat(keys).allMatch(key -> getStoredRecord(nodeC, key).getVersion() == 1);
    assertThat(cluster.sumCounters()).doesNotContainKey("simulated_mtu_drops");
    assertThatIllegalArgumentException()
        .isThrownBy(request.delete("x")::build)
        .withMessage("transaction has 1048577 bytes; the limit is 1048576");
    verifyRecords(Maps.toMap(keys, key -> createValue(1, value)));
  }
}
