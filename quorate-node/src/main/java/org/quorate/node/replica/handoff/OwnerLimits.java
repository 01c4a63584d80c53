package org.quorate.node.replica.handoff;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * Fills a configuration so that no group of peers that may fail together gets a majority.
 *
 * <p>Two limits always hold: one owner for each machine, and {@code maxVolunteerCount}. The others
 * give way if too few peers satisfy them: first that on a household, then that on a zone, and last
 * that on newcomers.
 *
 * @param maxNewcomerCount the limit on the peers whose uptime is below {@code provenMillis}
 */
record OwnerLimits(int ownerCount, int maxVolunteerCount, long provenMillis, int maxNewcomerCount) {
  private static final int IPV6_HOUSEHOLD_BYTES = 8;

  /** The values of the limits that can give way. */
  private record Level(
      Predicate<Candidate> isLimitedNewcomer, int maxPerZone, int maxPerHousehold) {}

  /**
   * Returns {@code kept} and as many of {@code peers} as fit, of which earlier ones are preferred.
   */
  List<Candidate> addPeers(List<Candidate> kept, List<Candidate> peers) {
    List<Candidate> largest =
        addGreedily(kept, peers, new Level(peer -> false, ownerCount, ownerCount));
    if (largest.size() == kept.size()) {
      return largest;
    }
    List<List<Candidate>> orders = listOrders(peers);
    for (Level level : listLevels(computeMinZoneLimit(kept, peers, largest.size()))) {
      for (List<Candidate> order : orders) {
        List<Candidate> selected = addGreedily(kept, order, level);
        if (selected.size() == largest.size()) {
          return selected;
        }
      }
    }
    return largest;
  }

  /**
   * Returns 0 if neither the volunteers nor a zone have a majority of {@code owners}, and otherwise
   * a number that rises with their excess. Volunteers outweigh zones.
   */
  static int measureExcess(List<Candidate> owners) {
    int minority = owners.size() / 2;
    int volunteerCount = Iterables.size(Iterables.filter(owners, Candidate::isVolunteer));
    return Math.max(0, volunteerCount - minority) * owners.size()
        + Math.max(0, countLargestZone(owners) - minority);
  }

  static int countLargestZone(Iterable<Candidate> peers) {
    int count = 0;
    for (Multiset.Entry<Long> zone : countZones(peers).entrySet()) {
      count = Math.max(count, zone.getCount());
    }
    return count;
  }

  static Multiset<Long> countZones(Iterable<Candidate> peers) {
    return HashMultiset.create(Iterables.transform(peers, Candidate::getZoneId));
  }

  private boolean isNewcomer(Candidate peer) {
    return peer.uptimeMillis() < provenMillis;
  }

  /** Returns the strictest level first. */
  private List<Level> listLevels(int minPerZone) {
    int minority = ownerCount / 2;
    List<Level> levels = new ArrayList<>();
    for (Predicate<Candidate> isLimited :
        ImmutableList.<Predicate<Candidate>>of(this::isNewcomer, peer -> false)) {
      for (int maxPerZone = minPerZone; maxPerZone <= ownerCount; maxPerZone++) {
        levels.add(new Level(isLimited, maxPerZone, minority));
        levels.add(new Level(isLimited, maxPerZone, ownerCount));
        if (maxPerZone == minority) {
          // A new server in a named zone is a smaller risk than a zone with a majority.
          levels.add(
              new Level(
                  isLimited.and(peer -> peer.isVolunteer() || !peer.hasNamedZone()),
                  maxPerZone,
                  ownerCount));
        }
      }
    }
    return levels;
  }

  /** Skips the levels that cannot succeed, which in a network of one zone are nearly all. */
  private int computeMinZoneLimit(List<Candidate> kept, List<Candidate> peers, int expectedCount) {
    Multiset<Long> keptZones = countZones(kept);
    Multiset<Long> zones = countZones(Iterables.concat(kept, peers));
    for (int limit = ownerCount / 2; limit < ownerCount; limit++) {
      int count = 0;
      for (Long zone : zones.elementSet()) {
        count += Math.min(zones.count(zone), Math.max(limit, keptZones.count(zone)));
      }
      if (count >= expectedCount) {
        return limit;
      }
    }
    return ownerCount;
  }

  /**
   * A close volunteer can take the last slot of a zone that has the only other nodes, so the order
   * of preference may miss a solution. Taking the volunteers last finds it. Taking the current
   * owners first keeps owners that know different peers from undoing each other's solutions.
   */
  private List<List<Candidate>> listOrders(List<Candidate> peers) {
    List<Candidate> ownersFirst =
        ImmutableList.sortedCopyOf(Comparator.comparing(peer -> !peer.isOwner()), peers);
    List<Candidate> volunteersLast =
        ImmutableList.sortedCopyOf(
            Comparator.comparing(Candidate::isVolunteer).thenComparing(this::isNewcomer), peers);
    // A lookup of the shard's point is fastest if the closest peer is an owner.
    return ImmutableList.of(
        peers,
        Lists.asList(peers.get(0), ownersFirst.toArray(new Candidate[0])),
        Lists.asList(peers.get(0), volunteersLast.toArray(new Candidate[0])),
        ownersFirst,
        volunteersLast);
  }

  private List<Candidate> addGreedily(List<Candidate> kept, List<Candidate> peers, Level level) {
    List<Candidate> selected = new ArrayList<>(kept);
    for (Candidate peer : peers) {
      if (selected.size() < ownerCount && permitsPeer(selected, peer, level)) {
        selected.add(peer);
      }
    }
    return selected;
  }

  private boolean permitsPeer(List<Candidate> selected, Candidate peer, Level level) {
    // Without this, a few nodes outside a large network's address range would own most shards.
    boolean exceedsShareInVain =
        peer.isFull()
            && !peer.hasNamedZone()
            && level.maxPerZone() > ownerCount / 2
            && level.maxPerZone() < ownerCount;
    long zoneId = peer.getZoneId();
    ByteString household = getHousehold(peer);
    return !exceedsShareInVain
        && !peer.sharesMachine(selected)
        && isBelowLimit(selected, peer, Candidate::isVolunteer, maxVolunteerCount)
        && isBelowLimit(selected, peer, level.isLimitedNewcomer(), maxNewcomerCount)
        && isBelowLimit(selected, peer, other -> other.getZoneId() == zoneId, level.maxPerZone())
        && isBelowLimit(
            selected,
            peer,
            other -> getHousehold(other).equals(household),
            level.maxPerHousehold());
  }

  private static boolean isBelowLimit(
      List<Candidate> selected, Candidate peer, Predicate<Candidate> isInGroup, int limit) {
    return selected.size() < limit
        || !isInGroup.test(peer)
        || Iterables.size(Iterables.filter(selected, isInGroup::test)) < limit;
  }

  /** Returns the IPv4 address or the IPv6 subnet, which peers behind one router have in common. */
  private static ByteString getHousehold(Candidate peer) {
    byte[] address = peer.peer().address().getAddress().getAddress();
    return ByteString.copyFrom(address, 0, Math.min(address.length, IPV6_HOUSEHOLD_BYTES));
  }
}
