package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.quorate.api.ExportOptions;
import org.quorate.api.ExportSummary;
import org.quorate.api.Outcome;
import org.quorate.api.Principal;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.protocol.TransactionIdTag;
import org.quorate.protocol.TransactionIdTag.TimeSource;
import org.quorate.protocol.bulk.ImportReadiness;
import org.quorate.testkit.simulation.SimulatedClient;

/** An import expires the IDs that may be older than it, and no others. */
final class ImportExpiryScenarioTest extends ShardedScenario {
  private static final TransactionRequest APPEND =
      TransactionRequest.newBuilder().append(KEY, "x").build();

  /**
   * With only the right to append, a member needs a delegate, which has an ID of its own. The
   * client waits for the nearer date and then tries to commit, and only resolves the other.
   */
  @CartesianTest
  void importExpiresIdThatLocalClockOfEarlierReleaseDatedAfterIt(
      @CartesianTest.Values(strings = {"", "read,write:", "append:"}) String rights,
      @CartesianTest.Values(longs = {9_000, 3_600_000}) long leadMillis) {
    startCluster(3);
    Principal principal = createPrincipal(rights);
    SimulatedClient client = cluster.addClient(principal);
    long wrongMillis = getCreationMillis(client.createTransactionId()) + leadMillis;
    TransactionId id =
        new TransactionId(
            TransactionIdTag.createPortableTag("")
                .restrictTo(principal)
                .drawUuid(wrongMillis, TimeSource.UNCHECKED_LOCAL, new Random(1)));

    markImport();

    assertThat(startCommit(client, id, APPEND).awaitResult())
        .isEqualTo(new TransactionResult.Expired(id));
    assertThat(resolveOutcome(id)).isEqualTo(Outcome.EXPIRED);
    assertCommitted(startCommit(client, APPEND));
    verifyRecord(2, "10x");
  }

