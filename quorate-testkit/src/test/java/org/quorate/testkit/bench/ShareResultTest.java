package org.quorate.testkit.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.testkit.history.ClientRange;
import org.quorate.testkit.profile.Profiles;
import org.quorate.testkit.workload.LatencyHistogram;
import org.quorate.testkit.workload.Measurements;
import org.quorate.testkit.workload.Share;
import org.quorate.transport.TransportCounters;

class ShareResultTest {
  @Test
  void mergesCountsAndLatenciesReadFromFiles(@TempDir Path directory) throws IOException {
    List<ShareResult> results = new ArrayList<>();
    for (int index = 0; index < 2; index++) {
      Path file = directory.resolve(index + ".json");
      ShareResult result = createResult(index, 1);
      result.measurements().addCount("booking.started", 30);
      result
          .measurements()
          .getHistogram("booking.latency")
          .addLatency(index == 0 ? 900 : LatencyHistogram.INFINITE);
      result.writeFile(file);
      results.add(ShareResult.readFile(file));
    }

    JsonNode report = Report.createReport(ShareResult.mergeShares(results), null);

    assertThat(report.path("offered_per_second").asDouble()).isEqualTo(6);
    assertThat(report.path("committed_fraction").asDouble()).isEqualTo(0.5);
    assertThat(report.path("booking_p50_ms").asInt()).isEqualTo(900);
    assertThat(report.path("booking_p99_ms").isNull()).isTrue();
    assertThat(report.path("violation_count").isNull()).isTrue();
  }

  @Test
  void reportsRatesAndCostsAsUnknownUntilTheClientsHaveFinished() {
    JsonNode running = createReportAt(0);
    JsonNode finished = createReportAt(10);

    assertThat(
            List.of(
                "offered_per_second",
                "committed_per_second",
                "node_cpu_fraction",
                "phone_bytes_per_booking",
                "client_counters_per_booking"))
        .allMatch(field -> running.get(field).isNull())
        .noneMatch(field -> finished.get(field).isNull());
    assertThat(ReportSummary.formatReport(running)).contains("30 so far").doesNotContain("Traffic");
    assertThat(finished.path("node_cpu_fraction").asDouble()).isEqualTo(0.05);
  }

  /** The share with clients has reached {@code second}; the other one stopped at second 0. */
  private static JsonNode createReportAt(int second) {
    ShareResult result = createResult(0, 1);
    Measurements measurements = result.measurements();
    measurements.addCount("nodes", 2);
    measurements.addCount("node_cpu_millis", 1_000);
    measurements.addCount("booking.started", 30);
    measurements.addCount("booking.result.committed", 30);
    measurements.addCount("client." + TransportCounters.BYTES_SENT, second == 0 ? -900 : 900);
    List<ShareLog> logs =
        List.of(
            createLog(0, List.of(result.share().computeClientRange()), second),
            createLog(1, List.of(), 0));
    return Report.createReport(
        new ShareResult(
            result.settings(),
            Share.ALL,
            measurements,
            List.of(),
            List.of(),
            logs,
            List.of(),
            List.of()),
        null);
  }

  private static ShareLog createLog(int shareIndex, List<ClientRange> clients, int second) {
    return new ShareLog(
        shareIndex, 0, clients, List.of(new ShareLog.Sample(second, 1, 0, 0, 0, 0)), List.of());
  }

  @Test
  void rejectsARepeatedShareAndAShareOfAnotherRun() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ShareResult.mergeShares(List.of(createResult(0, 1), createResult(0, 1))))
        .withMessageContaining("[0/2, 0/2]");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ShareResult.mergeShares(List.of(createResult(0, 1), createResult(1, 2))))
        .withMessageContaining("different settings");
  }

  private static ShareResult createResult(int shareIndex, long seed) {
    var settings =
        new BenchmarkSettings(
            "harsh", Profiles.loadProfile("harsh"), false, seed, "test", 0, 10_000);
    return new ShareResult(
        settings,
        new Share(shareIndex, 2),
        new Measurements(),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of());
  }
}
