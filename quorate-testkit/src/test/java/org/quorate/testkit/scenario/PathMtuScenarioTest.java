package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.TransactionRequest;
import org.quorate.testkit.simulation.ClusterSettings;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.DatagramSettings;

/** The path of one owner passes heartbeats, and drops datagrams of full size without an error. */
class PathMtuScenarioTest extends Scenario {
  private static final int PATH_MTU_BYTES = 1_100;
  private static final String LARGE_VALUE = "x".repeat(20_000);

  private int writeCount;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void replacesOwnerThatReceivesNoFullDatagram(int seed) {
    startDatagramCluster(4, seed);
    SimulatedClient client = addClient();
    SimulatedNode affected = cluster.getOwners(KEY).get(seed % 3);

    affected.getHost().limitPathMtu(PATH_MTU_BYTES);
    writeLargeValues(client, /* seconds= */ 60);
    for (int round = 0; round < 20; round++) {
      assertThat(cluster.getOwners(KEY)).doesNotContain(affected);
      writeLargeValues(client, /* seconds= */ 10);
    }

    cluster.getOwners(KEY).get(0).crash();
    writeLargeValues(client, /* seconds= */ 30);
  }

  @Test
  void ownerVotesAgainOnceItsPathPassesFullDatagrams() {
    startDatagramCluster(3, /* seed= */ 1);
    SimulatedClient client = addClient();
    SimulatedNode affected = cluster.getOwners(KEY).get(0);
    affected.getHost().limitPathMtu(PATH_MTU_BYTES);
    writeLargeValues(client, /* seconds= */ 60);
    assertThat(cluster.isSettled()).isFalse();

    affected.getHost().limitPathMtu(Integer.MAX_VALUE);
    cluster.waitUntilSettled();

    cluster.getOwners(KEY).stream()
        .filter(node -> node != affected)
        .findFirst()
        .orElseThrow()
        .crash();
    writeLargeValues(client, /* seconds= */ 10);
  }

  private void startDatagramCluster(int nodeCount, int seed) {
    startCluster(
        nodeCount,
        ClusterSettings.createDefault(seed).withDatagrams(new DatagramSettings(1_280, 12_500_000)));
  }

  private void writeLargeValues(SimulatedClient client, int seconds) {
    for (int index = 0; index < seconds / 2; index++) {
      Call call =
          startCommit(
              client,
              TransactionRequest.newBuilder().put("large/" + writeCount++, LARGE_VALUE).build());
      runSeconds(2);
      assertCommitted(call);
    }
  }
}
