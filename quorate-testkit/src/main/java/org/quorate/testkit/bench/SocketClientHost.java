package org.quorate.testkit.bench;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.function.Supplier;
import org.quorate.api.Invite;
import org.quorate.api.Principal;
import org.quorate.client.CredentialIssuer;
import org.quorate.protocol.IdScope;
import org.quorate.protocol.Peer;
import org.quorate.protocol.runtime.Counters;
import org.quorate.protocol.runtime.MessageHandler;
import org.quorate.protocol.runtime.Scheduler;
import org.quorate.testkit.workload.ClientHost;
import org.quorate.transport.EventLoop;
import org.quorate.transport.Membership;
import org.quorate.transport.UdpEndpoint;

/** Runs clients on an event loop, each with its own key pair and UDP socket. */
final class SocketClientHost implements ClientHost {
  private final EventLoop loop;
  private final Supplier<InetSocketAddress> bindAddresses;
  private final Invite invite;
  private final CredentialIssuer issuer;
  private final InjectedConditions conditions;
  private final Supplier<List<Peer>> bootstrapPeers;

  SocketClientHost(
      EventLoop loop,
      Supplier<InetSocketAddress> bindAddresses,
      Invite invite,
      InjectedConditions conditions,
      Supplier<List<Peer>> bootstrapPeers) {
    this.loop = loop;
    this.bindAddresses = bindAddresses;
    this.invite = invite;
    issuer = new CredentialIssuer(invite);
    this.conditions = conditions;
    this.bootstrapPeers = bootstrapPeers;
  }

  @Override
  public Scheduler getScheduler() {
    return loop;
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(task);
  }

  @Override
  public Socket openSocket(Principal principal, MessageHandler handler) {
    Counters counters = new Counters();
    try {
      UdpEndpoint endpoint =
          UdpEndpoint.open(
              loop, bindAddresses.get(), Membership.createClient(issueInvite(principal)), counters);
      endpoint.setNetworkConditions(conditions);
      endpoint.start(handler);
      return new Socket(endpoint.getLocalPeer().publicKey(), endpoint, counters, endpoint::close);
    } catch (IOException exception) {
      throw new UncheckedIOException(
          "cannot open a client's socket; each client needs one open file: "
              + exception.getMessage(),
          exception);
    }
  }

  @Override
  public Access findAccess() {
    return new Access(
        () ->
            invite.withBootstrapAddresses(
                getBootstrapPeers().stream().map(Peer::formatAddress).toList()),
        conditions);
  }

  @Override
  public List<Peer> getBootstrapPeers() {
    return bootstrapPeers.get();
  }

  @Override
  public IdScope getIdScope() {
    return IdScope.fromInvite(invite);
  }

  private Invite issueInvite(Principal principal) {
    return principal.isMember()
        ? issuer.createMemberInvite(
            principal.subject(), principal.permissions(), CREDENTIAL_LIFETIME)
        : invite;
  }
}
