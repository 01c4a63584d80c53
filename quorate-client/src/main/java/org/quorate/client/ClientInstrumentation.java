package org.quorate.client;

import java.io.IOException;
import org.quorate.api.Invite;
import org.quorate.protocol.runtime.Counters;
import org.quorate.protocol.runtime.MessageHandler;
import org.quorate.protocol.runtime.Network;
import org.quorate.transport.EventLoop;
import org.quorate.transport.UdpEndpoint;

/** Observes, delays or drops the messages of a client. It is no part of the supported API. */
public class ClientInstrumentation {
  static final ClientInstrumentation NONE = new ClientInstrumentation();

  /** Creates an instrumentation that changes nothing. */
  protected ClientInstrumentation() {}

  /** Connects a client with {@link ClientOptions#DEFAULT} and this instrumentation. */
  protected final QuorateClient connectClient(Invite invite) throws IOException {
    return connectClient(invite, ClientOptions.DEFAULT);
  }

  /** Connects a client with this instrumentation, which the clients of its gateway inherit. */
  protected final QuorateClient connectClient(Invite invite, ClientOptions options)
      throws IOException {
    return QuorateClient.connect(invite, options, this);
  }

  /** Returns the network through which the client sends. The arguments belong to {@code loop}. */
  protected Network wrapEndpoint(UdpEndpoint endpoint, EventLoop loop, Counters counters) {
    return endpoint;
  }

  /** Returns the handler of the messages that arrive for {@code handler}. */
  protected MessageHandler wrapHandler(MessageHandler handler) {
    return handler;
  }
}
