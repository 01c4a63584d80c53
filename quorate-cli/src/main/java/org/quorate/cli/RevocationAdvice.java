package org.quorate.cli;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import org.quorate.api.ExportSummary;
import org.quorate.protocol.bulk.ExportOrigin;

/** Tells an operator which revocations a restore may have lost. */
final class RevocationAdvice {
  /** Within this time, a revocation can reach a node before an earlier one does. */
  private static final Duration PROPAGATION_DURATION = Duration.ofSeconds(60);

  private RevocationAdvice() {}

  /** Returns the advice for stores whose latest revocation has that cutoff, or 0 for none. */
  static String formatAdvice(long latestRevocationMillis) {
    Instant start = computeStart(latestRevocationMillis);
    return "A backup lacks later revocations, so their credentials are valid again. If every node was restored from one, import the latest export, and repeat "
        + (latestRevocationMillis == 0 ? "all revocations" : "the revocations since " + start)
        + " that it lacks.";
  }

  /** Returns the advice for a network that is restored from {@code exports}. */
  static String formatExportAdvice(List<ExportSummary> exports) {
    return exports.stream()
        .filter(export -> !ExportOrigin.isFromEarlierRelease(export.network()))
        .map(export -> computeStart(export.timestamp() / 1_000))
        .max(Comparator.naturalOrder())
        .map(
            start ->
                "Before the import, repeat the revocations since "
                    + start
                    + ", which the export may lack.")
        .orElse(
            "Before the import, repeat all revocations: an export of a release before 0.3.0 has none.");
  }

  private static Instant computeStart(long latestMillis) {
    return Instant.ofEpochMilli(latestMillis)
        .minus(PROPAGATION_DURATION)
        .truncatedTo(ChronoUnit.SECONDS);
  }
}
