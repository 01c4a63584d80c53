package org.quorate.testkit.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The {@code time_table} of a {@link Report} as Markdown. */
public final class TimeTable {
  /** Rarer message types appear only in the JSON. */
  private static final double MIN_DATAGRAM_COUNT = 0.05;

  private static final int BUSIEST_MACHINE_COUNT = 3;
  private static final String USAGE_TITLE = "Computing / kernel / disk / withheld / idle, %";

  private final JsonNode report;
  private final JsonNode table;
  private final StringBuilder text = new StringBuilder();

  private TimeTable(JsonNode report) {
    this.report = report;
    table = report.path("time_table");
  }

  /** Returns the tables for which {@code report} has measurements. */
  public static String formatMarkdown(JsonNode report) {
    TimeTable writer = new TimeTable(report);
    writer.addHeading();
    writer.addPhases();
    writer.addCauses();
    writer.addBusiestMachines();
    writer.addNodeWaits();
    writer.addDatagrams();
    return writer.text.toString();
  }

  static String describeSlowest(JsonNode slowest) {
    return slowest.path("count")
        + " bookings: "
        + Arrays.stream(DelayCause.values())
            .filter(cause -> getMainCount(slowest, cause) > 0)
            .sorted(Comparator.comparingInt(cause -> -getMainCount(slowest, cause)))
            .map(cause -> cause.getDescription() + " " + getMainCount(slowest, cause))
            .collect(Collectors.joining(", "));
  }

  static String describeDatagrams(JsonNode datagrams) {
    return String.format(
        Locale.ROOT,
        "%.1f per booking from nodes and %.1f from clients, apart from %.1f to and from observers",
        datagrams.at("/nodes/total").asDouble(),
        datagrams.at("/clients/total").asDouble(),
        datagrams.at("/observers/total").asDouble());
  }

  private void addHeading() {
    text.append(
        String.format(
            Locale.ROOT,
            "## `%s` at %.0f bookings/s\n\n%s nodes, %s records and %s clients for %.0f s, with seed"
                + " %s. Answered: %.2f%%. Violations: %s. Errors: %d.\n",
            report.path("profile").asText(),
            report.path("offered_per_second").asDouble(),
            report.path("node_count"),
            report.path("record_count"),
            report.path("client_count"),
            report.path("duration_seconds").asDouble(),
            report.path("seed"),
            report.path("committed_fraction").asDouble() * 100,
            report.path("violation_count").asText("not checked"),
            report.path("errors").size()));
  }

  private void addPhases() {
    addHeader(
        "Phase",
        "Limit: median; 99%",
        "Half",
        "90%",
        "99%, or last",
        USAGE_TITLE,
        "Why the last were last");
    if (table.has("booking_phases")) {
      addBookingPhase(
          "**A booking**",
          "booking",
          describeRoles(table.path("machines")),
          describeSlowest(table.path("slowest")));
      addBookingPart("Until its last read", "read");
      addBookingPart("Its commit", "commit");
      addBookingPart("Its client starts late", "start_lag");
      addBookingPart("It waits for routes", "routes");
      addBookingPart("It waits for admission", "admission");
    }
    for (MachineLog.Phase phase : MachineLog.Phase.values()) {
      JsonNode row = table.path("setup_phases").path(phase.name().toLowerCase(Locale.ROOT));
      if (row.isObject()) {
        addSetupPhase(phase.getDescription(), row);
      }
    }
  }

  private void addSetupPhase(String label, JsonNode phase) {
    addRow(
        label,
        "",
        formatSeconds(phase.path("p50_ms"), 0),
        formatSeconds(phase.path("p90_ms"), 0),
        formatSeconds(phase.path("last_ms"), 0),
        describeRoles(phase),
        phase.has("last_machines")
            ? "Shares %s began by %s, and were at %s"
                .formatted(
                    phase.path("last_shares"),
                    formatSeconds(phase.path("last_start_ms"), 0),
                    formatUsage(phase.path("last_machines")))
            : "");
  }

  private void addBusiestMachines() {
    JsonNode shares = table.at("/machines/shares");
    if (shares.isEmpty()) {
      return;
    }
    addHeader("Least idle machines", USAGE_TITLE, "Datagrams dropped by sockets");
    for (boolean hasNodes : List.of(true, false)) {
      Streams.stream(shares)
          .filter(share -> share.path("has_nodes").asBoolean() == hasNodes)
          .limit(BUSIEST_MACHINE_COUNT)
          .forEach(
              share ->
                  addRow(
                      "Share " + share.path("share") + (hasNodes ? ", nodes" : ", clients"),
                      formatUsage(share),
                      share.path("udp_drop_count").asText()));
    }
  }

