package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.SimulatedPeer;
import org.quorate.testkit.simulation.disk.DiskImage;

/** The founder returns to a snapshot from its time as the only node, and is cut off (R7). */
@Tag("slow")
class RestoredMachineScenarioTest extends ConflictScenario {
  private static final int KEY_COUNT = 32;

  @ParameterizedTest
  @CsvSource({"2, 2", "2, 16", "16, 1", "16, 2", "40, 1"})
  void restoredMachineReplacesNothingWhateverThePrefixes(
      int otherMachineCount, int restoredNodeCount) {
    cluster = SimulatedCluster.startNodes(1, createSettings().withoutInvariantChecks());
    SimulatedNode founder = cluster.getNodes().get(0);
    writeRecords(createValues("free"));
    founder.crash();
    DiskImage snapshot = founder.captureDisk();
    founder.start();
    List<SimulatedNode> others = cluster.addNodes(otherMachineCount);
    runSeconds(90);
    cluster.waitUntilSettled();
    writeRecords(createValues("booked"));

    founder.rollBackDisk(snapshot);
    cluster.setBootstrapNodes(List.of(founder));
    List<SimulatedPeer> side = new ArrayList<>(List.of(founder));
    for (int index = 1; index < restoredNodeCount; index++) {
      side.add(cluster.addSibling(founder, index));
    }
    SimulatedClient forkClient = cluster.addClient();
    side.add(forkClient);
    cluster.isolatePeers(side);
    founder.start();
    runSeconds(120);
    assertThat(readValues(forkClient)).containsOnly("free");

    removeNetworkFaults();
    runSeconds(120);

    assertThat(listArchivedValues(others)).isEmpty();
    assertThat(cluster.getNodes()).noneMatch(ConflictScenario::isServing);
    keepBranchOf(Iterables.find(others, node -> node.getStatus().getRolesCount() > 0));
    assertThat(readValues(forkClient)).containsOnly("booked");
    for (SimulatedNode node : cluster.getNodes()) {
      assertThat(readValues(addClientOf(node))).as("through %s", node).containsOnly("booked");
    }
    cluster.waitUntilSettled();
  }

  /** Reads one key at a time, so that no read learns the routes of other shards. */
  private static List<String> readValues(SimulatedClient client) {
    return createValues("").keySet().stream()
        .map(key -> client.readSnapshot(List.of(key)).values().iterator().next().getString())
        .toList();
  }

  private static Map<String, String> createValues(String value) {
    Map<String, String> values = new TreeMap<>();
    for (int index = 0; index < KEY_COUNT; index++) {
      values.put("key/" + index, value);
    }
    return values;
  }
}
