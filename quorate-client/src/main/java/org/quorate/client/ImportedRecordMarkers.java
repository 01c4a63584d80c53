package org.quorate.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.quorate.api.ExportOptions;
import org.quorate.api.ExportSummary;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.KeyLayout;
import org.quorate.protocol.Keys;
import org.quorate.protocol.bulk.ExportOrigin;
import org.quorate.protocol.bulk.MarkerKeys;

/**
 * Distinguishes a later commit from a record that an import has written after one of the {@link
 * DeletionMarkers} of its key. Such a record gets a marker of its own in the same transaction. That
 * marker names the record's network, version and value, so it does not apply after any commit.
 */
final class ImportedRecordMarkers {
  private String network = "";
  private long[] sortedMarkerPositions = new long[0];

  /** Scans the store for markers if {@code exports} are from one network and have a prefix. */
  void scanMarkers(ClientConnection connection, List<ExportSummary> exports, long timeoutMillis) {
    Set<String> networks =
        ImmutableSet.copyOf(
            Lists.transform(exports, export -> ExportOrigin.parseNetwork(export.network())));
    if (networks.size() != 1 || Iterables.all(exports, export -> export.prefix().isEmpty())) {
      return;
    }
    network = networks.iterator().next();
    LongStream.Builder positions = LongStream.builder();
    RecordExporter.exportWithRestarts(
        connection,
        ExportOptions.DEFAULT,
        timeoutMillis,
        (key, stored) -> {
          ByteString encodedKey = Keys.encodeKey(key);
          if (MarkerKeys.isMarkerKey(encodedKey)) {
            positions.add(Keys.computePosition(encodedKey));
          }
        },
        (key, orphanKey) -> {},
        () -> {});
    sortedMarkerPositions = positions.build().sorted().toArray();
  }

  /** Returns the key of the marker to write with the input's {@code record}, or null for none. */
  @Nullable String findMarkerKey(KeyLayout storeLayout, String key, VersionedValue record) {
    if (sortedMarkerPositions.length == 0 || !record.isPresent()) {
      return null;
    }
    // A deletion's marker has the position of its key in the layout of the deletion's network.
    for (KeyLayout layout : KeyLayout.values()) {
      long position = layout.computePosition(Keys.encodeKey(key));
      if (Arrays.binarySearch(sortedMarkerPositions, position) >= 0) {
        return computeMarkerKey(storeLayout, key, record, network);
      }
    }
    return null;
  }

  /** Returns the key of the marker which states that {@code record} is from {@code network}. */
  static String computeMarkerKey(
      KeyLayout layout, String key, VersionedValue record, String network) {
    HashCode name =
        Hashing.sha256()
            .newHasher()
            .putBytes(Hashing.sha256().hashBytes(requireNonNull(record.getBytes())).asBytes())
            .putBytes(ImportSelection.computeHash(key).toByteArray())
            .putLong(record.getVersion())
            .putString(network, UTF_8)
            .hash();
    return Keys.decodeKey(
        MarkerKeys.createKey(
            layout.computePosition(Keys.encodeKey(key)), ByteString.copyFrom(name.asBytes())));
  }
}
