package org.quorate.cli;

import java.io.FileInputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import org.quorate.api.TransactionRequest;
import org.quorate.client.Submission;
import org.quorate.gateway.json.TransactionParser;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "txn",
    description = "Commit one JSON transaction: all of its writes or none.",
    footer = {
      "%nInput, in which every field is optional:",
      "  {\"expect\": {\"calendar/drill\": 3},",
      "   \"put\": {\"calendar/drill\": \"booked\", \"photo/drill\": {\"value_base64\": \"/9j/\"}},",
      "   \"delete\": [\"hold/7\"],",
      "   \"add\": {\"deposit/ada\": {\"delta\": -20, \"min\": 0, \"max\": 500}},",
      "   \"append\": {\"log/drill\": \"booked by ada\\n\"}}",
      "%nExample:",
      "  id=$(quorate new-id)",
      "  quorate txn --id \"$id\" booking.json"
    })
final class TxnCommand extends CommitCommand {
  @Parameters(
      paramLabel = "FILE",
      arity = "0..1",
      defaultValue = "-",
      description = "The transaction. Default: standard input.")
  private String fileName;

  @Override
  Submission createSubmission() throws IOException {
    return new Submission.Request(readRequest());
  }

  private TransactionRequest readRequest() throws IOException {
    if (fileName.equals("-")) {
      return TransactionParser.parseTransaction(System.in);
    }
    try (InputStream input = new FileInputStream(fileName)) {
      return TransactionParser.parseTransaction(input);
    } catch (FileNotFoundException exception) {
      throw new IllegalArgumentException(
          "cannot read transaction file " + exception.getMessage(), exception);
    }
  }
}
