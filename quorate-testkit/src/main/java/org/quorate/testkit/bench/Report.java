package org.quorate.testkit.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Maps;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.quorate.testkit.history.Operation;
import org.quorate.testkit.history.check.CheckReport;
import org.quorate.testkit.workload.LatencyHistogram;
import org.quorate.testkit.workload.Measurements;
import org.quorate.transport.TransportCounters;

/** The JSON report of a run. A latency is null if it is infinite or has no sample. */
public final class Report {
  private static final int HISTOGRAM_BUCKET_MILLIS = 10;
  private static final double BYTES_PER_MEBIBYTE = 1 << 20;

  private final ShareResult result;
  private final Measurements measurements;
  private final double seconds;

  /**
   * Rates and costs are differences over the whole measurement, so they are unknown until its end.
   */
  private final boolean isInProgress;

  private final long startedCount;
  private final ObjectNode root = JsonNodeFactory.instance.objectNode();

  private Report(ShareResult result) {
    this.result = result;
    measurements = result.measurements();
    seconds = result.settings().durationMillis() / 1e3;
    isInProgress = result.lacksFinalSample();
    startedCount = measurements.getCount("booking.started") + measurements.getCount("hot.started");
  }

  /**
   * Returns the report, whose fields docs/benchmarking.md lists.
   *
   * @param check the history checker's findings, or null if the history is not complete
   */
  public static JsonNode createReport(ShareResult result, @Nullable CheckReport check) {
    return createReport(result, check, List.of(), List.of());
  }

  /**
   * Returns the report of a run during which {@code faults} hit whole machines.
   *
   * @param bookings those of the complete history, or none
   */
  public static JsonNode createReport(
      ShareResult result,
      @Nullable CheckReport check,
      List<MachineFault> faults,
      List<Operation.Booking> bookings) {
    Report report = new Report(result);
    report.addSettings();
    report.addBookings(report.root, "booking");
    report.addBookings(report.root.putObject("hot"), "hot");
    int stock = result.settings().profile().sale().selectStock(result.settings().guarded());
    report.root.set("sale", SaleReport.createReport(stock, result.measurements()));
    report.addWatches();
    report.addSettlement();
    ObjectNode costs = report.computeCosts();
    if (report.isInProgress) {
      costs.properties().forEach(cost -> report.root.putNull(cost.getKey()));
    } else {
      report.root.setAll(costs);
    }
    report.addFaults();
    report.addChecks(check);
    if (!result.logs().isEmpty()) {
      LongRunReport longRun = new LongRunReport(result);
      longRun.addFaults(report.root, faults);
      longRun.addMinutes(report.root);
    }
    report.addTimeTable(bookings);
    report.addPlotData();
    return report.root;
  }

  private void addSettings() {
    BenchmarkSettings settings = result.settings();
    root.put("profile", settings.profileName());
    root.put("guarded", settings.guarded());
    root.put("seed", settings.seed());
    root.put("share", result.share().toString());
    root.put("node_count", measurements.getCount("nodes"));
    root.put("record_count", settings.profile().records().count());
    root.put("client_count", settings.profile().clients().count());
    root.put("extra_client_count", measurements.getCount("extra_clients"));
    root.put("warm_up_seconds", settings.warmUpMillis() / 1e3);
    root.put("duration_seconds", seconds);
    root.put("load_ms", measurements.getHistogram("load").computeQuantile(1));
    root.put("start_lag_p99_ms", measurements.getHistogram("start_lag").computeQuantile(0.99));
  }

  private void addBookings(ObjectNode target, String group) {
    LatencyHistogram latency = measurements.getHistogram(group + ".latency");
    long bookingCount = measurements.getCount(group + ".started");
    target.put("booking_count", bookingCount);
    target.put("offered_per_second", computeRate(bookingCount));
    target.put("committed_fraction", divide(latency.getFiniteCount(), latency.getCount()));
    target.put(
        "committed_per_second", computeRate(measurements.getCount(group + ".result.committed")));
    target.put(
        "guard_refused_fraction",
        divide(measurements.getCount(group + ".result.refused_guard"), latency.getCount()));
    target.put(
        "vanished_fraction", divide(measurements.getCount(group + ".vanished"), bookingCount));
    addCounts(target.putObject("results"), group + ".result.", 1);
    addQuantiles(target, "booking", latency);
    if (result.settings().profile().app().slowLinkFraction() > 0) {
      addQuantiles(
          target, "normal_link_booking", measurements.getHistogram(group + ".normal_link"));
    }
    // The public API does not report attempts.
    long attemptCount = measurements.getCount(group + ".attempts");
    addQuantiles(target, "commit", measurements.getHistogram(group + ".commit"));
    addQuantiles(target, "refusal", measurements.getHistogram(group + ".refusal"));
    addQuantiles(target, "cold_booking", measurements.getHistogram(group + ".cold"));
    LatencyHistogram snapshots = measurements.getHistogram(group + ".snapshot");
    target.put("snapshot_count", snapshots.getCount());
    addQuantiles(target, "snapshot", snapshots);
    target.put(
        "attempts_per_booking",
        attemptCount == 0 ? null : divide(attemptCount, latency.getCount()));
    target.put("epoch_spanning_commit_count", measurements.getCount(group + ".spanned_epochs"));
  }

