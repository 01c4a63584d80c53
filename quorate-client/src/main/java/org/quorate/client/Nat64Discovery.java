package org.quorate.client;

import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.RateLimiter;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.UnknownHostException;
import org.jspecify.annotations.Nullable;
import org.quorate.transport.LocalAddresses;

/** Finds the NAT64 prefix of this host's network in the background. Thread-safe. */
final class Nat64Discovery {
  /** The platform's own cache decides how often a lookup reaches a name server. */
  private static final RateLimiter LOOKUP_RATE = RateLimiter.create(/* permitsPerSecond= */ 1);

  private static @Nullable Thread lookupThread;
  private static volatile @Nullable Nat64Prefix prefix;

  private Nat64Discovery() {}

  /** Returns the prefix that the last lookup found, or null, and starts the next lookup. */
  static synchronized @Nullable Nat64Prefix findPrefix() {
    if ((lookupThread == null || !lookupThread.isAlive()) && LOOKUP_RATE.tryAcquire()) {
      lookupThread = new Thread(() -> prefix = lookUpPrefix(), "quorate-nat64");
      lookupThread.setDaemon(true);
      lookupThread.start();
    }
    return prefix;
  }

  private static @Nullable Nat64Prefix lookUpPrefix() {
    if (!Iterables.any(LocalAddresses.listAddresses(), Inet6Address.class::isInstance)) {
      return null;
    }
    try {
      return Nat64Prefix.findPrefix(InetAddress.getAllByName(Nat64Prefix.DISCOVERY_HOST));
    } catch (UnknownHostException exception) {
      return null;
    }
  }
}
