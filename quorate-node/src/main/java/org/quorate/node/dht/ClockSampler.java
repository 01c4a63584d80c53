package org.quorate.node.dht;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.quorate.protocol.NetworkClock;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.RouteCache;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.runtime.Scheduler;
import org.quorate.protocol.runtime.Timer;

/**
 * Feeds the {@link NetworkClock}. While the clock has too few samples for a median to exclude a
 * wrong one, at startup and after a jump of the wall clock, samples are held and added together.
 */
final class ClockSampler {
  /** With this node's own sample, two peers outvote one wrong clock. */
  private static final int MIN_PEER_COUNT = 2;

  private static final long AGREEMENT_MILLIS = 1_000;
  private static final long HOLD_MILLIS = 3_000;
  private static final long RESAMPLE_INTERVAL_MILLIS = 5_000;

  private final Scheduler scheduler;
  private final Peer self;
  private final NetworkClock clock;
  private final RouteCache routes;
  private final RoutingTable table;

  /** The offset of the clock of {@code peer} from the monotonic clock. */
  private record HeldSample(Peer peer, long offsetMillis) {}

  private final Map<Long, HeldSample> firstSamplesByMachine = new LinkedHashMap<>();

  private boolean holding;
  private long resampledMillis = Long.MIN_VALUE / 2;
  private Timer holdTimer = Timer.NONE;

  ClockSampler(
      Scheduler scheduler, Peer self, NetworkClock clock, RouteCache routes, RoutingTable table) {
    this.table = table;
    this.scheduler = scheduler;
    this.self = self;
    this.clock = clock;
    this.routes = routes;
  }

  /** Returns whether this node may tell clients the network time. */
  boolean hasAgreement() {
    return hasMajority(clock::hasAgreement);
  }

  /**
   * Returns whether {@code hasMajorityOf} holds for the number of machines. The smallest known
   * configuration gives that number, so a node that is cut off from them has no majority.
   */
  boolean hasMajority(IntPredicate hasMajorityOf) {
    return hasMajorityOf.test(Shards.OWNER_COUNT)
        || Iterables.any(
            routes.getRoutes(),
            route ->
                hasMajorityOf.test(route.owners().size()) && showsNodeCount(route, hasMajorityOf));
  }

  /**
   * Returns whether neither the table nor a route shows more than {@code machineCount} machines. A
   * full configuration fits a network of any size.
   */
  boolean isWholeNetwork(int machineCount) {
    return machineCount < Shards.OWNER_COUNT
        && table.countOtherMachines() < machineCount
        && Iterables.all(routes.getRoutes(), route -> route.owners().size() <= machineCount);
  }

  /** The route of a shard that has split is stale, and a sole owner may be a second machine. */
  private boolean showsNodeCount(ShardRoute route, IntPredicate hasMajorityOf) {
    return route.equals(routes.findRoute(Shards.getStart(route.getShard())))
        && route.equals(routes.findRoute(Shards.getEnd(route.getShard()) - 1))
        && (hasMajorityOf.test(2) || table.isOnOwnMachine(route.owners().get(0)));
  }

  /**
   * Samples this node's own wall clock.
   *
   * @return true if the clock has just lost its synchronization and needs samples from peers
   */
  boolean sampleOwnClock() {
    if (holding) {
      return false;
    }
    if (clock.isSynchronized()) {
      addOwnSample();
      return false;
    }
    firstSamplesByMachine.clear();
    holdSamples();
    return true;
  }

  /** Records a peer's clock. If unsynchronized, call {@link #sampleOwnClock} first. */
  void addSample(long machineId, Peer peer, long peerMillis, long roundTripMillis) {
    if (machineId == table.getOwnMachineId() || !NetworkClock.isPrecise(roundTripMillis)) {
      return;
    }
    if (firstSamplesByMachine.size() >= MIN_PEER_COUNT) {
      clock.addSample(machineId, peer, peerMillis, roundTripMillis);
      return;
    }
    long estimateMillis = peerMillis + roundTripMillis / 2;
    firstSamplesByMachine.put(
        machineId, new HeldSample(peer, estimateMillis - scheduler.getMonotonicMillis()));
    if (firstSamplesByMachine.size() >= MIN_PEER_COUNT
        || Math.abs(estimateMillis - scheduler.getWallClockMillis()) < AGREEMENT_MILLIS) {
      releaseSamples();
    } else if (!holding) {
      holdSamples();
    }
  }

  /**
   * Returns the peers to ask again if the clock of {@code peer} contradicts the network time: their
   * samples may predate a correction of their clocks.
   */
  List<Peer> pollDoubtedPeers(Peer peer, long peerMillis, long roundTripMillis) {
    if (!clock.isContradicted(peerMillis, roundTripMillis)
        || scheduler.getMonotonicMillis() - resampledMillis < RESAMPLE_INTERVAL_MILLIS) {
      return ImmutableList.of();
    }
    resampledMillis = scheduler.getMonotonicMillis();
    List<Peer> peers = new ArrayList<>(clock.getSampledPeers());
    peers.removeAll(ImmutableList.of(self, peer));
    return peers;
  }

  /** Adds the held samples and this node's own. */
  void releaseSamples() {
    holding = false;
    holdTimer.cancel();
    addOwnSample();
    firstSamplesByMachine.forEach(
        (machineId, sample) ->
            clock.addSample(
                machineId,
                sample.peer(),
                scheduler.getMonotonicMillis() + sample.offsetMillis(),
                0));
  }

  private void addOwnSample() {
    clock.addSample(table.getOwnMachineId(), self, scheduler.getWallClockMillis(), 0);
  }

  private void holdSamples() {
    holding = true;
    holdTimer = scheduler.schedule(HOLD_MILLIS, this::releaseSamples);
  }
}
