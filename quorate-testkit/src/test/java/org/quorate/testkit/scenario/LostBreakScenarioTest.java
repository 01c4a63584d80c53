package org.quorate.testkit.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.matchMessage;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.quorate.api.Outcome;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.node.state.NodeStore;
import org.quorate.protocol.Keys;
import org.quorate.protocol.LockBreaks;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.disk.DiskImage;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageRule;

/**
 * B and C break the lock of an orphan with a {@link CarriedProposal}, and only A survives. B
 * returns from a backup that precedes the orphan, so the revival merges a majority and adopts the
 * accepts of A.
 */
class LostBreakScenarioTest extends MemberScenario {
  private static final String ORPHAN_KEY = "stock/saw";
  private static final Predicate<Envelope> WRITE =
      matchMessage(
          message ->
              message.getLockRequest().getEntriesList().stream()
                  .anyMatch(
                      entry ->
                          entry.getMode() == LockRequest.Mode.WRITE
                              || entry.getMode() == LockRequest.Mode.UPGRADE));

  enum Rival {
    PUT,
    CHECKED_PUT,
    DELETE,
    READ,
    ADD,
    DELEGATED
  }

  enum Orphan {
    WRITE,
    READ,
    DELEGATED
  }

  /** Matches whatever would tell the record owners the outcome of the orphan. */
  private Predicate<Envelope> orphanOutcomes = envelope -> false;

  private Predicate<Envelope> orphanWrites = WRITE;
  private DiskImage backup;

  @CartesianTest
  void revivalAbandonsOrphanAfterRivals(
      @CartesianTest.Enum Rival rival, @CartesianTest.Values(ints = {1, 3}) int rivalCount) {
    breakLock(Orphan.WRITE);
    for (int version = 1; version <= rivalCount; version++) {
      assertCommitted(startRival(rival, version));
    }
    waitUntil(() -> NodeState.getStoredRecord(nodeA, KEY).getVersion() == 1 + rivalCount);

    assertRevivalKeepsRecord();
  }

  @ParameterizedTest
  @EnumSource
  void revivalAbandonsOrphanAfterRivalLock(Rival rival) {
    breakLock(Orphan.WRITE);
    dropCommitsAtSurvivor();
    assertCommitted(startRival(rival, /* version= */ 1));
    runSeconds(1);
    assertThat(NodeState.getStoredRecord(nodeA, KEY).getVersion()).isOne();

    assertRevivalKeepsRecord();
  }

  @ParameterizedTest
  @EnumSource
  void revivalAbandonsOrphanAfterMissedRival(Orphan orphan) {
    breakLock(orphan);
    dropCommitsAtSurvivor();
    MessageRule requests = dropMessages(Messages.LOCK_REQUEST.and(matchRecipients(nodeA)));
    assertCommitted(startRival(Rival.ADD, /* version= */ 1));
    requests.remove();
    assertCommitted(startRival(Rival.PUT, /* version= */ 2));
    runSeconds(1);

    assertRevivalKeepsRecord();
  }

  /** A counts no votes, so it has the rival's COMMIT from its coordinator alone. */
  @ParameterizedTest
  @EnumSource
  void survivorThatOnlyClientsReachAbandonsOrphan(Rival rival) {
    breakLock(Orphan.WRITE);
    dropMessages(
        Messages.FROM_NODE
            .and(matchRecipients(nodeA))
            .and(Messages.LOCK_REQUEST.or(Messages.BALLOT_ZERO).negate())
            // Only the announcement of a coordinator has a nonce.
            .and(matchMessage(message -> message.getOutcomeAnnouncement().getAttemptNonce() == 0)));
    assertCommitted(startRival(rival, /* version= */ 1));
    runSeconds(1);

    assertRevivalKeepsRecord();
  }

  /** A receives no break and no write, and learns the outcome of neither attempt. */
  @Test
  void revivalCommitsNoOrphanOfThisReleaseBesideLostRival() {
    startCluster(3, createSettings().withoutInvariantChecks());
    backup = nodeB.captureDisk();
    SimulatedClient client = addClient();
    TransactionId id = client.createTransactionId();
    dropMessages(
        Messages.PROBE
            .or(Messages.matchDecisions(id))
            .or(WRITE.and(matchSenders(client).or(Messages.FROM_NODE)))
            .or(Messages.LOCK_REQUEST.and(matchRecipients(nodeA))));
    hideBreaksFromSurvivor();
    dropCommitsAtSurvivor();
    startCommit(
        client, id, TransactionRequest.newBuilder().put(KEY, "7").put(ORPHAN_KEY, "7").build());
    awaitMessage(WRITE);
    cluster.runFor(Duration.ofMillis(100));
    client.crash();
    waitUntil(() -> cluster.sumCounters().containsKey("locks_broken"));
    assertCommitted(startRival(Rival.PUT, /* version= */ 1));
    runSeconds(1);

    reviveSurvivor();

    assertThat(resolveOutcome(id)).isEqualTo(Outcome.EXPIRED);
    assertThat(readValue(KEY)).isNotEqualTo("7");
    assertThat(readValue(ORPHAN_KEY)).isNull();
  }

