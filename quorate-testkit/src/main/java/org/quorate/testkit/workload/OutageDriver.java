package org.quorate.testkit.workload;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.quorate.protocol.Peer;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.runtime.Scheduler;
import org.quorate.protocol.wire.StatusReply;
import org.quorate.testkit.history.Operation;
import org.quorate.testkit.profile.RepairProfile;

/** Applies one outage of a profile to this machine's nodes. No victim is spared. */
final class OutageDriver {
  /** The routes are downloaded this long before the outage. */
  static final int LEAD_SECONDS = 5;

  private static final Duration RETURN_TIMEOUT = Duration.ofMinutes(2);

  private final Workload workload;
  private final Scheduler scheduler;
  private final NodeControl nodes;
  private final ClusterObserver observer;
  private final Measurements measurements;
  private final RepairProfile.Outage outage;
  private final String name;
  private final PeerSample sample;
  private final List<Integer> victimIndexes = new ArrayList<>();
  private final Set<Peer> replacedPeers = new HashSet<>();
  private List<ShardRoute> routes = List.of();

  OutageDriver(
      Workload workload,
      Scheduler scheduler,
      NodeControl nodes,
      ClusterObserver observer,
      Measurements measurements,
      int outageIndex,
      long sharedSeed) {
    this.workload = workload;
    this.scheduler = scheduler;
    this.nodes = nodes;
    this.observer = observer;
    this.measurements = measurements;
    outage = workload.profile().repair().outages().get(outageIndex);
    name = OutageLog.formatName(outageIndex);
    sample = new PeerSample(outage.fraction(), Objects.hash(sharedSeed, outageIndex));
  }

  /** Completes once the victims answer again and this machine's shards have all their owners. */
  CompletableFuture<?> runOutage(Interval measurement, Share share) {
    long startMicros = measurement.getMicrosAt(outage.startSeconds());
    Interval interval =
        new Interval(
            startMicros, measurement.getMicrosAt(outage.startSeconds() + outage.durationSeconds()));
    return observer
        .fetchRoutes()
        .thenAcceptBoth(
            observer.fetchStatuses(),
            (fetched, statuses) -> {
              routes = fetched;
              selectVictims(statuses, share.index() == 0 ? outage.nodeCount() : 0);
            })
        .thenCompose(
            unused -> Futures.waitMillis(scheduler, workload.getRemainingMillis(startMicros)))
        .thenCompose(
            unused -> {
              OutageLog.Entry entry =
                  new OutageLog.Entry(
                      name,
                      interval,
                      sample,
                      outage.kind() == RepairProfile.Kind.PARTITION,
                      routes);
              workload.outages().addEntry(entry);
              startOutage();
              return Futures.waitMillis(
                      scheduler, workload.getRemainingMillis(interval.endMicros()))
                  .thenCompose(ignored -> endOutage())
                  .thenRun(() -> recordEnd(entry, measurement));
            })
        .thenCompose(unused -> observer.measureRepairMillis(replacedPeers))
        .thenAccept(measurements.getHistogram(name + ".repair")::addLatency);
  }

  private void selectVictims(List<StatusReply> statuses, int firstNodeCount) {
    Map<InetSocketAddress, Peer> peersByAddress =
        Maps.uniqueIndex(
            Lists.transform(statuses, status -> Peer.decode(status.getNode().getPeer())),
            Peer::address);
    nodes
        .getRunningNodes()
        .forEach(
            (index, node) -> {
              Peer peer = peersByAddress.get(node.address());
              if (peer != null
                  && (index < firstNodeCount || sample.containsPeer(peer.publicKey()))) {
                victimIndexes.add(index);
                if (outage.kind() == RepairProfile.Kind.REPLACE) {
                  replacedPeers.add(peer);
                }
              }
            });
    measurements.addCount(name + ".nodes", victimIndexes.size());
  }

  private void startOutage() {
    switch (outage.kind()) {
      case PARTITION -> nodes.setPartition(sample);
      case PAUSE -> victimIndexes.forEach(index -> nodes.setPaused(index, true));
      case KILL, REPLACE -> victimIndexes.forEach(nodes::killNode);
    }
  }

  private CompletableFuture<?> endOutage() {
    switch (outage.kind()) {
      case PARTITION -> nodes.setPartition(PeerSample.EMPTY);
      case PAUSE -> victimIndexes.forEach(index -> nodes.setPaused(index, false));
      case KILL -> victimIndexes.forEach(nodes::restartNode);
      case REPLACE -> victimIndexes.forEach(nodes::replaceNode);
    }
    return observer.pollStatuses(
        statuses ->
            nodes.getRunningNodes().keySet().containsAll(victimIndexes)
                && statuses.size() >= nodes.getRunningNodes().size(),
        RETURN_TIMEOUT);
  }

  private void recordEnd(OutageLog.Entry entry, Interval measurement) {
    long startMicros = entry.interval().startMicros();
    List<Long> lostShards =
        routes.stream()
            .filter(route -> !entry.hasQuorum(route, /* isInSample= */ false))
            .map(ShardRoute::getShard)
            .toList();
    measurements
        .getHistogram(name + ".end")
        .addLatency(workload.getElapsedMillis(measurement.startMicros()));
    lostShards.forEach(shard -> measurements.addCount(name + ".lost_shard." + shard, 1));
    // The clients of a partition are no range, so it excuses late settlement everywhere.
    workload
        .recorder()
        .recordOperation(
            entry.isPartition()
                ? new Operation.Outage(startMicros, workload.getMicros())
                : new Operation.PartialOutage(
                    startMicros, workload.getMicros(), lostShards, List.of()));
  }
}
