package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.CHANGE;
import static org.quorate.testkit.scenario.Messages.matchMessage;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.NodeState.getStoredRecord;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionRequest;
import org.quorate.api.VersionedValue;
import org.quorate.api.Write;
import org.quorate.client.revival.RevivalReport;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Shards;
import org.quorate.protocol.VersionFloors;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.Repair;
import org.quorate.protocol.wire.ReviveRequest;
import org.quorate.testing.KnownBugError;
import org.quorate.testkit.simulation.PendingResult;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.disk.DiskImage;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageRule;

/** The versions of a revived shard lie above those that only its lost owners had. */
class VersionFloorScenarioTest extends MemberScenario {
  private static final String LOST_KEY = "calendar/lost";

  @Test
  void watchSeesNoVersionFall() {
    startWithoutNodeA();
    List<Map<String, VersionedValue>> snapshots = new ArrayList<>();
    var unused = addClient().startWatch(List.of(KEY, LOST_KEY), snapshots::add);
    waitUntil(() -> !snapshots.isEmpty());

    reviveOnNodeA();
    runSeconds(60);

    assertThat(snapshots)
        .containsExactly(
            Map.of(KEY, createValue(2, "lost"), LOST_KEY, createValue(1, "lost")),
            Map.of(
                KEY,
                createValue(getFloor() + 1, "10"),
                LOST_KEY,
                new VersionedValue(getFloor(), null)));
  }

  @Test
  void refusesEveryEarlierVersion() {
    startWithoutNodeA();
    reviveOnNodeA();

    for (long version = 0; version <= 2; version++) {
      assertRefused(startCommit(createPut(KEY, version)), RefusalReason.CONFLICT);
    }
    assertRefused(startCommit(createPut(LOST_KEY, 1)), RefusalReason.CONFLICT);
  }

  @CartesianTest
  void createsKeyOnce(
      @CartesianTest.Values(booleans = {false, true}) boolean expectsFloor,
      @CartesianTest.Values(booleans = {false, true}) boolean readsKey) {
    startWithoutNodeA();
    reviveOnNodeA();
    cluster.addNodes(2);
    cluster.waitUntilSettled();
    TransactionRequest request = createPut(LOST_KEY, expectsFloor ? getFloor() : 0);

    List<Call> rivals =
        addClients(3).stream()
            .map(
                client ->
                    readsKey
                        ? startTransaction(client, createReadAndCommit(LOST_KEY, request))
                        : startCommit(client, request))
            .toList();

    assertCommitsAndRefusals(rivals, 1, RefusalReason.CONFLICT);
    assertThat(addClient().readSnapshot(List.of(LOST_KEY)))
        .containsEntry(LOST_KEY, createValue(getFloor() + 1, "new"));
  }

  /** The member coordinates the first request itself, and needs a delegate for the others. */
  @Test
  void memberWritesUnwrittenKeysAboveFloor() {
    startWithoutNodeA();
    reviveOnNodeA();
    SimulatedClient member = addMember("ada");

    assertCommitted(startCommit(member, createPut(LOST_KEY, 0)));
    assertCommitted(
        startCommit(
            member, TransactionRequest.newBuilder().expect(BAN, 0).append(HISTORY, "a").build()));
    assertCommitted(
        startTransaction(
            member,
            createReadAndCommit(
                CALENDAR, TransactionRequest.newBuilder().put("inbox/bob", "b").build())));

    VersionedValue checked = new VersionedValue(getFloor() + 1, null);
    assertThat(addClient().readSnapshot(List.of(LOST_KEY, BAN, HISTORY, CALENDAR, "inbox/bob")))
        .isEqualTo(
            Map.of(
                LOST_KEY,
                createValue(getFloor() + 1, "new"),
                BAN,
                checked,
                HISTORY,
                createValue(getFloor() + 1, "a"),
                CALENDAR,
                checked,
                "inbox/bob",
                createValue(getFloor() + 1, "b")));
  }

