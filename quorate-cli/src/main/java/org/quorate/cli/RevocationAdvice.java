package org.quorate.cli;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** Tells an operator which revocations a restore may have lost. */
final class RevocationAdvice {
  /** Within this time, a revocation can reach a node before an earlier one does. */
  private static final Duration PROPAGATION_DURATION = Duration.ofSeconds(60);

  private RevocationAdvice() {}

  /** Returns the advice for stores whose latest revocation has that cutoff, or 0 for none. */
  static String formatAdvice(long latestRevocationMillis) {
    Instant start =
        Instant.ofEpochMilli(latestRevocationMillis)
            .minus(PROPAGATION_DURATION)
            .truncatedTo(ChronoUnit.SECONDS);
    return "A backup lacks later revocations, so their credentials are valid again. If every node was restored from one, import the latest export, and repeat "
        + (latestRevocationMillis == 0 ? "all revocations" : "the revocations since " + start)
        + " that it lacks.";
  }
}
