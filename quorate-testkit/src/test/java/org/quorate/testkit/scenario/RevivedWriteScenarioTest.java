package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.CHANGE;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;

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
    startWithTimestampOffset(Duration.ZERO);

    commitAcrossRevival(addClient());
  }

  @Test
  void revivedShardTakesWriteOfEarlierCommitWithFutureTimestamp() {
    startWithTimestampOffset(Duration.ofMinutes(5));

    commitAcrossRevival(addClient());
  }

  @Test
  @ExpectedToFail(value = "revival-refuses-postdated-write", withExceptions = AssertionError.class)
  void revivedShardTakesWriteWithFutureTimestampWhoseLockNoSurvivorHas() {
    startWithTimestampOffset(Duration.ofMinutes(5));
    SimulatedClient client = addClient();
    dropMessages(matchSenders(client).and(matchRecipients(keyOwners.subList(4, 7))));

    commitAcrossRevival(client);
  }

  /** The ID is also dated after the revival, as by clocks that are corrected between the two. */
  @Test
  void revivedShardTakesWriteUnderMergedLockWithFutureId() {
    startWithTimestampOffset(Duration.ofMinutes(5));
    SimulatedClient client = addClient();
    advanceNetworkTime(client, Duration.ofMinutes(5).toMillis());

    commitAcrossRevival(client);
  }

  /**
   * The timestamp of {@link #otherKey}, and so that of the commit, is {@code timestampOffset} ahead
   * of the network time, as after the correction of fast clocks.
   */
  private void startWithTimestampOffset(Duration timestampOffset) {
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
  }

  /** Asserts that a transfer is whole after the shard of {@link #KEY} has missed its write. */
  private void commitAcrossRevival(SimulatedClient client) {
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
    assertThat(cluster.readRecords(List.of(KEY, otherKey)))
        .isEqualTo(Map.of(KEY, "7", otherKey, "13"));
  }
}
