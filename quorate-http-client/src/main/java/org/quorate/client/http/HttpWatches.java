package org.quorate.client.http;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Limits;
import org.quorate.api.TransactionRequest;
import org.quorate.api.VersionedValue;

/**
 * Tells a client's watches what its other calls return, so that no watch delivers a version below
 * one that the client has read or committed. Thread-safe.
 */
final class HttpWatches {
  /** The lowest versions that one watch may deliver. */
  final class Floor {
    private final Map<String, Long> minVersions = new ConcurrentHashMap<>();

    /**
     * Returns whether {@code records} have all that the client has seen since {@link
     * #resetVersions}.
     */
    boolean permitsRecords(Map<String, VersionedValue> records) {
      return Iterables.all(
          records.entrySet(),
          entry -> entry.getValue().getVersion() >= minVersions.getOrDefault(entry.getKey(), 0L));
    }

    /** Called before a read starts, which has all that the client has seen so far. */
    void resetVersions() {
      minVersions.replaceAll((key, version) -> 0L);
    }

    /** Permits no records until the next {@link #resetVersions}. */
    void requireRead() {
      minVersions.replaceAll((key, version) -> UNKNOWN_VERSION);
    }

    void close() {
      floors.remove(this);
    }
  }

  /**
   * The version of a commit whose result does not tell it. Only a later read is known to have it.
   */
  private static final long UNKNOWN_VERSION = Long.MAX_VALUE;

  private final Set<Floor> floors = ConcurrentHashMap.newKeySet();

  synchronized Floor addWatch(List<String> keys) {
    Limits.checkWatchCount(floors.size());
    Floor floor = new Floor();
    keys.forEach(key -> floor.minVersions.put(key, 0L));
    floors.add(floor);
    return floor;
  }

  /** Notes that a call or a watch is about to return {@code records}. */
  void observeRecords(Map<String, VersionedValue> records) {
    records.forEach((key, record) -> requireVersion(key, record.getVersion()));
  }

  /** Notes a commit that the client is about to report; {@code request} is null if not known. */
  void observeCommit(@Nullable TransactionRequest request) {
    if (request == null) {
      floors.forEach(Floor::requireRead);
      return;
    }
    Map<String, Long> expectedVersions = request.getExpectedVersions();
    expectedVersions.forEach((key, version) -> requireVersion(key, version + 1));
    Sets.difference(request.getWrites().keySet(), expectedVersions.keySet())
        .forEach(key -> requireVersion(key, UNKNOWN_VERSION));
  }

  private void requireVersion(String key, long version) {
    floors.forEach(
        floor ->
            floor.minVersions.computeIfPresent(
                key, (unused, minVersion) -> Math.max(minVersion, version)));
  }
}
