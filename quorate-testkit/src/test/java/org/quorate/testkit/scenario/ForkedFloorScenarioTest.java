package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.AppendRequests.createAppend;
import static org.quorate.testkit.scenario.Messages.FROM_NODE;
import static org.quorate.testkit.scenario.Messages.LOCK_REQUEST;
import static org.quorate.testkit.scenario.Messages.TO_NODE;
import static org.quorate.testkit.scenario.Messages.matchMessage;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quorate.api.TransactionId;
import org.quorate.protocol.Keys;
import org.quorate.protocol.wire.Route;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.disk.DiskImage;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageRule;

/** A client knows the real owners of its records, and finds the floor at a fork (R7). */
class ForkedFloorScenarioTest extends Scenario {
  private SimulatedClient clientC;
  private TransactionId idC;
  private Predicate<Envelope> toFork;
  private List<String> keys;
  private MessageRule otherLocks;
  private Call callA;
  private Call callB;

  /** If the fork's floor let c pass b, then b would not notice that at the real floor. */
  @Test
  void repliesOfForkDoNotCompleteFloor() {
    startForkAndChain();

    List<Envelope> forkRequests = watchMessages(Messages.FLOOR_REQUEST.and(toFork));
    assertCommitted(startAppendC());
    otherLocks.release();
    assertCommitted(callA);
    assertCommitted(callB);

    // The raise follows a check at the network's majority, so at most one route is still stale.
    assertThat(forkRequests)
        .isNotEmpty()
        .extracting(request -> request.message().getReadRequest())
        .noneMatch(request -> request.getTimestamp() > 0 && request.getEntriesCount() > 1);
    assertThat(cluster.readRecords(List.of(KEY, keys.get(0))))
        .isEqualTo(Map.of(KEY, "10ab", keys.get(0), "cb"));
  }

  /**
   * One copy of the floor is raised, one gets no raise, and the client has a stale route of one.
   */
  @Test
  void raiseAtForkAndOneRealCopyDoesNotCutChain() {
    startForkAndChain();
    for (ByteString key : Keys.FLOOR_KEYS.subList(0, 2)) {
      clientC.getSession().getRouteCache().addRoute(getConfiguration(key).getRoute());
    }
    Route hiddenRoute = getConfiguration(Keys.FLOOR_KEYS.get(2)).getRoute();
    dropMessages(
        matchRecipients(clientC)
            .and(
                matchMessage(
                    message -> message.getRouteUpdate().getRoutesList().contains(hiddenRoute))));
    MessageRule lostRaises = dropMessages(matchRaise(1).and(toFork.negate()));
    List<Envelope> forkRaises = watchMessages(matchRaise(2).and(toFork));

    Call callC = startAppendC();
    cluster.waitUntil(() -> !forkRaises.isEmpty() || callC.result().isDone(), SETTLE_BOUND);
    runSeconds(2);

    assertThat(callC.result().isDone()).as("c has a result").isFalse();
    assertThat(lostRaises.getMatchCount()).isPositive();
    otherLocks.release();
    List.of(callA, callB, callC).forEach(Scenario::assertCommitted);
    cluster.checkHistory();
  }

  /** Leaves the append a waiting for a held lock request, and b waiting for a. */
  private void startForkAndChain() {
    startCluster(3, createSettings().withoutInvariantChecks());
    List<SimulatedNode> forkOwners = List.of(nodeA, nodeB, nodeC);
    Map<SimulatedNode, DiskImage> images = Maps.toMap(forkOwners, SimulatedNode::captureDisk);
    clientC = addClient();
    List<SimulatedNode> addedNodes = cluster.addNodes(30);
    cluster.waitUntilSettled();
    cluster.setBootstrapNodes(addedNodes.subList(0, 3));
    forkOwners.forEach(SimulatedNode::crash);
    cluster.waitUntilSettled();
    List<SimulatedNode> keyOwners = cluster.getOwners(KEY);
    String otherKey = findKeyWithoutOwners(keyOwners);
    List<SimulatedNode> otherOwners = cluster.getOwners(otherKey);
    writeRecords(Map.of(otherKey, "10"));
    Route keyRoute = getRoute();
    SimulatedClient clientA = addClient();
    SimulatedClient clientB = addClient();
    Predicate<Envelope> fromFork = matchSenders(nodeA, nodeB, nodeC);
    toFork = matchRecipients(forkOwners);
    dropMessages(FROM_NODE.and(TO_NODE).and(sent -> fromFork.test(sent) != toFork.test(sent)));
    images.forEach(SimulatedNode::rollBackDisk);
    forkOwners.forEach(SimulatedNode::start);
    runSeconds(20);
    clientC.getSession().getRouteCache().addRoute(keyRoute);
    keys =
        IntStream.range(0, 1_000)
            .mapToObj(index -> "ledger/" + index)
            .filter(key -> ShardedScenario.isInShard(Keys.encodeKey(key), keyRoute.getShard()))
            .toList();
    var idA = ShardedScenario.createIdInShard(clientA, keyRoute.getShard());
    idC = ShardedScenario.createIdInShard(clientC, keyRoute.getShard());
    otherLocks =
        holdMessages(LOCK_REQUEST.and(matchSenders(clientA)).and(matchRecipients(otherOwners)));
    callA = startCommit(clientA, idA, createAppend("a", KEY, otherKey));
    awaitLocks(KEY, 1, keyOwners.toArray(SimulatedNode[]::new));
    callB = startCommit(clientB, createAppend("b", KEY, keys.get(0)));
    awaitLocks(keys.get(0), 1, keyOwners.toArray(SimulatedNode[]::new));
  }

  private Call startAppendC() {
    return startCommit(clientC, idC, createAppend("c", keys.get(0), keys.get(1)));
  }

  private static Predicate<Envelope> matchRaise(int copyIndex) {
    return matchMessage(
        message ->
            message.getReadRequest().getTimestamp() > 0
                && message.getReadRequest().getEntriesList().stream()
                    .anyMatch(entry -> entry.getKey().equals(Keys.FLOOR_KEYS.get(copyIndex))));
  }

  private String findKeyWithoutOwners(List<SimulatedNode> owners) {
    return IntStream.range(0, 1_000)
        .mapToObj(index -> "stock/" + index)
        .filter(key -> Collections.disjoint(cluster.getOwners(key), owners))
        .findFirst()
        .orElseThrow();
  }
}
