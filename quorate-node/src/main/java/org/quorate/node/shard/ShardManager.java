package org.quorate.node.shard;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.quorate.node.replica.DrainMode;
import org.quorate.node.replica.Replica;
import org.quorate.node.replica.ShardContext;
import org.quorate.node.replica.handoff.HandoffDriver;
import org.quorate.node.replica.handoff.HandoffPlanner;
import org.quorate.node.replica.handoff.SuccessorAcceptor;
import org.quorate.node.replica.health.Capacity;
import org.quorate.node.replica.health.FailureDetector;
import org.quorate.node.replica.health.HeartbeatService;
import org.quorate.node.replica.restart.ConflictReporter;
import org.quorate.node.replica.restart.EpochProber;
import org.quorate.node.replica.restart.FoundingGate;
import org.quorate.node.replica.restart.ReplicaResumer;
import org.quorate.node.replica.restart.RestoreNotices;
import org.quorate.node.replica.retention.RetentionClock;
import org.quorate.node.replica.retention.RetentionSweep;
import org.quorate.node.replica.retention.RowCollector;
import org.quorate.node.restore.AdoptionCheck;
import org.quorate.node.restore.AdoptionPages;
import org.quorate.node.restore.ReceiptLocks;
import org.quorate.node.restore.RecordArchive;
import org.quorate.node.restore.RevivalService;
import org.quorate.node.sync.CopyManager;
import org.quorate.node.sync.CopyServer;
import org.quorate.node.sync.Reconciler;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.runtime.MessageHandler;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.Handoff;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.RoleId;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.protocol.wire.Route;
import org.quorate.protocol.wire.StatusReply;

/** Shard management of one node: wires its parts together and routes their messages. */
public final class ShardManager {

  private static final int MAX_RUNNING_HANDOFF_COUNT = 4;

  private record ActiveReplica(Replica replica, HandoffDriver driver, Reconciler reconciler) {}

  private final ShardContext context;
  private final ReplicaResumer resumer;
  private final EpochProber prober;
  private final ConflictReporter conflicts;
  private final FailureDetector detector;
  private final Capacity capacity;
  private final HeartbeatService heartbeats;
  private final RetentionClock retention;
  private final SuccessorAcceptor acceptor;
  private final CopyServer copyServer;
  private final CopyManager copies;
  private final RowCollector collector;
  private final RevivalService revivals;
  private final AdoptionCheck adoptionCheck;
  private final RestoreNotices restoreNotices;
  private final LeaveGuard leaveGuard;
  private final Map<RoleId, ActiveReplica> activeReplicas = new LinkedHashMap<>();
  private final List<Runnable> drainCallbacks = new ArrayList<>();

  /** Creates an idle manager. */
  public ShardManager(ShardContext context, RecordArchive archive) {
    this.context = context;
    restoreNotices = new RestoreNotices(context);
    resumer = new ReplicaResumer(context, restoreNotices);
    leaveGuard = new LeaveGuard(context);
    prober = new EpochProber(context);
    conflicts = new ConflictReporter(context);
    detector = new FailureDetector(context);
    capacity = new Capacity(context);
    heartbeats = new HeartbeatService(context, resumer, detector, capacity);
    retention = new RetentionClock(context);
    acceptor = new SuccessorAcceptor(context, retention);
    copies = new CopyManager(context, this::handleCopyDropped, this::handleCopyAbandoned);
    copyServer = new CopyServer(context, copies);
    revivals = new RevivalService(context, copies);
    adoptionCheck = new AdoptionCheck(context);
    collector =
        new RowCollector(
            context,
            () -> Iterables.concat(copies.getShards(), revivals.getMergingShards()),
            archive);
    context.replicas().addListener(this::handleReplicaChange);
  }

  /** See {@link RowCollector#markOrphanedRows}. */
  public void markOrphanedRows() {
    collector.markOrphanedRows();
  }

  /** Starts the periodic work. The start of this incarnation must be durable. */
  public void start() {
    collector.start();
    handleTick();
  }

