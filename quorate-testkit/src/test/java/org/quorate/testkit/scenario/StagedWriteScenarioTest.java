package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.quorate.node.owner.BreakBallot;
import org.quorate.protocol.Credits;
import org.quorate.protocol.Keys;
import org.quorate.protocol.LockBreaks;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.wire.BreakRequest;
import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.LockBreak;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.QuorumOrigin;
import org.quorate.protocol.wire.Register;
import org.quorate.protocol.wire.StagedCommit;
import org.quorate.protocol.wire.StagedWriteReply;
import org.quorate.protocol.wire.StagedWriteReply.State;
import org.quorate.protocol.wire.StagedWriteRequest;
import org.quorate.protocol.wire.Vote;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;

/** What one owner reports of a staged write, and how it bounds its break registers. */
final class StagedWriteScenarioTest extends Scenario {
  private static final long ATTEMPT_ID = 1;
  private static final ByteString ENCODED_KEY = Keys.encodeKey(KEY);

  private SimulatedClient client;
  private ByteString transactionId;

  @BeforeEach
  void startPeers() {
    startCluster(3, createSettings().withoutInvariantChecks());
    client = addClient();
    transactionId = ByteString.copyFrom(client.createTransactionId().toByteArray());
    dropMessages(Messages.FROM_NODE.and(Messages.OUTCOME_REQUEST));
  }

  @Test
  void readLockIsUnpreparedAndWriteIsPrepared() {
    assertThat(checkWrite(2).getLacksGrant()).isTrue();

    callOwner(createLockRequest(LockRequest.Entry.newBuilder()));
    assertThat(checkWrite(2).getState()).isEqualTo(State.UNPREPARED);
    assertThat(checkWrite(2).getLacksGrant()).isFalse();

    callOwner(createWrite());
    assertThat(checkWrite(2).getState()).isEqualTo(State.PREPARED);
  }

  @Test
  void recordProvesCreditByItsTimestamp() {
    long timestamp = callOwner(createPrepare(ATTEMPT_ID + 1)).getBreakReply().getTimestamp();

    assertThat(checkCredit(timestamp)).isEqualTo(State.PREPARED);
    assertThat(checkCredit(timestamp + 1)).isEqualTo(State.UNPREPARED);
  }

  @Test
  void breakExcludesOnlyCreditAboveItsTimestamp() {
    long timestamp = callOwner(createPrepare(ATTEMPT_ID)).getBreakReply().getTimestamp();
    BreakBallot ballot =
        new BreakBallot(
            client.getSession().getContext(),
            ENCODED_KEY,
            getOrigin(),
            /* mayBreak= */ true,
            "locks",
            () -> {});

    client.execute(
        () ->
            ballot.start(
                transactionId,
                Register.newBuilder().setAttemptId(ATTEMPT_ID).setPromisedBallot(1).build()));
    runSeconds(1);

    assertThat(checkCredit(timestamp)).isNotEqualTo(State.BROKEN);
    assertThat(checkCredit(timestamp + 1)).isEqualTo(State.BROKEN);
  }

  @Test
  void creditLockGetsNoOtherChange() {
    callOwner(createLockRequest(LockRequest.Entry.newBuilder().setSkippable(true).setCredit(5)));

    Message reply =
        callOwner(
            createLockRequest(
                LockRequest.Entry.newBuilder()
                    .setMode(LockRequest.Mode.UPGRADE)
                    .setChange(Credits.createChange(7))));

    assertThat(reply.getVotes().getVotes(0).getKind()).isEqualTo(Vote.Kind.LATE);
  }

  @Test
  void mergedLockKeepsItsPermission() {
    Message.Builder request = createLockRequest(LockRequest.Entry.newBuilder());
    callOwner(nodeB, request);
    callOwner(nodeC, request);
    callOwner(createWrite());
    assertThat(checkWrite(2).getLacksGrant()).isTrue();

    restartThroughHandoff(nodeA);

    assertThat(checkWrite(2).getLacksGrant()).isFalse();
  }

  @Test
  void promiseOfBreakHidesWriteAndVersion() {
    callOwner(createWrite());
    assertThat(checkWrite(1).getState()).isEqualTo(State.PREPARED);

    callOwner(createPrepare(ATTEMPT_ID));

    assertThat(checkWrite(2).getState()).isEqualTo(State.UNPREPARED);
    assertThat(checkWrite(1).getState()).isEqualTo(State.UNPREPARED);
  }

