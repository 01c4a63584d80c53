package org.quorate.protocol.bulk;

import com.google.common.base.Strings;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.quorate.api.ExportOptions;
import org.quorate.api.ExportSummary;
import org.quorate.api.Limits;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.KeyLayout;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Partitions;
import org.quorate.protocol.Records;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.RouteCache;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.wire.Record;

/** Applies {@link ExportOptions} to a page. */
final class ExportFilter {
  private ExportFilter() {}

  /**
   * Returns the prefix by which owners may filter their pages, or an empty one. An increment lists
   * the deletions of all keys, so it needs each live row that overrides a stale tombstone.
   */
  static ByteString getOwnerPrefix(ExportOptions options) {
    ByteString prefix = ByteString.copyFromUtf8(options.prefix());
    // Half of a surrogate pair has no UTF-8 form.
    return options.since() == null && prefix.toStringUtf8().equals(options.prefix())
        ? prefix.substring(0, Math.min(prefix.size(), Limits.MAX_KEY_BYTES))
        : ByteString.EMPTY;
  }

  /** Returns the selected records by key, and the deleted ones by hashed key. */
  static Map<String, VersionedValue> selectRecords(
      List<Record> records, ExportOptions options, KeyLayout layout) {
    ExportSummary since = options.since();
    boolean includesDeletions = options.prefix().isEmpty() || since != null;
    Map<String, VersionedValue> selected = new LinkedHashMap<>();
    for (Record record : records) {
      VersionedValue value = Records.toVersionedValue(record);
      String key =
          Keys.decodeKey(value.isPresent() ? record.getKey() : layout.hashKey(record.getKey()));
      if (!isRetiredOrphan(record)
          && (value.isPresent() ? key.startsWith(options.prefix()) : includesDeletions)
          && (since == null || !isCovered(record, since, layout))) {
        selected.put(key, value);
      }
    }
    addMarkersOfLiveRecords(records, selected, layout);
    return selected;
  }

  /** Without its marker, an import of an earlier deletion would replace the copy of a record. */
  private static void addMarkersOfLiveRecords(
      List<Record> records, Map<String, VersionedValue> selected, KeyLayout layout) {
    if (!Iterables.any(records, record -> MarkerKeys.isMarkerKey(record.getKey()))) {
      return;
    }
    Set<Long> positions = new HashSet<>();
    selected.forEach(
        (key, value) -> {
          if (value.isPresent()) {
            positions.add(layout.computePosition(Keys.encodeKey(key)));
          }
        });
    for (Record record : records) {
      if (MarkerKeys.isMarkerKey(record.getKey())
          && positions.contains(layout.computePosition(record.getKey()))) {
        selected.put(Keys.decodeKey(record.getKey()), Records.toVersionedValue(record));
      }
    }
  }

  /** Returns every tombstone by hashed key, with its distance from the floor as its version. */
  static List<Record> selectTombstones(List<Record> records, RouteCache routes) {
    List<Record> tombstones = new ArrayList<>();
    for (Record record : records) {
      if (!record.hasValue() && !isRetiredOrphan(record)) {
        ShardRoute route = routes.findRoute(routes.computePosition(record.getKey()));
        long floor = route == null ? 0 : route.wire().getVersionFloor();
        tombstones.add(
            Record.newBuilder()
                .setKey(routes.getLayout().hashKey(record.getKey()))
                .setVersion(Math.max(record.getVersion() - floor, 0))
                .setTimestamp(record.getTimestamp())
                .build());
      }
    }
    return tombstones;
  }

  /** Returns the keys of the live {@code records} in partitions that {@code selected} lacks. */
  static List<ByteString> selectOmittedKeys(
      List<Record> records, Map<String, VersionedValue> selected) {
    List<ByteString> keys = new ArrayList<>();
    for (Record record : records) {
      if (record.hasValue()
          && Partitions.findPartition(record.getKey()) != null
          && !selected.containsKey(Keys.decodeKey(record.getKey()))) {
        keys.add(record.getKey());
      }
    }
    return keys;
  }

  private static boolean isRetiredOrphan(Record record) {
    return !record.hasValue()
        && record.getVersion() == KeyLayout.RETIRED_ORPHAN_VERSION
        && !MarkerKeys.isMarkerKey(record.getKey());
  }

  private static boolean isCovered(Record record, ExportSummary earlier, KeyLayout layout) {
    return record.getTimestamp() <= earlier.timestamp()
        && !Iterables.any(
            earlier.missingShards(), shard -> formatPosition(record, layout).startsWith(shard));
  }

  private static String formatPosition(Record record, KeyLayout layout) {
    long position = layout.computePosition(record.getKey());
    return Strings.padStart(Long.toBinaryString(position), Shards.POSITION_BITS, '0');
  }
}
