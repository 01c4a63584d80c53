package org.quorate.testkit.simulation.swarm;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.quorate.api.Outcome;
import org.quorate.api.TransactionId;
import org.quorate.protocol.KeyLayout;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.RoleId;
import org.quorate.protocol.wire.Voter;
import org.quorate.testkit.history.CallResult;
import org.quorate.testkit.history.Execution;
import org.quorate.testkit.history.Mutation;
import org.quorate.testkit.history.Operation;
import org.quorate.testkit.history.Read;
import org.quorate.testkit.history.Request;
import org.quorate.testkit.simulation.ClusterSettings;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.swarm.ReplyOrder.Reply;
import org.quorate.testkit.simulation.swarm.RollbackObserver.Answer;

/** A fork's answer to a read excuses no concurrent operation that does not depend on its shard. */
class AnswerFilterTest {
  private static final String FORKED_PARTITION = "forked/~/";
  private static final String FORKED_KEY = FORKED_PARTITION + "key";

  private final SimulatedCluster cluster =
      SimulatedCluster.startNodes(1, ClusterSettings.createDefault(1));
  private final SimulatedClient client = cluster.addClient();
  private final long clientIndex = client.getHost().getIndex();

  @Test
  void keepsSnapshotOfOtherShard() {
    Operation forked = createSnapshot(FORKED_KEY);
    Operation other = createSnapshot("other");

    assertThat(createFilter().filterHistory(List.of(forked, other))).containsExactly(other);
  }

  @Test
  void keepsCommitBesideForkedRead() {
    UUID id = UUID.fromString(client.createTransactionId().toString());
    Request request = new Request(1, Map.of(), List.of());
    Operation commit =
        new Operation.Call(
            clientIndex,
            id,
            0,
            2,
            CallResult.COMMITTED,
            List.of(new Execution(0, 1, List.of(), request)));

    assertThat(createFilter().filterHistory(List.of(commit))).containsExactly(commit);
  }

  @Test
  void keepsPageOfOtherPartition() {
    Operation forked =
        new Operation.Page(clientIndex, 0, 2, FORKED_PARTITION, null, null, List.of());
    Operation other = new Operation.Page(clientIndex, 0, 2, "other/~/", null, null, List.of());

    assertThat(createFilter().filterHistory(List.of(forked, other))).containsExactly(other);
  }

  @Test
  void removesOnlyReasonOfRefusalThatHasReadFork() {
    List<Operation> history = List.of(createRefusal(FORKED_KEY), createRefusal("other"));

    assertThat(createFilter().filterHistory(history))
        .extracting(operation -> ((Operation.Call) operation).result())
        .containsExactly(CallResult.REFUSED_UNAVAILABLE, CallResult.REFUSED_GUARD);
  }

  @Test
  void requiresReportOfChangeInOtherShard() {
    Operation page =
        new Operation.Changes(clientIndex, 3, 4, List.of(), List.of(), /* caughtUp= */ true);
    List<Operation> history = List.of(createRefusal(FORKED_KEY), createRefusal("other"), page);

    assertThat(createFilter().filterHistory(history))
        .contains(
            new Operation.Changes(
                clientIndex, 3, 4, List.of(FORKED_KEY), List.of(), /* caughtUp= */ true));
  }

  @Test
  void keepsPeekLongAfterForkHasAnsweredAboutItsId() {
    TransactionId id = client.createTransactionId();
    Operation early = new Operation.Settlement(id.uuid(), 0, 2, Outcome.ABORTED);
    Operation late = new Operation.Settlement(id.uuid(), 0, 60_000_000, Outcome.ABORTED);

    assertThat(
            createFilter(ByteString.copyFrom(id.toByteArray())).filterHistory(List.of(early, late)))
        .containsExactly(new Operation.Settlement(id.uuid(), 0, 2, Outcome.UNKNOWN), late);
  }

  private Operation createRefusal(String key) {
    Request request = new Request(1, Map.of(), List.of(new Mutation.Add(key, -1, 0, 9)));
    return new Operation.Call(
        clientIndex,
        client.createTransactionId().uuid(),
        0,
        2,
        CallResult.REFUSED_GUARD,
        List.of(new Execution(0, 1, List.of(), request)));
  }

  private Operation createSnapshot(String key) {
    return new Operation.Snapshot(clientIndex, 0, 2, List.of(new Read(key, 0, null)));
  }

  /** Returns a filter with one discarded read reply, from the smallest shard of the forked key. */
  private AnswerFilter createFilter() {
    return createFilter(ByteString.EMPTY);
  }

  private AnswerFilter createFilter(ByteString transactionId) {
    long position = KeyLayout.PARTITIONED.computePosition(Keys.encodeKey(FORKED_KEY));
    RoleId role =
        RoleId.newBuilder().setShard(Shards.getShardAt(position, Shards.MAX_DEPTH)).build();
    Answer answer =
        new Answer(
            1,
            cluster.getNodes().get(0).getHost(),
            client.getHost().getPublicKey(),
            transactionId,
            new Reply(role, Voter.getDefaultInstance(), 0),
            /* needsQuorum= */ false);
    return new AnswerFilter(List.of(client), List.of(answer));
  }
}
