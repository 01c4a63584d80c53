package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.matchVote;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionRequest;
import org.quorate.protocol.wire.Vote;
import org.quorate.testkit.simulation.SimulatedClient;

/** One client that asks for more locks than its limit, and then dies. */
@Tag("slow")
class FloodScenarioTest extends Scenario {
  private static final int CALL_COUNT = 1_500;
  private static final int SENDER_LIMIT = 1_024;

  @Test
  void refusesFloodingClientOnlyAndFreesItsLocks() {
    startCluster(3);
    SimulatedClient flooder = addClient();
    // A default client limits itself before it reaches the owners' limit.
    flooder.execute(() -> flooder.getSession().getCoordinator().exemptFromShedding());
    SimulatedClient other = addClient();
    cluster.getNodes().forEach(node -> node.setSyncLatency(Duration.ofMillis(300)));
    List<Call> flood =
        IntStream.range(0, CALL_COUNT)
            .mapToObj(index -> "flood/" + index)
            .map(key -> TransactionRequest.newBuilder().expect(key, 0).put(key, "1").build())
            .map(request -> startCommit(flooder, request))
            .toList();
    awaitMessage(matchVote(Vote.Kind.OVERLOADED));
    Call served = startCommit(other, createCheckedPut("9"));
    cluster.runFor(Duration.ofMillis(150));

    assertThat(flood)
        .filteredOn(call -> call.result().isDone())
        .isNotEmpty()
        .allSatisfy(call -> assertRefused(call, RefusalReason.UNAVAILABLE));
    // Each attempt locks one record and its receipt.
    assertThat(cluster.getNodes())
        .allMatch(node -> node.getStatus().getLockCount() <= 2 * (SENDER_LIMIT + 1));

    flooder.crash();
    cluster.getNodes().forEach(node -> node.setSyncLatency(cluster.getSettings().syncLatency()));
    assertCommitted(served);
    cluster.runFor(Duration.ofSeconds(30));
    assertThat(cluster.getNodes()).allMatch(node -> node.getStatus().getLockCount() == 0);
    verifyRecord(2, "9");
  }
}
