package org.quorate.node.replica.handoff;

import static org.quorate.node.replica.handoff.Candidate.countMachines;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.common.collect.Ordering;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.quorate.node.dht.PeerDirectory;
import org.quorate.node.replica.handoff.Candidate.Health;
import org.quorate.node.replica.health.FailureDetector;
import org.quorate.protocol.Shards;

/**
 * Chooses the owners of a shard's next epoch: the closest live peers with room, within the {@link
 * OwnerLimits}.
 */
final class OwnerSelection {
  /** Shrinking for one failed owner drops a live one too, so it waits for a short outage to end. */
  private static final long OUTAGE_MILLIS = 120_000;

  /** Only an operator shrinks a shard below this many owners. */
  private static final int MIN_OWNER_COUNT = 3;

  private static final int MIN_QUORUM_SIZE = Shards.getQuorumSize(MIN_OWNER_COUNT);

  /**
   * In a larger network, only the closest peer displaces an owner that is among this many closest.
   * Otherwise each new node would cause copies, and each of its departures others.
   */
  private static final int KEPT_RANK_COUNT = PeerDirectory.LOOKUP_SIZE;

  private static final Comparator<Candidate> BY_DISTANCE =
      Comparator.comparingLong(Candidate::distance);

  /** In the order of preference, as are {@link #owners} and {@link #liveOwners}. */
  private final List<Candidate> live = new ArrayList<>();

  private final List<Candidate> owners = new ArrayList<>();
  private final List<Candidate> liveOwners;

  /** The live peers, and the owners that stay unless they are replaced. */
  private final List<Candidate> running;

  private final long provenMillis;

  /** False if the volunteers have a majority already, and too few other nodes run to end that. */
  private final boolean limitsVolunteers;

  /**
   * Ranks {@code candidates}: the current owners and some live peers, each key once.
   *
   * @param maxProvenMillis the uptime after which a peer is no newcomer, however old the others are
   * @param nodeCount the eligible nodes of the network
   */
  OwnerSelection(List<Candidate> candidates, long maxProvenMillis, int nodeCount) {
    List<Candidate> others = new ArrayList<>();

    List<Candidate> sorted = ImmutableList.sortedCopyOf(BY_DISTANCE, candidates);
    for (Candidate candidate : sorted) {
      // The closest peer is an owner even if it is full, so that a lookup of the point finds one.
      boolean isPreferred =
          candidate.isLive() && (!candidate.isFull() || (live.isEmpty() && !candidate.isSlow()));
      (isPreferred ? live : others).add(candidate);
    }
    List<Candidate> closest =
        ImmutableList.copyOf(
            Iterables.limit(filterPeers(sorted, Candidate::isLive), KEPT_RANK_COUNT));
    // Siblings share their machine's load by distance.
    if (nodeCount > KEPT_RANK_COUNT
        && live.size() > 1
        && countMachines(closest) == closest.size()) {
      long maxKeptDistance = closest.get(closest.size() - 1).distance();
      live.subList(1, live.size())
          .sort(Comparator.comparing(peer -> !peer.isOwner() || peer.distance() > maxKeptDistance));
    }
    others.sort(
        Comparator.comparing(Candidate::health)
            .thenComparing(Candidate::room)
            .thenComparing(other -> !other.isOwner()));
    Iterables.addAll(owners, Iterables.filter(Iterables.concat(live, others), Candidate::isOwner));
    Iterables.addAll(live, Iterables.filter(others, Candidate::isLive));
    liveOwners = filterPeers(owners, Candidate::isLive);
    running = filterPeers(candidates, peer -> peer.isLive() || peer.isDraining());
    limitsVolunteers = !hasVolunteerMajority(owners) || hasQuorumWithoutVolunteers();
    Map<Long, Long> uptimesByMachine = new HashMap<>();
    live.forEach(peer -> uptimesByMachine.merge(peer.machineId(), peer.uptimeMillis(), Math::max));
    List<Long> longestUptimes =
        Ordering.natural()
            .greatestOf(uptimesByMachine.values(), Shards.getQuorumSize(owners.size()));
    provenMillis =
        owners.size() == 1 || live.isEmpty()
            ? 0
            : Math.min(maxProvenMillis, Collections.min(longestUptimes) / 2);
  }

