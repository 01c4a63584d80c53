package org.quorate.gateway;

import java.io.IOException;
import java.util.function.Predicate;
import org.quorate.api.Invite;
import org.quorate.client.ClientInstrumentation;
import org.quorate.client.QuorateClient;
import org.quorate.protocol.Peer;
import org.quorate.protocol.runtime.Counters;
import org.quorate.protocol.runtime.ForwardingNetwork;
import org.quorate.protocol.runtime.Network;
import org.quorate.protocol.wire.Message;
import org.quorate.transport.EventLoop;
import org.quorate.transport.UdpEndpoint;

/** Drops messages that a client, or a caller's client of its gateway, sends. */
final class SendFilter extends ClientInstrumentation {
  private final Predicate<Message> isSent;

  private SendFilter(Predicate<Message> isSent) {
    this.isSent = isSent;
  }

  static QuorateClient connectClient(Invite invite, Predicate<Message> isSent) throws IOException {
    return new SendFilter(isSent).connectClient(invite);
  }

  @Override
  protected Network wrapEndpoint(UdpEndpoint endpoint, EventLoop loop, Counters counters) {
    return new ForwardingNetwork(endpoint) {
      @Override
      public void send(Peer peer, Message message, int expectedReplyBytes) {
        if (isSent.test(message)) {
          super.send(peer, message, expectedReplyBytes);
        }
      }
    };
  }
}