  @Test
  void reportsWriteOnlyOnceItIsDurable() {
    nodeA.setSyncLatency(Duration.ofMillis(400));
    client.getSession().getContext().send(nodeA.getHost().getPeer(), createWrite());
    cluster.runFor(Duration.ofMillis(20));
    long startMillis = cluster.getQueue().getMillis();

    assertThat(checkWrite(2).getState()).isEqualTo(State.PREPARED);

    assertThat(cluster.getQueue().getMillis() - startMillis).isGreaterThan(150);
  }

  @Test
  void versionFloorIsNoCommit() {
    nodeB.crash();
    nodeC.crash();
    cluster.setBootstrapNodes(List.of(nodeA));
    runSeconds(15);
    recoverShards();
    assertThat(getFloor()).isGreaterThan(1);

    assertThat(checkWrite(Keys.encodeKey("unwritten"), 1).getState()).isEqualTo(State.UNPREPARED);
  }

  @Test
  void coordinatorStagesNothingAtOwnersWithTooManyBreakRegisters() {
    assertCommitted(startCommit(client, createBlindPut("7")));
    for (int index = 1; index <= LockBreaks.MAX_REGISTER_COUNT_FOR_STAGED_COMMIT; index++) {
      Message.Builder prepare = createPrepare(index);
      prepare.setBreakRequest(
          prepare.getBreakRequest().toBuilder().setKey(Keys.encodeKey("broken/" + index)));
      for (SimulatedNode node : List.of(nodeA, nodeB)) {
        client.getSession().getContext().send(node.getHost().getPeer(), prepare);
      }
    }
    cluster.runFor(Duration.ofMillis(500));

    assertCommitted(startCommit(client, createBlindPut("8")));

    assertThat(NodeState.getCount(client, "attempts_staged")).isOne();
  }

  private StagedWriteReply checkWrite(long version) {
    return checkWrite(ENCODED_KEY, version);
  }

  private State checkCredit(long timestamp) {
    return checkWrite(ENCODED_KEY, /* version= */ 0, timestamp).getState();
  }

  private StagedWriteReply checkWrite(ByteString key, long version) {
    return checkWrite(key, version, /* timestamp= */ 1);
  }

  private StagedWriteReply checkWrite(ByteString key, long version, long timestamp) {
    StagedWriteRequest.Builder request =
        StagedWriteRequest.newBuilder()
            .setTransactionId(transactionId)
            .setAttemptId(ATTEMPT_ID)
            .setEpoch(getRoute().getEpoch())
            .setTimestamp(timestamp)
            .setWrite(
                StagedCommit.Write.newBuilder()
                    .setKey(key)
                    .setVersion(version)
                    .setLockOrigin(getOrigin()));
    return callOwner(Message.newBuilder().setStagedWriteRequest(request)).getStagedWriteReply();
  }

  private Message.Builder createWrite() {
    Change.Replace.Builder replace =
        Change.Replace.newBuilder().setExpectedVersion(1).setValue(ByteString.copyFromUtf8("7"));
    return createLockRequest(
        LockRequest.Entry.newBuilder()
            .setMode(LockRequest.Mode.UPGRADE)
            .setChange(Change.newBuilder().setReplace(replace)));
  }

  private Message.Builder createLockRequest(LockRequest.Entry.Builder entry) {
    return Message.newBuilder()
        .setLockRequest(
            LockRequest.newBuilder()
                .setTransactionId(transactionId)
                .setAttemptId(ATTEMPT_ID)
                .setPriority(1)
                .setTimestamp(client.getSession().getContext().clock().getTimestamp())
                .setExpiresAtMillis(Long.MAX_VALUE)
                .addEntries(entry.setKey(ENCODED_KEY).setEpoch(getRoute().getEpoch())));
  }

  private Message.Builder createPrepare(long attemptId) {
    return Message.newBuilder()
        .setBreakRequest(
            BreakRequest.newBuilder()
                .setKey(ENCODED_KEY)
                .setEpoch(getRoute().getEpoch())
                .setOrigin(getOrigin())
                .setRegister(
                    Register.newBuilder()
                        .setAttemptId(attemptId)
                        .setPromisedBallot(1)
                        .setLockBreak(LockBreak.newBuilder().setTransactionId(transactionId))));
  }

  private QuorumOrigin getOrigin() {
    return ShardRoute.decode(getRoute()).getId().toOrigin();
  }

  private Message callOwner(Message.Builder request) {
    return callOwner(nodeA, request);
  }

  private Message callOwner(SimulatedNode owner, Message.Builder request) {
    ShardRoute.decode(getRoute()).getId().addressRequest(request);
    List<Message> replies = new ArrayList<>();
    client
        .getSession()
        .getRequester()
        .call(owner.getHost().getPeer(), request, 5_000, replies::add);
    waitUntil(() -> !replies.isEmpty());
    return replies.get(0);
  }
}
