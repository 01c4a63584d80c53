package org.quorate.cli;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.quorate.testkit.bench.BenchmarkSettings;
import org.quorate.testkit.profile.Profile;
import org.quorate.testkit.profile.Profiles;
import picocli.CommandLine.Option;

/** The options that {@code bench} and {@code simulate --profile} share. */
final class WorkloadOptions {
  private static final Duration DEFAULT_WARM_UP = Duration.ofSeconds(15);

  @Option(
      names = "--scale",
      paramLabel = "F",
      description = "Multiplies nodes, records, clients and the booking rate. Default: 1.")
  private double scale = 1;

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      description = "Length of the measurement. Default: 60s.")
  private Duration duration = Duration.ofSeconds(60);

  @Option(
      names = "--warm-up",
      paramLabel = "DURATION",
      description = "Unmeasured load before the measurement. Default: 15s.")
  private Duration warmUp = DEFAULT_WARM_UP;

  @Option(
      names = "--guarded",
      description = "Book with guarded updates in place of reads and writes.")
  private boolean guarded;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Open-loop bookings per second of all shares together; not scaled.")
  private @Nullable Double rate;

  @Option(
      names = "--concurrency",
      paramLabel = "N",
      description = "Run a closed loop with this many bookings in flight.")
  private @Nullable Integer concurrency;

  @Option(
      names = "--history",
      paramLabel = "FILE",
      description = "Write the clients' history to this file.")
  private @Nullable Path historyFile;

  /** Returns the settings of a run of the profile {@code nameOrFile}. */
  BenchmarkSettings createSettings(String nameOrFile, long seed, String runId) {
    checkArgument(rate == null || concurrency == null, "pass --rate or --concurrency, not both");
    Profile profile = Profiles.loadProfile(nameOrFile).applyScale(scale);
    if (rate != null) {
      profile = profile.withRate(rate, 0);
    } else if (concurrency != null) {
      profile = profile.withRate(profile.load().bookingsPerSecond(), concurrency);
    }
    return new BenchmarkSettings(
        nameOrFile, profile, guarded, seed, runId, warmUp.toMillis(), duration.toMillis());
  }

  @Nullable Path getHistoryFile() {
    return historyFile;
  }
}
