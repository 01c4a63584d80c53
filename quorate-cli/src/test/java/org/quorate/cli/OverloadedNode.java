package org.quorate.cli;

import com.google.common.io.Closer;
import com.google.protobuf.ByteString;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.quorate.api.Invite;
import org.quorate.node.NodeSettings;
import org.quorate.node.NodeStateMachine;
import org.quorate.node.storage.DataDirectory;
import org.quorate.node.storage.JdbcSqliteEngine;
import org.quorate.node.storage.StoreOptions;
import org.quorate.protocol.IdScope;
import org.quorate.protocol.Peer;
import org.quorate.protocol.SheddingRanks;
import org.quorate.protocol.runtime.Counters;
import org.quorate.protocol.runtime.Environment;
import org.quorate.protocol.runtime.Storage;
import org.quorate.protocol.wire.AdmissionLimit;
import org.quorate.protocol.wire.Message;
import org.quorate.transport.Authority;
import org.quorate.transport.EventLoop;
import org.quorate.transport.Identity;
import org.quorate.transport.Membership;
import org.quorate.transport.UdpEndpoint;

/** A one-node network that, on demand, rejects every ranked request as in a sustained overload. */
final class OverloadedNode implements Closeable {
  private final EventLoop loop = EventLoop.start("overloaded-node");
  private final Closer resources = Closer.create();
  private final Invite invite;
  private volatile boolean isOverloaded;

  OverloadedNode(Path dataDirectory) throws IOException {
    Invite network =
        Invite.create(List.of(), Invite.DEFAULT_GENESIS.toBuilder().setSingleNode(true).build());
    Storage storage =
        resources.register(
            resources
                .register(DataDirectory.lockDirectory(dataDirectory))
                .openStore(
                    ByteString.copyFromUtf8(network.getNetworkId()),
                    new StoreOptions(new JdbcSqliteEngine(), Long.MAX_VALUE),
                    loop,
                    loop)
                .getStorage());
    Counters counters = new Counters();
    UdpEndpoint endpoint =
        UdpEndpoint.open(
            loop,
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            new Membership(network, Identity.generate(), /* isNode= */ true),
            counters);
    resources.register(endpoint::close);
    Peer self = endpoint.getLocalPeer();
    invite = network.withBootstrapAddresses(List.of(self.formatAddress()));
    loop.execute(
        () -> {
          Random random = new SecureRandom();
          NodeStateMachine.createNetwork(storage, self, invite.getGenesis(), random);
          NodeStateMachine stateMachine =
              new NodeStateMachine(
                  new Environment(loop, endpoint, random, counters),
                  storage,
                  new NodeSettings(
                      self,
                      /* machineId= */ 0,
                      /* zone= */ "",
                      IdScope.fromInvite(invite),
                      invite.getGenesis(),
                      List::of,
                      true,
                      new Authority(invite)::isAuthentic,
                      (kind, records) -> false,
                      /* procedureLoader= */ null));
          stateMachine.start();
          endpoint.start(
              (sender, message) -> {
                if (isOverloaded && message.getSheddingRank() != SheddingRanks.EXEMPT) {
                  endpoint.send(sender, createRejection(message));
                } else {
                  stateMachine.handleMessage(sender, message);
                }
              });
        });
  }

  Invite getInvite() {
    return invite;
  }

  void setOverloaded(boolean overloaded) {
    isOverloaded = overloaded;
  }

  @Override
  public void close() {
    CompletableFuture.runAsync(this::closeResources, loop).join();
    loop.close();
  }

  private void closeResources() {
    try {
      resources.close();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static Message createRejection(Message request) {
    return Message.newBuilder()
        .setRequestId(request.getRequestId())
        .setOverloaded(AdmissionLimit.getDefaultInstance())
        .build();
  }
}
