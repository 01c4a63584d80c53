package org.quorate.node.dht;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.NetworkClock;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.RouteCache;
import org.quorate.protocol.rpc.Requester;
import org.quorate.protocol.runtime.Counters;
import org.quorate.protocol.runtime.Environment;
import org.quorate.protocol.runtime.MessageHandler;
import org.quorate.protocol.runtime.Network;
import org.quorate.protocol.runtime.Scheduler;
import org.quorate.protocol.runtime.Storage;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.Genesis;
import org.quorate.protocol.wire.Message;

/** One process of a {@link FakeOverlay}, and the runtime of its {@link Dht}. */
final class FakeNode implements Scheduler, Network, Storage {
  final Peer peer;
  final long position;
  final RouteCache routeCache = new RouteCache();
  final Counters counters = new Counters();
  final Set<Long> ownedShards = new HashSet<>();
  final Set<InetSocketAddress> contactedAddresses = new HashSet<>();
  final List<Message> unconsumedMessages = new ArrayList<>();
  final Map<ByteString, ByteString> valuesByKey = new HashMap<>();

  /** Where the node listens, which differs from the address of {@link #peer} if that is wrong. */
  InetSocketAddress address;

  /** Nodes on different sides are partitioned. */
  int side;

  boolean running = true;
  boolean behindNat;
  long clockErrorMillis;
  int writeCount;
  final List<InetSocketAddress> probedAddresses = new ArrayList<>();

  private final FakeOverlay overlay;
  private final NetworkClock clock;
  private @Nullable Dht dht;
  private @Nullable Requester requester;

  FakeNode(FakeOverlay overlay, Peer peer) {
    this.overlay = overlay;
    clock = new NetworkClock(this);
    this.peer = peer;
    position = peer.computePosition();
    address = peer.address();
  }

  /** Returns a process with this one's key and store that is not started yet. */
  FakeNode createSuccessor(InetSocketAddress newAddress) {
    FakeNode successor = new FakeNode(overlay, new Peer(peer.publicKey(), newAddress));
    successor.valuesByKey.putAll(valuesByKey);
    return successor;
  }

  void startDht(List<Peer> bootstrapPeers) {
    Environment environment =
        new Environment(this, this, new Random(overlay.random.nextLong()), counters);
    requester = new Requester(environment);
    dht =
        new Dht(
            environment,
            requester,
            this,
            peer,
            overlay.random.nextLong(),
            Genesis.newBuilder().setEligibilityMillis(overlay.eligibilityMillis).build(),
            () -> bootstrapPeers,
            routeCache,
            clock,
            target -> ownedShards.stream().anyMatch(s -> Shards.containsPosition(s, target)));
    dht.start();
  }

  Dht getDht() {
    return requireNonNull(dht);
  }

  NetworkClock getClock() {
    return clock;
  }

  void receiveMessage(Peer sender, Message message) {
    MessageHandler handler = getDht().getHandlers().get(message.getBodyCase());
    if (handler != null) {
      handler.handleMessage(sender, message);
    } else {
      unconsumedMessages.add(message);
      requireNonNull(requester).dispatchReply(sender, message);
    }
  }

  @Override
  public long getMonotonicMillis() {
    return overlay.getNowMillis();
  }

  @Override
  public long getWallClockMillis() {
    return FakeOverlay.START_MILLIS + overlay.getNowMillis() + clockErrorMillis;
  }

  @Override
  public Timer schedule(long delayMillis, Runnable task) {
    boolean[] canceled = {false};
    overlay.schedule(
        delayMillis,
        () -> {
          if (running && !canceled[0]) {
            task.run();
          }
        });
    return () -> canceled[0] = true;
  }

  @Override
  public void send(Peer target, Message message, int expectedReplyBytes) {
    overlay.sendMessage(this, target, message, expectedReplyBytes, /* freshPort= */ false);
  }

  @Override
  public void sendFromFreshPort(Peer target, Message message) {
    probedAddresses.add(target.address());
    overlay.sendMessage(this, target, message, 0, /* freshPort= */ true);
  }

  @Override
  public @Nullable ByteString get(ByteString key) {
    return valuesByKey.get(key);
  }

  @Override
  public void scan(ByteString start, ByteString end, BiPredicate<ByteString, ByteString> visitor) {
    throw new UnsupportedOperationException("the DHT does not scan");
  }

  @Override
  public void put(ByteString key, ByteString value) {
    assertThat(key.toStringUtf8()).startsWith("d");
    writeCount++;
    valuesByKey.put(key, value);
  }

  @Override
  public void delete(ByteString key) {
    valuesByKey.remove(key);
  }

  @Override
  public void sync(Runnable callback) {
    schedule(1, callback);
  }

  @Override
  public long getBacklogBytes() {
    return 0;
  }
}
