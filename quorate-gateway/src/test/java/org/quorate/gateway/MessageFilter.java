package org.quorate.gateway;

import java.io.IOException;
import java.util.Optional;
import java.util.function.Function;
import org.quorate.api.Invite;
import org.quorate.client.ClientInstrumentation;
import org.quorate.client.QuorateClient;
import org.quorate.protocol.runtime.MessageHandler;
import org.quorate.protocol.wire.Message;

/** Replaces or drops the messages that arrive at a client. */
final class MessageFilter extends ClientInstrumentation {
  private final Function<Message, Optional<Message>> filter;

  private MessageFilter(Function<Message, Optional<Message>> filter) {
    this.filter = filter;
  }

  static QuorateClient connectClient(Invite invite, Function<Message, Optional<Message>> filter)
      throws IOException {
    return new MessageFilter(filter).connectClient(invite);
  }

  @Override
  protected MessageHandler wrapHandler(MessageHandler handler) {
    return (sender, message) ->
        filter.apply(message).ifPresent(passed -> handler.handleMessage(sender, passed));
  }
}
