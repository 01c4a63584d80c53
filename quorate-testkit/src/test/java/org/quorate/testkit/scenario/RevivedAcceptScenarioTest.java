package org.quorate.testkit.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;
import static org.quorate.testkit.scenario.NodeState.getStoredRecord;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.quorate.api.Outcome;
import org.quorate.api.Permission;
import org.quorate.api.Principal;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.client.revival.InDoubtList;
import org.quorate.client.revival.RevivalPlan;
import org.quorate.node.state.NodeStore;
import org.quorate.protocol.Ballots;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Records;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Proposal;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.RegisterRequest;
import org.quorate.protocol.wire.ReviveReply;
import org.quorate.testing.KnownBugError;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.disk.DiskImage;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageRule;

/** The survivors of a decision shard have accepted a COMMIT, and do not know its outcome. */
class RevivedAcceptScenarioTest extends ShardedScenario {
  /** What the owners of {@link #otherKey} keep of a commit that they have applied. */
  enum Evidence {
    WRITER_OF_READ_LOCKED_KEY,
    WRITER_OF_VOTED_KEY,
    TIMESTAMP_OF_GUARDED_UPDATE,
    CACHED_DECISION
  }

  @Override
  boolean permitsStagedCommit() {
    return false;
  }

  @Test
  void expiresAndListsIdThatLostMajorityHasAborted() {
    startCluster(3, createSettings().withoutInvariantChecks());
    SimulatedClient client = addClient();
    Call call =
        startMinorityAccept(
            client, client.createPortableTransactionId(), List.of(nodeC), List.of(nodeA, nodeB));
    nodeC.crash();
    removeNetworkFaults();
    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.ABORTED);
    nodeA.crash();
    nodeB.crash();
    runSeconds(1);
    nodeC.start();
    cluster.setBootstrapNodes(List.of(nodeC));
    runSeconds(15);

    InDoubtList inDoubt = requireNonNull(recoverShards().inDoubt());

