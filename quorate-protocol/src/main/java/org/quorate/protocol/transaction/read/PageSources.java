package org.quorate.protocol.transaction.read;

import org.jspecify.annotations.Nullable;
import org.quorate.protocol.PageRequest;
import org.quorate.protocol.Peer;
import org.quorate.protocol.rpc.PeerContext;

/** What one client keeps between pages: their latest source, and one download that runs ahead. */
public final class PageSources {
  private final PeerContext context;

  /** Its congestion window is still open. */
  private @Nullable Peer source;

  private @Nullable PageDownload prefetch;

  public PageSources(PeerContext context) {
    this.context = context;
  }

  void setSource(Peer owner) {
    source = owner;
  }

  /** Returns the download of {@code request}, which may have started or finished. */
  PageDownload takeDownload(PageRequest request) {
    PageDownload download = prefetch;
    if (download == null || !download.getRequest().equals(request)) {
      return new PageDownload(context, request);
    }
    prefetch = null;
    return download;
  }

  /** Lets {@code download} start before any owner has replied, if the latest source is an owner. */
  void offerSource(PageDownload download) {
    if (source != null
        && context.routes().findOwners(download.getRequest().getStart()).contains(source)) {
      download.addSource(source);
    }
  }

  /**
   * Starts to download a later page. The values may be of any age, because a quorum checks them.
   */
  void prefetchPage(PageRequest request) {
    if (prefetch != null) {
      prefetch.cancel();
    }
    prefetch = new PageDownload(context, request);
    offerSource(prefetch);
  }
}
