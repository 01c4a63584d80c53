package org.quorate.cli;

import java.io.IOException;
import org.quorate.api.Outcome;
import org.quorate.api.TransactionId;
import org.quorate.gateway.json.JsonForms;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "outcome",
    description = "Resolve a transaction ID to its final outcome.",
    footer = {
      "%nAn ID that has not committed is aborted by this command, so that it never can commit.",
      "%nExample:",
      "  quorate outcome --invite network/invite \"$id\""
    })
final class OutcomeCommand extends RecordCommand {
  @Parameters(paramLabel = "ID", description = "The transaction ID.")
  private TransactionId id;

  @Override
  public Integer call() throws IOException {
    return runWithRecordClient(
        client -> {
          Outcome outcome = client.resolveOutcome(id);
          printResult(
              () -> JsonForms.formatOutcome(id, outcome),
              () -> JsonForms.getName(outcome) + " " + id);
          return switch (outcome) {
            case COMMITTED -> ExitCodes.SUCCESS;
            case ABORTED -> ExitCodes.REFUSED;
            case UNKNOWN, EXPIRED -> ExitCodes.UNKNOWN;
          };
        });
  }
}
