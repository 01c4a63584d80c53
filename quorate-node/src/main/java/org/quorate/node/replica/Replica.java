package org.quorate.node.replica;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.FluentIterable;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quorate.node.state.Region;
import org.quorate.protocol.Epochs;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.Branches;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.transaction.origin.ForeignIds;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.Handoff;
import org.quorate.protocol.wire.ObservedWriteSequences;
import org.quorate.protocol.wire.RoleId;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.protocol.wire.RoleState;
import org.quorate.protocol.wire.Successors;
import org.quorate.protocol.wire.Voter;
import org.quorate.protocol.wire.WriteMark;

/** This node's part in one configuration, and what it has heard from the other owners. */
public final class Replica {
  /** What this node knows of one owner in this configuration. */
  public static final class OwnerView {
    public RolePhase phase = RolePhase.ROLE_ABSENT;
    public long incarnation;

    /** Shared by all replicas, once the {@code FailureDetector} has seen this one. */
    public PeerHealth health = new PeerHealth(0);

    /** One bit for each owner that this owner suspects. */
    public int suspectedOwners;

    /** One bit for each owner that this owner doubts or suspects. */
    public int doubtedOwners;

    /** True if the owner has more than its share, and would give up this shard. */
    public boolean isSurplus;

    /** True while the owner has yet to copy old outcomes. */
    public boolean lacksOutcomes;

    /** When the owner last replied with its witnessed mark; negative infinity if never. */
    public long repliedMillis = Long.MIN_VALUE / 2;

    /** True if the owner's latest reply has said that it does not have this replica. */
    public boolean lacksReplica;

    /** Returns whether this node has given up on the owner; others may still reach it. */
    public boolean isFailed() {
      return health.isSuspected();
    }

    public boolean isActivated() {
      return isActivatedPhase(phase);
    }
  }

  private final RoleId id;
  private final ShardRoute route;
  private final List<OwnerView> views = new ArrayList<>();
  private final long createdMillis;
  private final ForeignIds foreignIds;
  private final HandoffProgress handoff = new HandoffProgress();
  private final AnsweredBarriers barriers = new AnsweredBarriers();
  private final boolean isInherited;

  /** Invariant: equals {@link #computeState}, which combines the next four fields. */
  private ReplicaState state;

  private RoleState stored;

  /** True once the activation is durable. */
  private boolean isActivated;

  private boolean hasLostQuorum;

  private boolean isActing;

  /** Implies that {@link #isActing} is false. */
  private boolean isRejected;

  private Voter voter;
  private ObservedWriteSequences observedWrites;
  private @Nullable Region missingOutcomes;
  private long fencedMillis;
  private long requestCount;

  Replica(
      RoleState stored,
      ObservedWriteSequences observedWrites,
      int ownerIndex,
      long incarnation,
      long nowMillis,
      ForeignIds foreignIds) {
    this.foreignIds = foreignIds;
    this.stored = stored;
    this.route = ShardRoute.decode(stored.getConfiguration().getRoute());
    this.id = Configurations.getRoleId(stored.getConfiguration());
    this.isInherited = stored.getConfiguration().getIncarnations(ownerIndex) != incarnation;
    this.isActing = !isInherited;
    this.isActivated = stored.getActivated();
    this.missingOutcomes =
        stored.hasDeferredOutcomes() ? Region.decode(stored.getDeferredOutcomes()) : null;
    this.createdMillis = nowMillis;
    this.fencedMillis = nowMillis;
    int ownerCount = route.owners().size();
    this.voter =
        Voter.newBuilder()
            .setShard(id.getShard())
            .setEpoch(id.getEpoch())
            .setBranch(id.getBranch())
            .setIndex(ownerIndex)
            .setCount(ownerCount)
            .build();
    ObservedWriteSequences.Builder marks = observedWrites.toBuilder();
    for (int index = 0; index < ownerCount; index++) {
      OwnerView view = new OwnerView();
      view.incarnation = stored.getConfiguration().getIncarnations(index);

      views.add(view);
      if (marks.getMarksCount() == index) {
        marks.addMarks(WriteMark.getDefaultInstance());
      }
    }
    this.observedWrites = marks.build();
    this.state = computeState();
  }

