package org.quorate.testkit.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.matchMessage;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.NodeState.getStoredRecord;

import com.google.common.collect.Iterables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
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
import org.quorate.client.revival.RevivalReport;
import org.quorate.client.status.ConflictingBranch;
import org.quorate.client.status.NetworkStatus;
import org.quorate.node.state.NodeStore;
import org.quorate.node.state.RecordCodec;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.AttemptOutcome;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.Decision;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.ReviveReply;
import org.quorate.protocol.wire.ReviveRequest;
import org.quorate.testing.KnownBugError;
import org.quorate.testkit.simulation.PendingResult;
import org.quorate.testkit.simulation.ShardMap;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageRule;
import org.quorate.testkit.simulation.network.Partition;

/** The outcome of a commit survives a revival, and none of its writes does. */
class AnnouncedCommitScenarioTest extends ShardedScenario {
  /** What the survivor receives beside the outcome. */
  enum Delivery {
    NOTHING,
    PROPOSAL,
    READ_LOCK;

    Predicate<Envelope> matchMessages() {
      return switch (this) {
        case NOTHING -> envelope -> false;
        case PROPOSAL -> Messages.REGISTER_REQUEST;
        case READ_LOCK -> Messages.LOCK_REQUEST.and(Messages.CHANGE.negate());
      };
    }
  }

