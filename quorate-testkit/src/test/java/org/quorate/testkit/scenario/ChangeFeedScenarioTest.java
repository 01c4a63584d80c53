package org.quorate.testkit.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.ChangeCursor;
import org.quorate.api.ChangeEvent;
import org.quorate.api.ChangePage;
import org.quorate.api.Limits;
import org.quorate.api.Permission;
import org.quorate.api.Principal;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.ChangeRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Record;
import org.quorate.testkit.simulation.ClusterSettings;
import org.quorate.testkit.simulation.DishonestClient;
import org.quorate.testkit.simulation.PendingResult;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageRule;
import org.quorate.testkit.simulation.network.Partition;

/** The change feed reports the keys of each commit at least once, after the commit. */
class ChangeFeedScenarioTest extends ForkScenario {
  private static final String NEW_KEY = "stock/saw";
  private static final Predicate<Envelope> CHANGE_REQUEST =
      Messages.matchMessage(Message::hasChangeRequest);
  private static final Predicate<Envelope> CHANGE_REPLY =
      Messages.matchMessage(Message::hasChangeReply);
  private static final Predicate<Envelope> OUTCOME_AT_NODE =
      Messages.TO_NODE.and(Messages.OUTCOME.or(Messages.VOTES).or(Messages.REGISTER_REPLY));
  private static final ChangeEvent RESET = new ChangeEvent(ChangeEvent.Kind.RESET, "");

  private SimulatedClient consumer;
  private @Nullable ChangeCursor cursor;

  @Test
  void reportsLockThatCommitsBelowEarlierPoll() {
    startConsumer(3, createSettings());
    dropMessages(OUTCOME_AT_NODE);
    assertCommitted(startCommit(createBlindPut("9")));
    runSeconds(4);
    assertThat(pollChanges()).isEmpty();

    removeNetworkFaults();
    waitUntil(() -> cluster.countLocks() == 0);

    assertThat(pollChanges()).containsExactly(createKeyEvent(KEY));
    assertThat(pollChanges()).isEmpty();
    verifyRecord(2, "9");
  }

  @Test
  void waitsForCommitWhoseOnlyAppliedCopyIsOutsideQuorum() {
    startConsumer(3, createSettings());
    Predicate<Envelope> isReplication = CHANGE_REQUEST.or(Messages.HEARTBEAT).negate();
    dropMessages(Messages.matchRecipients(nodeC).and(isReplication));
    dropMessages(
        Messages.matchRecipients(nodeB)
            .and(isReplication)
            .and(Messages.LOCK_REQUEST.or(Messages.REGISTER_REQUEST).negate()));
    assertCommitted(startCommit(consumer, createBlindPut("9")));
    runSeconds(3);
    dropMessages(CHANGE_REQUEST.and(Messages.matchRecipients(nodeA)));
    assertThat(pollChanges()).isEmpty();
    assertThat(List.of(nodeA, nodeB, nodeC))
        .map(node -> NodeState.getStoredRecord(node, KEY).getVersion())
        .containsExactly(2L, 1L, 1L);

    removeNetworkFaults();
    waitUntil(() -> cluster.countLocks() == 0);

    assertThat(pollChanges()).containsExactly(createKeyEvent(KEY));
    verifyRecord(2, "9");
  }

  @Test
  void reportsUnfoldedAdd() {
    startConsumer(3, createSettings());
    dropMessages(Messages.FROM_NODE.and(Messages.READ_REQUEST));
    List<SimulatedClient> writers = addClients(4);
    writers.stream()
        .map(writer -> startCommit(writer, writer.createPortableTransactionId(), createDecrement()))
        .toList()
        .forEach(Scenario::assertCommitted);
    drainChanges();
    long foldedVersion = NodeState.getStoredRecord(nodeA, KEY).getVersion();

    assertCommitted(startCommit(createDecrement()));
    runSeconds(3);

    assertThat(NodeState.getStoredRecord(nodeA, KEY).getVersion()).isEqualTo(foldedVersion);
    assertThat(pollChanges()).containsExactly(createKeyEvent(KEY));
    assertThat(consumer.readSnapshot(List.of(KEY))).containsEntry(KEY, createValue(6, "5"));
    assertThat(pollChanges()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "handoff", "restart"})
  void writerWithSlowClockCommitsAboveCursor(String fault) {
    startConsumer(3, createSettings());
    long pollMillis = cluster.getQueue().getMillis();
    if (fault.equals("handoff")) {
      restartThroughHandoff(nodeA);
    } else if (fault.equals("restart")) {
      cluster.getNodes().forEach(SimulatedNode::restart);
      waitUntil(cluster::isSettled);
    }
    SimulatedClient writer = addClient();
    TransactionId id = writer.createTransactionId();
    advanceNetworkTime(writer, pollMillis - cluster.getQueue().getMillis() - 3_000);

    assertCommitted(
        startCommit(writer, id, TransactionRequest.newBuilder().put(NEW_KEY, "1").build()));
    runSeconds(1);

    assertThat(pollChanges()).containsExactly(createKeyEvent(NEW_KEY));
  }

