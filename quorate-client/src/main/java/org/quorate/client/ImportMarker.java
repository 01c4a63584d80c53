package org.quorate.client;

import org.quorate.protocol.Peer;
import org.quorate.protocol.runtime.ForwardingNetwork;
import org.quorate.protocol.runtime.Network;
import org.quorate.protocol.wire.Message;

/** Marks the messages of an import's client, so that a shard that awaits an import serves them. */
final class ImportMarker extends ForwardingNetwork {
  private boolean isImport;

  ImportMarker(Network network) {
    super(network);
  }

  void startImport() {
    isImport = true;
  }

  @Override
  public void send(Peer peer, Message message, int expectedReplyBytes) {
    super.send(
        peer,
        isImport ? message.toBuilder().setIsImport(true).build() : message,
        expectedReplyBytes);
  }
}
