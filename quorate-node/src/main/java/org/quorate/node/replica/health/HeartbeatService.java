package org.quorate.node.replica.health;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Booleans;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quorate.node.replica.Configurations;
import org.quorate.node.replica.PeerHealth;
import org.quorate.node.replica.Replica;
import org.quorate.node.replica.ReplicaTable;
import org.quorate.node.replica.ShardContext;
import org.quorate.node.replica.restart.ReplicaResumer;
import org.quorate.protocol.Epochs;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.runtime.CoalescedTask;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.Handoff;
import org.quorate.protocol.wire.Heartbeat;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.PeerInfo;
import org.quorate.protocol.wire.RoleId;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.protocol.wire.Route;

/**
 * Exchanges phases and write marks with co-owners, feeds the {@link FailureDetector}, spreads
 * handoffs to those who missed them, and retires replicas whose successors are active.
 */
public final class HeartbeatService {
  /** Marks are exchanged this often while they change, to narrow the undetectable rollback. */
  private static final int BUSY_INTERVAL_TICKS = 2;

  /** An idle node takes its co-owners in turn. The first that misses it tells the others. */
  private static final int IDLE_TICKS_PER_PEER = 4;

  private static final int MAX_IDLE_INTERVAL_TICKS = 28;

  /** A change of state is sent for this long, in case a heartbeat is lost. */
  private static final int REPEAT_TICKS = 4;

  private static final int LOOKUP_TICKS = 10;

  private final ShardContext context;
  private final ReplicaTable replicas;
  private final ReplicaResumer resumer;
  private final FailureDetector detector;
  private final Capacity capacity;
  private final CoalescedTask announcement;
  private final DuplicateDetector duplicates = new DuplicateDetector();

  /** For each successor of a sealed replica, the indexes of the owners known to be active. */
  private final Map<RoleId, BitSet> activeSuccessorOwners = new HashMap<>();

  private long broadcastTick;
  private long broadcastSequence;
  private int broadcastState;
  private long busyUntilTick;

  public HeartbeatService(
      ShardContext context, ReplicaResumer resumer, FailureDetector detector, Capacity capacity) {
    this.detector = detector;
    this.capacity = capacity;
    this.context = context;
    this.replicas = context.replicas();
    this.resumer = resumer;
    this.announcement =
        new CoalescedTask(
            context.peer().environment().scheduler(),
            0,
            () -> sendHeartbeats(/* isBroadcast= */ true, ImmutableList.of()));
  }

  /** Tells the co-owners soon, after a replica has changed. */
  public void announceReplicas() {
    announcement.scheduleIf(true);
  }

  public void handleTick() {
    List<PeerHealth> probed = detector.pollProbes();
    long tick = detector.getTick();
    int state = computeStateHash();
    boolean hasChanged = state != broadcastState;
    if (hasChanged || context.store().getSyncedSequence() != broadcastSequence) {
      broadcastState = state;
      broadcastSequence = context.store().getSyncedSequence();
      busyUntilTick = tick + REPEAT_TICKS;
    }
    sendHeartbeats(
        hasChanged || (tick <= busyUntilTick && tick - broadcastTick >= BUSY_INTERVAL_TICKS),
        probed);
    for (Replica replica : replicas.getReplicas()) {
      retireIfObsolete(replica);
      if (tick % LOOKUP_TICKS == 0 && !replica.getStored().getRetired()) {
        lookUpLostOwners(replica);
      }
    }
  }

