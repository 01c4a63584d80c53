package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.api.Outcome;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.protocol.transaction.commit.CommitStep;
import org.quorate.protocol.wire.Vote;
import org.quorate.testing.KnownBugError;
import org.quorate.testkit.simulation.ClusterSettings;
import org.quorate.testkit.simulation.PendingResult;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.LinkModel;
import org.quorate.testkit.simulation.network.SimulatedHost;

/** Clients that vanish with their first locks, faster than the nodes can settle their IDs. */
@Tag("slow")
class OrphanOverloadScenarioTest extends Scenario {
  private static final double CPU_SLOWDOWN = 30;
  private static final int ORPHAN_COUNT = 3_000;

  private final Set<SimulatedHost> unsettledHosts = new HashSet<>();
  private final List<TransactionId> orphanIds = new ArrayList<>();
  private SimulatedClient writer;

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
  @ExpectedToFail(value = "slow-quorum-inherits-orphans", withExceptions = KnownBugError.class)
  void settlesOrphansAfterFastOwnerFails() {
    startOrphansBesideSlowOwner();

    cluster.getNodes().get(0).crash();
    cluster.runFor(SETTLE_BOUND);

    waitUntilUnlocked();
    KnownBugError.throwIf(!unsettledHosts.isEmpty());
  }

  @Test
  void resolvesIdsAndWritesLockedRecordsDuringBacklog() {
    for (long seed = 1; seed <= 8; seed++) {
      orphanIds.clear();
      writeDuringBacklog(ClusterSettings.createDefault(seed));
    }
  }

  private void waitUntilUnlocked() {
    assertThat(
            cluster.pollUntil(
                () -> cluster.countLocks() == 0, Duration.ofSeconds(5), Duration.ofMinutes(5)))
        .isTrue();
  }

  /** Asserts that 40 IDs resolve, and that 40 writes of locked keys commit. */
  private void writeDuringBacklog(ClusterSettings settings) {
    startOrphansBesideSlowOwner(settings);
    cluster.getNodes().get(0).crash();
    List<PendingResult<Outcome>> outcomes = new ArrayList<>();
    List<Call> writes = new ArrayList<>();

    for (int index = ORPHAN_COUNT - 1; index > 0; index -= 75) {
      outcomes.add(cluster.addClient().startResolveOutcome(orphanIds.get(index)));
      writes.add(startCommit(createPutOfOrphanKey(index - 1)));
    }

    assertThat(outcomes).extracting(PendingResult::awaitResult).containsOnly(Outcome.ABORTED);
    writes.forEach(Scenario::assertCommitted);
  }

  @Test
  void recoversAwaitedLockBeforeOlderLocks() {
    startOrphansBesideSlowOwner();
    cluster.getNodes().get(0).crash();
    SimulatedNode fastOwner = cluster.getNodes().get(1);

    startCommit(writer, createPutOfOrphanKey(ORPHAN_COUNT - 1));
    awaitMessage(Messages.CHANGE.and(Messages.matchSenders(writer)));

    long lockedKeyCount =
        IntStream.range(0, ORPHAN_COUNT)
            .filter(index -> NodeState.countStoredLocks(fastOwner, "orphan/" + index) > 0)
            .count();
    assertThat(lockedKeyCount).isGreaterThan(200);
  }

  private static TransactionRequest createPutOfOrphanKey(int orphanIndex) {
    String key = "orphan/" + orphanIndex;
    return TransactionRequest.newBuilder().expect(key, 0).put(key, "1").build();
  }

  private void startOrphansBesideSlowOwner() {
    startOrphansBesideSlowOwner(createSettings());
  }

  private void startOrphansBesideSlowOwner(ClusterSettings settings) {
    startClusterWithSlowLinks(settings);
    List<SimulatedClient> clients = addClients(ORPHAN_COUNT);
    writer = addClient();
    cluster.setCpuSlowdowns(List.of(1.0, 1.0, CPU_SLOWDOWN));
    for (int index = 0; index < ORPHAN_COUNT; index++) {
      startOrphan(clients.get(index), "orphan/" + index);
      cluster.runFor(Duration.ofMillis(2));
    }
    runSeconds(1);
  }

  private void startClusterWithSlowLinks(ClusterSettings settings) {
    startCluster(
        3,
        settings.withLinks(
            LinkModel.createUniform(Duration.ofMillis(250), Duration.ofMillis(300))));
  }

  private long countLateOrphans(Duration startInterval, boolean needsRecovery) {
    startClusterWithSlowLinks(createSettings());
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
    orphanIds.add(id);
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
