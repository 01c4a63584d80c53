package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.testkit.simulation.SimulatedClient;

/** Delegated commits wait for admission at their member, like any other call (R11). */
class MemberOverloadScenarioTest extends MemberScenario {
  private static final double CPU_SLOWDOWN = 10;

  /** About the commits a second of 7 nodes with that slowdown, in a closed loop. */
  private static final int CAPACITY = 80;

  private static final int BURST_SECONDS = 12;

  private int callCount;

  @Tag("slow")
  @ParameterizedTest
  @CsvSource({"5, false", "5, true", "20, false", "20, true"})
  void keepsCommittingDuringBurstAndRefusesNothingAfterIt(int loadFactor, boolean hasRead) {
    startCluster(7);
    List<SimulatedClient> members = IntStream.range(0, 100).mapToObj(this::addAppender).toList();
    cluster.setCpuSlowdowns(List.of(CPU_SLOWDOWN));
    runLoad(members, hasRead, CAPACITY / 4, 5);

    List<Call> burst = runLoad(members, hasRead, loadFactor * CAPACITY, BURST_SECONDS);
    runLoad(members, hasRead, CAPACITY / 4, 1);
    List<Call> lastSecond = burst.subList(burst.size() - loadFactor * CAPACITY, burst.size());
    assertThat(lastSecond.stream().filter(call -> call.result().isDone()).count())
        .as("calls of the burst's last second that have a result a second after its end")
        .isGreaterThan(lastSecond.size() / 2);
    runLoad(members, hasRead, CAPACITY / 4, 4);
    List<Call> later = runLoad(members, hasRead, CAPACITY / 4, 3);

    assertThat(countCommits(burst)).isGreaterThan(BURST_SECONDS * CAPACITY / 2);
    assertThat(burst).noneMatch(call -> call.awaitResult() instanceof TransactionResult.Unknown);
    assertThat(countCommits(later)).isEqualTo(later.size());
    verifyRecord(1, "10");
  }

  private SimulatedClient addAppender(int index) {
    SimulatedClient member =
        cluster.addClient(
            createMember("m" + index, "read,write:calendar/*", "append:ledger/*", "read:ban/*"));
    member.createTransactionId();
    return member;
  }

  private Call startAppend(SimulatedClient member, boolean hasRead) {
    int index = callCount++;
    TransactionRequest request =
        TransactionRequest.newBuilder()
            .put("calendar/" + index, "booked")
            .append("ledger/" + index, "booked")
            .build();
    return hasRead
        ? startTransaction(member, createReadAndCommit("ban/" + index, request))
        : startCommit(member, request);
  }

  private List<Call> runLoad(
      List<SimulatedClient> members, boolean hasRead, int callsPerSecond, int seconds) {
    List<Call> calls = new ArrayList<>();
    for (int elapsedMillis = 1; elapsedMillis <= 1_000 * seconds; elapsedMillis++) {
      while (calls.size() < callsPerSecond * elapsedMillis / 1_000) {
        calls.add(startAppend(members.get(callCount % members.size()), hasRead));
      }
      cluster.runFor(Duration.ofMillis(1));
    }
    return calls;
  }
}
