package org.quorate.protocol.runtime;

import org.quorate.api.Principal;
import org.quorate.protocol.Peer;
import org.quorate.protocol.wire.Message;

/**
 * Sends authenticated messages. A message may be lost, delayed, duplicated or reordered, and is
 * never delivered before the sending call returns. A message to the local peer skips the socket.
 */
public interface Network {
  /** The largest encoded message. A larger one is a defect of its sender, and is dropped. */
  int MAX_MESSAGE_BYTES = 2 * 1024 * 1024;

  /** A list that needs several messages is divided into parts of about this size. */
  int MAX_PART_BYTES = MAX_MESSAGE_BYTES / 4;

  /** Sends {@code message} to {@code peer}. */
  default void send(Peer peer, Message message) {
    send(peer, message, 0);
  }

  /**
   * Sends a request, padded if necessary so that {@code peer} may answer with {@code
   * expectedReplyBytes} before it has validated this peer's address.
   */
  void send(Peer peer, Message message, int expectedReplyBytes);

  /** Sends a small message from a port that {@code peer} has never contacted. */
  void sendFromFreshPort(Peer peer, Message message);

  /** Returns the principal that the receivers of this peer's messages see. */
  default Principal getLocalPrincipal() {
    return Principal.ADMINISTRATOR;
  }

  /**
   * Returns how long the message that is being handled has waited in the inbound queue. It is
   * negative for a message above {@link #setMaxRank} that has bypassed a backlog.
   */
  default long getQueueDelayMillis() {
    return 0;
  }

  /** Serves datagrams above the shedding rank {@code maxRank} last, and may drop them unread. */
  default void setMaxRank(int maxRank) {}

  /**
   * Returns 1, or for a message above that rank, how many such datagrams have arrived since the
   * previous one was served.
   */
  default int getRepresentedCount() {
    return 1;
  }

  /** Serves the datagrams of the co-owner {@code peer} before those of clients. */
  default void prioritizeSender(Peer peer) {}

  /** Returns whether a multi-datagram message from {@code peer} is arriving. */
  default boolean isReceivingFrom(Peer peer) {
    return false;
  }

  /** Returns a count that rises with each byte of a multi-datagram message from {@code peer}. */
  default long getReceivedBytes(Peer peer) {
    return 0;
  }

  /** Returns the bytes of multi-datagram messages that are not yet acknowledged. */
  default long getPendingBytes() {
    return 0;
  }
}