  @Test
  void ownerAnswersOnlyOnceMarkIsDurable() {
    startConsumer(3, createSettings());
    runSeconds(30);
    cluster.getNodes().forEach(node -> node.setSyncLatency(Duration.ofSeconds(1)));
    List<Envelope> replies = watchMessages(CHANGE_REPLY);

    PendingResult<Optional<ChangePage>> page = consumer.startChangeRead(cursor, "");
    cluster.runFor(Duration.ofMillis(400));

    assertThat(replies).isEmpty();
    assertThat(page.awaitResult().orElseThrow().changes()).isEmpty();
  }

  @Test
  void consumerWithFastClockDelaysNoCommit() {
    startConsumer(3, createSettings());
    advanceNetworkTime(consumer, 3_600_000);
    pollChanges();
    List<Envelope> confirmations = watchMessages(Messages.CONFIRMATION);

    assertCommitted(startCommit(createCheckedPut("9")));
    runSeconds(1);

    assertThat(confirmations).isEmpty();
    assertThat(pollChanges()).containsExactly(createKeyEvent(KEY));
  }

  @Test
  void commitNeedsNoExtraRoundBesideUnfinishedPoll() {
    startConsumer(3, createSettings());
    SimulatedClient writer = addClient();
    MessageRule replies = holdMessages(CHANGE_REPLY);
    PendingResult<Optional<ChangePage>> page = consumer.startChangeRead(cursor, "");
    awaitMatches(replies, 3);
    List<Envelope> confirmations = watchMessages(Messages.CONFIRMATION);

    assertCommitted(startCommit(writer, createCheckedPut("9")));

    assertThat(page.isDone()).isFalse();
    assertThat(confirmations).isEmpty();
  }

  @Test
  void cursorSurvivesReplacementOfOwnersAndConsumer() {
    startConsumer(3, createSettings());
    writeRecords(Map.of(NEW_KEY, "1"));
    consumer.startChangeRead(cursor, "").awaitResult();
    consumer.crash();
    replaceAllNodes();
    consumer = cluster.addClient();

    assertThat(pollChanges()).containsExactly(createKeyEvent(NEW_KEY));
    assertThat(pollChanges()).isEmpty();
  }

