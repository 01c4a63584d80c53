package org.quorate.testkit.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.matchMessage;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.NodeState.getStoredRecord;
import static org.quorate.testkit.scenario.NodeState.listStoredRows;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.quorate.api.Outcome;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.client.revival.InDoubtList;
import org.quorate.node.state.NodeStore;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Records;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.Register;
import org.quorate.protocol.wire.Row;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageRule;

/** A revived decision shard keeps each outcome of which one of its two survivors has evidence. */
class RevivedOutcomeScenarioTest extends MemberScenario {
  private static final Predicate<Envelope> ANNOUNCEMENT =
      matchMessage(Message::hasOutcomeAnnouncement);

  private static final Predicate<Envelope> RECORD_WRITE =
      Messages.CHANGE.and(
          matchMessage(
              message ->
                  message.getLockRequest().getEntriesList().stream()
                      .noneMatch(entry -> Keys.isReceiptKey(entry.getKey()))));

  /** What a survivor stores of an attempt. */
  enum Evidence {
    NONE,
    LOCK,
    ACCEPTED,
    CHOSEN,
    CHOSEN_AND_LOCK,
    RECEIPT;

    Predicate<Envelope> matchDeliveredMessages() {
      return switch (this) {
        case NONE -> envelope -> false;
        case LOCK -> Messages.LOCK_REQUEST;
        case ACCEPTED -> Messages.REGISTER_REQUEST;
        case CHOSEN -> ANNOUNCEMENT;
        case CHOSEN_AND_LOCK -> ANNOUNCEMENT.or(Messages.LOCK_REQUEST);
        case RECEIPT -> envelope -> true;
      };
    }
  }

  private SimulatedClient client;
  private TransactionId id;
  private InDoubtList inDoubt;
  private List<SimulatedNode> lostOwners;

  @CartesianTest
  void keepsCommit(
      @CartesianTest.Enum(names = {"CHOSEN", "CHOSEN_AND_LOCK", "RECEIPT"}) Evidence first,
      @CartesianTest.Enum Evidence second) {
    assertRevivalKeepsCommit(first, second);
  }

  @Override
  boolean permitsStagedCommit() {
    return false;
  }

  @ParameterizedTest
  @EnumSource(names = {"CHOSEN", "CHOSEN_AND_LOCK", "RECEIPT"})
  void keepsCommitBesideAccept(Evidence second) {
    assertRevivalKeepsCommit(Evidence.ACCEPTED, second);
  }

  /** The survivors store the same if the lost owners have abandoned the attempt. */
  @ParameterizedTest
  @EnumSource(names = {"NONE", "LOCK", "ACCEPTED"})
  void expiresAndListsCommitThatSurvivorsHaveOnlyAccepted(Evidence second) {
    startWithFilters(Evidence.ACCEPTED, second, /* isMember= */ false);
    assertCommitted(startCommit(client, id, createBlindPut("new")));

    reviveFrom(Evidence.ACCEPTED, second);

    assertThat(resolveOutcome(id)).isEqualTo(Outcome.EXPIRED);
    assertThat(cluster.readRecords(List.of(KEY))).containsEntry(KEY, "10");
    assertThat(inDoubt.transactions())
        .contains(new InDoubtList.Transaction(false, Set.of(id), Set.of(Keys.encodeKey(KEY))));
  }

  private void assertRevivalKeepsCommit(Evidence first, Evidence second) {
    startWithFilters(first, second, /* isMember= */ false);
    assertCommitted(startCommit(client, id, createBlindPut("new")));

    Record receipt = reviveFrom(first, second);

    assertThat(resolveOutcome(id)).isEqualTo(Outcome.COMMITTED);
    if (!Collections.disjoint(
        List.of(first, second), List.of(Evidence.ACCEPTED, Evidence.RECEIPT))) {
      assertThat(getStoredRecord(cluster.getOwners(KEY).get(0), getReceiptKey(id)))
          .isEqualTo(receipt);
    }
    assertCommitted(startCommit(createBlindPut("later")));
    assertCommitted(startCommit(addClient(), id, createBlindPut("new")));
    assertThat(cluster.readRecords(List.of(KEY))).containsEntry(KEY, "later");
  }

