package org.quorate.node.shard;

import com.google.common.collect.FluentIterable;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quorate.node.shard.health.PeerHealth;
import org.quorate.node.state.Region;
import org.quorate.protocol.Epochs;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.transaction.ForeignIds;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.Handoff;
import org.quorate.protocol.wire.RoleId;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.protocol.wire.RoleState;
import org.quorate.protocol.wire.Voter;
import org.quorate.protocol.wire.WitnessedMarks;
import org.quorate.protocol.wire.WriteMark;

/** This node's part in one configuration, and what it has heard from the other owners. */
public final class Role {
  /** What this node knows of one owner in this configuration. */
  public static final class OwnerView {
    public RolePhase phase = RolePhase.ROLE_ABSENT;
    public long incarnation;

    /** Shared by all roles, once the {@code FailureDetector} has seen this one. */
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

    /** True if the owner's latest reply has said that it does not have this role. */
    public boolean lacksRole;

    /** Returns whether this node has given up on the owner; others may still reach it. */
    public boolean isFailed() {
      return health.isSuspected();
    }

    public boolean isActivated() {
      return isActivatedPhase(phase);
    }
  }

  public final RoleId id;
  public final ShardRoute route;
  public final List<OwnerView> views = new ArrayList<>();
  public final long createdMillis;
  private final ForeignIds foreignIds;
  private Voter voter;

  /** The latest state written; it may not be durable yet. */
  public RoleState state;

  public WitnessedMarks witnessed;

  /** R7: true if the configuration names an earlier incarnation, so that the role never serves. */
  public final boolean isInherited;

  /** R7: true if the configuration names this incarnation, or the role was resumed. */
  public boolean isActing;

  /** True once the activation is durable. */
  boolean isActivated;

  /** The public keys of the owners in the plans that this node is staging or proposing. */
  public final Set<ByteString> nominatedKeys = new HashSet<>();

  /** The highest ballot that has beaten this node in an election of successors. */
  public long highestRejectedBallot;

  /** True once a lookup for a later route of this suspended role has ended. */
  public boolean isRouteChecked;

  /** When the latest such lookup started; negative infinity if none has. */
  public long routeLookupMillis = Long.MIN_VALUE / 2;

  /** When this incarnation began the wait after which it resumed this role; infinity if never. */
  public long resumptionWaitStartMillis = Long.MAX_VALUE;

  /** True once an operator has asked to open this configuration, which awaits an import. */
  public boolean isOpenRequested;

  /** The floor of the successor, once this role's step of a pending revival has ended; else 0. */
  public long nextVersionFloor;

  /** The highest import watermark that an import has asked this configuration's successors for. */
  public long requestedImportMillis;

  /** True from a revival's rejection of this role's chain until the role acts again. */
  public boolean isRejected;

  /** When this role was last fenced, or last served a revival. */
  public long fencedMillis;

  /** The deferred outcomes of {@link #state}; null once their copy is durable. */
  public @Nullable Region missingOutcomes;

  /** When another owner last asked this node to stage a successor; negative infinity if never. */
  public long stagedMillis = Long.MIN_VALUE / 2;

  /** Since when every plan has found a split due, or infinity. */
  public long splitDueMillis = Long.MAX_VALUE;

  private long requestCount;

  Role(
      RoleState state,
      WitnessedMarks witnessed,
      int ownerIndex,
      long incarnation,
      long nowMillis,
      ForeignIds foreignIds) {
    this.foreignIds = foreignIds;
    this.state = state;
    this.route = ShardRoute.decode(state.getConfiguration().getRoute());
    this.id = Configurations.getRoleId(state.getConfiguration());
    this.isInherited = state.getConfiguration().getIncarnations(ownerIndex) != incarnation;
    this.isActing = !isInherited;
    this.isActivated = state.getActivated();
    this.missingOutcomes =
        state.hasDeferredOutcomes() ? Region.decode(state.getDeferredOutcomes()) : null;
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
    WitnessedMarks.Builder marks = witnessed.toBuilder();
    for (int index = 0; index < ownerCount; index++) {
      OwnerView view = new OwnerView();
      view.incarnation = state.getConfiguration().getIncarnations(index);

      views.add(view);
      if (marks.getMarksCount() == index) {
        marks.addMarks(WriteMark.getDefaultInstance());
      }
    }
    this.witnessed = marks.build();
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

  public long getShard() {
    return id.getShard();
  }

  public Configuration getConfiguration() {
    return state.getConfiguration();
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
    return FluentIterable.from(state.getAccepted().getConfigurationsList())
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

  public RolePhase getPhase() {
    if (state.getRetired()) {
      return RolePhase.ROLE_RETIRED;
    }
    if (!isActing) {
      return RolePhase.ROLE_SUSPENDED;
    }
    if (!isActivated) {
      return RolePhase.ROLE_JOINING;
    }
    if (state.hasSuccessors()) {
      return RolePhase.ROLE_SEALED;
    }
    return isInherited ? RolePhase.ROLE_ELECTING : RolePhase.ROLE_ACTIVE;
  }

  /** Returns whether this node votes on the successors of this configuration. */
  public boolean mayElect() {
    return holdsState() && !state.hasSuccessors();
  }

  /** Returns whether an owner has resumed, and too few others are active to serve requests (R7). */
  public boolean awaitsElection() {
    return (getPhase() == RolePhase.ROLE_ELECTING || countCoOwners(RolePhase.ROLE_ELECTING) > 0)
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
    return getPhase() == RolePhase.ROLE_ACTIVE;
  }

  /** Returns whether this node's rows include the state of this configuration. */
  public boolean holdsState() {
    return isActing && isActivated && !state.getRetired();
  }

  /** Like {@link #holdsState}, with the old outcomes too. */
  public boolean holdsWholeState() {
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

  /** Returns the start of the latest import of an export, or 0. */
  public long getImportWatermarkMillis() {
    return getConfiguration().getRoute().getImportWatermarkMillis();
  }

  /** Returns whether an import waits for a handoff that raises the import watermark. */
  public boolean isImportMarkRequested() {
    return requestedImportMillis > getImportWatermarkMillis();
  }

  /** Returns whether the decision record of {@code transactionId} is deleted (R10). */
  public boolean isBelowDeleteWatermark(ByteString transactionId) {
    return Keys.getCreationMillis(transactionId) < getConfiguration().getDeleteWatermarkMillis();
  }

  /** Returns the last period that has deleted decision records (R10). */
  public int getExpiringPeriod() {
    return Region.computePeriod(getConfiguration().getDeleteWatermarkMillis());
  }

  /** Counts one request towards the shard's load. */
  public void countRequest() {
    requestCount++;
  }

  public long getRequestCount() {
    return requestCount;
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
  public int countWholeOwners() {
    return (holdsWholeState() ? 1 : 0)
        + Iterables.size(
            Iterables.filter(
                views, view -> view.isActivated() && !view.isFailed() && !view.lacksOutcomes));
  }

  /** Returns whether a revival forbids acting. A sealed role may still serve its successors. */
  public boolean isFenced() {
    return state.getFencesCount() > 0 && !(state.getActivated() && state.hasSuccessors());
  }

  /** Returns the change that sealed this role, or null. */
  public @Nullable Handoff getSealingHandoff() {
    return state.hasSuccessors()
        ? Handoff.newBuilder()
            .setPredecessor(getConfiguration())
            .setSuccessors(state.getSuccessors())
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
