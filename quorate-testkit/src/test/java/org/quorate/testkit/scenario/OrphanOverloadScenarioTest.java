package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.api.TransactionId;
import org.quorate.protocol.transaction.commit.CommitStep;
import org.quorate.protocol.wire.Vote;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.LinkModel;
import org.quorate.testkit.simulation.network.SimulatedHost;

/** Clients that vanish with their first locks, faster than the nodes can settle their IDs. */
@Tag("slow")
class OrphanOverloadScenarioTest extends Scenario {
  private static final double CPU_SLOWDOWN = 30;
  private static final int ORPHAN_COUNT = 3_000;

  private final Set<SimulatedHost> unsettledHosts = new HashSet<>();

  @Test
  void admitsNoMoreOrphansThanItCanRecover() {
    assertThat(countLateOrphans(Duration.ofMillis(12), /* needsRecovery= */ true)).isZero();
  }

  /** No job of these orphans waits until seconds after their admission. */
  @ParameterizedTest
  @ValueSource(ints = {5, 8})
  void admitsNoMoreOrphansThanItCanAbort(int intervalMillis) {
    assertThat(countLateOrphans(Duration.ofMillis(intervalMillis), /* needsRecovery= */ false))
        .isZero();
  }

  @Test
  void settlesOrphansBesideSlowOwner() {
    startOrphansBesideSlowOwner();

    cluster.runFor(SETTLE_BOUND);

    assertThat(unsettledHosts).isEmpty();
  }

  /** The two fast owners have admitted the calls, and every later quorum needs the slow one. */
  @Test
  @ExpectedToFail(value = "slow-quorum-inherits-orphans", withExceptions = AssertionError.class)
  void settlesOrphansAfterFastOwnerFails() {
    startOrphansBesideSlowOwner();

    cluster.getNodes().get(0).crash();
    cluster.runFor(SETTLE_BOUND);

    assertThat(unsettledHosts).isEmpty();
  }

  private void startOrphansBesideSlowOwner() {
    startClusterWithSlowLinks();
    List<SimulatedClient> clients = addClients(ORPHAN_COUNT);
    cluster.setCpuSlowdowns(List.of(1.0, 1.0, CPU_SLOWDOWN));
    for (int index = 0; index < ORPHAN_COUNT; index++) {
      startOrphan(clients.get(index), "orphan/" + index);
      cluster.runFor(Duration.ofMillis(2));
    }
    runSeconds(1);
  }

  private void startClusterWithSlowLinks() {
    startCluster(
        3,
        createSettings()
            .withLinks(LinkModel.createUniform(Duration.ofMillis(250), Duration.ofMillis(300))));
  }

  private long countLateOrphans(Duration startInterval, boolean needsRecovery) {
    startClusterWithSlowLinks();
    List<SimulatedClient> clients = addClients(ORPHAN_COUNT);
    List<Envelope> grants = watchMessages(Messages.matchVote(Vote.Kind.GRANTED));
    if (needsRecovery) {
      dropMessages(Messages.UNASKED_PROMISE.and(Messages.matchSenders(nodeC)));
    }
    cluster.setCpuSlowdowns(List.of(CPU_SLOWDOWN));

    for (int index = 0; index < ORPHAN_COUNT; index++) {
      startOrphan(clients.get(index), "orphan/" + index);
      cluster.runFor(startInterval);
    }
    cluster.runFor(SETTLE_BOUND);

    List<SimulatedHost> lockedHosts = grants.stream().map(Envelope::recipient).distinct().toList();
    assertThat(lockedHosts).hasSizeGreaterThan(ORPHAN_COUNT / 5);
    return lockedHosts.stream().filter(unsettledHosts::contains).count();
  }

  /** Adds the client to {@link #unsettledHosts} if its ID has no receipt at its deadline. */
  private void startOrphan(SimulatedClient client, String key) {
    client.setStepListener(
        step -> {
          if (step == CommitStep.SENT_LOCKS) {
            client.crashAfterTask();
          }
        });
    TransactionId id = startTransaction(client, createReadAndCommit(key, createBlindPut("0"))).id();
    cluster
        .getQueue()
        .scheduleMillis(
            SETTLE_BOUND.toMillis(),
            () -> {
              if (cluster.getRunningNodes().stream()
                  .allMatch(
                      node ->
                          NodeState.getStoredRecord(node, getReceiptKey(id)).getVersion() == 0)) {
                unsettledHosts.add(client.getHost());
              }
            });
  }
}
