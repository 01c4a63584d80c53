package org.quorate.node.state;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Shards;
import org.quorate.protocol.runtime.Storage;

/**
 * What a store has lost to damaged pages since its last start.
 *
 * @param lostRegions cover the lost records and outcomes, which co-owners can supply
 * @param hasLostVotes whether anything else is lost, so that the store counts as rolled back
 */
public record StoreDamage(List<Region> lostRegions, boolean hasLostVotes) {

  /** Returns the damage that the storage reports, and deletes the reports. */
  public static StoreDamage takeReports(NodeStore store) {
    ByteString prefix = Storage.LOST_RANGE_PREFIX;
    Map<ByteString, ByteString> reports = new LinkedHashMap<>();
    store.scanKeys(
        prefix,
        prefix.concat(ByteString.fromHex("ffff")),
        (key, end) -> reports.put(key, end) == null);
    List<Region> regions = new ArrayList<>();
    reports.forEach(
        (key, end) -> {
          store.delete(key);
          Region region = coverKeys(key.substring(prefix.size()), end);
          if (region != null) {
            regions.add(region);
          }
        });
    return new StoreDamage(regions, regions.size() < reports.size());
  }

  /**
   * Returns a region with the rows in [{@code start}, {@code end}), or null if that has other keys.
   */
  private static @Nullable Region coverKeys(ByteString start, ByteString end) {
    boolean isRecords = NodeStore.Table.RECORDS.containsKey(start);
    NodeStore.Table table = isRecords ? NodeStore.Table.RECORDS : NodeStore.Table.OUTCOMES;
    if (!table.containsKey(start) || (!table.containsKey(end) && !end.equals(table.getEndKey()))) {
      return null;
    }
    ByteString first = padKey(table, start);
    ByteString last =
        table.containsKey(end)
            ? padKey(table, end)
            : table.createKey(Long.MAX_VALUE, ByteString.EMPTY);
    int firstPeriod =
        isRecords ? Region.RECORD_PERIOD : Math.max(1, RecordCodec.decodePeriod(first));
    int lastPeriod =
        Ints.constrainToRange(RecordCodec.decodePeriod(last), firstPeriod, Region.PERIOD_LIMIT - 1);
    return firstPeriod == lastPeriod
        ? new Region(
            firstPeriod,
            firstPeriod + 1,
            RecordCodec.decodePosition(first),
            Math.min(RecordCodec.decodePosition(last), Shards.POSITION_LIMIT - 1) + 1)
        : new Region(firstPeriod, lastPeriod + 1, 0, Shards.POSITION_LIMIT);
  }

  /** The bound of a range may be only a prefix of a key. */
  private static ByteString padKey(NodeStore.Table table, ByteString bound) {
    ByteString padded = bound.concat(ByteString.copyFrom(new byte[Long.BYTES]));
    return table.createKey(NodeStore.getKeyNumber(padded), ByteString.EMPTY);
  }
}
