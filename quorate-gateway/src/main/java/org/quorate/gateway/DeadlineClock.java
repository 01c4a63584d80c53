package org.quorate.gateway;

import com.google.common.primitives.Longs;
import org.jspecify.annotations.Nullable;
import org.quorate.client.CallerClients;
import org.quorate.client.QuorateClient;
import org.quorate.client.UnavailableException;

/**
 * The clock of {@code deadline_ms}: the wall clock, limited to a range around the network time. A
 * deadline that is computed from one gateway's clock therefore holds at every other gateway.
 */
final class DeadlineClock {
  /** Exceeds the usual error of the network time, so a correct wall clock is used unchanged. */
  private static final long MAX_SKEW_MILLIS = 1_000;

  private DeadlineClock() {}

  /** Returns the time, or null if {@code client} lacks the network time and no node answers. */
  static @Nullable Long tryReadMillis(QuorateClient client) {
    try {
      return limitWallClock(client.getNetworkTime().toEpochMilli());
    } catch (UnavailableException exception) {
      return null;
    }
  }

  /** Returns the time, or null if {@code client} lacks the network time. */
  static @Nullable Long findMillis(QuorateClient client) {
    Long networkMillis = CallerClients.findNetworkMillis(client);
    return networkMillis == null ? null : limitWallClock(networkMillis);
  }

  private static long limitWallClock(long networkMillis) {
    return Longs.constrainToRange(
        System.currentTimeMillis(),
        networkMillis - MAX_SKEW_MILLIS,
        networkMillis + MAX_SKEW_MILLIS);
  }
}
