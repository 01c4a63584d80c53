package org.quorate.cli;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.quorate.testkit.bench.HistoryAnalysis;
import org.quorate.testkit.bench.MachineFault;
import org.quorate.testkit.bench.Report;
import org.quorate.testkit.bench.ShareResult;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Combines the shares of a benchmark that ran on several machines. */
@Command(
    name = "bench-merge",
    description = "Merge the results of all shares of a benchmark and check their histories.",
    footer = {
      "%nExample:",
      "  quorate bench-merge --result result-*.json --history history-*.jsonl --json"
    })
final class BenchMergeCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(
      names = "--result",
      required = true,
      arity = "1..*",
      paramLabel = "FILE",
      description = "The result file of every share.")
  private List<Path> resultFiles;

  @Option(
      names = "--history",
      arity = "1..*",
      paramLabel = "FILE",
      description = "The history of every share. Without them, no promise is checked.")
  private List<Path> historyFiles = new ArrayList<>();

  @Option(
      names = "--clock-tolerance",
      paramLabel = "DURATION",
      description = "The largest difference between the machines' clocks. Default: 50ms.")
  private Duration clockTolerance = Duration.ofMillis(50);

  @Option(
      names = "--fault",
      paramLabel = "NAME:SHARE,...:START:END",
      description =
          "These shares were cut off or without power, in seconds since 1970. May be repeated.")
  private List<String> faultTexts = new ArrayList<>();

  @Mixin private ReportOption reportOption;

  @Override
  public Integer call() throws IOException {
    checkArgument(
        historyFiles.isEmpty() || historyFiles.size() == resultFiles.size(),
        "expected one history for each of the %s results, got %s",
        resultFiles.size(),
        historyFiles.size());
    List<MachineFault> faults = faultTexts.stream().map(MachineFault::parse).toList();
    ShareResult merged = mergeResults();
    HistoryAnalysis analysis = new HistoryAnalysis(clockTolerance);
    HistoryFiles.readHistories(historyFiles, analysis);
    return reportOption.printReport(
        historyFiles.isEmpty()
            ? Report.createReport(merged, null, faults, List.of())
            : analysis.createReport(merged, faults),
        spec.commandLine().getOut());
  }

  private ShareResult mergeResults() throws IOException {
    List<ShareResult> results = new ArrayList<>();
    for (Path file : resultFiles) {
      results.add(ShareResult.readFile(file));
    }
    return ShareResult.mergeShares(results);
  }
}
