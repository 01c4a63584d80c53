package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.Outcome;
import org.quorate.api.Principal;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.protocol.IdScope;
import org.quorate.protocol.TransactionIdTag;
import org.quorate.protocol.bulk.ImportPreparation;
import org.quorate.protocol.bulk.ImportReadiness;
import org.quorate.protocol.wire.Record;
import org.quorate.testkit.simulation.PendingResult;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.MessageRule;

/** An ID belongs to one generation of one network, and its effects are in no other one twice. */
final class ForeignIdScenarioTest extends ShardedScenario {
  private static final TransactionRequest APPEND =
      TransactionRequest.newBuilder().append(KEY, "x").build();

  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void outcomeOfForeignIdRefusesImportAndLeavesNoRestriction(boolean isCommitted) {
    startShardedCluster(createSettings());
    TransactionId id = createForeignId();
    if (isCommitted) {
      assertCommitted(startCommit(addClient(), id, APPEND));
    } else {
      assertThat(resolveOutcome(id)).isEqualTo(Outcome.ABORTED);
    }
    runSeconds(1);

    assertThat(startImport(addClient()).awaitResult()).isEqualTo(new ImportReadiness(false, id));

    assertCommitted(startCommit(addClient(), createForeignId(), APPEND));
  }

  @Test
  void newNetworkExpiresIdFromBeforeRetentionPeriod() {
    startCluster(3);
    long millis = createForeignId().getCreationMillis() - Duration.ofDays(8).toMillis();
    TransactionId id = TransactionId.create(millis, random);

    TransactionResult result = startCommit(addClient(), id, APPEND).awaitResult();

    assertThat(result).isEqualTo(new TransactionResult.Expired(id));
    assertThat(resolveOutcome(id)).isEqualTo(Outcome.EXPIRED);
    assertThat(addClient().startPeekOutcome(id).awaitResult()).isEqualTo(Outcome.EXPIRED);
    verifyRecord(1, "10");
  }

  /** A library's clock is ahead, and the revival loses the receipt. */
  @ParameterizedTest
  @ValueSource(ints = {12, 3_600})
  void retryOfPostdatedIdAppliesNoSecondTimeAfterRevival(int leadSeconds) {
    startCluster(3, createSettings().withoutInvariantChecks());
    long millis = createForeignId().getCreationMillis() + 1_000L * leadSeconds;
    TransactionId id = TransactionId.create(millis, random);
    nodeC.crash();
    TransactionResult result = startCommit(addClient(), id, APPEND).awaitResult();
    assertThat(result.isCommitted()).isEqualTo(leadSeconds == 12);
    nodeA.crash();
    nodeB.crash();
    nodeC.start();
    cluster.setBootstrapNodes(List.of(nodeC));
    runSeconds(15);
    recoverShards();

    assertThat(startCommit(addClient(), id, APPEND).awaitResult().isCommitted()).isFalse();
    assertThat(resolveOutcome(id))
        .isEqualTo(result.isCommitted() ? Outcome.EXPIRED : Outcome.ABORTED);
  }

  @Test
  void importFindsForeignOutcomeBehindManyPages() {
    startCluster(3);
    long millis = createForeignId().getCreationMillis() - Duration.ofDays(1).toMillis();
    TransactionIdTag tag = TransactionIdTag.createPortableTag("");
    installRecords(
        Stream.generate(() -> new TransactionId(tag.drawUuid(millis, random)))
            .limit(10_000)
            .map(
                id ->
                    Record.newBuilder()
                        .setKey(getReceiptKey(id))
                        .setVersion(1)
                        .setTimestamp(millis * 1_000)
                        .setWriter(random.nextLong())
                        .setValue(ByteString.EMPTY)
                        .build())
            .toList());
    TransactionId id =
        Stream.generate(() -> TransactionId.create(millis, random))
            .filter(candidate -> isInShard(getReceiptKey(candidate), 0b11111))
            .findFirst()
            .orElseThrow();
    assertCommitted(startCommit(addClient(), id, APPEND));

    assertThat(startImport(addClient()).awaitResult().foreignId()).isEqualTo(id);
  }

  /**
   * The ID commits between the first check and the restriction, and no owner learns the outcome.
   */
  @Test
  void foreignIdThatCommitsDuringImportRefusesIt() {
    startCluster(3);
    SimulatedClient client = addClient();
    TransactionId id = createForeignId();
    MessageRule restriction =
        dropMessages(envelope -> envelope.message().getImportRequest().getWatermarkMillis() > 0);
    PendingResult<ImportReadiness> readiness = startImport(addClient());
    awaitMatches(restriction, 1);
    MessageRule decisions =
        dropMessages(Messages.matchDecisions(id).and(Messages.matchRecipients(client).negate()));
    assertCommitted(startCommit(client, id, createCheckedPut("9")));

    restriction.remove();
    waitUntil(() -> getRoute().getImportWatermarkMillis() > 0);
    runSeconds(2);
    decisions.remove();

    assertThat(readiness.awaitResult()).isEqualTo(new ImportReadiness(false, id));
    assertThat(startImport(addClient()).awaitResult().foreignId()).isEqualTo(id);
    verifyRecord(2, "9");
  }

