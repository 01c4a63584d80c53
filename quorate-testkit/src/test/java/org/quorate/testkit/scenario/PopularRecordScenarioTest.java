package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;

import com.google.common.collect.Iterables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionRequest;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Vote;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.LinkModel;
import org.quorate.testkit.simulation.network.MessageRule;

/** Many functions want {@link #CALENDAR}, on a wide-area network. */
final class PopularRecordScenarioTest extends MemberScenario {
  private static final TransactionRequest BOOKING =
      TransactionRequest.newBuilder().put(CALENDAR, "booked").build();

  @BeforeEach
  void startWideAreaCluster() {
    LinkModel links = LinkModel.createUniform(Duration.ofMillis(100), Duration.ofMillis(110));
    startLendingCluster(3, createSettings().withLinks(links));
  }

  /** The functions take far longer than a waiter can tell from its own round trips. */
  @Test
  void refusesCallBeforeItWaitsInQueueThatIsTooLong() {
    List<SimulatedClient> clients = addClients(60);
    List<Call> calls = new ArrayList<>();
    for (SimulatedClient client : clients) {
      calls.add(startBooking(client, List.of(CALENDAR), /* functionMillis= */ 800));
      cluster.runFor(Duration.ofMillis(calls.size() < 16 ? 700 : 200));
    }
    runSeconds(2);
    List<Call> waiters = calls.stream().filter(call -> !call.result().isDone()).toList();

    assertThat(waiters).isNotEmpty().allSatisfy(Scenario::assertCommitted);
    assertCommitsAndRefusals(calls, (int) countCommits(calls), RefusalReason.CONFLICT);
    assertThat(auditRecords(List.of(CALENDAR)))
        .containsValue(createValue(1 + countCommits(calls), "booked"));
  }

  @Test
  void vanishedMemberLeavesQueueBeforeItsTurn() {
    SimulatedClient member = addMember("ada");
    member.createTransactionId();
    List<Call> rivals =
        addClients(3).stream()
            .map(rival -> startBooking(rival, List.of(CALENDAR), /* functionMillis= */ 800))
            .toList();
    awaitLocks(CALENDAR, 3, nodeA, nodeB, nodeC);
    startBooking(member, List.of(CALENDAR), /* functionMillis= */ 0);
    awaitMessage(Messages.LOCK_REQUEST.and(Messages.FROM_NODE));

    member.crash();
    waitUntil(() -> cluster.sumCounters().containsKey("delegated_locks_released_after_silence"));

    assertThat(rivals).anyMatch(rival -> !rival.result().isDone());
    rivals.forEach(Scenario::assertCommitted);
    assertThat(auditRecords(List.of(CALENDAR))).containsValue(createValue(4, "booked"));
  }

  @Test
  void waiterBehindSeveralRivalsHoldsNoOtherRecord() {
    List<SimulatedClient> clients = addClients(4);
    List<Call> calls = new ArrayList<>();
    for (SimulatedClient rival : clients.subList(0, 3)) {
      calls.add(startBooking(rival, List.of(CALENDAR), /* functionMillis= */ 900));
      cluster.runFor(Duration.ofMillis(20));
    }

    calls.add(startBooking(clients.get(3), List.of(CALENDAR, BAN), /* functionMillis= */ 0));
    cluster.runFor(Duration.ofMillis(800));

    assertThat(NodeState.countStoredLocks(nodeA, CALENDAR)).isEqualTo(4);
    assertThat(NodeState.countStoredLocks(nodeA, BAN)).isZero();
    calls.forEach(Scenario::assertCommitted);
    assertThat(auditRecords(List.of(CALENDAR))).containsValue(createValue(5, "booked"));
  }

  @Test
  void updateOfContendedRecordTakesNoReadLock() {
    List<SimulatedClient> clients = addClients(4);
    clients.subList(0, 3).stream()
        .map(rival -> startCommit(rival, createBlindPut("10")))
        .toList()
        .forEach(Scenario::assertCommitted);
    awaitLocks(KEY, 0, nodeA, nodeB, nodeC);
    List<Envelope> skips = watchMessages(Messages.matchVote(Vote.Kind.SKIPPED));

    assertCommitted(
        startTransaction(
            clients.get(3),
            transaction -> {
              transaction.declareWrites(List.of(KEY));
              createReadAndCommit(CALENDAR, createDecrement()).execute(transaction);
            }));

    assertThat(skips).isNotEmpty();
    verifyRecord(5, "9");
  }

  /** A and B have the older attempt first, and it loses the first grants of B. */
  @Test
  void loserOfSplitVoteKeepsItsLockDuringRetransmission() {
    List<SimulatedClient> clients = addClients(2);
    SimulatedClient older = clients.get(0);
    MessageRule requests =
        holdMessages(Messages.LOCK_REQUEST.and(matchSenders(older)).and(matchRecipients(nodeC)));
    MessageRule grants =
        dropMessages(Messages.VOTES.and(matchSenders(nodeB)).and(matchRecipients(older)));
    Call winner = startBooking(older, List.of(CALENDAR), /* functionMillis= */ 0);
    cluster.runFor(Duration.ofMillis(30));
    Call loser = startBooking(clients.get(1), List.of(CALENDAR), /* functionMillis= */ 0);
    awaitLocks(CALENDAR, 1, nodeC);
    requests.release();
    requests.remove();

    awaitMessage(
        Messages.matchMessage(PopularRecordScenarioTest::isOverdueRequest)
            .and(matchSenders(older)));
    grants.remove();

    assertCommitted(winner);
    assertCommitted(loser);
    assertThat(NodeState.getCount(loser.client(), "attempts")).isOne();
    assertThat(auditRecords(List.of(CALENDAR))).containsValue(createValue(3, "booked"));
  }

  private static boolean isOverdueRequest(Message message) {
    return Iterables.any(message.getLockRequest().getEntriesList(), LockRequest.Entry::getOverdue);
  }

  private static Call startBooking(SimulatedClient client, List<String> keys, long functionMillis) {
    PeerContext context = client.getSession().getContext();
    return startTransaction(
        client,
        transaction ->
            transaction.read(
                keys,
                records -> context.schedule(functionMillis, () -> transaction.commit(BOOKING)),
                () -> {}));
  }
}
