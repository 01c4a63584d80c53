package org.quorate.node.replica.handoff;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.quorate.node.replica.Availability;
import org.quorate.node.replica.Configurations;
import org.quorate.node.replica.PeerHealth;
import org.quorate.node.replica.Replica;
import org.quorate.node.replica.ShardContext;
import org.quorate.node.replica.handoff.Candidate.Health;
import org.quorate.node.replica.handoff.Candidate.Room;
import org.quorate.node.replica.health.Capacity;
import org.quorate.node.replica.health.FailureDetector;
import org.quorate.node.restore.RevivalCompletion;
import org.quorate.protocol.BoundedMap;
import org.quorate.protocol.Machines;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.VersionFloors;
import org.quorate.protocol.Zones;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.OwnerPlacement;
import org.quorate.protocol.wire.PeerInfo;
import org.quorate.protocol.wire.Placement;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.protocol.wire.Route;
import org.quorate.protocol.wire.Sibling;
import org.quorate.protocol.wire.Successors;

/** Works out whether one active replica needs a successor, and which. */
public final class HandoffPlanner {
  private static final long EXCLUSION_MILLIS = 20_000;
  private static final int MAX_CACHED_PEER_COUNT = 64;

  /** A peer is no newcomer after this many eligibility delays: 20 minutes by default. */
  private static final int PROVEN_DELAY_FACTOR = 40;

  /**
   * Proposed successors, with the predecessor's watermarks.
   *
   * @param mustCopy the peers that have to finish their copy before the successors are chosen
   * @param skipped the owners that are kept only to fill the configuration
   * @param newOwners the peers that are not owners yet
   * @param evictedOwners the owners that are dropped because they are not live
   * @param isRepair whether it concerns an owner that is not live or has restarted
   * @param expectsRoom whether it is a move to peers that were chosen for their room
   * @param isRetirement whether all owners that are not live are leaving, so that no failure makes
   *     it urgent
   */
  record Plan(
      Successors successors,
      Set<ByteString> mustCopy,
      Set<ByteString> skipped,
      List<Peer> newOwners,
      List<Peer> evictedOwners,
      boolean isRepair,
      boolean expectsRoom,
      boolean isRetirement) {
    /** Returns whether {@code other} names the same incarnations. */
    boolean hasSameOwners(Plan other) {
      return successors
          .getConfigurations(0)
          .getIncarnationsList()
          .equals(other.successors.getConfigurations(0).getIncarnationsList());
    }
  }

  private record Located(Peer peer, long position) {}

  private final ShardContext context;
  private final Replica replica;
  private final FailureDetector detector;
  private final OwnerLoads loads;
  private final SubstituteSearch search;
  private final SplitRule splits;
  private final ReturnWindow window;
  private final ImportMarkCheck markCheck;
  private final long point;
  private final Map<ByteString, Located> peersByEncoding = new BoundedMap<>(MAX_CACHED_PEER_COUNT);
  private final Map<ByteString, Long> excludedUntilMillis = new BoundedMap<>(MAX_CACHED_PEER_COUNT);
  private boolean isMovePostponed;

  /** Tests for the peers that a hedge does not wait for. Null except in {@link #createHedge}. */
  private @Nullable Predicate<Peer> isSlow;

  /** When the shard last had no quitting owner that it could spare. */
  private long noQuitMillis = Long.MIN_VALUE / 2;

  /** See {@link #measureImpairment}. */
  private long impairedSinceMillis = Long.MAX_VALUE;

  private long quorumLostMillis = Long.MIN_VALUE / 2;

  /** When a plan last found no peer that could replace an owner whose grace period had ended. */
  private long noSubstituteMillis = Long.MIN_VALUE / 2;

  public HandoffPlanner(
      ShardContext context, Replica replica, FailureDetector detector, Capacity capacity) {
    this.detector = detector;
    this.loads = new OwnerLoads(context, replica, detector, capacity);
    this.search = new SubstituteSearch(context);
    this.splits = new SplitRule(context, replica);
    this.window = new ReturnWindow(context, replica);
    this.markCheck = new ImportMarkCheck(context, replica);
    this.context = context;
    this.replica = replica;
    this.point = Shards.computePoint(replica.getShard());
  }

