package org.quorate.cli;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.quorate.client.RecordClient;
import picocli.CommandLine.Option;

/** The option that makes a command's snapshots stale. */
final class StalenessOption {
  @Option(
      names = "--max-staleness",
      paramLabel = "DURATION",
      description = "Permit a result that lacks commits of this age, and delay no writer.")
  private @Nullable Duration maxStaleness;

  RecordClient applyStaleness(RecordClient client) {
    return maxStaleness == null ? client : client.withMaxStaleness(maxStaleness);
  }
}
