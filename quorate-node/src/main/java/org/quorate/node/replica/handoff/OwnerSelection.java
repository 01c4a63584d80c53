package org.quorate.node.replica.handoff;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.Ordering;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.quorate.node.replica.health.FailureDetector;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;

/**
 * Chooses the owners of a shard's next epoch: the closest live peers with room, such that neither
 * newcomers nor one household have a majority where other peers exist. No two owners are ever on
 * the same machine.
 */
final class OwnerSelection {
  /** The state of a prospective owner. Of the current owners, the last kinds are replaced first. */
  enum Health {
    LIVE,
    DRAINING,
    FAILED,
    LEAVING
  }

  /**
   * A current owner, or an eligible peer.
   *
   * @param machineId see {@link org.quorate.protocol.Machines}
   * @param distance from the shard's point
   * @param isFull whether the peer owns its share without this shard
   */
  record Candidate(
      Peer peer,
      long incarnation,
      long machineId,
      long distance,
      Health health,
      boolean isOwner,
      long uptimeMillis,
      boolean isFull) {
    boolean isLive() {
      return health == Health.LIVE;
    }

    Candidate withFull(boolean value) {
      return new Candidate(
          peer, incarnation, machineId, distance, health, isOwner, uptimeMillis, value);
    }
  }

  /** Shrinking for one failed owner drops a live one too, so it waits for a short outage to end. */
  private static final long OUTAGE_MILLIS = 120_000;

  private static final int IPV6_PREFIX_BYTES = 8;
  private static final Comparator<Candidate> BY_DISTANCE =
      Comparator.comparingLong(Candidate::distance);

  /** In the order of preference, as are {@link #owners} and {@link #liveOwners}. */
  private final List<Candidate> live = new ArrayList<>();

  private final List<Candidate> owners = new ArrayList<>();
  private final List<Candidate> liveOwners;
  private final long provenMillis;

