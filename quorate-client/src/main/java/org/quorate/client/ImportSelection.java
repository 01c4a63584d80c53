package org.quorate.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.quorate.api.ExportSummary;
import org.quorate.api.HashedKeys;
import org.quorate.api.Limits;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Partitions;
import org.quorate.protocol.bulk.ExportOrigin;
import org.quorate.protocol.bulk.MarkerKeys;

/**
 * Validates the input of an import, and selects one record for each key. It holds 8 bytes for each
 * record, so that millions fit in a small heap.
 *
 * <p>The changes under a prefix include the hashed deletions of all keys. Such a deletion counts
 * only if the input or the store has its key's text, and that is under the prefix of its export.
 */
final class ImportSelection {
  /**
   * {@code maxVersion} is the highest version of the record at {@code index} and the earlier ones
   * of its key. {@code key} is a text if one of those records has it.
   */
  private record Candidate(long index, long maxVersion, String key) {
    /** The later record wins, unless it has a version and an earlier record has a higher one. */
    Candidate selectCandidate(Candidate later) {
      String text = HashedKeys.isHashedKey(key) ? later.key : key;
      return later.maxVersion != 0 && later.maxVersion < maxVersion
          ? new Candidate(index, maxVersion, text)
          : new Candidate(later.index, Math.max(maxVersion, later.maxVersion), text);
    }
  }

  private final Iterable<Map.Entry<String, VersionedValue>> records;
  private final List<ExportSummary> exports;
  private final Set<String> prefixes;
  private final Map<String, long[]> sortedHashesByPrefix = new HashMap<>();
  private final Set<String> markerNetworks = new HashSet<>();

  /** The record that applies, for each key that may be repeated. */
  private final Map<ByteString, Candidate> candidatesByHash = new HashMap<>();

  /**
   * Reads all {@code records}, which must be the same in each iteration.
   *
   * @param prefixScanner passes the keys of the stored records under a prefix to a consumer
   * @throws IllegalArgumentException if a record is invalid, or does not match {@code exports}
   */
  ImportSelection(
      Iterable<Map.Entry<String, VersionedValue>> records,
      List<ExportSummary> exports,
      BiConsumer<String, Consumer<String>> prefixScanner) {
    this.records = records;
    this.exports = exports;
    prefixes = ImmutableSet.copyOf(Lists.transform(exports, ExportSummary::prefix));
    Map<String, LongStream.Builder> textHashesByPrefix = new HashMap<>();
    for (String prefix : prefixes) {
      if (!prefix.isEmpty()) {
        textHashesByPrefix.put(prefix, LongStream.builder());
      }
    }
    Set<String> deletionPrefixes = new HashSet<>();
    long[] hashes = validateRecords(textHashesByPrefix, deletionPrefixes);
    for (Map.Entry<String, LongStream.Builder> entry : textHashesByPrefix.entrySet()) {
      if (deletionPrefixes.contains(entry.getKey())) {
        prefixScanner.accept(entry.getKey(), key -> entry.getValue().add(computeShortHash(key)));
        sortedHashesByPrefix.put(entry.getKey(), entry.getValue().build().sorted().toArray());
      }
    }
    long[] repeatedHashes =
        IntStream.range(1, hashes.length)
            .filter(index -> hashes[index] == hashes[index - 1])
            .mapToLong(index -> hashes[index])
            .toArray();
    if (repeatedHashes.length > 0) {
      selectCandidates(repeatedHashes);
    }
  }

  /** Returns the records that apply, and passes each other one to {@code listener}. */
  Iterator<Map.Entry<String, VersionedValue>> iterateRecords(
      OperatorCalls.IgnoredRecordListener listener) {
    return iterateMappedRecords(
        (cursor, record) -> {
          String key = record.getKey();
          Candidate selected =
              candidatesByHash.isEmpty() ? null : candidatesByHash.get(computeHash(key));
          if (!isUnderPrefix(key, cursor.prefix)) {
            listener.handleIgnoredRecord(key, /* isRepeated= */ false);
          } else if (selected == null) {
            return record;
          } else if (selected.index() == cursor.recordCount) {
            // A network of another layout needs the text of a deleted key for its position.
            return Maps.immutableEntry(selected.key(), record.getValue());
          } else {
            listener.handleIgnoredRecord(key, /* isRepeated= */ true);
          }
          return null;
        });
  }

  /** Returns the hashed deletions of the exports that have a prefix. */
  Iterator<DeletionMarkers.Deletion> iteratePrefixDeletions() {
    if (sortedHashesByPrefix.isEmpty()) {
      return Collections.emptyIterator();
    }
    return iterateMappedRecords(
        (cursor, record) ->
            cursor.prefix.isEmpty() || !isHashedDeletion(record.getKey())
                ? null
                : new DeletionMarkers.Deletion(
                    record.getKey(),
                    record.getValue().getVersion(),
                    cursor.network,
                    cursor.prefix,
                    isUnderPrefix(record.getKey(), cursor.prefix)));
  }

  /** Returns the records of the networks whose exports in the input have a marker. */
  Iterator<Map.Entry<String, VersionedValue>> iterateRecordsOfMarkerNetworks() {
    if (markerNetworks.isEmpty()) {
      return Collections.emptyIterator();
    }
    return iterateMappedRecords(
        (cursor, record) -> markerNetworks.contains(cursor.network) ? record : null);
  }

