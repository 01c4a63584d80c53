package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.api.Outcome;
import org.quorate.api.Principal;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.protocol.TransactionIdTag;
import org.quorate.protocol.bulk.ImportReadiness;
import org.quorate.protocol.transaction.TransactionContext;
import org.quorate.testing.KnownBugError;
import org.quorate.testkit.simulation.PendingResult;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.MessageRule;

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
    // No aborted receipt follows this refusal.
    cluster.isolatePeers(List.of(creator));
    Call third = startCommit(creator, payment);
    assertRefused(third, RefusalReason.UNAVAILABLE);
    removeNetworkFaults();
    writeRecords(Map.of(KEY, "50"));

    assertRefused(startCommit(creator, third.id(), payment), RefusalReason.ABORTED);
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
  void importExpiresIdsOfOtherNetworksBeyondTheRetentionPeriod() {
    startCluster(3, createExpiringSettings());
    SimulatedClient client = addClient();
    markImport(client);
    markImport(client);

    awaitDeletion(client.createTransactionId());

    long nowMillis = client.getSession().getContext().clock().getMillis();
    TransactionId foreignId =
        new TransactionId(
            TransactionIdTag.createPortableTag("other").drawUuid(nowMillis, new Random(1)));
    assertThat(resolveOutcome(foreignId)).isEqualTo(Outcome.EXPIRED);
    assertCommitted(startCommit(client, client.createPortableTransactionId(), createDecrement()));
    verifyRecord(2, "9");
  }

  @Test
  void importExpiresIdWithoutNetworkTagWhateverItsTime() {
    startCluster(3);
    SimulatedClient client = addClient();
    Random random = new Random(1);
    long importMillis = client.createTransactionId().getCreationMillis();
    TransactionId committedId = TransactionId.create(importMillis, random);
    assertCommitted(startCommit(client, committedId, createDecrement()));
    markImport(client);
    runSeconds(60);

    for (long leadMillis : new long[] {-30_000, 30_000, 60_000, 86_400_000}) {
      TransactionId id = TransactionId.create(importMillis + leadMillis, random);
      assertThat(startCommit(client, id, createDecrement()).awaitResult())
          .isEqualTo(new TransactionResult.Expired(id));
    }
    SimulatedClient member = cluster.addClient(MemberScenario.createMember("ada"));
    assertThat(member.startResolveOutcome(TransactionId.create(importMillis, random)).awaitResult())
        .isEqualTo(Outcome.EXPIRED);
    assertThat(resolveOutcome(committedId)).isEqualTo(Outcome.COMMITTED);
    verifyRecord(2, "9");
  }

  @Test
  void importExpiresOwnOlderIdsThatHaveNoOutcomeInEveryShard() {
    startShardedCluster(createSettings());
    SimulatedClient client = addClient();
    Call committed = startCommit(client, createDecrement());
    assertCommitted(committed);
    List<TransactionId> ids = new ArrayList<>(List.of(client.createPortableTransactionId()));
    cluster
        .getShardMap()
        .getEntries()
        .forEach(entry -> ids.add(createIdInShard(client, entry.getRoute().getShard())));
    runSeconds(1);

    markImport(cluster.addClient());

    for (TransactionId id : ids) {
      assertThat(startCommit(client, id, createDecrement()).awaitResult())
          .isEqualTo(new TransactionResult.Expired(id));
      assertThat(resolveOutcome(id)).isEqualTo(Outcome.EXPIRED);
    }
    assertCommitted(startCommit(client, committed.id(), createDecrement()));
    assertCommitted(startCommit(client, createDecrement()));
    verifyRecord(3, "8");
  }

  @Test
  void committedIdIsNotExpiredByOwnersOfItsRecord() {
    startShardedCluster(createSettings());
    SimulatedClient client = addClient();
    TransactionId id =
        Stream.generate(client::createPortableTransactionId)
            .filter(other -> cluster.getDecisionOwners(other).equals(decisionOwners))
            .findFirst()
            .orElseThrow();
    // This call loses its lock on the receipt, and reaches the record only after the import.
    SimulatedClient delayed = addClient();
    MessageRule delayedLocks =
        holdMessages(Messages.matchSenders(delayed).and(Messages.matchRecipients(keyOwners)));
    Call delayedCall = startCommit(delayed, id, createBlindPut("9"));
    awaitMessage(
        Messages.LOCK_REQUEST
            .and(Messages.matchSenders(delayed))
            .and(Messages.matchRecipients(keyOwners)));
    cluster.blockLinks(List.of(delayed), decisionOwners);
    cluster.blockLinks(decisionOwners, List.of(delayed));
    assertCommitted(startCommit(client, id, createBlindPut("9")));
    runSeconds(1);
    markImport(cluster.addClient());
    delayedLocks.release();
    runSeconds(1);
    removeNetworkFaults();
    assertThat(delayedCall.awaitResult())
        .isEqualTo(new TransactionResult.Committed(id, /* byEarlierCall= */ true));
    SimulatedClient repeater = addClient();
    cluster.blockLinks(List.of(repeater), cluster.getDecisionOwners(id));

    assertUnknown(startCommit(repeater, id, createBlindPut("9")));
    Call repeat = startCommit(repeater, id, createBlindPut("9"));
    runSeconds(1);
    removeNetworkFaults();

    assertThat(repeat.awaitResult())
        .isEqualTo(new TransactionResult.Committed(id, /* byEarlierCall= */ true));
    verifyRecord(2, "9");
  }

  @Test
  void delegatedIdKeepsItsOutcomeAfterImport() {
    startCluster(3);
    SimulatedClient member = cluster.addClient(MemberScenario.createMember("ada", "append:" + KEY));
    TransactionRequest request = TransactionRequest.newBuilder().append(KEY, "x").build();
    TransactionId unusedId = member.createTransactionId();
    TransactionId id = member.createPortableTransactionId();
    assertCommitted(startCommit(member, id, request));
    runSeconds(1);

    markImport(addClient());

    assertThat(startCommit(member, id, request).awaitResult())
        .isEqualTo(new TransactionResult.Committed(id, /* byEarlierCall= */ true));
    assertThat(startCommit(member, unusedId, request).awaitResult())
        .isEqualTo(new TransactionResult.Expired(unusedId));
    verifyRecord(2, "10x");
  }

  @Test
  void runningIdWithoutNetworkTagDoesNotCommitAfterItIsExpired() {
    startCluster(3);
    SimulatedClient client = addClient();
    TransactionId id =
        TransactionId.create(
            getCreationMillis(client.createTransactionId()) + 5_000, new Random(1));
    List<TransactionContext> executions = new ArrayList<>();
    Call call = startTransaction(client, id, executions::add);
    waitUntil(() -> !executions.isEmpty());
    markImport(addClient());
    assertThat(resolveOutcome(id)).isEqualTo(Outcome.EXPIRED);

    client.execute(() -> executions.get(0).commit(createDecrement()));

    assertThat(call.awaitResult()).isEqualTo(new TransactionResult.Expired(id));
    assertThat(resolveOutcome(id)).isEqualTo(Outcome.EXPIRED);
    verifyRecord(1, "10");
  }

  @ParameterizedTest
  @CsvSource({"true, false", "false, false", "true, true", "false, true"})
  void resolutionAfterImportWaitsForCommitThatIsNotApplied(
      boolean hasNetworkTag, boolean isResolvedByMember) {
    startCluster(3);
    SimulatedClient client = addClient();
    long nowMillis = getCreationMillis(client.createTransactionId());
    TransactionId id =
        hasNetworkTag
            ? client.createPortableTransactionId()
            : TransactionId.create(nowMillis, new Random(1));
    MessageRule decisions =
        dropMessages(Messages.matchDecisions(id).and(Messages.matchRecipients(client).negate()));
    assertCommitted(startCommit(client, id, createCheckedPut("9")));
    runSeconds(1);
    markImport(addClient());

    SimulatedClient resolver =
        isResolvedByMember ? cluster.addClient(MemberScenario.createMember("ada")) : addClient();
    PendingResult<Outcome> outcome = resolver.startResolveOutcome(id);
    runSeconds(1);
    decisions.remove();

    if (isResolvedByMember && hasNetworkTag) {
      // A member only peeks at the ID of another, and the receipt may not be stored yet.
      assertThat(outcome.awaitResult()).isIn(Outcome.UNKNOWN, Outcome.COMMITTED);
      cluster.runFor(SETTLE_BOUND);
      outcome = resolver.startResolveOutcome(id);
    }
    assertThat(outcome.awaitResult()).isEqualTo(Outcome.COMMITTED);
    verifyRecord(2, "9");
  }

  @Test
  void administratorAbortsOnlyMemberIdsThatAreYoungerThanImport() {
    startCluster(3);
    Principal ada = MemberScenario.createMember("ada", "read,write:" + KEY);
    SimulatedClient administrator = addClient();
    TransactionId exportedId =
        new TransactionId(
            TransactionIdTag.createPortableTag("other")
                .restrictTo(ada)
                .drawUuid(getCreationMillis(administrator.createTransactionId()), new Random(1)));
    runSeconds(1);
    markImport(administrator);
    runSeconds(1);
    SimulatedClient member = cluster.addClient(ada);
    TransactionId liveId = member.createTransactionId();

    assertThat(startCommit(administrator, exportedId, createDecrement()).awaitResult())
        .isEqualTo(new TransactionResult.Expired(exportedId));
    assertThat(resolveOutcome(exportedId)).isEqualTo(Outcome.EXPIRED);
    assertThat(resolveOutcome(liveId)).isEqualTo(Outcome.ABORTED);
    assertRefused(startCommit(member, liveId, createDecrement()), RefusalReason.ABORTED);
    verifyRecord(1, "10");
  }

  @Test
  void idWithoutNetworkTagNeedsNoShardButItsOwn() {
    startShardedCluster(createSettings());
    TransactionId markId = TransactionId.parse("0fffffff-ffff-7000-8000-000000000001");
    List<SimulatedNode> markOwners = cluster.getDecisionOwners(markId);
    String key = Collections.disjoint(markOwners, keyOwners) ? KEY : otherKey;
    assertThat(cluster.getOwners(key)).doesNotContainAnyElementsOf(markOwners);
    SimulatedClient client = addClient();
    long nowMillis = getCreationMillis(client.createTransactionId());
    Random random = new Random(1);
    TransactionId id =
        Stream.generate(() -> TransactionId.create(nowMillis, random))
            .filter(other -> cluster.getDecisionOwners(other).equals(cluster.getOwners(key)))
            .findFirst()
            .orElseThrow();
    cluster.blockLinks(List.of(client), markOwners);

    assertCommitted(startCommit(client, id, TransactionRequest.newBuilder().put(key, "9").build()));

    verifyRecords(Map.of(key, createValue(2, "9")));
  }

  /**
   * An earlier release dated this ID by a local clock that was an hour ahead. It stands for one
   * whose receipt a revival has lost.
   */
  @Test
  @ExpectedToFail(value = "postdated-id-passes-import", withExceptions = KnownBugError.class)
  void importExpiresOwnOlderIdThatIsDatedAfterIt() {
    startCluster(3);
    SimulatedClient client = addClient();
    long wrongMillis = getCreationMillis(client.createTransactionId()) + 3_600_000;
    TransactionId id =
        new TransactionId(
            TransactionIdTag.createPortableTag("").drawUuid(wrongMillis, new Random(1)));

    markImport(client);

    Outcome outcome = resolveOutcome(id);
    KnownBugError.throwIf(outcome == Outcome.ABORTED);
    assertThat(outcome).isEqualTo(Outcome.EXPIRED);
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

  private static void markImport(SimulatedClient client) {
    assertThat(
            client
                .startImportPreparation(
                    Duration.ofSeconds(20), preparation -> preparation.prepareOwnExport(0))
                .awaitResult())
        .isEqualTo(ImportReadiness.READY);
  }
}
