package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.quorate.node.replica.DrainMode;
import org.quorate.testkit.simulation.ClusterSettings;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.disk.DiskImage;
import org.quorate.testkit.simulation.network.MessageRule;

/**
 * Three or four machines have 1 to 8 nodes each, and random faults hit one machine at a time. The
 * properties {@code quorate.firstMachineSeed} and {@code quorate.machineSeedCount} select the
 * seeds.
 */
@Tag("slow")
class RandomMachineScenarioTest extends ConflictScenario {
  private static final int FAULT_COUNT = 5;
  private static final int KEY_COUNT = 16;
  private static final long MAX_TIME_ERROR_MILLIS = 1_000;

  private enum Fault {
    CRASH,
    PARTITION,
    WRONG_CLOCK,
    SIBLING_LEAVE,
    FIREWALLED_SIBLING,
    FOUNDER_ROLLBACK
  }

  private final List<List<SimulatedNode>> machines = new ArrayList<>();
  private final Map<String, String> values = new TreeMap<>();
  private DiskImage founderSnapshot = DiskImage.EMPTY;
  private Random random;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("quorate.firstMachineSeed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("quorate.machineSeedCount", 24));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void survivesFaultsOfOneMachine(long seed) {
    startMachines(seed);

    for (int index = 0; index < FAULT_COUNT; index++) {
      Fault fault = Fault.values()[random.nextInt(Fault.values().length)];
      injectFault(fault, machines.get(random.nextInt(machines.size())));
      removeNetworkFaults();
      runSeconds(60);
      cluster.waitUntilSettled();
      verifyAndRewriteRecords();
    }

    cluster.checkHistory();
  }

  private void startMachines(long seed) {
    cluster =
        SimulatedCluster.startNodes(
            1, ClusterSettings.createDefault(seed).withoutInvariantChecks());
    random = cluster.createRandom();
    SimulatedNode founder = cluster.getNodes().get(0);
    founder.crash();
    founderSnapshot = founder.captureDisk();
    founder.start();
    machines.add(new ArrayList<>(List.of(founder)));
    for (int count = random.nextInt(2, 4); count > 0; count--) {
      machines.add(cluster.addMachine(1 << random.nextInt(4)));
    }
    runSeconds(90);
    cluster.waitUntilSettled();
    for (int index = 0; index < KEY_COUNT; index++) {
      values.put("key/" + index, "0");
    }
    writeRecords(values);
  }

  private void injectFault(Fault fault, List<SimulatedNode> machine) {
    switch (fault) {
      case CRASH -> {
        machine.forEach(SimulatedNode::crash);
        runSeconds(random.nextInt(60));
        verifyAndRewriteRecords();
        machine.forEach(SimulatedNode::start);
      }
      case PARTITION -> {
        cluster.isolatePeers(machine);
        machine.forEach(SimulatedNode::restart);
        runSeconds(random.nextInt(60));
        verifyAndRewriteRecords();
      }
      case WRONG_CLOCK -> {
        restartWithClockOffset(machine, Duration.ofHours(random.nextBoolean() ? 1 : -1));
        runSeconds(40);
        assertThat(readTimeError(addClientOf(machine.get(0))).orElseThrow())
            .isLessThan(MAX_TIME_ERROR_MILLIS);
        restartWithClockOffset(machine, Duration.ZERO);
      }
      case SIBLING_LEAVE -> retireSibling(machine);
      case FIREWALLED_SIBLING -> addFirewalledSibling(machine);
      case FOUNDER_ROLLBACK -> rollBackFounder();
    }
  }

  private static void restartWithClockOffset(List<SimulatedNode> machine, Duration offset) {
    machine.forEach(SimulatedNode::crash);
    machine.forEach(node -> node.setClockOffset(offset));
    machine.forEach(SimulatedNode::start);
  }

  /** The machine restarts first, so none of its nodes is eligible. */
  private void retireSibling(List<SimulatedNode> machine) {
    if (machine.size() > 1) {
      machine.forEach(SimulatedNode::restart);
      SimulatedNode sibling = machine.remove(machine.size() - 1);
      sibling.startDrain(DrainMode.LEAVE);
      cluster.pollUntil(
          () -> !sibling.isRunning() || hasSoleOwner(),
          Duration.ofMillis(250),
          Duration.ofMinutes(5));
      assertThat(hasSoleOwner()).as("a shard has one owner").isFalse();
      assertThat(sibling.isRunning()).isFalse();
    }
  }

  private boolean hasSoleOwner() {
    return cluster.getShardMap().getEntries().stream()
        .anyMatch(entry -> entry.getRoute().getOwnersCount() == 1);
  }

  private void addFirewalledSibling(List<SimulatedNode> machine) {
    SimulatedNode sibling = cluster.addSibling(machine.get(0), machine.size());
    MessageRule firewall =
        dropMessages(
            Messages.matchRecipients(sibling)
                .and(
                    envelope ->
                        envelope.message().hasReachabilityProbe()
                            && !Messages.containsHost(machine, envelope.sender())));
    runSeconds(60);
    assertThat(sibling.getStatus().getNode().getEligible())
        .as("eligible behind a firewall")
        .isFalse();
    firewall.remove();
    machine.add(sibling);
  }

  /**
   * The founder's machine loses its siblings, and starts cut off with a new one. An operator ends
   * the conflict.
   */
  private void rollBackFounder() {
    List<SimulatedNode> machine = machines.get(0);
    SimulatedNode founder = machine.get(0);
    machine.forEach(SimulatedNode::crash);
    founder.rollBackDisk(founderSnapshot);
    machine.subList(1, machine.size()).clear();
    cluster.setBootstrapNodes(List.of(founder));
    machine.add(cluster.addSibling(founder, 1));
    cluster.isolatePeers(machine);
    founder.start();
    runSeconds(90);
    cluster.setBootstrapNodes(machines.stream().map(nodes -> nodes.get(0)).toList());
    removeNetworkFaults();
    runSeconds(60);
    keepBranchesOf(machines.stream().skip(1).flatMap(List::stream).toList());
  }

  private void verifyAndRewriteRecords() {
    cluster.setBootstrapNodes(machines.stream().map(nodes -> nodes.get(0)).toList());
    assertThat(cluster.readRecords(values.keySet())).isEqualTo(values);
    values.replaceAll((key, value) -> value + "0");
    cluster.writeRecords(values);
  }
}