  /** Returns the handler of each kind of message about shards. */
  public Map<Message.BodyCase, MessageHandler> getHandlers() {
    return ImmutableMap.<Message.BodyCase, MessageHandler>builder()
        .put(
            Message.BodyCase.HEARTBEAT,
            (sender, message) -> heartbeats.handleHeartbeat(sender, message.getHeartbeat()))
        .put(
            Message.BodyCase.HANDOFF,
            (sender, message) -> handleHandoff(sender, message.getHandoff()))
        .put(
            Message.BodyCase.STAGE_REQUEST,
            (sender, message) ->
                copies.handleStageRequest(
                    sender, message, capacity.reserveRoom(message.getStageRequest())))
        .put(Message.BodyCase.SUCCESSOR_REQUEST, acceptor::handleRequest)
        .put(Message.BodyCase.RANGE_REQUEST, copyServer::handleRangeRequest)
        .put(
            Message.BodyCase.SETTLEMENT_REQUEST,
            (sender, message) -> RetentionSweep.handleRequest(context, sender, message))
        .put(Message.BodyCase.DELTA_REQUEST, copyServer::handleDeltaRequest)
        .put(Message.BodyCase.REVIVE_REQUEST, revivals::handleRequest)
        .put(
            Message.BodyCase.REPLACING_ROUTE,
            (sender, message) -> handleReplacingRoute(message.getReplacingRoute()))
        .put(
            Message.BodyCase.RECEIPT_LOCK_REQUEST,
            (sender, message) -> ReceiptLocks.handleRequest(context, sender, message))
        .put(
            Message.BodyCase.ADOPTION_PAGE_REQUEST,
            (sender, message) -> AdoptionPages.handleRequest(context, sender, message))
        .put(
            Message.BodyCase.RESTORE_NOTICE,
            (sender, message) -> restoreNotices.handleNotice(message.getRestoreNotice()))
        .put(Message.BodyCase.COMMIT_LIST_REQUEST, revivals::handleCommitListRequest)
        .put(
            Message.BodyCase.CONFLICT_REPORT,
            (sender, message) -> conflicts.handleReport(sender, message.getConflictReport()))
        .put(
            Message.BodyCase.CONFLICTING_ROUTE,
            (sender, message) ->
                conflicts.handleForwardedRoute(sender, message.getConflictingRoute()))
        .put(
            Message.BodyCase.EPOCH_PROBE,
            (sender, message) -> prober.handleProbe(sender, message.getEpochProbe()))
        .put(
            Message.BodyCase.ROUTE_REQUEST,
            (sender, message) -> {
              // A member could otherwise keep a shard from resuming, by naming any epoch.
              if (!sender.principal().isMember()) {
                message.getRouteRequest().getTargetsList().forEach(resumer::recordReportedEpoch);
              }
            })
        .buildOrThrow();
  }

  /** Asks to be replaced everywhere, and runs {@code onDrained} once this node has no replica. */
  public void drain(DrainMode mode, Runnable onDrained) {
    context.availability().requestDrain(mode);
    if (mode == DrainMode.LEAVE) {
      leaveGuard.startLeave();
    }
    drainCallbacks.add(onDrained);
    context.directory().setDraining(true);
    heartbeats.announceReplicas();
  }

  /** Adds the replicas and their warnings to {@code status}. */
  public FoundingGate getFoundingGate() {
    return resumer.getFoundingGate();
  }

  public void describeReplicas(StatusReply.Builder status) {
    new ReplicaStatus(context, resumer, Maps.transformValues(activeReplicas, ActiveReplica::driver))
        .describeReplicas(status);
    adoptionCheck.addWarning(status);
    restoreNotices.addWarning(status);
    leaveGuard.addWarning(status);
    new DiskStatus(context).describeDisk(status);
    for (Configuration copy : collector.listFormerCopies()) {
      status.addFormerRoles(
          StatusReply.Role.newBuilder().setConfiguration(copy).setPhase(RolePhase.ROLE_RETIRED));
    }
    status.addAllOrphanedShards(collector.listOrphanedShards());
    if (status.getOrphanedShardsCount() > 0) {
      status.addWarnings(
          "Damage to the store has removed roles, whose records this node keeps. If their shard"
              + " stays without a quorum while all nodes run, revive it with"
              + " \"quorate recover --invite FILE\".");
    }
  }

