package org.quorate.testkit.simulation.swarm;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Peer;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Route;
import org.quorate.protocol.wire.StatusReply;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.SimulatedPeer;
import org.quorate.testkit.simulation.disk.DiskImage;
import org.quorate.testkit.simulation.network.MessageObserver;
import org.quorate.testkit.simulation.network.Partition;
import org.quorate.testkit.simulation.network.SimulatedHost;
import org.quorate.testkit.simulation.swarm.RollbackObserver.Rollback;

/**
 * Returns a minority of the machines to images from any earlier time, witnessed or not. A known
 * issue applies only once such a node has resumed a role outside the fault model; see {@link
 * ResumptionQuorums}.
 */
final class MinorityRollbacks implements MessageObserver {
  private static final int TIMED_BACKUP_COUNT = 6;
  private static final int EPOCH_BACKUP_COUNT = 6;
  private static final long POLL_INTERVAL_MILLIS = 500;

  /**
   * A restored node that has not rejoined.
   *
   * @param routes those of the roles that its image may resume
   * @param knownIssue what may follow if it resumes one outside the fault model
   */
  private record Victim(
      SimulatedNode node, List<Route> routes, Rollback rollback, String knownIssue) {}

  private record Backup(long captureMicros, Map<SimulatedNode, DiskImage> images) {}

  private final FaultContext context;
  private final SimulatedCluster cluster;
  private final Choices choices;
  private final NetworkFaults networkFaults;
  private final RollbackObserver observer;
  private final List<Backup> backups = new ArrayList<>();
  private final Set<Long> backedUpEpochs = new HashSet<>();
  private final List<Victim> victims = new ArrayList<>();
  private final Set<Victim> triggeringVictims = new HashSet<>();
  private final Map<SimulatedNode, Long> resumptionCounts = new HashMap<>();
  private final ResumptionQuorums quorums = new ResumptionQuorums();

  // Of the latest rollback.
  private final Set<ByteString> restoredKeys = new HashSet<>();
  private boolean restoresFiles;
  private boolean excludesOtherFaults;
  private boolean isPartitioned;
  private @Nullable String knownIssue;

  /** Starts to back up the nodes, before their first sync, in early epochs and at random times. */
  MinorityRollbacks(FaultContext context, NetworkFaults networkFaults, RollbackObserver observer) {
    this.context = context;
    this.cluster = context.cluster;
    this.choices = context.choices;
    this.networkFaults = networkFaults;
    this.observer = observer;
    if (context.plan.faults().contains(FaultKind.MINORITY_ROLLBACK)
        || context.plan.faults().contains(FaultKind.PARTITIONED_ROLLBACK)
        || context.plan.faults().contains(FaultKind.PARTITIONED_RESTORE)) {
      cluster.getNetwork().addObserver(this);
      cluster.getNetwork().addObserver(quorums);
      context.scheduleStep(0, this::captureBackup);
      for (int index = 0; index < TIMED_BACKUP_COUNT; index++) {
        context.scheduleStep(
            choices.drawLogUniform(100, context.plan.faultPhaseMillis()), this::captureBackup);
      }
    }
  }

  /** Returns whether no other fault may start, because a restored node has not rejoined. */
  boolean isInProgress() {
    victims.removeIf(victim -> hasRejoined(victim.node()));
    return excludesOtherFaults && !victims.isEmpty();
  }

  /** Returns whether restored nodes are cut off, which may outlast the other faults. */
  boolean isPartitioned() {
    return isPartitioned;
  }

  /** Returns the known issue whose trigger has occurred, or null. */
  @Nullable String getKnownIssue() {
    return knownIssue;
  }

  /**
   * Ends all other faults, and rolls back some nodes, usually during a power cut. Returns whether
   * there were any.
   */
  boolean rollBackNodes() {
    List<SimulatedNode> restored = rollBackMinority(/* restoresFiles= */ false);
    if (restored.isEmpty()) {
      return false;
    }
    excludesOtherFaults = true;
    List<SimulatedNode> stopped = choices.drawChance(0.7) ? listRemainingNodes() : restored;
    stopped.forEach(SimulatedNode::crash);
    context.runPendingRepairs();
    // The repairs have started the nodes that earlier faults had stopped.
    stopped.forEach(SimulatedNode::crash);
    startWhenReachable(stopped);
    return true;
  }

  /** Rolls back some nodes and cuts them off, while all other faults go on. */
  boolean rollBackNodesInPartition(boolean restoresFiles) {
    List<SimulatedNode> restored = rollBackMinority(restoresFiles);
    if (restored.isEmpty()) {
      return false;
    }
    excludesOtherFaults = false;
    List<SimulatedPeer> side = new ArrayList<>(restored);
    side.addAll(context.drawVictims(restored.get(0)));
    List<SimulatedClient> clients =
        cluster.getClients().stream()
            .filter(client -> client.isRunning() && choices.drawChance(0.5))
            .toList();
    side.addAll(clients);
    // A client that names a later epoch prevents a fork, so the clients may arrive after the wait.
    long arrivalMillis = choices.drawChance(0.3) ? 0 : choices.drawInteger(4_000, 14_000);
    Partition clientLinks = cluster.blockLinks(clients, restored);
    cluster.getQueue().scheduleMillis(arrivalMillis, clientLinks::heal);
    clients.forEach(client -> OldEpochCheck.scheduleRead(cluster, client, arrivalMillis));
    Partition partition = cluster.isolatePeers(side);
    isPartitioned = true;
    cluster
        .getQueue()
        .scheduleMillis(
            arrivalMillis + choices.drawInteger(2_000, 15_000),
            () -> {
              cluster.logEvent("the partition of the restored nodes heals");
              partition.heal();
              isPartitioned = false;
            });
    restored.forEach(SimulatedNode::start);
    return true;
  }

