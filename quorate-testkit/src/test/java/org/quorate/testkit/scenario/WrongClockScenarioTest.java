package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.matchSenders;
import static org.quorate.testkit.simulation.network.MessageFilters.matchKind;

import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.Outcome;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.protocol.NetworkClock;
import org.quorate.protocol.Records;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.PinRequest;
import org.quorate.protocol.wire.ReadRequest;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.Repair;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.SimulatedPeer;

/** Wrong clocks of most or all nodes, and wrong timestamps of clients (R1 and R10). */
@Tag("slow")
class WrongClockScenarioTest extends ShardedScenario {
  private static final Duration WEEK = Duration.ofDays(7);

  @ParameterizedTest
  @CsvSource({"1, 10", "1, -10", "5, 10", "5, -10", "7, 3650", "7, -3650"})
  void commitsAndKeepsOutcomesAfterWrongStart(int wrongNodeCount, int offsetDays) {
    cluster = new SimulatedCluster(createSettings());
    for (int index = 0; index < 7; index++) {
      SimulatedNode node = cluster.addNode();
      if (index < wrongNodeCount) {
        node.crash();
        node.setClockOffset(Duration.ofDays(offsetDays));
        node.permitFounding();
        node.start();
      }
      runSeconds(70);
    }
    Call early = startCommit(createBlindPut("10"));
    assertCommitted(early);

    for (SimulatedNode node : cluster.getNodes()) {
      node.setClockOffset(Duration.ZERO);
      restartThroughHandoff(node);
    }
    runSeconds(150);

    assertCommitted(startCommit(early.client(), createBlindPut("9")));
    Call late = startCommit(createBlindPut("8"));
    assertCommitted(late);
    assertThat(getCreationMillis(late.id()) - late.client().getHost().getWallClockMillis())
        .isBetween(-5_000L, 5_000L);
    assertThat(resolveOutcome(early.id())).isEqualTo(Outcome.COMMITTED);
    verifyRecord(3, "8");
  }

