package org.quorate.cli;

import org.quorate.api.TransactionRequest;
import org.quorate.client.Submission;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "delete",
    description = "Delete one record.",
    footer = {"%nExample:", "  quorate delete --invite network/invite hold/7"})
final class DeleteCommand extends CommitCommand {
  @Parameters(paramLabel = "KEY", description = "The record. Its version keeps increasing.")
  private String key;

  @Override
  Submission createSubmission() {
    return new Submission.Request(TransactionRequest.newBuilder().delete(key).build());
  }
}