  /**
   * Ranks {@code candidates}: the current owners and some live peers, each key once.
   *
   * @param maxProvenMillis the uptime after which a peer is no newcomer, however old the others are
   */
  OwnerSelection(List<Candidate> candidates, long maxProvenMillis) {
    List<Candidate> others = new ArrayList<>();

    for (Candidate candidate : ImmutableList.sortedCopyOf(BY_DISTANCE, candidates)) {
      // The closest peer is an owner even if it is full, so that a lookup of the point finds one.
      boolean isPreferred = candidate.isLive() && (live.isEmpty() || !candidate.isFull());
      (isPreferred ? live : others).add(candidate);
    }
    others.sort(Comparator.comparing(Candidate::health).thenComparing(other -> !other.isOwner()));
    Iterables.addAll(owners, Iterables.filter(Iterables.concat(live, others), Candidate::isOwner));
    Iterables.addAll(live, Iterables.filter(others, Candidate::isLive));
    liveOwners = ImmutableList.copyOf(Iterables.filter(owners, Candidate::isLive));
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
   * @param failedMillis how long the owner that failed first has been of no use
   */
  List<Candidate> selectOwners(long failedMillis) {
    int ownerCount = owners.size();
    if (isShrinkDue(failedMillis)) {
      List<Candidate> shrunk = completeOwners(ownerCount - 2);
      // Leaving owners stay while the remaining ones would have no running majority.
      if (countOwners(shrunk, Health.FAILED) <= shrunk.size() / 2) {
        return shrunk;
      }
    }
    if (liveOwners.size() < ownerCount) {
      return completeOwners(ownerCount);
    }
    if (ownerCount < Shards.OWNER_COUNT && countMachines(live) >= ownerCount + 2) {
      return completeOwners(ownerCount + 2);
    }
    if (ownerCount == 1) {
      // The only copy of a shard stays on its machine.
      Iterable<Candidate> machine = Iterables.filter(live, peer -> sharesMachine(peer, owners));
      return selectFirstOfMachines(ownerCount, machine);
    }
    return moveOwners();
  }

  /** R4: only for departed owners with no replacement, and below 3 only for one that is leaving. */
  private boolean isShrinkDue(long failedMillis) {
    int runningCount =
        countMachines(
            Iterables.concat(
                live, Iterables.filter(owners, owner -> owner.health() == Health.DRAINING)));
    int vacantCount = owners.size() - runningCount;
    if (vacantCount > countOwners(owners, Health.FAILED)) {
      return owners.size() > 1;
    }
    return owners.size() > 3
        && vacantCount > 0
        && failedMillis >= (vacantCount > 1 ? FailureDetector.GRACE_MILLIS : OUTAGE_MILLIS);
  }

  /** Keeps the live owners, and adds other peers or, failing that, the remaining owners. */
  private List<Candidate> completeOwners(int ownerCount) {
    List<Candidate> kept = liveOwners.subList(0, Math.min(ownerCount, liveOwners.size()));
    int maxNewCount = owners.size() == 1 ? ownerCount : ownerCount / 2;
    return selectFirstOfMachines(
        ownerCount,
        Iterables.concat(
            Iterables.limit(selectTarget(kept, ownerCount), kept.size() + maxNewCount), owners));
  }

  /** Replaces up to a minority of the owners, newcomers first, by peers of the target. */
  private List<Candidate> moveOwners() {
    List<Candidate> target = selectTarget(ImmutableList.of(), owners.size());
    return selectFirstOfMachines(
        owners.size(),
        Iterables.concat(
            Iterables.filter(target, Candidate::isOwner),
            Iterables.limit(Iterables.filter(target, peer -> !peer.isOwner()), owners.size() / 2),
            Iterables.filter(owners, owner -> !hasShortUptime(owner)),
            owners));
  }

  /** Returns the first {@code ownerCount} of {@code peers} on distinct machines, closest first. */
  private static List<Candidate> selectFirstOfMachines(int ownerCount, Iterable<Candidate> peers) {
    List<Candidate> selected = new ArrayList<>();
    for (Candidate peer : peers) {
      if (selected.size() < ownerCount && !sharesMachine(peer, selected)) {
        selected.add(peer);
      }
    }
    return ImmutableList.sortedCopyOf(BY_DISTANCE, selected);
  }

  /** Adds live peers to {@code kept}, and drops a limit only if too few peers satisfy it. */
  private List<Candidate> selectTarget(List<Candidate> kept, int ownerCount) {
    int minority = ownerCount / 2;
    List<Candidate> target = kept;
    // Owners that have restarted are newcomers too, but that alone is not worth a copy.
    for (int maxShortUptimeCount :
        new int[] {Math.max(minority, countShortUptimes(liveOwners)), ownerCount}) {
      for (int maxCountPerPrefix : new int[] {minority, ownerCount}) {
        target = addPeers(kept, ownerCount, maxShortUptimeCount, maxCountPerPrefix);
        if (target.size() == ownerCount) {
          return target;
        }
      }
    }
    return target;
  }

  private List<Candidate> addPeers(
      List<Candidate> kept, int ownerCount, int maxShortUptimeCount, int maxCountPerPrefix) {
    List<Candidate> selected = new ArrayList<>(kept);
    Multiset<ByteString> addressPrefixes =
        HashMultiset.create(Lists.transform(kept, OwnerSelection::getAddressPrefix));
    for (Candidate candidate : live) {
      if (selected.size() < ownerCount
          && !sharesMachine(candidate, selected)
          && (!hasShortUptime(candidate) || countShortUptimes(selected) < maxShortUptimeCount)
          && addressPrefixes.count(getAddressPrefix(candidate)) < maxCountPerPrefix) {
        selected.add(candidate);
        addressPrefixes.add(getAddressPrefix(candidate));
      }
    }
    return selected;
  }

  /** Returns whether {@code peer} or one of its siblings is among {@code others}. */
  static boolean sharesMachine(Candidate peer, Iterable<Candidate> others) {
    return Iterables.any(others, other -> other.machineId() == peer.machineId());
  }

  static int countMachines(Iterable<Candidate> peers) {
    return Sets.newHashSet(Iterables.transform(peers, Candidate::machineId)).size();
  }

  private static int countOwners(List<Candidate> peers, Health health) {
    return Collections.frequency(Lists.transform(peers, Candidate::health), health);
  }

  private int countShortUptimes(List<Candidate> peers) {
    return Iterables.size(Iterables.filter(peers, this::hasShortUptime));
  }

  private boolean hasShortUptime(Candidate candidate) {
    return candidate.uptimeMillis() < provenMillis;
  }

  /** Returns the IPv4 address or the IPv6 subnet, which peers behind one router have in common. */
  private static ByteString getAddressPrefix(Candidate candidate) {
    byte[] address = candidate.peer().address().getAddress().getAddress();
    return ByteString.copyFrom(address, 0, Math.min(address.length, IPV6_PREFIX_BYTES));
  }
}