  long getPoint() {
    return point;
  }

  /** Leaves a peer that failed to copy out of the plans for a while. */
  void excludePeer(Peer peer) {
    excludedUntilMillis.put(peer.publicKey(), context.getMonotonicMillis() + EXCLUSION_MILLIS);
  }

  /**
   * Returns the plan, or null if nothing has to change.
   *
   * @param closest eligible peers near the shard's point
   * @param isForced asks for a plan even if the owners stay the same
   */
  @Nullable Plan createPlan(List<PeerInfo> closest, boolean isForced) {
    List<Candidate> owners = describeOwners();
    if (replica.getConfiguration().hasPendingRevival()) {
      boolean isRepair = Iterables.any(owners, this::isRenamed);
      return isForced || isHandoffRequested() || isRepair
          ? buildPlan(owners, isRepair, replica.getShard())
          : null;
    }
    List<Candidate> candidates = new ArrayList<>(owners);
    List<Candidate> outsiders = describeOutsiders(closest);
    if (replica.getConfiguration().getAwaitsOwners() && Iterables.all(owners, Candidate::isLive)) {
      // The shard has no load yet, and no other machine may have reached the founder's siblings.
      outsiders.removeIf(peer -> peer.sharesMachine(owners));
    }
    // A peer that refuses a shard for its size takes no other one for 10 minutes.
    if (isSlow == null && !outsiders.isEmpty() && splits.isTooLargeToMove()) {
      return buildPlan(
          owners,
          Iterables.any(owners, this::isRenamed),
          2 * replica.getShard(),
          2 * replica.getShard() + 1);
    }
    long failedMillis = measureFailure(owners);
    if (isSlow == null
        && failedMillis >= FailureDetector.GRACE_MILLIS
        && !hasSubstitute(owners, outsiders)) {
      noSubstituteMillis = context.getMonotonicMillis();
    }
    boolean awaitsReturn =
        canSpareQuittingOwner()
            && context.getMonotonicMillis() - noQuitMillis < FailureDetector.GRACE_MILLIS;
    // A restarted owner rejoins in seconds, and a move's copy can take minutes.
    boolean rejoinsFirst =
        Iterables.all(owners, Candidate::isLive) && Iterables.any(owners, this::isRenamed);
    boolean isHealthy = Iterables.all(owners, Candidate::isLive);

    // Without the other peers, the shard would shrink for a leaving owner that they can replace.
    boolean usesOutsiders =
        outsiders.isEmpty()
            || Iterables.any(owners, owner -> owner.health() == Health.LEAVING_UNCONDITIONALLY)
            || (!rejoinsFirst && !awaitsReturn && !isInGrace(owners, failedMillis));
    if (usesOutsiders) {
      candidates.addAll(outsiders);
    }
    long vacantMillis = Math.max(failedMillis, usesOutsiders ? measureImpairment(owners) : 0);
    // A slow substitute is a replacement, so it is no reason to shrink (R4).
    List<Candidate> selected = selectOwners(owners, candidates, isSlow == null ? vacantMillis : 0);
    boolean isRenamed = Iterables.any(owners, this::isRenamed);
    boolean isSame = keepsOwners(selected);
    isMovePostponed =
        isSame
            && !keepsOwners(
                createSelection(candidates, 0)
                    .selectOwners(isHealthy ? Long.MAX_VALUE : vacantMillis));
    // Owners outside the shard move first. Otherwise they would inherit every descendant of it.
    boolean maySplit =
        isHealthy
            && (isSame
                || (selected.size() == owners.size()
                    && countInShard(owners) >= replica.getQuorumSize()));
    if (maySplit && isSplitDue(candidates, loads.isSplitDue(closest))) {
      return buildPlan(owners, isRenamed, 2 * replica.getShard(), 2 * replica.getShard() + 1);
    }
    return isForced || isHandoffRequested() || !isSame || isRenamed
        ? buildPlan(selected, isRenamed || !isHealthy, replica.getShard())
        : null;
  }

