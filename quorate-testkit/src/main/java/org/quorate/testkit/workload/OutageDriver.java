package org.quorate.testkit.workload;

import com.google.protobuf.ByteString;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.quorate.protocol.Peer;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.runtime.Counters;
import org.quorate.protocol.runtime.Scheduler;
import org.quorate.protocol.wire.StatusReply;
import org.quorate.testkit.history.Operation;
import org.quorate.testkit.profile.Profile;
import org.quorate.testkit.profile.RepairProfile;

/** Applies one outage of a profile to this machine's nodes and clients. No victim is spared. */
final class OutageDriver {
  /** The routes are downloaded this long before the outage. */
  static final int LEAD_SECONDS = 15;

  /** Their owners have this long before the outage to report their configurations. */
  private static final long PROBE_MICROS = 3_000_000;

  /** A node process notices the end of a partition within this time. */
  private static final long HEALING_MILLIS = 1_000;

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
  private final Set<Peer> victims = new HashSet<>();

  /** In a share without nodes: the victims of all machines that have not answered again. */
  private final Set<InetSocketAddress> absentAddresses = new LinkedHashSet<>();

  private final List<StatusReply> ownerStatuses = new ArrayList<>();
  private List<ShardRoute> routes = List.of();

  OutageDriver(
      Workload workload,
      Scheduler scheduler,
      NodeControl nodes,
      ClusterObserver observer,
      Measurements measurements,
      int outageIndex) {
    this.workload = workload;
    this.scheduler = scheduler;
    this.nodes = nodes;
    this.observer = observer;
    this.measurements = measurements;
    outage = workload.profile().repair().outages().get(outageIndex);
    name = OutageLog.formatName(outageIndex);
    sample = workload.outages().createSample(workload.profile(), outageIndex);
  }

  /** Creates a client that no partition of the profile cuts off from the majority. */
  static Client createObserverClient(Workload workload, long id, ClientHost host, Random random) {
    List<RepairProfile.Outage> outages = workload.profile().repair().outages();
    while (true) {
      Client client = new Client(id, host, random, new Counters(), 0);
      if (IntStream.range(0, outages.size())
          .filter(index -> outages.get(index).kind() == RepairProfile.Kind.PARTITION)
          .noneMatch(
              index ->
                  workload
                      .outages()
                      .createSample(workload.profile(), index)
                      .containsPeer(client.getPublicKey()))) {
        return client;
      }
      client.close();
    }
  }

  /** Completes once the victims answer again and this machine's shards have all their owners. */
  CompletableFuture<?> runOutage(Interval measurement) {
    long startMicros = measurement.getMicrosAt(outage.startSeconds());
    Interval interval =
        new Interval(
            startMicros, measurement.getMicrosAt(outage.startSeconds() + outage.durationSeconds()));
    return observer
        .fetchRoutes()
        .thenCompose(
            fetched -> {
              boolean needsAllRoutes =
                  workload.outages().hasClients() || nodes.getRunningNodes().isEmpty();
              routes = needsAllRoutes ? fetched : selectLocalRoutes(fetched);
              return Futures.waitMillis(
                  scheduler, workload.getRemainingMillis(startMicros - PROBE_MICROS));
            })
        .thenRun(this::probeOwners)
        .thenCompose(
            unused -> Futures.waitMillis(scheduler, workload.getRemainingMillis(startMicros)))
        .thenCompose(
            unused -> {
              Map<InetSocketAddress, Peer> livePeers = findLivePeers();
              selectVictims(observer.getScope().isFirst() ? outage.nodeCount() : 0, livePeers);
              Predicate<ByteString> isVictim = createVictimFilter();
              if (nodes.getRunningNodes().isEmpty()) {
                livePeers.values().stream()
                    .filter(peer -> isVictim.test(peer.publicKey()))
                    .forEach(peer -> absentAddresses.add(peer.address()));
              }
              OutageLog.Entry entry =
                  new OutageLog.Entry(
                      name,
                      interval,
                      isVictim,
                      outage.kind() == RepairProfile.Kind.PARTITION,
                      OutageQuorums.computeQuorums(
                          isVictim, routes, ownerStatuses, livePeers.values()),
                      new CompletableFuture<>());
              workload.outages().addEntry(entry);
              startOutage();
              return Futures.waitMillis(
                      scheduler, workload.getRemainingMillis(interval.endMicros()))
                  .thenCompose(ignored -> endOutage())
                  .thenRun(() -> recordEnd(entry, measurement));
            })
        .thenCompose(
            unused ->
                observer.measureRepairMillis(
                    outage.kind() == RepairProfile.Kind.REPLACE ? victims : Set.of()))
        .thenAccept(measurements.getHistogram(name + ".repair")::addLatency);
  }

