package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.quorate.api.Permission;
import org.quorate.api.Principal;
import org.quorate.api.TransactionRequest;
import org.quorate.api.VersionedValue;
import org.quorate.testkit.simulation.PendingResult;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.network.LinkModel;

/** Snapshots of keys that change too often for a read without a barrier. */
@Tag("slow")
class SnapshotProgressScenarioTest extends Scenario {
  private static final int CONCURRENT_SNAPSHOT_COUNT = 3;

  @Test
  void memberSnapshotsFinishAfterBarrierQuotaIsExhausted() {
    startCluster(3);
    cluster
        .getNetwork()
        .setLinkModel(LinkModel.createUniform(Duration.ofMillis(1), Duration.ofMillis(60)));
    List<String> keys = IntStream.range(0, 6).mapToObj(index -> "count/" + index).toList();
    SimulatedClient writer = addClient();
    SimulatedClient reader =
        cluster.addClient(Principal.createMember("ada", List.of(Permission.parse("read:count/*"))));
    List<PendingResult<Optional<Map<String, VersionedValue>>>> snapshots = new ArrayList<>();

    for (int index = 0; index < 2_500; index++) {
      String key = keys.get(index % keys.size());
      startCommit(writer, TransactionRequest.newBuilder().add(key, 1, 0, Long.MAX_VALUE).build());
      if (snapshots.stream().filter(read -> !read.isDone()).count() < CONCURRENT_SNAPSHOT_COUNT) {
        snapshots.add(reader.startSnapshot(keys));
      }
      cluster.runFor(Duration.ofMillis(20));
    }

    assertThat(snapshots)
        .hasSizeGreaterThan(CONCURRENT_SNAPSHOT_COUNT)
        .allSatisfy(snapshot -> assertThat(snapshot.awaitResult()).isPresent());
  }
}