  @ParameterizedTest
  @EnumSource
  void keepsAbort(Evidence evidence) {
    startWithFilters(evidence, Evidence.NONE, /* isMember= */ false);
    assertThat(client.startResolveOutcome(id).awaitResult()).isEqualTo(Outcome.ABORTED);

    reviveFrom(evidence, Evidence.NONE);

    boolean isLost = EnumSet.range(Evidence.NONE, Evidence.ACCEPTED).contains(evidence);
    assertThat(resolveOutcome(id)).isEqualTo(isLost ? Outcome.EXPIRED : Outcome.ABORTED);
  }

  @CartesianTest
  void expiresIdWhoseCommitIsLost(
      @CartesianTest.Enum(names = {"NONE", "LOCK"}) Evidence evidence,
      @CartesianTest.Values(booleans = {false, true}) boolean isMember) {
    startWithFilters(evidence, Evidence.NONE, isMember);
    id = client.createPortableTransactionId();
    TransactionRequest request =
        TransactionRequest.newBuilder().expect(BAN, 0).append(HISTORY, "a").build();
    assertCommitted(startCommit(client, id, request));

    reviveFrom(evidence, Evidence.NONE);

    assertThat(startCommit(isMember ? addMember("ada") : addClient(), id, request).awaitResult())
        .isInstanceOf(TransactionResult.Expired.class);
    runSeconds(60);
    assertThat(resolveOutcome(id)).isEqualTo(Outcome.EXPIRED);
    assertThat(cluster.countLocks()).isZero();
  }

  /** The clocks were an hour ahead at the commit, and are corrected before the revival. */
  @Test
  void expiresLostIdThatFastClocksHaveDated() {
    startCluster(3, createSettings().withoutInvariantChecks());
    cluster.getNodes().forEach(node -> node.setClockOffset(Duration.ofHours(1)));
    runSeconds(120);
    client = addClient();
    id = client.createPortableTransactionId();
    cluster.isolatePeers(List.of(nodeC));
    assertCommitted(startCommit(client, id, createDecrement()));
    client.crash();
    nodeA.crash();
    nodeB.crash();
    runSeconds(1);
    removeNetworkFaults();
    nodeC.setClockOffset(Duration.ZERO);
    cluster.setBootstrapNodes(List.of(nodeC));
    cluster.addNodes(4);
    runSeconds(120);

    recoverShards();

    assertThat(startCommit(addClient(), id, createDecrement()).awaitResult())
        .isInstanceOf(TransactionResult.Expired.class);
    assertCommitted(startCommit(createDecrement()));
  }

  /** The clocks were 40 s ahead at the commit, and the revival starts before the ID's date. */
  @Test
  void expiresLostIdThatSlightlyFastClocksHaveDated() {
    startCluster(3, createSettings().withoutInvariantChecks());
    cluster.getNodes().forEach(node -> node.setClockOffset(Duration.ofSeconds(40)));
    runSeconds(120);
    client = addClient();
    id = client.createPortableTransactionId();
    cluster.isolatePeers(List.of(nodeC));
    assertCommitted(startCommit(client, id, createDecrement()));
    client.crash();
    nodeA.crash();
    nodeB.crash();
    runSeconds(1);
    removeNetworkFaults();
    nodeC.setClockOffset(Duration.ZERO);
    cluster.setBootstrapNodes(List.of(nodeC));
    runSeconds(5);

    recoverShards();

    assertThat(startCommit(addClient(), id, createDecrement()).awaitResult())
        .isInstanceOf(TransactionResult.Expired.class);
    assertCommitted(startCommit(createDecrement()));
  }

