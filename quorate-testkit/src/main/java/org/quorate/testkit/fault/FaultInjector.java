package org.quorate.testkit.fault;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.node.storage.DataDirectory;
import org.quorate.protocol.Peer;
import org.quorate.testkit.cluster.ClusterLayout;
import org.quorate.testkit.cluster.LocalCluster;
import org.quorate.testkit.history.CallResult;
import org.quorate.testkit.history.Operation;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Injects one fault at a time, ends it, and checks that the cluster recovers by itself. */
final class FaultInjector {
  private static final Logger LOGGER = LoggerFactory.getLogger(FaultInjector.class);
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(10);
  private static final long REFUSAL_TIMEOUT_MILLIS = 1_500;

  private final FaultTestSettings settings;
  private final RunLog log;
  private final LocalCluster cluster;
  private final DatagramRelay relay;
  private final Disks disks;
  private final DirectSession probe;
  private final ServiceCheck serviceCheck;
  private final CrashCheck crashCheck;
  private final Floods floods;
  private final ExportRestore exportRestore;
  private final List<Integer> allNodes;
  private Random random = new Random(0);
  private FaultKind kind = FaultKind.KILL_MINORITY;
  private long outageStartMicros;

  private interface NodeAction {
    void applyAction(int nodeIndex) throws IOException;
  }

  FaultInjector(
      FaultTestSettings settings,
      RunLog log,
      LocalCluster cluster,
      DatagramRelay relay,
      Disks disks,
      DirectSession probe,
      ServiceCheck serviceCheck,
      Bank bank) {
    this.settings = settings;
    this.log = log;
    this.cluster = cluster;
    this.relay = relay;
    this.disks = disks;
    this.probe = probe;
    this.serviceCheck = serviceCheck;
    crashCheck = new CrashCheck(log, disks::wasCorrupted);
    floods = new Floods(log, cluster.getInvite());
    exportRestore = new ExportRestore(log, bank, cluster.getLayout());
    allNodes = IntStream.range(0, settings.nodeCount()).boxed().toList();
  }

  /**
   * Runs one episode on a cluster in which every shard has its target owners.
   *
   * @throws IOException if a node exits by itself, or the shards do not regain their owners
   */
  void runEpisode(FaultKind faultKind, long seed) throws IOException {
    kind = faultKind;
    random = new Random(seed);
    List<Integer> minority = pickMinority();
    LOGGER.info("{} s: {}, minority {}", log.getMicros() / 1_000_000, kind, minority);
    log.addCount("faults." + kind, 1);
    if (kind == FaultKind.RESTORE
        || kind == FaultKind.RESTORE_IN_PARTITION
        || kind == FaultKind.KILL_ALL_AND_LOSE_DISKS) {
      stopAndRestartNodes(minority, disks::backUpNode, () -> {});
      waitForRecovery();
    }
    if (kind.isOutage()) {
      outageStartMicros = log.startOutage();
    }
    injectFault(minority);
    long endMicros = log.getMicros();
    endOutage();
    waitForService("after");
    log.recordMaximum("max_ms.service_after." + kind, (log.getMicros() - endMicros) / 1_000);
    waitForRecovery();
    checkNodeStatuses();
  }

