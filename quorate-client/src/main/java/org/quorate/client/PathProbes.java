package org.quorate.client;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.quorate.protocol.BoundedMap;
import org.quorate.protocol.Peer;
import org.quorate.protocol.rpc.Requester;
import org.quorate.protocol.runtime.Counters;
import org.quorate.protocol.runtime.ForwardingNetwork;
import org.quorate.protocol.runtime.Network;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.RouteRequest;
import org.quorate.transport.DatagramTransport;
import org.quorate.transport.EventLoop;
import org.quorate.transport.UdpEndpoint;

/**
 * Finds a node that a client has recently called, and whose path passes only small datagrams. It
 * serves one connection at a time, on that connection's loop.
 */
final class PathProbes extends ClientInstrumentation {
  static final long PADDED_TIMEOUT_MILLIS = 3_000;
  static final long UNPADDED_TIMEOUT_MILLIS = 1_000;

  /** An unanswered request is repeated, so its recipient stays among the latest ones. */
  private static final int MAX_RECIPIENT_COUNT = 16;

  /** Each recent recipient, and whether it needs no further probe. */
  private final Map<Peer, Boolean> isProbedByRecipient = new BoundedMap<>(MAX_RECIPIENT_COUNT);

  @Override
  protected Network wrapEndpoint(UdpEndpoint endpoint, EventLoop loop, Counters counters) {
    isProbedByRecipient.clear();
    return new ForwardingNetwork(endpoint) {
      @Override
      public void send(Peer peer, Message message, int expectedReplyBytes) {
        // A route request goes to other nodes at each retransmission.
        if (!message.hasRouteRequest()) {
          isProbedByRecipient.putIfAbsent(peer, false);
        }
        super.send(peer, message, expectedReplyBytes);
      }
    };
  }

  /** Discards the results of earlier probes, because the paths may have changed. */
  void resetResults(ClientConnection connection) {
    connection.executeTask(isProbedByRecipient::clear);
  }

  /** Probes each recipient once. The result is whether one answers only a small probe. */
  CompletableFuture<Boolean> startProbes(ClientConnection connection) {
    return connection
        .<Boolean>startOperation(
            false, (session, callback) -> probeRecipients(session.getRequester(), callback))
        .exceptionally(failure -> false);
  }

  private void probeRecipients(Requester requester, Consumer<Boolean> callback) {
    List<Peer> pendingPeers = new ArrayList<>();
    for (Map.Entry<Peer, Boolean> recipient : isProbedByRecipient.entrySet()) {
      if (!recipient.setValue(true)) {
        pendingPeers.add(recipient.getKey());
      }
    }
    if (pendingPeers.isEmpty()) {
      callback.accept(false);
    }
    for (Peer peer : new ArrayList<>(pendingPeers)) {
      probePath(
          requester,
          peer,
          dropsLargeDatagrams -> {
            pendingPeers.remove(peer);
            if (dropsLargeDatagrams || pendingPeers.isEmpty()) {
              callback.accept(dropsLargeDatagrams);
            }
          });
    }
  }

  private static void probePath(Requester requester, Peer peer, Consumer<Boolean> callback) {
    requester.call(
        peer,
        createProbe(DatagramTransport.MAX_DATAGRAM_BYTES),
        PADDED_TIMEOUT_MILLIS,
        paddedReply -> {
          if (paddedReply != null) {
            callback.accept(false);
          } else {
            requester.call(
                peer,
                createProbe(/* paddingBytes= */ 0),
                /* expectedReplyBytes= */ 0,
                UNPADDED_TIMEOUT_MILLIS,
                reply -> callback.accept(reply != null));
          }
        });
  }

  private static Message.Builder createProbe(int paddingBytes) {
    return Message.newBuilder()
        .setRouteRequest(RouteRequest.getDefaultInstance())
        .setPadding(ByteString.copyFrom(new byte[paddingBytes]));
  }
}
