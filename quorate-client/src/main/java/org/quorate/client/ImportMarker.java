package org.quorate.client;

import org.quorate.protocol.Peer;
import org.quorate.protocol.runtime.Network;
import org.quorate.protocol.wire.Message;

/** Marks the messages of an import's client, so that a shard that awaits an import serves them. */
final class ImportMarker implements Network {
  private final Network network;
  private boolean isImport;

  ImportMarker(Network network) {
    this.network = network;
  }

  void startImport() {
    isImport = true;
  }

  @Override
  public void send(Peer peer, Message message, int expectedReplyBytes) {
    network.send(
        peer,
        isImport ? message.toBuilder().setIsImport(true).build() : message,
        expectedReplyBytes);
  }

  @Override
  public void sendFromFreshPort(Peer peer, Message message) {
    network.sendFromFreshPort(peer, message);
  }

  @Override
  public long getPendingBytes() {
    return network.getPendingBytes();
  }
}
