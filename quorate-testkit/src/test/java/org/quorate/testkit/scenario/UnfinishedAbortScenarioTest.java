package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.Outcome;
import org.quorate.api.TransactionId;
import org.quorate.protocol.TransactionIdTag;
import org.quorate.protocol.bulk.ImportPreparation;
import org.quorate.protocol.bulk.ImportReadiness;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;

/** The aborts that a client resumes after an unknown result, for untagged IDs and lost shards. */
class UnfinishedAbortScenarioTest extends ShardedScenario {
  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(ints = {0, 25, 600})
  void abortsLibraryUuidWhoseOriginCheckTimedOut(int outageSeconds) {
    startCluster(3);
    TransactionId id = commitLibraryUuidWhileDisconnected();
    runSeconds(outageSeconds);

    removeNetworkFaults();
    cluster.runFor(SETTLE_BOUND);

    assertThat(addClient().startPeekOutcome(id).awaitResult()).isEqualTo(Outcome.ABORTED);
  }

  @Test
  void abortsNoLibraryUuidAfterImport() {
    startCluster(3);
    TransactionId id = commitLibraryUuidWhileDisconnected();
    assertThat(
            addClient()
                .startImportPreparation(
                    Duration.ofSeconds(20), ImportPreparation::prepareForeignExport)
                .awaitResult())
        .isEqualTo(ImportReadiness.READY);

    removeNetworkFaults();
    cluster.runFor(SETTLE_BOUND.multipliedBy(2));

    assertThat(addClient().startPeekOutcome(id).awaitResult())
        .isIn(Outcome.EXPIRED, Outcome.UNKNOWN);
    assertThat(resolveOutcome(id)).isEqualTo(Outcome.EXPIRED);
  }

  @Test
  void abortsIdsOfHealthyShardWhileAnotherShardHasNoQuorum() {
    startShardedCluster(createSettings());
    SimulatedClient client = addClient();
    client.readSnapshot(List.of(KEY, otherKey));
    otherOwners.subList(0, 4).forEach(SimulatedNode::crash);
    dropMessages(Messages.matchSenders(client));
    commitWithUnknownResults(client, 600, () -> createPortableIdInShardOf(client, otherKey));
    runSeconds(10);
    List<TransactionId> healthyIds =
        commitWithUnknownResults(client, 20, () -> createPortableIdInShardOf(client, KEY));

    removeNetworkFaults();
    cluster.runFor(SETTLE_BOUND);

    SimulatedClient reader = addClient();
    assertThat(healthyIds.stream().map(reader::startPeekOutcome).toList())
        .allSatisfy(peek -> assertThat(peek.awaitResult()).isEqualTo(Outcome.ABORTED));
  }

  private TransactionId commitLibraryUuidWhileDisconnected() {
    SimulatedClient client = addClient();
    TransactionId id =
        TransactionId.create(client.createTransactionId().getCreationMillis(), random);
    dropMessages(Messages.matchSenders(client));
    assertUnknown(startCommit(client, id, createCheckedPut("9")));
    return id;
  }

  private TransactionId createPortableIdInShardOf(SimulatedClient client, String key) {
    long shard = getConfiguration(ByteString.copyFromUtf8(key)).getRoute().getShard();
    TransactionId template = client.createPortableTransactionId();
    TransactionIdTag tag = TransactionIdTag.createPortableTag(/* networkId= */ "");
    return Stream.generate(
            () -> new TransactionId(tag.drawUuid(template.getCreationMillis(), random)))
        .filter(id -> isInShard(getReceiptKey(id), shard))
        .findFirst()
        .orElseThrow();
  }

  private List<TransactionId> commitWithUnknownResults(
      SimulatedClient client, int callCount, Supplier<TransactionId> idSupplier) {
    List<TransactionId> ids = Stream.generate(idSupplier).limit(callCount).toList();
    List<Call> calls =
        ids.stream().map(id -> startCommit(client, id, createBlindPut("9"))).toList();
    calls.forEach(call -> assertUnknown(call));
    return ids;
  }
}