  /** Returns the live records in partitions that another record of their key supersedes. */
  Iterator<Map.Entry<String, VersionedValue>> iterateSupersededRecords() {
    if (candidatesByHash.isEmpty()) {
      return Collections.emptyIterator();
    }
    return iterateMappedRecords(
        (cursor, record) -> {
          Candidate selected =
              record.getValue().isPresent() && record.getKey().contains(Partitions.SEPARATOR)
                  ? candidatesByHash.get(computeHash(record.getKey()))
                  : null;
          return selected == null || selected.index() == cursor.recordCount ? null : record;
        });
  }

  /** Returns the results of {@code mapper} that are not null. */
  private <T> Iterator<T> iterateMappedRecords(
      BiFunction<Cursor, Map.Entry<String, VersionedValue>, @Nullable T> mapper) {
    Cursor cursor = new Cursor();
    return new AbstractIterator<>() {
      @Override
      protected @Nullable T computeNext() {
        while (cursor.hasNext()) {
          T result = mapper.apply(cursor, cursor.readRecord());
          if (result != null) {
            return result;
          }
        }
        return endOfData();
      }
    };
  }

  /** Fills both collections, and returns the sorted hashes of all keys. */
  private long[] validateRecords(
      Map<String, LongStream.Builder> textHashesByPrefix, Set<String> deletionPrefixes) {
    LongStream.Builder hashes = LongStream.builder();
    Cursor cursor = new Cursor();
    while (cursor.hasNext()) {
      Map.Entry<String, VersionedValue> record = cursor.readRecord();
      String key = record.getKey();
      Limits.checkImportedRecord(key, record.getValue());
      checkArgument(
          !exports.isEmpty() || record.getValue().getVersion() <= Limits.MAX_IMPORTED_VERSION,
          "nothing was imported: version %s of key \"%s\" is outside [0, %s]",
          record.getValue().getVersion(),
          key,
          Limits.MAX_IMPORTED_VERSION);
      long hash = computeShortHash(key);
      hashes.add(hash);
      if (HashedKeys.isHashedKey(key)) {
        deletionPrefixes.add(cursor.prefix);
        if (!isHashedDeletion(key)) {
          markerNetworks.add(cursor.network);
        }
        continue;
      }
      checkArgument(
          key.startsWith(cursor.prefix),
          "nothing was imported: key \"%s\" is outside the prefix \"%s\" of its export",
          key,
          cursor.prefix);
      textHashesByPrefix.forEach(
          (prefix, textHashes) -> {
            if (key.startsWith(prefix)) {
              textHashes.add(hash);
            }
          });
    }
    long expectedCount = exports.stream().mapToLong(ExportSummary::recordCount).sum();
    checkArgument(
        prefixes.size() <= 1 || cursor.recordCount == expectedCount,
        "nothing was imported: exports with different prefixes need all their %s records in order, got %s",
        expectedCount,
        cursor.recordCount);
    return hashes.build().sorted().toArray();
  }

  private void selectCandidates(long[] repeatedHashes) {
    Cursor cursor = new Cursor();
    while (cursor.hasNext()) {
      Map.Entry<String, VersionedValue> record = cursor.readRecord();
      String key = record.getKey();
      if (Arrays.binarySearch(repeatedHashes, computeShortHash(key)) >= 0
          && isUnderPrefix(key, cursor.prefix)) {
        candidatesByHash.merge(
            computeHash(key),
            new Candidate(cursor.recordCount, record.getValue().getVersion(), key),
            Candidate::selectCandidate);
      }
    }
  }

  private boolean isUnderPrefix(String key, String prefix) {
    long[] hashes = sortedHashesByPrefix.get(prefix);
    return hashes == null
        || !isHashedDeletion(key)
        || Arrays.binarySearch(hashes, computeShortHash(key)) >= 0;
  }

  /** A marker changes no key, so it applies under any prefix. */
  private static boolean isHashedDeletion(String key) {
    return HashedKeys.isHashedKey(key) && !MarkerKeys.isMarkerKey(Keys.encodeKey(key));
  }

  /** Returns the same hash for a key and for its hashed key in any layout. */
  static ByteString computeHash(String key) {
    return Keys.computeKeyHash(Keys.encodeKey(key));
  }

  static long computeShortHash(String key) {
    return computeHash(key).asReadOnlyByteBuffer().getLong();
  }

  /** One iteration of the records, which tracks the export that the latest one belongs to. */
  private final class Cursor {
    private final Iterator<Map.Entry<String, VersionedValue>> input = records.iterator();
    private final Iterator<ExportSummary> laterExports = exports.iterator();
    private long recordCount;
    private long exportEndCount;
    private String network = "";
    private String prefix = "";

    boolean hasNext() {
      return input.hasNext();
    }

    Map.Entry<String, VersionedValue> readRecord() {
      while (recordCount >= exportEndCount && laterExports.hasNext()) {
        ExportSummary export = laterExports.next();
        exportEndCount += export.recordCount();
        network = ExportOrigin.parseNetwork(export.network());
        prefix = export.prefix();
      }
      recordCount++;
      return input.next();
    }
  }
}
