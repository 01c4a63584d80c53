package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.quorate.api.Limits;
import org.quorate.api.Outcome;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.IdScope;
import org.quorate.protocol.bulk.ImportPreparation;
import org.quorate.testkit.history.Operation;
import org.quorate.testkit.simulation.ClusterSettings;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.disk.DiskImage;

/**
 * Stops every node under load, adopts the copies, and retries every earlier ID. The original may
 * run on after the backup, and an import may start at any time. The properties {@code
 * quorate.firstAdoptionSeed} and {@code quorate.adoptionSeedCount} select the seeds.
 */
@Tag("slow")
class RandomAdoptionScenarioTest extends Scenario {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

  private final List<Long> generations = new ArrayList<>();

  /** The times in which the original ran on after a backup. No adopted copy has their commits. */
  private final RangeSet<Long> abandonedMicros = TreeRangeSet.create();

  /** The IDs that have committed anywhere, in an abandoned original too. */
  private final Set<TransactionId> committedIds = new HashSet<>();

  private Random random;
  private LedgerLoad load;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("quorate.firstAdoptionSeed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("quorate.adoptionSeedCount", 8));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsBackupWholeAndAppliesNoEarlierIdAgain(long seed) {
    cluster = new SimulatedCluster(ClusterSettings.createDefault(seed).withoutInvariantChecks());
    random = cluster.createRandom();
    for (int count = random.nextInt(3, 10); count > 0; count--) {
      cluster.addMachine(random.nextInt(3) == 0 ? 2 : 1);
    }
    cluster.waitUntilSettled();
    load = new LedgerLoad(cluster);

    for (int count = random.nextInt(1, 3); count > 0; count--) {
      runLoad();
      Map<SimulatedNode, DiskImage> backup = stopNetwork();
      if (random.nextBoolean()) {
        runOriginalAfterBackup();
      }
      adoptBackup(backup);
      retryEarlierIds();
    }
    runLoad();
    runSeconds(SETTLE_BOUND.toSeconds());

    auditLedgers();
    cluster.checkHistory(history -> history.stream().filter(this::isOfKeptHistory).toList());
  }

  /** Ends amid calls, and often amid a handoff or the preparation of an import. */
  private void runLoad() {
    load.setClients(addClients(6));
    load.runTransactions(20, 100);
    switch (random.nextInt(4)) {
      case 0 -> cluster.addNode();
      case 1 -> cluster.getNodes().get(random.nextInt(cluster.getNodes().size())).restart();
      case 2 -> startImport();
      default -> {}
    }
    load.runTransactions(random.nextInt(5, 30), 200);
    load.runTransactions(5, 20);
  }

  private void startImport() {
    Consumer<ImportPreparation> starter =
        random.nextBoolean()
            ? ImportPreparation::prepareForeignExport
            : preparation -> preparation.prepareOwnExport(0);
    cluster.addClient().startImportPreparation(SETTLE_BOUND, starter);
  }

  private Map<SimulatedNode, DiskImage> stopNetwork() {
    cluster.getClients().stream()
        .filter(SimulatedClient::isRunning)
        .forEach(SimulatedClient::crash);
    cluster.getNodes().forEach(SimulatedNode::crash);
    return Maps.toMap(cluster.getNodes(), SimulatedNode::captureDisk);
  }

  private void runOriginalAfterBackup() {
    long backupMicros = cluster.getQueue().getMicros();
    startNodes();
    load.setClients(addClients(3));
    load.runTransactions(10, 100);
    runSeconds(SETTLE_BOUND.toSeconds());
    resolveIds()
        .forEach(
            (id, outcome) -> {
              if (outcome == Outcome.COMMITTED) {
                committedIds.add(id);
              }
            });
    stopNetwork();
    abandonedMicros.add(Range.openClosed(backupMicros, cluster.getQueue().getMicros()));
  }

  private void adoptBackup(Map<SimulatedNode, DiskImage> backup) {
    backup.forEach(SimulatedNode::restoreFiles);
    cluster.getNodes().forEach(SimulatedNode::adoptStore);
    long generation = 8L * (generations.size() + 1);
    cluster.setIdScope(new IdScope("", generation, List.copyOf(generations)));
    generations.add(generation);
    startNodes();
  }

  private void startNodes() {
    List<SimulatedNode> nodes = new ArrayList<>(cluster.getNodes());
    Collections.shuffle(nodes, random);
    for (SimulatedNode node : nodes) {
      cluster.runFor(Duration.ofMillis(random.nextInt(1, 2_000)));
      node.start();
    }
    assertThat(cluster.pollUntil(cluster::isSettled, Duration.ofSeconds(1), START_TIMEOUT))
        .as(() -> "every shard serves, in " + cluster.getShardMap())
        .isTrue();
  }

  /** An ID that the original has committed must be committed or expired, and never refused. */
  private void retryEarlierIds() {
    if (random.nextBoolean()) {
      startImport();
    }
    SimulatedClient client = addClient();
    for (LedgerLoad.Entry entry : load.entries) {
      TransactionResult result = entry.callStarter().apply(client).awaitResult();
      if (result instanceof TransactionResult.Committed committed) {
        assertThat(committed.byEarlierCall()).as("a retry of %s", entry).isTrue();
      } else if (committedIds.contains(entry.id())) {
        assertThat(result).as("a retry of %s", entry).isInstanceOf(TransactionResult.Expired.class);
      }
    }
  }

  private Map<TransactionId, Outcome> resolveIds() {
    SimulatedClient client = addClient();
    return Maps.toMap(
        Lists.transform(load.entries, LedgerLoad.Entry::id),
        id -> client.startResolveOutcome(id).awaitResult());
  }

  private void auditLedgers() {
    Map<TransactionId, Outcome> outcomes = resolveIds();
    waitUntil(() -> cluster.countLocks() == 0);
    SimulatedClient auditor = addClient();
    Map<String, VersionedValue> records = new HashMap<>();
    for (List<String> keys : Iterables.partition(load.listKeys(), Limits.MAX_RECORD_COUNT)) {
      long startMicros = cluster.getRecorder().getMicros();
      Map<String, VersionedValue> page = auditor.readSnapshot(keys);
      cluster.getRecorder().recordAudit(startMicros, page);
      records.putAll(page);
    }
    for (LedgerLoad.Entry entry : load.entries) {
      Outcome outcome = outcomes.get(entry.id());
      assertThat(outcome).isNotEqualTo(Outcome.UNKNOWN);
      assertThat(entry.keys())
          .as("the keys of %s, which is %s", entry, outcome)
          .allMatch(
              key ->
                  LedgerLoad.getText(records, key).contains(entry.token())
                      == (outcome == Outcome.COMMITTED));
    }
  }

  private boolean isOfKeptHistory(Operation operation) {
    if (operation instanceof Operation.Call call) {
      return !abandonedMicros.contains(call.startMicros());
    }
    if (operation instanceof Operation.Snapshot snapshot) {
      return !abandonedMicros.contains(snapshot.startMicros());
    }
    return !(operation instanceof Operation.Resolution resolution
        && abandonedMicros.contains(resolution.startMicros()));
  }
}
