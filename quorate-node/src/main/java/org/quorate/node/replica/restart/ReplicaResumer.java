package org.quorate.node.replica.restart;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.quorate.node.replica.Configurations;
import org.quorate.node.replica.Replica;
import org.quorate.node.replica.ShardContext;
import org.quorate.node.replica.StartLineage;
import org.quorate.protocol.Epochs;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.Branches;
import org.quorate.protocol.routing.FormerOwners;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.wire.RoleId;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.protocol.wire.RouteRequest;
import org.quorate.protocol.wire.WriteMark;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a restarted node resumes a replica instead of rejoining through a handoff (R7). A
 * resumed replica serves no request. It elects its successors, and is a source of their copies.
 */
public final class ReplicaResumer {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaResumer.class);

  /** A reply counts for this long. */
  private static final long REPLY_VALIDITY_MILLIS = 5_000;

  /** How long silent owners get to answer, and successors to send two probes. */
  private static final long GRACE_MILLIS = 2 * EpochProber.INTERVAL_MILLIS + 500;

  private static final long SILENT_OWNER_WAIT_MILLIS = 3 * GRACE_MILLIS;

  /** The resumption of a replica that has been needed since {@code startMillis}. */
  private record Attempt(long startMillis, ResumptionMerge merge) {}

  /** What outlasts the attempts of one replica. */
  private static final class History {
    /** True once a lookup for a later route has ended. */
    boolean isRouteChecked;

    /** When the latest such lookup started; negative infinity if none has. */
    long routeLookupMillis = Long.MIN_VALUE / 2;

    /** When the wait began after which the replica resumed; infinity if it has not. */
    long waitStartMillis = Long.MAX_VALUE;
  }

  private final ShardContext context;
  private final RestoreNotices notices;
  private final FoundingGate founding;
  private final Map<RoleId, History> histories = new HashMap<>();
  private final Map<RoleId, Attempt> attempts = new HashMap<>();

  /** The replicas whose deferral by a report has been logged. */
  private final Set<RoleId> deferredReplicas = new HashSet<>();

  /** When a co-owner last reported a second process with this identity. */
  private long duplicateMillis = Long.MIN_VALUE / 2;

  public ReplicaResumer(ShardContext context, RestoreNotices notices) {
    this.context = context;
    this.notices = notices;
    founding = new FoundingGate(context.replicas(), context.lineage());
    context
        .replicas()
        .addListener(
            replica -> {
              if (replica.getStored().getRetired()) {
                deferredReplicas.remove(replica.getId());
                histories.remove(replica.getId());
                endAttempt(replica.getId());
              }
            });
  }

  public FoundingGate getFoundingGate() {
    return founding;
  }

  public void handleTick() {
    context.replicas().getReplicas().forEach(this::suspendIfReplaced);
    context.replicas().getReplicas().forEach(this::resumeIfNeeded);
  }

  /**
   * Applies the second rollback check to a mark that a co-owner has witnessed in {@code replica}.
   */
  public void handleWitness(Replica replica, WriteMark witnessed) {
    long named = replica.getNamedIncarnation();
    StartLineage lineage = context.lineage();
    if (!replica.isInherited()
        || !lineage.isTrusted(named)
        || !lineage.isContradicted(named, witnessed)) {
      return;
    }
    context.peer().countEvent("rollbacks_witnessed");
    LOGGER.warn("A co-owner of {} has seen writes that this store lacks", replica);
    lineage.distrustStartsBeforeRollback(witnessed);
    context.store().sync(() -> {});
    for (Replica other : context.replicas().getReplicas()) {
      if (other.isActing() && !lineage.isTrusted(other.getNamedIncarnation())) {
        context.replicas().suspendReplica(other);
      }
    }
  }

  /**
   * Notes the suspended replicas that are older than the route that a peer has for {@code target}.
   */
  public void recordReportedEpoch(RouteRequest.Target target) {
    long epoch = target.getKnownEpoch();
    for (Replica replica : context.replicas().getReplicas()) {
      if (!replica.isActing()
          && epoch > Math.max(replica.getId().getEpoch(), replica.getStored().getReportedEpoch())
          && Epochs.getGeneration(epoch) == Epochs.getGeneration(replica.getId().getEpoch())
          && !Branches.hasDivergedBefore(target.getKnownChain(), replica.getRoute().wire())
          && Shards.containsPosition(replica.getShard(), target.getPosition())) {
        context
            .replicas()
            .updateState(replica, replica.getStored().toBuilder().setReportedEpoch(epoch));
        context.store().sync(() -> {});
      }
    }
  }

  /** Returns whether {@code replica} is needed but only an operator can make it resume. */
  public boolean requiresAdoption(Replica replica) {
    return !replica.isActing()
        && !replica.isFenced()
        && !context.lineage().isTrusted(replica.getNamedIncarnation())
        && replica.countActivatedOwners() < replica.getQuorumSize()
        && context.getMonotonicMillis() - replica.getCreatedMillis() > GRACE_MILLIS;
  }

  /** Returns whether a report of a later epoch has kept {@code replica} from resuming. */
  public boolean isDeferredByReport(Replica replica) {
    return deferredReplicas.contains(replica.getId()) && isReportedSuperseded(replica);
  }

  /** Returns the addresses of the owners whose slow merges keep {@code replica} from resuming. */
  public List<String> listSlowOwners(Replica replica) {
    Attempt attempt = attempts.get(replica.getId());
    return attempt != null
            && context.getMonotonicMillis() - attempt.startMillis() > SILENT_OWNER_WAIT_MILLIS
        ? attempt.merge().listPendingAddresses()
        : ImmutableList.of();
  }

  /** Notes that a co-owner hears a second process with this identity. */
  public void recordDuplicate() {
    duplicateMillis = context.getMonotonicMillis();
  }

  /**
   * Returns whether this node may be a clone, and another copy of it is running, or the originals
   * of the owners that have moved could form a second majority with the owners that do not answer.
   * At most a minority counts as cloned.
   */
  public boolean mayHaveRivalQuorum(Replica replica) {
    if (!mayBeClone(replica)) {
      return false;
    }
    if (context.getMonotonicMillis() - duplicateMillis <= REPLY_VALIDITY_MILLIS) {
      return true;
    }
    int silentCount = 0;
    int movedCount = 0;
    for (int index = 0; index < replica.getViews().size(); index++) {
      if (index != replica.getOwnerIndex() && !hasReplied(replica.getViews().get(index))) {
        silentCount++;
      } else if (hasMoved(replica.getOwners().get(index))) {
        movedCount++;
      }
    }
    return silentCount + Math.min(movedCount, replica.getQuorumSize() - 1)
        >= replica.getQuorumSize();
  }

  /**
   * Returns whether {@code replica} would vote from another address, and another volume or machine,
   * than its named incarnation had. It then waits longer than an original does.
   */
  private boolean mayBeClone(Replica replica) {
    long named = replica.getNamedIncarnation();
    return !replica.isActing()
        && !replica.getStored().hasSuccessors()
        && context.lineage().isRelocatedSince(named)
        && !context.lineage().isAdopted(named)
        && hasMoved(replica.getOwners().get(replica.getOwnerIndex()));
  }

  private boolean hasMoved(Peer owner) {
    return !context.addresses().resolveAddress(owner).equals(owner);
  }

  /** Stops a replica of a fork, and a resumed replica whose configuration had already ended. */
  private void suspendIfReplaced(Replica replica) {
    if (replica.isActing()
        && (context.replicas().getForks().isFork(replica.getStored())
            || (replica.isInherited()
                && (isSuperseded(replica) || lacksChosenSuccessor(replica))))) {
      context.peer().countEvent("forks_stopped");
      LOGGER.warn("Stopping {}, because the network has replaced it", replica);
      context.replicas().suspendReplica(replica);
    }
  }

  private void resumeIfNeeded(Replica replica) {
    if (!isNeeded(replica)) {
      endAttempt(replica.getId());
      return;
    }
    Attempt attempt = attempts.computeIfAbsent(replica.getId(), id -> startAttempt(replica));
    lookUpLaterRoute(replica);
    for (int index = 0; index < replica.getViews().size(); index++) {
      Replica.OwnerView view = replica.getViews().get(index);
      if (hasReplied(view) && view.phase != RolePhase.ROLE_ABSENT) {
        attempt.merge().startPull(index);
      }
    }
    long waitStartMillis = Math.min(attempt.startMillis(), findInheritedWaitStart(replica));
    if (attempt.merge().isPulling()
        || !attempt.merge().hasRepairedLostRegions()
        || context.getMonotonicMillis() - waitStartMillis
            < computeWaitMillis(replica) + (mayBeClone(replica) ? GRACE_MILLIS : 0)
        || mayHaveRivalQuorum(replica)) {
      return;
    }
    if (isReportedSuperseded(replica) || lacksChosenSuccessor(replica)) {
      context.peer().countEvent("resumptions_deferred");
      if (deferredReplicas.add(replica.getId())) {
        LOGGER.warn("Not resuming {}, because a client or node reports a later epoch", replica);
      }
      // A co-owner may have accepted the successor since the merge.
      endAttempt(replica.getId());
      return;
    }
    context.peer().countEvent("roles_resumed");
    LOGGER.info("Resuming {}, which has too few running owners", replica);
    endAttempt(replica.getId());
    getHistory(replica).waitStartMillis = waitStartMillis;
    context.replicas().setResumptionStartMillis(waitStartMillis);
    context.lineage().recordResumption();
    replica.startTerm(context.peer().clock().getMillis());
    context.readMarks().restoreMarks();
    context.replicas().updateState(replica, replica.getStored().toBuilder().clearLostRegions());
    context.replicas().resumeReplica(replica);
  }

  /**
   * Returns whether {@code replica} may resume, and a majority has answered but cannot run a
   * handoff.
   */
  private boolean isNeeded(Replica replica) {
    return !replica.isActing()
        && !replica.isFenced()
        && (!context.replicas().getFences().isReplacedByRevival(replica.getId())
            || context.replicas().getFences().isContestingInLostEpoch(replica))
        && context.lineage().isTrusted(replica.getNamedIncarnation())
        && !context.replicas().getForks().isFork(replica.getStored())
        && !context.replicas().getConflicts().isStopped(replica)
        && !notices.isNetworkReplaced()
        && !founding.lacksPermit(replica)
        && !context.replicas().getForks().isDiscarded(replica.getShard())
        && !isSuperseded(replica)
        && 1 + countReplies(replica, view -> true) >= replica.getQuorumSize()
        && countReplies(
                replica,
                view -> view.isActivated() && !view.lacksOutcomes && !view.health.isDiskFailing())
            < replica.getQuorumSize();
  }

  /** Returns how long peers that have not answered get to contradict {@code replica}. */
  private long computeWaitMillis(Replica replica) {
    boolean isComplete = hasAllReplies(replica);
    boolean needsProbe =
        FormerOwners.isSmall(replica.getRoute().wire())
            && !replica.getStored().hasSuccessors()
            && !context.lineage().isAdopted(replica.getNamedIncarnation());
    if ((needsProbe && !isComplete)
        || context.replicas().getForks().findReplacingRoute(replica) != null) {
      return SILENT_OWNER_WAIT_MILLIS;
    }
    if (countReplies(replica, view -> view.isActivated() || view.phase == RolePhase.ROLE_JOINING)
        >= replica.getQuorumSize()) {
      // The joining owners are about to make a running majority.
      return 2 * GRACE_MILLIS;
    }
    // A sealed replica serves only copies.
    return isComplete && getHistory(replica).isRouteChecked && replica.getStored().hasSuccessors()
        ? 0
        : GRACE_MILLIS;
  }

  /**
   * Returns when the wait for the resumption of the predecessor of {@code replica} began, if that
   * has covered every owner that is silent now, and otherwise infinity. Those owners, and the
   * probes of later epochs, have then had as long as if the store had held {@code replica} from its
   * start.
   */
  private long findInheritedWaitStart(Replica replica) {
    Replica predecessor =
        context
            .replicas()
            .findReplica(
                Configurations.getRoleId(replica.getStored().getOrigin().getPredecessor()));
    if (predecessor == null) {
      return Long.MAX_VALUE;
    }
    for (int index = 0; index < replica.getViews().size(); index++) {
      Replica.OwnerView view = replica.getViews().get(index);
      if (index != replica.getOwnerIndex()
          && !hasReplied(view)
          && !((view.isFailed() || view.lacksReplica)
              && hasProbed(predecessor, replica.getOwners().get(index)))) {
        return Long.MAX_VALUE;
      }
    }
    return getHistory(predecessor).waitStartMillis;
  }

  private static boolean hasProbed(Replica replica, Peer peer) {
    int index = Configurations.findOwnerIndex(replica.getOwners(), peer);
    return replica.getOwners().contains(peer)
        || (index >= 0 && replica.listAcceptedAddresses(index).contains(peer));
  }

  private History getHistory(Replica replica) {
    return histories.computeIfAbsent(replica.getId(), id -> new History());
  }

  private Attempt startAttempt(Replica replica) {
    return new Attempt(
        context.getMonotonicMillis(),
        new ResumptionMerge(context, replica, () -> resumeIfNeeded(replica)));
  }

  private void endAttempt(RoleId id) {

    Attempt attempt = attempts.remove(id);
    if (attempt != null) {
      attempt.merge().close();
    }
  }

  private int countReplies(Replica replica, Predicate<Replica.OwnerView> predicate) {
    return Iterables.size(
        Iterables.filter(replica.getViews(), view -> hasReplied(view) && predicate.test(view)));
  }

  private boolean hasAllReplies(Replica replica) {
    return 1 + countReplies(replica, view -> true) == replica.getViews().size();
  }

  private boolean hasReplied(Replica.OwnerView view) {
    return context.getMonotonicMillis() - view.repliedMillis <= REPLY_VALIDITY_MILLIS;
  }

  private @Nullable ShardRoute findUncontestedRoute(Replica replica) {
    return context.replicas().getFences().isContestingInLostEpoch(replica)
        ? null
        : context.replicas().getForks().findReplacingRoute(replica);
  }

  /** One later epoch is not enough: every node that knew its handoff may have failed. */
  private boolean isSuperseded(Replica replica) {
    ShardRoute replacing = findUncontestedRoute(replica);
    return replacing != null && replacing.getEpoch() >= replica.getId().getEpoch() + 2;
  }

  /**
   * Returns whether a later route is known that {@code replica} has not accepted as its successor.
   * A majority has accepted the chosen one, so after the merge only a rollback explains its
   * absence.
   */
  private boolean lacksChosenSuccessor(Replica replica) {
    ShardRoute replacing = findUncontestedRoute(replica);
    return replacing != null
        && !Iterables.any(
            replica.getStored().getAccepted().getConfigurationsList(),
            accepted ->
                Configurations.getRoleId(accepted).equals(Branches.getRoleId(replacing.wire())));
  }

  /**
   * A sealed replica only serves copies, and an adopted store is expected to be behind its clients.
   */
  private boolean isReportedSuperseded(Replica replica) {
    return replica.getStored().getReportedEpoch()
            > replica.getId().getEpoch() + (replica.getStored().hasAccepted() ? 1 : 0)
        && !replica.getStored().hasSuccessors()
        && !context.lineage().isAdopted(replica.getNamedIncarnation());
  }

  /**
   * If every owner was lost or restored, only the DHT knows that the shard has other owners. The
   * lookup repeats, because a node that has just started has few contacts.
   */
  private void lookUpLaterRoute(Replica replica) {
    History history = getHistory(replica);
    long nowMillis = context.getMonotonicMillis();
    if (context.directory().countRoutingEntries() == 0
        || nowMillis - history.routeLookupMillis < EpochProber.INTERVAL_MILLIS) {
      return;
    }
    history.routeLookupMillis = nowMillis;
    long position = Shards.computePoint(replica.getShard());
    context
        .directory()
        .resolveRoute(
            position,
            context.replicas().getKnownEpoch(position),
            () -> history.isRouteChecked = true);
  }
}
