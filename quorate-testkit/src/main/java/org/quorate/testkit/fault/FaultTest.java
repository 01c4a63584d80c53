package org.quorate.testkit.fault;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.quorate.api.Invite;
import org.quorate.client.QuorateClient;
import org.quorate.client.UnavailableException;
import org.quorate.protocol.Peer;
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

  /** The load continues after the faults until each of these counts is positive. */
  private static final List<String> REQUIRED_COUNTS =
      List.of(
          "results.unknown",
          "same_id_retries",
          "clients.killed_processes",
          "locked_receipts.command_line",
          "locked_receipts.declines",
          "locked_receipts.java",
          "locked_receipts.orphaned_commits",
          "locked_receipts.orphaned_reads");

  private static final Duration REQUIRED_COUNT_TIMEOUT = Duration.ofMinutes(5);

  private final FaultTestSettings settings;
  private final Path directory;
  private final GatewayConnector connector;
  private final Random random;
  private final Closer resources = Closer.create();

  /** Prepares a run whose nodes, logs and {@code history.jsonl} go into {@code directory}. */
  public FaultTest(FaultTestSettings settings, Path directory, GatewayConnector connector) {
    this.connector = connector;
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
        resources.register(new DatagramRelay(host, basePort, listRelayedNodes(), createRandom()));
    Disks disks = resources.register(new Disks(layout, settings.usesTmpfs()));
    disks.createDirectories();
    LocalCluster cluster = LocalCluster.start(layout, this::selectLauncher, null);
    resources.register(cluster::close);
    resources.register(cluster::killAllNodes);
    cluster.waitUntilReady(READY_TIMEOUT);

    try (QuorateClient client = QuorateClient.connect(cluster.getInvite());
        DirectSession probe = new DirectSession(cluster.getInvite());
        FaultyProxy proxy =
            new FaultyProxy(log, startGateway(layout), new Random(~settings.seed()));
        GatewayClients gatewayClients =
            new GatewayClients(
                log, relay, client, connector, proxy.getUri(), cluster.getInvite())) {
      Bank bank = new Bank(log);
      bank.createAccounts(client);
      SettlementWatcher watcher = new SettlementWatcher(log, probe);
      try (JavaClients clients = new JavaClients(log, bank, watcher, cluster.getInvite());
          Closeable unused =
              startLoad(log, bank, watcher, clients, gatewayClients, relay, cluster.getInvite())) {
        ServiceCheck serviceCheck = new ServiceCheck(log, clients.getClients());
        runEpisodes(
            log,
            new FaultInjector(settings, log, cluster, relay, disks, probe, serviceCheck, bank));
      }
      long quietEndMicros = log.getMicros() + QUIET_PERIOD.toNanos() / 1_000;
      LOGGER.info("Waiting for the unknown results to settle");
      // No read of a record may prompt a recovery before the locks are counted.
      log.waitUntil("no lock on any node", LOCK_TIMEOUT, () -> countLocks(cluster, probe) == 0);
      gatewayClients.resolveUnknownIds();
      log.waitUntil("an outcome for every ID", SETTLEMENT_TIMEOUT, watcher::isIdle);
      log.waitUntil(
          "no lock after the last outcome", LOCK_TIMEOUT, () -> countLocks(cluster, probe) == 0);
      RunLog.sleepMillis(Math.max(quietEndMicros - log.getMicros(), 0) / 1_000);
      log.waitUntil(
          "no lock after the quiet period", LOCK_TIMEOUT, () -> countLocks(cluster, probe) == 0);
      log.getRecorder().recordOperation(new Operation.LockCount(countLocks(cluster, probe)));
      bank.auditRecords(client);
      gatewayClients.auditRecords();
    } catch (UnavailableException exception) {
      log.addViolation("the audit failed: " + exception.getMessage());
    }
    cluster.describeExitedNodes().forEach(log::addViolation);
    close();
    CrashCheck crashCheck = new CrashCheck(log, disks::wasCorrupted);
    for (int index = 0; index < layout.nodeCount(); index++) {
      crashCheck.scanLog(index, layout.getLogFile(index));
    }
    return new FaultTestReport(
        log.getViolations(), log.getCounts(), HistoryChecker.checkOperations(operations));
  }

  /** Kills the nodes and releases the ports and mounts. Idempotent. */
  @Override
  public synchronized void close() throws IOException {
    resources.close();
  }

  /** Returns the node of each relayed port. A duplicate, with an index of its own, has the last. */
  private List<Integer> listRelayedNodes() {
    List<Integer> indexes =
        new ArrayList<>(IntStream.rangeClosed(0, settings.nodeCount()).boxed().toList());
    indexes.addAll(
        settings.nodeCount(),
        Collections.nCopies(settings.siblingCount(), settings.nodeCount() - 1));
    return indexes;
  }

  private NodeLauncher selectLauncher(int nodeIndex) {
    List<String> arguments = new ArrayList<>();
    if (settings.isVolunteer(nodeIndex)) {
      arguments.add("--issue-volunteer-credential");
    }
    if (nodeIndex == settings.nodeCount() - 1) {
      arguments.add("--nodes=" + (1 + settings.siblingCount()));
    }
    return LAUNCHER.withZone(FaultTestSettings.getZone(nodeIndex)).withNodeArguments(arguments);
  }

  private URI startGateway(ClusterLayout layout) throws IOException {
    Path logFile = directory.resolve("gateway.log");
    Process gateway =
        LAUNCHER
            .createCommand(
                List.of("gateway", "--listen=127.0.0.1:0", "--invite=" + layout.getInviteFile()))
            .redirectError(logFile.toFile())
            .start();
    resources.register(() -> gateway.destroyForcibly().onExit().join());
    String url = resources.register(gateway.inputReader(UTF_8)).readLine();
    if (url == null) {
      throw new IOException("the gateway has exited; see " + logFile);
    }
    return URI.create(url);
  }

  private Closeable startLoad(
      RunLog log,
      Bank bank,
      SettlementWatcher watcher,
      JavaClients clients,
      GatewayClients gatewayClients,
      DatagramRelay relay,
      Invite invite) {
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
    Random declineRandom = createRandom();
    tasks.add(new RepeatedTask(log, "declines", () -> clients.runDecline(declineRandom)));
    Random commandRandom = createRandom();
    tasks.add(new RepeatedTask(log, "command-line", () -> commandLine.runTransfer(commandRandom)));
    // These take nothing from the stream that selects the faults.
    Random gatewayRandom = new Random(settings.seed() + 1);
    tasks.add(new RepeatedTask(log, "http", () -> gatewayClients.runHttpBooking(gatewayRandom)));
    tasks.add(
        new RepeatedTask(log, "fallback", () -> gatewayClients.runFallbackBooking(gatewayRandom)));
    return () -> {
      tasks.forEach(RepeatedTask::requestStop);
      tasks.forEach(RepeatedTask::close);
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
      for (String name : Iterables.concat(REQUIRED_COUNTS, GatewayClients.REQUIRED_COUNTS)) {
        log.waitUntil(name + " above 0", REQUIRED_COUNT_TIMEOUT, () -> log.getCount(name) > 0);
      }
    } catch (IOException exception) {
      log.addViolation("the faults ended early: " + exception.getMessage());
    }
  }

  private long countLocks(LocalCluster cluster, DirectSession probe) {
    ClusterLayout layout = cluster.getLayout();
    Stream<Peer> siblings =
        IntStream.range(0, settings.siblingCount())
            .map(index -> layout.basePort() + layout.nodeCount() + index)
            .mapToObj(
                port ->
                    new Peer(
                        Peer.UNKNOWN_KEY, new InetSocketAddress(layout.hosts().first(), port)));
    // A node that does not answer counts as one lock, because it may hold some.
    return Stream.concat(cluster.getRunningNodes().values().stream(), siblings)
        .mapToLong(
            node ->
                probe
                    .fetchStatus(node, Duration.ofSeconds(5))
                    .map(StatusReply::getLockCount)
                    .orElse(1L))
        .sum();
  }

  private Random createRandom() {
    return new Random(random.nextLong());
  }
}