  /** Injects the fault, holds it and ends it. */
  private void injectFault(List<Integer> minority) throws IOException {
    List<Integer> majority = pickNodes(settings.nodeCount() - settings.getMinoritySize());
    Peer victim = requireNonNull(cluster.getRunningNodes().get(minority.get(0)));
    switch (kind) {
      case KILL_MINORITY -> stopAndRestartNodes(minority, index -> {}, this::holdFault);
      case KILL_MAJORITY -> stopAndRestartNodes(majority, index -> {}, this::holdFault);
      case KILL_ZONE ->
          killNodes(
              index ->
                  FaultTestSettings.getZone(index)
                      .equals(FaultTestSettings.getZone(minority.get(0))));
      case KILL_VOLUNTEERS -> killNodes(settings::isVolunteer);
      case KILL_ALL -> killAllNodes();
      case KILL_ALL_AND_LOSE_DISKS -> {
        cluster.killAllNodes();
        applyToNodes(minority, this::loseDisk);
        applyToNodes(pickNodes(settings.nodeCount()), cluster::restartNode);
      }
      case WIPE ->
          stopAndRestartNodes(
              minority, index -> disks.wipeNode(index, random.nextBoolean()), () -> {});
      case RESTORE ->
          stopAndRestartNodes(
              minority,
              index -> disks.restoreNode(index, /* isInPlace= */ index != minority.get(0)),
              () -> {});
      case RESTORE_IN_PARTITION -> restoreInPartition(minority);
      case CORRUPT -> corruptNodes(minority);
      case PAUSE_MINORITY -> toggleNodes(minority, cluster::pauseNode, cluster::resumeNode);
      case PAUSE_MAJORITY -> toggleNodes(majority, cluster::pauseNode, cluster::resumeNode);
      case FULL_DISK_MINORITY -> fillDisks(minority);
      case FULL_DISK_ALL -> fillDisks(allNodes);
      case ROLLING_RESTART ->
          applyToNodes(pickNodes(settings.nodeCount()), this::restartNodeAndWait);
      case PARTITION_MINORITY -> holdPartition(isolateNodes(minority));
      case PARTITION_SIDES -> holdPartition(divideNodes());
      case MIXED -> mixFaults();
      case BAD_DATAGRAMS -> {
        relay.setBadFraction(0.1);
        holdFault();
        relay.setBadFraction(0);
      }
      case DUPLICATE -> duplicateNode(minority.get(0));
      case MEMBER_FLOOD -> {
        holdFlood(victim, floods.startMemberFlood(victim, new Random(random.nextLong())));
        checkFloodIsWellFormed(victim);
      }
      case OUTSIDER_FLOOD ->
          holdFlood(victim, floods.startOutsiderFlood(victim, new Random(random.nextLong())));
      case OVERLOAD -> overloadNodes();
      case RESTORE_EXPORT -> exportRestore.restoreExport();
    }
  }

  /** Waits for a random time, and checks that service continues unless the fault is an outage. */
  private void holdFault() {
    RunLog.sleepMillis(random.nextLong(500, settings.maxFaultDuration().toMillis()));
    if (!kind.isOutage()) {
      waitForService("during");
    } else if (kind == FaultKind.KILL_MAJORITY
        || kind == FaultKind.PAUSE_MAJORITY
        // A full tmpfs still accepts the writes that reuse the space of SQLite's log.
        || (kind == FaultKind.FULL_DISK_ALL && !settings.usesTmpfs())) {
      checkRefusal();
    }
    cluster
        .readResidentBytes()
        .forEach(bytes -> log.recordMaximum("max_mib.node_resident", bytes >> 20));
  }

  private void checkRefusal() {
    TransactionRequest request =
        TransactionRequest.newBuilder().put("probe/" + log.getMicros(), "").build();
    TransactionResult result = probe.commitRequest(request, REFUSAL_TIMEOUT_MILLIS).join();
    log.addCount("checks.refusals_without_quorum", 1);
    if (CallResult.fromResult(result) != CallResult.REFUSED_UNAVAILABLE) {
      log.addViolation("a new transaction during " + kind + " returned " + result);
    }
  }

  private void waitForService(String preposition) {
    long startMicros = log.getMicros();
    serviceCheck.waitForService(preposition + " " + kind);
    log.recordMaximum("max_ms.service_check", (log.getMicros() - startMicros) / 1_000);
  }

  private void waitForRecovery() throws IOException {
    long startMicros = log.getMicros();
    cluster.waitUntilReady(RECOVERY_TIMEOUT);
    log.recordMaximum(
        "max_ms.target_owners_after_service", (log.getMicros() - startMicros) / 1_000);
  }

  /** The quorums count as reachable once every process answers, before any of them has rejoined. */
  private void endOutage() {
    checkNodeStatuses();
    if (log.getOutageEndMicros() == Operation.NEVER) {
      log.endOutage(outageStartMicros);
    }
  }

  /** Checks that every node answers and has not crashed. */
  private void checkNodeStatuses() {
    cluster
        .getRunningNodes()
        .forEach(
            (index, node) ->
                probe
                    .fetchStatus(node, RECOVERY_TIMEOUT)
                    .ifPresentOrElse(
                        status -> crashCheck.checkStatus(index, status),
                        () ->
                            log.addViolation("node " + index + " does not answer after " + kind)));
  }

