package org.quorate.node.replica.health;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.quorate.node.replica.PeerHealth;
import org.quorate.node.replica.Replica;
import org.quorate.node.replica.ShardContext;
import org.quorate.protocol.Peer;
import org.quorate.protocol.wire.Heartbeat;

/**
 * Decides which owners are of no use. An owner has <em>failed</em> if it reports a failing disk, or
 * if one owner suspects it and a majority doubts it, so one bad link or one bad observer evicts
 * nobody.
 */
public final class FailureDetector {
  public static final long TICK_MILLIS = PeerHealth.TICK_MILLIS;

  /** A failed owner stays this long if the shard can spare it, which covers a restart. */
  public static final long GRACE_MILLIS = 5_000;

  /** One of this many owners is left after two failures. */
  private static final int PROBING_OWNER_COUNT = 3;

  private final ShardContext context;

  /** Keyed with the address too, because a running copy of a dead owner has the same key. */
  private final Map<Peer, PeerHealth> healthByOwner = new LinkedHashMap<>();

  private long tick;
  private boolean hasLostContact;

  public FailureDetector(ShardContext context) {
    this.context = context;
    context.replicas().getReplicas().forEach(this::attachReplica);
    context.replicas().addListener(this::attachReplica);
  }

  public long getTick() {
    return tick;
  }

  /** Returns the state of every co-owner. */
  Collection<PeerHealth> getPeers() {
    return healthByOwner.values();
  }

  /** Returns the ticks until {@code peer} is owed a heartbeat, or -1 if it is no co-owner. */
  int countTicksUntilHeartbeat(Peer peer) {
    long tickCount = -1;
    for (Map.Entry<Peer, PeerHealth> entry : healthByOwner.entrySet()) {
      if (entry.getKey().publicKey().equals(peer.publicKey())) {
        tickCount = Longs.max(tickCount, 0, entry.getValue().getHeartbeatDueTick() - tick);
      }
    }
    return (int) tickCount;
  }

  /** Starts the next tick, and returns the co-owners that get a probe in it. */
  List<PeerHealth> pollProbes() {
    tick++;
    boolean isOverloaded = isSelfOverloaded();
    for (Replica replica : context.replicas().getReplicas()) {
      // A second failure ends the grace period of the first, so the likely proposers look for one.
      boolean probesAll =
          replica.getOwnerIndex() < PROBING_OWNER_COUNT && !isOverloaded && hasRecentDoubt(replica);
      for (Replica.OwnerView view : replica.getViews()) {
        view.health.setSharedTick(tick);
        // An owner that lost its store reports a replica as absent only in reply to a probe.
        if (probesAll
            || !replica.holdsState()
            || !view.isActivated()
            || view.health.hasOtherIncarnation(view.incarnation)) {
          view.health.setReplyNeededTick(tick);
        }
      }
    }
    healthByOwner.values().removeIf(health -> health.getSharedTick() != tick);

    List<PeerHealth> probed = new ArrayList<>();
    boolean isAnySuspected = false;
    for (PeerHealth health : healthByOwner.values()) {
      if (health.pollProbe(tick, isOverloaded)) {
        probed.add(health);
      }

      isAnySuspected |= health.isSuspected();
    }
    boolean hadLostContact = hasLostContact;
    // Mirrors hasFailed. With a stricter rule, a node could be evicted and stay eligible.
    hasLostContact = isAnySuspected && doubtsMostQuorums();
    if (hasLostContact && !hadLostContact) {
      context.directory().reportLostContact();
    }
    return probed;
  }

  /** One shard without a quorum says little about this node's own link, if it has others. */
  private boolean doubtsMostQuorums() {
    int doubtedCount = 0;
    for (Replica replica : context.replicas().getReplicas()) {
      int ownerCount = Integer.bitCount(computeMask(replica, PeerHealth::hasMissedHeartbeat));
      doubtedCount += ownerCount >= replica.getQuorumSize() ? 1 : 0;
    }
    return 2 * doubtedCount > context.replicas().getReplicas().size();
  }

  /**
   * Returns whether this node doubts an owner of {@code replica} whose grace period has not ended.
   */
  public boolean hasRecentDoubt(Replica replica) {
    for (Replica.OwnerView view : replica.getViews()) {
      if (view.health.hasMissedHeartbeat() && view.health.getUselessMillis(tick) <= GRACE_MILLIS) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether messages wait here for so long that late replies say little about a peer. */
  public boolean isSelfOverloaded() {
    return context.peer().environment().load().getDelayMillis() > TICK_MILLIS / 2;
  }

  /** Adds this node's opinion of the owners of {@code replica} to {@code entry}. */
  static void describeOwners(Replica replica, Heartbeat.Entry.Builder entry) {
    entry
        .setDoubtedOwners(computeMask(replica, PeerHealth::hasMissedHeartbeat))
        .setSuspectedOwners(computeMask(replica, PeerHealth::isSuspected));
  }

  /** Records the opinion of {@code reporter}, and checks the owners that it misses. */
  static void recordOpinion(Replica replica, Replica.OwnerView reporter, Heartbeat.Entry entry) {
    reporter.suspectedOwners = entry.getSuspectedOwners();
    reporter.doubtedOwners = entry.getDoubtedOwners();
    if (hasOwner(entry.getDoubtedOwners(), replica.getOwnerIndex())) {
      reporter.health.requestProbe();
      return;
    }
    for (int index = 0; index < replica.getViews().size(); index++) {
      if (hasOwner(entry.getDoubtedOwners(), index)) {
        replica.getViews().get(index).health.requestProbe();
      }
    }
  }

  public boolean hasFailed(Replica replica, int ownerIndex) {
    if (ownerIndex == replica.getOwnerIndex()) {
      return context.availability().isDiskFailing();
    }
    PeerHealth health = replica.getViews().get(ownerIndex).health;
    boolean isSuspected = health.isSuspected();
    int doubtCount = health.hasMissedHeartbeat() ? 1 : 0;
    for (Replica.OwnerView view : replica.getViews()) {
      if (hasOwner(view.doubtedOwners, ownerIndex) && !view.isFailed()) {
        doubtCount++;
        isSuspected |= hasOwner(view.suspectedOwners, ownerIndex);
      }
    }
    return health.isDiskFailing() || (isSuspected && doubtCount >= replica.getQuorumSize());
  }

  /** Returns how many owners this node finds to be of use, beyond those that a quorum needs. */
  public static int countSpareOwners(Replica replica) {
    int usefulCount = 0;
    for (Replica.OwnerView view : replica.getViews()) {
      usefulCount += view.isFailed() || view.health.isDiskFailing() ? 0 : 1;
    }
    return usefulCount - replica.getQuorumSize();
  }

  private void attachReplica(Replica replica) {
    for (int index = 0; index < replica.getViews().size(); index++) {
      if (index != replica.getOwnerIndex()) {
        replica.getViews().get(index).health =
            healthByOwner.computeIfAbsent(
                replica.getOwners().get(index), key -> new PeerHealth(tick));
      }
    }
  }

  private static int computeMask(Replica replica, Predicate<PeerHealth> predicate) {
    int mask = 0;
    for (int index = 0; index < replica.getViews().size(); index++) {
      mask |= predicate.test(replica.getViews().get(index).health) ? 1 << index : 0;
    }
    return mask;
  }

  private static boolean hasOwner(int mask, int ownerIndex) {
    return (mask & (1 << ownerIndex)) != 0;
  }
}
