package org.quorate.testkit.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.matchMessage;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.NodeState.getStoredRecord;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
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
import org.quorate.client.revival.RevivalReport;
import org.quorate.protocol.Keys;
import org.quorate.protocol.wire.AttemptOutcome;
import org.quorate.protocol.wire.Decision;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.ReviveRequest;
import org.quorate.testing.KnownBugError;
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
  @ExpectedToFail(
      value = "announced-commit-revived-without-writes",
      withExceptions = KnownBugError.class)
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
    KnownBugError.throwIf(outcome == Outcome.COMMITTED);
    assertThat(outcome).isEqualTo(Outcome.EXPIRED);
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
