package org.quorate.testkit.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.quorate.testkit.history.Operation.Booking;
import org.quorate.testkit.profile.NetworkProfile;
import org.quorate.testkit.workload.LatencyHistogram;

/** The part of the time table about single bookings: their phases, and the slowest 1%. */
final class BookingTimeReport {
  /** The causes of all bookings are estimated from about this many. */
  private static final int MAX_SAMPLE_COUNT = 20_000;

  private final BenchmarkSettings settings;
  private final List<Booking> bookings;

  /** The measured bookings whose coordinator stayed, by latency. Failures come last. */
  private final List<Booking> measured;

  private final List<Booking> slowest;

  BookingTimeReport(BenchmarkSettings settings, List<Booking> bookings) {
    this.settings = settings;
    this.bookings = bookings;
    measured =
        bookings.stream()
            .filter(booking -> booking.measured() && booking.end() != Booking.End.VANISHED)
            .sorted(
                Comparator.comparing(Booking::end)
                    .thenComparingInt(booking -> booking.durations().totalMs()))
            .toList();
    slowest = measured.subList((int) (measured.size() * 99L / 100), measured.size());
  }

  /** Adds {@code booking_phases} and {@code slowest}, unless no booking was measured. */
  void addFields(ObjectNode table, Set<String> slowNodes) {
    if (measured.isEmpty()) {
      return;
    }
    LatencyLimit limit = LatencyLimit.sampleLimit(settings);
    ObjectNode phases = table.putObject("booking_phases");
    addLimit(addPhase(phases, "booking", BookingTimeReport::getLatency), limit.booking());
    addLimit(addPhase(phases, "read", booking -> booking.durations().readEndMs()), limit.read());
    addLimit(addPhase(phases, "commit", BookingTimeReport::findCommitMillis), limit.commit());
    addPhase(phases, "start_lag", booking -> booking.durations().startLagMs());
    addPhase(phases, "routes", booking -> booking.durations().routeMs());
    addPhase(phases, "admission", booking -> booking.durations().admissionMs());
    addCauses(table.putObject("slowest"), slowNodes);
  }

  private ObjectNode addPhase(
      ObjectNode phases, String name, Function<Booking, @Nullable Integer> duration) {
    LatencyHistogram all = createHistogram(measured, duration);
    return phases
        .putObject(name)
        .put("p50_ms", all.computeQuantile(0.5))
        .put("p90_ms", all.computeQuantile(0.9))
        .put("p99_ms", all.computeQuantile(0.99))
        .put("slowest_p50_ms", createHistogram(slowest, duration).computeQuantile(0.5));
  }

  private static void addLimit(ObjectNode phase, LatencyHistogram limit) {
    phase.put("limit_p50_ms", limit.computeQuantile(0.5));
    phase.put("limit_p99_ms", limit.computeQuantile(0.99));
  }

  private void addCauses(ObjectNode target, Set<String> slowNodes) {
    NetworkProfile network = settings.profile().network();
    DelayAttribution attribution =
        new DelayAttribution(
            bookings,
            measured.get(measured.size() / 2).durations().totalMs(),
            network.maxDelayMs() + network.jitterMs(),
            slowNodes);
    Multiset<DelayCause> mainCauses = EnumMultiset.create(DelayCause.class);
    Multiset<DelayCause> slowestCauses = EnumMultiset.create(DelayCause.class);
    for (Booking booking : slowest) {
      Set<DelayCause> causes = attribution.findCauses(booking);
      mainCauses.add(causes.iterator().next());
      slowestCauses.addAll(causes);
    }
    Multiset<DelayCause> sampledCauses = EnumMultiset.create(DelayCause.class);
    int stride = measured.size() / MAX_SAMPLE_COUNT + 1;
    int sampleCount = 0;
    for (int index = stride / 2; index < measured.size(); index += stride, sampleCount++) {
      sampledCauses.addAll(attribution.findCauses(measured.get(index)));
    }
    target.put("count", slowest.size());
    target.put(
        "failed_count",
        slowest.stream().filter(booking -> booking.end() == Booking.End.FAILED).count());
    ObjectNode causes = target.putObject("causes");
    for (DelayCause cause : DelayCause.values()) {
      causes
          .putObject(cause.name().toLowerCase(Locale.ROOT))
          .put("main_count", mainCauses.count(cause))
          .put("slowest_fraction", Report.divide((long) slowestCauses.count(cause), slowest.size()))
          .put("all_fraction", Report.divide((long) sampledCauses.count(cause), sampleCount));
    }
  }

  private static LatencyHistogram createHistogram(
      List<Booking> included, Function<Booking, @Nullable Integer> duration) {
    LatencyHistogram histogram = new LatencyHistogram();
    included.stream().map(duration).filter(Objects::nonNull).forEach(histogram::addLatency);
    return histogram;
  }

  private static int getLatency(Booking booking) {
    return booking.end() == Booking.End.ANSWERED
        ? booking.durations().totalMs()
        : LatencyHistogram.INFINITE;
  }

  private static @Nullable Integer findCommitMillis(Booking booking) {
    Booking.Durations durations = booking.durations();
    return booking.end() == Booking.End.ANSWERED
        ? durations.totalMs() - Objects.requireNonNullElse(durations.readEndMs(), 0)
        : null;
  }
}
