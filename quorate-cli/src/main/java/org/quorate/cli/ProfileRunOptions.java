package org.quorate.cli;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Invite;
import org.quorate.testkit.bench.BenchmarkRun;
import org.quorate.testkit.bench.BenchmarkSettings;
import org.quorate.testkit.bench.RunHistory;
import org.quorate.testkit.bench.SessionRun;
import org.quorate.testkit.bench.ShareOptions;
import org.quorate.testkit.bench.ShareResult;
import org.quorate.testkit.bench.SimulatedTestbed;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.workload.Share;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The benchmark half of {@code quorate simulate}. */
final class ProfileRunOptions {
  private static final int MAX_CPU_SLOWDOWN = 10_000;

  @Mixin private WorkloadOptions workload;
  @Mixin private ReportOption reportOption;

  @Option(
      names = "--datagrams",
      description = "With --profile: run the encrypted transport too. Slower, and counts bytes.")
  private boolean usesDatagrams;

  @Option(
      names = "--install-routes",
      description = "With --profile: give clients the initial shard map without a download.")
  private boolean installsRoutes;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "With --profile: this many nodes, under the same workload.")
  private @Nullable Integer nodeCount;

  @Option(
      names = "--idle",
      paramLabel = "DURATION",
      description = "With --profile: then idle this long, and report the nodes' state and traffic.")
  private @Nullable Duration idleDuration;

  @Option(
      names = "--cpu-slowdown",
      paramLabel = "F",
      split = ",",
      description = "With --profile: nodes pay F times a real node's CPU time. A list rotates.")
  private List<Double> cpuSlowdowns = List.of(0.0);

  /** Runs the profile {@code nameOrFile} and returns the exit code. */
  int runProfile(
      String nameOrFile, long seed, @Nullable Predicate<Envelope> traceFilter, PrintWriter output)
      throws IOException {
    checkArgument(
        idleDuration == null || idleDuration.toMillis() > 0,
        "--idle must be positive, got %s",
        idleDuration);
    checkArgument(
        cpuSlowdowns.stream().allMatch(factor -> factor >= 0 && factor <= MAX_CPU_SLOWDOWN),
        "--cpu-slowdown must be in [0, %s], got %s",
        MAX_CPU_SLOWDOWN,
        cpuSlowdowns);
    BenchmarkSettings settings = workload.createSettings(nameOrFile, seed, "0");
    if (nodeCount != null) {
      settings = settings.withNodeCount(nodeCount);
    }
    if (settings.profile().churn().sessions().hasOfflineNodes()) {
      checkArgument(
          traceFilter == null,
          "a trace does not apply to profile \"%s\", whose nodes have sessions",
          settings.profileName());
      return runSessions(settings, output);
    }
    try (RunHistory history = new RunHistory(workload.getHistoryFile(), Share.ALL)) {
      SimulatedTestbed testbed =
          new SimulatedTestbed(settings, Invite.DEFAULT_GENESIS, usesDatagrams);
      testbed.setCpuSlowdowns(cpuSlowdowns);
      if (traceFilter != null) {
        testbed.getCluster().traceMessages(output, traceFilter);
      }
      if (installsRoutes) {
        testbed.enableRouteInstallation();
      }
      ShareResult result =
          new BenchmarkRun(settings, ShareOptions.WHOLE_RUN, testbed, history)
              .runPhases(OptionalLong.empty());
      ObjectNode report = (ObjectNode) history.createReport(result);
      if (idleDuration != null) {
        report.set("footprint", testbed.measureFootprint(idleDuration));
      }
      return reportOption.printReport(report, output);
    }
  }

  private int runSessions(BenchmarkSettings settings, PrintWriter output) {
    checkArgument(
        !usesDatagrams
            && !installsRoutes
            && idleDuration == null
            && cpuSlowdowns.equals(List.of(0.0))
            && !settings.guarded()
            && !reportOption.hasTimeTable()
            && workload.getHistoryFile() == null
            && settings.profile().load().closedLoopConcurrency() == 0,
        "--datagrams, --install-routes, --idle, --cpu-slowdown, --guarded, --history, --time-table and --concurrency do not apply to profile \"%s\", whose nodes have sessions",
        settings.profileName());
    SessionRun run = new SessionRun(settings);
    reportOption.printFields(run.runSessions(), output);
    return run.hasLostQuorum() ? ExitCodes.ERROR : ExitCodes.SUCCESS;
  }
}
