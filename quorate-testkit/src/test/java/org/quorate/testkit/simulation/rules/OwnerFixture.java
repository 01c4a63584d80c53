package org.quorate.testkit.simulation.rules;

import com.google.protobuf.ByteString;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.quorate.api.Principal;
import org.quorate.node.state.NodeStore;
import org.quorate.protocol.NetworkClock;
import org.quorate.protocol.Peer;
import org.quorate.protocol.routing.RouteCache;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.rpc.Requester;
import org.quorate.protocol.runtime.Counters;
import org.quorate.protocol.runtime.Environment;
import org.quorate.protocol.runtime.Network;
import org.quorate.protocol.wire.Message;
import org.quorate.testkit.simulation.disk.DiskImage;
import org.quorate.testkit.simulation.disk.SimulatedStorage;
import org.quorate.testkit.simulation.runtime.EventQueue;
import org.quorate.testkit.simulation.runtime.SimulatedProcess;

/** The context and the store of one node with no peers. It records what the node sends. */
final class OwnerFixture implements Network {
  static final long NOW_MILLIS = 1_900_000_000_000L;

  final List<Message> sentMessages = new ArrayList<>();

  /** The position of each route lookup. */
  final List<Long> lookups = new ArrayList<>();

  private final EventQueue queue = new EventQueue();
  private final SimulatedProcess process = new SimulatedProcess(queue, () -> NOW_MILLIS, 0);
  private final Environment environment =
      new Environment(process, this, new Random(1), new Counters());

  final PeerContext context =
      new PeerContext(
          environment,
          new Requester(environment),
          new RouteCache(),
          (position, knownEpoch, callback) -> lookups.add(position),
          new NetworkClock(process));
  final NodeStore store =
      new NodeStore(
          new SimulatedStorage(queue, process, new Random(1), () -> 1_000, DiskImage.EMPTY),
          process::getMonotonicMillis);

  static Peer createPeer(int number, Principal principal) {
    byte[] publicKey = new byte[Peer.KEY_BYTES];
    publicKey[0] = (byte) number;
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), number);
    return new Peer(ByteString.copyFrom(publicKey), address).withPrincipal(principal);
  }

  static Principal createPrincipal(Principal.Kind kind) {
    return new Principal(kind, "", List.of(), 0, Principal.NO_EXPIRY, 0);
  }

  /** Runs {@code task} in the node's process, and then lets its syncs and immediate timers end. */
  void execute(Runnable task) {
    process.execute(task);
    runMillis(10);
  }

  void runMillis(long durationMillis) {
    queue.runFor(Duration.ofMillis(durationMillis));
  }

  @Override
  public void send(Peer peer, Message message, int expectedReplyBytes) {
    sentMessages.add(message);
  }

  @Override
  public void sendFromFreshPort(Peer peer, Message message) {
    send(peer, message);
  }
}
