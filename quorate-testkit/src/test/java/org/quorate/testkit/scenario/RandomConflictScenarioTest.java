package org.quorate.testkit.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.TestReporter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.quorate.api.TransactionResult;
import org.quorate.protocol.Shards;
import org.quorate.testkit.simulation.ClusterSettings;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.SimulatedPeer;
import org.quorate.testkit.simulation.disk.DiskImage;

/**
 * A stopped network is backed up, restarts and grows. A majority of its first nodes then runs in a
 * partition with some new ones, each rolled back, cloned or never restarted. Nodes also restart
 * while the two chains meet. The properties {@code quorate.firstConflictSeed} and {@code
 * quorate.conflictSeedCount} select the seeds.
 */
class RandomConflictScenarioTest extends ConflictScenario {
  private final List<SimulatedNode> realNodes = new ArrayList<>();
  private final List<SimulatedNode> forkNodes = new ArrayList<>();

  private Random random;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("quorate.firstConflictSeed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("quorate.conflictSeedCount", 20));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsRealChainOrStopsBoth(long seed, TestReporter reporter) {
    startNetworkAndFork(seed);
    String realValue = commitOnSide(realNodes, "bob") ? "bob" : "ada";
    boolean hasForkCommitted = commitOnSide(forkNodes, "eve");
    List<SimulatedNode> realOwners =
        realNodes.stream()
            .filter(node -> hasValue(node, realValue) && node.getStatus().getRolesCount() > 0)
            .toList();

    removeNetworkFaults();
    for (int index = random.nextInt(4); index > 0; index--) {
      runSeconds(random.nextInt(4));
      selectNode(cluster.getRunningNodes()).restart();
    }
    runSeconds(120);

    boolean hasConflict =
        !cluster.addClient().getNetworkStatus().findConflictingBranches().isEmpty();
    if (hasConflict) {
      reporter.publishEntry("outcome", "conflict");
      assertThat(cluster.getRunningNodes()).noneMatch(ConflictScenario::isServing);
      assertThat(listArchivedValues(cluster.getNodes())).doesNotContain(realValue, "eve");
      stopClones();
      keepBranchOf(selectNode(realOwners));
      assertOneChainServes(realValue);
    } else if (realValue.equals("bob")) {
      reporter.publishEntry("outcome", hasForkCommitted ? "fork yields" : "no fork");
      assertThat(listArchivedValues(forkNodes).contains("eve")).isEqualTo(hasForkCommitted);
      stopClones();
      runSeconds(60);
      assertOneChainServes(realValue);
    } else {
      // A majority of the real chain was restored or silent.
      reporter.publishEntry("outcome", "majority restored");
      assertThat(
              realOwners.isEmpty()
                  || listArchivedValues(realNodes).contains(realValue)
                  || Iterables.any(realNodes, node -> hasValue(node, realValue)))
          .isTrue();
    }
  }

  private void startNetworkAndFork(long seed) {
    startCluster(
        3 + (int) (seed % 5), ClusterSettings.createDefault(seed).withoutInvariantChecks());
    random = cluster.createRandom();
    List<SimulatedNode> founders = new ArrayList<>(cluster.getNodes());
    int quorumSize = Shards.getQuorumSize(cluster.getOwners(KEY).size());
    founders.forEach(SimulatedNode::crash);
    Map<SimulatedNode, DiskImage> images = new LinkedHashMap<>();
    founders.forEach(node -> images.put(node, node.captureDisk()));
    cluster.setBootstrapNodes(List.copyOf(founders));

    Collections.shuffle(founders, random);
    int stoppedCount = random.nextInt(3) == 0 ? random.nextInt(quorumSize) : 0;
    realNodes.addAll(founders.subList(stoppedCount, founders.size()));
    realNodes.forEach(SimulatedNode::start);
    realNodes.addAll(cluster.addNodes(Math.max(0, 5 + random.nextInt(4) - realNodes.size())));
    runSides();
    assertThat(commitOnSide(realNodes, "ada")).isTrue();

    Collections.shuffle(founders, random);
    for (SimulatedNode founder : founders.subList(0, quorumSize + 1 - founders.size() % 2)) {
      SimulatedNode node =
          founder.isRunning() && random.nextInt(4) == 0 ? cluster.cloneNode(founder) : founder;
      node.rollBackDisk(requireNonNull(images.get(founder)));
      forkNodes.add(node);
    }
    realNodes.removeAll(forkNodes);
    cluster.setBootstrapNodes(List.copyOf(forkNodes));
    forkNodes.forEach(SimulatedNode::start);
    // With more nodes the fork would split, and the checks assume one shard.
    forkNodes.addAll(
        cluster.addNodes(random.nextBoolean() ? 0 : random.nextInt(8 - forkNodes.size())));
    removeNetworkFaults();
    cluster.isolatePeers(forkNodes);
    runSides();
  }

  /** Runs until both sides have chosen their owners. A side may restart once. */
  private void runSides() {
    for (int second = 0; second < 160; second++) {
      for (List<SimulatedNode> side : List.of(realNodes, forkNodes)) {
        if (second == 80 && random.nextInt(3) == 0) {
          side.forEach(SimulatedNode::restart);
        }
      }
      runSeconds(1);
    }
  }

  private boolean commitOnSide(List<SimulatedNode> side, String value) {
    cluster.setBootstrapNodes(List.copyOf(side));
    SimulatedClient client = cluster.addClient();
    cluster.setBootstrapNodes(cluster.getNodes());
    List<SimulatedPeer> peers = new ArrayList<>(side);
    peers.add(client);
    removeNetworkFaults();
    cluster.isolatePeers(peers);
    boolean isCommitted =
        client
            .startCreateTransactionId()
            .awaitResult()
            .map(id -> startCommit(client, id, createBlindPut(value)).awaitResult())
            .filter(TransactionResult.Committed.class::isInstance)
            .isPresent();
    runSeconds(2);
    client.crash();
    return isCommitted;
  }

  private void stopClones() {
    for (SimulatedNode node : forkNodes) {
      if (Iterables.any(realNodes, original -> getKey(original).equals(getKey(node)))) {
        node.crash();
      }
    }
  }

  private SimulatedNode selectNode(List<SimulatedNode> nodes) {
    return nodes.get(random.nextInt(nodes.size()));
  }

  private static boolean hasValue(SimulatedNode node, String value) {
    return NodeState.getStoredRecord(node, KEY).getValue().toStringUtf8().equals(value);
  }

  private static ByteString getKey(SimulatedNode node) {
    return node.getHost().getPeer().publicKey();
  }
}
