package org.quorate.testkit.fault;

import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.quorate.api.Invite;
import org.quorate.client.QuorateClient;
import org.quorate.client.UnavailableException;
import org.quorate.protocol.runtime.CorruptStoreException;
import org.quorate.protocol.wire.StatusReply;
import org.quorate.testkit.cluster.ClusterLayout;
import org.quorate.testkit.cluster.LocalCluster;
import org.quorate.testkit.cluster.NodeLauncher;
import org.quorate.testkit.history.HistoryWriter;
import org.quorate.testkit.history.Operation;
import org.quorate.testkit.history.check.HistoryChecker;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs transfers on node processes while faults are injected, and checks what the clients saw with
 * both the history checker and {@link BankInvariants}. Needs Linux.
 */
public final class FaultTest implements Closeable {
  static final NodeLauncher LAUNCHER =
      new NodeLauncher(
          List.of(),
          List.of("--eligibility-delay=2s"),
          List.of(),
          DatagramRelay.LISTEN_PORT_OFFSET,
          List.of());

  private static final Logger LOGGER = LoggerFactory.getLogger(FaultTest.class);
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration SETTLEMENT_TIMEOUT = Duration.ofSeconds(90);
  private static final Duration LOCK_TIMEOUT = Duration.ofSeconds(30);

  /**
   * How long after the load the locks are counted for the last time. Until then, owners may lock
   * the receipt of a refused ID in order to abort it.
   */
  private static final Duration QUIET_PERIOD = Duration.ofSeconds(30);

  /** Lines of a node's log that show that a fault took effect, by the name of their count. */
  private static final Map<String, String> LOG_EVIDENCE =
      Map.of(
          "node_logs.roles_resumed", "Resuming ",
          "node_logs.stores_found_copied", "was copied, restored or rolled back",
          "node_logs.stores_found_corrupt", "The store was corrupt",
          "node_logs.failed_disk_writes", "A disk write failed");

  private final FaultTestSettings settings;
  private final Path directory;
  private final Random random;
  private final Closer resources = Closer.create();

  /** Prepares a run whose nodes, logs and {@code history.jsonl} go into {@code directory}. */
  public FaultTest(FaultTestSettings settings, Path directory) {
    this.settings = settings;
    this.directory = directory;
    random = new Random(settings.seed());
  }

  /**
   * Runs the test once.
   *
   * @throws IOException if the directory is not empty or the cluster does not start
   */
  public FaultTestReport runTest() throws IOException {
    if (!MoreFiles.listFiles(Files.createDirectories(directory)).isEmpty()) {
      throw new IOException("directory " + directory + " is not empty");
    }
    List<Operation> operations = Collections.synchronizedList(new ArrayList<>());
    HistoryWriter writer =
        resources.register(new HistoryWriter(directory.resolve("history.jsonl")));
    RunLog log = new RunLog(writer.andThen(operations::add));
    InetAddress host = InetAddress.getLoopbackAddress();
    int basePort =
        ClusterLayout.createOnFreePorts(directory, host, 2 * DatagramRelay.LISTEN_PORT_OFFSET)
            .basePort();
    ClusterLayout layout = new ClusterLayout(directory, host, basePort, settings.nodeCount());
    DatagramRelay relay =
        resources.register(
            new DatagramRelay(host, basePort, settings.nodeCount() + 1, createRandom()));
    Disks disks = resources.register(new Disks(layout, settings.usesTmpfs()));
    disks.createDirectories();
    LocalCluster cluster = LocalCluster.start(layout, LAUNCHER, null);
    resources.register(cluster::close);
    resources.register(cluster::killAllNodes);
    cluster.waitUntilReady(READY_TIMEOUT);

    try (QuorateClient client = QuorateClient.connect(cluster.getInvite());
        DirectSession probe = new DirectSession(cluster.getInvite())) {
      Bank bank = new Bank(log);
      bank.createAccounts(client);
      SettlementWatcher watcher = new SettlementWatcher(log, probe);
      try (Closeable unused = startLoad(log, bank, watcher, relay, cluster.getInvite())) {
        runEpisodes(log, new FaultInjector(settings, log, cluster, relay, disks, probe));
      }
      long quietEndMicros = log.getMicros() + QUIET_PERIOD.toNanos() / 1_000;
      LOGGER.info("Waiting for the unknown results to settle");
      // No read of a record may prompt a recovery before the locks are counted.
      log.waitUntil("no lock on any node", LOCK_TIMEOUT, () -> countLocks(cluster, probe) == 0);
      log.waitUntil("an outcome for every ID", SETTLEMENT_TIMEOUT, watcher::isIdle);
      log.waitUntil(
          "no lock after the last outcome", LOCK_TIMEOUT, () -> countLocks(cluster, probe) == 0);
      RunLog.sleepMillis(Math.max(quietEndMicros - log.getMicros(), 0) / 1_000);
      log.waitUntil(
          "no lock after the quiet period", LOCK_TIMEOUT, () -> countLocks(cluster, probe) == 0);
      log.getRecorder().recordOperation(new Operation.LockCount(countLocks(cluster, probe)));
      bank.auditRecords(client);
    } catch (UnavailableException exception) {
      log.addViolation("the audit failed: " + exception.getMessage());
    }
    cluster.describeExitedNodes().forEach(log::addViolation);
    close();
    scanNodeLogs(log, layout);
    return new FaultTestReport(
        log.getViolations(), log.getCounts(), HistoryChecker.checkOperations(operations));
  }

