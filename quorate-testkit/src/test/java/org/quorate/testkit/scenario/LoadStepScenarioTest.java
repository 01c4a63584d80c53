package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterators;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.testkit.simulation.SimulatedClient;

/** A step to 20 times a load that the nodes serve, from clients that have met no limit yet. */
@Tag("slow")
class LoadStepScenarioTest extends Scenario {
  private static final double CPU_SLOWDOWN = 30;
  private static final int SERVED_RATE = 25;
  private static final int STEP_SECONDS = 5;

  private final List<Call> calls = new ArrayList<>();

  @Test
  void keepsCommittingAfterStepFromFewClients() {
    assertThat(countCommitsAfterStep(50, 2)).isGreaterThan(STEP_SECONDS * SERVED_RATE / 2);
  }

  @Test
  void keepsCommittingAfterStepFromManyClients() {
    assertThat(countCommitsAfterStep(4_000, 2)).isGreaterThan(STEP_SECONDS * SERVED_RATE / 2);
  }

  /**
   * Each of the clients has been rejected once after 8 s, so only retransmissions could persist.
   */
  @Test
  void commitsAgainWhileStepFromManyClientsLasts() {
    assertThat(countCommitsAfterStep(4_000, 16)).isGreaterThan(STEP_SECONDS * SERVED_RATE / 2);
  }

  /** The owners drop most first rounds and queries of this step, to 20 times their capacity. */
  @Test
  void refusesNothingSoonAfterStepThatOverflowsTheQueues() {
    startCluster(7);
    Iterator<SimulatedClient> clients = Iterators.cycle(addClients(4_000));
    cluster.setCpuSlowdowns(List.of(CPU_SLOWDOWN));
    runLoad(clients, SERVED_RATE, 4);
    for (int elapsedMillis = 0; elapsedMillis < 30_000; elapsedMillis += 5) {
      for (int index = 0; index < 9; index++) {
        startInsert(clients.next());
      }
      cluster.runFor(Duration.ofMillis(5));
    }
    runLoad(clients, SERVED_RATE, 5);
    int earlierCount = calls.size();

    runLoad(clients, SERVED_RATE, STEP_SECONDS);

    assertThat(countCommits(calls.subList(earlierCount, calls.size())))
        .isEqualTo(STEP_SECONDS * SERVED_RATE);
    assertThat(cluster.getNodes()).allMatch(node -> NodeState.getCount(node, "locks_broken") == 0);
    // A recovery of STAGED also creates break registers, but only for a write without a quorum.
    Map<String, Long> counters = cluster.sumCounters();
    assertThat(counters.getOrDefault("staged_break_ballots", 0L))
        .isLessThan(counters.getOrDefault("attempts_staged", 0L) / 20);
  }

  /**
   * Returns the commits of {@link #STEP_SECONDS} seconds, from {@code delaySeconds} after the step.
   */
  private long countCommitsAfterStep(int clientCount, int delaySeconds) {
    startCluster(3);
    Iterator<SimulatedClient> clients = Iterators.cycle(addClients(clientCount));
    cluster.setCpuSlowdowns(List.of(CPU_SLOWDOWN));
    runLoad(clients, SERVED_RATE, 4);
    assertThat(countCommits(calls)).isEqualTo(calls.size());
    runLoad(clients, 20 * SERVED_RATE, delaySeconds);
    long earlierCount = countFinishedCommits();
    runLoad(clients, 20 * SERVED_RATE, STEP_SECONDS);
    return countFinishedCommits() - earlierCount;
  }

  private long countFinishedCommits() {
    return calls.stream()
        .filter(call -> call.result().isDone())
        .filter(call -> call.awaitResult() instanceof TransactionResult.Committed)
        .count();
  }

  private void startInsert(SimulatedClient client) {
    calls.add(
        startCommit(
            client, TransactionRequest.newBuilder().put("load/" + calls.size(), "1").build()));
  }

  private void runLoad(Iterator<SimulatedClient> clients, int callsPerSecond, int seconds) {
    for (int index = 0; index < callsPerSecond * seconds; index++) {
      startInsert(clients.next());
      cluster.runFor(Duration.ofSeconds(1).dividedBy(callsPerSecond));
    }
  }
}