  /** A receives neither the write nor the proposal of the rival. */
  @Test
  void revivalCommitsNoStoredOrphanBesideLostRival() {
    breakLock(Orphan.WRITE);
    dropCommitsAtSurvivor();
    dropMessages(Messages.LOCK_REQUEST.or(Messages.REGISTER_REQUEST).and(matchRecipients(nodeA)));
    assertCommitted(startRival(Rival.CHECKED_PUT, /* version= */ 1));
    runSeconds(1);

    reviveSurvivor();

    assertThat(readValue(KEY)).isIn("10", "rival");
    assertThat(readValue(ORPHAN_KEY)).isNull();
  }

  /** A has both as a {@link CarriedProposal}, and neither's write or outcome. */
  @Test
  void revivalCommitsNeitherOrphanNorUndeliveredRival() {
    breakLock(Orphan.WRITE);
    CarriedProposal.replaceNextProposal(cluster);
    dropCommitsAtSurvivor();
    dropMessages(Messages.LOCK_REQUEST.or(Messages.RECOVERY).and(matchRecipients(nodeA)));
    Call rival =
        startCommit(TransactionRequest.newBuilder().put(KEY, "rival").put("note", "rival").build());
    assertCommitted(rival);
    runSeconds(1);

    reviveSurvivor();

    assertThat(resolveOutcome(rival.id())).isEqualTo(Outcome.EXPIRED);
    assertThat(Arrays.asList(readValue(KEY), readValue("note"), readValue(ORPHAN_KEY)))
        .containsExactly("10", null, null);
  }

