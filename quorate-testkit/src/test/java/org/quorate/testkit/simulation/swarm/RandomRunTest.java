package org.quorate.testkit.simulation.swarm;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.protocol.runtime.Counters;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;

@Tag("slow")
class RandomRunTest {
  private static final int LAST_SEED = 200;

  /** More seeds with a known issue may show a new way to trigger it, and have to be replayed. */
  private static final int MAX_KNOWN_ISSUE_SEED_COUNT = 1;

  @Test
  void quickSeedsKeepEveryPromise() throws Exception {
    Map<Long, String> failures = new ConcurrentSkipListMap<>();
    Map<Long, String> knownIssues = new ConcurrentSkipListMap<>();

    SeedSummary summary =
        SeedSummary.runSeeds(
            1,
            LAST_SEED,
            Runtime.getRuntime().availableProcessors(),
            result -> {
              if (result.hasUnexplainedFailure()) {
                failures.put(result.seed(), String.valueOf(result.failure()));
              } else if (result.knownIssue() != null) {
                knownIssues.put(result.seed(), result.getFailureKind());
              }
            });

    assertThat(failures).as("replay one with: quorate simulate --seed N --trace").isEmpty();
    assertThat(knownIssues).hasSizeLessThanOrEqualTo(MAX_KNOWN_ISSUE_SEED_COUNT);
    assertThat(summary.describeExceededBounds()).isEmpty();
    assertThat(summary.getCounters())
        .containsKeys(
            "function_validations_passed",
            "function_validations_failed",
            "result_validations_passed",
            "result_validations_failed",
            "attempts_with_suffix",
            "relayed_commits",
            "staged_renunciations",
            "staged_writes_kept",
            "staged_writes_broken");
  }

  @Test
  void seedsWithProceduresKeepEveryPromise() throws Exception {
    Map<Long, String> failures = new ConcurrentSkipListMap<>();

    SeedSummary summary =
        SeedSummary.runSeeds(
            RunExtensions.FIRST_PROCEDURE_SEED,
            RunExtensions.FIRST_PROCEDURE_SEED + 19,
            Runtime.getRuntime().availableProcessors(),
            result -> {
              if (result.hasUnexplainedFailure()) {
                failures.put(result.seed(), String.valueOf(result.failure()));
              }
            });

    assertThat(failures).as("replay one with: quorate simulate --seed N --trace").isEmpty();
    assertThat(summary.getCounters())
        .containsKeys(
            "procedure_calls_outdated",
            "procedure_calls_under_early_locks",
            "procedure_requirements_failed",
            "procedure_retries_committed",
            "procedure_refusals_guard");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void workloadFinishesWhenMostClientsHaveOnlyStaleAddresses(long seed) {
    Choices choices = new Choices(new Random(seed));
    RunPlan plan =
        Stream.generate(() -> RunPlan.drawPlan(choices))
            .filter(drawn -> drawn.nodeCount() == 1 && drawn.workload().clientCount() > 2)
            .findFirst()
            .orElseThrow();
    SimulatedCluster cluster = new SimulatedCluster(plan.createSettings(seed));
    SimulatedNode node = cluster.addNode();
    cluster.waitUntilSettled();
    Counters counters = new Counters();
    RandomWorkload workload = new RandomWorkload(cluster, plan, counters);
    workload.start();
    List<SimulatedClient> clients = workload.getRunningClients();
    node.changeAddress();
    node.start();

    workload.stopFaults();
    cluster.waitUntil(workload::isFinished, Duration.ofMinutes(10));

    assertThat(counters.getCounts())
        .containsEntry("workload_stale_addresses_refreshed", (long) plan.workload().clientCount());
    assertThat(workload.getRunningClients()).isEqualTo(clients);
    assertThat(workload.getTransactions())
        .hasSizeGreaterThanOrEqualTo(plan.workload().transactionCount());
    new ProgressCheck(cluster, workload, counters).checkOldClients();
    cluster.checkHistory();
  }
}