  @Test
  void childrenOfSplitInheritCursor() {
    startConsumer(3, createSettings());
    List<ChangeEvent> expected = new ArrayList<>(writeKeys("before/"));
    cluster.addNodes(20);
    cluster.waitUntilSettled();
    expected.addAll(writeKeys("after/"));

    assertThat(cluster.getShardMap().getEntries()).hasSizeGreaterThan(1);
    assertThat(pollChanges()).containsExactlyInAnyOrderElementsOf(expected);
    assertThat(pollChanges()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unavailableShardKeepsCursorAndHidesNoOther(boolean isNewConsumer) {
    startConsumer(30, createSettings());
    List<ChangeEvent> expected = writeKeys("item/");
    List<SimulatedNode> owners = cluster.getOwners("item/0");
    List<ChangeEvent> reachable =
        expected.stream()
            .filter(
                event ->
                    cluster.getOwners(event.value()).stream().filter(owners::contains).count() < 4)
            .toList();
    owners.forEach(SimulatedNode::crash);
    if (isNewConsumer) {
      cluster.setBootstrapNodes(cluster.getRunningNodes().subList(0, 3));
      consumer = cluster.addClient();
      cursor = null;
    }

    List<ChangeEvent> events = pollChanges();
    assertThat(events)
        .containsAll(reachable)
        .doesNotContain(createKeyEvent("item/0"))
        .anyMatch(event -> event.kind() == ChangeEvent.Kind.UNAVAILABLE);
    owners.forEach(SimulatedNode::start);
    cluster.waitUntilSettled();

    assertThat(pollChanges())
        .containsAll(Sets.difference(Set.copyOf(expected), Set.copyOf(events)))
        .doesNotContainAnyElementsOf(events);
  }

  @Test
  void revivedShardStartsOver() {
    startConsumer(3, createSettings().withoutInvariantChecks());
    Partition isolation = cluster.isolatePeers(List.of(nodeA));
    assertCommitted(startCommit(consumer, createBlindPut("lost")));
    drainChanges();
    nodeB.crash();
    nodeC.crash();
    isolation.heal();
    runSeconds(30);
    recoverShards();

    assertThat(pollChanges()).containsExactly(RESET, createKeyEvent(KEY));
    assertThat(pollChanges()).isEmpty();
  }

  @Test
  void cursorOfForkStartsOverOnChosenChain() {
    startForkAtVersionFour(7, 1);
    consumer = forkClient;
    drainChanges();
    partition.heal();
    runSeconds(60);
    consumer = addClient();

    assertThat(pollChanges())
        .map(ChangeEvent::kind)
        .startsWith(ChangeEvent.Kind.RESET)
        .endsWith(ChangeEvent.Kind.KEY);
    assertThat(pollChanges()).isEmpty();
  }

  @Test
  void staleTombstoneDoesNotHideRecreatedKey() {
    startConsumer(3, createSettings());
    assertCommitted(startCommit(TransactionRequest.newBuilder().delete(KEY).build()));
    runSeconds(1);
    putStaleOwnerIntoQuorum();
    assertCommitted(startCommit(consumer, createBlindPut("9")));
    runSeconds(1);

    assertThat(pollChanges()).containsExactly(createKeyEvent(KEY));
    assertThat(NodeState.getStoredRecord(nodeC, KEY).hasValue()).isFalse();
  }

  @Test
  void pagesOfDifferentLengthsSkipNoKey() {
    startConsumer(3, createSettings());
    putStaleOwnerIntoQuorum();
    List<ChangeEvent> expected = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      String key = "k".repeat(Limits.MAX_KEY_BYTES - 4) + index;
      TransactionRequest.Builder request = TransactionRequest.newBuilder();
      for (String suffix : List.of("a", "b", "c", "d")) {
        request.put(key + suffix, "1");
        expected.add(createKeyEvent(key + suffix));
      }
      assertCommitted(startCommit(consumer, request.build()));
    }
    cluster.runFor(Duration.ofMillis(200));

    assertThat(pollChanges()).containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void pollOfLargeStoreReadsOnlyChangedLeaf() {
    startCluster(3);
    installRecords(
        IntStream.range(0, 30_000)
            .mapToObj(
                index ->
                    Record.newBuilder()
                        .setKey(Keys.encodeKey("item/" + index))
                        .setVersion(1)
                        .setTimestamp(1)
                        .setValue(ByteString.copyFrom(new byte[100]))
                        .build())
            .toList());
    consumer = addClient();
    assertThat(pollChanges()).hasSize(30_001).doesNotHaveDuplicates();
    assertThat(requireNonNull(cursor).text()).hasSizeLessThan(100);
    drainChanges();
    writeRecords(Map.of(NEW_KEY, "1"));

    ChangePage page = consumer.startChangeRead(cursor, "").awaitResult().orElseThrow();

    assertThat(page.changes()).containsExactly(createKeyEvent(NEW_KEY));
    assertThat(page.hasMore()).isFalse();
  }

  @Test
  void ownersRefuseMember() {
    startCluster(3);
    DishonestClient member =
        new DishonestClient(
            cluster, Principal.createMember("ada", List.of(Permission.parse("read:*"))), List.of());

    member.sendMessage(
        Message.newBuilder()
            .setChangeRequest(
                ChangeRequest.newBuilder().setEnd(Shards.POSITION_LIMIT).setMaxBytes(1_000)));
    runSeconds(1);

    assertThat(member.getReceivedMessages())
        .hasSize(3)
        .allMatch(reply -> reply.message().hasForbidden());
  }

  private void startConsumer(int nodeCount, ClusterSettings settings) {
    startCluster(nodeCount, settings);
    consumer = addClient();
    runSeconds(15);
    assertThat(pollChanges()).containsExactly(createKeyEvent(KEY));
    assertThat(pollChanges()).isEmpty();
  }

  private void putStaleOwnerIntoQuorum() {
    dropMessages(
        Messages.matchRecipients(nodeC).and(CHANGE_REQUEST.or(Messages.HEARTBEAT).negate()));
    dropMessages(CHANGE_REQUEST.and(Messages.matchRecipients(nodeA)));
  }

  /** Moves the cursor past every commit so far. */
  private void drainChanges() {
    runSeconds(3);
    pollChanges();
  }

  private List<ChangeEvent> pollChanges() {
    List<ChangeEvent> events = new ArrayList<>();
    ChangePage page;
    do {
      page = consumer.startChangeRead(cursor, "").awaitResult().orElseThrow();
      events.addAll(page.changes());
      cursor = page.cursor();
    } while (page.hasMore());
    return events;
  }

  private List<ChangeEvent> writeKeys(String prefix) {
    List<String> keys = IntStream.range(0, 50).mapToObj(index -> prefix + index).toList();
    writeRecords(Maps.toMap(keys, key -> "1"));
    return Lists.transform(keys, ChangeFeedScenarioTest::createKeyEvent);
  }

  private static ChangeEvent createKeyEvent(String key) {
    return new ChangeEvent(ChangeEvent.Kind.KEY, key);
  }
}