  private void stopAndRestartNodes(
      List<Integer> nodes, NodeAction whileStopped, Runnable beforeRestart) throws IOException {
    applyToNodes(nodes, cluster::killNode);
    applyToNodes(nodes, whileStopped);
    beforeRestart.run();
    applyToNodes(nodes, cluster::restartNode);
  }

  private void killNodes(Predicate<Integer> isVictim) throws IOException {
    stopAndRestartNodes(allNodes.stream().filter(isVictim).toList(), index -> {}, this::holdFault);
  }

  private void toggleNodes(List<Integer> nodes, NodeAction start, NodeAction end)
      throws IOException {
    applyToNodes(nodes, start);
    holdFault();
    applyToNodes(nodes, end);
  }

  private void fillDisks(List<Integer> nodes) throws IOException {
    toggleNodes(nodes, index -> disks.setFull(index, true), index -> disks.setFull(index, false));
  }

  private void killAllNodes() throws IOException {
    for (int count = random.nextInt(2); count >= 0; count--) {
      cluster.killAllNodes();
      applyToNodes(pickNodes(settings.nodeCount()), cluster::restartNode);
      RunLog.sleepMillis(count * random.nextLong(4_000));
    }
  }

  private void loseDisk(int index) throws IOException {
    switch (random.nextInt(3)) {
      case 0 -> disks.wipeNode(index, random.nextBoolean());
      case 1 -> disks.restoreNode(index, /* isInPlace= */ true);
      default -> disks.corruptNode(index, random);
    }
  }

  private void corruptNodes(List<Integer> nodes) throws IOException {
    log.waitUntil("a checkpoint", RECOVERY_TIMEOUT, () -> disks.hasCheckpoint(nodes.get(0)));
    applyToNodes(nodes, cluster::killNode);
    disks.corruptEveryPage(nodes.get(0));
    applyToNodes(nodes, index -> disks.corruptNode(index, random));
    applyToNodes(nodes, cluster::restartNode);
  }

  /** The middle node of an odd number is both restored and cut off. */
  private void restoreInPartition(List<Integer> nodes) throws IOException {
    DatagramRelay.Partition partition = isolateNodes(nodes.subList(nodes.size() / 2, nodes.size()));
    relay.setPartition(partition);
    stopAndRestartNodes(
        nodes.subList(0, (nodes.size() + 1) / 2),
        index -> disks.restoreNode(index, /* isInPlace= */ true),
        () -> {});
    holdPartition(partition);
  }

  private void restartNodeAndWait(int index) throws IOException {
    cluster.restartNode(index);
    RunLog.sleepMillis(random.nextLong(settings.maxFaultDuration().toMillis() / 4));
  }

  private void holdPartition(DatagramRelay.Partition partition) {
    relay.setPartition(partition);
    holdFault();
    relay.setPartition(DatagramRelay.Partition.NONE);
  }

  private DatagramRelay.Partition isolateNodes(List<Integer> nodes) {
    int direction = random.nextInt(4);
    return (source, target) ->
        source >= 0
            && target >= 0
            && nodes.contains(source) != nodes.contains(target)
            && direction != (nodes.contains(source) ? 0 : 1);
  }

  private DatagramRelay.Partition divideNodes() {
    List<Integer> order = pickNodes(settings.nodeCount());
    int sideCount = random.nextInt(2, 4);
    IntUnaryOperator findSide =
        index -> Math.floorMod(index < 0 ? index : order.indexOf(index), sideCount);
    return (source, target) -> findSide.applyAsInt(source) != findSide.applyAsInt(target);
  }

  private void mixFaults() throws IOException {
    for (int step = 0; step < 6; step++) {
      Set<List<Integer>> blockedLinks =
          Lists.cartesianProduct(allNodes, allNodes).stream()
              .filter(link -> random.nextInt(5) == 0)
              .collect(Collectors.toSet());
      relay.setPartition((source, target) -> blockedLinks.contains(List.of(source, target)));
      List<Integer> nodes = pickNodes(2);
      cluster.pauseNode(nodes.get(0));
      restartNodeAndWait(nodes.get(1));
      RunLog.sleepMillis(random.nextLong(2_000));
      cluster.resumeNode(nodes.get(0));
    }
    relay.setPartition(DatagramRelay.Partition.NONE);
  }

