package org.quorate.cli;

import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionIdReusedException;
import org.quorate.api.TransactionResult;
import org.quorate.client.ClientOptions;
import org.quorate.client.RecordClient;
import org.quorate.client.Submission;
import org.quorate.client.TransactionTimings;
import org.quorate.gateway.json.JsonForms;
import org.quorate.gateway.json.TimingForms;
import picocli.CommandLine.Option;

/** A command that commits one transaction and reports its result. */
abstract class CommitCommand extends RecordCommand {
  @Option(
      names = "--id",
      paramLabel = "ID",
      description = "Transaction ID from new-id. A retry with the same ID never applies twice.")
  private @Nullable TransactionId givenId;

  @Option(names = "--timings", description = "Also print where the call has spent its time.")
  private boolean printsTimings;

  private long idCreationMillis;
  private @Nullable TransactionTimings timings;

  /** Returns the transaction. Runs before any network traffic, so bad input takes no lock. */
  abstract Submission createSubmission() throws IOException;

  @Override
  public final Integer call() throws IOException {
    Submission request = createSubmission();
    return runWithRecordClient(client -> commitRequest(client, request));
  }

  @Override
  final ClientOptions createOptions() {
    return super.createOptions()
        .withTimingListener(
            printsTimings ? measured -> timings = measured.addRouteMillis(idCreationMillis) : null);
  }

  private int commitRequest(RecordClient client, Submission request) {
    Stopwatch stopwatch = Stopwatch.createStarted();
    TransactionId id =
        givenId != null ? givenId : client.createTransactionId(request.listWrittenKeys());
    idCreationMillis = stopwatch.elapsed(TimeUnit.MILLISECONDS);
    TransactionResult result;
    try (ShutdownHook unused = new ShutdownHook(() -> reportUnknownOutcome(id))) {
      result = request.commitWith(client.withTimeout(getRemainingTimeout()), id);
      printResult(
          () -> JsonForms.formatResult(result, timings),
          () ->
              TextForms.formatResult(result)
                  + (timings == null ? "" : "\n" + TimingForms.formatText(timings)));
    } catch (TransactionIdReusedException exception) {
      printResult(
          () -> JsonForms.formatError("id_reused", String.valueOf(exception.getMessage())),
          () -> "id_reused " + id);
      throw exception;
    }
    if (isOutputClosed()) {
      printError(TextForms.formatResult(result));
    }
    if (result instanceof TransactionResult.Committed) {
      return ExitCodes.SUCCESS;
    }
    if (result instanceof TransactionResult.Unknown) {
      reportUnknownOutcome(id);
    } else if (result instanceof TransactionResult.Expired) {
      printError(
          "the ID is older than the retention period, or its receipt identifies no request, or"
              + " this network has imported an export and"
              + " the ID was not created with its invite since; an earlier call may have committed,"
              + " so read the records, and get a valid ID from 'quorate new-id --invite FILE'");
    }
    return result instanceof TransactionResult.Refused ? ExitCodes.REFUSED : ExitCodes.UNKNOWN;
  }

  private void reportUnknownOutcome(TransactionId id) {
    printError(
        "the transaction may still commit: run 'quorate outcome %s', or retry with --id %s"
            .formatted(id, id));
  }
}