  public void handleHeartbeat(Peer sender, Heartbeat heartbeat) {
    Heartbeat.Builder reply =
        Heartbeat.newBuilder().setIsReply(true).setProbeTick(heartbeat.getProbeTick());
    reply.setRecipientIsDuplicated(
        duplicates.addHeartbeat(
            sender.publicKey(),
            heartbeat.getMark().getIncarnation(),
            context.getMonotonicMillis()));
    if (heartbeat.getRecipientIsDuplicated()) {
      resumer.recordDuplicate();
    }
    Set<PeerHealth> heard = new LinkedHashSet<>();
    for (Heartbeat.Entry entry : heartbeat.getEntriesList()) {
      Replica replica = replicas.findReplica(entry.getRole());
      int index = replica == null ? -1 : Configurations.findOwnerIndex(replica.getOwners(), sender);
      if (heartbeat.getReplyRequested()) {
        Heartbeat.Entry.Builder answer = createEntry(entry.getRole(), reply);
        if (replica != null && index >= 0) {
          answer.setWitnessed(replica.getObservedWrites().getMarks(index));
        }
        reply.addEntries(answer);
      }
      if (replica != null && index >= 0 && acceptSender(replica, index, sender, heartbeat)) {
        heard.add(replica.getViews().get(index).health);
        updateView(replica, index, heartbeat, entry);
      }
      sendMissedHandoff(sender, heartbeat, entry, replica);
      if (replica != null && entry.getPhase() == RolePhase.ROLE_RETIRED) {
        retireUnlessHeld(replica);
      }
      for (Route revived : replicas.getFences().findRevivedRoutes(entry.getRole())) {
        context.peer().send(sender, Message.newBuilder().setReplacingRoute(revived));
      }
      recordSuccessorPhase(sender, heartbeat, entry);
    }
    heard.forEach(health -> health.recordHeartbeat(heartbeat, detector.getTick()));
    if (heartbeat.getReplyRequested()) {
      sendHeartbeat(sender, reply);
    }
  }

  /** Gives up the replicas that the configuration with {@code route} has replaced. */
  public void handleReplacingRoute(Route route) {
    replicas.findOverlappingReplicas(route.getShard()).forEach(this::retireIfObsolete);
  }

  private void sendHeartbeats(boolean isBroadcast, List<PeerHealth> probed) {
    Map<Peer, Heartbeat.Builder> heartbeats = new LinkedHashMap<>();
    for (Replica replica : replicas.getReplicas()) {
      for (int index = 0; index < replica.getViews().size(); index++) {
        PeerHealth health = replica.getViews().get(index).health;
        boolean isProbe = probed.contains(health);
        if (index != replica.getOwnerIndex()
            && (isProbe || isBroadcast || health.getHeartbeatDueTick() <= detector.getTick())) {
          addEntry(heartbeats, replica.getOwners().get(index), replica.getId(), isProbe);
        }
        if (isProbe && !replica.isActing()) {
          for (Peer moved : replica.listAcceptedAddresses(index)) {
            addEntry(heartbeats, moved, replica.getId(), isProbe);
          }
        }
      }
      // Successors that this node is not part of are asked until a majority is active.
      if (replica.getStored().hasSuccessors()) {
        for (Configuration successor :
            replica.getStored().getSuccessors().getConfigurationsList()) {
          RoleId id = Configurations.getRoleId(successor);
          if (replicas.findReplica(id) == null) {
            for (Peer owner : Configurations.decodeOwners(successor)) {
              addEntry(heartbeats, owner, id, /* isProbe= */ true);
            }
          }
        }
      }
    }
    scheduleHeartbeats(isBroadcast);
    heartbeats.forEach(this::sendHeartbeat);
  }

  private void scheduleHeartbeats(boolean isBroadcast) {
    long tick = detector.getTick();
    int peerCount = detector.getPeers().size();
    int intervalTicks = Math.min(peerCount * IDLE_TICKS_PER_PEER, MAX_IDLE_INTERVAL_TICKS);
    int turn = 0;
    for (PeerHealth health : detector.getPeers()) {
      if (isBroadcast) {
        int offsetTicks =
            tick + BUSY_INTERVAL_TICKS <= busyUntilTick ? 0 : turn++ * intervalTicks / peerCount;
        health.setHeartbeatDueTick(tick + BUSY_INTERVAL_TICKS + offsetTicks);
      } else if (health.getHeartbeatDueTick() <= tick) {
        health.setHeartbeatDueTick(tick + intervalTicks);
      }
    }
    if (isBroadcast) {
      broadcastTick = tick;
    }
  }

