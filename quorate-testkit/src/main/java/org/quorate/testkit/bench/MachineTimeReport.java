package org.quorate.testkit.bench;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.quorate.testkit.bench.MachineLog.Phase;
import org.quorate.testkit.bench.MachineLog.Sample;

/** The part of the time table about machines: the phases of the setup, and the cores' time. */
final class MachineTimeReport {
  /** One machine between two times. */
  private record Span(MachineLog machine, long startMicros, long endMicros) {
    long computeGrowth(ToLongFunction<Sample> field) {
      return field.applyAsLong(machine.findSample(endMicros))
          - field.applyAsLong(machine.findSample(startMicros));
    }
  }

  private final List<MachineLog> machines;

  MachineTimeReport(List<MachineLog> logs) {
    machines = logs.stream().filter(machine -> !machine.samples().isEmpty()).toList();
  }

  /** Adds {@code machines} and {@code setup_phases}, unless no machine has samples. */
  void addFields(ObjectNode table) {
    if (machines.isEmpty()) {
      return;
    }
    ObjectNode measurement = table.putObject("machines");
    List<Span> measured = listSpans(Phase.MEASUREMENT);
    addRoles(measurement, measured);
    ArrayNode rows = measurement.putArray("shares");
    measured.stream()
        .map(
            span ->
                computeUsage(List.of(span))
                    .put("share", span.machine.shareIndex())
                    .put("has_nodes", span.machine.hasNodes()))
        .sorted(Comparator.comparingDouble(row -> row.path("idle").asDouble()))
        .forEach(rows::add);
    ObjectNode phases = table.putObject("setup_phases");
    for (Phase phase : Phase.values()) {
      List<Span> spans = listSpans(phase);
      if (phase != Phase.MEASUREMENT && !spans.isEmpty()) {
        addPhase(phases.putObject(phase.name().toLowerCase(Locale.ROOT)), spans);
      }
    }
  }

  /** Times run from the first machine's start, and the cores' time until 90% have finished. */
  private void addPhase(ObjectNode row, List<Span> spans) {
    long startMicros = spans.stream().mapToLong(Span::startMicros).min().orElseThrow();
    int rank90 = (spans.size() * 9 - 1) / 10;
    long micros90 = spans.get(rank90).endMicros;
    row.put("p50_ms", (spans.get((spans.size() - 1) / 2).endMicros - startMicros) / 1_000);
    row.put("p90_ms", (micros90 - startMicros) / 1_000);
    row.put("last_ms", (spans.get(spans.size() - 1).endMicros - startMicros) / 1_000);
    addRoles(
        row, machines.stream().map(machine -> new Span(machine, startMicros, micros90)).toList());
    if (spans.size() > 1) {
      List<Span> last = spans.subList(Math.min(rank90 + 1, spans.size() - 1), spans.size());
      ArrayNode shares = row.putArray("last_shares");
      last.forEach(span -> shares.add(span.machine.shareIndex()));
      row.put(
          "last_start_ms",
          (last.stream().mapToLong(Span::startMicros).max().orElseThrow() - startMicros) / 1_000);
      row.set("last_machines", computeUsage(last));
    }
  }

  /** Returns the machines that take part in {@code phase}, in the order in which they end it. */
  private List<Span> listSpans(Phase phase) {
    List<Span> spans = new ArrayList<>();
    for (MachineLog machine : machines) {
      machine.phases().stream()
          .filter(time -> time.phase() == phase && machine.takesPart(phase))
          .forEach(time -> spans.add(new Span(machine, time.startMicros(), time.endMicros())));
    }
    spans.sort(Comparator.comparingLong(Span::endMicros));
    return spans;
  }

  private static void addRoles(ObjectNode target, List<Span> spans) {
    for (boolean hasNodes : List.of(true, false)) {
      List<Span> selected =
          spans.stream().filter(span -> span.machine.hasNodes() == hasNodes).toList();
      if (!selected.isEmpty()) {
        target.set(hasNodes ? "node_machines" : "client_machines", computeUsage(selected));
      }
    }
  }

  private static ObjectNode computeUsage(List<Span> spans) {
    Map<String, Long> ticks = new LinkedHashMap<>();
    ticks.put("computing", sumGrowth(spans, Sample::computing));
    ticks.put("kernel", sumGrowth(spans, Sample::kernel));
    ticks.put("disk", sumGrowth(spans, Sample::disk));
    ticks.put("withheld", sumGrowth(spans, Sample::withheld));
    ticks.put("idle", sumGrowth(spans, Sample::idle));
    long total = ticks.values().stream().mapToLong(Long::longValue).sum();
    ObjectNode usage = JsonNodeFactory.instance.objectNode();
    ticks.forEach((state, count) -> usage.put(state, Report.divide(count, total)));
    return usage.put("udp_drop_count", sumGrowth(spans, Sample::udpDropCount));
  }

  private static long sumGrowth(List<Span> spans, ToLongFunction<Sample> field) {
    return spans.stream().mapToLong(span -> span.computeGrowth(field)).sum();
  }
}
