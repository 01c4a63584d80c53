package org.quorate.node.shard.restart;

import com.google.common.collect.Iterables;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.quorate.node.shard.Configurations;
import org.quorate.node.shard.Role;
import org.quorate.node.shard.ShardContext;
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
 * Decides when a restarted node resumes a role instead of rejoining through a handoff (R7). A
 * resumed role serves no request. It elects its successors, and is a source of their copies.
 */
public final class RoleResumer {
  private static final Logger LOGGER = LoggerFactory.getLogger(RoleResumer.class);

  /** A reply counts for this long. */
  private static final long REPLY_VALIDITY_MILLIS = 5_000;

  /** How long silent owners get to answer, and successors to send two probes. */
  private static final long GRACE_MILLIS = 2 * EpochProber.INTERVAL_MILLIS + 500;

  private static final long SILENT_OWNER_WAIT_MILLIS = 3 * GRACE_MILLIS;

  /** The resumption of a role that has been needed since {@code startMillis}. */
  private record Attempt(long startMillis, ResumptionMerge merge) {}

  /** What outlasts the attempts of one role. */
  private static final class History {
    /** True once a lookup for a later route has ended. */
    boolean isRouteChecked;

    /** When the latest such lookup started; negative infinity if none has. */
    long routeLookupMillis = Long.MIN_VALUE / 2;

    /** When the wait began after which the role resumed; infinity if it has not. */
    long waitStartMillis = Long.MAX_VALUE;
  }

  private final ShardContext context;
  private final Map<RoleId, History> histories = new HashMap<>();
  private final Map<RoleId, Attempt> attempts = new HashMap<>();

  /** The roles whose deferral by a report has been logged. */
  private final Set<RoleId> deferredRoles = new HashSet<>();

  /** When a co-owner last reported a second process with this identity. */
  private long duplicateMillis = Long.MIN_VALUE / 2;

  public RoleResumer(ShardContext context) {
    this.context = context;
    context
        .roles()
        .addListener(
            role -> {
              if (role.getStored().getRetired()) {
                deferredRoles.remove(role.getId());
                histories.remove(role.getId());
                endAttempt(role.getId());
              }
            });
  }

  public void handleTick() {
    context.roles().getRoles().forEach(this::suspendIfReplaced);
    context.roles().getRoles().forEach(this::resumeIfNeeded);
  }

  /** Applies the second rollback check to a mark that a co-owner has witnessed in {@code role}. */
  public void handleWitness(Role role, WriteMark witnessed) {
    long named = role.getNamedIncarnation();
    StartLineage lineage = context.lineage();
    if (!role.isInherited()
        || !lineage.isTrusted(named)
        || !lineage.isContradicted(named, witnessed)) {
      return;
    }
    context.peer().countEvent("rollbacks_witnessed");
    LOGGER.warn("A co-owner of {} has seen writes that this store lacks", role);
    lineage.distrustStartsBeforeRollback(witnessed);
    context.store().sync(() -> {});
    for (Role other : context.roles().getRoles()) {
      if (other.isActing() && !lineage.isTrusted(other.getNamedIncarnation())) {
        context.roles().suspendRole(other);
      }
    }
  }

  /** Notes the suspended roles that are older than the route that a peer has for {@code target}. */
  public void recordReportedEpoch(RouteRequest.Target target) {
    long epoch = target.getKnownEpoch();
    for (Role role : context.roles().getRoles()) {
      if (!role.isActing()
          && epoch > Math.max(role.getId().getEpoch(), role.getStored().getReportedEpoch())
          && Epochs.getGeneration(epoch) == Epochs.getGeneration(role.getId().getEpoch())
          && !Branches.hasDivergedBefore(target.getKnownChain(), role.getRoute().wire())
          && Shards.containsPosition(role.getShard(), target.getPosition())) {
        context.roles().updateState(role, role.getStored().toBuilder().setReportedEpoch(epoch));
        context.store().sync(() -> {});
      }
    }
  }

  /** Returns whether {@code role} is needed but only an operator can make it resume. */
  public boolean requiresAdoption(Role role) {
    return !role.isActing()
        && !role.isFenced()
        && !context.lineage().isTrusted(role.getNamedIncarnation())
        && role.countActivatedOwners() < role.getQuorumSize()
        && context.getMonotonicMillis() - role.getCreatedMillis() > GRACE_MILLIS;
  }

