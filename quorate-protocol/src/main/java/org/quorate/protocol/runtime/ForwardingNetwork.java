package org.quorate.protocol.runtime;

import org.quorate.api.Principal;
import org.quorate.protocol.Peer;
import org.quorate.protocol.wire.Message;

/** A network that passes every call to another one. */
public abstract class ForwardingNetwork implements Network {
  private final Network delegate;

  protected ForwardingNetwork(Network delegate) {
    this.delegate = delegate;
  }

  @Override
  public void send(Peer peer, Message message, int expectedReplyBytes) {
    delegate.send(peer, message, expectedReplyBytes);
  }

  @Override
  public void sendFromFreshPort(Peer peer, Message message) {
    delegate.sendFromFreshPort(peer, message);
  }

  @Override
  public Principal getLocalPrincipal() {
    return delegate.getLocalPrincipal();
  }

  @Override
  public long getQueueDelayMillis() {
    return delegate.getQueueDelayMillis();
  }

  @Override
  public void setMaxRank(int maxRank) {
    delegate.setMaxRank(maxRank);
  }

  @Override
  public int getRepresentedCount() {
    return delegate.getRepresentedCount();
  }

  @Override
  public void prioritizeSender(Peer peer) {
    delegate.prioritizeSender(peer);
  }

  @Override
  public boolean isReceivingFrom(Peer peer) {
    return delegate.isReceivingFrom(peer);
  }

  @Override
  public long getReceivedBytes(Peer peer) {
    return delegate.getReceivedBytes(peer);
  }

  @Override
  public long getPendingBytes() {
    return delegate.getPendingBytes();
  }
}
