package org.quorate.cli;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.quorate.api.VersionedValue;
import org.quorate.api.WatchState;
import org.quorate.client.RecordClient;
import org.quorate.client.Watch;
import org.quorate.gateway.json.JsonForms;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "watch",
    description = "Print a snapshot of some records now and after each change.",
    footer = {
      "%nRuns until SIGINT or SIGTERM, or until the output is closed. A snapshot has the format",
      "of get, and as text it ends with an empty line. --timeout limits the wait for the first.",
      "%nExample:",
      "  quorate watch --invite network/invite --json calendar/drill deposit/ada"
    })
final class WatchCommand extends RecordCommand {
  /** After a signal, a snapshot that the reader does not take in this time is cut off. */
  private static final Duration OUTPUT_TIMEOUT = Duration.ofSeconds(5);

  @Parameters(paramLabel = "KEY", arity = "1..*", description = "Up to 64 keys.")
  private List<String> keys;

  @Option(names = "--count", paramLabel = "N", description = "Exit after N snapshots.")
  private long maxSnapshotCount = Long.MAX_VALUE;

  @Mixin private StalenessOption staleness;

  private final CompletableFuture<String> stopReason = new CompletableFuture<>();
  private long snapshotCount;
  private boolean hasReportedProblem;

  @Override
  public Integer call() throws IOException {
    checkArgument(maxSnapshotCount > 0, "--count must be positive, got %s", maxSnapshotCount);
    return runWithRecordClient(
        client -> {
          RecordClient reader = staleness.applyStaleness(client);
          // A watch retries forever, which would hide a wrong invite.
          reader.getSnapshot(keys);
          var unused = StopSignal.installHandlers(OUTPUT_TIMEOUT).thenAccept(stopReason::complete);
          Watch watch = reader.watch(keys, this::printSnapshot);
          watch.setStateListener(this::reportState);
          watch.addFailureListener(stopReason::completeExceptionally);
          stopReason.join();
          watch.close();
          return ExitCodes.SUCCESS;
        });
  }

  private void reportState(WatchState state) {
    if (state == WatchState.DISCONNECTED) {
      printError("disconnected: the last snapshot may be stale");
    } else if (state == WatchState.POLLING) {
      printError("polling: the owners have too many watchers, so changes arrive late");
    } else if (hasReportedProblem) {
      printError("connected");
    }
    hasReportedProblem = state == WatchState.DISCONNECTED || state == WatchState.POLLING;
  }

  private void printSnapshot(Map<String, VersionedValue> records) {
    if (stopReason.isDone()) {
      return;
    }
    printResult(
        () -> JsonForms.formatRecords(records), () -> TextForms.formatRecords(records) + "\n");
    if (++snapshotCount == maxSnapshotCount || isOutputClosed()) {
      stopReason.complete("end of output");
    }
  }
}
