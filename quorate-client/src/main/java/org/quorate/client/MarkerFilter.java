package org.quorate.client;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.KeyLayout;
import org.quorate.protocol.Keys;
import org.quorate.protocol.bulk.MarkerKeys;

/**
 * Finds the imported {@link DeletionMarkers} that do not hold for this store. A marker states that
 * any record of its key is later than the deletion. That is known only of the exporting network's
 * record, so a marker is ignored if the store has another value at its position.
 */
final class MarkerFilter {
  private final long[] sortedMarkerPositions;
  private final long[] sortedRecordHashes;

  /** A subset of {@link #sortedMarkerPositions}. */
  private final Set<Long> ignoredPositions = new HashSet<>();

  /** Reads {@code exportedRecords}, which include the markers, and keeps 8 bytes for each. */
  MarkerFilter(Iterator<Map.Entry<String, VersionedValue>> exportedRecords) {
    LongStream.Builder markerPositions = LongStream.builder();
    LongStream.Builder recordHashes = LongStream.builder();
    while (exportedRecords.hasNext()) {
      Map.Entry<String, VersionedValue> record = exportedRecords.next();
      ByteString key = Keys.encodeKey(record.getKey());
      if (record.getValue().isPresent()) {
        recordHashes.add(computeRecordHash(key, record.getValue()));
      } else if (MarkerKeys.isMarkerKey(key)) {
        markerPositions.add(Keys.computePosition(key));
      }
    }
    sortedMarkerPositions = markerPositions.build().sorted().toArray();
    sortedRecordHashes = recordHashes.build().sorted().toArray();
  }

  void addStoredRecord(String key, VersionedValue record) {
    if (sortedMarkerPositions.length == 0 || !record.isPresent()) {
      return;
    }
    ByteString encodedKey = Keys.encodeKey(key);
    // A marker has the position of its key in the layout of the deletion's network.
    for (KeyLayout layout : KeyLayout.values()) {
      long position = layout.computePosition(encodedKey);
      if (Arrays.binarySearch(sortedMarkerPositions, position) >= 0
          && Arrays.binarySearch(sortedRecordHashes, computeRecordHash(encodedKey, record)) < 0) {
        ignoredPositions.add(position);
      }
    }
  }

  /** Returns whether {@code key} is a marker whose position has a record that was not exported. */
  boolean isIgnored(String key) {
    ByteString encodedKey = Keys.encodeKey(key);
    return MarkerKeys.isMarkerKey(encodedKey)
        && ignoredPositions.contains(Keys.computePosition(encodedKey));
  }

  private static long computeRecordHash(ByteString key, VersionedValue record) {
    return Hashing.sha256()
        .newHasher()
        .putInt(key.size())
        .putBytes(key.toByteArray())
        .putBytes(requireNonNull(record.getBytes()))
        .hash()
        .asLong();
  }
}
