package org.quorate.cli;

import java.io.FileInputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import org.quorate.client.Submission;
import org.quorate.gateway.json.JsonForms;
import org.quorate.procedure.ProcedureRegistry;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "procedure",
    description = "Publish the transactions that members may call.",
    subcommands = {
      ProcedureCommand.Publication.class,
      ProcedureCommand.Listing.class,
      ProcedureCommand.Display.class,
      ProcedureCommand.Removal.class
    },
    footer = {
      "%nEach of these needs a full invite. docs/procedures.md describes the file.",
      "%nExample:",
      "  quorate procedure publish --invite network/invite book.json"
    })
final class ProcedureCommand {
  @Command(
      name = "publish",
      description = "Check and store a procedure. A replacement holds within 60 s.",
      footer = {"%nExample:", "  quorate procedure publish --invite network/invite book.json"})
  static final class Publication extends CommitCommand {
    @Parameters(
        paramLabel = "FILE",
        description = "The procedure in JSON, or - for standard input.")
    private String fileName;

    @Override
    Submission createSubmission() throws IOException {
      try (InputStream input = fileName.equals("-") ? System.in : new FileInputStream(fileName)) {
        return new Submission.Request(
            ProcedureRegistry.createPublication(
                input.readNBytes(ProcedureRegistry.MAX_SOURCE_BYTES + 1)));
      } catch (FileNotFoundException exception) {
        throw new IllegalArgumentException(
            "cannot read procedure file " + exception.getMessage(), exception);
      }
    }
  }

  @Command(
      name = "list",
      description = "Print the names of the published procedures.",
      footer = {"%nExample:", "  quorate procedure list --invite network/invite"})
  static final class Listing extends RecordCommand {
    @Override
    public Integer call() throws IOException {
      return runWithRecordClient(
          client -> {
            List<String> names = new ProcedureRegistry(client).listNames();
            if (printsJson() || !names.isEmpty()) {
              printResult(
                  () -> JsonForms.formatFields(Map.of("procedures", names)),
                  () -> String.join("\n", names));
            }
            return ExitCodes.SUCCESS;
          });
    }
  }

  @Command(
      name = "show",
      description = "Print a procedure as it was published.",
      footer = {"%nExample:", "  quorate procedure show --invite network/invite book"})
  static final class Display extends RecordCommand {
    @Parameters(paramLabel = "NAME", description = "The procedure.")
    private String name;

    @Override
    public Integer call() throws IOException {
      return runWithRecordClient(
          client -> {
            String source =
                new ProcedureRegistry(client)
                    .findSource(name)
                    .orElseThrow(
                        () ->
                            new IllegalArgumentException(
                                "procedure \"" + name + "\" is not published"));
            printResult(
                () -> JsonForms.formatFields(Map.of("source", source)), source::stripTrailing);
            return ExitCodes.SUCCESS;
          });
    }
  }

  @Command(
      name = "remove",
      description = "Delete a procedure, if it exists. Calls end within 60 s.",
      footer = {"%nExample:", "  quorate procedure remove --invite network/invite book"})
  static final class Removal extends CommitCommand {
    @Parameters(paramLabel = "NAME", description = "The procedure.")
    private String name;

    @Override
    Submission createSubmission() {
      return new Submission.Request(ProcedureRegistry.createRemoval(name));
    }
  }
}
