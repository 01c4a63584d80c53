package org.quorate.client;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.quorate.api.HashedKeys;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.KeyLayout;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Partitions;
import org.quorate.protocol.wire.Record;

/**
 * Finds the rows of an import's hashed deletions. A key in a partition has another position in each
 * {@link KeyLayout}, which its hash does not reveal, and any export may have {@link
 * OrphanTombstones}. The deletions therefore wait for one scan of the network, which finds their
 * records by the SHA-256 part.
 */
final class DeletionMatcher implements AutoCloseable {
  /** Exports the store. */
  interface StoreScanner {
    /** Passes each record, and each orphan, as {@link OrphanMerger} does. */
    void scanStore(
        BiConsumer<String, VersionedValue> consumer, BiConsumer<String, String> orphanListener);
  }

  private final RecordSpool deferredDeletions;
  private final LongStream.Builder deferredHashes = LongStream.builder();

  /** The orphans of the latest bucket of deletions. */
  private final Map<String, String> orphanKeysByKey = new HashMap<>();

  DeletionMatcher(Path temporaryDirectory) {
    deferredDeletions = new RecordSpool(temporaryDirectory);
  }

  /** Returns the records of {@code input}, whose keys differ, and defers its hashed deletions. */
  Iterator<Map.Entry<String, VersionedValue>> deferDeletions(
      Iterator<Map.Entry<String, VersionedValue>> input) {
    return new AbstractIterator<>() {
      @Override
      protected Map.@Nullable Entry<String, VersionedValue> computeNext() {
        while (input.hasNext()) {
          Map.Entry<String, VersionedValue> record = input.next();
          if (!HashedKeys.isHashedKey(record.getKey())) {
            return record;
          }
          deferredDeletions.addRecord(record.getKey(), record.getValue());
          deferredHashes.add(ImportSelection.computeShortHash(record.getKey()));
        }
        return endOfData();
      }
    };
  }

  /**
   * Passes the deferred deletions to {@code importer} in buckets, under the keys that {@code
   * scanner} reports. Passes the markers that {@code markers} ignores to {@code listener} instead.
   */
  void matchDeletions(
      StoreScanner scanner,
      MarkerFilter markers,
      OperatorCalls.IgnoredRecordListener listener,
      Consumer<List<Map.Entry<String, VersionedValue>>> importer) {
    if (deferredDeletions.getRowCount() == 0) {
      return;
    }
    long[] sortedHashes = deferredHashes.build().sorted().toArray();
    try (RecordSpool storedKeys = deferredDeletions.createPart()) {
      // A row's value is the key of its orphan, if it has one.
      BiConsumer<String, String> addKey =
          (key, orphanKey) -> {
            if (Arrays.binarySearch(sortedHashes, ImportSelection.computeShortHash(key)) >= 0) {
              storedKeys.addRow(
                  Record.newBuilder()
                      .setKey(Keys.encodeKey(key))
                      .setValue(Keys.encodeKey(orphanKey))
                      .build());
            }
          };
      scanner.scanStore(
          (key, stored) -> {
            markers.addStoredRecord(key, stored);
            addKey.accept(key, "");
          },
          addKey);
      HashBuckets.processBuckets(
          ImmutableList.of(deferredDeletions, storedKeys),
          HashBuckets.MAX_ROW_COUNT,
          parts -> {
            List<Map.Entry<String, VersionedValue>> deletions = new ArrayList<>();
            for (Map.Entry<String, VersionedValue> deletion :
                matchBucket(parts.get(0), parts.get(1))) {
              if (markers.isIgnored(deletion.getKey())) {
                listener.handleIgnoredRecord(deletion.getKey(), /* isRepeated= */ false);
              } else {
                deletions.add(deletion);
              }
            }
            importer.accept(deletions);
          });
    }
  }

  private Collection<Map.Entry<String, VersionedValue>> matchBucket(
      RecordSpool deletions, RecordSpool storedKeys) {
    orphanKeysByKey.clear();
    Map<ByteString, Map.Entry<String, VersionedValue>> deletionsByHash = new LinkedHashMap<>();
    deletions
        .iterateRecords()
        .forEachRemaining(record -> deletionsByHash.put(computeHash(record.getKey()), record));
    storedKeys.replayRows(
        row -> {
          String key = Keys.decodeKey(row.getKey());
          if (row.getValue().isEmpty()) {
            deletionsByHash.computeIfPresent(
                computeHash(key),
                (hash, deletion) -> Maps.immutableEntry(key, deletion.getValue()));
          } else if (deletionsByHash.containsKey(computeHash(key))) {
            orphanKeysByKey.put(key, Keys.decodeKey(row.getValue()));
          }
        });
    return deletionsByHash.values();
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

  @Override
  public void close() {
    deferredDeletions.close();
  }

  private static ByteString computeHash(String key) {
    return Keys.computeKeyHash(Keys.encodeKey(key));
  }
}
