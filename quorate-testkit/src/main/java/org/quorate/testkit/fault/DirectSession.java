package org.quorate.testkit.fault;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.quorate.api.Invite;
import org.quorate.api.Principal;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.protocol.IdScope;
import org.quorate.protocol.KeyLayout;
import org.quorate.protocol.Peer;
import org.quorate.protocol.runtime.Counters;
import org.quorate.protocol.runtime.Environment;
import org.quorate.protocol.runtime.Network;
import org.quorate.protocol.transaction.ClientSession;
import org.quorate.protocol.transaction.Coordinator;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.StatusReply;
import org.quorate.transport.BootstrapAddresses;
import org.quorate.transport.EventLoop;
import org.quorate.transport.Membership;
import org.quorate.transport.UdpEndpoint;

/**
 * A member on its own event loop that talks to the nodes' listen ports, so that the relay neither
 * partitions nor slows it. It makes the calls that the public client does not offer.
 */
final class DirectSession implements Network, AutoCloseable {
  private final EventLoop loop = EventLoop.start("direct-session");
  private final UdpEndpoint endpoint;
  private final ClientSession session;
  private volatile Predicate<Message> inboundFilter = message -> true;

  DirectSession(Invite invite) throws IOException {
    Counters counters = new Counters();
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    endpoint = UdpEndpoint.open(loop, address, Membership.createClient(invite), counters);
    Environment environment = new Environment(loop, this, new SecureRandom(), counters);
    session =
        new ClientSession(
            environment,
            new BootstrapAddresses(invite.getBootstrapAddresses()),
            IdScope.fromInvite(invite),
            KeyLayout.fromGenesis(invite.getGenesis()));
    endpoint.start(
        (sender, message) -> {
          if (inboundFilter.test(message)) {
            session.handleMessage(shiftPort(sender, -DatagramRelay.LISTEN_PORT_OFFSET), message);
          }
        });
  }

  /** Returns the address on which the node that advertises {@code peer} listens. */
  static InetSocketAddress getListenAddress(Peer peer) {
    return shiftPort(peer, DatagramRelay.LISTEN_PORT_OFFSET).address();
  }

  EventLoop getLoop() {
    return loop;
  }

  /** Returns the session, which is used on the loop. */
  ClientSession getSession() {
    return session;
  }

  /** Drops each inbound message for which {@code filter}, called on the loop, returns false. */
  void setInboundFilter(Predicate<Message> filter) {
    inboundFilter = filter;
  }

  /** Returns the status of the node at {@code peer}, or nothing after {@code timeout}. */
  Optional<StatusReply> fetchStatus(Peer peer, Duration timeout) {
    CompletableFuture<Optional<StatusReply>> status = new CompletableFuture<>();
    loop.execute(
        () ->
            session.fetchStatus(
                peer, timeout.toMillis(), reply -> status.complete(Optional.ofNullable(reply))));
    return status.join();
  }

  /** Starts the first call of a new ID. It is not recorded, so it must not touch the bank. */
  CompletableFuture<TransactionResult> commitRequest(
      TransactionRequest request, long timeoutMillis) {
    CompletableFuture<TransactionResult> result = new CompletableFuture<>();
    Coordinator coordinator = session.getCoordinator();
    loop.execute(
        () ->
            coordinator.commit(
                coordinator.createTransactionId(), request, timeoutMillis, result::complete));
    return result;
  }

  @Override
  public void send(Peer peer, Message message, int expectedReplyBytes) {
    endpoint.send(shiftPort(peer, DatagramRelay.LISTEN_PORT_OFFSET), message, expectedReplyBytes);
  }

  @Override
  public void sendFromFreshPort(Peer peer, Message message) {
    endpoint.sendFromFreshPort(shiftPort(peer, DatagramRelay.LISTEN_PORT_OFFSET), message);
  }

  @Override
  public Principal getLocalPrincipal() {
    return endpoint.getLocalPrincipal();
  }

  @Override
  public long getPendingBytes() {
    return endpoint.getPendingBytes();
  }

  @Override
  public void close() {
    endpoint.close();
    loop.close();
  }

  private static Peer shiftPort(Peer peer, int offset) {
    InetSocketAddress address = peer.address();
    return new Peer(
            peer.publicKey(),
            new InetSocketAddress(address.getAddress(), address.getPort() + offset))
        .withPrincipal(peer.principal());
  }
}
