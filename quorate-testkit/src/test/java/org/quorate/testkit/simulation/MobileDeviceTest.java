package org.quorate.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.Outcome;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;

class MobileDeviceTest {
  private static final String KEY = "photo/drill";
  private static final String LARGE_VALUE = "x".repeat(100_000);
  private static final long DISK_LIMIT_BYTES = 50_000;

  private final SimulatedCluster cluster =
      SimulatedCluster.startNodes(/* nodeCount= */ 8, /* seed= */ 1);
  private final SimulatedClient client = cluster.addClient();

  @ParameterizedTest
  @ValueSource(ints = {1, 30, 50, 70})
  void finishesCallAndWatchAfterSleepOnAnotherNetwork(int sleepStartMillis) {
    List<Map<String, VersionedValue>> snapshots = new ArrayList<>();
    client.startWatch(List.of(KEY), snapshots::add);
    TransactionId id = client.createTransactionId();
    PendingResult<TransactionResult> call = client.startCommit(id, createPut("before"));
    cluster.runFor(Duration.ofMillis(sleepStartMillis));

    client.sleepFor(Duration.ofMinutes(10));
    client.changeAddress();
    cluster.runFor(Duration.ofMinutes(10));

    boolean isCommitted = client.startResolveOutcome(id).awaitResult() == Outcome.COMMITTED;
    assertThat(call.awaitResult())
        .isInstanceOf(
            isCommitted ? TransactionResult.Committed.class : TransactionResult.Refused.class);
    assertThat(client.commit(createPut("after"))).isInstanceOf(TransactionResult.Committed.class);
    Map<String, VersionedValue> expected = client.readSnapshot(List.of(KEY));
    cluster.waitUntil(
        () -> expected.equals(Iterables.getLast(snapshots, null)), Duration.ofSeconds(25));
    cluster.checkHistory();
  }

  @Test
  void keepsNodeBehindNatOutOfShardsAndSaysWhy() {
    SimulatedNode node = cluster.addNode();
    node.getHost().setOutboundOnly(true);

    cluster.runFor(Duration.ofMinutes(1));

    assertThat(node.getStatus().getRolesList()).isEmpty();
    assertThat(node.getStatus().getWarningsList())
        .anyMatch(warning -> warning.contains("a NAT or firewall blocks inbound UDP"));
  }

  @Test
  void handsOffAndFreesSpaceAboveDiskLimit() {
    cluster.writeRecords(Map.of(KEY, LARGE_VALUE));
    SimulatedNode node = cluster.getOwners(KEY).get(0);

    node.getStorage().setDiskLimitBytes(DISK_LIMIT_BYTES);
    assertThat(node.getStorage().exceedsDiskLimit()).isTrue();
    cluster.waitUntil(() -> node.getStatus().getRolesCount() == 0, Duration.ofSeconds(30));
    cluster.runFor(Duration.ofMinutes(1));

    assertThat(node.getStorage().exceedsDiskLimit()).isFalse();
    assertThat(cluster.getOwners(KEY)).hasSize(7).doesNotContain(node);
    assertThat(cluster.readRecords(List.of(KEY))).containsEntry(KEY, LARGE_VALUE);
  }

  @Test
  void acceptsOnlyDeletionsWhileEveryNodeIsAboveDiskLimit() {
    cluster.writeRecords(Map.of(KEY, LARGE_VALUE));
    cluster.getNodes().forEach(node -> node.getStorage().setDiskLimitBytes(DISK_LIMIT_BYTES));
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(client.commit(createPut("new"))).isInstanceOf(TransactionResult.Refused.class);
    assertThat(client.commit(TransactionRequest.newBuilder().delete(KEY).build()))
        .isInstanceOf(TransactionResult.Committed.class);
    assertThat(client.commit(createPut("new"))).isInstanceOf(TransactionResult.Committed.class);
  }

  private static TransactionRequest createPut(String value) {
    return TransactionRequest.newBuilder().put(KEY, value).build();
  }
}