  private @Nullable Double computeRate(long count) {
    return isInProgress ? null : divide(count, seconds);
  }

  private void addWatches() {
    LatencyHistogram delays = measurements.getHistogram("watch_delay");
    root.put("watch_count", measurements.getCount("watches_open"));
    root.put("watch_delay_count", delays.getCount());
    root.put("watch_ended_early_count", measurements.getCount("watches_ended_before_delivery"));
    addQuantiles(root, "watch_delay", delays);
    if (result.settings().profile().app().slowLinkFraction() > 0) {
      addQuantiles(
          root, "normal_link_watch_delay", measurements.getHistogram("normal_link_watch_delay"));
    }
  }

  private void addSettlement() {
    LatencyHistogram vanished = measurements.getHistogram("vanished.settle");
    LatencyHistogram settle = new LatencyHistogram();
    settle.addAll(vanished);
    settle.addAll(measurements.getHistogram("unknown.settle"));
    root.put(
        "vanished_committed_fraction",
        divide(measurements.getCount("vanished.outcome.committed"), vanished.getCount()));
    root.put(
        "max_settle_ms", settle.getCount() == 0 ? Integer.valueOf(0) : settle.computeQuantile(1));
    root.put("unsettled_count", settle.getCount() - settle.getFiniteCount());
    root.put("never_locked_count", measurements.getCount("never_locked"));
    LatencyHistogram lockRelease = measurements.getHistogram("vanished.lock_release");
    root.put("lock_release_count", lockRelease.getCount());
    addQuantiles(root, "lock_release", lockRelease);
    root.put("lock_release_max_ms", lockRelease.computeQuantile(1));
    addCounts(root.putObject("returned_coordinator_results"), "returned.", 1);
    root.put("audited_record_count", measurements.getCount("audited_records"));
    root.put("locks_left", measurements.counts().get("locks_left"));
  }

  private ObjectNode computeCosts() {
    ObjectNode costs = root.objectNode();
    Long cpuMillis = measurements.counts().get("node_cpu_millis");
    double nodeSeconds = measurements.getCount("nodes") * seconds;
    costs.put("node_cpu_ms_per_booking", divide(cpuMillis, startedCount));
    costs.put("node_cpu_fraction", divide(cpuMillis, nodeSeconds * 1e3));
    costs.put(
        "client_cpu_ms_per_booking",
        divide(measurements.counts().get("client_cpu_millis"), startedCount));
    LongSummaryStatistics resident =
        result.residentBytes().stream().mapToLong(Long::longValue).summaryStatistics();
    costs.put(
        "node_rss_mean_mib", divide(resident.getSum(), resident.getCount() * BYTES_PER_MEBIBYTE));
    costs.put(
        "node_rss_max_mib",
        resident.getCount() == 0 ? null : divide(resident.getMax(), BYTES_PER_MEBIBYTE));
    costs.put("phone_bytes_per_booking", divide(sumTraffic("client."), startedCount));
    costs.put("node_bytes_per_second", divide(sumTraffic("node."), nodeSeconds));
    addCounts(costs.putObject("node_counters_per_booking"), "node.", startedCount);
    addCounts(costs.putObject("client_counters_per_booking"), "client.", startedCount);
    addCounts(costs.putObject("observer_counters_per_booking"), "observer.", startedCount);
    costs.set(
        "spread",
        result.nodes().isEmpty()
            ? null
            : ShareResult.MAPPER.valueToTree(Spread.computeSpread(result.nodes())));
    return costs;
  }

  private @Nullable Long sumTraffic(String prefix) {
    Long sentBytes = measurements.counts().get(prefix + TransportCounters.BYTES_SENT);
    return sentBytes == null
        ? null
        : sentBytes + measurements.getCount(prefix + TransportCounters.BYTES_RECEIVED);
  }