    assertThat(startCommit(addClient(), call.id(), createBlindPut("7")).awaitResult())
        .isInstanceOf(TransactionResult.Expired.class);
    assertThat(cluster.readRecords(List.of(KEY))).containsEntry(KEY, "10");
    assertThat(inDoubt.transactions())
        .contains(
            new InDoubtList.Transaction(false, Set.of(call.id()), Set.of(Keys.encodeKey(KEY))));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void expiresIdWhoseLocksWereReleased(boolean clearsCachedDecisions) {
    startShardedCluster(createSettings().withoutInvariantChecks());
    List<SimulatedNode> lostOwners = decisionOwners.subList(1, 7);
    Call call = abandonBesideAcceptors(decisionOwners.subList(0, 1), lostOwners);
    lostOwners.forEach(SimulatedNode::crash);
    if (clearsCachedDecisions) {
      restartOwners(keyOwners);
    }
    decisionOwners.get(0).start();
    runSeconds(15);

    recoverShards();

    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.EXPIRED);
    assertThat(cluster.readRecords(List.of(KEY))).containsEntry(KEY, "rival");
  }

  /** The record is dated ahead, so both appends get the timestamp that follows it. */
  @Test
  void rivalAppendWithSameTimestampProvesNoCommit() {
    startShardedCluster(createSettings().withoutInvariantChecks());
    Record record = getStoredRecord(nodeA, KEY);
    installRecords(
        List.of(
            record.toBuilder()
                .setVersion(2)
                .setTimestamp(record.getTimestamp() + TimeUnit.MINUTES.toMicros(30))
                .build()));
    SimulatedNode survivor = decisionOwners.get(0);
    List<SimulatedNode> lostOwners = decisionOwners.subList(1, 7);
    SimulatedClient client = addClient();
    Call call =
        startMinorityAccept(
            client,
            createRemoteId(client),
            TransactionRequest.newBuilder().append(KEY, "a").append(otherKey, "a").build(),
            List.of(survivor),
            lostOwners);
    long timestamp =
        NodeState.listStoredRows(survivor, NodeStore.Table.REGISTERS, getReceiptKey(call.id()))
            .get(0)
            .getRegisters(0)
            .getAccepted()
            .getCommitTimestamp();
    survivor.crash();
    removeNetworkFaults();
    dropMessages(Messages.ELECTION.and(matchRecipients(decisionOwners)));
    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.ABORTED);
    awaitLocks(KEY, 0, keyOwners.toArray(SimulatedNode[]::new));
    SimulatedClient rival = addClient();
    assertCommitted(
        startCommit(
            rival,
            createIdInShardOf(rival, KEY),
            TransactionRequest.newBuilder().append(KEY, "b").build()));
    waitUntil(() -> getStoredRecord(nodeA, KEY).getTimestamp() == timestamp);
    lostOwners.forEach(SimulatedNode::crash);
    removeNetworkFaults();
    restartOwners(keyOwners);
    restartOwners(otherOwners);
    survivor.start();
    runSeconds(15);

    recoverShards();

    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.EXPIRED);
    assertThat(cluster.readRecords(List.of(KEY, otherKey)))
        .isEqualTo(Map.of(KEY, "10b", otherKey, "10"));
    assertThat(cluster.sumCounters()).containsKey("unproven_commits_abandoned");
  }

  /** The restored stores have forgotten their votes for the abort. */
  @CartesianTest
  void expiresAbortedIdBesideStoresFromEarlierBackup(
      @CartesianTest.Values(ints = {1, 2}) int restoredCount,
      @CartesianTest.Values(booleans = {false, true}) boolean isEarlierRelease) {
    startCluster(3, createSettings().withoutInvariantChecks());
    List<SimulatedNode> others = List.of(nodeA, nodeB);
    var disks = others.stream().map(SimulatedNode::captureDisk).toList();
    SimulatedClient client = addClient();
    Call call = startMinorityAccept(client, client.createTransactionId(), List.of(nodeC), others);
    if (isEarlierRelease) {
      NodeState.stopWithoutAcceptors(nodeC);
    }
    nodeC.restoreFiles(nodeC.captureDisk());
    removeNetworkFaults();
    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.ABORTED);
    others.forEach(SimulatedNode::crash);
    runSeconds(1);
    for (int index = 0; index < restoredCount; index++) {
      others.get(index).restoreFiles(disks.get(index));
      others.get(index).start();
    }
    nodeC.start();
    cluster.setBootstrapNodes(List.of(nodeC));
    runSeconds(15);

    recoverShards();

    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.EXPIRED);
    assertThat(cluster.readRecords(List.of(KEY))).containsEntry(KEY, "10");
  }

  /** Every store is from before the break that has overturned an earlier release's COMMIT. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void expiresIdThatBreakHasAbortedAfterBackupOfAllAccepts(boolean oneOwnerHasWrite) {
    startCluster(3, createSettings().withoutInvariantChecks());
    MessageRule writes =
        dropMessages(
            Messages.CHANGE
                .and(oneOwnerHasWrite ? matchRecipients(nodeA, nodeB) : envelope -> true)
                .or(Messages.PROBE));
    // Otherwise C would report its write, and the lock would be kept.
    dropMessages(Messages.matchMessage(Message::hasBreakRequest).and(matchRecipients(nodeC)));
    CarriedProposal.replaceNextProposal(cluster);
    Call call = startCommit(createBlindPut("7"));
    waitUntil(() -> cluster.getNodes().stream().allMatch(node -> hasOnlyAccepted(node, call.id())));
    call.client().crash();
    cluster.runFor(Duration.ofMillis(100));
    var disks = cluster.getNodes().stream().map(SimulatedNode::captureDisk).toList();
    awaitLocks(KEY, 0, nodeA, nodeB);
    writes.remove();
    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.ABORTED);
    restoreAllNodes(disks);

    recoverShards();

    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.EXPIRED);
    assertThat(cluster.readRecords(List.of(KEY))).containsEntry(KEY, "10");
  }

  /** The restored stores are a majority, and name a quorum of acceptors. */
  @Test
  @ExpectedToFail(value = "recover-needs-second-run", withExceptions = KnownBugError.class)
  void expiresIdThatWasAbandonedAfterBackup() {
    startShardedCluster(createSettings().withoutInvariantChecks());
    List<SimulatedNode> others = decisionOwners.subList(1, 7);
    var disks = others.stream().map(SimulatedNode::captureDisk).toList();
    Call call = abandonBesideAcceptors(decisionOwners.subList(0, 1), others);
    others.forEach(SimulatedNode::crash);
    decisionOwners.get(0).start();
    NodeState.stopWithQuorumOfAcceptors(decisionOwners.get(0));
    decisionOwners.get(0).restoreFiles(decisionOwners.get(0).captureDisk());
    for (int index = 0; index < 3; index++) {
      others.get(index).restoreFiles(disks.get(index));
    }
    decisionOwners.subList(0, 4).forEach(SimulatedNode::start);
    runSeconds(15);

    // Another shard of these nodes may start a copy, which makes the operator repeat the command.
    var report = cluster.addClient().startRecovery().awaitResult();
    if (report.failures().isEmpty()) {
      assertThat(report.openedShards()).isNotEmpty();
    } else {
      assertThat(report.failures())
          .filteredOn(failure -> !failure.contains("stays closed, because shard"))
          .singleElement()
          .asString()
          .endsWith("OWNER_RUNNING");
      recoverShards();
    }

    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.EXPIRED);
    KnownBugError.throwIf(!report.failures().isEmpty());
  }

  @ParameterizedTest
  @EnumSource
  void completesCommitThatOtherShardHasApplied(Evidence evidence) {
    startShardedCluster(createSettings().withoutInvariantChecks());
    List<SimulatedNode> survivors = decisionOwners.subList(4, 7);
    dropMessages(Messages.ANNOUNCEMENT.and(matchRecipients(survivors)));
    dropMessages(Messages.OUTCOME.and(matchRecipients(keyOwners)));
    // The survivors get the proposal even if the other owners are a quorum of backups.
    MessageRule proposals =
        dropMessages(Messages.REGISTER_REQUEST.and(matchRecipients(decisionOwners.subList(0, 3))));
    TransactionRequest.Builder request = TransactionRequest.newBuilder().put(KEY, "7");
    switch (evidence) {
      case WRITER_OF_VOTED_KEY -> request.expect(KEY, 1).expect(otherKey, 1).put(otherKey, "13");
      case TIMESTAMP_OF_GUARDED_UPDATE -> request.expect(KEY, 1).add(otherKey, 3, 0, 100);
      default -> request.put(otherKey, "13");
    }
    SimulatedClient client = addClient();
    Call call = startCommit(client, createRemoteId(client), request.build());
    assertCommitted(call);
    proposals.remove();
    waitUntil(
        () ->
            otherOwners.stream()
                .allMatch(node -> getStoredRecord(node, otherKey).getVersion() == 2));
    client.crash();
    decisionOwners.subList(0, 4).forEach(SimulatedNode::crash);
    runSeconds(1);
    removeNetworkFaults();
    assertThat(survivors).allMatch(node -> hasOnlyAccepted(node, call.id()));
    if (evidence == Evidence.CACHED_DECISION) {
      SimulatedClient writer = addClient();
      assertCommitted(
          startCommit(
              writer,
              createIdInShardOf(writer, otherKey),
              TransactionRequest.newBuilder().put(otherKey, "13").build()));
    } else {
      restartOwners(otherOwners);
    }
    runSeconds(15);

    // With the full invite, the command would find the record before the recovery asks for it.
    Principal node =
        new Principal(Principal.Kind.NODE, "laptop", List.of(), 0, Principal.NO_EXPIRY, 0);
    assertThat(cluster.addClient(node).startRecovery().awaitResult().failures()).isEmpty();

    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.COMMITTED);
    assertThat(cluster.readRecords(List.of(KEY, otherKey)))
        .isEqualTo(Map.of(KEY, "7", otherKey, "13"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsUnannouncedCommitAcrossMoveOfAllStores(boolean isEarlierRelease) {
    assumeFalse(permitsStagedCommit(), "StagedRevivalScenarioTest has this expected failure");
    startCluster(3);
    dropMessages(Messages.ANNOUNCEMENT.or(Messages.RECOVERY));
    Call call = startCommit(createBlindPut("7"));
    assertCommitted(call);
    call.client().crash();
    assertThat(cluster.getNodes()).noneMatch(node -> getStoredRecord(node, KEY).getVersion() > 1);
    if (isEarlierRelease) {
      cluster.getNodes().forEach(NodeState::stopWithoutAcceptors);
    }
    cluster.getNodes().forEach(node -> node.restoreFiles(node.captureDisk()));
    runSeconds(1);
    removeNetworkFaults();
    cluster.getNodes().forEach(SimulatedNode::start);
    runSeconds(30);

    recoverShards();

    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.COMMITTED);
    verifyRecord(getFloor() + 2, "7");
  }

  /** No survivor has a trace of the attempt. One shard has applied it, and another has its lock. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void completesCommitThatOnlyRecordShows(boolean isGuardedUpdate) {
    Call call = loseOutcomeOfPartlyAppliedCommit(isGuardedUpdate);

    recoverShards();

    assertThat(cluster.readRecords(List.of(KEY, otherKey)))
        .isEqualTo(Map.of(KEY, "7", otherKey, "13"));
    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.EXPIRED);
    assertThat(cluster.sumCounters()).containsKey("lost_outcomes_restored");
  }

  /** The restart clears the cached decisions, so no record and no cache names the attempt. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void completesCommitWhoseAppliedKeyHasChangedAgain(boolean isGuardedUpdate) {
    Call call = loseOutcomeOfPartlyAppliedCommit(isGuardedUpdate);
    incrementOtherKey();
    restartOwners(otherOwners);

    recoverShards();

    assertThat(cluster.readRecords(List.of(KEY, otherKey)))
        .isEqualTo(Map.of(KEY, "7", otherKey, "14"));
    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.EXPIRED);
  }

  /** Applied commits are local to a node, and a handoff does not copy them. */
  @Test
  @ExpectedToFail(value = "revival-half-applies", withExceptions = KnownBugError.class)
  void completesCommitWhoseAppliedKeyHasChangedAgainAndLostAllItsOwners() {
    loseOutcomeOfPartlyAppliedCommit(/* isGuardedUpdate= */ false);
    incrementOtherKey();
    for (SimulatedNode owner : otherOwners) {
      owner.crash();
      waitUntil(() -> !cluster.getOwners(otherKey).contains(owner));
      runSeconds(30);
    }

    recoverShards();

    Map<String, String> records = cluster.readRecords(List.of(KEY, otherKey));
    KnownBugError.throwIf(records.equals(Map.of(KEY, "10", otherKey, "14")));
    assertThat(records).isEqualTo(Map.of(KEY, "7", otherKey, "14"));
  }

  private void incrementOtherKey() {
    SimulatedClient writer = addClient();
    assertCommitted(
        startCommit(
            writer,
            createIdInShardOf(writer, otherKey),
            TransactionRequest.newBuilder().expect(otherKey, 2).put(otherKey, "14").build()));
    waitUntil(
        () ->
            otherOwners.stream()
                .allMatch(node -> getStoredRecord(node, otherKey).getVersion() == 3));
  }

  /** Leaves {@link #otherKey} applied, {@link #KEY} locked, and no outcome at a survivor. */
  private Call loseOutcomeOfPartlyAppliedCommit(boolean isGuardedUpdate) {
    startShardedCluster(createSettings().withoutInvariantChecks());
    dropMessages(
        matchRecipients(decisionOwners.subList(4, 7))
            .and(Messages.COMMIT_PROTOCOL.or(Messages.OUTCOME)));
    dropMessages(Messages.OUTCOME.and(matchRecipients(keyOwners)));
    TransactionRequest.Builder request =
        TransactionRequest.newBuilder().expect(KEY, 1).put(KEY, "7");
    if (isGuardedUpdate) {
      request.add(otherKey, 3, 0, 100);
    } else {
      request.put(otherKey, "13");
    }
    SimulatedClient client = addClient();
    Call call = startCommit(client, createRemoteId(client), request.build());
    assertCommitted(call);
    waitUntil(() -> getStoredRecord(otherOwners.get(0), otherKey).getVersion() == 2);
    client.crash();
    decisionOwners.subList(0, 4).forEach(SimulatedNode::crash);
    runSeconds(1);
    removeNetworkFaults();
    runSeconds(15);
    assertThat(keyOwners).allMatch(node -> getStoredRecord(node, KEY).getVersion() == 1);
    return call;
  }

  /** Only the lost decision owners know the outcome, which a reader can learn from them. */
  @Test
  void revivalOfDecisionShardLowersNoVersionThatSnapshotHasShown() {
    startShardedCluster(createSettings().withoutInvariantChecks());
    dropMessages(
        matchRecipients(decisionOwners.subList(4, 7))
            .and(Messages.COMMIT_PROTOCOL.or(Messages.OUTCOME)));
    dropMessages(Messages.OUTCOME.and(matchRecipients(keyOwners)));
    SimulatedClient client = addClient();
    SimulatedClient reader = addClient();
    assertCommitted(startCommit(client, createRemoteId(client), createBlindPut("7")));
    client.crash();
    reader.setTimeout(Duration.ofSeconds(2));
    long shownVersion =
        reader
            .startSnapshot(List.of(KEY))
            .awaitResult()
            .map(records -> records.get(KEY).getVersion())
            .orElse(1L);
    reader.crash();
    decisionOwners.subList(0, 4).forEach(SimulatedNode::crash);
    runSeconds(1);
    removeNetworkFaults();
    runSeconds(15);

    recoverShards();

    assertThat(addClient().readSnapshot(List.of(KEY)).get(KEY).getVersion())
        .isGreaterThanOrEqualTo(shownVersion);
  }

  /** A function that waits behind the lock learns the outcome from the decision owners. */
  @Test
  void revivalOfDecisionShardLowersNoVersionThatFunctionHasRead() {
    startShardedCluster(createSettings().withoutInvariantChecks());
    dropMessages(
        matchRecipients(decisionOwners.subList(4, 7))
            .and(Messages.COMMIT_PROTOCOL.or(Messages.OUTCOME)));
    dropMessages(Messages.OUTCOME.and(matchRecipients(keyOwners)));
    SimulatedClient writer = addClient();
    SimulatedClient reader = addClient();
    assertCommitted(startCommit(writer, createRemoteId(writer), createBlindPut("7")));
    LongAccumulator readVersion = startVersionRead(reader);
    runSeconds(2);
    loseOwnersAndRecover(decisionOwners.subList(0, 4));

    assertThat(addClient().readSnapshot(List.of(KEY)).get(KEY).getVersion())
        .isGreaterThanOrEqualTo(readVersion.get());
  }

  /** One owner of {@link #KEY} has applied the commit, and stops before any other learns it. */
  @Test
  @ExpectedToFail(
      value = "revival-lowers-version-in-healthy-shard",
      withExceptions = KnownBugError.class)
  void revivalLowersNoReadVersionAfterLossOfOnlyInformedKeyOwner() {
    startShardedCluster(createSettings().withoutInvariantChecks());
    dropMessages(
        matchRecipients(decisionOwners.subList(4, 7))
            .and(Messages.COMMIT_PROTOCOL.or(Messages.OUTCOME)));
    dropMessages(
        Messages.OUTCOME.or(Messages.REPAIR).and(matchRecipients(keyOwners.subList(1, 7))));
    SimulatedClient reader = addClient();
    SimulatedClient writer = addClient();
    assertCommitted(startCommit(writer, createRemoteId(writer), createBlindPut("7")));
    waitUntil(() -> getStoredRecord(keyOwners.get(0), KEY).getVersion() == 2);
    // With 3 owners cut off, each quorum of grants includes the informed owner.
    cluster.blockLinks(List.of(reader), keyOwners.subList(4, 7));
    LongAccumulator readVersion = startVersionRead(reader);
    runSeconds(2);
    keyOwners.get(0).crash();
    loseOwnersAndRecover(decisionOwners.subList(0, 4));

    KnownBugError.throwIf(
        addClient().readSnapshot(List.of(KEY)).get(KEY).getVersion() < readVersion.get());
  }

  /** Starts a function that reads {@link #KEY}. The result stays 1 until that read returns. */
  private LongAccumulator startVersionRead(SimulatedClient reader) {
    LongAccumulator readVersion = new LongAccumulator(Math::max, 1);
    startTransaction(
        reader,
        createIdInShardOf(reader, otherKey),
        transaction ->
            transaction.read(
                List.of(KEY),
                records -> {
                  readVersion.accumulate(records.get(KEY).getVersion());
                  transaction.cancel();
                },
                () -> {}));
    return readVersion;
  }

  /** A delegate draws its ID in the shard of its member's, so a revival covers both. */
  @Test
  void delegatedCommitWhoseOutcomeIsLostDoesNotResolveAsAborted() {
    startShardedCluster(createSettings().withoutInvariantChecks());
    SimulatedClient member =
        cluster.addClient(
            Principal.createMember("ada", List.of(Permission.parse("read,debit:" + KEY))));
    TransactionId id =
        Stream.generate(member::createTransactionId)
            .limit(1_000)
            .filter(
                candidate -> Collections.disjoint(cluster.getDecisionOwners(candidate), keyOwners))
            .findFirst()
            .orElseThrow();
    dropMessages(Messages.OUTCOME.and(Messages.TO_NODE));
    List<Envelope> proposals = watchMessages(Messages.REGISTER_REQUEST);
    assertCommitted(startCommit(member, id, createDecrement()));
    TransactionId delegateId =
        TransactionId.fromByteArray(
            proposals.get(0).message().getRegisterRequest().getTransactionId().toByteArray());
    assertThat(cluster.getDecisionOwners(delegateId)).isEqualTo(cluster.getDecisionOwners(id));

    loseOwnersAndRecover(cluster.getDecisionOwners(id).subList(0, 5));

    assertThat(resolveOutcome(id)).isIn(Outcome.COMMITTED, Outcome.EXPIRED);
  }

  /** The delegate draws its ID while the network has one shard, which then splits. */
  @Test
  void delegatedCommitWhoseOutcomeIsLostAfterSplitDoesNotResolveAsAborted() {
    startCluster(7, createSettings().withoutInvariantChecks());
    SimulatedClient member =
        cluster.addClient(
            Principal.createMember("ada", List.of(Permission.parse("read,debit:" + KEY))));
    dropMessages(Messages.ANNOUNCEMENT);
    List<Envelope> proposals = watchMessages(Messages.REGISTER_REQUEST);
    Call call = startCommit(member, createDecrement());
    assertCommitted(call);
    dropMessages(Messages.RECOVERY);
    TransactionId delegateId =
        TransactionId.fromByteArray(
            proposals.get(0).message().getRegisterRequest().getTransactionId().toByteArray());
    cluster.addNodes(33);
    waitUntil(
        () ->
            Collections.disjoint(
                cluster.getDecisionOwners(delegateId), cluster.getDecisionOwners(call.id())));
    cluster.waitUntilSettled();
    cluster.getDecisionOwners(delegateId).forEach(SimulatedNode::crash);
    runSeconds(1);
    removeNetworkFaults();
    runSeconds(15);

    SimulatedClient operator = cluster.addClient();
    for (RevivalPlan plan :
        RevivalPlan.createPlans(operator.getNetworkStatus(), /* createsEmpty= */ true)) {
      assertThat(operator.startRevival(plan).awaitResult()).isEqualTo(ReviveReply.Result.DONE);
    }
    awaitLocks(KEY, 0, cluster.getOwners(KEY).toArray(SimulatedNode[]::new));
    restartOwners(cluster.getDecisionOwners(call.id()));

    assertThat(resolveOutcome(call.id())).isIn(Outcome.COMMITTED, Outcome.EXPIRED);
  }

  private void loseOwnersAndRecover(List<SimulatedNode> owners) {
    cluster.getClients().forEach(SimulatedClient::crash);
    owners.forEach(SimulatedNode::crash);
    runSeconds(1);
    removeNetworkFaults();
    runSeconds(15);
    recoverShards();
  }

  /** The earlier release may have reported this commit, and no store is lost. */
  @Test
  void keepsCarriedCommitWhoseWriteIsInAllMovedStores() {
    startCluster(3, createSettings().withoutInvariantChecks());
    CarriedProposal.replaceNextProposal(cluster);
    Call call = startCommit(createBlindPut("7"));
    waitUntil(() -> cluster.getNodes().stream().allMatch(node -> hasOnlyAccepted(node, call.id())));
    call.client().crash();
    cluster.runFor(Duration.ofMillis(100));
    assertThat(cluster.getNodes()).allMatch(node -> hasOnlyAccepted(node, call.id()));
    cluster.getNodes().forEach(node -> node.restoreFiles(node.captureDisk()));
    runSeconds(1);
    cluster.getNodes().forEach(SimulatedNode::start);
    runSeconds(30);

    recoverShards();

    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.COMMITTED);
    assertThat(cluster.readRecords(List.of(KEY))).containsEntry(KEY, "7");
  }

  /**
   * The backups equal the stores of {@link #keepsCarriedCommitWhoseWriteIsInAllMovedStores}. An
   * earlier release then abandons the attempt, as it did once the coordinator had renounced it.
   */
  @Test
  @ExpectedToFail(value = "restored-copy-revives-refused-id", withExceptions = KnownBugError.class)
  void expiresIdThatWasRenouncedAfterBackupOfAllAcceptsAndWrites() {
    startCluster(3, createSettings().withoutInvariantChecks());
    SimulatedClient proposer = addClient();
    CarriedProposal.replaceNextProposal(cluster);
    List<Envelope> proposals = watchMessages(Messages.REGISTER_REQUEST);
    Call call = startCommit(createBlindPut("7"));
    waitUntil(() -> cluster.getNodes().stream().allMatch(node -> hasOnlyAccepted(node, call.id())));
    call.client().crash();
    cluster.runFor(Duration.ofMillis(100));
    var disks = cluster.getNodes().stream().map(SimulatedNode::captureDisk).toList();
    RegisterRequest commit = proposals.get(0).message().getRegisterRequest();
    RegisterRequest.Builder abandon =
        commit.toBuilder()
            .setBallot(Ballots.createBallotAbove(Ballots.FIRST_RECOVERY, cluster.createRandom()))
            .setProposal(
                Proposal.newBuilder()
                    .setDecision(Records.ABANDON)
                    .setPromiseEpoch(commit.getEpoch()));
    for (SimulatedNode node : cluster.getNodes()) {
      proposer
          .getSession()
          .getContext()
          .send(node.getHost().getPeer(), Message.newBuilder().setRegisterRequest(abandon));
    }
    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.ABORTED);
    restoreAllNodes(disks);

    recoverShards();

    Outcome outcome = resolveOutcome(call.id());
    KnownBugError.throwIf(outcome == Outcome.COMMITTED);
    assertThat(outcome).isEqualTo(Outcome.EXPIRED);
  }

  /**
   * No node tells the survivor the outcome, as if the learner were lost before its announcement.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void keepsCommitThatOnlyCoordinatorHasAnnounced(int survivorIndex) {
    startCluster(3, createSettings().withoutInvariantChecks());
    SimulatedNode survivor = cluster.getNodes().get(survivorIndex);
    cluster.setBootstrapNodes(List.of(survivor));
    SimulatedClient client = addClient();
    dropMessages(Messages.FROM_NODE.and(Messages.ANNOUNCEMENT));
    Call call = startCommit(client, createBlindPut("7"));
    assertCommitted(call);
    cluster.getNodes().stream()
        .filter(node -> !node.equals(survivor))
        .forEach(SimulatedNode::crash);
    runSeconds(15);
    removeNetworkFaults();

    recoverShards();

    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.COMMITTED);
    assertThat(cluster.readRecords(List.of(KEY))).containsEntry(KEY, "7");
  }

  /** Stops {@code acceptors}, and has a rival commit once {@code others} have chosen ABANDON. */
  private Call abandonBesideAcceptors(List<SimulatedNode> acceptors, List<SimulatedNode> others) {
    SimulatedClient client = addClient();
    Call call = startMinorityAccept(client, createRemoteId(client), acceptors, others);
    acceptors.forEach(SimulatedNode::crash);
    removeNetworkFaults();
    dropMessages(Messages.ELECTION.and(matchRecipients(decisionOwners)));
    SimulatedClient rival = addClient();
    assertCommitted(startCommit(rival, createIdInShardOf(rival, KEY), createCheckedPut("rival")));
    removeNetworkFaults();
    return call;
  }

  /** Starts a put whose proposal reaches only {@code acceptors}, and crashes {@code client}. */
  private Call startMinorityAccept(
      SimulatedClient client,
      TransactionId id,
      List<SimulatedNode> acceptors,
      List<SimulatedNode> others) {
    return startMinorityAccept(client, id, createBlindPut("7"), acceptors, others);
  }

  private Call startMinorityAccept(
      SimulatedClient client,
      TransactionId id,
      TransactionRequest request,
      List<SimulatedNode> acceptors,
      List<SimulatedNode> others) {
    dropMessages(Messages.RECOVERY);
    dropMessages(matchSenders(client).and(Messages.REGISTER_REQUEST).and(matchRecipients(others)));
    Call call = startCommit(client, id, request);
    waitUntil(() -> acceptors.stream().allMatch(node -> hasOnlyAccepted(node, id)));
    client.crash();
    runSeconds(1);
    return call;
  }

  private static boolean hasOnlyAccepted(SimulatedNode node, TransactionId id) {
    return NodeState.listStoredRows(node, NodeStore.Table.REGISTERS, getReceiptKey(id)).stream()
        .map(row -> row.getRegisters(0))
        .anyMatch(register -> NodeState.hasCommitProposal(register) && !register.hasChosen());
  }

  private void restoreAllNodes(List<DiskImage> disks) {
    for (int index = 0; index < disks.size(); index++) {
      cluster.getNodes().get(index).restoreFiles(disks.get(index));
    }
    runSeconds(1);
    cluster.getNodes().forEach(SimulatedNode::start);
    runSeconds(30);
  }

  private void restartOwners(List<SimulatedNode> owners) {
    owners.forEach(SimulatedNode::restart);
    runSeconds(30);
  }
}
