package org.quorate.node.dispatch;

import java.util.EnumMap;
import java.util.Map;
import org.quorate.protocol.Peer;
import org.quorate.protocol.rpc.Requester;
import org.quorate.protocol.runtime.MessageHandler;
import org.quorate.protocol.wire.Message;

/**
 * A node's dispatch table. The transport has checked a message's wire version and its sender's
 * credential, and {@link AccessPolicy} its rights. This class rejects wrong timestamps, sheds load,
 * and passes the message to the handlers of its kind; any other kind is a reply. An owner's handler
 * validates the request, gets its replica from the {@link org.quorate.node.owner.RequestGate}, and
 * syncs before it sends a vote (R2).
 */
public final class MessageDispatcher implements MessageHandler {
  private final Map<Message.BodyCase, MessageHandler> handlers =
      new EnumMap<>(Message.BodyCase.class);
  private final TimestampFilter timestamps;
  private final LoadShedder shedder;
  private final Requester requester;

  public MessageDispatcher(TimestampFilter timestamps, LoadShedder shedder, Requester requester) {
    this.timestamps = timestamps;
    this.shedder = shedder;
    this.requester = requester;
  }

  /** Adds {@code handlersByKind}. The handlers of one kind run in the order of these calls. */
  public void addHandlers(Map<Message.BodyCase, MessageHandler> handlersByKind) {
    handlersByKind.forEach(
        (kind, handler) -> handlers.merge(kind, handler, MessageDispatcher::chainHandlers));
  }

  @Override
  public void handleMessage(Peer sender, Message message) {
    if (timestamps.rejectMessage(sender, message) || shedder.rejectMessage(sender, message)) {
      return;
    }
    MessageHandler handler = handlers.get(message.getBodyCase());
    if (handler != null) {
      handler.handleMessage(sender, message);
    } else {
      requester.dispatchReply(sender, message);
    }
  }

  private static MessageHandler chainHandlers(MessageHandler first, MessageHandler second) {
    return (sender, message) -> {
      first.handleMessage(sender, message);
      second.handleMessage(sender, message);
    };
  }
}