  private void addFaults() {
    addCounts(root.putObject("faults"), "faults.", 1);
    root.put(
        "aged_outcomes_per_node",
        divide(measurements.getCount("aged_outcomes"), measurements.getCount("original_nodes")));
    OutageReport.addOutages(
        root.putArray("outages"), result.settings().profile().repair().outages(), measurements);
    root.put(
        "mass_kill_outcomes_ms",
        measurements.getHistogram("mass_kill_outcomes").computeQuantile(1));
    root.put("original_node_count", measurements.getCount("original_nodes"));
    root.put("original_nodes_replaced", measurements.getCount("original_nodes_replaced"));
    root.put(
        "mass_kill_repair_ms", measurements.getHistogram("mass_kill_repair").computeQuantile(1));
  }

  private void addChecks(@Nullable CheckReport check) {
    root.put("violation_count", check == null ? null : check.violationCount());
    ArrayNode violations = root.putArray("violations");
    ObjectNode unchecked = root.putObject("unchecked");
    if (check != null) {
      root.put("checked_transaction_count", check.transactionCount());
      check.violations().forEach(violation -> violations.add(violation.toString()));
      check
          .uncheckedCounts()
          .forEach((kind, count) -> unchecked.put(kind.name().toLowerCase(Locale.ROOT), count));
    }
    ArrayNode errors = root.putArray("errors");
    result.errors().forEach(errors::add);
    if (check != null) {
      check.describeExceededBounds(CheckReport.BENCHMARK_UNCHECKED_PERCENT).forEach(errors::add);
    }
    long missedCount = result.measurements().getCount("faults.kills_missed");
    if (result.settings().profile().churn().replaceAll() && missedCount > 0) {
      errors.add("churn.replace_all did not replace " + missedCount + " of the original nodes");
    }
  }

  private void addTimeTable(List<Operation.Booking> bookings) {
    ObjectNode table = root.putObject("time_table");
    if (!isInProgress) {
      NodeWaitReport waits = new NodeWaitReport(result);
      Set<String> slowNodes = waits.findSlowNodes();
      new BookingTimeReport(result.settings(), bookings).addFields(table, slowNodes);
      new MachineTimeReport(result.machines()).addFields(table);
      waits.addWaits(table.putObject("node_waits"), startedCount);
      slowNodes.forEach(table.putArray("slow_nodes")::add);
      DatagramReport.addDatagrams(table.putObject("datagrams_per_booking"), result, startedCount);
    }
  }

  private void addPlotData() {
    ArrayNode timeline = root.putArray("timeline");
    measurements
        .timeline()
        .forEach(
            (second, histogram) ->
                timeline
                    .addObject()
                    .put("second", second)
                    .put("booking_count", histogram.getCount())
                    .put("committed_count", histogram.getFiniteCount())
                    .put("p50_ms", histogram.computeQuantile(0.5))
                    .put("p99_ms", histogram.computeQuantile(0.99)));
    SortedMap<Integer, Long> buckets = new TreeMap<>();
    measurements
        .getHistogram("booking.latency")
        .getCountsByMillis()
        .headMap(LatencyHistogram.INFINITE)
        .forEach(
            (millis, count) ->
                buckets.merge(millis - millis % HISTOGRAM_BUCKET_MILLIS, count, Long::sum));
    ArrayNode histogram = root.putArray("booking_histogram");
    buckets.forEach((millis, count) -> histogram.addArray().add(millis).add(count));
  }

  static void addQuantiles(ObjectNode target, String name, LatencyHistogram histogram) {
    target.put(name + "_p50_ms", histogram.computeQuantile(0.5));
    target.put(name + "_p99_ms", histogram.computeQuantile(0.99));
    target.put(name + "_p999_ms", histogram.computeQuantile(0.999));
  }

  /** Adds the nonzero counts whose names start with {@code prefix}, divided by {@code divisor}. */
  private void addCounts(ObjectNode target, String prefix, long divisor) {
    Maps.filterValues(measurements.selectCounts(prefix), count -> count != 0)
        .forEach(
            (field, count) -> {
              if (divisor == 1) {
                target.put(field, count);
              } else {
                target.put(field, divide(count, divisor));
              }
            });
  }

  /** Returns the quotient to 6 significant digits, or null if it is undefined. */
  static @Nullable Double divide(@Nullable Long dividend, Number divisor) {
    if (dividend == null || divisor.doubleValue() == 0) {
      return null;
    }
    return BigDecimal.valueOf(dividend / divisor.doubleValue())
        .round(new MathContext(6))
        .doubleValue();
  }
}