  private void handleHandoff(Peer sender, Handoff handoff) {
    if (context.replicas().learnHandoff(handoff)) {
      prober.reportForks(sender, handoff);
    } else {
      context
          .replicas()
          .getForks()
          .sendChosenRoutes(sender, handoff.getPredecessor().getRoute().getShard());
    }
  }

  private void handleReplacingRoute(Route route) {
    if (context.peer().routes().addRoute(route)) {
      // A restored node may know no running peer. The lookup contacts the owners of the route.
      context
          .directory()
          .resolveRoute(Shards.getStart(route.getShard()), route.getEpoch(), () -> {});
    }
    heartbeats.handleReplacingRoute(route);
  }

  private void handleCopyAbandoned() {
    collector.requestCollection();
  }

  private void handleCopyDropped(long shard) {
    collector.releaseRecords(shard);
  }

  private void handleReplicaChange(Replica replica) {
    ActiveReplica previous = replica.mayElect() ? null : activeReplicas.remove(replica.getId());
    if (previous != null) {
      previous.driver().close();
      previous.reconciler().close();
    }
    if (replica.mayElect()) {
      activeReplicas.computeIfAbsent(
          replica.getId(),
          id ->
              new ActiveReplica(
                  replica,
                  new HandoffDriver(
                      context,
                      replica,
                      retention,
                      new HandoffPlanner(context, replica, detector, capacity)),
                  new Reconciler(context, replica)));
    }
    if (replica.getPhase() == RolePhase.ROLE_RETIRED) {
      collector.handleRetirement(replica.getShard());
    }
    if (replica.isActive() || replica.getPhase() == RolePhase.ROLE_RETIRED) {
      collector.requestCollection();
    }
    copies.handleReplicaChange(replica);
    heartbeats.announceReplicas();
  }

  private void handleTick() {
    context.peer().schedule(FailureDetector.TICK_MILLIS, this::handleTick);
    context.availability().handleTick();
    leaveGuard.handleTick();
    context.directory().setDraining(!context.availability().acceptsShards());
    capacity.handleTick();
    heartbeats.handleTick();
    retention.handleTick();
    resumer.handleTick();
    prober.handleTick();
    conflicts.handleTick();
    copies.handleTick();
    adoptionCheck.handleTick();
    driveHandoffs();
    if (!drainCallbacks.isEmpty()
        && !context.availability().isLeavePostponed()
        && context.replicas().getReplicas().isEmpty()
        && (!context.availability().isLeaving()
            || (!copies.isStagedAsNewOwner() && collector.pollArchiving()))) {
      drainCallbacks.forEach(context.store()::sync);
      drainCallbacks.clear();
    }
  }

  /** The shards that are nearest to losing their quorum go first, and one turn is kept for them. */
  private void driveHandoffs() {
    List<ActiveReplica> ordered = new ArrayList<>(activeReplicas.values());
    ordered.sort(
        Comparator.comparingInt(active -> FailureDetector.countSpareOwners(active.replica())));
    int freeCount =
        context.peer().environment().load().scaleBudget(MAX_RUNNING_HANDOFF_COUNT)
            + 1
            - Iterables.size(Iterables.filter(ordered, active -> active.driver().isRunning()));
    for (ActiveReplica active : ordered) {
      boolean wasRunning = active.driver().isRunning();
      active.driver().handleTick(freeCount > 0, freeCount > 1);
      freeCount -= !wasRunning && active.driver().isRunning() ? 1 : 0;
    }
  }
}
