package org.quorate.cli;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.quorate.api.ProcedureCall;
import org.quorate.client.Submission;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "call",
    description = "Run a published procedure as one transaction.",
    footer = {
      "%nExample:",
      "  quorate call --invite ada.invite book --argument item=drill --argument day=2027-03-01"
    })
final class CallCommand extends CommitCommand {
  @Parameters(paramLabel = "NAME", description = "The procedure.")
  private String name;

  @Option(
      names = "--argument",
      paramLabel = "NAME=VALUE",
      description = "A string, a decimal integer, true or false. One for each parameter.")
  private List<String> assignments = new ArrayList<>();

  @Override
  Submission createSubmission() {
    Map<String, String> arguments = new HashMap<>();
    for (String assignment : assignments) {
      String[] parts = assignment.split("=", 2);
      checkArgument(parts.length == 2, "--argument must be NAME=VALUE, got \"%s\"", assignment);
      checkArgument(
          arguments.put(parts[0], parts[1]) == null, "argument \"%s\" is given twice", parts[0]);
    }
    return new Submission.Procedure(new ProcedureCall(name, arguments));
  }
}
