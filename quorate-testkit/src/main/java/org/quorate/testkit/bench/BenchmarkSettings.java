package org.quorate.testkit.bench;

import static com.google.common.base.Preconditions.checkArgument;

import org.quorate.testkit.profile.LinkSampler;
import org.quorate.testkit.profile.Profile;

/**
 * The parameters that all shares of a run have in common.
 *
 * @param profile the profile after scaling
 * @param runId names the run's keys, so that runs on one network do not meet
 * @param warmUpMillis the unmeasured load before the measurement
 */
public record BenchmarkSettings(
    String profileName,
    Profile profile,
    boolean guarded,
    long seed,
    String runId,
    long warmUpMillis,
    long durationMillis) {
  private static final long MAX_MILLIS = 86_400_000;

  /** Validates the fields. */
  public BenchmarkSettings {
    checkArgument(
        runId.matches("[\\w.-]{1,40}"),
        "run ID must be 1 to 40 letters, digits, dots, dashes or underscores, got \"%s\"",
        runId);
    checkArgument(
        durationMillis >= 1_000 && durationMillis <= MAX_MILLIS,
        "duration must be between 1 s and 1 day, got %s ms",
        durationMillis);
    checkArgument(
        warmUpMillis >= 0 && warmUpMillis <= MAX_MILLIS,
        "warm-up must be between 0 and 1 day, got %s ms",
        warmUpMillis);
  }

  /** Returns the delay and loss model of the run. */
  public LinkSampler createLinkSampler() {
    return new LinkSampler(profile.network(), seed);
  }

  /** Returns a copy with {@code nodeCount} nodes and the same workload. */
  public BenchmarkSettings withNodeCount(int nodeCount) {
    return new BenchmarkSettings(
        profileName,
        profile.withNodeCount(nodeCount),
        guarded,
        seed,
        runId,
        warmUpMillis,
        durationMillis);
  }
}