  /**
   * Returns the next owners, closest first, of which at most a minority is new. Repair comes first,
   * then growth by 2, and then a move towards better owners.
   *
   * @param vacantMillis for how long an owner has failed, has been unwritable, or has been one
   *     volunteer too many
   */
  List<Candidate> selectOwners(long vacantMillis) {
    return ImmutableList.sortedCopyOf(BY_DISTANCE, selectUnsorted(vacantMillis));
  }

  static boolean hasVolunteerMajority(List<Candidate> owners) {
    return filterPeers(owners, Candidate::isVolunteer).size() > owners.size() / 2;
  }

  private List<Candidate> selectUnsorted(long vacantMillis) {
    int ownerCount = owners.size();
    if (isShrinkDue(vacantMillis)) {
      // Of the live owners, those that will soon be unwritable are dropped first.
      List<Candidate> ranked =
          ImmutableList.sortedCopyOf(Comparator.comparing(Candidate::isNearDiskLimit), liveOwners);
      List<Candidate> shrunk =
          completeOwners(
              createLimits(ownerCount - 2).addPeers(ImmutableList.of(), ranked), ownerCount - 2);
      // Leaving owners stay while the remaining ones would have no running majority.
      if (countOwners(shrunk, Health.FAILED) <= shrunk.size() / 2) {
        return shrunk;
      }
    }
    if (liveOwners.size() < ownerCount) {
      return repairOwners();
    }
    if (ownerCount < Shards.OWNER_COUNT
        && countUsableMachines(live, ownerCount + 2) >= ownerCount + 2) {
      return completeOwners(liveOwners, ownerCount + 2);
    }
    if (ownerCount == 1) {
      // The only copy of a shard stays on its machine.
      return filterPeers(live, peer -> peer.sharesMachine(owners)).subList(0, 1);
    }
    return moveOwners();
  }

  /** R4: only for owners with no replacement, and below 3 only with an operator's consent. */
  private boolean isShrinkDue(long vacantMillis) {
    int ownerCount = owners.size();
    if (countOwners(owners, Health.LEAVING_UNCONDITIONALLY) > 0
        && ownerCount - countUsableMachines(running, ownerCount)
            > countOwners(owners, Health.FAILED)) {
      return ownerCount > 1;
    }
    // Where all disks are nearly full, fewer owners would lose copies and still take no write.
    boolean hasQuorumWithRoom =
        countUsableMachines(filterPeers(live, peer -> !peer.isNearDiskLimit()), MIN_OWNER_COUNT)
            >= MIN_QUORUM_SIZE;
    List<Candidate> useful =
        filterPeers(running, peer -> peer.health() != Health.UNWRITABLE || !hasQuorumWithRoom);
    int vacantCount = ownerCount - countUsableMachines(useful, ownerCount);
    return ownerCount > MIN_OWNER_COUNT
        && vacantCount > 0
        && (!limitsVolunteers || hasQuorumWithoutVolunteers())
        && vacantMillis >= (vacantCount > 1 ? FailureDetector.GRACE_MILLIS : OUTAGE_MILLIS);
  }

  private boolean hasQuorumWithoutVolunteers() {
    return countMachines(filterPeers(running, peer -> !peer.isVolunteer())) >= MIN_QUORUM_SIZE;
  }

  /** Returns how many machines of {@code peers} may be among {@code ownerCount} owners. */
  private int countUsableMachines(List<Candidate> peers, int ownerCount) {
    return Math.min(
        countMachines(peers),
        countMachines(filterPeers(peers, peer -> !peer.isVolunteer()))
            + getMaxVolunteerCount(ownerCount));
  }

  /**
   * Keeps as many leaving owners as it takes to give no zone a majority that they could prevent.
   */
  private List<Candidate> repairOwners() {
    List<Candidate> kept = new ArrayList<>(liveOwners);
    List<Candidate> repaired = completeOwners(kept, owners.size());
    Multiset<Long> zones = OwnerLimits.countZones(owners);
    for (Candidate leaving :
        ImmutableList.sortedCopyOf(
            Comparator.comparingInt(owner -> zones.count(owner.getZoneId())),
            filterPeers(owners, owner -> owner.health() == Health.LEAVING))) {
      if (hasZoneMajority(repaired) && (!hasZoneMajority(owners) || needsOwnerForZones(leaving))) {
        kept.add(leaving);
        repaired = completeOwners(kept, owners.size());
      }
    }
    return repaired;
  }

