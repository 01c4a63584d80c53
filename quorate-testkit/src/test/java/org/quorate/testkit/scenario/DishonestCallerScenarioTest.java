package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.ProcedureCall;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.protocol.transaction.DelegationCodec;
import org.quorate.protocol.wire.DelegationReply;
import org.quorate.protocol.wire.DelegationRequest;
import org.quorate.protocol.wire.DelegationRequest.Kind;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.ProcedureArguments;
import org.quorate.protocol.wire.ReadRequest;
import org.quorate.testkit.simulation.DishonestClient;
import org.quorate.testkit.simulation.DishonestClient.AttemptName;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.network.Envelope;

/** Eve's modified client tries to get a slot, a hold or a ledger line without paying. */
final class DishonestCallerScenarioTest extends ProcedureScenario {
  private static final String OWN_DEPOSIT = "deposit/eve";
  private static final Duration SHORT_WAIT = Duration.ofMillis(300);

  private DishonestClient eve;
  private DelegationRequest.Builder session;

  @BeforeEach
  void startDishonestClient() {
    startProcedureCluster(3, createSettings());
    writeRecords(Map.of(OWN_DEPOSIT, "19"));
    startClient("call:book");
  }

  @ParameterizedTest
  @ValueSource(strings = {SLOT, "hold/drill", LENDER_HISTORY, OWN_DEPOSIT, LISTING})
  void rightToCallAllowsNoWrite(String key) {
    startClient("call:*");
    TransactionRequest request = TransactionRequest.newBuilder().put(key, "eve").build();

    assertThat(sendRequest(request).getKind()).isEqualTo("WRITE_FORBIDDEN");
    AttemptName attempt = eve.createAttempt();
    Message reply =
        sendMessage(
            Message.newBuilder()
                .setLockRequest(
                    LockRequest.newBuilder()
                        .setTransactionId(attempt.transactionId())
                        .setAttemptId(attempt.attemptId())
                        .setAttemptNonce(attempt.nonce())
                        .addEntries(
                            LockRequest.Entry.newBuilder().setKey(ByteString.copyFromUtf8(key)))));

    assertThat(reply.getForbidden().getDetail()).contains("lacks the right write");
    verifyNothingGained();
  }

  @Test
  void callWithoutFundsWritesNothingAndShowsNoRecord() {
    assertThat(sendCall(Kind.COMMIT, BOOKING).getKind()).isEqualTo("BELOW_MINIMUM");

    assertThat(List.of("deposit/", "lender", "bob", "holds 19"))
        .noneMatch(text -> eve.hasLearned(ByteString.copyFromUtf8(text)));
    verifyNothingGained();
  }

  @Test
  void callNeedsItsRight() {
    writeRecords(Map.of(OWN_DEPOSIT, "20"));
    startClient("call:cancel");

    assertThat(sendCall(Kind.READ, BOOKING).getKind()).isEqualTo("CALL_FORBIDDEN");
    assertThat(sendCall(Kind.COMMIT, BOOKING).getKind()).isEqualTo("CALL_FORBIDDEN");
    verifyUnbooked();
  }

  @Test
  void patternOfAllKeysCoversNoProcedure() {
    startClient("read,write:*");

    DelegationReply reply =
        sendRequest(
            TransactionRequest.newBuilder().put(ProcedureCall.KEY_PREFIX + "book", "{}").build());

    assertThat(reply.getKind()).isEqualTo("WRITE_FORBIDDEN");
  }

  @Test
  void earlyStepCommitsNothingAndItsLocksEnd() {
    writeRecords(Map.of(OWN_DEPOSIT, "20"));

    sendCall(Kind.READ, BOOKING);
    assertThat(NodeState.countStoredLocks(nodeB, SLOT)).isOne();
    for (int index = 0; index < 3; index++) {
      sendMessage(
          Message.newBuilder().setDelegationRequest(session.clone().setKind(Kind.KEEPALIVE)));
    }

    assertThat(NodeState.countStoredLocks(nodeB, SLOT)).isZero();
    verifyUnbooked();
  }

