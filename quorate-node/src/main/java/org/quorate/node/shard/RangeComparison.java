package org.quorate.node.shard;

import com.google.common.collect.ImmutableList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.quorate.node.state.RecordTable;
import org.quorate.node.state.Region;
import org.quorate.node.state.RowTotals;
import org.quorate.protocol.wire.RangeReply;
import org.quorate.protocol.wire.RangeRequest;

/** Answers the probes of a {@link RangeRequest}, with a bounded amount of reading. */
final class RangeComparison {
  private RangeComparison() {}

  /** Adds the rows that the requester lacks, and the regions that it has to probe next. */
  static void compareRegions(RecordTable table, RangeRequest request, RangeReply.Builder reply) {
    long scannedBytes = 0;
    for (RangeRequest.Probe probe : request.getProbesList()) {
      Region region = Region.decode(probe.getRegion());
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
      table.scanRegion(
          region,
          row -> {
            if (knownDigests.isEmpty() || !knownDigests.contains(row.computeDigest())) {
              reply.addRecords(row.parseRecord());
            }
          });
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
