package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.api.TransactionRequest;
import org.quorate.protocol.transaction.TransactionBody;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.network.LinkModel;

/** A member's function reads a record that it cannot lock, and other clients change that record. */
@Tag("slow")
class MemberContentionScenarioTest extends MemberScenario {
  private static final int CALL_COUNT = 6;
  private static final TransactionRequest CREDIT =
      TransactionRequest.newBuilder().add(DEPOSIT, 1, 0, Long.MAX_VALUE).build();
  private static final TransactionRequest DEBIT =
      TransactionRequest.newBuilder().add(DEPOSIT, -1, 0, Long.MAX_VALUE).build();

  @ParameterizedTest
  @CsvSource({"3,300,2,1", "3,300,25,1", "3,300,4,2", "12,300,4,2", "3,30,25,1"})
  void consecutiveDebitsCommitAmongCredits(
      int nodeCount, int maxDelayMillis, int ratePerSecond, int memberCount) {
    startLendingCluster(nodeCount);
    SimulatedClient payer = addClient();
    List<SimulatedClient> members = new ArrayList<>();
    for (int index = 0; index < memberCount; index++) {
      members.add(cluster.addClient(createMember("member-" + index, "read,debit:" + DEPOSIT)));
    }
    setDelay(maxDelayMillis);
    List<Call> credits = new ArrayList<>();

    for (int index = 0; index < CALL_COUNT; index++) {
      List<Call> debits =
          members.stream()
              .map(member -> startTransaction(member, createReadAndCommit(DEPOSIT, DEBIT)))
              .toList();
      while (!debits.stream().allMatch(debit -> debit.result().isDone())) {
        credits.add(startCommit(payer, CREDIT));
        cluster.runFor(Duration.ofMillis(1_000 / ratePerSecond));
      }
      debits.forEach(Scenario::assertCommitted);
    }

    credits.forEach(Scenario::assertCommitted);
    assertThat(parseNumber(auditRecords(List.of(DEPOSIT)).get(DEPOSIT)))
        .isEqualTo(50 + credits.size() - CALL_COUNT * memberCount);
  }

  @Test
  void debitsOfSixMembersCommitAmongCredits() {
    consecutiveDebitsCommitAmongCredits(3, 300, 4, /* memberCount= */ 6);
  }

  @Test
  void functionCommitsBesideLockingWriter() {
    startLendingCluster(3);
    SimulatedClient writer = addClient();
    SimulatedClient ada = addMember("ada");
    setDelay(300);
    TransactionRequest banUpdate = TransactionRequest.newBuilder().put(BAN, "no").build();
    TransactionRequest booking = TransactionRequest.newBuilder().put(CALENDAR, "ada").build();
    List<Call> updates = new ArrayList<>();

    Call call = startTransaction(ada, createReadAndCommit(BAN, booking));
    while (!call.result().isDone()) {
      updates.add(startTransaction(writer, createReadAndCommit(BAN, banUpdate)));
      cluster.runFor(Duration.ofMillis(800));
    }

    assertCommitted(call);
    updates.forEach(Scenario::assertCommitted);
    cluster.checkHistory();
  }

  /** The delegate has locked the member's receipt, so the decision owners abort a quiet ID. */
  @Test
  void slowRerunOnWritableKeyKeepsItsId() {
    startLendingCluster(3);
    SimulatedClient ada = addMember("ada");
    ada.setTimeout(Duration.ofSeconds(60));
    AtomicInteger executionCount = new AtomicInteger();
    TransactionRequest payment = createPayment(20, 20).build();
    TransactionBody body =
        transaction ->
            transaction.read(
                List.of(executionCount.incrementAndGet() == 1 ? BAN : CALENDAR),
                records ->
                    ada.getSession()
                        .getContext()
                        .schedule(
                            executionCount.get() == 1 ? 2_000 : 25_000,
                            () -> transaction.commit(payment)),
                () -> {});

    Call call = startTransaction(ada, body);
    runSeconds(1);
    writeRecords(Map.of(BAN, "yes"));

    assertCommitted(call);
    assertThat(executionCount).hasValue(2);
    assertThat(auditRecords(List.of(DEPOSIT))).containsValue(createValue(2, "30"));
  }

  private void setDelay(int maxDelayMillis) {
    LinkModel links =
        LinkModel.createUniform(
            Duration.ofMillis(maxDelayMillis / 3), Duration.ofMillis(maxDelayMillis));
    cluster.getNetwork().setLinkModel(links.withLoss(0.01));
  }
}