  /** Only a spare knows that the clocks were ahead, and the survivor hears it during the check. */
  @Test
  void expiresLostIdWhoseHorizonArrivesDuringLossCheck() {
    startCluster(4, createSettings().withoutInvariantChecks());
    List<SimulatedNode> others =
        cluster.getNodes().stream().filter(node -> !node.equals(nodeC)).toList();
    SimulatedNode spare =
        others.stream()
            .filter(node -> !cluster.getOwners(KEY).contains(node))
            .findFirst()
            .orElseThrow();
    dropMessages(Messages.ELECTION);
    nodeC.crash();
    others.forEach(node -> node.setClockOffset(Duration.ofSeconds(40)));
    runSeconds(120);
    client = addClient();
    id = client.createPortableTransactionId();
    assertCommitted(startCommit(client, id, createDecrement()));
    client.crash();
    nodeA.crash();
    nodeB.crash();
    spare.setClockOffset(Duration.ZERO);
    runSeconds(1);
    removeNetworkFaults();
    MessageRule replies =
        dropMessages(matchMessage(Message::hasFindPeersReply).and(matchRecipients(nodeC)));
    nodeC.start();
    cluster.setBootstrapNodes(List.of(nodeC, spare));
    runSeconds(2);

    SimulatedClient operator = cluster.addClient();
    // The spare's network time is still ahead, and would date the revival.
    dropMessages(Messages.matchSenders(spare).and(matchRecipients(operator)));
    var recovery = operator.startRecovery();
    awaitMessage(matchMessage(Message::hasReviveReply));
    replies.remove();
    runSeconds(2);
    spare.crash();
    cluster.setBootstrapNodes(List.of(nodeC));
    assertThat(recovery.awaitResult().failures()).isEmpty();

    assertThat(startCommit(addClient(), id, createDecrement()).awaitResult())
        .isInstanceOf(TransactionResult.Expired.class);
    assertCommitted(startCommit(createDecrement()));
  }

