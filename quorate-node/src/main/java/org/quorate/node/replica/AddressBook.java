package org.quorate.node.replica;

import java.util.Map;
import org.quorate.protocol.BoundedMap;
import org.quorate.protocol.Peer;
import org.quorate.protocol.runtime.ForwardingNetwork;
import org.quorate.protocol.runtime.Network;
import org.quorate.protocol.wire.Message;

/** Forwards messages for owners that have left the address that their configuration names. */
public final class AddressBook extends ForwardingNetwork {
  private static final int MAX_MOVED_PEER_COUNT = 1_024;

  private Peer self;
  private final Map<Peer, Peer> currentByNamed = new BoundedMap<>(MAX_MOVED_PEER_COUNT);

  /** Creates an address book that sends through {@code network}. */
  public AddressBook(Network network, Peer self) {
    super(network);
    this.self = self;
  }

  /** Records this node's current address. */
  public void setSelf(Peer current) {
    self = current;
  }

  /** Records that {@code sender} is at the address that it has just sent from. */
  public void confirmAddress(Peer sender) {
    // An entry that equals its key records a change of the IPv6 address.
    if (!currentByNamed.isEmpty() && !sender.equals(currentByNamed.get(sender))) {
      currentByNamed.remove(sender);
    }
  }

  /** Returns {@code named} with its latest known address. */
  public Peer resolveAddress(Peer named) {
    return named.publicKey().equals(self.publicKey()) ? self : forwardPeer(named);
  }

  public void recordAddress(Peer named, Peer current) {
    if (named.isIdenticalTo(current)) {
      currentByNamed.remove(named);
    } else {
      currentByNamed.put(named, current);
    }
  }

  @Override
  public void send(Peer peer, Message message, int expectedReplyBytes) {
    super.send(forwardPeer(peer), message, expectedReplyBytes);
  }

  private Peer forwardPeer(Peer named) {
    return currentByNamed.isEmpty() ? named : currentByNamed.getOrDefault(named, named);
  }
}
