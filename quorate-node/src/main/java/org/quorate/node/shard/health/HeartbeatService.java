package org.quorate.node.shard.health;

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
import org.quorate.node.shard.Configurations;
import org.quorate.node.shard.Role;
import org.quorate.node.shard.RoleTable;
import org.quorate.node.shard.ShardContext;
import org.quorate.node.shard.handoff.Capacity;
import org.quorate.node.shard.restart.RoleResumer;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.runtime.CoalescedTask;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.Handoff;
import org.quorate.protocol.wire.Heartbeat;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.RoleId;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.protocol.wire.Route;

/**
 * Exchanges phases and write marks with co-owners, feeds the {@link FailureDetector}, spreads
 * handoffs to those who missed them, and retires roles whose successors are active.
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
  private final RoleTable roles;
  private final RoleResumer resumer;
  private final FailureDetector detector;
  private final Capacity capacity;
  private final CoalescedTask announcement;
  private final DuplicateDetector duplicates = new DuplicateDetector();

  /** For each successor of a sealed role, the indexes of the owners known to be active. */
  private final Map<RoleId, BitSet> activeSuccessorOwners = new HashMap<>();

  private long broadcastTick;
  private long broadcastSequence;
  private int broadcastState;
  private long busyUntilTick;

  public HeartbeatService(
      ShardContext context, RoleResumer resumer, FailureDetector detector, Capacity capacity) {
    this.detector = detector;
    this.capacity = capacity;
    this.context = context;
    this.roles = context.roles();
    this.resumer = resumer;
    this.announcement =
        new CoalescedTask(
            context.peer().environment().scheduler(),
            0,
            () -> sendHeartbeats(/* isBroadcast= */ true, ImmutableList.of()));
  }

  /** Tells the co-owners soon, after a role has changed. */
  public void announceRoles() {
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
    for (Role role : roles.getRoles()) {
      retireIfObsolete(role);
      if (tick % LOOKUP_TICKS == 0 && !role.getStored().getRetired()) {
        lookUpLostOwners(role);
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
      Role role = roles.findRole(entry.getRole());
      int index = role == null ? -1 : Configurations.findOwnerIndex(role.getOwners(), sender);
      if (heartbeat.getReplyRequested()) {
        Heartbeat.Entry.Builder answer = createEntry(entry.getRole(), reply);
        if (role != null && index >= 0) {
          answer.setWitnessed(role.getWitnessed().getMarks(index));
        }
        reply.addEntries(answer);
      }
      if (role != null && index >= 0 && acceptSender(role, index, sender, heartbeat)) {
        heard.add(role.getViews().get(index).health);
        updateView(role, index, heartbeat, entry);
      }
      sendMissedHandoff(sender, heartbeat, entry, role);
      if (role != null && entry.getPhase() == RolePhase.ROLE_RETIRED) {
        retireUnlessHeld(role);
      }
      for (Route revived : roles.getFences().findRevivedRoutes(entry.getRole())) {
        context.peer().send(sender, Message.newBuilder().setReplacingRoute(revived));
      }
      recordSuccessorPhase(sender, heartbeat, entry);
    }
    heard.forEach(health -> health.recordHeartbeat(heartbeat, detector.getTick()));
    if (heartbeat.getReplyRequested()) {
      sendHeartbeat(sender, reply);
    }
  }

  /** Gives up the roles that the configuration with {@code route} has replaced. */
  public void handleReplacingRoute(Route route) {
    roles.findOverlappingRoles(route.getShard()).forEach(this::retireIfObsolete);
  }

  private void sendHeartbeats(boolean isBroadcast, List<PeerHealth> probed) {
    Map<Peer, Heartbeat.Builder> heartbeats = new LinkedHashMap<>();
    for (Role role : roles.getRoles()) {
      for (int index = 0; index < role.getViews().size(); index++) {
        PeerHealth health = role.getViews().get(index).health;
        boolean isProbe = probed.contains(health);
        if (index != role.getOwnerIndex()
            && (isProbe || isBroadcast || health.heartbeatDueTick <= detector.getTick())) {
          addEntry(heartbeats, role.getOwners().get(index), role.getId(), isProbe);
        }
        if (isProbe && !role.isActing()) {
          for (Peer moved : role.listAcceptedAddresses(index)) {
            addEntry(heartbeats, moved, role.getId(), isProbe);
          }
        }
      }
      // Successors that this node is not part of are asked until a majority is active.
      if (role.getStored().hasSuccessors()) {
        for (Configuration successor : role.getStored().getSuccessors().getConfigurationsList()) {
          RoleId id = Configurations.getRoleId(successor);
          if (roles.findRole(id) == null) {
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
        health.heartbeatDueTick = tick + BUSY_INTERVAL_TICKS + offsetTicks;
      } else if (health.heartbeatDueTick <= tick) {
        health.heartbeatDueTick = tick + intervalTicks;
      }
    }
    if (isBroadcast) {
      broadcastTick = tick;
    }
  }

  /** Covers what the co-owners have to learn at once, apart from the phases of roles. */
  private int computeStateHash() {
    int hash =
        Objects.hash(
            roles.getSelf().encode(),
            context.availability().isDraining(),
            context.availability().isDiskFailing(),
            detector.isSelfOverloaded(),
            capacity.getSurplusShard());
    for (PeerHealth health : detector.getPeers()) {
      hash = 31 * hash + Booleans.countTrue(health.isDoubted(), health.isSuspected());
    }
    for (Role role : roles.getRoles()) {
      hash += Long.hashCode(role.getVoter().getTerm());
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
    Role role = roles.findRole(id);
    if (role == null
        || !role.getOwners().get(role.getOwnerIndex()).isIdenticalTo(roles.getSelf())) {
      heartbeat.setMovedTo(roles.getSelf().encode());
    }
    Heartbeat.Entry.Builder entry =
        Heartbeat.Entry.newBuilder().setRole(id).setPhase(roles.getReportedPhase(id));
    if (role != null) {
      FailureDetector.describeOwners(
          role,
          entry
              .setTerm(role.getVoter().getTerm())
              .setLacksOutcomes(role.getMissingOutcomes() != null)
              .setSurplus(capacity.getSurplusShard() == id.getShard()));
    }
    return entry;
  }

  private void sendHeartbeat(Peer recipient, Heartbeat.Builder heartbeat) {
    int tickCount = detector.countTicksUntilHeartbeat(recipient);
    heartbeat
        .setMark(context.lineage().getCurrentMark())
        .setDraining(context.availability().isDraining())
        .setQuitting(context.availability().isQuitting())
        .setLeaving(context.availability().isLeaving())
        .setDiskFailing(context.availability().isDiskFailing())
        .setOverloaded(detector.isSelfOverloaded())
        .setUptimeSeconds(context.directory().getSelf().getUptimeSeconds())
        .setNextTickCount(tickCount < 0 ? IDLE_TICKS_PER_PEER : tickCount);
    context.peer().send(recipient, Message.newBuilder().setHeartbeat(heartbeat));
  }

  /** Records the address of {@code sender}, unless another process with its key is answering. */
  private boolean acceptSender(Role role, int index, Peer sender, Heartbeat heartbeat) {
    Role.OwnerView view = role.getViews().get(index);
    Peer current = context.addresses().resolveAddress(role.getOwners().get(index));
    Peer claimed =
        heartbeat.getMovedTo().isEmpty()
            ? role.getOwners().get(index)
            : Peer.decode(heartbeat.getMovedTo());
    checkArgument(claimed.publicKey().equals(sender.publicKey()), "moved_to names another peer");
    long incarnation = heartbeat.getMark().getIncarnation();
    if (!claimed.isIdenticalTo(current)) {
      // Two copies of one data directory may be running. The one that is answering keeps its role.
      if (incarnation != view.incarnation && view.isActivated() && !view.health.isDoubted()) {
        return false;
      }
      context.addresses().recordAddress(role.getOwners().get(index), claimed);
    }
    return true;
  }

  private void updateView(Role role, int index, Heartbeat heartbeat, Heartbeat.Entry entry) {
    Role.OwnerView view = role.getViews().get(index);
    long incarnation = heartbeat.getMark().getIncarnation();
    // Phases only advance within an incarnation, so an earlier one comes from a delayed datagram.
    if (incarnation != view.incarnation || entry.getPhaseValue() > view.phase.getNumber()) {
      view.phase = entry.getPhase() == RolePhase.UNRECOGNIZED ? view.phase : entry.getPhase();
    } else if (entry.getPhase() == RolePhase.ROLE_SUSPENDED && heartbeat.getReplyRequested()) {
      view.phase = RolePhase.ROLE_SUSPENDED;
    }
    view.incarnation = incarnation;
    role.raiseTerm(entry.getTerm());
    view.isSurplus = entry.getSurplus();
    view.lacksOutcomes = entry.getLacksOutcomes();
    FailureDetector.recordOpinion(role, view, entry);
    if (Role.isActivatedPhase(entry.getPhase()) || entry.getPhase() == RolePhase.ROLE_JOINING) {
      roles.recordWitnessedMark(role, index, heartbeat.getMark());
    }
    if (heartbeat.getIsReply()) {
      view.lacksRole = entry.getPhase() == RolePhase.ROLE_ABSENT;
    }
    if (heartbeat.getIsReply() && entry.hasWitnessed()) {
      view.repliedMillis = context.getMonotonicMillis();
      resumer.handleWitness(role, entry.getWitnessed());
    }
  }

  private void sendMissedHandoff(
      Peer sender, Heartbeat heartbeat, Heartbeat.Entry entry, @Nullable Role role) {
    Handoff handoff = null;
    if (entry.getPhase() == RolePhase.ROLE_ABSENT) {
      if (heartbeat.getIsReply() && role != null && role.getStored().hasOrigin()) {
        handoff = role.getStored().getOrigin();
      }
    } else if (entry.getPhase() != RolePhase.ROLE_SEALED
        && entry.getPhase() != RolePhase.ROLE_RETIRED) {
      handoff = roles.findSealingHandoff(entry.getRole());
    }
    if (handoff != null) {
      context.peer().send(sender, Message.newBuilder().setHandoff(handoff));
    }
  }

  private void recordSuccessorPhase(Peer sender, Heartbeat heartbeat, Heartbeat.Entry entry) {
    for (Role sealed : roles.getRoles()) {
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
            && Role.isActivatedPhase(entry.getPhase())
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

  private void retireIfObsolete(Role role) {
    List<Configuration> successors = role.getStored().getSuccessors().getConfigurationsList();
    if (isOutlived(role.getId())
        || (!successors.isEmpty() && Iterables.all(successors, this::isActiveAtMajority))) {
      retireUnlessHeld(role);
    }
    if (role.getStored().getRetired()) {
      successors.forEach(
          successor -> activeSuccessorOwners.remove(Configurations.getRoleId(successor)));
    }
  }

  private void retireUnlessHeld(Role role) {
    if (!roles.getFences().isHeldForRevival(role, context.availability().isDraining())
        && !roles.getFences().isContestingRevival(role)) {
      roles.retireRole(role);
    }
  }

  private boolean isActiveAtMajority(Configuration successor) {
    RoleId id = Configurations.getRoleId(successor);
    BitSet active = activeSuccessorOwners.computeIfAbsent(id, unused -> new BitSet());
    Role own = roles.findRole(id);
    if (own != null && own.holdsWholeState()) {
      active.set(own.getOwnerIndex());
    }
    return active.cardinality() >= Shards.getQuorumSize(successor.getIncarnationsCount())
        || roles.getPhase(id) == RolePhase.ROLE_RETIRED
        || roles.getKnownEpoch(Shards.getStart(id.getShard())) > id.getEpoch();
  }

  /**
   * Returns whether both ends of the shard have a configuration two epochs later. A majority of the
   * epoch in between chose it, so every successor was active at a majority.
   */
  private boolean isOutlived(RoleId id) {
    return roles.getKnownEpoch(Shards.getStart(id.getShard())) >= id.getEpoch() + 2
        && roles.getKnownEpoch(Shards.getEnd(id.getShard()) - 1) >= id.getEpoch() + 2;
  }

  /** Asks the DHT what became of a configuration that is stuck, and where its owners are now. */
  private void lookUpLostOwners(Role role) {
    if (role.isActive() && role.countActivatedOwners() >= role.getQuorumSize()) {
      return;
    }
    for (long position :
        new long[] {Shards.getStart(role.getShard()), Shards.getEnd(role.getShard()) - 1}) {
      context.directory().resolveRoute(position, roles.getKnownEpoch(position), () -> {});
    }
    for (int index = 0; index < role.getViews().size(); index++) {
      // A moved owner can be healthy through another shard, and silent at this one's address.
      Role.OwnerView view = role.getViews().get(index);
      if (view.isFailed() || !view.isActivated()) {
        context.lookUpAddress(role.getOwners().get(index));
      }
    }
    for (Configuration successor : role.getStored().getSuccessors().getConfigurationsList()) {
      // A successor that moved before it heard of the handoff has no reason to make contact.
      if (!isActiveAtMajority(successor)) {
        Configurations.decodeOwners(successor).forEach(context::lookUpAddress);
      }
    }
  }
}