  private void addBookingPart(String label, String name) {
    JsonNode millis = table.at("/booking_phases/" + name + "/slowest_p50_ms");
    if (!table.at("/booking_phases/" + name + "/p50_ms").isNull()) {
      addBookingPhase(
          label,
          name,
          "",
          millis.isNull() ? "" : "The slowest 1% spent a median of " + formatSeconds(millis, 2));
    }
  }

  private void addBookingPhase(String label, String name, String machines, String reason) {
    JsonNode phase = table.path("booking_phases").path(name);
    addRow(
        label,
        phase.has("limit_p50_ms")
            ? formatSeconds(phase.path("limit_p50_ms"), 2)
                + "; "
                + formatSeconds(phase.path("limit_p99_ms"), 2)
            : "",
        formatSeconds(phase.path("p50_ms"), 2),
        formatSeconds(phase.path("p90_ms"), 2),
        formatSeconds(phase.path("p99_ms"), 2),
        machines,
        reason);
  }

  private void addCauses() {
    JsonNode slowest = table.path("slowest");
    if (!slowest.isObject()) {
      return;
    }
    addHeader(
        "The slowest 1% waited for",
        "Main cause, of %s (%s failed)"
            .formatted(slowest.path("count"), slowest.path("failed_count")),
        "Any evidence, among them",
        "Among all bookings");
    for (DelayCause cause : DelayCause.values()) {
      JsonNode row = getCause(slowest, cause);
      addRow(
          cause.getDescription(),
          row.path("main_count").asText(),
          formatNumber(row.path("slowest_fraction").asDouble() * 100, 1) + "%",
          formatNumber(row.path("all_fraction").asDouble() * 100, 1) + "%");
    }
  }

  private void addNodeWaits() {
    JsonNode waits = table.path("node_waits");
    if (waits.isEmpty()) {
      return;
    }
    addHeader(
        "Inside nodes, ms",
        "For a booking",
        "Mean",
        "Half within",
        "90%",
        "99%",
        "Slowest node's mean");
    waits
        .properties()
        .forEach(
            wait ->
                addRow(
                    "`" + wait.getKey() + "`",
                    formatNumber(wait.getValue().path("count_per_booking").asDouble(), 1),
                    formatNumber(wait.getValue().path("mean_ms").asDouble(), 1),
                    wait.getValue().path("p50_ms").asText(),
                    wait.getValue().path("p90_ms").asText(),
                    wait.getValue().path("p99_ms").asText(),
                    formatNumber(wait.getValue().path("max_node_mean_ms").asDouble(), 1)));
    text.append(
        "\nAdmission: nodes shed %s requests for a booking. Slow nodes: %d.\n"
            .formatted(
                formatNumber(report.at("/node_counters_per_booking/requests_shed").asDouble(), 3),
                table.path("slow_nodes").size()));
  }

  private void addDatagrams() {
    JsonNode datagrams = table.path("datagrams_per_booking");
    if (!datagrams.isObject()) {
      return;
    }
    text.append("\nDatagrams: ").append(describeDatagrams(datagrams)).append(".\n");
    for (String party : List.of("nodes", "clients")) {
      JsonNode types = datagrams.path(party).path("by_type");
      if (!types.isEmpty()) {
        addHeader("Sent by " + party, "Datagrams for a booking");
        types.properties().stream()
            .filter(type -> type.getValue().asDouble() >= MIN_DATAGRAM_COUNT)
            .forEach(
                type ->
                    addRow("`" + type.getKey() + "`", formatNumber(type.getValue().asDouble(), 1)));
      }
    }
  }

  private void addHeader(String... titles) {
    text.append('\n');
    addRow(titles);
    text.append("|---".repeat(titles.length)).append("|\n");
  }

  private void addRow(String... cells) {
    text.append("| ").append(String.join(" | ", cells)).append(" |\n");
  }

  private static JsonNode getCause(JsonNode slowest, DelayCause cause) {
    return slowest.path("causes").path(cause.name().toLowerCase(Locale.ROOT));
  }

  private static int getMainCount(JsonNode slowest, DelayCause cause) {
    return getCause(slowest, cause).path("main_count").asInt();
  }

  private static String describeRoles(JsonNode roles) {
    return Stream.of("node", "client")
        .filter(role -> roles.has(role + "_machines"))
        .map(role -> role + "s " + formatUsage(roles.path(role + "_machines")))
        .collect(Collectors.joining("; "));
  }

  private static String formatUsage(JsonNode usage) {
    return Stream.of("computing", "kernel", "disk", "withheld", "idle")
        .map(state -> formatNumber(usage.path(state).asDouble() * 100, 0))
        .collect(Collectors.joining(" / "));
  }

  private static String formatSeconds(JsonNode millis, int decimalCount) {
    return millis.isNull()
        ? "infinite"
        : formatNumber(millis.asDouble() / 1e3, decimalCount) + " s";
  }

  private static String formatNumber(double value, int decimalCount) {
    return String.format(Locale.ROOT, "%." + decimalCount + "f", value);
  }
}
