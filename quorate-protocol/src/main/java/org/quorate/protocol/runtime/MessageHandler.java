package org.quorate.protocol.runtime;

import org.quorate.protocol.Peer;
import org.quorate.protocol.wire.Message;

/** Receives messages on the event loop. */
public interface MessageHandler {
  /**
   * Handles a message from {@code sender}, which has the datagram's source address and the
   * authenticated {@link Peer#principal}.
   */
  void handleMessage(Peer sender, Message message);
}
