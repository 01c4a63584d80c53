package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.matchMessage;
import static org.quorate.testkit.scenario.NodeState.getStoredRecord;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.quorate.protocol.Keys;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Record;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.MessageRule;

/** The operator's command, and perhaps the new owner, are killed at each step of a revival. */
class InterruptedRevivalScenarioTest extends Scenario {
  /** The message with which a step begins or ends. */
  @SuppressWarnings("ImmutableEnumChecker") // The predicates have no state.
  enum Point {
    BARRIER(Message::hasReceiptLockRequest),
    LISTING(Message::hasCommitListRequest),
    FLOOR_ELECTION(message -> message.getSuccessorRequest().hasSuccessors()),
    FLOOR_CHOSEN(Message::hasHandoff),
    OPENING_ELECTION(
        message ->
            message.getSuccessorRequest().getSuccessors().getConfigurationsList().stream()
                .anyMatch(successor -> !successor.hasPendingRevival()));

    final Predicate<Message> predicate;

    Point(Predicate<Message> predicate) {
      this.predicate = predicate;
    }
  }

  @CartesianTest
  void rerunOpensShard(
      @CartesianTest.Enum Point point,
      @CartesianTest.Values(booleans = {false, true}) boolean restartsOwner) {
    SimulatedClient operator = startRecovery(List.of());
    awaitMessage(matchMessage(point.predicate));

    operator.crash();
    if (restartsOwner) {
      cluster.getRunningNodes().forEach(SimulatedNode::restart);
    }

    repeatRecovery();
    verifyRecord(getFloor() + 1, "10");
  }

  @Test
  void restartBetweenPagesRaisesEachVersionOnce() {
    List<String> keys =
        IntStream.range(0, 1_500)
            .mapToObj(index -> "item/" + index)
            .sorted(Comparator.comparingLong(key -> Keys.computePosition(Keys.encodeKey(key))))
            .toList();
    SimulatedClient operator = startRecovery(keys);
    SimulatedNode owner =
        findNode(awaitMessage(matchMessage(Point.FLOOR_ELECTION.predicate)).sender());
    cluster.waitUntil(() -> getStoredRecord(owner, keys.get(600)).getVersion() > 3, SETTLE_BOUND);
    assertThat(getStoredRecord(owner, Iterables.getLast(keys)).getVersion()).isEqualTo(3);

    operator.crash();
    owner.restart();

    repeatRecovery();
    assertThat(keys)
        .extracting(key -> getStoredRecord(owner, key).getVersion())
        .containsOnly(getFloor() + 3);
  }

  @Test
  void commandFailsIfOwnerMakesNoProgress() {
    SimulatedClient operator = startRecovery(List.of());
    MessageRule elections = dropMessages(Messages.ELECTION);
    awaitMatches(elections, 1);
    operator.crash();

    assertThat(cluster.addClient().startRecovery().awaitResult().failures())
        .singleElement()
        .asString()
        .contains("no progress for 60 s");

    elections.remove();
    repeatRecovery();
    verifyRecord(getFloor() + 1, "10");
  }

  @Test
  void sourceKeepsItsCopyWhileShardIsClosed() {
    SimulatedClient operator = startRecovery(List.of());
    awaitMessage(matchMessage(Point.BARRIER.predicate));
    operator.crash();
    runSeconds(900);
    assertUnreadable(addClient());
    SimulatedNode owner = Iterables.getOnlyElement(cluster.getOwners(KEY));
    assertThat(owner.getStatus().getWarningsList())
        .anyMatch(warning -> warning.contains("has not finished"));

    owner.crash();

    repeatRecovery();
    verifyRecord(getFloor() + 1, "10");
  }

  /** Gives {@code keys} version 3, loses 3 of 5 owners, and returns the operator. */
  private SimulatedClient startRecovery(List<String> keys) {
    startCluster(5);
    installRecords(
        Lists.transform(
            keys,
            key ->
                Record.newBuilder()
                    .setKey(Keys.encodeKey(key))
                    .setValue(ByteString.EMPTY)
                    .setVersion(3)
                    .setTimestamp(1)
                    .build()));
    cluster.getOwners(KEY).subList(2, 5).forEach(SimulatedNode::crash);
    cluster.setBootstrapNodes(List.of(nodeA, nodeB));
    runSeconds(15);
    SimulatedClient operator = cluster.addClient();
    var unused = operator.startRecovery();
    return operator;
  }

  private void repeatRecovery() {
    runSeconds(30);
    assertThat(cluster.addClient().startRecovery().awaitResult().failures()).isEmpty();
  }
}
