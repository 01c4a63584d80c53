package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.AppendRequests.createAppend;
import static org.quorate.testkit.scenario.Messages.FLOOR_REQUEST;
import static org.quorate.testkit.scenario.Messages.LOCK_REQUEST;
import static org.quorate.testkit.scenario.Messages.matchMessage;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.quorate.api.TransactionRequest;
import org.quorate.api.VersionedValue;
import org.quorate.testkit.simulation.PendingResult;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.MessageRule;

/**
 * A snapshot behind a chain: append b follows append a on {@link #KEY}, and announces a floor
 * check. The lock of a on another record is delayed, so a later transaction could still precede
 * both.
 */
class ReadIntentScenarioTest extends ShardedScenario {
  private static final String QUIET_KEY = "quiet";

  private SimulatedClient reader;
  private SimulatedClient writer;
  private MessageRule otherLocks;

  @BeforeEach
  void startChain() {
    startShardedCluster(createSettings());
    SimulatedClient clientA = addClient();
    SimulatedClient clientB = addClient();
    reader = addClient();
    writer = addClient();
    otherLocks =
        holdMessages(LOCK_REQUEST.and(matchSenders(clientA)).and(matchRecipients(otherOwners)));
    startCommit(clientA, createRemoteId(clientA), createAppend("a", KEY, otherKey));
    awaitLocks(KEY, 1, keyOwners.toArray(SimulatedNode[]::new));
    startCommit(clientB, createAppend("b", KEY, "first"));
    awaitMessage(matchMessage(message -> message.getLockRequest().getChecksFloor()));
  }

  @Test
  void laterAppendWaitsForFloorAndFailsNoValidation() {
    var snapshot = startSnapshotWithIntent("first");
    dropMessages(FLOOR_REQUEST.and(matchSenders(writer)));

    Call append = startCommit(writer, createAppend("c", QUIET_KEY, "second"));
    runSeconds(1);
    assertThat(append.result().isDone()).isFalse();
    otherLocks.release();

    assertThat(snapshot.awaitResult().orElseThrow())
        .containsEntry("first", createValue(1, "b"))
        .hasEntrySatisfying(QUIET_KEY, record -> assertThat(record.getVersion()).isZero());
    assertCommitted(append);
  }

  /** Append a has announced no check, so the floor says nothing of its predecessors. */
  @Test
  void snapshotIncludesAppendThatRaisedFloorBeforeItsCheck() {
    var snapshot = startSnapshotWithIntent(KEY);

    assertCommitted(startCommit(writer, createAppend("c", QUIET_KEY, "second")));

    assertIncludesWrite(snapshot);
  }

  @Test
  void snapshotIncludesPutThatIntentHasNotDelayed() {
    var snapshot = startSnapshotWithIntent("first");

    assertCommitted(
        startCommit(writer, TransactionRequest.newBuilder().put(QUIET_KEY, "c").build()));

    assertIncludesWrite(snapshot);
  }

  @Test
  void snapshotIncludesSoleAppendThatIntentHasNotDelayed() {
    var snapshot = startSnapshotWithIntent("first");

    assertCommitted(startCommit(writer, createAppend("c", QUIET_KEY)));

    assertIncludesWrite(snapshot);
  }

  @Test
  void intentOfVanishedReaderExpires() {
    startSnapshotWithIntent("first");
    reader.crash();
    dropMessages(FLOOR_REQUEST);

    assertCommitted(startCommit(writer, createAppend("c", QUIET_KEY, "second")));
  }

  private PendingResult<Optional<Map<String, VersionedValue>>> startSnapshotWithIntent(String key) {
    var snapshot = reader.startSnapshot(List.of(key, QUIET_KEY));
    awaitMessage(
        matchMessage(
            message ->
                message.getReadRequest().getIntentId() != 0
                    && message.getReadRequest().getTimestamp() != 0));
    cluster.runFor(Duration.ofMillis(200));
    return snapshot;
  }

  private void assertIncludesWrite(PendingResult<Optional<Map<String, VersionedValue>>> snapshot) {
    assertThat(snapshot.isDone()).isFalse();
    otherLocks.release();
    assertThat(snapshot.awaitResult().orElseThrow()).containsEntry(QUIET_KEY, createValue(1, "c"));
  }
}
