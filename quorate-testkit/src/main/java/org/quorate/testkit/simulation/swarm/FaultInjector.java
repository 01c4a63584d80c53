package org.quorate.testkit.simulation.swarm;

import com.google.common.collect.Lists;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Records;
import org.quorate.protocol.runtime.Counters;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.MessageObserver;
import org.quorate.testkit.simulation.network.SimulatedHost;

/** Injects the planned kinds of fault at random times, or just after a chosen kind of message. */
final class FaultInjector implements MessageObserver {
  private static final List<Message.BodyCase> TRIGGER_KINDS =
      List.of(
          Message.BodyCase.VOTES,
          Message.BodyCase.VOTE_COPY,
          Message.BodyCase.REGISTER_REQUEST,
          Message.BodyCase.REGISTER_REPLY,
          Message.BodyCase.REGISTER_COPY,
          Message.BodyCase.OUTCOME_REPLY,
          Message.BodyCase.OUTCOME_ANNOUNCEMENT,
          Message.BodyCase.BREAK_REPLY,
          Message.BodyCase.STAGE_REPLY,
          Message.BodyCase.SUCCESSOR_REQUEST,
          Message.BodyCase.SUCCESSOR_REPLY,
          Message.BodyCase.HANDOFF,
          Message.BodyCase.DELTA_REQUEST,
          Message.BodyCase.DELTA_REPLY);

  private static final List<Long> REPLACEMENT_DELAYS_MILLIS = List.of(15_000L, 30_000L);

  private static final long FOUNDING_POLL_MILLIS = 1_000;

  private final SimulatedCluster cluster;
  private final RunPlan plan;
  private final Counters counters;
  private final FaultContext context;
  private final Choices choices;
  private final NetworkFaults networkFaults;
  private final TransientFaults transientFaults;
  private final PermanentFaults permanentFaults;
  private final MinorityRollbacks rollbacks;
  private final QuorumMonitor quorums;
  private final List<Message.BodyCase> armedTriggers = new ArrayList<>();
  private final Set<Long> queuedAttempts = new HashSet<>();
  private boolean awaitsQueuedAttempt;

  /** Starts to watch the configurations of {@code cluster}, which has no nodes yet. */
  FaultInjector(
      SimulatedCluster cluster,
      RunPlan plan,
      RollbackObserver rollbackObserver,
      Counters counters) {
    this.cluster = cluster;
    this.plan = plan;
    this.counters = counters;
    context = new FaultContext(cluster, plan);
    quorums = new QuorumMonitor(cluster, context.health, context.budget);
    choices = context.choices;
    networkFaults = new NetworkFaults(context);
    transientFaults = new TransientFaults(context);
    permanentFaults = new PermanentFaults(context, this::countFault);
    rollbacks = new MinorityRollbacks(context, networkFaults, rollbackObserver);
    cluster.getNetwork().addObserver(context.budget);
  }

  QuorumMonitor getQuorums() {
    return quorums;
  }

  ClusterHealth getHealth() {
    return context.health;
  }

  /** Returns the known issue whose trigger has occurred, or null. */
  @Nullable String getKnownIssue() {
    return rollbacks.getKnownIssue();
  }

  void start() {
    cluster.getNetwork().setLinkModel(networkFaults);
    cluster.getNetwork().addObserver(this);
    context.scheduleStep(choices.random().nextLong(plan.faultGapMillis()), this::injectFirstFault);
    cluster.getQueue().scheduleMillis(FOUNDING_POLL_MILLIS, this::permitFirstFounding);
  }

  /** An operator permits a founding only while the network has never had three owners. */
  private void permitFirstFounding() {
    if (context.budget.getNeededConfigurations().stream()
        .allMatch(Configuration::getAwaitsOwners)) {
      cluster.getRunningNodes().stream()
          .filter(SimulatedNode::awaitsFoundingPermit)
          .forEach(SimulatedNode::permitFounding);
      cluster.getQueue().scheduleMillis(FOUNDING_POLL_MILLIS, this::permitFirstFounding);
    }
  }