  @Test
  void exportFoldsUpdateOntoFloorAndOmitsUnwrittenKey() {
    startWithoutNodeA();
    reviveOnNodeA();
    // The owner folds overlapping updates by a read.
    dropMessages(Messages.FROM_NODE.and(Messages.READ_REQUEST));
    TransactionRequest credit = TransactionRequest.newBuilder().add(DEPOSIT, 1, 0, 100).build();
    assertThat(
            countCommits(
                addClients(3).stream().map(client -> startCommit(client, credit)).toList()))
        .isEqualTo(3);
    startTransaction(
        addClient(), transaction -> transaction.read(List.of(LOST_KEY), records -> {}, () -> {}));
    awaitLocks(LOST_KEY, 1, nodeA);

    assertThat(addClient().startExport(List.of(), () -> 0).awaitResult().records())
        .isEqualTo(
            Map.of(
                KEY, createValue(getFloor() + 1, "10"), DEPOSIT, createValue(getFloor() + 3, "3")));
  }

  @Test
  void floorSurvivesSplitsAndRestarts() {
    startWithoutNodeA();
    reviveOnNodeA();
    cluster.addNodes(19);
    cluster.waitUntilSettled();
    cluster.getRunningNodes().forEach(SimulatedNode::restart);
    cluster.waitUntilSettled();

    assertThat(getRoute().getShard()).isNotEqualTo(Shards.ROOT);
    assertThat(addClient().readSnapshot(RECORDS.keySet()).values())
        .containsOnly(new VersionedValue(getFloor(), null));
  }