  /** Returns whether an owner in {@code phase} runs with the state of its configuration. */
  public static boolean isActivatedPhase(RolePhase phase) {
    return phase == RolePhase.ROLE_ACTIVE
        || phase == RolePhase.ROLE_ELECTING
        || phase == RolePhase.ROLE_SEALED;
  }

  public RoleId getId() {
    return id;
  }

  public ShardRoute getRoute() {
    return route;
  }

  /** Returns a view of each owner, in the order of the configuration. */
  public List<OwnerView> getViews() {
    return views;
  }

  public long getCreatedMillis() {
    return createdMillis;
  }

  public HandoffProgress getHandoff() {
    return handoff;
  }

  /** Returns the latest row written for this replica; it may not be durable yet. */
  public RoleState getStored() {
    return stored;
  }

  /**
   * R7: returns whether the configuration names an earlier incarnation, so that the replica never
   * serves.
   */
  public boolean isInherited() {
    return isInherited;
  }

  /** R7: returns false from a restart, suspension, fence or rejection until the replica resumes. */
  public boolean isActing() {
    return isActing;
  }

  /** Returns the deferred outcomes; null once their copy is durable. */
  public @Nullable Region getMissingOutcomes() {
    return missingOutcomes;
  }

  public ObservedWriteSequences getObservedWrites() {
    return observedWrites;
  }

  void setObservedWrite(int ownerIndex, WriteMark mark) {
    observedWrites = observedWrites.toBuilder().setMarks(ownerIndex, mark).build();
  }

  /** Records that this replica was fenced, or has served a revival. */
  public void renewFence(long nowMillis) {
    fencedMillis = nowMillis;
  }

  public long getFencedMillis() {
    return fencedMillis;
  }

  public long getShard() {
    return id.getShard();
  }

  public Configuration getConfiguration() {
    return stored.getConfiguration();
  }

  /** Returns the owners with the addresses that the configuration has for them. */
  public List<Peer> getOwners() {
    return route.owners();
  }

  /**
   * Returns the owner at {@code ownerIndex} with each other address that an accepted successor has.
   */
  public Set<Peer> listAcceptedAddresses(int ownerIndex) {
    Peer owner = getOwners().get(ownerIndex);
    return FluentIterable.from(stored.getAccepted().getConfigurationsList())
        .transformAndConcat(Configurations::decodeOwners)
        .filter(peer -> peer.publicKey().equals(owner.publicKey()) && !peer.equals(owner))
        .toSet();
  }

  /** Returns how this node signs its replies in this configuration. */
  public Voter getVoter() {
    return voter;
  }

  /**
   * Keeps this node's later votes from forming a quorum with earlier ones (R7). A resuming owner
   * may have lost a vote that is still being counted, and its merge covers only the votes cast so
   * far. Terms follow {@code clockMillis}, because a restart forgets them.
   */
  public void startTerm(long clockMillis) {
    raiseTerm(Math.max(voter.getTerm() + 1, clockMillis));
  }

  /** Adopts the {@code term} of a co-owner if it is later. */
  public void raiseTerm(long term) {
    if (term > voter.getTerm()) {
      voter = voter.toBuilder().setTerm(term).build();
    }
  }

  public int getOwnerIndex() {
    return voter.getIndex();
  }

  /** Returns the incarnation of this node that the configuration names. */
  public long getNamedIncarnation() {
    return getConfiguration().getIncarnations(getOwnerIndex());
  }

  public int getQuorumSize() {
    return Shards.getQuorumSize(voter.getCount());
  }

  public ReplicaState getState() {
    return state;
  }

