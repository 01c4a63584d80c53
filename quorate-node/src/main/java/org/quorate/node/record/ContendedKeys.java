package org.quorate.node.record;

import com.google.protobuf.ByteString;
import java.util.Map;
import org.quorate.protocol.BoundedMap;

/**
 * Finds the keys on which lock requests meet other locks more often than by chance. Two rivals that
 * collide once do not make their key contended. See journal/popular-records.md.
 */
final class ContendedKeys {
  /** A key is contended while its collisions are on average closer together than this. */
  private static final long COLLISION_INTERVAL_MILLIS = 10_000;

  private static final int MAX_COLLISION_COUNT = 3;
  private static final int MAX_KEY_COUNT = 1_024;

  /** The monotonic time at which each key's leaky bucket of collisions is empty. */
  private final Map<ByteString, Long> emptyMillisByKey = new BoundedMap<>(MAX_KEY_COUNT);

  void recordCollision(ByteString key, long nowMillis) {
    Long emptyMillis = emptyMillisByKey.remove(key);
    long startMillis = emptyMillis == null ? nowMillis : Math.max(emptyMillis, nowMillis);
    emptyMillisByKey.put(
        key,
        Math.min(
            startMillis + COLLISION_INTERVAL_MILLIS,
            nowMillis + MAX_COLLISION_COUNT * COLLISION_INTERVAL_MILLIS));
  }

  boolean isContended(ByteString key, long nowMillis) {
    return !emptyMillisByKey.isEmpty()
        && emptyMillisByKey.getOrDefault(key, nowMillis) - nowMillis > COLLISION_INTERVAL_MILLIS;
  }
}