  /** The rival's outcome is lost. With the orphan's lock, A has not even stored the rival's. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void revivalThatLosesRivalStillAbandonsOrphan(boolean locksSurvivor) {
    breakLock(Orphan.WRITE, locksSurvivor);
    dropCommitsAtSurvivor();
    dropMessages(Messages.REGISTER_REQUEST.and(matchRecipients(nodeA)));
    assertCommitted(startRival(Rival.ADD, /* version= */ 1));
    runSeconds(1);

    reviveSurvivor();

    assertThat(readValue(KEY)).isEqualTo("10");
    assertThat(readValue(ORPHAN_KEY)).isNull();
  }

  @Test
  void survivorThatLacksLargeValueOfRivalAbandonsOrphan() {
    breakLock(Orphan.WRITE, /* locksSurvivor= */ true);
    dropCommitsAtSurvivor();
    dropMessages(
        matchMessage(message -> message.hasValueOffer() || message.hasValueRequest())
            .and(matchRecipients(nodeA).or(matchSenders(nodeA))));
    assertCommitted(startCommit(createBlindPut("x".repeat(20_000))));
    runSeconds(1);

    reviveSurvivor();

    assertThat(readValue(KEY)).isEqualTo("10");
    assertThat(readValue(ORPHAN_KEY)).isNull();
  }

  /** The rival follows the orphan's ABANDON. */
  @Test
  void revivalAbandonsOrphanAgainIfRivalHasWrittenItsVersion() {
    breakLock(Orphan.WRITE);
    removeNetworkFaults();
    hideBreaksFromSurvivor();
    dropMessages(
        Messages.RECOVERY.or(orphanOutcomes).and(matchRecipients(nodeA).or(matchSenders(nodeA))));
    runSeconds(10);
    assertCommitted(startRival(Rival.PUT, /* version= */ 1));
    waitUntil(() -> NodeState.getStoredRecord(nodeA, KEY).getVersion() == 2);

    assertRevivalKeepsRecord();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void breakSettlesWithOutcomeOfOrphan(boolean replacesOwners) {
    breakLock(Orphan.WRITE);
    removeNetworkFaults();
    MessageRule writes = dropMessages(orphanWrites.or(orphanOutcomes));
    if (replacesOwners) {
      replaceAllNodes();
    }
    assertCommitted(startRival(Rival.PUT, /* version= */ 1));
    runSeconds(2);
    assertThat(cluster.getOwners(KEY))
        .allMatch(owner -> countUnsettledBreaks(owner) <= 1)
        .filteredOn(owner -> countUnsettledBreaks(owner) == 1)
        .hasSizeGreaterThan(cluster.getOwners(KEY).size() / 2);

    dropMessages(orphanOutcomes.and(matchMessage(Message::hasOutcomeAnnouncement)));
    writes.remove();
    runSeconds(20);
    assertCommitted(startRival(Rival.PUT, /* version= */ 2));
    runSeconds(2);

    assertThat(cluster.getOwners(KEY)).allMatch(owner -> countUnsettledBreaks(owner) == 0);
  }

  private static long countUnsettledBreaks(SimulatedNode node) {
    return NodeState.listStoredRows(node, NodeStore.Table.REGISTERS, Keys.encodeKey(KEY)).stream()
        .filter(row -> LockBreaks.isUnsettled(row.getRegisters(0)))
        .count();
  }

  private void breakLock(Orphan orphan) {
    breakLock(orphan, /* locksSurvivor= */ false);
  }

  private void breakLock(Orphan orphan, boolean locksSurvivor) {
    startCluster(3, createSettings().withoutInvariantChecks());
    backup = nodeB.captureDisk();
    dropMessages(Messages.PROBE.or(envelope -> orphanWrites.test(envelope)));
    CarriedProposal.replaceNextProposal(cluster);
    hideBreaksFromSurvivor();
    // With the orphan's lock, A would keep the voted keys of rivals waiting.
    MessageRule locks =
        dropMessages(
            Messages.LOCK_REQUEST.and(matchRecipients(nodeA)).and(envelope -> !locksSurvivor));
    TransactionRequest.Builder request = TransactionRequest.newBuilder().put(ORPHAN_KEY, "7");
    if (orphan != Orphan.READ) {
      request.put(KEY, "7");
    }
    Call call =
        startTransaction(
            orphan == Orphan.DELEGATED ? addDelegatingMember() : addClient(),
            createReadAndCommit(KEY, request.build()));
    Envelope write = awaitMessage(WRITE);
    assertThat(Messages.FROM_NODE.test(write)).isEqualTo(orphan == Orphan.DELEGATED);
    ByteString id = write.message().getLockRequest().getTransactionId();
    orphanWrites =
        WRITE.and(matchMessage(sent -> sent.getLockRequest().getTransactionId().equals(id)));
    orphanOutcomes = Messages.matchDecisions(TransactionId.fromByteArray(id.toByteArray()));
    cluster.runFor(Duration.ofMillis(100));
    call.client().crash();
    awaitLocks(KEY, 0, nodeB, nodeC);
    locks.remove();
  }

  private void hideBreaksFromSurvivor() {
    dropMessages(
        matchMessage(message -> message.hasBreakRequest() || message.hasDelegationRequest())
            .or(Messages.RANGE_REPLY)
            .or(Messages.DELTA_REPLY)
            .and(matchRecipients(nodeA).or(matchSenders(nodeA))));
  }

  private void dropCommitsAtSurvivor() {
    dropMessages(
        Messages.ANNOUNCEMENT
            .or(Messages.REGISTER_REPLY)
            .or(Messages.REPAIR)
            .or(matchMessage(Message::hasFetchReply))
            .and(matchRecipients(nodeA)));
  }

  private SimulatedClient addDelegatingMember() {
    return cluster.addClient(createMember("ada", "read,write:stock/*", "read:ban/*"));
  }

  private Call startRival(Rival rival, long version) {
    TransactionRequest.Builder request = TransactionRequest.newBuilder();
    return switch (rival) {
      case PUT -> startCommit(createBlindPut("rival"));
      case CHECKED_PUT -> startCommit(request.expect(KEY, version).put(KEY, "rival").build());
      case DELETE -> startCommit(request.delete(KEY).build());
      case READ ->
          startTransaction(addClient(), createReadAndCommit(KEY, request.put("note", "a").build()));
      case ADD -> startCommit(createDecrement());
      case DELEGATED ->
          startTransaction(
              addDelegatingMember(), createReadAndCommit(KEY, createBlindPut("rival")));
    };
  }

  private void assertRevivalKeepsRecord() {
    String expected = readValue(KEY);

    reviveSurvivor();

    assertThat(readValue(KEY)).isEqualTo(expected);
    assertThat(readValue(ORPHAN_KEY)).isNull();
    assertThat(cluster.sumCounters().getOrDefault("unproven_commits_abandoned", 0L)).isPositive();
  }

  private void reviveSurvivor() {
    replaceMajorityWithBackup(backup);
    runSeconds(15);
    recoverShards();
  }

  private @Nullable String readValue(String key) {
    return requireNonNull(addClient().readSnapshot(List.of(key)).get(key)).getString();
  }
}
