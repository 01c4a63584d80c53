package org.quorate.testkit.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.FROM_NODE;
import static org.quorate.testkit.scenario.Messages.LOCK_REQUEST;
import static org.quorate.testkit.scenario.Messages.TO_NODE;
import static org.quorate.testkit.scenario.Messages.matchMessage;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;

import com.google.common.collect.Maps;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quorate.api.TransactionRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Route;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.disk.DiskImage;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageRule;

/** A floor round reaches the real owners of one shard, and a fork of the root shard (R7). */
class ForkedFloorScenarioTest extends Scenario {
  /** If the fork's floor counted, c would precede a and a precede b, although c started after b. */
  @Test
  void repliesOfForkDoNotCompleteFloor() {
    startCluster(3, createSettings().withoutInvariantChecks());
    List<SimulatedNode> forkOwners = List.of(nodeA, nodeB, nodeC);
    Map<SimulatedNode, DiskImage> images = Maps.toMap(forkOwners, SimulatedNode::captureDisk);
    SimulatedClient clientB = addClient();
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
    SimulatedClient clientC = addClient();
    Predicate<Envelope> fromFork = matchSenders(nodeA, nodeB, nodeC);
    Predicate<Envelope> toFork = matchRecipients(forkOwners);
    dropMessages(FROM_NODE.and(TO_NODE).and(sent -> fromFork.test(sent) != toFork.test(sent)));
    images.forEach(SimulatedNode::rollBackDisk);
    forkOwners.forEach(SimulatedNode::start);
    runSeconds(20);
    clientB.getSession().getRouteCache().addRoute(keyRoute);
    var idA = ShardedScenario.createIdInShard(clientA, keyRoute.getShard());
    var idB = ShardedScenario.createIdInShard(clientB, keyRoute.getShard());
    advanceNetworkTime(clientA, 10_000);
    MessageRule otherLocks =
        holdMessages(LOCK_REQUEST.and(matchSenders(clientA)).and(matchRecipients(otherOwners)));
    Call callA = startCommit(clientA, idA, createAppend("a", KEY, otherKey));
    awaitLocks(KEY, 1, keyOwners.toArray(SimulatedNode[]::new));
    List<Envelope> forkRequests = watchMessages(matchMessage(Message::hasPinRequest).and(toFork));

    Call callB = startCommit(clientB, idB, createAppend("b", KEY));
    assertCommitted(callB);
    assertCommitted(startCommit(clientC, createAppend("c", otherKey)));
    otherLocks.release();
    assertCommitted(callA);

    assertThat(forkRequests).isNotEmpty();
    assertThat(cluster.readRecords(List.of(KEY, otherKey)))
        .isEqualTo(Map.of(KEY, "10ba", otherKey, "10ca"));
  }

  private String findKeyWithoutOwners(List<SimulatedNode> owners) {
    return IntStream.range(0, 1_000)
        .mapToObj(index -> "stock/" + index)
        .filter(key -> Collections.disjoint(cluster.getOwners(key), owners))
        .findFirst()
        .orElseThrow();
  }

  private static TransactionRequest createAppend(String suffix, String... keys) {
    TransactionRequest.Builder request = TransactionRequest.newBuilder();
    for (String key : keys) {
      request.append(key, suffix.getBytes(UTF_8));
    }
    return request.build();
  }
}