  /** If every machine asked every owner, the status requests alone would overload the nodes. */
  private List<ShardRoute> selectLocalRoutes(List<ShardRoute> allRoutes) {
    Set<InetSocketAddress> addresses =
        nodes.getRunningNodes().values().stream().map(Peer::address).collect(Collectors.toSet());
    return allRoutes.stream()
        .filter(route -> route.owners().stream().map(Peer::address).anyMatch(addresses::contains))
        .toList();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The outage starts with the replies so far.
  private void probeOwners() {
    Consumer<StatusReply> collect = ownerStatuses::add;
    for (Peer peer : nodes.getRunningNodes().values()) {
      observer.getClient().probeNodes(List.of(peer), collect.andThen(observer::recordStatus));
    }
    ClusterObserver.listOwners(routes)
        .forEach(peer -> observer.getClient().probeNodes(List.of(peer), collect));
  }

  /**
   * Returns the nodes that have answered, by address, and the owners that run on this machine.
   * Those may be too busy to answer, which must neither spare them nor count as the loss of their
   * shards.
   */
  private Map<InetSocketAddress, Peer> findLivePeers() {
    Map<InetSocketAddress, Peer> peersByAddress = new HashMap<>();
    ClusterObserver.listOwners(routes).forEach(owner -> peersByAddress.put(owner.address(), owner));
    peersByAddress
        .keySet()
        .retainAll(nodes.getRunningNodes().values().stream().map(Peer::address).toList());
    for (StatusReply status : ownerStatuses) {
      Peer peer = Peer.decode(status.getNode().getPeer());
      peersByAddress.put(peer.address(), peer);
    }
    return peersByAddress;
  }

  private void selectVictims(int firstNodeCount, Map<InetSocketAddress, Peer> peersByAddress) {
    nodes
        .getRunningNodes()
        .forEach(
            (index, node) -> {
              Peer peer = peersByAddress.get(node.address());
              if (peer != null
                  && (index < firstNodeCount
                      || isLostZone(workload.profile().nodes().getZone(index))
                      || sample.containsPeer(peer.publicKey()))) {
                victimIndexes.add(index);
                victims.add(peer);
              }
            });
    measurements.addCount(name + ".nodes", victimIndexes.size());
  }

  private boolean isLostZone(String zone) {
    return outage.kind() == RepairProfile.Kind.KILL_ZONE
        && zone.equals(Profile.Nodes.formatZone(0));
  }

  /** Only their statuses tell the zones of the nodes on other machines. */
  private Predicate<ByteString> createVictimFilter() {
    if (outage.kind() != RepairProfile.Kind.KILL_ZONE) {
      return sample::containsPeer;
    }
    Set<ByteString> keys = new HashSet<>();
    victims.forEach(victim -> keys.add(victim.publicKey()));
    for (StatusReply status : ownerStatuses) {
      if (isLostZone(status.getZone())) {
        keys.add(Peer.decode(status.getNode().getPeer()).publicKey());
      }
    }
    return key -> keys.contains(key) || sample.containsPeer(key);
  }

  private void startOutage() {
    switch (outage.kind()) {
      case PARTITION -> nodes.setPartition(sample);
      case PAUSE -> victimIndexes.forEach(index -> nodes.setPaused(index, true));
      case KILL, KILL_ZONE, REPLACE -> victimIndexes.forEach(nodes::killNode);
    }
  }

  private CompletableFuture<?> endOutage() {
    switch (outage.kind()) {
      case PARTITION -> nodes.setPartition(PeerSample.EMPTY);
      case PAUSE -> victimIndexes.forEach(index -> nodes.setPaused(index, false));
      case KILL, KILL_ZONE -> victimIndexes.forEach(nodes::restartNode);
      case REPLACE -> victimIndexes.forEach(nodes::replaceNode);
    }
    if (outage.kind() == RepairProfile.Kind.PARTITION) {
      return Futures.waitMillis(scheduler, HEALING_MILLIS);
    }
    if (!absentAddresses.isEmpty()) {
      return Futures.pollUntil(
          scheduler, HEALING_MILLIS, RETURN_TIMEOUT.toMillis(), this::probeAbsentVictims);
    }
    return observer.pollStatuses(
        statuses ->
            nodes.getRunningNodes().keySet().containsAll(victimIndexes)
                && statuses.size() >= nodes.getRunningNodes().size(),
        RETURN_TIMEOUT);
  }

  /** Returns whether all have answered. A replacement has another key at the same address. */
  private CompletableFuture<Boolean> probeAbsentVictims() {
    return observer
        .getClient()
        .probeNodes(
            absentAddresses.stream().map(address -> new Peer(Peer.UNKNOWN_KEY, address)).toList(),
            status -> absentAddresses.remove(Peer.decode(status.getNode().getPeer()).address()))
        .thenApply(unused -> absentAddresses.isEmpty());
  }

  private void recordEnd(OutageLog.Entry entry, Interval measurement) {
    List<ShardRoute> lostRoutes = entry.quorums().lostRoutes();
    measurements
        .getHistogram(name + ".end")
        .addLatency(workload.getElapsedMillis(measurement.startMicros()));
    // Each machine records the shards of its own victims, whose return it knows.
    List<Long> ownShards =
        lostRoutes.stream()
            .filter(route -> !Collections.disjoint(route.owners(), victims))
            .map(ShardRoute::getShard)
            .toList();
    ownShards.forEach(shard -> measurements.addCount(name + ".lost_shard." + shard, 1));
    long endMicros = workload.getMicros();
    workload
        .recorder()
        .recordOperation(
            new Operation.PartialOutage(
                entry.interval().startMicros(),
                endMicros,
                ownShards,
                workload.outages().listCutOffClients(entry)));
    entry.endMicros().complete(endMicros);
  }
}
