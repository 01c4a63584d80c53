package org.quorate.testkit.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.quorate.testkit.history.ClientRange;
import org.quorate.testkit.history.Operation;
import org.quorate.testkit.profile.Profiles;
import org.quorate.testkit.workload.LatencyHistogram;
import org.quorate.testkit.workload.Measurements;
import org.quorate.testkit.workload.Share;

class MachineFaultTest {
  @Test
  void findsOnlyShardsThatLoseTheirQuorumDuringTheFault() {
    List<ShareLog> logs =
        List.of(
            createLog(
                0, createConfiguration(4, 1, 3, 0, 200), createConfiguration(5, 1, 4, 0, 200)),
            createLog(
                1,
                createConfiguration(4, 1, 2, 0, 200),
                createConfiguration(5, 1, 2, 0, 200),
                createConfiguration(6, 1, 4, 0, 70),
                createConfiguration(7, 1, 2, 0, 100)),
            createLog(
                2,
                createConfiguration(4, 1, 2, 0, 200),
                createConfiguration(5, 1, 1, 0, 200),
                createConfiguration(7, 2, 2, 100, 200)));

    assertThat(MachineFault.parse("partition:1,2:100:160.5").computeOutage(logs))
        .isEqualTo(
            new Operation.PartialOutage(
                100_000_000,
                160_500_000,
                List.of(4L),
                List.of(new ClientRange(1, 1), new ClientRange(2, 2))));
  }

  @Test
  void rejectsAMalformedFaultAndAnUnknownShare() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> MachineFault.parse("1:100:160"))
        .withMessageContaining("NAME:SHARE");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> MachineFault.parse("partition:1:160:100"))
        .withMessageContaining("ends before it starts");
    assertThatIllegalArgumentException()
        .isThrownBy(
            () -> MachineFault.parse("partition:1:100:160").computeOutage(List.of(createLog(0))))
        .withMessageContaining("shares [1]");
  }

  @Test
  void reportsEachMinuteAndTheBookingsOutsideFaults() {
    Measurements measurements = new Measurements();
    for (int second = 0; second < 120; second++) {
      measurements
          .getTimelineHistogram(second)
          .addLatency(second >= 70 && second < 85 ? LatencyHistogram.INFINITE : 1_000 + second);
    }
    List<ShareLog.Sample> samples =
        List.of(
            new ShareLog.Sample(0, 2, 0, 0, 1_000, 0),
            new ShareLog.Sample(60, 2, 6 << 20, 4 << 20, 7_000, 60),
            new ShareLog.Sample(120, 2, 8 << 20, 5 << 20, 25_000, 120));
    var settings =
        new BenchmarkSettings(
            "standard", Profiles.loadProfile("standard"), false, 1, "test", 0, 120_000);
    var result =
        new ShareResult(
            settings,
            Share.ALL,
            measurements,
            List.of(),
            List.of(),
            List.of(new ShareLog(0, 0, List.of(), samples, List.of())),
            List.of(),
            List.of());

    JsonNode report =
        Report.createReport(
            result, null, List.of(MachineFault.parse("partition:0:70:80")), List.of());

    assertThat(report.at("/outside_faults/result_count").asInt()).isEqualTo(60);
    assertThat(report.at("/outside_faults/committed_fraction").asDouble()).isEqualTo(1);
    assertThat(report.at("/minutes/0/booking_p50_ms").asInt()).isEqualTo(1_029);
    assertThat(report.at("/minutes/0/disk_bytes_per_decision_record").asDouble()).isEqualTo(100);
    assertThat(report.at("/minutes/1/committed_fraction").asDouble()).isEqualTo(0.75);
    assertThat(report.at("/minutes/1/node_rss_mean_mib").asDouble()).isEqualTo(4);
    assertThat(report.at("/minutes/1/node_rss_max_mib").asDouble()).isEqualTo(5);
    assertThat(report.at("/minutes/1/disk_bytes_per_decision_record").asDouble()).isEqualTo(200);
  }

  private static ShareLog createLog(int shareIndex, ShareLog.Configuration... configurations) {
    return new ShareLog(
        shareIndex,
        0,
        List.of(new ClientRange(shareIndex, shareIndex)),
        List.of(),
        List.of(configurations));
  }

  private static ShareLog.Configuration createConfiguration(
      long shard, long epoch, int localOwnerCount, int firstSecond, int lastSecond) {
    return new ShareLog.Configuration(
        shard, epoch, 7, localOwnerCount, firstSecond * 1_000_000L, lastSecond * 1_000_000L);
  }
}