  @Override
  public void observeSend(SimulatedHost sender, Peer recipient, Message message) {
    if (message.hasStageRequest()
        && backedUpEpochs.size() < EPOCH_BACKUP_COUNT
        && backedUpEpochs.add(message.getStageRequest().getSource().getRoute().getEpoch())) {
      context.scheduleStep(0, this::captureBackup);
    }
    for (Victim victim : victims) {
      if (victim.node().getHost().equals(sender)
          && hasNewResumption(victim.node())
          && exceedsFaultModel(victim)
          && triggeringVictims.add(victim)) {
        observer.recordTrigger(victim.rollback());
        if (knownIssue == null) {
          knownIssue = victim.knownIssue();
          cluster.logEvent(victim.node() + " has resumed a role, which triggers " + knownIssue);
          cluster.stopAgreementChecks();
          context.budget.forbidLosses();
        }
      }
    }
  }

  private boolean hasNewResumption(SimulatedNode node) {
    long count = countResumptions(node);
    return count > requireNonNull(resumptionCounts.put(node, count));
  }

  /** A node recognizes restored files, so they excuse nothing. */
  private boolean exceedsFaultModel(Victim victim) {
    SimulatedHost host = victim.node().getHost();
    return !excludesOtherFaults
        && !restoresFiles
        && victim.routes().stream()
            .anyMatch(route -> !quorums.hasIntactMajority(host, route, restoredKeys));
  }

  private List<SimulatedNode> rollBackMinority(boolean restoresFiles) {
    if (backups.isEmpty() || isPartitioned || !victims.isEmpty()) {
      return List.of();
    }
    restoredKeys.clear();
    this.restoresFiles = restoresFiles;
    Backup commonBackup = choices.drawElement(backups);
    Collection<List<SimulatedNode>> machines =
        listRemainingNodes().stream()
            .collect(
                Collectors.groupingBy(
                    SimulatedNode::getMachineId, LinkedHashMap::new, Collectors.toList()))
            .values();
    List<List<SimulatedNode>> candidates = choices.drawElements(machines, machines.size());
    if (choices.drawChance(0.5)) {
      // The owners in the backup come first, since only they can resume its configuration.
      candidates.sort(
          Comparator.comparing(
              machine ->
                  machine.stream()
                      .allMatch(
                          node ->
                              RollbackWitnesses.listUnsealedRoutes(
                                      commonBackup.images().getOrDefault(node, DiskImage.EMPTY))
                                  .isEmpty())));
    }
    List<SimulatedNode> restored = new ArrayList<>();
    for (List<SimulatedNode> machine : candidates.subList(0, (machines.size() - 1) / 2)) {
      Backup backup = choices.drawChance(0.7) ? commonBackup : choices.drawElement(backups);
      if (backup.images().keySet().containsAll(machine)
          && machine.stream().allMatch(context.budget::permitsLoss)) {
        machine.forEach(node -> rollBackNode(node, backup));
        restored.addAll(machine);
      }
    }
    return restored;
  }

  private void rollBackNode(SimulatedNode node, Backup backup) {
    DiskImage image = requireNonNull(backup.images().get(node));
    victims.add(
        new Victim(
            node,
            RollbackWitnesses.listUnsealedRoutes(image),
            new Rollback(
                node.getHost(),
                Range.closed(backup.captureMicros(), cluster.getQueue().getMicros())),
            hasReplacedRoute(image) ? KnownIssues.FORK : KnownIssues.UNWITNESSED_ROLLBACK));
    resumptionCounts.put(node, countResumptions(node));
    restoredKeys.add(node.getHost().getPublicKey());
    if (restoresFiles) {
      node.restoreFilesInPlace(image);
    } else {
      node.rollBackDisk(image);
    }
  }

  private boolean hasReplacedRoute(DiskImage image) {
    return !Lists.transform(context.budget.getNeededConfigurations(), Configuration::getRoute)
        .containsAll(RollbackWitnesses.listUnsealedRoutes(image));
  }

  private static long countResumptions(SimulatedNode node) {
    return node.getCounters().getCounts().getOrDefault("roles_resumed", 0L);
  }

  private void captureBackup() {
    backups.add(
        new Backup(
            cluster.getQueue().getMicros(),
            Maps.toMap(cluster.getNodes(), SimulatedNode::captureDisk)));
  }

  private List<SimulatedNode> listRemainingNodes() {
    return cluster.getNodes().stream().filter(node -> !context.budget.isRemoved(node)).toList();
  }

  private void startWhenReachable(List<SimulatedNode> nodes) {
    if (networkFaults.hasDelayedDatagrams()) {
      cluster.getQueue().scheduleMillis(POLL_INTERVAL_MILLIS, () -> startWhenReachable(nodes));
      return;
    }
    nodes.stream()
        .filter(node -> !node.isRunning() && !context.budget.isRemoved(node))
        .forEach(SimulatedNode::start);
  }

  private boolean hasRejoined(SimulatedNode node) {
    if (!node.isRunning()) {
      return context.budget.isRemoved(node);
    }
    return Stream.concat(
            context.budget.getNeededConfigurations().stream(),
            node.getStatus().getRolesList().stream().map(StatusReply.Role::getConfiguration))
        .noneMatch(configuration -> LossBudget.namesLostIncarnation(configuration, node));
  }
}