  /** Runs a copy of a node's directory beside the node, on the relay's spare port. */
  private void duplicateNode(int index) throws IOException {
    ClusterLayout layout = cluster.getLayout();
    ClusterLayout spare =
        new ClusterLayout(
            layout.directory().resolve("duplicate"),
            layout.hosts().first(),
            layout.basePort() + layout.nodeCount() + settings.siblingCount(),
            1);
    stopAndRestartNodes(
        List.of(index), unused -> disks.copyNode(index, spare.getNodeDirectory(0)), () -> {});
    // A copy joins the network only if it is confirmed, and its original does not answer its start.
    try (DataDirectory copy = DataDirectory.lockDirectory(spare.getNodeDirectory(0))) {
      copy.markStoreAsCopy();
    }
    cluster.pauseNode(index);
    try (LocalCluster duplicate =
        LocalCluster.start(spare, FaultTest.LAUNCHER, cluster.getInvite())) {
      RunLog.sleepMillis(3_000);
      cluster.resumeNode(index);
      // Both copies are eligible after this wait.
      RunLog.sleepMillis(3_000);
      holdFault();
      duplicate.describeExitedNodes().forEach(log::addViolation);
      duplicate.killAllNodes();
    }
  }

  /** Checks that the flooded node itself serves another client, since a quorum can omit it. */
  private void holdFlood(Peer victim, Closeable flood) throws IOException {
    RepeatedTask.Step askVictim =
        () -> {
          RunLog.sleepMillis(200);
          long startMicros = log.getMicros();
          if (probe.fetchStatus(victim, STATUS_TIMEOUT).isEmpty()) {
            log.addViolation(
                "the flooded node did not answer another client within 10 s during " + kind);
          }
          log.recordMaximum("max_ms.reply_during." + kind, (log.getMicros() - startMicros) / 1_000);
        };
    try (flood;
        RepeatedTask unused = new RepeatedTask(log, "flood-probe", askVictim)) {
      holdFault();
    }
  }

  /** A request that the node rejects as malformed takes no lock, and tests nothing. */
  private void checkFloodIsWellFormed(Peer victim) {
    long malformedCount =
        probe
            .fetchStatus(victim, RECOVERY_TIMEOUT)
            .map(status -> status.getCountersOrDefault("malformed_messages", 0))
            .orElse(0L);
    if (malformedCount > 0) {
      log.addViolation("the flooded node rejected " + malformedCount + " messages as malformed");
    }
  }

  private void overloadNodes() throws IOException {
    String ownId = Long.toString(ProcessHandle.current().pid());
    String allowedCores =
        SystemCommands.runCommand("taskset", "-pc", ownId).replaceFirst(".* ", "");
    setAffinity(allowedCores.replaceFirst(".*[,-]", ""));
    try (Closeable unused = floods.startOverload(new Random(random.nextLong()))) {
      RunLog.sleepMillis(2 * settings.maxFaultDuration().toMillis());
      holdFault();
    }
    endOutage();
    long endMicros = log.getMicros();
    waitForService("on one core after");
    log.recordMaximum(
        "max_ms.service_on_one_core_after.overload", (log.getMicros() - endMicros) / 1_000);
    waitForRecovery();
    setAffinity(allowedCores);
  }

  private void setAffinity(String cores) throws IOException {
    applyToNodes(
        allNodes,
        index ->
            SystemCommands.runCommand(
                "taskset",
                "-apc",
                cores,
                SystemCommands.readProcessId(cluster.getLayout(), index)));
  }

  /** The process with siblings is in most minorities. It has no duplicate, which has one port. */
  private List<Integer> pickMinority() {
    List<Integer> nodes = pickNodes(settings.nodeCount());
    if (settings.siblingCount() > 0) {
      boolean isIncluded = kind != FaultKind.DUPLICATE && random.nextInt(4) > 0;
      int lastIndex = settings.nodeCount() - 1;
      Collections.swap(nodes, nodes.indexOf(lastIndex), isIncluded ? 0 : lastIndex);
    }
    return nodes.subList(0, settings.getMinoritySize());
  }

  private List<Integer> pickNodes(int count) {
    List<Integer> shuffled = new ArrayList<>(allNodes);
    Collections.shuffle(shuffled, random);
    return shuffled.subList(0, count);
  }

  private static void applyToNodes(List<Integer> nodes, NodeAction action) throws IOException {
    for (int index : nodes) {
      action.applyAction(index);
    }
  }
}