  @Test
  void importWaitsForQuorumIfOneOwnerLacksForeignOutcome() {
    startCluster(3);
    SimulatedClient client = addClient();
    SimulatedClient importer = addClient();
    TransactionId id = createForeignId();
    cluster.blockLinks(List.of(client, nodeB, nodeC), List.of(nodeA));
    dropMessages(Messages.ELECTION);
    assertCommitted(startCommit(client, id, APPEND));
    cluster.blockLinks(List.of(importer), List.of(nodeB, nodeC));

    assertThat(
            importer
                .startImportPreparation(
                    Duration.ofSeconds(2), ImportPreparation::checkForeignOutcomes)
                .awaitResult())
        .isEqualTo(ImportReadiness.UNAVAILABLE);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 50, 100, 200, 300, 400, 600, 1_000, 3_000})
  void exactlyOneOfImportAndForeignIdSucceeds(int retryDelayMillis) {
    startCluster(3);
    SimulatedClient client = addClient();
    TransactionId id = createForeignId();
    PendingResult<ImportReadiness> readiness = startImport(addClient());
    cluster.runFor(Duration.ofMillis(retryDelayMillis));

    TransactionResult result = startCommit(client, id, APPEND).awaitResult();

    assertThat(Map.entry(result, readiness.awaitResult()))
        .isIn(
            Map.entry(new TransactionResult.Committed(id), new ImportReadiness(false, id)),
            Map.entry(new TransactionResult.Expired(id), ImportReadiness.READY));
  }

  /** The unused IDs stand for those that have committed in the original after the backup. */
  @ParameterizedTest
  @CsvSource({"'', 0", "'', 7", "'read,write:', 0", "'read,write:', 7", "append:, 7"})
  void idOfEarlierGenerationHasItsStoredOutcomeOrIsExpired(String rights, long earlierGeneration) {
    startCluster(3, createSettings().withoutInvariantChecks());
    IdScope earlierScope = new IdScope("", earlierGeneration, List.of());
    adoptNetwork(earlierScope);
    Principal principal = ImportExpiryScenarioTest.createPrincipal(rights);
    SimulatedClient creator = cluster.addClient(principal);
    TransactionId boundId = creator.createTransactionId();
    TransactionId postdatedId =
        new TransactionId(
            TransactionIdTag.createPortableTag(earlierScope.getName())
                .restrictTo(principal)
                .drawUuid(boundId.getCreationMillis() + 3_600_000, random));
    TransactionId committedId = creator.createPortableTransactionId();
    assertCommitted(startCommit(creator, committedId, APPEND));
    TransactionId abortedId = creator.createTransactionId();
    assertThat(creator.startResolveOutcome(abortedId).awaitResult()).isEqualTo(Outcome.ABORTED);
    List<TransactionId> unusedIds =
        List.of(boundId, creator.createPortableTransactionId(), postdatedId, createForeignId());
    creator.crash();

    adoptNetwork(new IdScope("", 8, List.of(earlierGeneration)));

    SimulatedClient client = cluster.addClient(principal);
    for (TransactionId id : unusedIds) {
      assertThat(startCommit(client, id, APPEND).awaitResult())
          .isEqualTo(new TransactionResult.Expired(id));
      assertThat(client.startResolveOutcome(id).awaitResult()).isEqualTo(Outcome.EXPIRED);
    }
    assertThat(client.startResolveOutcome(committedId).awaitResult()).isEqualTo(Outcome.COMMITTED);
    assertThat(startCommit(client, committedId, APPEND).awaitResult())
        .isEqualTo(new TransactionResult.Committed(committedId, /* byEarlierCall= */ true));
    assertRefused(startCommit(client, abortedId, APPEND), RefusalReason.ABORTED);
    assertCommitted(startCommit(client, APPEND));
    assertThat(startImport(addClient()).awaitResult()).isEqualTo(ImportReadiness.READY);
    verifyRecord(3, "10xx");
  }

  /** The IDs stand for those that have committed in the original after the backup. */
  @ParameterizedTest
  @ValueSource(strings = {"read,write:", "read,append:"})
  void nobodyAbortsMemberIdFromBeforeAdoption(String rights) {
    startCluster(3, createSettings().withoutInvariantChecks());
    Principal principal = ImportExpiryScenarioTest.createPrincipal(rights);
    SimulatedClient creator = cluster.addClient(principal);
    TransactionId unusedId = creator.createPortableTransactionId();
    TransactionId openId = creator.createPortableTransactionId();
    startTransaction(
        creator, openId, transaction -> transaction.read(List.of(KEY), records -> {}, () -> {}));
    runSeconds(8);
    creator.crash();

    adoptNetwork(new IdScope("", 8, List.of()));

    SimulatedClient member = cluster.addClient(principal);
    for (TransactionId id : List.of(openId, unusedId)) {
      assertThat(resolveOutcome(id)).isEqualTo(Outcome.EXPIRED);
      assertThat(startCommit(member, id, APPEND).awaitResult())
          .isEqualTo(new TransactionResult.Expired(id));
    }
    assertThat(resolveOutcome(member.createTransactionId())).isEqualTo(Outcome.ABORTED);
    assertCommitted(startCommit(member, APPEND));
  }

  /** The original network has run on, or another one has issued the ID. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void abortOfUnverifiedMemberIdIsExpiredOnceImportMayHaveItsWrites(boolean isAdopted) {
    startCluster(3, createSettings().withoutInvariantChecks());
    if (isAdopted) {
      adoptNetwork(new IdScope("", 8, List.of()));
    }
    Principal principal = ImportExpiryScenarioTest.createPrincipal("read,write:");
    TransactionId id =
        new TransactionId(
            TransactionIdTag.createPortableTag(isAdopted ? "" : "other")
                .restrictTo(principal)
                .drawUuid(addClient().createTransactionId().getCreationMillis(), random));
    assertThat(resolveOutcome(id)).isEqualTo(isAdopted ? Outcome.EXPIRED : Outcome.ABORTED);
    runSeconds(1);

    assertThat(startImport(addClient()).awaitResult()).isEqualTo(ImportReadiness.READY);

    for (SimulatedClient client : List.of(cluster.addClient(principal), addClient())) {
      assertThat(startCommit(client, id, APPEND).awaitResult())
          .isEqualTo(new TransactionResult.Expired(id));
      assertThat(client.startResolveOutcome(id).awaitResult()).isEqualTo(Outcome.EXPIRED);
      assertThat(client.startPeekOutcome(id).awaitResult()).isIn(Outcome.EXPIRED, Outcome.UNKNOWN);
    }
  }

  @Test
  void administratorAbortsNoMemberIdThatOriginalNetworkCreatedAfterAdoption() {
    startCluster(3, createSettings().withoutInvariantChecks());
    adoptNetwork(new IdScope("", 8, List.of()));
    TransactionId id =
        new TransactionId(
            TransactionIdTag.createPortableTag("")
                .restrictTo(ImportExpiryScenarioTest.createPrincipal("read,write:"))
                .drawUuid(addClient().createTransactionId().getCreationMillis(), random));

    assertThat(resolveOutcome(id)).isEqualTo(Outcome.EXPIRED);
    assertThat(addClient().startPeekOutcome(id).awaitResult()).isEqualTo(Outcome.EXPIRED);
    assertThat(startCommit(addClient(), id, APPEND).awaitResult())
        .isEqualTo(new TransactionResult.Expired(id));
  }

  /** Without a check, these batches of IDs with 26 random bits have 7 equal pairs on average. */
  @Test
  void memberOfAdoptedGenerationCreatesDistinctIdsInOneMillisecond() {
    startCluster(3, createSettings().withoutInvariantChecks());
    adoptNetwork(new IdScope("", 8, List.of()));
    SimulatedClient member =
        cluster.addClient(ImportExpiryScenarioTest.createPrincipal("read,write:"));
    assertCommitted(startCommit(member, APPEND));

    for (int batch = 0; batch < 1_000; batch++) {
      assertThat(Stream.generate(member::createPortableTransactionId).limit(1_000).toList())
          .doesNotHaveDuplicates();
      cluster.runFor(Duration.ofMillis(2));
    }
  }

  /** The client has the tags of generation 0, so only the owners can stop its IDs. */
  @ParameterizedTest
  @ValueSource(strings = {"", "read,write:", "append:"})
  void ownersOfAdoptedGenerationLockNoEarlierId(String rights) {
    startCluster(3, createSettings().withoutInvariantChecks());
    SimulatedClient client = cluster.addClient(ImportExpiryScenarioTest.createPrincipal(rights));

    adoptNetwork(new IdScope("", 8, List.of()));

    assertThat(startCommit(client, APPEND).awaitResult().isCommitted()).isFalse();
    verifyRecord(1, "10");
  }

  private void adoptNetwork(IdScope scope) {
    cluster.getNodes().forEach(SimulatedNode::adoptStore);
    cluster.setIdScope(scope);
    cluster.getNodes().forEach(SimulatedNode::start);
    runSeconds(30);
  }

  private TransactionId createForeignId() {
    return new TransactionId(
        TransactionIdTag.createPortableTag("other")
            .drawUuid(addClient().createTransactionId().getCreationMillis(), random));
  }

  private static PendingResult<ImportReadiness> startImport(SimulatedClient importer) {
    return importer.startImportPreparation(
        Duration.ofSeconds(20), ImportPreparation::prepareForeignExport);
  }
}
