package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.CHANGE;
import static org.quorate.testkit.scenario.Messages.matchRecipients;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.api.Outcome;
import org.quorate.api.TransactionRequest;
import org.quorate.client.revival.RevivalPlan;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.ReviveReply;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.MessageRule;

/** A recovery delivers the write of a chosen COMMIT to a shard that was revived without it. */
class RevivedWriteScenarioTest extends ShardedScenario {
  @Test
  void revivedShardTakesWriteOfEarlierCommit() {
    commitAcrossRevival(Duration.ZERO);

    assertThat(cluster.readRecords(List.of(KEY, otherKey)))
        .isEqualTo(Map.of(KEY, "7", otherKey, "13"));
  }

  @Test
  @ExpectedToFail(value = "revival-refuses-postdated-write", withExceptions = AssertionError.class)
  void revivedShardTakesWriteOfEarlierCommitWithFutureTimestamp() {
    commitAcrossRevival(Duration.ofMinutes(5));

    assertThat(cluster.readRecords(List.of(KEY, otherKey)))
        .isEqualTo(Map.of(KEY, "7", otherKey, "13"));
  }

  /**
   * The timestamp of {@link #otherKey}, and so that of the commit, is {@code timestampOffset} ahead
   * of the network time, as after the correction of fast clocks.
   */
  private void commitAcrossRevival(Duration timestampOffset) {
    startShardedCluster(createSettings().withoutInvariantChecks());
    long nowMillis = getCreationMillis(addClient().createTransactionId());
    installRecords(
        List.of(
            Record.newBuilder()
                .setKey(ByteString.copyFromUtf8(otherKey))
                .setValue(ByteString.copyFromUtf8("10"))
                .setVersion(2)
                .setTimestamp(1_000 * (nowMillis + timestampOffset.toMillis()))
                .build()));
    SimulatedClient client = addClient();
    MessageRule writes = dropMessages(CHANGE.and(matchRecipients(keyOwners)));
    TransactionRequest transfer =
        TransactionRequest.newBuilder().put(KEY, "7").put(otherKey, "13").build();
    Call call = startCommit(client, createRemoteId(client), transfer);
    awaitMatches(writes, 1);
    keyOwners.subList(0, 4).forEach(SimulatedNode::crash);
    runSeconds(1);
    client.crash();
    runSeconds(30);
    for (RevivalPlan plan : RevivalPlan.createPlans(cluster.addClient().getNetworkStatus())) {
      assertThat(cluster.addClient().startRevival(plan).awaitResult())
          .isEqualTo(ReviveReply.Result.DONE);
    }
    writes.remove();
    runSeconds(60);
    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.COMMITTED);
  }
}
