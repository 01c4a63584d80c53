package org.quorate.cli;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.PrintWriter;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.swarm.RandomRun;
import org.quorate.testkit.simulation.swarm.RunResult;
import org.quorate.testkit.simulation.swarm.SeedSummary;
import picocli.CommandLine.Option;

/** The random fault runs of {@code quorate simulate}. */
final class RandomRunOptions {
  private static final String DEFAULT_SEED_RANGE = "1001..1100";
  private static final Pattern SEED_RANGE = Pattern.compile("(\\d{1,18})\\.\\.(\\d{1,18})");
  private static final int MAX_THREAD_COUNT = 1_024;
  private static final int PROGRESS_SEED_COUNT = 1_000;

  @Option(
      names = "--seeds",
      paramLabel = "FROM..TO",
      description = "Run these seeds, both ends included (default: " + DEFAULT_SEED_RANGE + ").")
  private @Nullable String seedRange;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Seeds that run at once (default: one per core).")
  private int threadCount = Runtime.getRuntime().availableProcessors();

  /** Replays {@code seed}, or runs the range if it is null. Returns the exit code. */
  int runSeeds(
      @Nullable Long seed,
      @Nullable Predicate<Envelope> filter,
      PrintWriter output,
      PrintWriter errors)
      throws InterruptedException, ExecutionException {
    checkArgument(seed == null || seedRange == null, "--seed and --seeds exclude each other");
    SeedSummary summary = seed == null ? runRange(errors) : replaySeed(seed, filter, output);
    summary.printReport(output);
    return summary.getFailedSeedCount() == 0
            && (seed != null || summary.describeExceededBounds().isEmpty())
        ? ExitCodes.SUCCESS
        : ExitCodes.ERROR;
  }

  private SeedSummary runRange(PrintWriter errors) throws InterruptedException, ExecutionException {
    Matcher range = SEED_RANGE.matcher(seedRange == null ? DEFAULT_SEED_RANGE : seedRange);
    checkArgument(range.matches(), "--seeds must be FROM..TO, got '%s'", seedRange);
    long firstSeed = Long.parseLong(range.group(1));
    long lastSeed = Long.parseLong(range.group(2));
    checkArgument(firstSeed <= lastSeed, "--seeds must not end before it starts: %s", seedRange);
    checkArgument(
        threadCount > 0 && threadCount <= MAX_THREAD_COUNT,
        "--threads must be between 1 and %s, got %s",
        MAX_THREAD_COUNT,
        threadCount);
    AtomicLong finishedCount = new AtomicLong();
    return SeedSummary.runSeeds(
        firstSeed,
        lastSeed,
        threadCount,
        result -> {
          if (result.failure() != null) {
            errors.println("seed " + result.seed() + " failed: " + result.getFailureKind());
          }
          long count = finishedCount.incrementAndGet();
          if (count % PROGRESS_SEED_COUNT == 0) {
            errors.println(count + " of " + (lastSeed - firstSeed + 1) + " seeds finished");
          }
        });
  }

  private static SeedSummary replaySeed(
      long seed, @Nullable Predicate<Envelope> filter, PrintWriter output) {
    RandomRun run = new RandomRun(seed);
    output.println(run.describePlan());
    if (filter != null) {
      run.getCluster().traceMessages(output, filter);
    }
    RunResult result = run.execute();
    Throwable failure = result.failure();
    if (failure != null) {
      output.println("seed " + seed + " failed:");
      failure.printStackTrace(output);
      run.getCluster().getNodes().forEach(node -> output.println(node.describeState()));
    }
    SeedSummary summary = new SeedSummary();
    summary.addResult(result);
    return summary;
  }
}
