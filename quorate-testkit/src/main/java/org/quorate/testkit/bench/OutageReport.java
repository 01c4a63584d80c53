package org.quorate.testkit.bench;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Locale;
import org.quorate.testkit.profile.RepairProfile;
import org.quorate.testkit.workload.Measurements;
import org.quorate.testkit.workload.OutageLog;
import org.quorate.testkit.workload.Workload;

/** The fields of a {@link Report} about a profile's outages. */
final class OutageReport {
  /** Service is expected to be normal this long after the victims answer again. */
  private static final int RECOVERY_SECONDS = 10;

  private static final int OBSERVED_SECONDS = 40;

  private OutageReport() {}

  static void addOutages(
      ArrayNode rows, List<RepairProfile.Outage> outages, Measurements measurements) {
    for (int index = 0; index < outages.size(); index++) {
      String name = OutageLog.formatName(index);
      Integer endMillis = measurements.getHistogram(name + ".end").computeQuantile(1);
      if (endMillis == null) {
        continue;
      }
      int startSecond = outages.get(index).startSeconds();
      int nextSecond =
          index + 1 < outages.size() ? outages.get(index + 1).startSeconds() : Integer.MAX_VALUE;
      int endSecond = endMillis / 1_000;
      ObjectNode row =
          rows.addObject()
              .put("kind", outages.get(index).kind().name().toLowerCase(Locale.ROOT))
              .put("node_count", measurements.getCount(name + ".nodes"))
              .put(
                  "shards_without_quorum",
                  measurements.counts().keySet().stream()
                      .filter(key -> key.startsWith(name + ".lost_shard."))
                      .count())
              .put("start_second", startSecond)
              .put("end_second", endMillis / 1e3)
              .put("repair_ms", measurements.getHistogram(name + ".repair").computeQuantile(1));
      if (index == 0) {
        long lastSecond = startSecond - Workload.TIMEOUT_MILLIS / 1_000;
        LongRunReport.addBookings(
            row.putObject("before"), measurements.sumTimeline(second -> second < lastSecond));
      }
      LongRunReport.addBookings(
          row.putObject("with_quorum"), measurements.getHistogram("booking." + name));
      LongRunReport.addBookings(
          row.putObject("after"),
          measurements.sumTimeline(
              second ->
                  second >= endSecond + RECOVERY_SECONDS
                      && second < Math.min(nextSecond, endSecond + OBSERVED_SECONDS)));
      LongRunReport.addBookings(
          row.putObject("until_next"),
          measurements.sumTimeline(second -> second >= startSecond && second < nextSecond));
    }
  }
}
