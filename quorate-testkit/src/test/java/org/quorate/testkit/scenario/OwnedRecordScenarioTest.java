package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.matchMessage;
import static org.quorate.testkit.scenario.Messages.matchSenders;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.OwnedValue;
import org.quorate.api.RefusalKind;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.protocol.Keys;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.testkit.simulation.DishonestClient;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.MessageRule;
import org.quorate.testkit.simulation.network.SimulatedHost;

/** A member with the right {@code own} never changes another's unexpired value. */
class OwnedRecordScenarioTest extends MemberScenario {
  private static final String SLOT = "slot/drill/monday";

  private SimulatedClient ada;
  private SimulatedClient bob;

  @BeforeEach
  void addMembers() {
    startLendingCluster(7);
    ada = cluster.addClient(createMember("ada", "read,own:slot/*", "debit:" + DEPOSIT));
    bob = cluster.addClient(createMember("bob", "read,own:slot/*"));
  }

  @Test
  void oneOfTwoMembersCreatesSlot() {
    List<Call> calls =
        List.of(startCommit(ada, createPut("ada", null)), startCommit(bob, createPut("bob", null)));

    assertCommitsAndRefusals(calls, 1, RefusalReason.FORBIDDEN);
    assertThat(readSubject()).isEqualTo(calls.get(0).awaitResult().isCommitted() ? "ada" : "bob");
  }

  @ParameterizedTest
  @ValueSource(ints = {-300, -100, -50, -20, 0, 300})
  void oneOfConfirmationAndTakeoverCommitsAtExpiry(int offsetMillis) {
    Instant expiry = getTime().plusSeconds(5);
    assertCommitted(startCommit(ada, createPut("ada", expiry)));
    assertKind(startCommit(bob, createPut("bob", null)), RefusalKind.OWNED_BY_OTHER);
    waitUntil(() -> !getTime().isBefore(expiry.plusMillis(offsetMillis)));

    List<Call> calls =
        List.of(startCommit(bob, createPut("bob", null)), startCommit(ada, createPut("ada", null)));

    assertCommitsAndRefusals(calls, 1, RefusalReason.FORBIDDEN);
    assertThat(readSubject()).isEqualTo(calls.get(0).awaitResult().isCommitted() ? "bob" : "ada");
  }

  /** No peer tells the delegate the time, so its own clock becomes its network time. */
  @Test
  void jumpOfDelegateClockDuringStepExpiresNoHold() {
    assertCommitted(startCommit(ada, createPut("ada", getTime().plusSeconds(600))));
    runSeconds(5);
    dropMessages(matchMessage(Message::hasFindPeersReply));
    MessageRule grants = holdMessages(Messages.VOTES);
    startCommit(bob, createPut("bob", null));
    SimulatedNode delegate = findNode(awaitMessage(Messages.LOCK_REQUEST).sender());
    bob.crash();

    delegate.getHost().setClockOffset(Duration.ofHours(1));
    runSeconds(7);
    grants.release();
    runSeconds(5);

    delegate.getHost().setClockOffset(Duration.ZERO);
    assertThat(readSubject()).isEqualTo("ada");
  }

  @Test
  void delayedDeletionAfterTakeoverIsRefusedWithItsDebit() {
    assertCommitted(startCommit(ada, createPut("ada", getTime())));
    var held = holdMessages(matchMessage(Message::hasDelegationRequest).and(matchSenders(ada)));
    Call deletion =
        startCommit(
            ada,
            TransactionRequest.newBuilder()
                .delete(SLOT)
                .add(DEPOSIT, -5, 0, Long.MAX_VALUE)
                .build());
    awaitMatches(held, 1);
    assertCommitted(startCommit(bob, createPut("bob", null)));

    removeNetworkFaults();

    assertKind(deletion, RefusalKind.OWNED_BY_OTHER);
    verifyRecords(Map.of(SLOT, createValue(2, "bob\nnote"), DEPOSIT, createValue(1, "50")));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20_000})
  void expectedVersionDoesNotBypassOwner(int contentBytes) {
    writeRecords(Map.of(SLOT, "ada\n" + "x".repeat(contentBytes)));
    TransactionRequest deletion =
        TransactionRequest.newBuilder().expect(SLOT, 1).delete(SLOT).build();

    assertKind(startCommit(bob, deletion), RefusalKind.OWNED_BY_OTHER);
    assertKind(
        startTransaction(bob, createReadAndCommit(SLOT, createPut("bob", null))),
        RefusalKind.OWNED_BY_OTHER);
    assertCommitted(startCommit(ada, deletion));
    assertCommitted(startCommit(bob, createPut("bob", null)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "\nada", "ada\r\n", "ada\t", "ada\t-1", "ada\t1\t1", "adam", "bob\nada"})
  void valueThatDoesNotNameMemberIsNeitherWrittenNorReplaced(String value) {
    TransactionRequest put = TransactionRequest.newBuilder().put(SLOT, value).build();
    assertKind(startCommit(ada, put), RefusalKind.INVALID_OWNER_LINE);

    writeRecords(Map.of(SLOT, value));
    assertKind(startCommit(ada, createPut("ada", null)), RefusalKind.OWNED_BY_OTHER);
  }

  @Test
  void permitsNoAddOrAppend() {
    assertKind(
        startCommit(ada, TransactionRequest.newBuilder().append(SLOT, "ada").build()),
        RefusalKind.APPEND_FORBIDDEN);
    assertKind(
        startCommit(ada, TransactionRequest.newBuilder().add(SLOT, 1, 0, 9).build()),
        RefusalKind.CREDIT_FORBIDDEN);
  }

  @Test
  void ownersRefuseDirectLockRequest() {
    DishonestClient eve =
        new DishonestClient(cluster, createMember("eve", "read,own:slot/*"), List.of());
    DishonestClient.AttemptName attempt = eve.createAttempt();

    eve.sendMessage(
        Message.newBuilder()
            .setLockRequest(
                LockRequest.newBuilder()
                    .setTransactionId(attempt.transactionId())
                    .setAttemptId(attempt.attemptId())
                    .setAttemptNonce(attempt.nonce())
                    .addEntries(LockRequest.Entry.newBuilder().setKey(Keys.encodeKey(SLOT)))));
    runSeconds(1);

    assertThat(eve.getReceivedMessages())
        .hasSize(7)
        .allMatch(reply -> reply.message().getForbidden().getDetail().contains("right write"));
  }

  private Instant getTime() {
    return Instant.ofEpochMilli(SimulatedHost.START_EPOCH_MILLIS + cluster.getQueue().getMillis());
  }

  private static TransactionRequest createPut(String subject, @Nullable Instant expiry) {
    return TransactionRequest.newBuilder()
        .put(SLOT, OwnedValue.encodeValue(subject, expiry, "note"))
        .build();
  }

  private String readSubject() {
    return OwnedValue.parseValue(auditRecords(List.of(SLOT)).get(SLOT).getBytes()).getSubject();
  }

  private static void assertKind(Call call, RefusalKind kind) {
    assertThat(call.awaitResult())
        .isInstanceOfSatisfying(
            TransactionResult.Refused.class,
            refused -> assertThat(refused).extracting("kind", "key").containsExactly(kind, SLOT));
  }
}