  /** An import sends this request without a read, so it may not know the floor. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ownersRaiseMinVersionOfKeyThatIsExpectedToBeNew(boolean losesFirstVotes) {
    startCluster(3);
    reviveOnNodeA();
    TransactionRequest request =
        TransactionRequest.newBuilder()
            .expect(BAN, 0)
            .write(BAN, new Write.Put(new byte[1], /* minVersion= */ 7))
            .build();
    MessageRule votes = dropMessages(envelope -> losesFirstVotes && envelope.message().hasVotes());

    Call call = startCommit(request);
    runSeconds(6);
    votes.remove();

    assertCommitted(call);
    assertThat(addClient().readSnapshot(List.of(BAN)))
        .containsEntry(BAN, new VersionedValue(getFloor() + 7, new byte[1]));
  }

  @Test
  void floorPassesImportedVersionsExceptThoseNearTheLimit() {
    startCluster(3);
    long ignoredVersion = VersionFloors.MIN_IGNORED_VERSION;
    Record.Builder tombstone = Record.newBuilder().setTimestamp(1);
    installRecords(
        List.of(
            tombstone.setKey(Keys.encodeKey(BAN)).setVersion(HIGH_VERSION + 7).build(),
            tombstone.setKey(Keys.encodeKey(SECRET)).setVersion(ignoredVersion).build()));

    reviveOnNodeA();

    assertThat(getFloor() - 2 * HIGH_VERSION)
        .isBetween(VersionFloors.MIN_GAP, 3 * VersionFloors.MIN_GAP);
    assertThat(
            Maps.transformValues(
                addClient().readSnapshot(List.of(LOST_KEY, KEY, BAN, SECRET)),
                VersionedValue::getVersion))
        .isEqualTo(
            Map.of(
                LOST_KEY,
                getFloor(),
                KEY,
                getFloor() + 1,
                BAN,
                getFloor() + HIGH_VERSION + 7,
                SECRET,
                ignoredVersion));
  }

  @Test
  void ownerMergesNoRecordOfLostChain() {
    startWithoutNodeA();
    Record lost = getStoredRecord(nodeB, LOST_KEY);
    reviveOnNodeA();
    SimulatedClient client = addClient();

    client
        .getSession()
        .getContext()
        .send(
            nodeA.getHost().getPeer(),
            Message.newBuilder().setRepair(Repair.newBuilder().addRecords(lost)));
    runSeconds(1);

    assertThat(client.readSnapshot(List.of(LOST_KEY)))
        .containsEntry(LOST_KEY, new VersionedValue(getFloor(), null));
  }

  @Test
  void secondRevivalRefusesWriteOfFirstLostChain() {
    startWithoutNodeA();
    MessageRule writes = holdMessages(CHANGE);
    SimulatedClient client = addClient();
    startCommit(client, createBlindPut("late"));
    Message write = awaitMessage(CHANGE).message();
    client.crash();
    writes.remove();
    reviveOnNodeA();
    nodeA.restoreFiles(nodeA.captureDisk());
    nodeA.start();
    runSeconds(15);
    MessageRule barrier = dropMessages(matchMessage(Message::hasReceiptLockRequest));
    SimulatedClient operator = cluster.addClient();
    var unused = operator.startRecovery();
    awaitMatches(barrier, 1);

    operator
        .getSession()
        .getContext()
        .send(
            nodeA.getHost().getPeer(),
            write.toBuilder()
                .setLockRequest(CarriedProposal.toDelivery(write.getLockRequest()))
                .clearRouteBranches());

    assertThat(
            awaitMessage(Messages.VOTES.and(matchRecipients(operator)))
                .message()
                .getVotes()
                .getVotes(0)
                .getRefusesWrite())
        .isTrue();
  }

  @Test
  void secondRevivalOnSlowClockPassesFloorOfLostOwner() {
    startWithTwoSurvivors();
    long lostFloor = reviveAndLoseOwner();

    SimulatedNode survivor = cluster.getRunningNodes().get(0);
    survivor.setClockOffset(Duration.ofDays(-30));
    survivor.restart();
    runSeconds(15);
    recoverShards(Duration.ofDays(-30));

    assertThat(addClient().readSnapshot(List.of(KEY)))
        .containsEntry(KEY, createValue(getFloor() + 1, "10"));
    assertThat(getFloor()).isGreaterThan(lostFloor + VersionFloors.MIN_GAP);
  }

  @ParameterizedTest
  @ValueSource(ints = {-300, 86_400})
  void refusesRevivalUntilClockOfOwnerIsCorrected(int offsetSeconds) {
    startWithoutNodeA();
    nodeB.crash();
    nodeC.crash();
    nodeA.setClockOffset(Duration.ofSeconds(offsetSeconds));
    nodeA.start();
    runSeconds(15);

    assertThat(cluster.addClient().startRecovery().awaitResult().failures())
        .singleElement()
        .asString()
        .contains("CLOCKS_DIFFER");

    nodeA.setClockOffset(Duration.ZERO);
    runSeconds(15);
    recoverShards();
  }

  @Test
  void restoreAfterRepeatedRevivalRaisesVersions() {
    startWithTwoSurvivors();
    DiskImage backup = nodeA.captureDisk();
    reviveAndLoseOwner();
    recoverShards();
    long version = getFloor() + 1;
    cluster.getRunningNodes().forEach(SimulatedNode::crash);

    assertThat(reviveFromBackup(backup)).isGreaterThan(version);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void secondRestoreOfOneBackupRaisesVersionsAgain(boolean isBackupRevived) {
    startWithoutNodeA();
    nodeB.crash();
    nodeC.crash();
    if (isBackupRevived) {
      reviveFromBackup(nodeA.captureDisk());
    }
    DiskImage backup = nodeA.captureDisk();
    long version = reviveFromBackup(backup);
    assertCommitted(startCommit(createPut(KEY, version)));

    assertThat(reviveFromBackup(backup)).isGreaterThan(version + 1);
  }

  @Test
  void restoreOfBackupFromBeforeTwoRevivalsRaisesVersions() {
    startWithoutNodeA();
    nodeB.crash();
    nodeC.crash();
    DiskImage backup = nodeA.captureDisk();
    reviveFromBackup(backup);
    long version = reviveFromBackup(nodeA.captureDisk());

    assertThat(reviveFromBackup(backup)).isGreaterThan(version);
  }

  @Test
  void restoresInRandomOrderRaiseVersions() {
    startWithoutNodeA();
    nodeB.crash();
    nodeC.crash();
    Random random = cluster.createRandom();
    List<DiskImage> backups = new ArrayList<>();
    long highestVersion = 2;

    for (int count = 1; count <= 12; count++) {
      backups.add(nodeA.captureDisk());
      long version = reviveFromBackup(backups.get(random.nextInt(count)));
      assertThat(version).isGreaterThan(highestVersion);
      assertCommitted(startCommit(createPut(KEY, version)));
      highestVersion = version + 1;
    }
  }

  /** Its distance from the floor puts such a record 40 s ahead of the clock. */
  @Test
  void restoreOfOlderBackupRaisesVersionOfRecordWithManyCommits() {
    startCluster(3, createSettings().withoutInvariantChecks());
    DiskImage backup = nodeA.captureDisk();
    installRecords(
        List.of(NodeState.getStoredRecord(nodeA, KEY).toBuilder().setVersion(45_000_000).build()));
    nodeB.crash();
    nodeC.crash();
    long version = reviveFromBackup(nodeA.captureDisk());

    assertThat(reviveFromBackup(backup)).isGreaterThan(version);
  }

  /** The clock has passed the stored versions, but not the stored timestamp. */
  @Test
  void secondRevivalKeepsGapIfClockPrecedesCommit() {
    startWithoutNodeA();
    reviveOnNodeA();
    runSeconds(600);
    assertCommitted(startCommit(createRevivedPut("new")));
    long version = getFloor() + 2;

    assertThat(reviveFromBackup(nodeA.captureDisk(), Duration.ofMinutes(-5)))
        .isGreaterThan(version + VersionFloors.MIN_GAP);
  }

  @Test
  @ExpectedToFail(value = "restore-lowers-versions", withExceptions = KnownBugError.class)
  void secondRestoreOnSlowClockRaisesVersions() {
    startWithoutNodeA();
    nodeB.crash();
    nodeC.crash();
    DiskImage backup = nodeA.captureDisk();
    runSeconds(600);
    long version = reviveFromBackup(backup);

    long secondVersion = reviveFromBackup(backup, Duration.ofMinutes(-5));

    assertThat(secondVersion).isGreaterThan(VersionFloors.MIN_GAP);
    KnownBugError.throwIf(secondVersion <= version);
  }

  @Test
  void runningClientReadsNoLowerVersionAfterRestoreOnSlowClock() {
    startWithoutNodeA();
    nodeB.crash();
    nodeC.crash();
    DiskImage backup = nodeA.captureDisk();
    runSeconds(600);
    long version = reviveFromBackup(backup);
    SimulatedClient client = addClient();
    assertThat(client.readSnapshot(List.of(KEY)).get(KEY).getVersion()).isEqualTo(version);
    nodeA.setClockOffset(Duration.ofMinutes(-5));
    nodeA.restoreFiles(backup);
    nodeA.start();
    runSeconds(15);
    recoverShards(Duration.ofMinutes(-5));
    assertThat(getFloor()).isLessThan(version);

    for (int readCount = 0; readCount < 3; readCount++) {
      assertUnreadable(client);
    }
  }

  private void startWithTwoSurvivors() {
    startCluster(5, createSettings().withoutInvariantChecks());
    cluster.getOwners(KEY).subList(2, 5).forEach(SimulatedNode::crash);
    cluster.setBootstrapNodes(List.of(nodeA, nodeB));
    runSeconds(15);
  }

  /** Returns the floor of a revival whose source has heard nothing since the merge. */
  private long reviveAndLoseOwner() {
    Predicate<Envelope> confirmation =
        matchMessage(message -> message.getReviveRequest().getStep() == ReviveRequest.Step.CONFIRM);
    dropMessages(confirmation);
    PendingResult<RevivalReport> recovery = cluster.addClient().startRecovery();
    cluster.isolatePeers(List.of(findNode(awaitMessage(confirmation).recipient())));
    assertThat(recovery.awaitResult().failures()).isEmpty();
    assertCommitted(startCommit(createRevivedPut("lost")));
    long floor = getFloor();
    cluster.getOwners(KEY).forEach(SimulatedNode::crash);
    cluster.getClients().forEach(SimulatedClient::crash);
    removeNetworkFaults();
    runSeconds(15);
    return floor;
  }

  /** Returns the version of {@link #KEY} after a revival from {@code backup} alone. */
  private long reviveFromBackup(DiskImage backup) {
    return reviveFromBackup(backup, Duration.ZERO);
  }

  private long reviveFromBackup(DiskImage backup, Duration clockOffset) {
    nodeA.setClockOffset(clockOffset);
    cluster.stopAgreementChecks();
    cluster.getClients().forEach(SimulatedClient::crash);
    cluster.setBootstrapNodes(List.of(nodeA));
    nodeA.restoreFiles(backup);
    nodeA.start();
    runSeconds(15);
    recoverShards(clockOffset);
    return addClient().readSnapshot(List.of(KEY)).get(KEY).getVersion();
  }

  /** Commits version 2 of {@link #KEY} and version 1 of {@link #LOST_KEY} on B and C alone. */
  private void startWithoutNodeA() {
    startCluster(3);
    nodeA.crash();
    writeRecords(Map.of(KEY, "lost", LOST_KEY, "lost"));
  }

  private void reviveOnNodeA() {
    nodeB.crash();
    nodeC.crash();
    nodeA.restart();
    runSeconds(15);
    recoverShards();
  }

  private static TransactionRequest createPut(String key, long expectedVersion) {
    return TransactionRequest.newBuilder().expect(key, expectedVersion).put(key, "new").build();
  }
}
