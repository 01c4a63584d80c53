package org.quorate.protocol.rpc;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.Set;
import org.quorate.protocol.BoundedMap;

/**
 * The timestamps of versions that this peer has seen committed. A later snapshot that returns one
 * of them needs no validation on its account.
 */
public final class KnownVersions {
  private static final int MAX_KEY_COUNT = 128;

  private final Map<ByteString, Long> timestampsByKey = new BoundedMap<>(MAX_KEY_COUNT);

  /** Notes that {@code key} has a version at {@code timestamp}, with no earlier update pending. */
  public void addVersion(ByteString key, long timestamp) {
    timestampsByKey.merge(key, timestamp, Math::max);
  }

  /** Returns a copy of the newest timestamp of each of {@code keys}, or 0. */
  public ImmutableMap<ByteString, Long> copyTimestamps(Set<ByteString> keys) {
    return Maps.toMap(keys, key -> timestampsByKey.getOrDefault(key, 0L));
  }
}