  /** Ends every fault, and does what an operator would have to do. */
  void stopFaults() {
    cluster.logEvent("faults stop");
    cluster.getNetwork().removeObserver(this);
    context.stopFaults();
    addReplacementNodes();
    // A configuration may still grow before its owners have noticed the last deaths.
    for (long delayMillis : REPLACEMENT_DELAYS_MILLIS) {
      cluster.getQueue().scheduleMillis(delayMillis, this::addReplacementNodes);
    }
    cluster.getRunningNodes().stream().filter(this::hasStaleInvite).forEach(SimulatedNode::restart);
  }

  /** Supplies up to 3 nodes, since no configuration shrinks below that by itself. */
  private void addReplacementNodes() {
    int ownerCount =
        context.budget.getNeededConfigurations().stream()
            .mapToInt(
                configuration ->
                    configuration.getAwaitsOwners() ? 3 : configuration.getRoute().getOwnersCount())
            .max()
            .orElseThrow();
    while (cluster.computeOwnerCount() < Math.min(ownerCount, 3)) {
      cluster.addNode();
    }
  }

  /** Returns whether a stopped fault still has an effect that only time ends. */
  boolean hasLingeringFaults() {
    return networkFaults.hasDelayedDatagrams()
        || rollbacks.isPartitioned()
        || permanentFaults.hasClones()
        || cluster.getRunningNodes().stream().anyMatch(SimulatedNode::isInLongTask);
  }

  @Override
  public void observeSend(SimulatedHost sender, Peer recipient, Message message) {
    if (awaitsQueuedAttempt
        && isVoteAfterQueueing(message.getLockRequest())
        && !rollbacks.isInProgress()) {
      awaitsQueuedAttempt = false;
      transientFaults.restartMajority(sender);
      countFault(FaultKind.RESTART_WHILE_QUEUED);
    }
    if (!armedTriggers.isEmpty() && armedTriggers.remove(message.getBodyCase())) {
      counters.increment("fault_triggered_by_message");
      context.scheduleStep(
          choices.drawChance(0.5) ? 0 : choices.drawInteger(0, 2 * plan.maxDelayMillis()),
          () -> injectRandomFault(sender));
    }
  }

  /** Returns whether {@code request} asks for votes on an update that has waited in a queue. */
  private boolean isVoteAfterQueueing(LockRequest request) {
    if (request.getBackupsCount() > 0) {
      return queuedAttempts.contains(request.getAttemptId());
    }
    if (request.getEntriesList().stream().anyMatch(entry -> Records.isShared(entry.getChange()))) {
      queuedAttempts.add(request.getAttemptId());
    }
    return false;
  }

  /** Every run gets a fault: a crash, if no planned kind takes effect at once. */
  private void injectFirstFault() {
    SimulatedNode victim = choices.drawElement(cluster.getRunningNodes());
    if (plan.faults().stream().noneMatch(kind -> injectFault(kind, victim))) {
      injectFault(FaultKind.CRASH, victim);
    }
    scheduleNextFault();
  }

  private void scheduleNextFault() {
    context.scheduleStep(
        choices.random().nextLong(2 * plan.faultGapMillis()),
        () -> {
          if (choices.drawChance(plan.triggeredFraction())) {
            armedTriggers.add(choices.drawElement(TRIGGER_KINDS));
          } else {
            injectRandomFault(null);
          }
          scheduleNextFault();
        });
  }

  private void injectRandomFault(@Nullable SimulatedHost preferredHost) {
    List<SimulatedNode> nodes = cluster.getRunningNodes();
    if (!nodes.isEmpty() && !rollbacks.isInProgress()) {
      SimulatedNode victim =
          nodes.stream()
              .filter(node -> node.getHost().equals(preferredHost))
              .findFirst()
              .orElseGet(() -> choices.drawElement(nodes));
      injectFault(choices.drawElement(plan.faults()), victim);
    }
  }

  private boolean injectFault(FaultKind kind, SimulatedNode victim) {
    boolean applied = applyFault(kind, victim);
    if (applied) {
      quorums.sampleQuorums();
      countFault(kind);
    }
    return applied;
  }

