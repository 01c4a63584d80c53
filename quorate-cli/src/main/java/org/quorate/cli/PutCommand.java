package org.quorate.cli;

import org.quorate.api.TransactionRequest;
import org.quorate.client.Submission;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "put",
    description = "Set one record.",
    footer = {
      "%nExamples:",
      "  quorate put --invite network/invite calendar/drill booked",
      "  quorate put -- calendar/drill --starts-with-a-dash"
    })
final class PutCommand extends CommitCommand {
  @Parameters(index = "0", paramLabel = "KEY", description = "Up to 512 bytes of UTF-8.")
  private String key;

  @Parameters(index = "1", paramLabel = "VALUE", description = "Text. Use txn for binary values.")
  private String value;

  @Override
  Submission createSubmission() {
    return new Submission.Request(TransactionRequest.newBuilder().put(key, value).build());
  }
}
