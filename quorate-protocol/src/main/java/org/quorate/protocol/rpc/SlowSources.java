package org.quorate.protocol.rpc;

import java.util.Map;
import org.quorate.protocol.BoundedMap;
import org.quorate.protocol.Peer;
import org.quorate.protocol.runtime.Environment;

/** The owners that were late with a page within the last minute, which later calls ask last. */
public final class SlowSources {
  private static final long EXPIRY_MILLIS = 60_000;
  private static final int MAX_PEER_COUNT = 256;

  private final Environment environment;
  private final Map<Peer, Long> expiryMillisByPeer = new BoundedMap<>(MAX_PEER_COUNT);

  SlowSources(Environment environment) {
    this.environment = environment;
  }

  public void markSlow(Peer owner) {
    expiryMillisByPeer.put(owner, environment.getMonotonicMillis() + EXPIRY_MILLIS);
  }

  public boolean isSlow(Peer owner) {
    return environment.getMonotonicMillis()
        < expiryMillisByPeer.getOrDefault(owner, Long.MIN_VALUE);
  }
}
