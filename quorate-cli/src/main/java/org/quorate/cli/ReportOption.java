package org.quorate.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import org.quorate.testkit.bench.ReportSummary;
import picocli.CommandLine.Option;

/** The {@code --json} option of the commands that print a benchmark report. */
final class ReportOption {
  @Option(names = "--json", description = "Print the full report as JSON.")
  private boolean json;

  /** Prints {@code report} and returns the exit code: an error if the run or a promise failed. */
  int printReport(JsonNode report, PrintWriter output) {
    output.print(json ? report + System.lineSeparator() : ReportSummary.formatReport(report));
    return report.path("violation_count").asLong() == 0 && report.path("errors").isEmpty()
        ? ExitCodes.SUCCESS
        : ExitCodes.ERROR;
  }

  /** Prints a report that has no summary, one field on each line. */
  void printFields(JsonNode report, PrintWriter output) {
    if (json) {
      output.println(report);
    } else {
      report
          .properties()
          .forEach(field -> output.println(field.getKey() + ": " + field.getValue()));
    }
  }
}
