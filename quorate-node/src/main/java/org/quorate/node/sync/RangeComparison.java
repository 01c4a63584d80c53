package org.quorate.node.sync;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multimaps;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.quorate.node.replica.Replica;
import org.quorate.node.state.OutcomeBlocks;
import org.quorate.node.state.RecordTable;
import org.quorate.node.state.Region;
import org.quorate.node.state.RowTotals;
import org.quorate.node.state.StoredRecord;
import org.quorate.protocol.Keys;
import org.quorate.protocol.wire.RangeReply;
import org.quorate.protocol.wire.RangeRequest;

/** Answers the probes of a {@link RangeRequest}, with a bounded amount of reading. */
final class RangeComparison {
  /** The most outcomes that the recipient merges in one task. */
  private static final int BLOCK_ROW_COUNT = 1_024;

  private RangeComparison() {}

  /** Runs {@code task} once a worker has read those {@code regions} that fit a page. */
  static void preloadSmallRegions(RecordTable table, Iterable<Region> regions, Runnable task) {
    table.preloadRegions(
        Iterables.filter(
            regions,
            region -> {
              long byteCount = table.sumRegion(region).getByteCount();
              return byteCount > 0 && byteCount <= CopyServer.PAGE_BYTES;
            }),
        2L * CopyServer.PAGE_BYTES,
        task);
  }

  /** Runs {@code task} once a worker has read what {@link #compareRegions} will scan. */
  static void preloadDifferences(RecordTable table, RangeRequest request, Runnable task) {
    List<Region> differing = new ArrayList<>();
    for (RangeRequest.Probe probe : request.getProbesList()) {
      Region region = Region.decode(probe.getRegion());
      if (table.sumRegion(region).getDigest() != probe.getDigest()) {
        differing.add(region);
      }
    }
    preloadSmallRegions(table, differing, task);
  }

  /** Adds the rows that the requester lacks, and the regions that it has to probe next. */
  static void compareRegions(
      RecordTable table, Replica replica, RangeRequest request, RangeReply.Builder reply) {
    int expiringPeriod = replica.getExpiringPeriod();
    Region missing = request.getIsRecovery() ? null : replica.getMissingOutcomes();
    int firstPeriod = Math.max(expiringPeriod, missing == null ? 0 : missing.endPeriod());
    long scannedBytes = 0;
    for (RangeRequest.Probe probe : request.getProbesList()) {
      Region region = omitOutcomesBelow(Region.decode(probe.getRegion()), firstPeriod);
      RowTotals totals = table.sumRegion(region);
      if (totals.getRowCount() == 0 || totals.getDigest() == probe.getDigest()) {
        continue;
      }
      List<Region> parts =
          probe.getListsRows() && totals.getByteCount() <= CopyServer.PAGE_BYTES
              ? ImmutableList.of(region)
              : table.splitRegion(region);
      if (parts.size() > 1 || scannedBytes >= CopyServer.PAGE_BYTES) {
        parts.forEach(part -> addSummary(table, part, reply));
        continue;
      }
      scannedBytes += totals.getByteCount();
      Set<Long> knownDigests = new HashSet<>(probe.getRowDigestsList());
      Map<ByteString, Long> knownVersions = new HashMap<>();
      probe
          .getVersionsList()
          .forEach(known -> knownVersions.put(known.getStorageKey(), known.getVersion()));
      ListMultimap<Integer, StoredRecord> rowsByPeriod =
          MultimapBuilder.linkedHashKeys().arrayListValues().build();
      table.scanRegion(
          region,
          row -> {
            if (knownDigests.isEmpty()
                || !(knownDigests.contains(row.computeDigest())
                    || isObsolete(row, knownVersions))) {
              rowsByPeriod.put(row.getPeriod(), row);
            }
          });
      // Owners delete expired outcomes at different times.
      rowsByPeriod
          .get(expiringPeriod)
          .removeIf(
              row ->
                  replica.isBelowDeleteWatermark(
                      Keys.getTransactionId(row.parseRecord().getKey())));
      addRows(rowsByPeriod, reply);
    }
  }

  private static boolean isObsolete(StoredRecord row, Map<ByteString, Long> knownVersions) {
    Long knownVersion = knownVersions.get(row.storageKey());
    return knownVersion != null && row.parseRecord().getVersion() < knownVersion;
  }

  private static Region omitOutcomesBelow(Region region, int period) {
    return region.startPeriod() == Region.RECORD_PERIOD
        ? region
        : region.withPeriods(
            Ints.constrainToRange(period, region.startPeriod(), region.endPeriod()),
            region.endPeriod());
  }

  private static void addRows(
      ListMultimap<Integer, StoredRecord> rowsByPeriod, RangeReply.Builder reply) {
    rowsByPeriod
        .removeAll(Region.RECORD_PERIOD)
        .forEach(row -> reply.addRecords(row.parseRecord()));
    for (List<StoredRecord> outcomes : Multimaps.asMap(rowsByPeriod).values()) {
      Lists.partition(outcomes, BLOCK_ROW_COUNT)
          .forEach(
              block -> reply.addOutcomeBlocks(OutcomeBlocks.encodeBlock(block).toByteString()));
    }
  }

  private static void addSummary(RecordTable table, Region region, RangeReply.Builder reply) {
    RowTotals totals = table.sumRegion(region);
    if (totals.getRowCount() > 0) {
      reply.addParts(
          RangeReply.Part.newBuilder()
              .setRegion(region.encode())
              .setDigest(totals.getDigest())
              .setByteCount(totals.getByteCount()));
    }
  }
}
