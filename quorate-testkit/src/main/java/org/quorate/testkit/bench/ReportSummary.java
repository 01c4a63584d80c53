package org.quorate.testkit.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.errorprone.annotations.FormatMethod;
import com.google.errorprone.annotations.FormatString;
import java.util.Locale;
import java.util.stream.Collectors;

/** The main fields of a {@link Report} as text. */
public final class ReportSummary {
  private final JsonNode report;
  private final StringBuilder text = new StringBuilder();

  private ReportSummary(JsonNode report) {
    this.report = report;
  }

  /** Returns one line for each topic that the run measured. */
  public static String formatReport(JsonNode report) {
    ReportSummary summary = new ReportSummary(report);
    summary.addSetup();
    summary.addBookings("Bookings", report);
    JsonNode slowest = report.at("/time_table/slowest");
    if (slowest.isObject()) {
      summary.addLine("  slowest 1%", "%s", TimeTable.describeSlowest(slowest));
    }
    summary.addBookings("Busy records", report.path("hot"));
    if (report.path("sale").isObject()) {
      summary.addLine("Sale", "%s", SaleReport.formatReport(report.path("sale")));
    }
    if (report.path("watch_delay_count").asLong() > 0) {
      summary.addLine(
          "Watches",
          "%s open; %s changes",
          report.path("watch_count"),
          report.path("watch_delay_count"));
      summary.addQuantiles("  after commit", report, "watch_delay");
      if (report.has("normal_link_watch_delay_p50_ms")) {
        summary.addQuantiles("  normal link", report, "normal_link_watch_delay");
      }
    }
    summary.addFaults();
    summary.addMachineFaults();
    summary.addMinutes();
    summary.addCosts();
    summary.addFootprint();
    summary.addVerdict();
    return summary.text.toString();
  }

  private void addFootprint() {
    JsonNode footprint = report.path("footprint");
    if (footprint.isObject()) {
      addLine(
          "Idle node",
          "%.0f B/s of messages; %.1f roles, %.0f routing entries, %.0f cached routes",
          footprint.at("/message_bytes_per_second/mean").asDouble(),
          footprint.at("/roles/mean").asDouble(),
          footprint.at("/routing_entries/mean").asDouble(),
          footprint.at("/cached_routes/mean").asDouble());
    }
  }

  private void addSetup() {
    addLine(
        "Run",
        "%s%s for %.0f s: %s nodes, %s records, %s clients",
        report.path("profile").asText(),
        report.path("guarded").asBoolean() ? " (guarded)" : "",
        report.path("duration_seconds").asDouble(),
        report.path("node_count"),
        report.path("record_count"),
        report.path("client_count"));
  }

  private void addBookings(String label, JsonNode group) {
    if (group.path("results").isEmpty()) {
      return;
    }
    JsonNode rate = group.path("offered_per_second");
    addLine(
        label,
        "%s%s; %s answered of those whose coordinator stayed (%s)",
        group.path("booking_count"),
        rate.isNull() ? " so far" : String.format(Locale.ROOT, " at %.1f/s", rate.asDouble()),
        formatPercent(group.path("committed_fraction")),
        formatCounts(group.path("results")));
    addQuantiles("  booking", group, "booking");
    if (group.has("normal_link_booking_p50_ms")) {
      addQuantiles("  normal link", group, "normal_link_booking");
    }
    addQuantiles("  commit alone", group, "commit");
    if (!group.path("cold_booking_p50_ms").isNull()) {
      addQuantiles("  cold client", group, "cold_booking");
    }
    if (group.path("snapshot_count").asLong() > 0) {
      addQuantiles("  snapshot", group, "snapshot");
    }
    addLine(
        "  attempts",
        "%.3f per booking; %s commits spanned an epoch change",
        group.path("attempts_per_booking").asDouble(),
        group.path("epoch_spanning_commit_count"));
  }

  private void addFaults() {
    addLine("Faults", "%s", formatCounts(report.path("faults")));
    if (report.path("original_nodes_replaced").asLong() > 0) {
      addLine(
          "  churn",
          "%s of %s original nodes replaced",
          report.path("original_nodes_replaced"),
          report.path("original_node_count"));
    }
    for (JsonNode outage : report.path("outages")) {
      addLine(
          "  " + outage.path("kind").asText(),
          "%s nodes; committed: %s of bookings with a quorum, %s from 10 s after it",
          outage.path("node_count"),
          formatPercent(outage.at("/with_quorum/committed_fraction")),
          formatPercent(outage.at("/after/committed_fraction")));
    }
    if (!report.path("mass_kill_repair_ms").isNull()) {
      addLine(
          "  repair",
          "every shard had all its owners again after %s",
          formatMillis(report.path("mass_kill_repair_ms")));
    }
    if (!report.path("vanished_committed_fraction").isNull()) {
      addLine(
          "Vanished",
          "%s of coordinators; %s of their bookings committed; the slowest settled within %s",
          formatPercent(report.path("vanished_fraction")),
          formatPercent(report.path("vanished_committed_fraction")),
          formatMillis(report.path("max_settle_ms")));
    }
    if (report.path("lock_release_count").asLong() > 0) {
      addQuantiles("  locks gone", report, "lock_release");
    }
  }

