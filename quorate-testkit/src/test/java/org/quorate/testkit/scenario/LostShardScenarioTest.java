package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.NodeState.countStoredLocks;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.Outcome;
import org.quorate.protocol.transaction.commit.CommitStep;
import org.quorate.protocol.wire.Vote;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;

/** Records of healthy shards while the decision shard of some attempts has no quorum. */
class LostShardScenarioTest extends ShardedScenario {
  @Test
  void orphanOfLostShardLocksNoRecordOnceAnotherIsOverdue() {
    startShardedCluster(createSettings());
    List<SimulatedClient> clients = addClients(2);
    List<SimulatedNode> victims = decisionOwners.subList(0, 4);
    victims.forEach(SimulatedNode::pause);
    long shard = getRoute().getShard();
    String blockedKey =
        Stream.iterate(0, index -> index + 1)
            .map(index -> "item/" + index)
            .filter(key -> isInShard(ByteString.copyFromUtf8(key), shard))
            .findFirst()
            .orElseThrow();
    abandonRead(clients.get(0), blockedKey);
    runSeconds(6);

    abandonRead(clients.get(1), KEY);

    assertThat(keyOwners).allMatch(owner -> countStoredLocks(owner, blockedKey) == 1);
    assertCommitted(startTransactionOnKey(shard, "9"));
    victims.forEach(SimulatedNode::resume);
    waitUntil(() -> cluster.countLocks() == 0);
    List<Envelope> unlockedVotes = watchMessages(Messages.matchVote(Vote.Kind.UNLOCKED));
    assertCommitted(startTransactionOnKey(shard, "8"));
    assertThat(unlockedVotes).isEmpty();
    verifyRecord(3, "8");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void settlesIdWhoseCoordinatorReleasedItsLocksAndVanished(boolean restartsRecordOwners) {
    startShardedCluster(createSettings());
    SimulatedClient client = addClient();

    client.setStepListener(
        step -> {
          if (step == CommitStep.SENT_NEXT_STEP) {
            assertThat(keyOwners).anyMatch(owner -> countStoredLocks(owner, KEY) == 1);
            client.crashAfterTask();
          }
        });
    decisionOwners.forEach(SimulatedNode::crash);

    Call call =
        startTransaction(
            client, createRemoteId(client), createReadAndCommit(KEY, createBlindPut("0")));
    runSeconds(40);
    assertThat(keyOwners).allMatch(owner -> countStoredLocks(owner, KEY) == 0);
    if (restartsRecordOwners) {
      keyOwners.forEach(SimulatedNode::restart);
    }
    decisionOwners.forEach(SimulatedNode::restart);
    runSeconds(30);

    assertThat(addClient().startPeekOutcome(call.id()).awaitResult()).isEqualTo(Outcome.ABORTED);
  }

  private Call startTransactionOnKey(long shard, String value) {
    SimulatedClient client = addClient();
    return startTransaction(
        client, createIdInShard(client, shard), createReadAndCommit(KEY, createBlindPut(value)));
  }

  private void abandonRead(SimulatedClient client, String key) {
    dropMessages(Messages.VOTES.and(Messages.matchRecipients(client)));
    List<Envelope> requests =
        watchMessages(Messages.LOCK_REQUEST.and(Messages.matchSenders(client)));
    startTransaction(client, createRemoteId(client), createReadAndCommit(key, createBlindPut("0")));
    waitUntil(() -> !requests.isEmpty());
    client.crash();
    runSeconds(1);
  }
}
