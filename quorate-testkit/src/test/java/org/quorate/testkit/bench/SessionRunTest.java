package org.quorate.testkit.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.testkit.profile.Profile;
import org.quorate.testkit.profile.Profiles;
import org.quorate.testkit.profile.SessionProfile;

@Tag("slow")
class SessionRunTest {
  @Test
  void keepsQuorumsAndCommitsThroughAnHourOfSessions() {
    SessionRun run = createRun(Profiles.loadProfile("day"));

    JsonNode report = run.runSessions();

    assertThat(run.hasLostQuorum()).isFalse();
    assertThat(report.get("owner_failure_count").asInt()).isPositive();
    assertThat(report.get("committed_count").asInt())
        .isPositive()
        .isEqualTo(report.get("booking_count").asInt());
  }

  @Test
  void reportsLostQuorumWhenSessionsAreShorterThanRepair(@TempDir Path directory)
      throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("short.toml"),
            "base = \"day\"\n[churn.sessions]\nmedian_seconds = 60\n");
    SessionRun run = createRun(Profiles.loadProfile(file.toString()));

    assertThat(run.runSessions().get("lost_quorum_count").asInt()).isPositive();
  }

  @Test
  void drawsSessionsWithStatedMedianAndShortFraction() {
    SessionProfile sessions = Profiles.loadProfile("day").churn().sessions();
    Random random = new Random(1);

    long[] lengths =
        LongStream.generate(() -> sessions.drawSessionMillis(random))
            .limit(100_000)
            .sorted()
            .toArray();

    assertThat(lengths[19_500]).isLessThan(60_000);
    assertThat(lengths[20_500]).isGreaterThan(60_000);
    assertThat(lengths[50_000]).isBetween(10_600_000L, 11_000_000L);
  }

  private static SessionRun createRun(Profile profile) {
    return new SessionRun(
        new BenchmarkSettings("day", profile.applyScale(0.02), false, 1, "0", 0, 3_600_000));
  }
}