  /**
   * In the {@link ReturnWindow}, only a move towards the limits goes to other than original owners.
   */
  private List<Candidate> selectOwners(
      List<Candidate> owners, List<Candidate> candidates, long vacantMillis) {
    long provenMillis =
        LongMath.saturatedMultiply(context.genesis().getEligibilityMillis(), PROVEN_DELAY_FACTOR);
    List<Candidate> selected = createSelection(candidates, provenMillis).selectOwners(vacantMillis);
    if (!window.isOpen() || !Iterables.all(owners, Candidate::isLive)) {
      return selected;
    }
    List<Candidate> returned =
        createSelection(restrictToOriginalOwners(candidates), provenMillis).selectOwners(0);
    return OwnerLimits.measureExcess(selected) < OwnerLimits.measureExcess(returned)
        ? selected
        : returned;
  }

  private OwnerSelection createSelection(List<Candidate> candidates, long provenMillis) {
    return new OwnerSelection(candidates, provenMillis, context.directory().getNodeCount());
  }

  /** See {@link SubstituteSearch}. */
  void searchSubstitutes(boolean isFirstOwner) {
    search.handleTick(isFirstOwner && loads.needsSubstitute() && !window.isOpen());
  }

  /** Returns the peers for a draft: those of the local table, and of the latest search. */
  List<PeerInfo> listCandidates(int closestCount) {
    return search.addPeers(context.directory().getCandidates(point, closestCount));
  }

  /** See {@link SubstituteSearch#clearPeers}. */
  void forgetSubstitutes() {
    search.clearPeers();
  }

  /** Returns for how long an owner has been unwritable, or the volunteers have had a majority. */
  private long measureImpairment(List<Candidate> owners) {
    if (!Iterables.any(owners, owner -> owner.health() == Health.UNWRITABLE)
        && !OwnerSelection.hasVolunteerMajority(owners)) {
      impairedSinceMillis = Long.MAX_VALUE;
      return 0;
    }
    impairedSinceMillis = Math.min(impairedSinceMillis, context.getMonotonicMillis());
    return context.getMonotonicMillis() - impairedSinceMillis;
  }

  private static boolean hasSubstitute(List<Candidate> owners, List<Candidate> outsiders) {
    Iterable<Candidate> liveOwners = Iterables.filter(owners, Candidate::isLive);
    return Iterables.any(outsiders, peer -> !peer.sharesMachine(liveOwners));
  }

  private boolean keepsOwners(List<Candidate> selected) {
    return selected.size() == replica.getViews().size()
        && Iterables.all(selected, Candidate::isOwner);
  }

  /**
   * Returns a plan with the same owners, which names the running incarnation of each one that has
   * the replica. It needs no lookup and no staging, because their disks are the staged copies.
   */
  Plan createRenamingPlan() {
    return buildPlan(
        describeOwners(
            index ->
                index != replica.getOwnerIndex()
                    && replica.getViews().get(index).phase == RolePhase.ROLE_ABSENT),
        /* isRepair= */ true,
        replica.getShard());
  }

  /**
   * Returns a repair that needs no copy at the peers that {@code isSlowPeer} matches, or null. A
   * slow owner keeps its old incarnation if nobody replaces it, and rejoins in a later epoch.
   */
  @Nullable Plan createHedge(List<PeerInfo> closest, Predicate<Peer> isSlowPeer) {
    isSlow = isSlowPeer;
    Plan plan = createPlan(closest, /* isForced= */ false);
    isSlow = null;
    return plan != null
            && plan.isRepair()
            && !plan.mustCopy().isEmpty()
            && plan.successors().getConfigurations(0).getIncarnationsCount()
                == replica.getViews().size()
        ? plan
        : null;
  }

