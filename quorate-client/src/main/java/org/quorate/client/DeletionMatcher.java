package org.quorate.client;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quorate.api.ExportOptions;
import org.quorate.api.HashedKeys;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.KeyLayout;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Partitions;

/**
 * Finds the rows of an import's hashed deletions. A key in a partition has another position in each
 * {@link KeyLayout}, which its hash does not reveal, and any export may have {@link
 * OrphanTombstones}. The deletions therefore wait for a scan of the network, which finds their
 * records by the SHA-256 part.
 */
final class DeletionMatcher {
  /** About 40 MB of heap for each scan. */
  private static final int MAX_DEFERRED_COUNT = 131_072;

  private final Map<String, String> orphanKeysByKey = new HashMap<>();
  private final Map<ByteString, Map.Entry<String, VersionedValue>> deletionsByHash =
      new LinkedHashMap<>();

  /** Returns the next records of {@code input}, whose keys differ, until too many are deferred. */
  Iterator<Map.Entry<String, VersionedValue>> deferDeletions(
      Iterator<Map.Entry<String, VersionedValue>> input) {
    return new AbstractIterator<>() {
      @Override
      protected Map.@Nullable Entry<String, VersionedValue> computeNext() {
        while (input.hasNext() && deletionsByHash.size() < MAX_DEFERRED_COUNT) {
          Map.Entry<String, VersionedValue> record = input.next();
          if (!HashedKeys.isHashedKey(record.getKey())) {
            return record;
          }
          deletionsByHash.put(computeHash(record.getKey()), record);
        }
        return endOfData();
      }
    };
  }

  boolean hasDeletions() {
    return !deletionsByHash.isEmpty();
  }

  /**
   * Removes the deferred deletions, and returns them under the keys that {@code client} exports.
   * Passes the markers that {@code markers} ignores to {@code listener} instead.
   */
  List<Map.Entry<String, VersionedValue>> matchDeletions(
      QuorateClient client,
      long timeoutMillis,
      MarkerFilter markers,
      OperatorCalls.IgnoredRecordListener listener) {
    orphanKeysByKey.clear();
    // A key names its record in every snapshot, so a restart of the export discards nothing.
    RecordExporter.exportWithRestarts(
        client.getConnection(),
        ExportOptions.DEFAULT,
        timeoutMillis,
        (key, stored) -> {
          markers.addStoredRecord(key, stored);
          deletionsByHash.computeIfPresent(
              computeHash(key), (hash, deletion) -> Maps.immutableEntry(key, deletion.getValue()));
        },
        this::matchOrphan,
        () -> {});
    List<Map.Entry<String, VersionedValue>> deletions = new ArrayList<>();
    for (Map.Entry<String, VersionedValue> deletion : deletionsByHash.values()) {
      if (markers.isIgnored(deletion.getKey())) {
        listener.handleIgnoredRecord(deletion.getKey(), /* isRepeated= */ false);
      } else {
        deletions.add(deletion);
      }
    }
    deletionsByHash.clear();
    return deletions;
  }

  private void matchOrphan(String key, String orphanKey) {
    if (deletionsByHash.containsKey(computeHash(key))) {
      orphanKeysByKey.put(key, orphanKey);
    }
  }

  /**
   * Returns the hashed key at which {@code key} may have an orphan in a network of {@code layout}.
   */
  @Nullable String findOrphanKey(String key, KeyLayout layout) {
    if (!key.contains(Partitions.SEPARATOR)) {
      return orphanKeysByKey.get(key);
    }
    String orphanKey =
        (layout == KeyLayout.PARTITIONED ? KeyLayout.UNPARTITIONED : KeyLayout.PARTITIONED)
            .hashKey(key);
    // A key with one position in both layouts, such as a partition's name, has only its own row.
    return orphanKey.equals(layout.hashKey(key)) ? null : orphanKey;
  }

  private static ByteString computeHash(String key) {
    return Keys.computeKeyHash(Keys.encodeKey(key));
  }
}