  /** Kills the nodes and releases the ports and mounts. Idempotent. */
  @Override
  public synchronized void close() throws IOException {
    resources.close();
  }

  private Closeable startLoad(
      RunLog log, Bank bank, SettlementWatcher watcher, DatagramRelay relay, Invite invite)
      throws IOException {
    JavaClients clients = new JavaClients(log, bank, watcher, invite);
    CommandLineClient commandLine =
        new CommandLineClient(log, bank, watcher, relay, invite, settings.maxFaultDuration());
    List<RepeatedTask> tasks = new ArrayList<>();
    for (int index = 0; index < JavaClients.CLIENT_COUNT; index++) {
      int clientIndex = index;
      Random clientRandom = createRandom();
      tasks.add(
          new RepeatedTask(
              log, "client-" + index, () -> clients.runTransfer(clientIndex, clientRandom)));
    }
    Random orphanRandom = createRandom();
    tasks.add(new RepeatedTask(log, "orphans", () -> clients.runOrphan(orphanRandom)));
    Random commandRandom = createRandom();
    tasks.add(new RepeatedTask(log, "command-line", () -> commandLine.runTransfer(commandRandom)));
    return () -> {
      tasks.forEach(RepeatedTask::requestStop);
      tasks.forEach(RepeatedTask::close);
      clients.close();
    };
  }

  /** Outages come first in each round, so that 30 s can pass without one. */
  private void runEpisodes(RunLog log, FaultInjector injector) {
    try {
      for (int round = 0; round < settings.roundCount(); round++) {
        List<FaultKind> kinds = new ArrayList<>(settings.faults());
        Collections.shuffle(kinds, random);
        kinds.sort(Comparator.comparing(kind -> !kind.isOutage()));
        for (FaultKind kind : kinds) {
          injector.runEpisode(kind, random.nextLong());
        }
      }
    } catch (IOException exception) {
      log.addViolation("the faults ended early: " + exception.getMessage());
    }
  }

  private static long countLocks(LocalCluster cluster, DirectSession probe) {
    // A node that does not answer counts as one lock, because it may hold some.
    return cluster.getRunningNodes().values().stream()
        .mapToLong(
            node ->
                probe
                    .fetchStatus(node, Duration.ofSeconds(5))
                    .map(StatusReply::getLockCount)
                    .orElse(1L))
        .sum();
  }

  /** A node restarts itself after an exception, so only its log shows a crash. */
  private static void scanNodeLogs(RunLog log, ClusterLayout layout) throws IOException {
    for (int index = 0; index < layout.nodeCount(); index++) {
      List<String> lines =
          Files.readAllLines(layout.getLogFile(index), StandardCharsets.ISO_8859_1);
      for (int lineIndex = 0; lineIndex < lines.size(); lineIndex++) {
        String line = lines.get(lineIndex);
        LOG_EVIDENCE.forEach((name, text) -> log.addCount(name, line.contains(text) ? 1 : 0));
        String cause = lines.get(Math.min(lineIndex + 1, lines.size() - 1));
        if (line.contains("failed and restarts")
            && !cause.contains(CorruptStoreException.class.getName())) {
          log.addViolation("node " + index + " crashed: " + cause);
        }
      }
    }
  }

  private Random createRandom() {
    return new Random(random.nextLong());
  }
}