  /** Covers what the co-owners have to learn at once, apart from the phases of replicas. */
  private int computeStateHash() {
    int hash =
        Objects.hash(
            replicas.getSelf().encode(),
            context.availability().isDraining(),
            context.availability().isDiskFailing(),
            context.availability().isNearDiskLimit(),
            context.store().exceedsDiskLimit(),
            detector.isSelfOverloaded(),
            context.directory().isSelfSlow(),
            capacity.isSaturated(),
            capacity.getSurplusShard());
    for (PeerHealth health : detector.getPeers()) {
      hash = 31 * hash + Booleans.countTrue(health.hasMissedHeartbeat(), health.isSuspected());
    }
    for (Replica replica : replicas.getReplicas()) {
      hash += Long.hashCode(replica.getVoter().getTerm());
    }
    return hash;
  }

  private void addEntry(
      Map<Peer, Heartbeat.Builder> heartbeats, Peer owner, RoleId id, boolean isProbe) {
    if (context.isSelf(owner)) {
      return;
    }
    Heartbeat.Builder heartbeat =
        heartbeats.computeIfAbsent(
            context.addresses().resolveAddress(owner), unused -> Heartbeat.newBuilder());
    heartbeat.addEntries(createEntry(id, heartbeat));
    if (isProbe) {
      heartbeat.setReplyRequested(true).setProbeTick(detector.getTick());
    }
  }

  private Heartbeat.Entry.Builder createEntry(RoleId id, Heartbeat.Builder heartbeat) {
    Replica replica = replicas.findReplica(id);
    if (replica == null
        || !replica.getOwners().get(replica.getOwnerIndex()).isIdenticalTo(replicas.getSelf())) {
      heartbeat.setMovedTo(replicas.getSelf().encode());
    }
    Heartbeat.Entry.Builder entry =
        Heartbeat.Entry.newBuilder().setRole(id).setPhase(replicas.getReportedPhase(id));
    if (replica != null) {
      FailureDetector.describeOwners(
          replica,
          entry
              .setTerm(replica.getVoter().getTerm())
              .setLacksOutcomes(replica.getMissingOutcomes() != null)
              .setSurplus(capacity.getSurplusShard() == id.getShard()));
    }
    return entry;
  }

  private void sendHeartbeat(Peer recipient, Heartbeat.Builder heartbeat) {
    PeerInfo self = context.directory().getSelf();
    if (self.hasPlacement()) {
      heartbeat.setPlacement(self.getPlacement());
    }
    int tickCount = detector.countTicksUntilHeartbeat(recipient);
    heartbeat
        .setMark(context.lineage().getCurrentMark())
        .setDraining(context.availability().isDraining())
        .setQuitting(context.availability().isQuitting())
        .setLeaving(context.availability().isLeaving())
        .setLeavingUnconditionally(context.availability().isLeavingUnconditionally())
        .setUnreachable(context.availability().isUnreachable())
        .setNearDiskLimit(context.availability().isNearDiskLimit())
        .setDiskFailing(context.availability().isDiskFailing())
        .setExceedsDiskLimit(context.store().exceedsDiskLimit())
        .setOverloaded(detector.isSelfOverloaded())
        .setOwnedFraction(capacity.getSurplusShard() == 0 ? 0 : self.getOwnedFraction())
        .setSaturated(capacity.isSaturated())
        .setSlow(context.directory().isSelfSlow())
        .setUptimeSeconds(self.getUptimeSeconds())
        .setNextTickCount(tickCount < 0 ? IDLE_TICKS_PER_PEER : tickCount);
    context.peer().send(recipient, Message.newBuilder().setHeartbeat(heartbeat));
  }