  @ParameterizedTest
  @CsvSource({"365, false", "365, true", "-365, false", "-365, true"})
  void retainsByElapsedTimeWhenClocksStayWrongBeyondRetention(int offsetDays, boolean restarts) {
    startShardedCluster(createExpiringSettings());
    cluster.runFor(RETENTION.multipliedBy(2));

    for (Duration offset : List.of(Duration.ofDays(offsetDays), Duration.ZERO)) {
      Call before = startCommit(createDecrement());
      assertCommitted(before);
      setNodeClocks(offset, restarts);
      assertThat(resolveOutcome(before.id())).isEqualTo(Outcome.COMMITTED);

      Call after = startCommit(createDecrement());
      assertCommitted(after);
      cluster.runFor(RETENTION.minusSeconds(5));
      assertThat(resolveOutcome(after.id())).isEqualTo(Outcome.COMMITTED);
      awaitDeletion(after.id());
    }
    verifyRecord(5, "6");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsAcrossShardsWhenOneHasTimestampsFromWrongClocks(boolean restarts) {
    commitWithWrongClocksInOneShard(Duration.ofDays(10), restarts);

    assertCommitted(
        startCommit(TransactionRequest.newBuilder().put(KEY, "8").put(otherKey, "12").build()));
    verifyRecords(Map.of(KEY, createValue(3, "8"), otherKey, createValue(2, "12")));
  }

  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "240, false", "240, true"})
  void memberCommitsAcrossShardsAfterClocksAreCorrected(int offsetHours, boolean restarts) {
    commitWithWrongClocksInOneShard(Duration.ofHours(offsetHours), restarts);

    verifyMemberCommitsAcrossShards();
  }

  @Test
  void memberCommitsAcrossShardsAboveTimestampOfAdministrator() {
    startShardedCluster(createSettings());
    SimulatedClient client = addClient();
    Message.Builder read =
        createRequests(
                client.createTransactionId(), getClock(client).getTimestamp() + 3_600_000_000L)
            .get(0);
    for (SimulatedNode owner : keyOwners) {
      client.execute(
          () ->
              client
                  .getSession()
                  .getContext()
                  .send(owner.getHost().getPeer(), read.setRequestId(1)));
    }
    runSeconds(1);
    assertCommitted(
        startCommit(client, createIdInShard(client, getRoute().getShard()), createBlindPut("9")));

    verifyMemberCommitsAcrossShards();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void memberWithWrongNetworkTimeRecoversAndRaisesNoTimestamp(boolean readsFirst) {
    startCluster(3, createSettings());
    SimulatedClient member = addMember();
    NetworkClock clock = getClock(member);
    clock.replaceSamples(nodeA.getHost().getPeer(), clock.getMillis() + 600_000, 0);

    if (readsFirst) {
      member.readSnapshot(List.of(KEY));
    }

    assertCommitted(startCommit(member, createBlindPut("9")));
    verifyCurrentTimestamp();
  }

  @ParameterizedTest
  @ValueSource(ints = {10, -10})
  void idleClientFollowsClocksThatAreCorrectedInTurn(int offsetDays) {
    startCluster(7, createSettings());
    setNodeClocks(Duration.ofDays(offsetDays), /* restarts= */ false);
    runSeconds(120);
    SimulatedClient client = addClient();
    for (int index = 0; index < 20; index++) {
      client.readSnapshot(List.of(KEY));
    }

    for (SimulatedNode node : cluster.getNodes()) {
      node.setClockOffset(Duration.ZERO);
      runSeconds(4);
    }
    runSeconds(6);

    assertCommitted(startCommit(client, createBlindPut("9")));
    runSeconds(1);
    assertThat(getClock(client).getMillis() - client.getHost().getWallClockMillis())
        .isBetween(-1_000L, 1_000L);
    verifyRecord(2, "9");
  }

  @Test
  void clientResynchronizesAfterItsNewIdHasExpired() {
    startCluster(3, createExpiringSettings());
    cluster.runFor(RETENTION.multipliedBy(3));
    SimulatedClient client = addClient();
    NetworkClock clock = getClock(client);
    clock.replaceSamples(nodeA.getHost().getPeer(), clock.getMillis() - WEEK.toMillis(), 0);
    // The first watermark overtakes the client's ID floor, which advances at half speed.
    cluster.runFor(RETENTION.multipliedBy(4));
    assertThat(startCommit(client, createBlindPut("8")).awaitResult())
        .isInstanceOf(TransactionResult.Expired.class);

    assertCommitted(startCommit(client, createBlindPut("9")));
    verifyRecord(2, "9");
  }

  @Test
  void clientWithWrongNetworkTimeRecoversAndRaisesNoTimestamp() {
    startCluster(3, createSettings());
    SimulatedClient client = addClient();
    NetworkClock clock = getClock(client);
    clock.replaceSamples(nodeA.getHost().getPeer(), clock.getMillis() + WEEK.toMillis(), 0);

    client.startSnapshot(List.of(KEY)).awaitResult();

    assertCommitted(startCommit(client, createBlindPut("9")));
    verifyCurrentTimestamp();
  }

  @ParameterizedTest
  @ValueSource(longs = {Records.TIMESTAMP_LIMIT - 1, 1L << 52})
  void rejectsEveryRequestWithTimestampFarAhead(long timestamp) {
    startCluster(3, createSettings());
    SimulatedClient client = addClient();
    List<Message.Builder> requests = createRequests(client.createTransactionId(), timestamp);

    for (SimulatedNode owner : cluster.getNodes()) {
      for (Message.Builder request : requests) {
        client.execute(
            () ->
                client
                    .getSession()
                    .getContext()
                    .send(owner.getHost().getPeer(), request.setRequestId(1)));
      }
    }
    runSeconds(1);
    cluster.getNodes().forEach(this::restartThroughHandoff);

    assertCommitted(startCommit(createBlindPut("9")));
    verifyCurrentTimestamp();
    assertThat(NodeState.getCount(nodeA, "timestamps_rejected")).isEqualTo(requests.size());
  }

  @Test
  void queriesNeighborsOnceForTheirHorizonsAfterRejectedTimestamps() {
    startCluster(7, createSettings());
    runSeconds(90);
    SimulatedClient client = addClient();
    AtomicInteger queryCount = new AtomicInteger();
    dropMessages(
        matchKind(Message.BodyCase.FIND_PEERS_REQUEST)
            .and(matchSenders(nodeA))
            .and(
                envelope -> {
                  queryCount.incrementAndGet();
                  return false;
                }));

    for (Message.Builder request : createRequests(client.createTransactionId(), 1L << 52)) {
      client.execute(
          () ->
              client
                  .getSession()
                  .getContext()
                  .send(nodeA.getHost().getPeer(), request.setRequestId(1)));
    }
    runSeconds(3);

    assertThat(queryCount.get()).isBetween(6, 11);
  }

  private void commitWithWrongClocksInOneShard(Duration offset, boolean restarts) {
    startShardedCluster(createSettings());
    SimulatedClient client = addClient();
    cluster.isolatePeers(
        ImmutableList.<SimulatedPeer>builder().addAll(keyOwners).add(client).build());
    keyOwners.forEach(owner -> owner.setClockOffset(offset));
    runSeconds(30);
    client.readSnapshot(List.of(KEY));
    runSeconds(5);
    assertCommitted(
        startCommit(client, createIdInShard(client, getRoute().getShard()), createBlindPut("9")));

    setNodeClocks(Duration.ZERO, restarts);
    removeNetworkFaults();
    runSeconds(90);
  }

  private SimulatedClient addMember() {
    return cluster.addClient(MemberScenario.createMember("ada", "read,write:*"));
  }

  private void verifyMemberCommitsAcrossShards() {
    SimulatedClient member = addMember();
    assertThat(member.readSnapshot(List.of(KEY, otherKey))).containsEntry(KEY, createValue(2, "9"));
    assertCommitted(
        startCommit(
            member, TransactionRequest.newBuilder().put(KEY, "8").put(otherKey, "12").build()));
    verifyRecords(Map.of(KEY, createValue(3, "8"), otherKey, createValue(2, "12")));
  }

  private List<Message.Builder> createRequests(TransactionId id, long timestamp) {
    ByteString key = ByteString.copyFromUtf8(KEY);
    long epoch = getRoute().getEpoch();
    Change.Builder change =
        Change.newBuilder().setReplace(Change.Replace.newBuilder().setExpectedVersion(1));
    return List.of(
        Message.newBuilder()
            .setReadRequest(
                ReadRequest.newBuilder()
                    .setTimestamp(timestamp)
                    .addEntries(ReadRequest.Entry.newBuilder().setKey(key).setEpoch(epoch))),
        Message.newBuilder()
            .setPinRequest(
                PinRequest.newBuilder()
                    .setPinId(1)
                    .setRange(Shards.ROOT)
                    .setEpoch(epoch)
                    .setTimestamp(timestamp)
                    .setLeaseMillis(60_000)),
        Message.newBuilder()
            .setLockRequest(
                LockRequest.newBuilder()
                    .setTransactionId(ByteString.copyFrom(id.toByteArray()))
                    .setAttemptId(1)
                    .setTimestamp(timestamp)
                    .setExpiresAtMillis(timestamp / 1_000)
                    .addEntries(
                        LockRequest.Entry.newBuilder()
                            .setKey(key)
                            .setEpoch(epoch)
                            .setChange(change))),
        Message.newBuilder()
            .setRepair(
                Repair.newBuilder()
                    .addRecords(
                        Record.newBuilder()
                            .setKey(key)
                            .setVersion(2)
                            .setValue(ByteString.copyFromUtf8("9"))
                            .setTimestamp(timestamp))));
  }

  private void verifyCurrentTimestamp() {
    verifyRecord(2, "9");
    assertThat(NodeState.getStoredRecord(nodeA, KEY).getTimestamp() / 1_000)
        .isLessThan(nodeA.getHost().getWallClockMillis() + 60_000);
  }

  private void setNodeClocks(Duration offset, boolean restarts) {
    for (SimulatedNode node : cluster.getNodes()) {
      node.setClockOffset(offset);
      if (restarts) {
        node.restart();
      }
    }
    runSeconds(20);
  }

  private static NetworkClock getClock(SimulatedClient client) {
    return client.getSession().getContext().clock();
  }
}