  /** Returns whether every owner is live under its name, and no change is pending. */
  boolean hasFinalOwners() {
    if (!canSpareQuittingOwner()) {
      noQuitMillis = context.getMonotonicMillis();
    }
    if (FailureDetector.countSpareOwners(replica) < 0) {
      quorumLostMillis = context.getMonotonicMillis();
      return false;
    }
    for (int index = 0; index < replica.getViews().size(); index++) {
      if (classifyOwner(index) != Health.LIVE || isRenamed(index)) {
        return false;
      }
    }
    if (!isMovePostponed) {
      // A shard with final owners makes no plan that would end the measurement.
      impairedSinceMillis = Long.MAX_VALUE;
    }
    return !isMovePostponed && !isHandoffRequested();
  }

  /** Returns what a shard that is not at its target waits for. */
  String describeWait() {
    for (int index = 0; index < replica.getViews().size(); index++) {
      String owner = "owner " + replica.getOwners().get(index).formatAddress();
      if (classifyOwner(index) == Health.FAILED) {
        return owner
            + " is down, is unreachable for its co-owners, runs another release, or has a failing disk";
      } else if (isRenamed(index)) {
        return owner + " has restarted or moved, and has yet to rejoin";
      } else if (classifyOwner(index) == Health.LEAVING) {
        return owner
            + " is leaving, and stays until a node replaces it at the same fault tolerance";
      } else if (classifyOwner(index) != Health.LIVE) {
        return owner + " has asked to be replaced";
      }
    }
    if (FailureDetector.countSpareOwners(replica) < 0) {
      return "owner " + context.replicas().getSelf().formatAddress() + " reaches no quorum";
    }
    if (!isMovePostponed) {
      return "a handoff is due";
    }
    if (impairedSinceMillis != Long.MAX_VALUE) {
      return "volunteers have the majority, until other nodes replace them or the shard shrinks";
    }
    return window.isOpen()
        ? "a move to closer nodes waits for failed nodes to return"
        : "a move to closer nodes waits for them to have more uptime";
  }

  /** See {@link ImportMarkCheck}. */
  void checkImportMark() {
    markCheck.startReadIfDue();
  }

  private boolean isHandoffRequested() {
    return replica.getHandoff().isOpenRequested()
        || replica.getHandoff().isRevivalStepRequested()
        || replica.isImportMarkRequested()
        || markCheck.isMarkAbsent();
  }

  /** Returns a value that changes when a shard with {@link #hasFinalOwners} may need a plan. */
  long computeInputHash() {
    long hash = 31 * context.directory().getOfferChangeCount() + context.directory().getNodeCount();
    hash = 31 * hash + splits.countChangedSamples();
    excludedUntilMillis.values().removeIf(millis -> millis <= context.getMonotonicMillis());
    hash = 31 * hash + excludedUntilMillis.size();
    hash = 31 * hash + search.getResultCount();
    return 31 * hash + loads.computeHash();
  }