  /** Records the address of {@code sender}, unless another process with its key is answering. */
  private boolean acceptSender(Replica replica, int index, Peer sender, Heartbeat heartbeat) {
    Replica.OwnerView view = replica.getViews().get(index);
    Peer current = context.addresses().resolveAddress(replica.getOwners().get(index));
    Peer claimed =
        heartbeat.getMovedTo().isEmpty()
            ? replica.getOwners().get(index)
            : Peer.decode(heartbeat.getMovedTo());
    checkArgument(claimed.publicKey().equals(sender.publicKey()), "moved_to names another peer");
    long incarnation = heartbeat.getMark().getIncarnation();
    if (!claimed.isIdenticalTo(current)) {
      // Two copies of one data directory may be running. The one that is answering keeps its
      // replica.
      if (incarnation != view.incarnation
          && view.isActivated()
          && !view.health.hasMissedHeartbeat()) {
        return false;
      }
      context.addresses().recordAddress(replica.getOwners().get(index), claimed);
    }
    return true;
  }

  private void updateView(Replica replica, int index, Heartbeat heartbeat, Heartbeat.Entry entry) {
    Replica.OwnerView view = replica.getViews().get(index);
    long incarnation = heartbeat.getMark().getIncarnation();
    // Phases only advance within an incarnation, so an earlier one comes from a delayed datagram.
    if (incarnation != view.incarnation || entry.getPhaseValue() > view.phase.getNumber()) {
      view.phase = entry.getPhase() == RolePhase.UNRECOGNIZED ? view.phase : entry.getPhase();
    } else if (entry.getPhase() == RolePhase.ROLE_SUSPENDED && heartbeat.getReplyRequested()) {
      view.phase = RolePhase.ROLE_SUSPENDED;
    }
    view.incarnation = incarnation;
    replica.raiseTerm(entry.getTerm());
    view.isSurplus = entry.getSurplus();
    view.lacksOutcomes = entry.getLacksOutcomes();
    FailureDetector.recordOpinion(replica, view, entry);
    if (Replica.isActivatedPhase(entry.getPhase()) || entry.getPhase() == RolePhase.ROLE_JOINING) {
      replicas.recordObservedWrite(replica, index, heartbeat.getMark());
    }
    if (heartbeat.getIsReply()) {
      view.lacksReplica = entry.getPhase() == RolePhase.ROLE_ABSENT;
    }
    if (heartbeat.getIsReply() && entry.hasWitnessed()) {
      view.repliedMillis = context.getMonotonicMillis();
      resumer.handleWitness(replica, entry.getWitnessed());
    }
  }

  private void sendMissedHandoff(
      Peer sender, Heartbeat heartbeat, Heartbeat.Entry entry, @Nullable Replica replica) {
    Handoff handoff = null;
    if (entry.getPhase() == RolePhase.ROLE_ABSENT) {
      if (heartbeat.getIsReply() && replica != null && replica.getStored().hasOrigin()) {
        handoff = replica.getStored().getOrigin();
      }
    } else if (entry.getPhase() != RolePhase.ROLE_SEALED
        && entry.getPhase() != RolePhase.ROLE_RETIRED) {
      handoff = replicas.findSealingHandoff(entry.getRole());
    }
    if (handoff != null) {
      context.peer().send(sender, Message.newBuilder().setHandoff(handoff));
    }
  }

  private void recordSuccessorPhase(Peer sender, Heartbeat heartbeat, Heartbeat.Entry entry) {
    for (Replica sealed : replicas.getReplicas()) {
      for (Configuration successor : sealed.getStored().getSuccessors().getConfigurationsList()) {
        if (!Configurations.getRoleId(successor).equals(entry.getRole())) {
          continue;
        }
        List<Peer> owners = Configurations.decodeOwners(successor);
        int index = Configurations.findOwnerIndex(owners, sender);
        BitSet active = activeSuccessorOwners.computeIfAbsent(entry.getRole(), id -> new BitSet());
        if (entry.getPhase() == RolePhase.ROLE_RETIRED) {
          active.set(0, owners.size());
        } else if (index >= 0
            && Replica.isActivatedPhase(entry.getPhase())
            && !entry.getLacksOutcomes()) {
          active.set(index);
        } else if (entry.getPhase() == RolePhase.ROLE_ABSENT && heartbeat.getIsReply()) {
          context
              .peer()
              .send(
                  sender,
                  Message.newBuilder().setHandoff(requireNonNull(sealed.getSealingHandoff())));
        }
        retireIfObsolete(sealed);
      }
    }
  }

