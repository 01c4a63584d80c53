package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.quorate.api.TransactionRequest;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.DatagramSettings;

/** A shard's copy shares {@code --bandwidth-limit} with the changes that it has to follow. */
@Tag("slow")
class BandwidthLimitScenarioTest extends Scenario {
  private static final long LIMIT_BYTES_PER_SECOND = 128 << 10;
  private static final String VALUE = "x".repeat(8_000);
  private static final int INITIAL_RECORD_COUNT = 500;
  private static final int WRITES_PER_SECOND = 6;
  private static final int TIMEOUT_SECONDS = 180;

  private final List<Call> calls = new ArrayList<>();

  @Test
  void growsShardWhileWritesForNewOwnersTakeMostOfLimit() {
    startCluster(3, createSettings().withDatagrams(new DatagramSettings(1_280, 12_500_000)));
    SimulatedClient client = addClient();
    while (calls.size() < INITIAL_RECORD_COUNT) {
      assertCommitted(startWrite(client));
    }
    for (SimulatedNode owner : cluster.getOwners(KEY)) {
      owner.getHost().limitBandwidth(LIMIT_BYTES_PER_SECOND);
      restartThroughHandoff(owner);
    }

    cluster.addNodes(2);
    while (cluster.getOwners(KEY).size() < 5
        && calls.size() < INITIAL_RECORD_COUNT + TIMEOUT_SECONDS * WRITES_PER_SECOND) {
      startWrite(client);
      cluster.runFor(Duration.ofSeconds(1).dividedBy(WRITES_PER_SECOND));
    }

    assertThat(cluster.getOwners(KEY)).hasSize(5);
    calls.forEach(Scenario::assertCommitted);
    verifyRecord(1, "10");
  }

  private Call startWrite(SimulatedClient client) {
    Call call =
        startCommit(
            client, TransactionRequest.newBuilder().put("item/" + calls.size(), VALUE).build());
    calls.add(call);
    return call;
  }
}
