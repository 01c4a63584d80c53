package org.quorate.node.dht;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Ordering;
import com.google.common.net.InetAddresses;
import com.google.protobuf.ByteString;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.PeerInfo;
import org.quorate.protocol.wire.Route;

/** Runs many {@link Dht}s on one seeded event queue, with delay, loss, partitions and NAT. */
final class FakeOverlay {
  static final long START_MILLIS = 1_800_000_000_000L;

  /** An allowance for the IP, UDP and transport headers of one datagram. */
  private static final int HEADER_BYTES = 110;

  private record Event(long timeMillis, long sequence, Runnable task) {}

  final Random random;
  final List<FakeNode> liveNodes = new ArrayList<>();
  long eligibilityMillis;
  long sentBytes;
  int maxReplyBytes;

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::timeMillis).thenComparingLong(Event::sequence));
  private final Map<InetSocketAddress, FakeNode> nodesByAddress = new HashMap<>();
  private final int minDelayMillis;
  private final int maxDelayMillis;
  private final double lossFraction;
  private long nowMillis;
  private long eventCount;
  private int addressCount;

  private FakeOverlay(long seed, int minDelayMillis, int maxDelayMillis, double lossFraction) {
    random = new Random(seed);
    this.minDelayMillis = minDelayMillis;
    this.maxDelayMillis = maxDelayMillis;
    this.lossFraction = lossFraction;
  }

  /** Creates an overlay with 50 to 300 ms of one-way delay and 2% loss. */
  static FakeOverlay createWideArea(long seed) {
    return new FakeOverlay(seed, 50, 300, 0.02);
  }

  /** Creates an overlay with 1 ms of one-way delay and no loss. */
  static FakeOverlay createLocal(long seed) {
    return new FakeOverlay(seed, 1, 1, 0);
  }

  long getNowMillis() {
    return nowMillis;
  }

  InetSocketAddress createAddress() {
    return new InetSocketAddress(InetAddresses.fromInteger(0x0a000000 + ++addressCount), 7400);
  }

  /** Returns a node with a new key and address that is not started yet. */
  FakeNode createNode() {
    byte[] key = new byte[Peer.KEY_BYTES];
    random.nextBytes(key);
    return new FakeNode(this, new Peer(ByteString.copyFrom(key), createAddress()));
  }

  long createPosition() {
    return random.nextLong() >>> (Long.SIZE - Shards.POSITION_BITS);
  }

  FakeNode chooseNode() {
    return liveNodes.get(random.nextInt(liveNodes.size()));
  }

  FakeNode startNode(FakeNode node, FakeNode... bootstrapNodes) {
    liveNodes.add(node);
    nodesByAddress.put(node.address, node);
    node.startDht(
        Stream.of(bootstrapNodes).map(other -> new Peer(Peer.UNKNOWN_KEY, other.address)).toList());
    return node;
  }

  /** Starts {@code nodeCount} nodes over {@code durationMillis} and returns the bootstrap node. */
  FakeNode startNetwork(int nodeCount, long durationMillis) {
    FakeNode founder = createNode();
    startNode(founder, founder);
    for (int index = 1; index < nodeCount; index++) {
      schedule(durationMillis * index / nodeCount, () -> startNode(createNode(), founder));
    }
    runFor(durationMillis);
    return founder;
  }

  /** Also delivers the datagrams for {@code address} to {@code node}, as a forwarded port does. */
  void forwardAddress(InetSocketAddress address, FakeNode node) {
    nodesByAddress.put(address, node);
  }

  void stopNode(FakeNode node) {
    node.running = false;
    liveNodes.remove(node);
    nodesByAddress.remove(node.address);
  }

  void schedule(long delayMillis, Runnable task) {
    events.add(new Event(nowMillis + delayMillis, eventCount++, task));
  }

  void runFor(long durationMillis) {
    long endMillis = nowMillis + durationMillis;
    while (!events.isEmpty() && events.element().timeMillis() <= endMillis) {
      Event event = events.remove();
      nowMillis = event.timeMillis();
      event.task().run();
    }
    nowMillis = endMillis;
  }

  /** Starts {@code operation} and runs the overlay until it passes a result to its callback. */
  <T> T awaitResult(Consumer<Consumer<T>> operation) {
    List<T> results = new ArrayList<>();
    operation.accept(results::add);
    assertThat(results).as("results before a later task").isEmpty();
    long deadlineMillis = nowMillis + 60_000;
    while (results.isEmpty() && nowMillis < deadlineMillis) {
      runFor(1);
    }
    assertThat(results).hasSize(1);
    return results.get(0);
  }

  void sendMessage(
      FakeNode source, Peer target, Message message, int expectedReplyBytes, boolean freshPort) {
    // Every request is counted with the padding that an unvalidated address needs.
    sentBytes += HEADER_BYTES + Math.max(message.getSerializedSize(), expectedReplyBytes / 3);
    if (message.hasFindPeersReply()) {
      maxReplyBytes = Math.max(maxReplyBytes, message.getSerializedSize());
    }
    if (source.behindNat) {
      source.contactedAddresses.add(target.address());
    }
    if (random.nextDouble() < lossFraction) {
      return;
    }
    InetSocketAddress sourceAddress =
        freshPort ? new InetSocketAddress(source.address.getAddress(), 50_000) : source.address;
    schedule(
        minDelayMillis + random.nextInt(maxDelayMillis - minDelayMillis + 1),
        () -> {
          FakeNode node = nodesByAddress.get(target.address());
          if (node != null
              && node.side == source.side
              && (!node.behindNat || node.contactedAddresses.contains(sourceAddress))
              && (target.publicKey().equals(Peer.UNKNOWN_KEY)
                  || target.publicKey().equals(node.peer.publicKey()))) {
            node.receiveMessage(new Peer(source.peer.publicKey(), sourceAddress), message);
          }
        });
  }

  /** Returns the true closest eligible nodes, closest first. */
  List<FakeNode> findClosestNodes(long position, int count) {
    return Ordering.from(Comparator.comparingLong((FakeNode node) -> node.position ^ position))
        .leastOf(Iterables.filter(liveNodes, node -> node.getDht().getSelf().getEligible()), count);
  }

  List<PeerInfo> getExpectedPeers(long position) {
    return findClosestNodes(position, PeerDirectory.LOOKUP_SIZE).stream()
        .map(node -> omitUptime(node.getDht().getSelf()))
        .toList();
  }

  /** The uptime in a description depends on when it was made. */
  static PeerInfo omitUptime(PeerInfo info) {
    return info.toBuilder().clearUptimeSeconds().build();
  }

  private boolean isExact(List<PeerInfo> peers, long position) {
    return Lists.transform(peers, FakeOverlay::omitUptime).equals(getExpectedPeers(position));
  }

  /** Returns how many of {@code lookupCount} concurrent random lookups return the true result. */
  int countExactLookups(int lookupCount, List<Long> latenciesMillis) {
    List<Boolean> matches = new ArrayList<>();
    long startMillis = nowMillis;
    for (int index = 0; index < lookupCount; index++) {
      long position = createPosition();
      chooseNode()
          .getDht()
          .findClosestEligiblePeers(
              position,
              List.of(),
              peers -> {
                latenciesMillis.add(nowMillis - startMillis);
                matches.add(isExact(peers, position));
              });
    }
    while (matches.size() < lookupCount && nowMillis < startMillis + 60_000) {
      runFor(100);
    }
    assertThat(matches).hasSize(lookupCount);
    return Collections.frequency(matches, true);
  }

  int countExactLookups(int lookupCount) {
    return countExactLookups(lookupCount, new ArrayList<>());
  }

  /** Returns how many nodes have the true closest peers of their own position in their table. */
  long countExactNeighborhoods() {
    return liveNodes.stream()
        .filter(
            node ->
                isExact(
                    node.getDht().getClosestEligiblePeers(node.position, PeerDirectory.LOOKUP_SIZE),
                    node.position))
        .count();
  }

  /** Returns the sum of a counter over the live nodes. */
  long sumCounter(String name) {
    return liveNodes.stream()
        .mapToLong(node -> node.counters.getCounts().getOrDefault(name, 0L))
        .sum();
  }

  /** Gives {@code shard} to its closest nodes, in place of the owners of overlapping shards. */
  Route assignShard(long shard, long epoch) {
    List<FakeNode> owners = findClosestNodes(Shards.computePoint(shard), Shards.OWNER_COUNT);
    Route.Builder route = Route.newBuilder().setShard(shard).setEpoch(epoch);
    owners.forEach(owner -> route.addOwners(owner.peer.encode()));
    liveNodes.forEach(node -> node.ownedShards.removeIf(owned -> Shards.overlaps(owned, shard)));
    for (FakeNode owner : owners) {
      owner.ownedShards.add(shard);
      owner.routeCache.replaceRoute(route.build());
    }
    return route.build();
  }

  /** Assigns every shard of {@code depth} and returns the routes in position order. */
  List<Route> assignShards(int depth, long epoch) {
    List<Route> routes = new ArrayList<>();
    for (long shard = 1L << depth; shard < 2L << depth; shard++) {
      routes.add(assignShard(shard, epoch));
    }
    return routes;
  }
}