  @Test
  void secondStepCannotChangeTheCall() {
    writeRecords(Map.of(OWN_DEPOSIT, "20"));
    sendCall(Kind.READ, BOOKING);
    session.setStepNumber(session.getStepNumber() + 1).setKind(Kind.COMMIT);

    sendMessage(Message.newBuilder().setDelegationRequest(session.clone()));
    sendMessage(
        Message.newBuilder()
            .setDelegationRequest(session.clone().setProcedure(encodeCall(createBooking(8)))));

    verifyUnbooked();
  }

  @Test
  void otherMemberLearnsNeitherResultNorRequirement() {
    publishProcedure(
        SOURCE.replace("\"result\": \"listing.price\"", "\"result\": \"'code 4711'\""));
    SimulatedClient operator = addClient();
    writeRecords(Map.of("deposit/", "20"));
    List<TransactionId> ids =
        List.of(operator.createPortableTransactionId(), operator.createPortableTransactionId());
    assertCommitted(startCall(operator, ids.get(0), BOOKING));
    assertThat(getRefusal(startCall(operator, ids.get(1), BOOKING)).requirement())
        .isEqualTo("taken");
    runSeconds(2);

    for (TransactionId id : ids) {
      Message reply =
          sendMessage(
              Message.newBuilder()
                  .setReadRequest(
                      ReadRequest.newBuilder()
                          .addEntries(
                              ReadRequest.Entry.newBuilder()
                                  .setKey(getReceiptKey(id))
                                  .setEpoch(getRoute().getEpoch()))));
      assertThat(reply.getReadReply().getEntries(0).getRecord().getVersion()).isOne();
    }

    assertThat(List.of("4711", "taken"))
        .noneMatch(text -> eve.hasLearned(ByteString.copyFromUtf8(text)));
  }

  private void startClient(String permission) {
    eve = new DishonestClient(cluster, createMember("eve", permission), List.of());
    session =
        DelegationRequest.newBuilder()
            .setTransactionId(eve.createAttempt().transactionId())
            .setDelegationId(1)
            .setTimeoutMillis(20_000)
            .setMaxSilenceMillis(20_000);
    sendMessage(
        Message.newBuilder()
            .setDelegationRequest(
                session.clone().setKind(Kind.OPEN).setEpoch(getRoute().getEpoch())));
  }

  private static ProcedureArguments encodeCall(ProcedureCall call) {
    return ProcedureArguments.newBuilder()
        .setName(call.name())
        .putAllArguments(call.arguments())
        .build();
  }

  private DelegationReply sendCall(Kind kind, ProcedureCall call) {
    return sendStep(DelegationRequest.newBuilder().setKind(kind).setProcedure(encodeCall(call)));
  }

  private DelegationReply sendRequest(TransactionRequest request) {
    return sendStep(
        DelegationRequest.newBuilder()
            .setKind(Kind.COMMIT)
            .addAllEntries(DelegationCodec.encodeRequest(request, Map.of())));
  }

  private DelegationReply sendStep(DelegationRequest.Builder step) {
    session.setStepNumber(session.getStepNumber() + 1);
    return sendMessage(Message.newBuilder().setDelegationRequest(step.mergeFrom(session.build())))
        .getDelegationReply();
  }

  /** Returns the latest message that Eve has received soon after she has sent {@code message}. */
  private Message sendMessage(Message.Builder message) {
    eve.sendMessage(message, List.of(nodeA));
    cluster.runFor(SHORT_WAIT);
    List<Envelope> received = eve.getReceivedMessages();
    return received.get(received.size() - 1).message();
  }

  private void verifyNothingGained() {
    assertThat(auditValues(OWN_DEPOSIT, "hold/drill")).containsExactly("19", null);
    verifyUnbooked();
  }
}