  /** Returns whether every owner that {@code plan} relies on is answering this node. */
  boolean isFeasible(Plan plan) {
    for (int index = 0; index < replica.getViews().size(); index++) {
      if (replica.getViews().get(index).health.hasMissedHeartbeat()
          && plan.mustCopy().contains(replica.getOwners().get(index).publicKey())) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether an owner that {@code plan} replaces for not being live is live again. */
  boolean hasReturnedOwner(Plan plan) {
    return Iterables.any(
        plan.evictedOwners(),
        owner ->
            classifyOwner(Configurations.findOwnerIndex(replica.getOwners(), owner))
                == Health.LIVE);
  }

  /** Returns whether an owner may soon have to be replaced. */
  boolean expectsRepair() {
    return detector.hasRecentDoubt(replica) && !context.peer().environment().load().isOverloaded();
  }

  /** Returns whether one of 7 owners is quitting, and all others are reliable. */
  boolean canSpareQuittingOwner() {
    boolean isAnyQuitting =
        context.availability().isQuitting()
            || Iterables.any(replica.getViews(), view -> view.health.isQuitting());
    return isAnyQuitting && countReliableOwners() == Shards.OWNER_COUNT - 1;
  }

  private int countReliableOwners() {
    int count = 0;
    for (int index = 0; index < replica.getViews().size(); index++) {
      count +=
          classifyOwner(index) == Health.LIVE
                  && !replica.getViews().get(index).health.hasMissedHeartbeat()
              ? 1
              : 0;
    }
    return count;
  }

  SplitRule.Size estimateSize() {
    return splits.estimateSize();
  }

  private boolean isSplitDue(List<Candidate> candidates, boolean isSaturated) {
    // Siblings can share a load only if each is the closest to another shard.
    boolean containsSiblings =
        Candidate.countMachines(selectInShard(candidates)) < countInShard(candidates);
    return (!isMovePostponed
            && !replica.getConfiguration().getAwaitsOwners()
            && (containsSiblings
                || Capacity.isOversized(replica.getShard(), context.directory().getNodeCount())))
        || splits.isSplitDue(countInShard(candidates), candidates.size(), isSaturated);
  }

  /** Time without a quorum does not count, because the owners that were cut off return together. */
  private long measureFailure(List<Candidate> owners) {
    long failedMillis = 0;
    for (int index = 0; index < owners.size(); index++) {
      if (owners.get(index).health() == Health.FAILED && index != replica.getOwnerIndex()) {
        failedMillis =
            Math.max(
                failedMillis,
                replica.getViews().get(index).health.getUselessMillis(detector.getTick()));
      }
    }
    return Math.min(failedMillis, context.getMonotonicMillis() - quorumLostMillis);
  }

  /**
   * Returns whether failed owners get time to return: one of 7, or any after a time with no quorum
   * or no substitute. The end of a partition brings those back together with the failed owners.
   */
  private boolean isInGrace(List<Candidate> owners, long failedMillis) {

    return Iterables.any(owners, owner -> owner.health() == Health.FAILED)
        && ((failedMillis < FailureDetector.GRACE_MILLIS
                && countReliableOwners() == Shards.OWNER_COUNT - 1)
            || context.getMonotonicMillis() - Math.max(quorumLostMillis, noSubstituteMillis)
                < FailureDetector.GRACE_MILLIS);
  }

  /** Leaves the original owners, and their substitutes as the first to be replaced. */
  private List<Candidate> restrictToOriginalOwners(List<Candidate> candidates) {
    List<Candidate> restricted = new ArrayList<>();
    for (Candidate candidate : candidates) {
      boolean isOriginal = window.isOriginalOwner(candidate.distance() ^ point);
      if (isOriginal || candidate.isOwner()) {
        restricted.add(candidate.withRoom(isOriginal ? Room.AVAILABLE : Room.FULL));
      }
    }
    return restricted;
  }

  private int countInShard(List<Candidate> peers) {
    return Iterables.size(selectInShard(peers));
  }

  private Iterable<Candidate> selectInShard(List<Candidate> peers) {
    return Iterables.filter(
        peers, peer -> Shards.containsPosition(replica.getShard(), peer.distance() ^ point));
  }

  private List<Candidate> describeOutsiders(List<PeerInfo> closest) {
    List<Candidate> outsiders = new ArrayList<>();
    for (PeerInfo info : closest) {
      Located located = locatePeer(info.getPeer());
      int ownerIndex = Configurations.findOwnerIndex(replica.getOwners(), located.peer());
      if (ownerIndex >= 0 && replica.getViews().get(ownerIndex).isFailed()) {
        // An owner that moved and lost its store knows no co-owner to tell its new address.
        context.addresses().recordAddress(replica.getOwners().get(ownerIndex), located.peer());
      } else if (ownerIndex < 0 && !isExcluded(located.peer())) {
        outsiders.add(
            new Candidate(
                located.peer(),
                info.getIncarnation(),
                Machines.getMachineId(info, located.position()),
                info.getPlacement(),
                located.position() ^ point,
                Health.LIVE,
                /* isOwner= */ false,
                info.getUptimeSeconds() * 1_000L,
                loads.classifyOutsider(info, search.hasFailed()),
                /* isNearDiskLimit= */ false));
      }
    }
    return outsiders;
  }

  /**
   * An owner that failed to copy keeps its name, because a plan needs each new incarnation's copy.
   */
  private List<Candidate> describeOwners() {
    return describeOwners(this::hasFailedToRejoin);
  }

  private List<Candidate> describeOwners(IntPredicate lacksCopy) {
    List<Candidate> owners = new ArrayList<>();
    for (int index = 0; index < replica.getViews().size(); index++) {
      Replica.OwnerView view = replica.getViews().get(index);
      Located located = locatePeer(replica.getConfiguration().getRoute().getOwners(index));
      Health health = classifyOwner(index);
      // A silent owner keeps its name: the last process heard may have been a copy of it.
      boolean keepsName = health == Health.FAILED || view.isFailed() || lacksCopy.test(index);
      owners.add(
          new Candidate(
              keepsName ? located.peer() : context.addresses().resolveAddress(located.peer()),
              keepsName ? replica.getConfiguration().getIncarnations(index) : getIncarnation(index),
              // A revival names its only owner without a machine ID.
              index == replica.getOwnerIndex()
                  ? Machines.getMachineId(context.directory().getSelf(), located.position())
                  : Machines.getMachineId(replica.getConfiguration(), located.position()),
              getPlacement(index, located.position()),
              located.position() ^ point,
              health,
              /* isOwner= */ true,
              index == replica.getOwnerIndex()
                  ? context.directory().getSelf().getUptimeSeconds() * 1_000L
                  : view.health.getUptimeMillis(detector.getTick()),
              loads.classifyOwner(index),
              index == replica.getOwnerIndex()
                  ? context.availability().isNearDiskLimit()
                  : view.health.isNearDiskLimit()));
    }
    return owners;
  }

  private Health classifyOwner(int index) {
    boolean isSelf = index == replica.getOwnerIndex();
    PeerHealth health = replica.getViews().get(index).health;
    Availability own = context.availability();
    if (isSelf ? own.isLeavingUnconditionally() : health.isLeavingUnconditionally()) {
      return Health.LEAVING_UNCONDITIONALLY;
    }
    if (detector.hasFailed(replica, index)) {
      return Health.FAILED;
    }
    if (isSelf
        ? context.store().exceedsDiskLimit() || own.isUnreachable()
        : health.isUnwritable()) {
      return Health.UNWRITABLE;
    }
    if (isSelf ? own.isLeaving() : health.isLeaving()) {
      return Health.LEAVING;
    }
    return hasFailedToRejoin(index) || (isSelf ? own.isDraining() : health.isDraining())
        ? Health.DRAINING
        : Health.LIVE;
  }

  private boolean hasFailedToRejoin(int index) {
    return isExcluded(replica.getOwners().get(index)) && isRenamed(index);
  }

  private Placement getPlacement(int index, long position) {
    if (index == replica.getOwnerIndex()) {
      return context.directory().getSelf().getPlacement();
    }
    PeerHealth health = replica.getViews().get(index).health;
    return health.hasSentHeartbeat()
        ? health.getPlacement()
        : Zones.getPlacement(replica.getConfiguration(), position);
  }

  private long getIncarnation(int index) {
    return index == replica.getOwnerIndex()
        ? context.lineage().getIncarnation()
        : replica.getViews().get(index).incarnation;
  }

  /** A draining owner rejoins too, because it stays an owner while no peer can replace it. */
  private boolean isRenamed(Candidate peer) {
    return peer.isOwner()
        && (peer.isLive() || (peer.isDraining() && !isExcluded(peer.peer())))
        && isRenamed(Configurations.findOwnerIndex(replica.getOwners(), peer.peer()));
  }

  /** Returns whether an answering owner is suspended, or has a new incarnation or address. */
  private boolean isRenamed(int index) {
    Replica.OwnerView view = replica.getViews().get(index);
    Peer named = replica.getOwners().get(index);
    return !view.isFailed()
        && (getIncarnation(index) != replica.getConfiguration().getIncarnations(index)
            || view.phase == RolePhase.ROLE_SUSPENDED
            || !context.addresses().resolveAddress(named).isIdenticalTo(named));
  }

  private Plan buildPlan(List<Candidate> owners, boolean isRepair, long... shards) {
    List<Peer> newOwners =
        ImmutableList.copyOf(
            Iterables.transform(
                Iterables.filter(owners, owner -> !owner.isOwner()), Candidate::peer));
    // Such a plan may drop a running owner or raise the quorum, so no other owner may be dead.
    boolean needsAll =
        owners.size() != replica.getViews().size()
            || (!newOwners.isEmpty() && Iterables.all(describeOwners(), Candidate::isLive));
    Route.Builder route =
        VersionFloors.addEarlierFloors(
                replica.getRoute().wire(), replica.getHandoff().getRequestedFloors())
            .toBuilder()
            .clearOwners()
            .setEpoch(replica.getId().getEpoch() + 1);
    if (replica.getHandoff().getRequestedImportMillis() > replica.getImportWatermarkMillis()) {
      route.setImportWatermarkMillis(replica.getHandoff().getRequestedImportMillis());
    } else if (markCheck.isMarkAbsent()) {
      route.setImportWatermarkMillis(0);
    }
    Configuration.Builder configuration =
        replica.getConfiguration().toBuilder()
            .clearIncarnations()
            .clearSiblings()
            .clearPlacements();
    if (replica.getHandoff().isOpenRequested()) {
      // The end of an adoption's check does not replace an import.
      configuration
          .setAwaitsImport(
              configuration.getAwaitsImport() && configuration.getAwaitsAdoptionCheck())
          .setAwaitsAdoptionCheck(false)
          .clearAdoptedRevivalMillis();
    }
    if (replica.getHandoff().isRevivalStepRequested()) {
      RevivalCompletion.advanceSuccessor(route, configuration);
    }
    Set<ByteString> mustCopy = new HashSet<>();
    Set<ByteString> skipped = new HashSet<>();
    for (Candidate owner : owners) {
      route.addOwners(owner.peer().encode());
      configuration.addIncarnations(owner.incarnation());
      long position = owner.distance() ^ point;
      if (owner.machineId() != position) {
        configuration.addSiblings(
            Sibling.newBuilder().setPosition(position).setMachineId(owner.machineId()));
      }
      if (owner.hasNamedZone() || owner.isVolunteer()) {
        configuration.addPlacements(
            OwnerPlacement.newBuilder().setPosition(position).setPlacement(owner.placement()));
      }
      // Every incarnation that is new to the configuration shows that it runs and has a copy.
      boolean isNew =
          !replica.getConfiguration().getIncarnationsList().contains(owner.incarnation());
      if (isNew || isRenamed(owner) || (needsAll && owner.isLive())) {
        mustCopy.add(owner.peer().publicKey());
      } else if (owner.health() == Health.FAILED) {
        skipped.add(owner.peer().publicKey());
      }
    }
    window.updateSuccessor(configuration, isRepair);
    Successors.Builder successors = Successors.newBuilder();
    for (long shard : shards) {
      successors.addConfigurations(configuration.setRoute(route.setShard(shard)).build());
    }
    List<Peer> evictedOwners = new ArrayList<>();
    for (Candidate owner : describeOwners()) {
      if (!owner.isLive() && !Lists.transform(owners, Candidate::peer).contains(owner.peer())) {
        evictedOwners.add(owner.peer());
      }
    }
    return new Plan(
        successors.build(),
        mustCopy,
        skipped,
        newOwners,
        evictedOwners,
        isRepair,
        !isRepair
            && !window.isOpen()
            && Iterables.all(owners, owner -> owner.isOwner() || !owner.isFull()),
        !evictedOwners.isEmpty()
            && Iterables.all(describeOwners(), owner -> owner.isLive() || owner.isLeaving()));
  }

  private boolean isExcluded(Peer peer) {
    return (isSlow != null && isSlow.test(peer))
        || excludedUntilMillis.getOrDefault(peer.publicKey(), Long.MIN_VALUE)
            > context.getMonotonicMillis();
  }

  private Located locatePeer(ByteString encoded) {
    return peersByEncoding.computeIfAbsent(
        encoded,
        unused -> {
          Peer peer = Peer.decode(encoded);
          return new Located(peer, peer.computePosition());
        });
  }
}
