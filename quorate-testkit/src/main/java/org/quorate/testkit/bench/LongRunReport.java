package org.quorate.testkit.bench;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.quorate.protocol.Shards;
import org.quorate.testkit.history.Operation;
import org.quorate.testkit.workload.LatencyHistogram;
import org.quorate.testkit.workload.Workload;

/** The fields of a {@link Report} that come from the shares' logs: minutes and machine faults. */
final class LongRunReport {
  /** A booking that starts this long before a fault may still be running when it begins. */
  private static final long FAULT_LEAD_MICROS = Workload.TIMEOUT_MILLIS * 1_000;

  /** The time that the promises allow for settlement after a fault. */
  private static final long FAULT_TRAIL_MICROS = 30_000_000;

  private final ShareResult result;
  private final LongSummaryStatistics startMicros;

  LongRunReport(ShareResult result) {
    this.result = result;
    startMicros = result.logs().stream().mapToLong(ShareLog::startMicros).summaryStatistics();
  }

  void addFaults(ObjectNode root, List<MachineFault> faults) {
    ArrayNode rows = root.putArray("machine_faults");
    for (MachineFault fault : faults) {
      Operation.PartialOutage outage = fault.computeOutage(result.logs());
      ObjectNode row =
          rows.addObject()
              .put("name", fault.name())
              .put("start_second", (fault.startMicros() - startMicros.getMin()) / 1e6)
              .put("end_second", (fault.endMicros() - startMicros.getMin()) / 1e6)
              .put("had_clients", !outage.clients().isEmpty());
      fault.shareIndexes().forEach(row.putArray("shares")::add);
      outage.shards().stream()
          .map(Shards::formatPrefix)
          .forEach(row.putArray("shards_without_quorum")::add);
    }
    addBookings(
        root.putObject("outside_faults"),
        result
            .measurements()
            .sumTimeline(second -> faults.stream().noneMatch(fault -> isNearFault(second, fault))));
  }

  void addMinutes(ObjectNode root) {
    SortedMap<Integer, List<ShareLog.Sample>> samplesBySecond =
        result.logs().stream()
            .flatMap(log -> log.samples().stream())
            .collect(
                Collectors.groupingBy(ShareLog.Sample::second, TreeMap::new, Collectors.toList()));
    ArrayNode rows = root.putArray("minutes");
    long initialDiskBytes = estimateDiskBytes(samplesBySecond.getOrDefault(0, List.of()));
    samplesBySecond
        .tailMap(1)
        .forEach(
            (endSecond, samples) -> {
              int minute = (endSecond - 1) / 60;
              long nodeCount = sumSamples(samples, ShareLog.Sample::nodeCount);
              long decisionCount = sumSamples(samples, ShareLog.Sample::bookingCount);
              long diskBytes = estimateDiskBytes(samples);
              ObjectNode row = rows.addObject().put("minute", minute);
              addBookings(row, result.measurements().sumTimeline(second -> second / 60 == minute));
              row.put("node_count", nodeCount)
                  .put(
                      "node_rss_mean_mib",
                      Report.divide(
                          sumSamples(samples, ShareLog.Sample::residentBytes), nodeCount << 20))
                  .put(
                      "node_rss_max_mib",
                      Report.divide(
                          samples.stream()
                              .mapToLong(ShareLog.Sample::maxResidentBytes)
                              .max()
                              .orElseThrow(),
                          1 << 20))
                  .put("disk_bytes", diskBytes)
                  .put("decision_record_count", decisionCount)
                  .put(
                      "disk_bytes_per_decision_record",
                      Report.divide(diskBytes - initialDiskBytes, decisionCount));
            });
  }

  private boolean isNearFault(int second, MachineFault fault) {
    return startMicros.getMax() + (second + 1) * 1_000_000L
            > fault.startMicros() - FAULT_LEAD_MICROS
        && startMicros.getMin() + second * 1_000_000L < fault.endMicros() + FAULT_TRAIL_MICROS;
  }

  /** Scales the sum to all nodes, since a machine without power takes no sample. */
  private long estimateDiskBytes(List<ShareLog.Sample> samples) {
    long diskBytes = sumSamples(samples, ShareLog.Sample::diskBytes);
    return samples.size() == result.logs().size()
        ? diskBytes
        : diskBytes
            * result.measurements().getCount("nodes")
            / Math.max(1, sumSamples(samples, ShareLog.Sample::nodeCount));
  }

  private static long sumSamples(
      List<ShareLog.Sample> samples, ToLongFunction<ShareLog.Sample> field) {
    return samples.stream().mapToLong(field).sum();
  }

  static void addBookings(ObjectNode target, LatencyHistogram latency) {
    target.put("result_count", latency.getCount());
    target.put("committed_fraction", Report.divide(latency.getFiniteCount(), latency.getCount()));
    Report.addQuantiles(target, "booking", latency);
  }
}
