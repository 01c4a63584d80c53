package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.AppendRequests.createAppend;
import static org.quorate.testkit.scenario.Messages.FLOOR_REQUEST;
import static org.quorate.testkit.scenario.Messages.LOCK_REQUEST;
import static org.quorate.testkit.scenario.Messages.matchMessage;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.protocol.Epochs;
import org.quorate.protocol.Keys;
import org.quorate.protocol.wire.Route;
import org.quorate.testing.KnownBugError;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageRule;

/**
 * A chain of three appends: c follows b on one record, and b follows a on another. The lock of a on
 * a third record is delayed, so a later transaction could still precede a there.
 */
class AppendFloorScenarioTest extends ShardedScenario {
  private static final Predicate<Envelope> FLOOR_RAISE =
      FLOOR_REQUEST.and(matchMessage(message -> message.getReadRequest().getTimestamp() > 0));

  private SimulatedClient clientB;
  private SimulatedClient clientC;
  private MessageRule otherLocks;
  private Call callA;
  private Call callB;
  private Call callC;

  @BeforeEach
  void startChain() {
    startShardedCluster(createSettings());
    SimulatedClient clientA = addClient();
    clientB = addClient();
    clientC = addClient();
    otherLocks =
        holdMessages(LOCK_REQUEST.and(matchSenders(clientA)).and(matchRecipients(otherOwners)));
    callA = startCommit(clientA, createRemoteId(clientA), createAppend("a", KEY, otherKey));
    awaitLocks(KEY, 1, keyOwners.toArray(SimulatedNode[]::new));
    callB = startCommit(clientB, createAppend("b", KEY, "first"));
    awaitLocks("first", 1, cluster.getOwners("first").toArray(SimulatedNode[]::new));
    callC = startCommit(clientC, createAppend("c", "first", "second"));
  }

  @Test
  void passedAppendFailsItsCheckAndCommitsAboveFloor() {
    assertCommitted(callC);
    assertThat(callB.result().isDone()).isFalse();

    finishChain("cb");
  }

  @Test
  void passedAppendDoesNotCommitWithoutAnswerToItsCheck() {
    assertCommitted(callC);
    dropMessages(FLOOR_REQUEST.and(matchSenders(clientB)));

    finishChain("cb");
  }

  @Test
  void appendKeepsWaitingUntilQuorumHasRaisedFloor() {
    MessageRule raises = dropMessages(FLOOR_RAISE);
    awaitMatches(raises, 1);
    runSeconds(3);
    assertThat(callC.result().isDone()).isFalse();

    finishChain("bc");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void chainIsCutWhileOneFloorShardIsUnavailable(int copyIndex) {
    dropFloorRequests(copyIndex, FLOOR_REQUEST);

    runSeconds(3);

    assertThat(callC.result().isDone()).isTrue();
    finishChain("cb");
  }

  @Test
  void appendKeepsWaitingUntilMajorityOfCopiesIsRaised() {
    dropFloorRequests(/* copyIndex= */ 0, FLOOR_RAISE);
    MessageRule raises = dropFloorRequests(/* copyIndex= */ 1, FLOOR_RAISE);
    awaitMatches(raises, 1);

    runSeconds(3);

    assertThat(callC.result().isDone()).isFalse();
    finishChain("bc");
  }

  /** No request for the floor is answered, as when two of its shards have no quorum. */
  @Test
  @ExpectedToFail(value = "append-chain-uncut", withExceptions = KnownBugError.class)
  void chainIsCutWhileFloorIsUnavailable() {
    dropMessages(FLOOR_REQUEST);

    runSeconds(3);

    boolean isCut = callC.result().isDone();
    removeNetworkFaults();
    finishChain(isCut ? "cb" : "bc");
    KnownBugError.throwIf(!isCut);
  }

  /** During the round, c learns that the owners of the floor are not the chosen chain. */
  @Test
  void floorRoundFailsIfCachedRouteReplacesItsOwners() {
    MessageRule raises = holdMessages(FLOOR_RAISE);
    awaitMatches(raises, 1);
    for (ByteString key : Keys.FLOOR_KEYS) {
      Route route = getConfiguration(key).getRoute();
      clientC
          .getSession()
          .getRouteCache()
          .addRoute(
              route.toBuilder().setEpoch(Epochs.computeRevivalEpoch(route.getEpoch())).build());
    }
    raises.release();
    cluster.runFor(Duration.ofMillis(300));

    assertThat(callC.result().isDone()).isFalse();
  }

  /** Drops the {@code selected} requests that name one copy of the floor. */
  private MessageRule dropFloorRequests(int copyIndex, Predicate<Envelope> selected) {
    ByteString key = Keys.FLOOR_KEYS.get(copyIndex);
    return dropMessages(
        selected.and(
            matchMessage(
                message ->
                    message.getReadRequest().getEntriesList().stream()
                        .anyMatch(entry -> entry.getKey().equals(key)))));
  }

  private void finishChain(String expectedOrder) {
    otherLocks.release();
    List.of(callA, callB, callC).forEach(Scenario::assertCommitted);
    verifyRecords(Map.of(KEY, createValue(3, "10ab"), "first", createValue(2, expectedOrder)));
  }
}