  private void retireIfObsolete(Replica replica) {
    List<Configuration> successors = replica.getStored().getSuccessors().getConfigurationsList();
    if (isSuperseded(replica.getId())
        || (!successors.isEmpty() && Iterables.all(successors, this::isActiveAtMajority))) {
      retireUnlessHeld(replica);
    }
    if (replica.getStored().getRetired()) {
      successors.forEach(
          successor -> activeSuccessorOwners.remove(Configurations.getRoleId(successor)));
    }
  }

  private void retireUnlessHeld(Replica replica) {
    if (!replicas.getFences().isHeldForRevival(replica, context.availability().isDraining())
        && !replicas.getFences().isContestingRevival(replica)) {
      replicas.retireReplica(replica);
    }
  }

  private boolean isActiveAtMajority(Configuration successor) {
    RoleId id = Configurations.getRoleId(successor);
    BitSet active = activeSuccessorOwners.computeIfAbsent(id, unused -> new BitSet());
    Replica own = replicas.findReplica(id);
    if (own != null && own.isBackfillComplete()) {
      active.set(own.getOwnerIndex());
    }
    return active.cardinality() >= Shards.getQuorumSize(successor.getIncarnationsCount())
        || replicas.getPhase(id) == RolePhase.ROLE_RETIRED
        || replicas.getKnownEpoch(Shards.getStart(id.getShard())) > id.getEpoch();
  }

  /**
   * Returns whether both ends of the shard have a configuration two epochs later. A majority of the
   * epoch in between chose it, so every successor was active at a majority.
   */
  private boolean isSuperseded(RoleId id) {
    return replicas.getKnownEpoch(Shards.getStart(id.getShard())) >= id.getEpoch() + 2
        && replicas.getKnownEpoch(Shards.getEnd(id.getShard()) - 1) >= id.getEpoch() + 2;
  }

  /** Asks the DHT what became of a configuration that is stuck, and where its owners are now. */
  private void lookUpLostOwners(Replica replica) {
    // A fork has its quorum, and may have heard of the revival of only a part of its shard.
    ShardRoute replacing = replicas.getForks().findReplacingRoute(replica);
    boolean isPartlyRevived =
        replacing != null
            && Epochs.getGeneration(replacing.getEpoch())
                > Epochs.getGeneration(replica.getId().getEpoch());
    if (replica.isActive()
        && replica.countActivatedOwners() >= replica.getQuorumSize()
        && !isPartlyRevived) {
      return;
    }
    for (long position :
        new long[] {Shards.getStart(replica.getShard()), Shards.getEnd(replica.getShard()) - 1}) {
      context.directory().resolveRoute(position, replicas.getKnownEpoch(position), () -> {});
    }
    for (int index = 0; index < replica.getViews().size(); index++) {
      // A moved owner can be healthy through another shard, and silent at this one's address.
      Replica.OwnerView view = replica.getViews().get(index);
      if (view.isFailed() || !view.isActivated()) {
        context.lookUpAddress(replica.getOwners().get(index));
      }
    }
    for (Configuration successor : replica.getStored().getSuccessors().getConfigurationsList()) {
      // A successor that moved before it heard of the handoff has no reason to make contact.
      if (!isActiveAtMajority(successor)) {
        Configurations.decodeOwners(successor).forEach(context::lookUpAddress);
      }
    }
  }
}