  /** The fingerprint lets a client reject another request under the ID. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoredReceiptHasFingerprintOfRequest(boolean isMember) {
    startWithFilters(Evidence.CHOSEN, Evidence.NONE, isMember);
    assertCommitted(
        startCommit(client, id, TransactionRequest.newBuilder().put(CALENDAR, "ada").build()));

    Record lost = reviveFrom(Evidence.CHOSEN, Evidence.NONE);

    assertThat(Records.parseReceipt(lost).getRequestFingerprint()).isNotZero();
    assertThat(getStoredRecord(cluster.getOwners(KEY).get(0), getReceiptKey(id))).isEqualTo(lost);
  }

  @Test
  void keepsDelegatedCommit() {
    startWithFilters(Evidence.CHOSEN, Evidence.NONE, /* isMember= */ true);
    // A write would reach a survivor only together with the lock of the member's receipt.
    assertCommitted(
        startCommit(client, id, TransactionRequest.newBuilder().expect(BAN, 0).build()));

    Record lost = reviveFrom(Evidence.CHOSEN, Evidence.NONE);

    assertThat(resolveOutcome(id)).isEqualTo(Outcome.COMMITTED);
    assertThat(getStoredRecord(cluster.getOwners(KEY).get(0), getReceiptKey(id))).isEqualTo(lost);
  }

  /** Before 0.3.0, the decisions of a transaction's commit and of its abort were the same. */
  @Test
  void expiresIdWhoseStoredDecisionHasNoReceipt() {
    commitWithDecisionOfEarlierRelease(Evidence.NONE);

    reviveFrom(Evidence.CHOSEN, Evidence.NONE);

    assertThat(resolveOutcome(id)).isEqualTo(Outcome.EXPIRED);
    assertThat(inDoubt.lostWriteIds()).as("the IDs that were restored as committed").isEmpty();
  }

  @Test
  void restoresReceiptOfProposalBesideDecisionThatHasNone() {
    commitWithDecisionOfEarlierRelease(Evidence.ACCEPTED);

    Record lost = reviveFrom(Evidence.CHOSEN, Evidence.ACCEPTED);

    assertThat(getStoredRecord(cluster.getOwners(KEY).get(0), getReceiptKey(id))).isEqualTo(lost);
  }

  private void commitWithDecisionOfEarlierRelease(Evidence second) {
    startWithFilters(Evidence.CHOSEN, second, /* isMember= */ false);
    assertCommitted(startCommit(client, id, createBlindPut("new")));
    waitUntil(() -> findEvidence(nodeA) == Evidence.CHOSEN);
    ByteString key = getReceiptKey(id);
    Row.Builder row = listStoredRows(nodeA, NodeStore.Table.REGISTERS, key).get(0).toBuilder();
    Register register = row.getRegisters(0);
    row.setRegisters(
        0, register.toBuilder().setChosen(register.getChosen().toBuilder().clearReceipt()));
    NodeStore store = new NodeStore(nodeA.getStorage(), () -> 0);
    store.putMessage(
        NodeStore.Table.REGISTERS.createKey(register.getAttemptId(), key), row.build());
    store.sync(() -> {});
    nodeA.rollBackDisk(nodeA.getStorage().captureSyncedImage());
    nodeA.start();
  }

  private void startWithFilters(Evidence first, Evidence second, boolean isMember) {
    startCluster(5, createSettings().withoutInvariantChecks());
    lostOwners = cluster.getOwners(KEY).subList(2, 5);
    client = isMember ? addMember("ada") : addClient();
    id = client.createTransactionId();
    dropMessages(Messages.ELECTION);
    if (first == Evidence.ACCEPTED || second == Evidence.ACCEPTED) {
      // A survivor gets no votes, so it accepts once the coordinator has counted them.
      dropMessages(matchMessage(Message::hasVoteCopy));
    }
    // A revival expires a commit whose write is lost.
    dropMessages(
        matchRecipients(nodeA).and(first.matchDeliveredMessages().or(RECORD_WRITE).negate()));
    dropMessages(matchRecipients(nodeB).and(second.matchDeliveredMessages().negate()));
  }

  /** Asserts the evidence of A and B, revives the shard on them, and returns the lost receipt. */
  private Record reviveFrom(Evidence first, Evidence second) {
    waitUntil(
        () ->
            findEvidence(nodeA) == first
                && findEvidence(nodeB) == second
                && findEvidence(nodeC) == Evidence.RECEIPT);
    runSeconds(1);
    Record receipt = getStoredRecord(nodeC, getReceiptKey(id));
    client.crash();
    lostOwners.forEach(SimulatedNode::crash);
    cluster.setBootstrapNodes(List.of(nodeA, nodeB));
    removeNetworkFaults();
    // Otherwise one survivor would apply its proposal with the other's outcome before the merge.
    MessageRule outcomes =
        dropMessages(
            Messages.OUTCOME.and(envelope -> !envelope.sender().equals(envelope.recipient())));
    runSeconds(15);
    inDoubt = requireNonNull(recoverShards().inDoubt());
    outcomes.remove();
    return receipt;
  }

  private Evidence findEvidence(SimulatedNode node) {
    ByteString key = getReceiptKey(id);
    if (getStoredRecord(node, key).getVersion() > 0) {
      return Evidence.RECEIPT;
    }
    boolean hasLock = !listStoredRows(node, NodeStore.Table.LOCKS, key).isEmpty();
    for (Row row : listStoredRows(node, NodeStore.Table.REGISTERS, key)) {
      if (NodeState.hasCommitProposal(row.getRegisters(0))) {
        return Evidence.ACCEPTED;
      }
      if (Records.isCommit(row.getRegisters(0).getChosen())) {
        return hasLock ? Evidence.CHOSEN_AND_LOCK : Evidence.CHOSEN;
      }
    }
    return hasLock ? Evidence.LOCK : Evidence.NONE;
  }
}
