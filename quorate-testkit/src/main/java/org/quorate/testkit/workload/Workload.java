package org.quorate.testkit.workload;

import org.quorate.testkit.history.HistoryRecorder;
import org.quorate.testkit.profile.LinkSampler;
import org.quorate.testkit.profile.Profile;

/** What every part of one run shares. */
public record Workload(
    Profile profile,
    Dataset dataset,
    HistoryRecorder recorder,
    LinkSampler links,
    OutageLog outages,
    CommitTimes commitTimes) {
  /** The timeout of one booking or snapshot, which is the client's default. */
  public static final long TIMEOUT_MILLIS = 20_000;

  /** How often a step outside the measurement may time out before the run fails. */
  static final int MAX_ATTEMPT_COUNT = 5;

  /** Creates a workload without outages or commits. All shares pass the same {@code seed}. */
  public Workload(Profile profile, Dataset dataset, HistoryRecorder recorder, long seed) {
    this(
        profile,
        dataset,
        recorder,
        new LinkSampler(profile.network(), seed),
        new OutageLog(seed),
        new CommitTimes());
  }

  /** Returns the time on the history's clock. */
  long getMicros() {
    return recorder.getMicros();
  }

  /** Returns the time since {@code startMicros}, to the nearest millisecond. */
  int getElapsedMillis(long startMicros) {
    return (int) ((getMicros() - startMicros + 500) / 1_000);
  }

  /** Returns the time until {@code endMicros}, rounded up and not negative. */
  long getRemainingMillis(long endMicros) {
    return Math.max(0, (endMicros - getMicros() + 999) / 1_000);
  }
}