  /** No export can then hold the effects of such an ID that is dated after its import. */
  @ParameterizedTest
  @ValueSource(strings = {"", "read,write:", "append:"})
  void idThatLocalClockDatedFarAheadNeverCommits(String rights) {
    startCluster(3);
    SimulatedClient client = cluster.addClient(createPrincipal(rights));
    client.setClockOffset(Duration.ofMinutes(1));
    TransactionId portableId = client.createPortableTransactionId();
    TransactionId boundId = createOfflineId(client, Duration.ofMinutes(1));

    assertRefused(startCommit(client, portableId, APPEND), RefusalReason.ABORTED);
    assertRefused(startCommit(client, boundId, APPEND), RefusalReason.ABORTED);

    runSeconds(90);
    assertRefused(startCommit(client, portableId, APPEND), RefusalReason.ABORTED);
    assertRefused(startCommit(client, boundId, APPEND), RefusalReason.ABORTED);
    assertCommitted(startCommit(client, APPEND));
    verifyRecord(2, "10x");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "read,write:", "append:"})
  void idOfClientThatNoNodeAnsweredAfterImportIsAborted(String rights) {
    startCluster(3);
    markImport();
    SimulatedClient client = cluster.addClient(createPrincipal(rights));
    cluster.isolatePeers(List.of(client));
    TransactionId id = client.createTransactionIdForKeys(List.of(KEY));
    TransactionId unusedId = client.createTransactionIdForKeys(List.of(KEY));

    assertRefused(startCommit(client, id, APPEND), RefusalReason.UNAVAILABLE);
    removeNetworkFaults();

    assertThat(cluster.addClient(createPrincipal(rights)).startResolveOutcome(id).awaitResult())
        .isEqualTo(Outcome.ABORTED);
    assertCommitted(startCommit(client, unusedId, APPEND));
    verifyRecord(2, "10x");
  }

  @Test
  void idThatLocalClockDatedCommitsAfterItsDateAndKeepsItsOutcome() {
    startCluster(3);
    SimulatedClient client = cluster.addClient();
    TransactionId id = createOfflineId(client, Duration.ofSeconds(8));
    assertCommitted(startCommit(client, id, APPEND));
    assertThat(getCreationMillis(addClient().createTransactionId()))
        .isGreaterThan(getCreationMillis(id));

    markImport();

    assertThat(startCommit(addClient(), id, APPEND).awaitResult())
        .isEqualTo(new TransactionResult.Committed(id, /* byEarlierCall= */ true));
    verifyRecord(2, "10x");
  }

  @Test
  void memberDoesNotExpireAdministratorIdThatIsYoungerThanImport() {
    startCluster(3);
    SimulatedClient administrator = addClient();
    TransactionId olderId = administrator.createTransactionId();
    runSeconds(1);
    markImport();
    runSeconds(1);
    TransactionId youngerId = administrator.createTransactionId();
    Principal ada = MemberScenario.createMember("ada");

    assertThat(List.of(olderId, youngerId))
        .extracting(id -> cluster.addClient(ada).startResolveOutcome(id).awaitResult())
        .containsExactly(Outcome.EXPIRED, Outcome.UNKNOWN);

    assertThat(List.of(olderId, youngerId))
        .extracting(id -> startCommit(cluster.addClient(ada), id, APPEND).awaitResult())
        .containsExactly(
            new TransactionResult.Expired(olderId), new TransactionResult.Unknown(youngerId));

    assertCommitted(startCommit(administrator, youngerId, APPEND));
    assertThat(startCommit(cluster.addClient(ada), youngerId, APPEND).awaitResult())
        .isEqualTo(new TransactionResult.Unknown(youngerId));
    verifyRecord(2, "10x");
  }

  /** The unused ID stands for one whose outcome was lost. */
  @ParameterizedTest
  @ValueSource(ints = {1, 8_760})
  void importExpiresIdThatFastNodesDatedBeforeExport(int offsetHours) {
    startCluster(3);
    cluster.getNodes().forEach(node -> node.setClockOffset(Duration.ofHours(offsetHours)));
    runSeconds(120);
    SimulatedClient creator = addClient();
    TransactionId id = creator.createPortableTransactionId();
    assertCommitted(startCommit(creator, APPEND));
    List<ExportSummary> exports = new ArrayList<>();
    creator.startExport(List.of(KEY), () -> 0, ExportOptions.DEFAULT, exports::add).awaitResult();
    cluster.getNodes().forEach(node -> node.setClockOffset(Duration.ZERO));
    runSeconds(120);

    markImport(exports.get(0).timestamp());

    assertThat(startCommit(addClient(), id, APPEND).awaitResult())
        .isEqualTo(new TransactionResult.Expired(id));
    assertCommitted(startCommit(addClient(), APPEND));
    verifyRecord(3, "10xx");
  }

  @Test
  void portableIdOfIdleClientCommitsAfterImportOfFutureExport() {
    startCluster(3);
    SimulatedClient idleClient = addClient();
    long nowMillis = getCreationMillis(idleClient.createTransactionId());

    markImport((nowMillis + Duration.ofHours(1).toMillis()) * 1_000);

    List<TransactionId> ids = new ArrayList<>();
    idleClient.execute(() -> idleClient.getSession().createPortableTransactionId(3_000, ids::add));
    waitUntil(() -> !ids.isEmpty());
    assertCommitted(startCommit(idleClient, ids.get(0), APPEND));
    verifyRecord(2, "10x");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "read,write:", "append:"})
  void firstCallOfIdleClientIsNotExpiredAfterImportOfFutureExport(String rights) {
    SimulatedClient idleClient = importFutureExportBesideClient(rights);

    assertRefused(startCommit(idleClient, APPEND), RefusalReason.UNAVAILABLE);

    assertCommitted(
        startCommit(idleClient, idleClient.createTransactionIdForKeys(List.of(KEY)), APPEND));
    verifyRecord(3, "10xx");
  }

  /** The export may hold the effects of an earlier call, and has not reached the ID's shard. */
  @Test
  void portableIdOfMemberStaysExpiredAfterPartialImportOfFutureExport() {
    startShardedCluster(createSettings());
    SimulatedClient member = cluster.addClient(createPrincipal("append:"));
    TransactionId id =
        Stream.generate(member::createPortableTransactionId)
            .filter(other -> cluster.getDecisionOwners(other).equals(decisionOwners))
            .findFirst()
            .orElseThrow();
    long exportTimestamp = (getCreationMillis(id) + Duration.ofHours(1).toMillis()) * 1_000;
    SimulatedClient importer = addClient();
    cluster.blockLinks(List.of(importer), decisionOwners);
    importer.startImportPreparation(
        Duration.ofSeconds(5), preparation -> preparation.prepareOwnExport(exportTimestamp));
    runSeconds(6);

    assertThat(startCommit(member, id, APPEND).awaitResult())
        .isEqualTo(new TransactionResult.Expired(id));
    assertThat(resolveOutcome(id)).isEqualTo(Outcome.EXPIRED);
  }

  /** Returns a client with {@code rights} that has been idle since before the import. */
  private SimulatedClient importFutureExportBesideClient(String rights) {
    startCluster(3);
    SimulatedClient idleClient = cluster.addClient(createPrincipal(rights));
    assertCommitted(
        startCommit(idleClient, idleClient.createTransactionIdForKeys(List.of(KEY)), APPEND));
    long nowMillis = getCreationMillis(idleClient.createTransactionId());
    markImport((nowMillis + Duration.ofHours(1).toMillis()) * 1_000);
    runSeconds(15);
    return idleClient;
  }

  @Test
  void firstCallIsRefusedIfSlowLocalClockDatedItsIdBelowRetention() {
    startCluster(3, createExpiringSettings());
    awaitDeletion(addClient().createTransactionId());
    SimulatedClient client = cluster.addClient();
    TransactionId id = createOfflineId(client, Duration.ofDays(-1));

    verifyUnusedIdIsRefusedAndExpired(client, id);

    assertCommitted(startCommit(client, APPEND));
    verifyRecord(2, "10x");
  }

  /** The import has reached the shard of the record, and not the shard of the ID. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void idThatPartialImportHasExpiredNeverCommits(boolean isBound) {
    startShardedCluster(createSettings());
    SimulatedClient creator = addClient();
    TransactionId id =
        isBound
            ? createRemoteId(creator)
            : Stream.generate(creator::createPortableTransactionId)
                .filter(other -> cluster.getDecisionOwners(other).equals(decisionOwners))
                .findFirst()
                .orElseThrow();
    runSeconds(1);
    SimulatedClient importer = addClient();
    cluster.blockLinks(List.of(importer), decisionOwners);
    importer.startImportPreparation(
        Duration.ofSeconds(5), preparation -> preparation.prepareOwnExport(0));
    runSeconds(6);
    assertThat(startCommit(creator, id, APPEND).awaitResult())
        .isEqualTo(new TransactionResult.Expired(id));

    TransactionRequest emptyRequest = TransactionRequest.newBuilder().build();
    assertThat(startCommit(creator, id, emptyRequest).awaitResult().isCommitted()).isFalse();
    // No export can hold the effects of a bound ID whose first call was expired.
    Outcome expected = isBound ? Outcome.ABORTED : Outcome.EXPIRED;
    assertThat(resolveOutcome(id)).isEqualTo(expected);
    markImport();
    assertThat(resolveOutcome(id)).isEqualTo(expected);
    SimulatedClient member = cluster.addClient(MemberScenario.createMember("ada"));
    assertThat(member.startResolveOutcome(id).awaitResult()).isEqualTo(expected);
    verifyRecord(1, "10");
  }

  /** The first call has sent nothing under the ID, so its caller may retry with a new one. */
  private void verifyUnusedIdIsRefusedAndExpired(SimulatedClient client, TransactionId id) {
    assertThat(startCommit(client, id, APPEND).awaitResult())
        .isInstanceOfSatisfying(
            TransactionResult.Refused.class,
            refused -> assertThat(refused.reason()).isEqualTo(RefusalReason.UNAVAILABLE));
    assertThat(startCommit(client, id, APPEND).awaitResult())
        .isEqualTo(new TransactionResult.Expired(id));
  }

  /** Returns a member with {@code rights} on the key, or without any the administrator. */
  static Principal createPrincipal(String rights) {
    return rights.isEmpty()
        ? Principal.ADMINISTRATOR
        : MemberScenario.createMember("ada", rights + KEY);
  }

  /** Returns an ID that {@code client} dates by its own clock, while no node answers. */
  private TransactionId createOfflineId(SimulatedClient client, Duration clockOffset) {
    client.setClockOffset(clockOffset);
    cluster.isolatePeers(List.of(client));
    TransactionId id = client.createTransactionIdForKeys(List.of(KEY));
    removeNetworkFaults();
    return id;
  }

  private void markImport() {
    markImport(/* exportTimestamp= */ 0);
  }

  private void markImport(long exportTimestamp) {
    assertThat(
            addClient()
                .startImportPreparation(
                    Duration.ofSeconds(20),
                    preparation -> preparation.prepareOwnExport(exportTimestamp))
                .awaitResult())
        .isEqualTo(ImportReadiness.READY);
  }
}
