package org.quorate.node.dht;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.collect.Collections2;
import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.BoundedMap;
import org.quorate.protocol.Machines;
import org.quorate.protocol.Peer;
import org.quorate.protocol.runtime.Environment;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.ReachabilityProbe;
import org.quorate.protocol.wire.ReachabilityRequest;
import org.quorate.protocol.wire.StatusReply;

/**
 * Sends the probes by which other nodes check their {@link Reachability}, and lists the failures.
 */
final class ProbeService {
  private static final int MAX_PROBES_PER_SECOND = 200;
  private static final int MAX_SOURCE_COUNT = 256;
  private static final int MAX_REPORT_COUNT = 16;
  private static final int MAX_PROBLEM_LENGTH = 512;
  private static final long REPORT_LIFETIME_MILLIS = 150_000;

  private record Report(StatusReply.UnreachableNode node, long expiryMillis) {}

  private final Environment environment;
  private final RoutingTable table;
  private final Map<ByteString, Report> reportsByKey = new BoundedMap<>(MAX_REPORT_COUNT);
  private final Map<ByteString, InetSocketAddress> sourcesByKey =
      new BoundedMap<>(MAX_SOURCE_COUNT);
  private long probeSecond;
  private int probeCount;

  ProbeService(Environment environment, RoutingTable table) {
    this.environment = environment;
    this.table = table;
  }

  /**
   * Relays {@code request} to a third peer, or sends the probe.
   *
   * @throws IllegalArgumentException if the target is malformed or has another key than the sender
   */
  void handleRequest(Peer self, Peer sender, ReachabilityRequest request) {
    Peer target = Peer.decode(request.getTarget());
    if (!request.getRelayed()) {
      checkArgument(
          target.publicKey().equals(sender.publicKey()),
          "reachability target %s is not the sender %s",
          target,
          sender);
      // A guessed or former address must not direct datagrams at an unrelated host. Containers
      // on this node's own host send from their bridge's address.
      if (!isSameHost(target, sender)
          && !isSameHost(target, self)
          && !(request.getIsAdvertised() && isRoutable(target, sender))) {
        return;
      }
      Peer relay =
          choosePeer(Machines.getMachineId(request.getMachineId(), target.computePosition()));
      if (relay != null) {
        sendRequest(relay, request.toBuilder().setRelayed(true));
        return;
      }
    }
    if (acquireProbePermit()) {
      ReachabilityProbe.Builder probe =
          ReachabilityProbe.newBuilder()
              .setToken(request.getToken())
              .setTarget(request.getTarget());
      environment
          .network()
          .sendFromFreshPort(target, Message.newBuilder().setReachabilityProbe(probe).build());
    }
  }

  /** Tells {@code sender} its source address if that differs from the previous one. */
  void observeSource(Peer sender) {
    InetSocketAddress previous = sourcesByKey.put(sender.publicKey(), sender.address());
    if (previous != null && !previous.equals(sender.address())) {
      environment
          .network()
          .send(sender, Message.newBuilder().setObservedPeer(sender.encode()).build());
    }
  }

  /**
   * Records why {@code peer} says that it is unreachable; {@code problem} is empty if it is not.
   */
  void recordProblem(Peer peer, String problem) {
    if (problem.isEmpty()) {
      reportsByKey.remove(peer.publicKey());
      return;
    }
    StatusReply.UnreachableNode.Builder node =
        StatusReply.UnreachableNode.newBuilder()
            .setPeer(peer.encode())
            .setProblem(Ascii.truncate(problem, MAX_PROBLEM_LENGTH, "..."));
    reportsByKey.put(
        peer.publicKey(),
        new Report(node.build(), environment.getMonotonicMillis() + REPORT_LIFETIME_MILLIS));
  }

  List<StatusReply.UnreachableNode> listUnreachableNodes() {
    reportsByKey
        .values()
        .removeIf(report -> report.expiryMillis() < environment.getMonotonicMillis());
    return ImmutableList.copyOf(Collections2.transform(reportsByKey.values(), Report::node));
  }

  void sendRequest(Peer peer, ReachabilityRequest.Builder request) {
    environment.network().send(peer, Message.newBuilder().setReachabilityRequest(request).build());
  }

  /** Returns a random peer of the table that is not on {@code excludedMachineId}, or null. */
  @Nullable Peer choosePeer(long excludedMachineId) {
    List<RoutingTable.Entry> entries = new ArrayList<>(table.getEntries());
    entries.removeIf(entry -> entry.getMachineId() == excludedMachineId);
    return entries.isEmpty()
        ? null
        : entries.get(environment.random().nextInt(entries.size())).contact().peer();
  }

  private boolean acquireProbePermit() {
    long second = environment.getMonotonicMillis() / 1_000;
    if (second != probeSecond) {
      probeSecond = second;
      probeCount = 0;
    }
    return ++probeCount <= MAX_PROBES_PER_SECOND;
  }

  /** Returns whether the address of {@code target} can name the host of {@code sender}. */
  private static boolean isRoutable(Peer target, Peer sender) {
    return !target.address().getAddress().isLoopbackAddress()
        && !Reachability.isMoreLocal(target.address(), sender.address());
  }

  private static boolean isSameHost(Peer firstPeer, Peer secondPeer) {
    InetAddress first = firstPeer.address().getAddress();
    InetAddress second = secondPeer.address().getAddress();
    return first.equals(second) || (first.isLoopbackAddress() && second.isLoopbackAddress());
  }
}
