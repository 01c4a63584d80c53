package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.ForgedMessages.createPut;
import static org.quorate.testkit.scenario.ForgedMessages.encodeText;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.quorate.protocol.Records;
import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.KeyChange;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Proposal;
import org.quorate.protocol.wire.RegisterRequest;
import org.quorate.testkit.simulation.DishonestClient;
import org.quorate.testkit.simulation.DishonestClient.AttemptName;
import org.quorate.testkit.simulation.network.Envelope;

/** The member "eve" runs modified code. She may write only calendars. */
abstract class DishonestScenario extends MemberScenario {
  DishonestClient eve;
  AttemptName own;

  @BeforeEach
  void startDishonestClient() {
    startLendingCluster(3);
    eve = addDishonestClient();
    own = eve.createAttempt();
  }

  DishonestClient addDishonestClient() {
    return new DishonestClient(cluster, createMember("eve"), List.of(CALENDAR));
  }

  void sendAndWait(Message.Builder message) {
    eve.sendMessage(message);
    cluster.runFor(Duration.ofMillis(100));
  }

  void assertDenied(Message.Builder message, String expectedDetail) {
    sendAndWait(message);
    assertThat(
            eve.getReceivedMessages().stream()
                .map(Envelope::message)
                .filter(reply -> reply.getRequestId() == message.getRequestId()))
        .hasSize(3)
        .allSatisfy(reply -> assertThat(reply.getForbidden().getDetail()).contains(expectedDetail));
  }

  Message.Builder createLock(
      AttemptName attempt, ByteString key, LockRequest.Mode mode, @Nullable Change change) {
    LockRequest.Entry.Builder entry = LockRequest.Entry.newBuilder().setKey(key).setMode(mode);
    return Message.newBuilder()
        .setLockRequest(
            LockRequest.newBuilder()
                .setTransactionId(attempt.transactionId())
                .setAttemptId(attempt.attemptId())
                .setAttemptNonce(attempt.nonce())
                .setPriority(1)
                .setTimestamp(eve.getTimestamp())
                .setExpiresAtMillis(Long.MAX_VALUE)
                .setRecoveryDelayMillis(Integer.MAX_VALUE)
                .addEntries(change == null ? entry : entry.setChange(change)));
  }

  Message.Builder createProposal(AttemptName attempt, long ballot, String key) {
    return Message.newBuilder()
        .setRegisterRequest(
            RegisterRequest.newBuilder()
                .setTransactionId(attempt.transactionId())
                .setAttemptId(attempt.attemptId())
                .setAttemptNonce(attempt.nonce())
                .setBallot(ballot)
                .setProposal(
                    Proposal.newBuilder()
                        .setDecision(Records.createCommit(eve.getTimestamp()))
                        .addConditionKeys(encodeText(key))
                        .addWrites(
                            KeyChange.newBuilder()
                                .setKey(attempt.getReceiptKey())
                                .setChange(createPut(0, "")))));
  }
}
