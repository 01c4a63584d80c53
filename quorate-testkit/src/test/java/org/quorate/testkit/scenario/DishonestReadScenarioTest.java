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
import org.quorate.api.TransactionRequest;
import org.quorate.protocol.wire.DelegationRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.testkit.simulation.DishonestClient;
import org.quorate.testkit.simulation.SimulatedClient;

/** A member with modified code has its delegates lock records. */
final class DishonestReadScenarioTest extends MemberScenario {
  private DishonestClient eve;
  private int sessionCount;

  @BeforeEach
  void startMember() {
    startLendingCluster(3);
    eve = new DishonestClient(cluster, createMember("eve"), List.of(CALENDAR));
  }

  @Test
  void cannotReadOrLockKeyWithoutRight() {
    sendStep(createRead(SECRET));
    sendStep(createRead(BAN).addDeclaredKeys(SECRET));

    assertThat(eve.hasLearned(ByteString.copyFromUtf8("READ_FORBIDDEN"))).isTrue();
    assertThat(eve.hasLearned(ByteString.copyFromUtf8("4711"))).isFalse();
    assertThat(NodeState.countStoredLocks(nodeA, BAN)).isOne();
    assertThat(NodeState.countStoredLocks(nodeA, SECRET)).isZero();
  }

  @Test
  void getsNoRecordOfDeclaredKey() {
    writeRecords(Map.of(DEPOSIT, "987654321"));

    sendStep(createRead(CALENDAR).addDeclaredKeys(DEPOSIT));

    assertThat(NodeState.countStoredLocks(nodeA, DEPOSIT)).isOne();
    assertThat(eve.hasLearned(ByteString.copyFromUtf8("free"))).isTrue();
    assertThat(eve.hasLearned(ByteString.copyFromUtf8("987654321"))).isFalse();
  }

  /** Each session reads a further key twice a second, which keeps its attempt from being idle. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sessionsCannotKeepWriterFromReadOnlyKey(boolean isAppend) {
    for (int index = 0; index < 30; index++) {
      DelegationRequest.Builder read = createRead(BAN);
      for (int stepIndex = 0; stepIndex < 60; stepIndex++) {
        Message.Builder message =
            Message.newBuilder().setDelegationRequest(read.setStepNumber(stepIndex + 1));
        cluster
            .getQueue()
            .scheduleMillis(
                500L * stepIndex + 10L * index, () -> eve.sendMessage(message, List.of(nodeA)));
        read.addReads(
            DelegationRequest.Entry.newBuilder().setKey("ban/" + index + "-" + stepIndex));
      }
    }
    runSeconds(2);
    SimulatedClient writer = addClient();
    writer.setTimeout(Duration.ofSeconds(8));
    TransactionRequest.Builder request = TransactionRequest.newBuilder();

    assertCommitted(
        startCommit(
            writer, (isAppend ? request.append(BAN, "t") : request.put(BAN, "not")).build()));

    runSeconds(30);
    verifyChanges(Map.of(BAN, "not"));
  }

  private DelegationRequest.Builder createRead(String key) {
    return DelegationRequest.newBuilder()
        .setTransactionId(eve.createAttempt().transactionId())
        .setDelegationId(++sessionCount)
        .setKind(DelegationRequest.Kind.READ)
        .setStepNumber(1)
        .setTimeoutMillis(60_000)
        .setMaxSilenceMillis(60_000)
        .addReads(DelegationRequest.Entry.newBuilder().setKey(key));
  }

  private void sendStep(DelegationRequest.Builder step) {
    eve.sendMessage(Message.newBuilder().setDelegationRequest(step), List.of(nodeA));
    cluster.runFor(Duration.ofMillis(100));
  }
}
