package org.quorate.client;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Maps;
import com.google.common.collect.PeekingIterator;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quorate.api.ExportOptions;
import org.quorate.api.HashedKeys;
import org.quorate.api.Limits;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.KeyLayout;
import org.quorate.protocol.Keys;

/**
 * Converts the hashed deletions of an import to the network's {@link KeyLayout}. A key in a
 * partition has another position in each layout, which its hash does not reveal. The deletions
 * therefore wait for a scan of the network, which finds their records by the SHA-256 part.
 */
final class DeletionMatcher {
  /** About 40 MB of heap for each scan. */
  private static final int MAX_DEFERRED_COUNT = 131_072;

  private final KeyLayout layout;
  private final @Nullable KeyLayout inputLayout;
  private final ImportMode mode;
  private final Map<ByteString, Map.Entry<String, VersionedValue>> deletionsByHash =
      new LinkedHashMap<>();

  /**
   * Creates a matcher for a network with {@code layout}. {@code inputLayout} is null if unknown.
   */
  DeletionMatcher(KeyLayout layout, @Nullable KeyLayout inputLayout, ImportMode mode) {
    this.layout = layout;
    this.inputLayout = inputLayout;
    this.mode = mode;
  }

  /** Returns the next records of {@code input}, until too many deletions are deferred. */
  Iterator<Map.Entry<String, VersionedValue>> deferDeletions(
      PeekingIterator<Map.Entry<String, VersionedValue>> input) {
    if (inputLayout == layout) {
      return input;
    }
    return new AbstractIterator<>() {
      @Override
      protected Map.@Nullable Entry<String, VersionedValue> computeNext() {
        while (input.hasNext() && deletionsByHash.size() < MAX_DEFERRED_COUNT) {
          Map.Entry<String, VersionedValue> record = requireNonNull(input.peek());
          String key = record.getKey();
          Limits.checkImportedRecord(key, record.getValue());
          Map.Entry<String, VersionedValue> earlier =
              deletionsByHash.isEmpty() ? null : deletionsByHash.remove(computeHash(key));
          if (HashedKeys.isHashedKey(key)) {
            deletionsByHash.put(computeHash(key), requireNonNull(input.next()));
          } else if (earlier == null) {
            return input.next();
          }
          if (earlier != null) {
            // The records of one key apply in input order.
            return Maps.immutableEntry(
                mayConvert(earlier) ? key : earlier.getKey(), earlier.getValue());
          }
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
   *
   * @throws IllegalArgumentException if the input's layout is unknown and decides a deletion
   */
  List<Map.Entry<String, VersionedValue>> matchDeletions(QuorateClient client) {
    // A key names its record in every snapshot, so a restart of the export discards nothing.
    client.exportRecords(ExportOptions.DEFAULT, this::matchRecord, () -> {});
    List<Map.Entry<String, VersionedValue>> deletions = new ArrayList<>(deletionsByHash.values());
    deletionsByHash.clear();
    return deletions;
  }

  private void matchRecord(String key, VersionedValue stored) {
    ByteString hash = computeHash(key);
    Map.Entry<String, VersionedValue> deletion = deletionsByHash.get(hash);
    if (deletion == null || layout.hashKey(deletion.getKey()).equals(layout.hashKey(key))) {
      return;
    }
    // In this mode the importer leaves the stored record, and names it as skipped.
    if (mayConvert(deletion) || mode == ImportMode.CREATE) {
      deletionsByHash.put(hash, Maps.immutableEntry(key, deletion.getValue()));
    } else {
      checkArgument(
          !stored.isPresent(),
          "the import stopped before its deletions: one names \"%s\" by its hash in a network of another layout, and may be older than that record. Import the export with its first and last lines (in Java, its ExportSummary), or replace that key_hash by the key",
          key);
    }
  }

  /**
   * A partitioned network keeps an unmatched deletion at its former position, and exports it even
   * after the key has been written again. Only the input's layout tells such a line from a real
   * one.
   */
  private boolean mayConvert(Map.Entry<String, VersionedValue> deletion) {
    return inputLayout != null
        || layout == KeyLayout.UNPARTITIONED
        || deletion.getValue().getVersion() == 0;
  }

  private static ByteString computeHash(String key) {
    return Keys.computeKeyHash(Keys.encodeKey(key));
  }
}
