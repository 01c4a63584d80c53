package org.quorate.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.FileWriter;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.quorate.testkit.bench.ReportSummary;
import org.quorate.testkit.bench.TimeTable;
import picocli.CommandLine.Option;

/** The output options of the commands that print a benchmark report. */
final class ReportOption {
  @Option(names = "--json", description = "Print the full report as JSON.")
  private boolean json;

  @Option(
      names = "--time-table",
      paramLabel = "FILE",
      description = "Write where the time went to this file, as Markdown.")
  private @Nullable Path timeTableFile;

  /** Prints {@code report} and returns the exit code: an error if the run or a promise failed. */
  int printReport(JsonNode report, PrintWriter output) throws IOException {
    output.print(json ? report + System.lineSeparator() : ReportSummary.formatReport(report));
    if (timeTableFile != null) {
      output.flush();
      try (Writer writer = new FileWriter(timeTableFile.toFile(), StandardCharsets.UTF_8)) {
        writer.write(TimeTable.formatMarkdown(report));
      }
    }
    return report.path("violation_count").asLong() == 0 && report.path("errors").isEmpty()
        ? ExitCodes.SUCCESS
        : ExitCodes.ERROR;
  }

  boolean hasTimeTable() {
    return timeTableFile != null;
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
