package org.quorate.testkit.simulation.network;

import java.net.InetSocketAddress;
import org.quorate.protocol.Peer;
import org.quorate.protocol.wire.Message;

/** Watches messages without affecting them. */
public interface MessageObserver {
  /** Called inside the sender's task, when it passes {@code message} to the network. */
  default void observeSend(SimulatedHost sender, Peer recipient, Message message) {}

  /** Called when {@code sender} sends a packet, which may then be lost. */
  default void observePacket(SimulatedHost sender, InetSocketAddress destination) {}

  /** Called just before the recipient handles the message. */
  default void observeDelivery(Envelope envelope) {}
}