  public RolePhase getPhase() {
    return state.getPhase();
  }

  /** Records the end of the merge. The state changes with {@link #finishActivation}. */
  void startActivation(@Nullable Region deferredOutcomes, long deferredBytes) {
    RoleState.Builder next =
        stored.toBuilder().setActivated(true).setDeferredOutcomeBytes(deferredBytes);
    missingOutcomes = deferredOutcomes;
    setStored(
        deferredOutcomes == null ? next : next.setDeferredOutcomes(deferredOutcomes.encode()));
  }

  void finishActivation() {
    isActivated = true;
    updateState();
  }

  void finishBackfill() {
    missingOutcomes = null;
  }

  void seal(Successors successors) {
    setStored(stored.toBuilder().setSuccessors(successors));
  }

  void suspend() {
    isActing = false;
    updateState();
  }

  /** Stops acting if a stored fence forbids it. */
  void applyFences() {
    isActing &= !isFenced();
    updateState();
  }

  void reject() {
    isRejected = true;
    suspend();
  }

  void resume() {
    isActing = true;
    isRejected = false;
    updateState();
  }

  void retire() {
    setStored(stored.toBuilder().setRetired(true).clearOrigin().clearAccepted());
  }

  void setStored(RoleState.Builder next) {
    stored = next.build();
    updateState();
  }

  private void updateState() {
    ReplicaState next = computeState();
    checkState(
        next == state || state.getSuccessors().contains(next),
        "%s cannot go from state %s to %s",
        this,
        state,
        next);
    state = next;
  }

  private ReplicaState computeState() {
    if (stored.getRetired()) {
      return ReplicaState.RETIRED;
    }
    if (isRejected) {
      return ReplicaState.REJECTED;
    }
    if (!isActing) {
      return isFenced() ? ReplicaState.FENCED : ReplicaState.SUSPENDED;
    }
    if (!isActivated) {
      return ReplicaState.JOINING;
    }
    if (stored.hasSuccessors()) {
      return ReplicaState.SEALED;
    }
    return isInherited ? ReplicaState.ELECTING : ReplicaState.ACTIVE;
  }

  /** Returns whether this node votes on the successors of this configuration. */
  public boolean mayElect() {
    return holdsState() && !stored.hasSuccessors();
  }

  /** Returns whether an owner has resumed, and too few others are active to serve requests (R7). */
  public boolean awaitsElection() {
    return (state == ReplicaState.ELECTING || countCoOwners(RolePhase.ROLE_ELECTING) > 0)
        && (isActive() ? 1 : 0) + countCoOwners(RolePhase.ROLE_ACTIVE) < getQuorumSize();
  }

  private int countCoOwners(RolePhase phase) {
    return Iterables.size(
        Iterables.filter(
            views,
            view -> view.phase == phase && !view.isFailed() && !view.health.isDiskFailing()));
  }

  /** Returns whether this node serves requests in this configuration. */
  public boolean isActive() {
    return state == ReplicaState.ACTIVE;
  }

  /** Returns whether this node's rows include the state of this configuration. */
  public boolean holdsState() {
    return isActing && isActivated && !stored.getRetired();
  }

  /** Like {@link #holdsState}, with the old outcomes too. */
  public boolean isBackfillComplete() {
    return holdsState() && missingOutcomes == null;
  }

  /** Returns whether {@code key} names an outcome that this owner has yet to copy. */
  public boolean lacksKey(ByteString key) {
    return missingOutcomes != null && missingOutcomes.hasPeriodOf(key);
  }

  /**
   * Returns whether {@code transactionId} is too old to lock or to use ballot 0 (R10). In an
   * adopted generation and after an import, every foreign ID counts as too old.
   */
  public boolean isBelowLockWatermark(ByteString transactionId) {
    return Keys.getCreationMillis(transactionId) < getConfiguration().getLockWatermarkMillis()
        || foreignIds.isExpired(transactionId, getImportWatermarkMillis());
  }