  /** Returns whether a report of a later epoch has kept {@code role} from resuming. */
  public boolean isDeferredByReport(Role role) {
    return deferredRoles.contains(role.getId()) && isReportedOutlived(role);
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
  public boolean mayHaveRivalQuorum(Role role) {
    if (!mayBeClone(role)) {
      return false;
    }
    if (context.getMonotonicMillis() - duplicateMillis <= REPLY_VALIDITY_MILLIS) {
      return true;
    }
    int silentCount = 0;
    int movedCount = 0;
    for (int index = 0; index < role.getViews().size(); index++) {
      if (index != role.getOwnerIndex() && !hasReplied(role.getViews().get(index))) {
        silentCount++;
      } else if (hasMoved(role.getOwners().get(index))) {
        movedCount++;
      }
    }
    return silentCount + Math.min(movedCount, role.getQuorumSize() - 1) >= role.getQuorumSize();
  }

  /**
   * Returns whether {@code role} would vote from another address, and another volume or machine,
   * than its named incarnation had. It then waits longer than an original does.
   */
  private boolean mayBeClone(Role role) {
    long named = role.getNamedIncarnation();
    return !role.isActing()
        && !role.getStored().hasSuccessors()
        && context.lineage().isRelocatedSince(named)
        && !context.lineage().isAdopted(named)
        && hasMoved(role.getOwners().get(role.getOwnerIndex()));
  }

  private boolean hasMoved(Peer owner) {
    return !context.addresses().resolveAddress(owner).equals(owner);
  }

  /** Stops a role of a fork, and a resumed role whose configuration had already ended. */
  private void suspendIfReplaced(Role role) {
    if (role.isActing()
        && (context.roles().getForks().isFork(role.getStored())
            || (role.isInherited() && (isOutlived(role) || lacksChosenSuccessor(role))))) {
      context.peer().countEvent("forks_stopped");
      LOGGER.warn("Stopping {}, because the network has replaced it", role);
      context.roles().suspendRole(role);
    }
  }

  private void resumeIfNeeded(Role role) {
    if (!isNeeded(role)) {
      endAttempt(role.getId());
      return;
    }
    Attempt attempt = attempts.computeIfAbsent(role.getId(), id -> startAttempt(role));
    lookUpLaterRoute(role);
    boolean isMerged = true;
    for (int index = 0; index < role.getViews().size(); index++) {
      Role.OwnerView view = role.getViews().get(index);
      if (hasReplied(view) && view.phase != RolePhase.ROLE_ABSENT) {
        isMerged &= attempt.merge().pollOwner(index);
      }
    }
    long waitStartMillis = Math.min(attempt.startMillis(), findInheritedWaitStart(role));
    // A slow owner has already sent its witnessed mark, and then counts as silent.
    isMerged |=
        context.getMonotonicMillis() - SILENT_OWNER_WAIT_MILLIS
            >= attempt.merge().getIntactMajorityMillis();
    if (!isMerged
        || !attempt.merge().hasRepairedLostRegions()
        || context.getMonotonicMillis() - waitStartMillis
            < computeWaitMillis(role) + (mayBeClone(role) ? GRACE_MILLIS : 0)
        || mayHaveRivalQuorum(role)) {
      return;
    }
    if (isReportedOutlived(role) || lacksChosenSuccessor(role)) {
      context.peer().countEvent("resumptions_deferred");
      if (deferredRoles.add(role.getId())) {
        LOGGER.warn("Not resuming {}, because a client or node reports a later epoch", role);
      }
      // A co-owner may have accepted the successor since the merge.
      endAttempt(role.getId());
      return;
    }
    context.peer().countEvent("roles_resumed");
    LOGGER.info("Resuming {}, which has too few running owners", role);
    endAttempt(role.getId());
    getHistory(role).waitStartMillis = waitStartMillis;
    context.lineage().recordResumption();
    role.startTerm(context.peer().clock().getMillis());
    context.readMarks().restoreMarks();
    context.roles().updateState(role, role.getStored().toBuilder().clearLostRegions());
    context.roles().resumeRole(role);
  }

  /**
   * Returns whether {@code role} may resume, and a majority has answered but cannot run a handoff.
   */
  private boolean isNeeded(Role role) {
    return !role.isActing()
        && !role.isFenced()
        && (!context.roles().getFences().isReplacedByRevival(role.getId())
            || context.roles().getFences().isContestingInLostEpoch(role))
        && context.lineage().isTrusted(role.getNamedIncarnation())
        && !context.roles().getForks().isFork(role.getStored())
        && !context.roles().getConflicts().isStopped(role)
        && !context.roles().getForks().isDiscarded(role.getShard())
        && !isOutlived(role)
        && 1 + countReplies(role, view -> true) >= role.getQuorumSize()
        && countReplies(
                role,
                view -> view.isActivated() && !view.lacksOutcomes && !view.health.isDiskFailing())
            < role.getQuorumSize();
  }

  /** Returns how long peers that have not answered get to contradict {@code role}. */
  private long computeWaitMillis(Role role) {
    boolean isComplete = hasAllReplies(role);
    boolean needsProbe =
        FormerOwners.isSmall(role.getRoute().wire())
            && !role.getStored().hasSuccessors()
            && !context.lineage().isAdopted(role.getNamedIncarnation());
    if ((needsProbe && !isComplete)
        || context.roles().getForks().findReplacingRoute(role) != null) {
      return SILENT_OWNER_WAIT_MILLIS;
    }
    if (countReplies(role, view -> view.isActivated() || view.phase == RolePhase.ROLE_JOINING)
        >= role.getQuorumSize()) {
      // The joining owners are about to make a running majority.
      return 2 * GRACE_MILLIS;
    }
    // A sealed role serves only copies.
    return isComplete && getHistory(role).isRouteChecked && role.getStored().hasSuccessors()
        ? 0
        : GRACE_MILLIS;
  }

  /**
   * Returns when the wait for the resumption of the predecessor of {@code role} began, if that has
   * covered every owner that is silent now, and otherwise infinity. Those owners, and the probes of
   * later epochs, have then had as long as if the store had held {@code role} from its start.
   */
  private long findInheritedWaitStart(Role role) {
    Role predecessor =
        context
            .roles()
            .findRole(Configurations.getRoleId(role.getStored().getOrigin().getPredecessor()));
    if (predecessor == null) {
      return Long.MAX_VALUE;
    }
    for (int index = 0; index < role.getViews().size(); index++) {
      Role.OwnerView view = role.getViews().get(index);
      if (index != role.getOwnerIndex()
          && !hasReplied(view)
          && !((view.isFailed() || view.lacksRole)
              && hasProbed(predecessor, role.getOwners().get(index)))) {
        return Long.MAX_VALUE;
      }
    }
    return getHistory(predecessor).waitStartMillis;
  }

  private static boolean hasProbed(Role role, Peer peer) {
    int index = Configurations.findOwnerIndex(role.getOwners(), peer);
    return role.getOwners().contains(peer)
        || (index >= 0 && role.listAcceptedAddresses(index).contains(peer));
  }

  private History getHistory(Role role) {
    return histories.computeIfAbsent(role.getId(), id -> new History());
  }

  private Attempt startAttempt(Role role) {
    return new Attempt(
        context.getMonotonicMillis(),
        new ResumptionMerge(context, role, () -> resumeIfNeeded(role)));
  }

  private void endAttempt(RoleId id) {

    Attempt attempt = attempts.remove(id);
    if (attempt != null) {
      attempt.merge().close();
    }
  }

  private int countReplies(Role role, Predicate<Role.OwnerView> predicate) {
    return Iterables.size(
        Iterables.filter(role.getViews(), view -> hasReplied(view) && predicate.test(view)));
  }

  private boolean hasAllReplies(Role role) {
    return 1 + countReplies(role, view -> true) == role.getViews().size();
  }

  private boolean hasReplied(Role.OwnerView view) {
    return context.getMonotonicMillis() - view.repliedMillis <= REPLY_VALIDITY_MILLIS;
  }

  private @Nullable ShardRoute findUncontestedRoute(Role role) {
    return context.roles().getFences().isContestingInLostEpoch(role)
        ? null
        : context.roles().getForks().findReplacingRoute(role);
  }

  /** One later epoch is not enough: every node that knew its handoff may have failed. */
  private boolean isOutlived(Role role) {
    ShardRoute replacing = findUncontestedRoute(role);
    return replacing != null && replacing.getEpoch() >= role.getId().getEpoch() + 2;
  }

  /**
   * Returns whether a later route is known that {@code role} has not accepted as its successor. A
   * majority has accepted the chosen one, so after the merge only a rollback explains its absence.
   */
  private boolean lacksChosenSuccessor(Role role) {
    ShardRoute replacing = findUncontestedRoute(role);
    return replacing != null
        && !Iterables.any(
            role.getStored().getAccepted().getConfigurationsList(),
            accepted ->
                Configurations.getRoleId(accepted).equals(Branches.getRoleId(replacing.wire())));
  }

  /**
   * A sealed role only serves copies, and an adopted store is expected to be behind its clients.
   */
  private boolean isReportedOutlived(Role role) {
    return role.getStored().getReportedEpoch()
            > role.getId().getEpoch() + (role.getStored().hasAccepted() ? 1 : 0)
        && !role.getStored().hasSuccessors()
        && !context.lineage().isAdopted(role.getNamedIncarnation());
  }

  /**
   * If every owner was lost or restored, only the DHT knows that the shard has other owners. The
   * lookup repeats, because a node that has just started has few contacts.
   */
  private void lookUpLaterRoute(Role role) {
    History history = getHistory(role);
    long nowMillis = context.getMonotonicMillis();
    if (context.directory().countRoutingEntries() == 0
        || nowMillis - history.routeLookupMillis < EpochProber.INTERVAL_MILLIS) {
      return;
    }
    history.routeLookupMillis = nowMillis;
    long position = Shards.computePoint(role.getShard());
    context
        .directory()
        .resolveRoute(
            position, context.roles().getKnownEpoch(position), () -> history.isRouteChecked = true);
  }
}
