package org.quorate.node.shard;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.quorate.protocol.Peer;
import org.quorate.protocol.wire.Heartbeat;

/**
 * Decides which owners are of no use. An owner has <em>failed</em> if it reports a failing disk, or
 * if a majority of its configuration suspects it, so one bad link or one bad observer evicts
 * nobody.
 */
final class FailureDetector {
  static final long TICK_MILLIS = 500;

  private final ShardContext context;

  /** Keyed with the address too, because a running copy of a dead owner has the same key. */
  private final Map<Peer, PeerHealth> healthByOwner = new LinkedHashMap<>();

  private long tick;
  private boolean hasLostContact;

  FailureDetector(ShardContext context) {
    this.context = context;
    context.roles().getRoles().forEach(this::attachRole);
    context.roles().addListener(this::attachRole);
  }

  long getTick() {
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
        tickCount = Longs.max(tickCount, 0, entry.getValue().heartbeatDueTick - tick);
      }
    }
    return (int) tickCount;
  }

  /** Starts the next tick, and returns the co-owners that get a probe in it. */
  List<PeerHealth> pollProbes() {
    tick++;
    for (Role role : context.roles().getRoles()) {
      for (Role.OwnerView view : role.views) {
        view.health.sharedTick = tick;
        // An owner that lost its store reports a role as absent only in reply to a probe.
        if (!role.holdsState()
            || !view.isActivated()
            || view.health.hasOtherIncarnation(view.incarnation)) {
          view.health.replyNeededTick = tick;
        }
      }
    }
    healthByOwner.values().removeIf(health -> health.sharedTick != tick);
    boolean isOverloaded = isSelfOverloaded();
    List<PeerHealth> probed = new ArrayList<>();
    int suspectedCount = 0;
    for (PeerHealth health : healthByOwner.values()) {
      if (health.pollProbe(tick, isOverloaded)) {
        probed.add(health);
      }
      suspectedCount += health.isSuspected() ? 1 : 0;
    }
    boolean hadLostContact = hasLostContact;
    hasLostContact = 2 * suspectedCount > healthByOwner.size();
    if (hasLostContact && !hadLostContact) {
      context.directory().reportLostContact();
    }
    return probed;
  }

  /** Returns whether messages wait here for so long that late replies say little about a peer. */
  boolean isSelfOverloaded() {
    return context.peer().environment().load().getDelayMillis() > TICK_MILLIS / 2;
  }

  /** Adds this node's opinion of the owners of {@code role} to {@code entry}. */
  static void describeOwners(Role role, Heartbeat.Entry.Builder entry) {
    entry
        .setDoubtedOwners(computeMask(role, PeerHealth::isDoubted))
        .setSuspectedOwners(computeMask(role, PeerHealth::isSuspected));
  }

  /** Records the opinion of {@code reporter}, and checks the owners that it misses. */
  static void recordOpinion(Role role, Role.OwnerView reporter, Heartbeat.Entry entry) {
    reporter.suspectedOwners = entry.getSuspectedOwners();
    if (hasOwner(entry.getDoubtedOwners(), role.getOwnerIndex())) {
      reporter.health.requestProbe();
      return;
    }
    for (int index = 0; index < role.views.size(); index++) {
      if (hasOwner(entry.getDoubtedOwners(), index)) {
        role.views.get(index).health.requestProbe();
      }
    }
  }

  boolean hasFailed(Role role, int ownerIndex) {
    if (ownerIndex == role.getOwnerIndex()) {
      return context.availability().isDiskFailing();
    }
    PeerHealth health = role.views.get(ownerIndex).health;
    int suspicionCount = health.isSuspected() ? 1 : 0;
    for (Role.OwnerView view : role.views) {
      suspicionCount += hasOwner(view.suspectedOwners, ownerIndex) && !view.isFailed() ? 1 : 0;
    }
    return health.isDiskFailing() || suspicionCount >= role.getQuorumSize();
  }

  /** Returns how many owners this node finds to be of use, beyond those that a quorum needs. */
  static int countSpareOwners(Role role) {
    int usefulCount = 0;
    for (Role.OwnerView view : role.views) {
      usefulCount += view.isFailed() || view.health.isDiskFailing() ? 0 : 1;
    }
    return usefulCount - role.getQuorumSize();
  }

  private void attachRole(Role role) {
    for (int index = 0; index < role.views.size(); index++) {
      if (index != role.getOwnerIndex()) {
        role.views.get(index).health =
            healthByOwner.computeIfAbsent(role.getOwners().get(index), key -> new PeerHealth(tick));
      }
    }
  }

  private static int computeMask(Role role, Predicate<PeerHealth> predicate) {
    int mask = 0;
    for (int index = 0; index < role.views.size(); index++) {
      mask |= predicate.test(role.views.get(index).health) ? 1 << index : 0;
    }
    return mask;
  }

  private static boolean hasOwner(int mask, int ownerIndex) {
    return (mask & (1 << ownerIndex)) != 0;
  }
}
