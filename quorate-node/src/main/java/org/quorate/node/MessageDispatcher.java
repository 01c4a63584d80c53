package org.quorate.node;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import java.util.Map;
import org.quorate.node.owner.LoadShedder;
import org.quorate.node.owner.TimestampFilter;
import org.quorate.protocol.Peer;
import org.quorate.protocol.coordinator.Requester;
import org.quorate.protocol.runtime.MessageHandler;
import org.quorate.protocol.wire.Message;

/**
 * A node's dispatch table. The transport has checked a message's wire version and its sender's
 * membership. This class rejects wrong timestamps, sheds load, and passes the message to the
 * handlers of its kind; any other kind is a reply. An owner's handler validates the request, gets
 * its role from the {@link org.quorate.node.owner.RequestGate}, and syncs before it sends a vote
 * (R2).
 */
final class MessageDispatcher implements MessageHandler {
  private final ListMultimap<Message.BodyCase, MessageHandler> handlers =
      MultimapBuilder.hashKeys().arrayListValues(1).build();
  private final TimestampFilter timestamps;
  private final LoadShedder shedder;
  private final Requester requester;

  MessageDispatcher(TimestampFilter timestamps, LoadShedder shedder, Requester requester) {
    this.timestamps = timestamps;
    this.shedder = shedder;
    this.requester = requester;
  }

  /** Adds {@code handlersByKind}. The handlers of one kind run in the order of these calls. */
  void addHandlers(Map<Message.BodyCase, MessageHandler> handlersByKind) {
    handlersByKind.forEach(handlers::put);
  }

  @Override
  public void handleMessage(Peer sender, Message message) {
    if (timestamps.rejectMessage(sender, message) || shedder.rejectMessage(sender, message)) {
      return;
    }
    if (handlers.containsKey(message.getBodyCase())) {
      for (MessageHandler handler : handlers.get(message.getBodyCase())) {
        handler.handleMessage(sender, message);
      }
    } else {
      requester.dispatchReply(sender, message);
    }
  }
}
