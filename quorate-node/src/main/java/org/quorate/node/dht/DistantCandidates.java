package org.quorate.node.dht;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.List;
import org.quorate.node.dht.RoutingTable.Entry;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.Placement;

/**
 * Finds the peers beyond the closest ones that a shard needs as owners, because the closest are
 * volunteers or are in too few named zones.
 */
final class DistantCandidates {
  private static final int MINORITY = Shards.OWNER_COUNT / 2;

  /** Enough to replace the owners of one zone. */
  private static final int SUFFICIENT_COUNT = Shards.OWNER_COUNT + MINORITY;

  private DistantCandidates() {}

  /** Returns the needed entries of {@code table} that follow the {@code closestCount} closest. */
  static List<Entry> findEntries(RoutingTable table, long position, int closestCount) {
    // The nodes without a named zone count as one zone, so no node is sought out for its address.
    Multiset<Integer> zones = HashMultiset.create();
    int usableCount = 0;
    List<Entry> distant = new ArrayList<>();
    List<Entry> entries = table.findClosest(position, table.getEntries().size(), Entry::isEligible);
    for (int index = 0; index < entries.size() && usableCount < SUFFICIENT_COUNT; index++) {
      Placement placement = entries.get(index).state().getInfo().getPlacement();
      if (!placement.getVolunteer()) {
        int earlierCount = zones.add(placement.getZoneHash(), 1);
        usableCount += earlierCount < MINORITY ? 1 : 0;
        if (index >= closestCount && earlierCount < Shards.OWNER_COUNT) {
          distant.add(entries.get(index));
        }
      }
    }
    return distant;
  }
}
