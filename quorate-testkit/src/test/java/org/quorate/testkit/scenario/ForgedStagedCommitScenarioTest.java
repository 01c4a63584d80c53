package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.ForgedMessages.createPut;
import static org.quorate.testkit.scenario.ForgedMessages.encodeText;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.transaction.paxos.Proposals;
import org.quorate.protocol.wire.Decision;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.RegisterRequest;
import org.quorate.protocol.wire.RelayShard;
import org.quorate.protocol.wire.StagedCommit;
import org.quorate.testkit.simulation.network.Envelope;

/** What a member can do with a forged STAGED, or with relays. */
final class ForgedStagedCommitScenarioTest extends DishonestScenario {
  @Test
  void cannotStageForeignKey() {
    assertDenied(createStaged(BAN, eve.getTimestamp()), "right write");
  }

  @Test
  void cannotStageFutureTimestamp() {
    sendAndWait(createLock(own, encodeText(CALENDAR), LockRequest.Mode.READ, null));
    sendAndWait(
        createLock(own, encodeText(CALENDAR), LockRequest.Mode.UPGRADE, createPut(1, "eve")));

    sendAndWait(createStaged(CALENDAR, 1L << 61));

    verifyChanges(Map.of());
  }

  @Test
  void stagedWriteWithoutReadLockLeavesNoBreakRegister() {
    sendAndWait(createStaged(CALENDAR, eve.getTimestamp()));
    runSeconds(5);

    assertThat(cluster.sumCounters())
        .containsKey("staged_resolutions")
        .doesNotContainKey("staged_break_ballots");
    verifyChanges(Map.of());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cannotDirectManyCopiesToRelays(boolean isRead) {
    LockRequest.Builder request =
        (isRead
                ? createLock(own, encodeText(CALENDAR), LockRequest.Mode.READ, null)
                : createLock(
                    own, encodeText(CALENDAR), LockRequest.Mode.UPGRADE, createPut(1, "eve")))
            .getLockRequest().toBuilder()
                .addAllRelayShards(
                    Collections.nCopies(
                        isRead ? 1 : Proposals.MAX_RELAY_SHARD_COUNT + 1,
                        RelayShard.getDefaultInstance()));
    List<Envelope> copies = watchMessages(StagedMessages.VOTE_COPY);

    sendAndWait(Message.newBuilder().setLockRequest(request));

    assertThat(copies).isEmpty();
  }

  private Message.Builder createStaged(String key, long timestamp) {
    StagedCommit.Builder staged =
        StagedCommit.newBuilder()
            .setTimestamp(timestamp)
            .addWrites(
                StagedCommit.Write.newBuilder()
                    .setKey(encodeText(key))
                    .setVersion(2)
                    .setLockOrigin(ShardRoute.decode(getRoute()).getId().toOrigin()));
    RegisterRequest request = createProposal(own, 0, key).getRegisterRequest();
    return Message.newBuilder()
        .setRegisterRequest(
            request.toBuilder()
                .setProposal(
                    request.getProposal().toBuilder()
                        .clearConditionKeys()
                        .setDecision(Decision.newBuilder().setStaged(staged))));
  }
}