  @ParameterizedTest
  @EnumSource
  void revivalReportsNoCommitWithoutItsWrites(Delivery delivery) {
    startCluster(3, createSettings().withoutInvariantChecks());
    Call call = commitBesideSurvivor(addClient(), createBlindPut("7"), delivery);

    InDoubtList inDoubt = requireNonNull(recoverShards().inDoubt());

    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.EXPIRED);
    assertThat(inDoubt.lostWriteIds()).containsExactly(call.id());
    assertThat(startCommit(addClient(), call.id(), createBlindPut("7")).awaitResult())
        .isInstanceOf(TransactionResult.Expired.class);
    assertThat(cluster.readRecords(List.of(KEY))).containsEntry(KEY, "10");
  }

  /** A delegate commits the update of a member, who coordinates its put itself. */
  @CartesianTest
  void revivalReportsNoCommitOfMemberWithoutItsWrites(
      @CartesianTest.Values(booleans = {false, true}) boolean isDelegated,
      @CartesianTest.Enum Delivery delivery) {
    startCluster(3, createSettings().withoutInvariantChecks());
    Principal member =
        Principal.createMember(
            "ada", List.of(Permission.parse((isDelegated ? "read,debit:" : "read,write:") + KEY)));
    Call call =
        commitBesideSurvivor(
            cluster.addClient(member),
            isDelegated ? createDecrement() : createBlindPut("7"),
            delivery);

    InDoubtList inDoubt = requireNonNull(recoverShards().inDoubt());

    assertThat(inDoubt.transactions()).anyMatch(listed -> listed.ids().contains(call.id()));
    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.EXPIRED);
    assertThat(cluster.readRecords(List.of(KEY))).containsEntry(KEY, "10");
    assertCommitted(startCommit(createBlindPut("8")));
  }

  @Test
  void expiresOnlyLostCommitInHealthyDecisionShard() {
    startShardedCluster(createSettings().withoutInvariantChecks());
    SimulatedClient client = addClient();
    Call overwritten = startCommit(client, createRemoteId(client), createBlindPut("9"));
    assertCommitted(overwritten);
    writeRecords(Map.of(KEY, "8"));
    Partition partition = cluster.isolatePeers(keyOwners.subList(4, 7));
    Call lost = startCommit(client, createRemoteId(client), createBlindPut("7"));
    assertCommitted(lost);
    runSeconds(1);
    keyOwners.subList(0, 4).forEach(SimulatedNode::crash);
    partition.heal();
    runSeconds(15);

    InDoubtList inDoubt = requireNonNull(recoverShards().inDoubt());

    assertThat(inDoubt.lostWriteIds()).containsExactly(lost.id());
    assertThat(resolveOutcome(lost.id())).isEqualTo(Outcome.EXPIRED);
    assertThat(resolveOutcome(overwritten.id())).isEqualTo(Outcome.COMMITTED);
    assertThat(cluster.readRecords(List.of(KEY))).containsEntry(KEY, "8");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void listsHalfAppliedDelegatedCommitUnderSurvivingIdOfMember(boolean losesReceipt) {
    startShardedCluster(createSettings().withoutInvariantChecks());
    SimulatedClient member =
        cluster.addClient(
            Principal.createMember("ada", List.of(Permission.parse("read,debit:stock/*"))));
    long shard =
        getConfiguration(Keys.encodeKey(losesReceipt ? KEY : otherKey)).getRoute().getShard();
    TransactionId id =
        Stream.generate(member::createTransactionId)
            .limit(1_000)
            .filter(candidate -> isInShard(getReceiptKey(candidate), shard))
            .findFirst()
            .orElseThrow();
    Partition partition = cluster.isolatePeers(keyOwners.subList(4, 7));
    TransactionRequest.Builder request = TransactionRequest.newBuilder();
    request.add(KEY, -1, 0, Long.MAX_VALUE).add(otherKey, -1, 0, Long.MAX_VALUE);
    assertCommitted(startCommit(member, id, request.build()));
    runSeconds(1);
    keyOwners.subList(0, 4).forEach(SimulatedNode::crash);
    partition.heal();
    runSeconds(15);

    InDoubtList inDoubt = requireNonNull(recoverShards().inDoubt());

    assertThat(cluster.readRecords(List.of(KEY, otherKey)))
        .isEqualTo(Map.of(KEY, "10", otherKey, "9"));
    assertThat(inDoubt.transactions())
        .filteredOn(listed -> listed.keys().contains(Keys.encodeKey(otherKey)))
        .singleElement()
        .matches(listed -> listed.ids().contains(id) != losesReceipt, inDoubt.toString());
    assertThat(resolveOutcome(id)).isEqualTo(losesReceipt ? Outcome.EXPIRED : Outcome.COMMITTED);
  }

  /** An owner that counts the accepts learns the outcome before any message names its keys. */
  @Test
  void listsIdOfMemberThatOnlyRepeatedOutcomeNames() {
    startCluster(3, createSettings().withoutInvariantChecks());
    SimulatedClient administrator = addClient();
    SimulatedClient member =
        cluster.addClient(
            Principal.createMember("ada", List.of(Permission.parse("read,debit:" + KEY))));
    dropMessages(
        matchRecipients(nodeC)
            .and(Messages.HEARTBEAT.or(Messages.matchSenders(administrator)).negate()));
    List<Envelope> outcomes = watchMessages(Messages.OUTCOME.and(matchRecipients(nodeC)));
    Call call = startCommit(member, createDecrement());
    assertCommitted(call);
    runSeconds(1);
    Message.Builder outcome =
        outcomes.stream()
            .map(Envelope::message)
            .max(Comparator.comparingInt(sent -> sent.getOutcomeAnnouncement().getEntriesCount()))
            .orElseThrow()
            .toBuilder();
    Message.Builder outcomeWithoutKeys =
        outcome
            .clone()
            .setOutcomeAnnouncement(outcome.getOutcomeAnnouncement().toBuilder().clearEntries());
    for (Message.Builder message : List.of(outcomeWithoutKeys, outcome)) {
      administrator.getSession().getContext().send(nodeC.getHost().getPeer(), message);
      runSeconds(1);
    }
    loseMajority(member);

    InDoubtList inDoubt = requireNonNull(recoverShards().inDoubt());

    assertThat(inDoubt.lostWriteIds()).contains(call.id());
  }

  @Test
  void shardStaysClosedUntilItsCommitsAreChecked() {
    startCluster(3, createSettings().withoutInvariantChecks());
    Call call = commitBesideSurvivor(addClient(), createBlindPut("7"), Delivery.NOTHING);
    MessageRule checks = dropMessages(matchStep(ReviveRequest.Step.FIND_LOST_WRITES));

    RevivalReport report = cluster.addClient().startRecovery().awaitResult();

    assertThat(report.failures()).singleElement().asString().contains("stays closed");
    checks.remove();
    recoverShards();
    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.EXPIRED);
  }

  @Test
  void nextCommandListsIdThatInterruptedCommandHasExpired() {
    startCluster(3, createSettings().withoutInvariantChecks());
    Call call = commitBesideSurvivor(addClient(), createBlindPut("7"), Delivery.NOTHING);
    SimulatedClient operator = cluster.addClient();
    operator.startRecovery();
    waitUntil(() -> getStoredRecord(nodeC, getReceiptKey(call.id())).getVersion() > 0);
    MessageRule openings = dropMessages(matchStep(ReviveRequest.Step.FINISH));
    awaitMatches(openings, 1);
    operator.crash();
    openings.remove();

    assertThat(requireNonNull(recoverShards().inDoubt()).lostWriteIds()).containsExactly(call.id());
  }

  /** A paused coordinator announces its COMMIT to a shard that has opened without its write. */
  @Test
  void secondRevivalRestoresNoCommitThatFirstHasExpired() {
    startCluster(3, createSettings().withoutInvariantChecks());
    List<Envelope> announcements = watchMessages(matchMessage(Message::hasOutcomeAnnouncement));
    dropMessages(Messages.ANNOUNCEMENT.and(matchRecipients(nodeC)));
    Call call = commitBesideSurvivor(addClient(), createBlindPut("7"), Delivery.NOTHING);
    AttemptOutcome outcome = announcements.get(0).message().getOutcomeAnnouncement();
    recoverShards();
    announceToSurvivor(addClient(), outcome.toBuilder());
    assertCommitted(startCommit(createDecrement()));
    runSeconds(5);
    nodeC.restoreFiles(nodeC.captureDisk());
    nodeC.start();
    runSeconds(15);

    recoverShards();

    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.EXPIRED);
    assertThat(cluster.readRecords(List.of(KEY))).containsEntry(KEY, "9");
  }

  /** The receipt of an earlier release has no {@code first_write_position}. */
  @Test
  void revivalReportsNoCommitOfEarlierReleaseWithoutItsWrites() {
    startCluster(3, createSettings().withoutInvariantChecks());
    SimulatedClient sender = addClient();
    List<Envelope> announcements = watchMessages(matchMessage(Message::hasOutcomeAnnouncement));
    dropMessages(Messages.ANNOUNCEMENT.and(matchRecipients(nodeC)));
    Call call = commitBesideSurvivor(addClient(), createBlindPut("7"), Delivery.NOTHING);
    AttemptOutcome announcement = announcements.get(0).message().getOutcomeAnnouncement();
    Decision.Builder decision = announcement.getDecision().toBuilder();
    decision.setReceipt(decision.getReceipt().toBuilder().clearFirstWritePosition());
    announceToSurvivor(sender, announcement.toBuilder().setDecision(decision));

    recoverShards();

    Outcome outcome = resolveOutcome(call.id());
    assertThat(cluster.readRecords(List.of(KEY))).containsEntry(KEY, "10");
    assertThat(outcome).isEqualTo(Outcome.EXPIRED);
  }

  @Test
  void expiresCommitOfEarlierReleaseInEveryShard() {
    startShardedCluster(createSettings().withoutInvariantChecks());
    TransactionId id = installOldOutcomes(1);
    assertThat(resolveOutcome(id)).isEqualTo(Outcome.COMMITTED);
    // The receipt has position 0, so the shard of that position must stay too.
    Iterable<ShardMap.Entry> shards = cluster.getShardMap().getEntries();
    List<SimulatedNode> keptOwners = new ArrayList<>(cluster.getDecisionOwners(id));
    keptOwners.addAll(
        Iterables.find(shards, entry -> Shards.getStart(entry.getRoute().getShard()) == 0)
            .activeOwners());
    Iterables.find(shards, entry -> Collections.disjoint(entry.activeOwners(), keptOwners))
        .activeOwners()
        .subList(0, 4)
        .forEach(SimulatedNode::crash);
    runSeconds(15);

    recoverShards();

    assertThat(resolveOutcome(id)).isEqualTo(Outcome.EXPIRED);
  }

  @Test
  void keepsCommitThatWritesNothing() {
    startCluster(3, createSettings().withoutInvariantChecks());
    Call call = startCommit(TransactionRequest.newBuilder().expect(KEY, 1).build());
    assertCommitted(call);
    runSeconds(1);
    loseMajority(call.client());

    recoverShards();

    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.COMMITTED);
  }

  @Test
  void revivalWithInviteOfNodeReportsNoCommitWithoutItsWrites() {
    startCluster(3, createSettings().withoutInvariantChecks());
    Call call = commitBesideSurvivor(addClient(), createBlindPut("7"), Delivery.NOTHING);

    Principal node =
        new Principal(Principal.Kind.NODE, "laptop", List.of(), 0, Principal.NO_EXPIRY, 0);

    RevivalReport report = cluster.addClient(node).startRecovery().awaitResult();

    assertThat(report.failures()).isEmpty();
    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.EXPIRED);
  }

  /** The survivor has a commit from 10 minutes later, so the default list would start after it. */
  @Test
  void expiresAndListsCommitBeforePeriodOfList() {
    startCluster(3, createSettings().withoutInvariantChecks());
    dropMessages(Messages.ELECTION);
    MessageRule isolation =
        dropMessages(
            matchRecipients(nodeC).and(Messages.ANNOUNCEMENT.or(Messages.HEARTBEAT).negate()));
    Call call = startCommit(createBlindPut("7"));
    assertCommitted(call);
    runSeconds(600);
    dropMessages(matchRecipients(nodeC).and(Messages.FROM_NODE).and(Messages.HEARTBEAT.negate()));
    isolation.remove();
    writeRecords(Map.of("later", "1"));
    assertThat(getStoredRecord(nodeC, "later").getVersion()).isOne();
    loseMajority(call.client());

    InDoubtList inDoubt = requireNonNull(recoverShards().inDoubt());

    assertThat(cluster.readRecords(List.of(KEY))).containsEntry(KEY, "10");
    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.EXPIRED);
    assertThat(inDoubt.lostWriteIds()).containsExactly(call.id());
  }

  @Test
  void expiresCommitThatClosedShardLearnsAfterCheck() {
    startCluster(3, createSettings().withoutInvariantChecks());
    List<Envelope> announcements = watchMessages(matchMessage(Message::hasOutcomeAnnouncement));
    dropMessages(Messages.ANNOUNCEMENT.and(matchRecipients(nodeC)));
    Call call = commitBesideSurvivor(addClient(), createBlindPut("7"), Delivery.NOTHING);
    MessageRule openings = dropMessages(matchStep(ReviveRequest.Step.FINISH));
    PendingResult<RevivalReport> recovery = cluster.addClient().startRecovery();
    cluster.waitUntil(() -> openings.getMatchCount() > 0, Duration.ofMinutes(2));

    announceToSurvivor(
        cluster.addClient(), announcements.get(0).message().getOutcomeAnnouncement().toBuilder());
    openings.remove();

    assertThat(recovery.awaitResult().failures()).isEmpty();
    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.EXPIRED);
  }

  /** One decision owner has missed the check, and answers the resolver first. */
  @Test
  void ownerThatHasMissedCheckProvesNoCommit() {
    Call call = loseWriteOfRemoteId();
    SimulatedNode staleOwner = decisionOwners.get(0);
    dropMessages(
        matchRecipients(staleOwner)
            .and(matchMessage(Message::hasReceiptLockRequest).or(Messages.FROM_NODE))
            .and(Messages.HEARTBEAT.negate()));
    recoverShards();
    SimulatedClient resolver = addClient();
    dropMessages(
        Messages.matchSenders(resolver)
            .and(Messages.LOCK_REQUEST.or(Messages.REGISTER_REQUEST))
            .and(matchRecipients(staleOwner).negate()));
    assertThat(getStoredRecord(staleOwner, getReceiptKey(call.id())).getVersion()).isOne();

    assertThat(resolver.startResolveOutcome(call.id()).awaitResult()).isEqualTo(Outcome.EXPIRED);
  }

  @Test
  void shardStaysClosedUntilQuorumOfEachShardHasCheckedItsReceipts() {
    Call call = loseWriteOfRemoteId();
    MessageRule requests =
        dropMessages(
            matchRecipients(decisionOwners.subList(0, 4))
                .and(
                    matchMessage(
                        message ->
                            message.getReceiptLockRequest().getBarrierId() == 0
                                && (message.hasReceiptLockRequest()
                                    || message.hasCommitListRequest()))));

    RevivalReport report = cluster.addClient().startRecovery().awaitResult();

    assertThat(report.failures()).isNotEmpty().allMatch(text -> text.contains("stays closed"));
    requests.remove();
    recoverShards();
    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.EXPIRED);
  }

  /** The coordinator learns its attempt's COMMIT only after the revival. */
  @Test
  void coordinatorReportsNoCommitThatRevivalHasExpired() {
    startShardedCluster(createSettings().withoutInvariantChecks());
    SimulatedClient client = addClient();
    TransactionId id = createRemoteId(client);
    Partition partition = cluster.isolatePeers(keyOwners.subList(4, 7));
    MessageRule outcomes =
        dropMessages(matchRecipients(client).and(Messages.OUTCOME.or(Messages.REGISTER_REPLY)));
    client.setTimeout(Duration.ofMinutes(5));
    PendingResult<TransactionResult> result = client.startCommit(id, createBlindPut("7"));
    waitUntil(() -> getStoredRecord(decisionOwners.get(0), getReceiptKey(id)).getVersion() > 0);
    keyOwners.subList(0, 4).forEach(SimulatedNode::crash);
    partition.heal();
    runSeconds(15);
    recoverShards();
    runSeconds(1);

    outcomes.remove();

    assertThat(result.awaitResult()).isInstanceOf(TransactionResult.Expired.class);
  }

  @Test
  void expiresLostCommitsOnEveryPageOfReceipts() {
    startCluster(3, createSettings().withoutInvariantChecks());
    TransactionId lastId = installOldOutcomes(20_000);
    loseMajority(addClient());

    recoverShards();

    assertThat(resolveOutcome(lastId)).isEqualTo(Outcome.EXPIRED);
    assertThat(
            nodeC.getStorage().getVisibleEntries().entrySet().stream()
                .filter(entry -> NodeStore.Table.OUTCOMES.containsKey(entry.getKey()))
                .map(entry -> RecordCodec.decodeRecord(entry.getKey(), entry.getValue())))
        .filteredOn(receipt -> receipt.getVersion() == 2)
        .hasSize(20_000);
  }

  /** The lost owners return between the check and the opening, and the operator keeps them. */
  @Test
  void idThatCheckHasExpiredAppliesOnceInKeptLostChain() {
    Call call = loseWriteOfRemoteId();
    MessageRule openings = dropMessages(matchStep(ReviveRequest.Step.FINISH));
    SimulatedClient operator = cluster.addClient();
    operator.startRecovery();
    cluster.waitUntil(() -> openings.getMatchCount() > 0, Duration.ofMinutes(2));
    operator.crash();
    openings.remove();
    keyOwners.subList(0, 4).forEach(SimulatedNode::start);
    runSeconds(60);

    operator = cluster.addClient();
    NetworkStatus status = operator.getNetworkStatus();
    Set<RevivalPlan> plans = new LinkedHashSet<>();
    for (ConflictingBranch branch : status.findConflictingBranches()) {
      if (!branch.route().wire().hasLostEpoch()) {
        plans.addAll(RevivalPlan.createKeepingPlans(status, branch.getName()));
      }
    }
    for (RevivalPlan plan : plans) {
      assertThat(operator.startRevival(plan).awaitResult()).isEqualTo(ReviveReply.Result.DONE);
    }

    assertThat(cluster.readRecords(List.of(KEY))).containsEntry(KEY, "7");
    assertCommitted(startCommit(createBlindPut("8")));
    assertThat(startCommit(addClient(), call.id(), createBlindPut("7")).awaitResult())
        .isInstanceOf(TransactionResult.Expired.class);
    assertThat(cluster.readRecords(List.of(KEY))).containsEntry(KEY, "8");
  }

  /** The survivors have a later version of the key, as another branch would have written it. */
  @Test
  void laterWriteOfKeptBranchProvesNoWriteOfDiscardedBranch() {
    Call call = loseWriteOfRemoteId();
    Record kept =
        getStoredRecord(keyOwners.get(4), KEY).toBuilder()
            .setVersion(2)
            .setWriter(1)
            .setTimestamp(
                getStoredRecord(decisionOwners.get(0), getReceiptKey(call.id())).getTimestamp() + 1)
            .build();
    installRecords(List.of(kept));

    assertThat(keepBranches()).containsOnly(ReviveReply.Result.DONE);

    assertThat(cluster.readRecords(List.of(KEY))).containsEntry(KEY, "10");
    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.EXPIRED);
  }

  @Test
  @ExpectedToFail(value = "keep-expires-own-commits", withExceptions = KnownBugError.class)
  void idOfKeptBranchStaysCommittedAfterItsKeyHasChangedAgain() {
    startShardedCluster(createSettings().withoutInvariantChecks());
    SimulatedClient client = addClient();
    Call call = startCommit(client, createRemoteId(client), createBlindPut("7"));
    assertCommitted(call);
    assertCommitted(startCommit(client, createBlindPut("8")));
    runSeconds(5);
    keyOwners.subList(0, 4).forEach(SimulatedNode::crash);
    decisionOwners.subList(0, 4).forEach(SimulatedNode::crash);
    runSeconds(15);

    keepBranches();

    assertThat(cluster.readRecords(List.of(KEY))).containsEntry(KEY, "8");
    Outcome outcome = resolveOutcome(call.id());
    KnownBugError.throwIf(outcome == Outcome.EXPIRED);
    assertThat(outcome).isEqualTo(Outcome.COMMITTED);
  }

  /** Revives each shard without a quorum as the kept branch of a conflict. */
  private List<ReviveReply.Result> keepBranches() {
    SimulatedClient operator = cluster.addClient();

    List<ReviveReply.Result> results = new ArrayList<>();
    for (RevivalPlan plan : RevivalPlan.createPlans(operator.getNetworkStatus())) {
      Configuration.Builder configuration = plan.configuration().toBuilder();
      configuration.setPendingRevival(
          configuration.getPendingRevival().toBuilder()
              .setKeptRoute(requireNonNull(plan.lostRoute()).wire()));
      results.add(
          operator
              .startRevival(
                  new RevivalPlan(
                      configuration.build(),
                      plan.lostRoute(),
                      plan.missingOwners(),
                      plan.survivors(),
                      plan.divergedPeers(),
                      plan.hasOnlyFormerOwners(),
                      plan.isNetworkKnown()))
              .awaitResult());
    }

    return results;
  }

  /**
   * Commits a put whose receipt is in a healthy shard, and loses the owners that have its write.
   */
  private Call loseWriteOfRemoteId() {
    startShardedCluster(createSettings().withoutInvariantChecks());
    SimulatedClient client = addClient();
    Partition partition = cluster.isolatePeers(keyOwners.subList(4, 7));
    Call call = startCommit(client, createRemoteId(client), createBlindPut("7"));
    assertCommitted(call);
    runSeconds(1);
    keyOwners.subList(0, 4).forEach(SimulatedNode::crash);
    partition.heal();
    runSeconds(15);
    return call;
  }

  /** Sends {@code outcome} to C, with the receipt key as its only entry. */
  private void announceToSurvivor(SimulatedClient sender, AttemptOutcome.Builder outcome) {
    outcome
        .clearEntries()
        .addEntries(
            AttemptOutcome.Entry.newBuilder()
                .setKey(Keys.getReceiptKey(outcome.getTransactionId())));
    sender.execute(
        () ->
            sender
                .getSession()
                .getContext()
                .send(
                    nodeC.getHost().getPeer(),
                    Message.newBuilder().setOutcomeAnnouncement(outcome)));
    runSeconds(1);
  }

  /** Commits {@code request} on A and B, which are then lost. */
  private Call commitBesideSurvivor(
      SimulatedClient client, TransactionRequest request, Delivery delivery) {
    dropMessages(
        matchRecipients(nodeC)
            .and(
                Messages.ANNOUNCEMENT
                    .or(Messages.HEARTBEAT)
                    .or(delivery.matchMessages())
                    .negate()));
    Call call = startCommit(client, request);
    assertCommitted(call);
    runSeconds(1);
    loseMajority(client);
    return call;
  }

  private void loseMajority(SimulatedClient client) {
    client.crash();
    nodeA.crash();
    nodeB.crash();
    runSeconds(1);
    removeNetworkFaults();
    cluster.setBootstrapNodes(List.of(nodeC));
    runSeconds(15);
  }

  private static Predicate<Envelope> matchStep(ReviveRequest.Step step) {
    return matchMessage(Message::hasReviveRequest)
        .and(matchMessage(message -> message.getReviveRequest().getStep() == step));
  }
}
