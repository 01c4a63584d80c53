package org.quorate.node.dht;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quorate.node.dht.RoutingTable.Entry;
import org.quorate.protocol.Machines;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.Zones;
import org.quorate.protocol.runtime.Scheduler;
import org.quorate.protocol.wire.PeerInfo;

/**
 * Compares this node's processor with those of its peers. A <em>slow</em> node is not eligible,
 * because its share of the load would saturate it. See journal/even-load.md.
 */
final class ProcessorSpeed {
  private static final int MAX_SLOWDOWN = 3;

  /** The owners of a shard, and two substitutes. */
  private static final int MIN_SUBSTITUTE_COUNT = Shards.OWNER_COUNT + 2;

  private static final long FIRST_INTERVAL_MILLIS = 3_000;

  /** The earlier samples warm up the compiler. This one precedes the default eligibility delay. */
  private static final int MIN_SAMPLE_COUNT = 3;

  private final Scheduler scheduler;
  private long nextSampleMillis;
  private int sampleCount;

  /** The minimum of all samples, so that a busy period makes no node slow. */
  private int taskNanos;

  private boolean isSlow;

  ProcessorSpeed(Scheduler scheduler) {
    this.scheduler = scheduler;
    nextSampleMillis = scheduler.getMonotonicMillis() + FIRST_INTERVAL_MILLIS;
  }

  /** Takes a sample at doubling intervals, and compares {@code self} with the {@code peers}. */
  void handleTick(Supplier<PeerInfo> self, List<Entry> peers) {
    if (scheduler.getMonotonicMillis() >= nextSampleMillis) {
      int nanos = Ints.saturatedCast(scheduler.measureReferenceTaskNanos());
      taskNanos = sampleCount++ == 0 ? nanos : Math.min(taskNanos, nanos);
      nextSampleMillis = scheduler.getMonotonicMillis() + (FIRST_INTERVAL_MILLIS << sampleCount);
    }
    isSlow = getTaskNanos() > 0 && hasFasterSubstitutes(self.get(), peers);
  }

  /** Returns {@link PeerInfo#getReferenceTaskNanos} of this node. */
  int getTaskNanos() {
    return sampleCount >= MIN_SAMPLE_COUNT ? taskNanos : 0;
  }

  boolean isSlow() {
    return isSlow;
  }

  /**
   * Returns whether most {@code peers} are several times faster than {@code self}, and can fill a
   * shard within the limits on zones and volunteers. The thresholds are lower for a node that is
   * slow already, so that one flapping peer moves no shard.
   */
  private boolean hasFasterSubstitutes(PeerInfo self, List<Entry> peers) {
    int fasterCount = 0;
    List<Entry> substitutes = new ArrayList<>();
    for (Entry entry : peers) {
      PeerInfo peer = entry.state().getInfo();
      if (peer.getReferenceTaskNanos() > 0
          && peer.getReferenceTaskNanos() < taskNanos / MAX_SLOWDOWN) {
        fasterCount++;
        if (peer.getEligible()
            && (self.getPlacement().getVolunteer() || !peer.getPlacement().getVolunteer())) {
          substitutes.add(entry);
        }
      }
    }
    return fasterCount > peers.size() / (isSlow ? 3 : 2)
        && countUsableMachines(self, substitutes)
            >= (isSlow ? Shards.OWNER_COUNT : MIN_SUBSTITUTE_COUNT);
  }

  /** The node's own zone needs no limit, if that zone alone has enough substitutes. */
  private static int countUsableMachines(PeerInfo self, List<Entry> substitutes) {
    Set<Long> machineIds = Sets.newHashSet(Machines.getMachineId(self));
    Multiset<Long> zones = HashMultiset.create();
    int spreadCount = 0;
    for (Entry entry : substitutes) {
      if (machineIds.add(entry.getMachineId())) {
        long zoneId =
            Zones.getZoneId(entry.state().getInfo().getPlacement(), entry.contact().peer());
        spreadCount += zones.add(zoneId, 1) < Shards.OWNER_COUNT / 2 ? 1 : 0;
      }
    }
    long ownZoneId = Zones.getZoneId(self.getPlacement(), Peer.decode(self.getPeer()));
    return Math.max(spreadCount, zones.count(ownZoneId));
  }

  /** Returns a sentence for the operator of a slow node, or null. */
  @Nullable String getWarning() {
    return isSlow
        ? "This node's processor is more than "
            + MAX_SLOWDOWN
            + " times slower than the median of its peers, so it owns no shard while they can."
        : null;
  }
}