  /** Returns whether no attempt may lock the receipt of {@code transactionId}. */
  public boolean isReceiptExpired(ByteString transactionId) {
    return precedesRevival(transactionId) || isBelowLockWatermark(transactionId);
  }

  /**
   * Returns whether a revival or an adoption may have lost the receipt of {@code transactionId},
   * which must then neither commit again nor be aborted (R9). An adoption expires other IDs by
   * their tag, but an administrator or a timer cannot check that of a member.
   */
  public boolean precedesRevival(ByteString transactionId) {
    long creationMillis = Keys.getCreationMillis(transactionId);
    return creationMillis < getConfiguration().getRevivalMillis()
        || (Keys.isMemberId(transactionId)
            && creationMillis < Branches.getAdoptionMillis(getRoute().wire()));
  }

  /** Returns the start of the latest import of an export, or 0. */
  public long getImportWatermarkMillis() {
    return getConfiguration().getRoute().getImportWatermarkMillis();
  }

  /**
   * Returns whether an import waits for a handoff that raises the import watermark, or adds floors.
   */
  public boolean isImportMarkRequested() {
    return handoff.getRequestedImportMillis() > getImportWatermarkMillis()
        || !handoff.getRequestedFloors().isEmpty();
  }

  /** Returns whether the decision record of {@code transactionId} is deleted (R10). */
  public boolean isBelowDeleteWatermark(ByteString transactionId) {
    return Keys.getCreationMillis(transactionId) < getConfiguration().getDeleteWatermarkMillis();
  }

  /** Returns the last period that has deleted decision records (R10). */
  public int getExpiringPeriod() {
    return Region.computePeriod(getConfiguration().getDeleteWatermarkMillis());
  }

  public AnsweredBarriers getBarriers() {
    return barriers;
  }

  /** Counts one request towards the shard's load. */
  public void countRequest() {
    requestCount++;
  }

  public long getRequestCount() {
    return requestCount;
  }

  /**
   * Returns whether this node has suspected so many owners that the others are no quorum, and has
   * seen no active quorum since. Restarted owners answer seconds before they have resumed.
   */
  public boolean pollQuorumLoss() {
    int reachableCount = 0;
    for (OwnerView view : views) {
      reachableCount += view.isFailed() ? 0 : 1;
    }
    hasLostQuorum =
        reachableCount < getQuorumSize()
            || (hasLostQuorum && countActivatedOwners() < getQuorumSize());
    return hasLostQuorum;
  }

  /** Returns how many owners, this node included, are reachable and have become active. */
  public int countActivatedOwners() {
    int count = holdsState() ? 1 : 0;
    for (int index = 0; index < views.size(); index++) {
      OwnerView view = views.get(index);
      if (index != getOwnerIndex() && view.isActivated() && !view.isFailed()) {
        count++;
      }
    }
    return count;
  }

  /** Like {@link #countActivatedOwners}, without those that lack the old outcomes. */
  public int countBackfilledOwners() {
    return (isBackfillComplete() ? 1 : 0)
        + Iterables.size(
            Iterables.filter(
                views, view -> view.isActivated() && !view.isFailed() && !view.lacksOutcomes));
  }

  /** Returns whether a revival forbids acting. A sealed replica may still serve its successors. */
  public boolean isFenced() {
    return stored.getFencesCount() > 0 && !(stored.getActivated() && stored.hasSuccessors());
  }

  /** Returns the change that sealed this replica, or null. */
  public @Nullable Handoff getSealingHandoff() {
    return stored.hasSuccessors()
        ? Handoff.newBuilder()
            .setPredecessor(getConfiguration())
            .setSuccessors(stored.getSuccessors())
            .build()
        : null;
  }

  @Override
  public String toString() {
    return "shard \""
        + Shards.formatPrefix(getShard())
        + "\" epoch "
        + Epochs.computeDisplayedEpoch(id.getEpoch());
  }
}
