package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quorate.api.Outcome;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.protocol.TransactionIdTag;
import org.quorate.testkit.simulation.SimulatedClient;

/** Who may commit an ID, and where its decision record lies. */
class TransactionIdScenarioTest extends ShardedScenario {
  @Test
  void refusedIdNeverCommitsWhenReplayed() {
    startCluster(3);
    SimulatedClient creator = addClient();
    TransactionRequest payment =
        TransactionRequest.newBuilder().add(KEY, -20, 0, Long.MAX_VALUE).build();
    Call first = startCommit(creator, payment);
    assertRefused(first, RefusalReason.GUARD);
    Call second = startCommit(creator, payment);
    assertRefused(second, RefusalReason.GUARD);
    writeRecords(Map.of(KEY, "50"));

    assertRefused(startCommit(creator, first.id(), payment), RefusalReason.ABORTED);
    assertRefused(startCommit(addClient(), second.id(), payment), RefusalReason.ABORTED);

    verifyRecord(2, "50");
  }

  @Test
  void creatorWithoutQuorumAgreesWithEarlierCallOfOtherClient() {
    startCluster(3);
    SimulatedClient creator = addClient();
    TransactionId boundId = creator.createTransactionId();
    TransactionId portableId = creator.createPortableTransactionId();
    assertRefused(startCommit(addClient(), boundId, createDecrement()), RefusalReason.ABORTED);
    assertCommitted(startCommit(addClient(), portableId, createDecrement()));

    cluster.isolatePeers(List.of(creator));

    assertRefused(startCommit(creator, boundId, createDecrement()), RefusalReason.UNAVAILABLE);
    assertUnknown(startCommit(creator, portableId, createDecrement()));
    verifyRecord(2, "9");
  }

  @Test
  void exactlyOneOfConcurrentCallsReportsItsOwnCommit() {
    startCluster(3);
    List<SimulatedClient> clients = addClients(4);
    TransactionId id = clients.get(0).createPortableTransactionId();

    List<Call> calls =
        clients.stream().map(client -> startCommit(client, id, createDecrement())).toList();

    assertThat(calls)
        .extracting(Call::awaitResult)
        .containsOnlyOnce(new TransactionResult.Committed(id))
        .hasOnlyElementsOfType(TransactionResult.Committed.class);
    verifyRecord(2, "9");
  }

  @Test
  void eachImportExpiresIdsThatMayHaveCommittedElsewhere() {
    startCluster(3, createExpiringSettings());
    SimulatedClient client = addClient();
    Random random = new Random(1);
    LongSupplier clock = client.getSession().getContext().clock()::getMillis;

    for (int importCount = 1; importCount <= 5; importCount++) {
      TransactionId earlierId = TransactionId.create(clock.getAsLong(), random);
      markImport(client);

      assertThat(startCommit(client, earlierId, createDecrement()).awaitResult())
          .isEqualTo(new TransactionResult.Expired(earlierId));
      runSeconds(2);
      assertCommitted(
          startCommit(client, TransactionId.create(clock.getAsLong(), random), createDecrement()));
    }

    awaitDeletion(client.createTransactionId());
    TransactionId foreignId =
        new TransactionId(
            TransactionIdTag.createPortableTag("other").drawUuid(clock.getAsLong(), random));
    assertThat(resolveOutcome(foreignId)).isEqualTo(Outcome.EXPIRED);
    verifyRecord(6, "5");
  }

  @Test
  void importExpiresOfflineIdOfClockThatIsAhead() {
    startCluster(3);
    SimulatedClient client = addClient();
    client.setClockOffset(Duration.ofDays(1));
    Random random = new Random(1);
    LongSupplier clock =
        client.getSession().getContext().environment().scheduler()::getWallClockMillis;
    TransactionId earlierId = TransactionId.create(clock.getAsLong(), random);
    runSeconds(1);
    markImport(addClient());
    runSeconds(1);

    for (SimulatedClient caller : List.of(client, addClient())) {
      assertThat(startCommit(caller, earlierId, createDecrement()).awaitResult())
          .isEqualTo(new TransactionResult.Expired(earlierId));
    }
    assertCommitted(
        startCommit(client, TransactionId.create(clock.getAsLong(), random), createDecrement()));
    verifyRecord(2, "9");
  }

  @Test
  void commitsWhileOnlyOwnersOfItsRecordAreReachable() {
    startShardedCluster(createSettings());
    SimulatedClient client = addClient();
    client.readSnapshot(IntStream.range(0, 64).mapToObj(index -> "warm/" + index).toList());
    cluster.blockLinks(
        List.of(client),
        cluster.getNodes().stream().filter(node -> !keyOwners.contains(node)).toList());

    for (int index = 0; index < 10; index++) {
      assertCommitted(
          startCommit(client, client.createTransactionIdForKeys(List.of(KEY)), createDecrement()));
    }

    verifyRecord(11, "0");
  }

  private void markImport(SimulatedClient client) {
    AtomicBoolean isMarked = new AtomicBoolean();
    client.execute(() -> client.getSession().getCoordinator().markRestored(20_000, isMarked::set));
    waitUntil(isMarked::get);
  }
}