  /** A zone may have the majority only for the moment, as after a restart in another zone. */
  private boolean needsOwnerForZones(Candidate leaving) {
    OwnerLimits limits = createLimits(owners.size());
    return hasZoneMajority(limits.addPeers(ImmutableList.of(), live))
        && !hasZoneMajority(limits.addPeers(ImmutableList.of(leaving), live));
  }

  private static boolean hasZoneMajority(List<Candidate> owners) {
    return OwnerLimits.countLargestZone(owners) > owners.size() / 2;
  }

  /** Adds other peers to {@code kept} or, failing that, the remaining owners. */
  private List<Candidate> completeOwners(List<Candidate> kept, int ownerCount) {
    OwnerLimits limits = createLimits(ownerCount);
    int maxNewCount = owners.size() == 1 ? ownerCount : ownerCount / 2;
    List<Candidate> selected =
        ImmutableList.copyOf(
            Iterables.limit(limits.addPeers(kept, live), kept.size() + maxNewCount));
    for (Health health : Health.values()) {
      selected = limits.addPeers(selected, filterPeers(owners, owner -> owner.health() == health));
    }
    return addSurplusVolunteers(selected, ownerCount);
  }

  /** Owners that have restarted as volunteers may exceed their limit, and stay until replaced. */
  private List<Candidate> addSurplusVolunteers(List<Candidate> selected, int ownerCount) {
    return new OwnerLimits(
            ownerCount,
            /* maxVolunteerCount= */ ownerCount,
            /* provenMillis= */ 0,
            /* maxNewcomerCount= */ 0)
        .addPeers(selected, owners);
  }

  /**
   * Replaces up to a minority of the owners, newcomers first, by peers of the target. No step on
   * the way is further from the limits than both of its ends.
   */
  private List<Candidate> moveOwners() {
    OwnerLimits limits = createLimits(owners.size());
    List<Candidate> target = limits.addPeers(ImmutableList.of(), live);
    List<Candidate> newOwners = filterPeers(target, peer -> !peer.isOwner());
    List<Candidate> remaining =
        ImmutableList.sortedCopyOf(Comparator.comparing(this::hasShortUptime), owners);
    int maxExcess =
        Math.max(
            OwnerLimits.measureExcess(owners),
            target.size() == owners.size() ? OwnerLimits.measureExcess(target) : 0);
    // The slow owners are sources of the copies, so they go one at a time.
    int maxNewCount = Iterables.any(owners, Candidate::isSlow) ? 1 : owners.size() / 2;
    for (int count = Math.min(newOwners.size(), maxNewCount); count > 0; count--) {
      List<Candidate> kept = new ArrayList<>(filterPeers(target, Candidate::isOwner));
      kept.addAll(newOwners.subList(0, count));
      List<Candidate> step = addSurplusVolunteers(limits.addPeers(kept, remaining), owners.size());
      if (OwnerLimits.measureExcess(step) <= maxExcess) {
        return step;
      }
    }
    return owners;
  }

  private OwnerLimits createLimits(int ownerCount) {
    // Owners that have restarted are newcomers too, but that alone is not worth a copy.
    int maxNewcomerCount =
        Math.max(ownerCount / 2, filterPeers(liveOwners, this::hasShortUptime).size());
    return new OwnerLimits(
        ownerCount, getMaxVolunteerCount(ownerCount), provenMillis, maxNewcomerCount);
  }

  private int getMaxVolunteerCount(int ownerCount) {
    return limitsVolunteers ? ownerCount / 2 : ownerCount;
  }

  private boolean hasShortUptime(Candidate candidate) {
    return candidate.uptimeMillis() < provenMillis;
  }

  private static int countOwners(List<Candidate> peers, Health health) {
    return filterPeers(peers, peer -> peer.health() == health).size();
  }

  private static List<Candidate> filterPeers(List<Candidate> peers, Predicate<Candidate> filter) {
    return ImmutableList.copyOf(Iterables.filter(peers, filter::test));
  }
}
