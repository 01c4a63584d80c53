package org.quorate.protocol.transaction.read;

import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Peer;
import org.quorate.protocol.rpc.PeerContext;

/** What one client keeps between pages: their latest source. */
public final class PageSources {
  private final PeerContext context;

  /** Its congestion window is still open. */
  private @Nullable Peer source;

  public PageSources(PeerContext context) {
    this.context = context;
  }

  void setSource(Peer owner) {
    source = owner;
  }

  /** Lets {@code download} start before any owner has replied, if the latest source is an owner. */
  void offerSource(PageDownload download) {
    if (source != null
        && context.routes().findOwners(download.getRequest().getStart()).contains(source)) {
      download.addSource(source);
    }
  }
}