  private void addMachineFaults() {
    JsonNode faults = report.path("machine_faults");
    for (JsonNode fault : faults) {
      addLine(
          "Machine fault",
          "%s of shares %s from second %.0f to %.0f; shards without a quorum: %s",
          fault.path("name").asText(),
          fault.path("shares"),
          fault.path("start_second").asDouble(),
          fault.path("end_second").asDouble(),
          fault.path("shards_without_quorum"));
    }
    if (!faults.isEmpty()) {
      addQuantiles("  outside them", report.path("outside_faults"), "booking");
    }
  }

  private void addMinutes() {
    for (JsonNode row : report.path("minutes")) {
      addLine(
          "Minute " + row.path("minute"),
          "%s answered, p50 %s, p99 %s; RSS %.0f MiB, up to %.0f; %.0f B of disk per decision record",
          formatPercent(row.path("committed_fraction")),
          formatMillis(row.path("booking_p50_ms")),
          formatMillis(row.path("booking_p99_ms")),
          row.path("node_rss_mean_mib").asDouble(),
          row.path("node_rss_max_mib").asDouble(),
          row.path("disk_bytes_per_decision_record").asDouble());
    }
  }

  private void addCosts() {
    if (!report.path("node_cpu_ms_per_booking").isNull()) {
      addLine(
          "Nodes",
          "%.1f ms of CPU per booking, %s of a core each, up to %.0f MiB resident",
          report.path("node_cpu_ms_per_booking").asDouble(),
          formatPercent(report.path("node_cpu_fraction")),
          report.path("node_rss_max_mib").asDouble());
    }
    if (!report.path("phone_bytes_per_booking").isNull()) {
      addLine(
          "Traffic",
          "%.1f kB per booking at the client, %.1f kB/s at each node",
          report.path("phone_bytes_per_booking").asDouble() / 1e3,
          report.path("node_bytes_per_second").asDouble() / 1e3);
    }
    JsonNode datagrams = report.at("/time_table/datagrams_per_booking");
    if (datagrams.at("/nodes/total").isNumber()) {
      addLine("Datagrams", "%s", TimeTable.describeDatagrams(datagrams));
    }
    JsonNode spread = report.path("spread");
    if (spread.isObject()) {
      addLine(
          "Spread",
          "%s shards on %s of the nodes, at most %.1f times the mean; %s of owners are the closest",
          spread.path("shard_count"),
          formatPercent(spread.path("owning_fraction")),
          spread.path("max_to_mean_records").asDouble(),
          formatPercent(spread.path("closest_owner_fraction")));
    }
  }

  private void addVerdict() {
    JsonNode violationCount = report.path("violation_count");
    addLine(
        "Promises",
        "%s; %s records audited, %s locks left",
        violationCount.isNull()
            ? "not checked until the shares are merged"
            : violationCount
                + " violations in "
                + report.path("checked_transaction_count")
                + " transactions",
        report.path("audited_record_count"),
        report.path("locks_left").asText("an unknown number of"));
    report
        .path("violations")
        .forEach(violation -> addLine("  violation", "%s", violation.asText()));
    if (!report.path("unchecked").isEmpty()) {
      addLine("  undecided", "%s", formatCounts(report.path("unchecked")));
    }
    report.path("errors").forEach(error -> addLine("Error", "%s", error.asText()));
  }

  private void addQuantiles(String label, JsonNode group, String name) {
    addLine(
        label,
        "p50 %s, p99 %s, p99.9 %s",
        formatMillis(group.path(name + "_p50_ms")),
        formatMillis(group.path(name + "_p99_ms")),
        formatMillis(group.path(name + "_p999_ms")));
  }

  @FormatMethod
  private void addLine(String label, @FormatString String format, Object... arguments) {
    text.append(String.format("%-16s%s%n", label, String.format(Locale.ROOT, format, arguments)));
  }

  private static String formatMillis(JsonNode millis) {
    return millis.isNull() ? "infinite" : millis + " ms";
  }

  private static String formatPercent(JsonNode fraction) {
    return String.format(Locale.ROOT, "%.2f%%", fraction.asDouble() * 100);
  }

  private static String formatCounts(JsonNode counts) {
    return counts.isEmpty()
        ? "none"
        : counts.properties().stream()
            .map(count -> count.getValue() + " " + count.getKey().replace('_', ' '))
            .collect(Collectors.joining(", "));
  }
}
