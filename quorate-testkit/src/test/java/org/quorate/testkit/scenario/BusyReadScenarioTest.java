package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.matchMessage;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.transaction.TransactionBody;
import org.quorate.protocol.wire.BarrierRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.testkit.simulation.DishonestClient;
import org.quorate.testkit.simulation.PendingResult;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.LinkModel;
import org.quorate.testkit.simulation.network.MessageRule;

/** Snapshots behind a barrier, which ends before they have their result. */
class BusyReadScenarioTest extends ShardedScenario {
  private static final int OTHER_ADD_COUNT = 3;

  /** The ledger puts the append of "b" before the slow call, and so the add of 10 too. */
  @Test
  void snapshotRepeatsIfPendingAddCommitsAfterItsValidation() {
    startShardedCluster(createSettings());
    SimulatedClient slowClient = addClient();
    SimulatedClient writer = addClient();
    SimulatedClient appender = addClient();
    SimulatedClient reader = addClient();
    TransactionId id = createRemoteId(slowClient);
    advanceNetworkTime(slowClient, 2_000);
    MessageRule otherProposals = holdMessages(Messages.REGISTER_REQUEST.and(matchSenders(writer)));
    for (int index = 0; index < OTHER_ADD_COUNT; index++) {
      startCommit(writer, createAdd(0).build());
    }
    MessageRule ledgerLocks =
        holdMessages(
            Messages.LOCK_REQUEST.and(matchSenders(slowClient)).and(matchRecipients(otherOwners)));
    Call slowCall = startCommit(slowClient, id, createAdd(1).append(otherKey, "a").build());
    awaitLocks(KEY, OTHER_ADD_COUNT + 1, keyOwners.toArray(SimulatedNode[]::new));
    List<Envelope> validations =
        watchMessages(matchMessage(message -> message.getReadRequest().getEndedBarrierId() != 0));
    var snapshot = reader.startSnapshot(List.of(KEY));
    awaitMessage(Messages.READ_REPLY.and(matchRecipients(reader)));
    cluster.runFor(Duration.ofMillis(5));
    otherProposals.release();
    waitUntil(() -> !validations.isEmpty());

    assertCommitted(startCommit(writer, createAdd(10).build()));
    assertCommitted(
        startCommit(appender, TransactionRequest.newBuilder().append(otherKey, "b").build()));
    assertThat(snapshot.isDone()).isFalse();
    ledgerLocks.release();
    assertCommitted(slowCall);

    VersionedValue expected = createValue(OTHER_ADD_COUNT + 3, "21");
    assertThat(snapshot.awaitResult().orElseThrow()).containsEntry(KEY, expected);
    verifyRecords(Map.of(KEY, expected, otherKey, createValue(3, "10ba")));
  }

  /** The record has an orphan at all times, and no read may wait for a moment without one. */
  @Test
  void snapshotsFinishWhileEveryFourthWriterVanishes() {
    startCluster(3);
    SimulatedClient writer = addClient();
    SimulatedClient reader = addClient();
    List<SimulatedClient> vanishingClients = addClients(50);
    cluster
        .getNetwork()
        .setLinkModel(LinkModel.createUniform(Duration.ofMillis(50), Duration.ofMillis(300)));
    vanishingClients.forEach(
        client -> dropMessages(Messages.REGISTER_REQUEST.and(matchSenders(client))));
    List<Call> calls = new ArrayList<>();
    List<PendingResult<Optional<Map<String, VersionedValue>>>> snapshots = new ArrayList<>();

    for (SimulatedClient vanishingClient : vanishingClients) {
      startCommit(vanishingClient, createAdd(1).build());
      for (int index = 0; index < 3; index++) {
        calls.add(startCommit(writer, createAdd(1).build()));
        cluster.runFor(Duration.ofMillis(130));
      }
      vanishingClient.crash();
      if (snapshots.size() < 15) {
        snapshots.add(reader.startSnapshot(List.of(KEY)));
      }
    }

    assertThat(snapshots).allMatch(PendingResult::isDone);
    assertThat(snapshots).allSatisfy(snapshot -> assertThat(snapshot.awaitResult()).isPresent());
    calls.forEach(Scenario::assertCommitted);
    auditRecords(List.of(KEY));
  }

  @Test
  void deferredAttemptIsNotAbandonedForSilentOwners() {
    startShardedCluster(createSettings());
    SimulatedClient writer = addClient();
    DishonestClient reader =
        new DishonestClient(cluster, MemberScenario.createMember("ada", "read:" + KEY), List.of());
    BarrierRequest.Builder barrier =
        BarrierRequest.newBuilder().addKeys(ByteString.copyFromUtf8(KEY)).setLeaseMillis(3_500);
    reader.sendMessage(Message.newBuilder().setBarrierRequest(barrier.setBarrierId(1)));
    cluster.runFor(Duration.ofMillis(100));
    List<Envelope> requests = watchMessages(Messages.LOCK_REQUEST.and(matchSenders(writer)));

    TransactionRequest request =
        TransactionRequest.newBuilder()
            .expect(KEY, 1)
            .put(KEY, "11")
            .expect(otherKey, 1)
            .put(otherKey, "9")
            .build();
    TransactionBody transfer =
        transaction ->
            transaction.read(
                List.of(KEY, otherKey), records -> transaction.commit(request), () -> {});
    assertCommitted(startTransaction(writer, transfer));

    assertThat(cluster.sumCounters()).containsKey("requests_deferred_by_barriers");
    assertThat(requests.stream().map(sent -> sent.message().getLockRequest().getAttemptId()))
        .containsOnly(requests.get(0).message().getLockRequest().getAttemptId());
  }

  private static TransactionRequest.Builder createAdd(long delta) {
    return TransactionRequest.newBuilder().add(KEY, delta, 0, Long.MAX_VALUE);
  }
}
