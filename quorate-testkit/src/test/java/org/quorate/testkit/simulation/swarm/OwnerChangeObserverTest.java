package org.quorate.testkit.simulation.swarm;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;

class OwnerChangeObserverTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final String KEY = "key";

  private final SimulatedCluster cluster = SimulatedCluster.startNodes(8, 1);

  @Test
  void ignoresOnlyFirstMoveToNodeWhoseDiskWasFull() {
    cluster.writeRecords(Map.of(KEY, "1"));
    cluster.waitUntilSettled();
    List<SimulatedNode> owners = cluster.getOwners(KEY);
    SimulatedNode returning = owners.get(0);
    evictWithFullDisk(returning);
    cluster.waitUntilSettled();
    assertThat(cluster.getOwners(KEY)).doesNotContain(returning);
    OwnerChangeObserver observer = new OwnerChangeObserver(cluster, owners.get(1));
    cluster.getNetwork().addObserver(observer);
    long shard = findShard();

    waitUntilOwner(returning, /* isOwner= */ true);
    assertThat(observer.getEndedEpochsByShard().get(shard)).isEmpty();

    evictWithFullDisk(returning);
    waitUntilOwner(returning, /* isOwner= */ true);
    assertThat(observer.getEndedEpochsByShard().get(shard)).hasSize(2);
  }

  private long findShard() {
    return cluster
        .getShardMap()
        .findEntry(ByteString.copyFromUtf8(KEY))
        .orElseThrow()
        .getRoute()
        .getShard();
  }

  private void evictWithFullDisk(SimulatedNode node) {
    node.setDiskFull(true);
    cluster.writeRecords(Map.of(KEY, "2"));
    waitUntilOwner(node, /* isOwner= */ false);
    node.setDiskFull(false);
  }

  private void waitUntilOwner(SimulatedNode node, boolean isOwner) {
    assertThat(
            cluster.pollUntil(
                () ->
                    cluster.getShardMap().isFullyReplicated(7)
                        && cluster.getOwners(KEY).contains(node) == isOwner,
                Duration.ofMillis(100),
                TIMEOUT))
        .isTrue();
  }
}
