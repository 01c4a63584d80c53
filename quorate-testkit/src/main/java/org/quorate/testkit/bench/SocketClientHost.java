package org.quorate.testkit.bench;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.Supplier;
import org.quorate.protocol.Peer;
import org.quorate.protocol.runtime.Counters;
import org.quorate.protocol.runtime.MessageHandler;
import org.quorate.protocol.runtime.Scheduler;
import org.quorate.testkit.workload.ClientHost;
import org.quorate.transport.EventLoop;
import org.quorate.transport.Identity;
import org.quorate.transport.UdpEndpoint;

/** Runs clients on an event loop, each with its own key pair and UDP socket. */
final class SocketClientHost implements ClientHost {
  private final EventLoop loop;
  private final Supplier<InetSocketAddress> bindAddresses;
  private final ByteString networkSecret;
  private final InjectedConditions conditions;
  private final Supplier<List<Peer>> bootstrapPeers;

  SocketClientHost(
      EventLoop loop,
      Supplier<InetSocketAddress> bindAddresses,
      ByteString networkSecret,
      InjectedConditions conditions,
      Supplier<List<Peer>> bootstrapPeers) {
    this.loop = loop;
    this.bindAddresses = bindAddresses;
    this.networkSecret = networkSecret;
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
  public Socket openSocket(MessageHandler handler) {
    Counters counters = new Counters();
    try {
      UdpEndpoint endpoint =
          UdpEndpoint.open(loop, bindAddresses.get(), Identity.generate(), networkSecret, counters);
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
  public List<Peer> getBootstrapPeers() {
    return bootstrapPeers.get();
  }
}