  /** Returns whether the fault has taken effect already. */
  private boolean applyFault(FaultKind kind, SimulatedNode victim) {
    return switch (kind) {
      case LOSS -> applyNow(networkFaults::injectLoss);
      case DUPLICATION -> applyNow(networkFaults::injectDuplication);
      case LONG_DELAY -> applyNow(networkFaults::injectLongDelays);
      case PARTITION -> applyNow(() -> networkFaults.injectPartition(victim));
      case ONE_WAY_PARTITION -> applyNow(() -> networkFaults.injectOneWayPartition(victim));
      case PARTIAL_PARTITION -> applyNow(() -> networkFaults.injectPartialPartition(victim));
      case DROPPED_MESSAGE_KIND -> applyNow(() -> networkFaults.dropMessageKinds(victim));
      case HELD_MESSAGE_KIND -> applyNow(() -> networkFaults.holdMessageKinds(victim));
      case REORDERED_ATTEMPTS -> applyNow(networkFaults::reorderAttempts);
      case REPLAYED_ROUNDS -> networkFaults.replayRounds();
      case UNEVEN_CLIENT_LINKS -> applyNow(networkFaults::delayClientLinks);
      case UNREACHABLE_DECISIONS -> applyNow(networkFaults::cutOffDecisionRecords);
      case RESTART_WHILE_QUEUED -> applyLater(() -> awaitsQueuedAttempt = true);
      case PAUSE -> applyNow(() -> transientFaults.pauseNodes(victim));
      case CRASH -> applyNow(() -> transientFaults.crashNodes(context.drawVictims(victim)));
      case POWER_CUT -> applyNow(() -> transientFaults.crashNodes(cluster.getRunningNodes()));
      case ROLLING_RESTART -> applyNow(transientFaults::restartNodesInTurn);
      case ADDRESS_CHANGE -> applyNow(() -> transientFaults.changeAddress(victim));
      case CLOCK_JUMP -> applyNow(() -> transientFaults.shiftClocks(victim));
      case FULL_DISK -> applyNow(() -> transientFaults.fillDisks(victim));
      case SLOW_DISK -> applyNow(() -> transientFaults.slowDisks(victim));
      case SLOW_CPU -> applyNow(() -> transientFaults.slowCpus(victim));
      case GRAY_FAILURE -> applyNow(() -> transientFaults.injectGrayFailure(victim));
      case DRAIN -> applyNow(() -> transientFaults.drainNode(victim));
      case JOIN -> transientFaults.addNodes();
      case LEAVE -> permanentFaults.leaveNetwork(victim);
      case KILL -> permanentFaults.killNode(victim);
      case MASS_KILL -> permanentFaults.killManyNodes();
      case WIPE -> permanentFaults.wipeDisk(victim);
      case CLONE -> permanentFaults.cloneNode(victim);
      case MINORITY_ROLLBACK -> !permanentFaults.hasClones() && rollbacks.rollBackNodes();
      case PARTITIONED_ROLLBACK, PARTITIONED_RESTORE ->
          !permanentFaults.hasClones()
              && rollbacks.rollBackNodesInPartition(kind == FaultKind.PARTITIONED_RESTORE);
      case ROW_DAMAGE -> permanentFaults.damageRows(victim);
      case CORRUPTION -> applyLater(() -> permanentFaults.corruptDisk(victim));
      case FILE_RESTORE -> applyLater(() -> permanentFaults.restoreFilesLater(victim));
      case BLOCK_ROLLBACK -> applyLater(() -> permanentFaults.rollBackDiskLater(victim));
    };
  }

  private static boolean applyNow(Runnable fault) {
    fault.run();
    return true;
  }

  private static boolean applyLater(Runnable preparation) {
    preparation.run();
    return false;
  }

  private void countFault(FaultKind kind) {
    counters.increment("fault_" + kind.name().toLowerCase(Locale.ROOT));
  }

  /** A node that never joined, and whose bootstrap nodes are all gone, needs a new invite. */
  private boolean hasStaleInvite(SimulatedNode node) {
    List<InetSocketAddress> addresses = Lists.transform(node.getBootstrapPeers(), Peer::address);
    return node.getStatus().getRolesCount() == 0
        && cluster.getRunningNodes().stream()
            .noneMatch(other -> addresses.contains(other.getHost().getAddress()));
  }
}
