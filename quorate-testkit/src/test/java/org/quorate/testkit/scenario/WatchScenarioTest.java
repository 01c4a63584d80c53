package org.quorate.testkit.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.matchMessage;
import static org.quorate.testkit.scenario.NodeState.getCount;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.WatchState;
import org.quorate.node.replica.DrainMode;
import org.quorate.protocol.wire.Message;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.DatagramSettings;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.Partition;
import org.quorate.transport.TransportCounters;

/** A watch reports its connection, and many watchers cost their owners a bounded rate of work. */
class WatchScenarioTest extends Scenario {
  /** The versions and states that the watch has delivered, in order. */
  private final List<Object> events = new ArrayList<>();

  @Test
  void reportsOutageOfClientAndDeliversMissedCommitBeforeReconnection() {
    startCluster(7);
    SimulatedClient watcher = startWatcher();

    Partition partition = cluster.isolatePeers(List.of(watcher));
    assertCommitted(startCommit(createCheckedPut("9")));
    runSeconds(25);
    assertThat(events).endsWith(WatchState.DISCONNECTED);
    runSeconds(3_600);
    partition.heal();
    runSeconds(21);

    assertThat(events)
        .containsExactly(
            1L, WatchState.CONNECTED, WatchState.DISCONNECTED, 2L, WatchState.CONNECTED);
    verifyRecord(2, "9");
  }

  /** There are more notices than an owner sends at once. */
  @Test
  void deliversMissedCommitWhoseNoticeIsQueuedBeforeReconnection() {
    startCluster(3, createSettings().withoutInvariantChecks());
    SimulatedClient watcher = addClient();
    List<List<Object>> eventsByWatch = new ArrayList<>();
    for (int index = 0; index < 500; index++) {
      List<Object> watchEvents = new ArrayList<>();
      eventsByWatch.add(watchEvents);
      watcher.startWatch(
          List.of(KEY),
          records -> watchEvents.add(requireNonNull(records.get(KEY)).getVersion()),
          watchEvents::add);
    }
    runSeconds(1);

    Partition partition = cluster.isolatePeers(List.of(watcher));
    assertCommitted(startCommit(createCheckedPut("9")));
    runSeconds(30);
    partition.heal();
    runSeconds(25);

    assertThat(eventsByWatch)
        .containsOnly(
            List.of(1L, WatchState.CONNECTED, WatchState.DISCONNECTED, 2L, WatchState.CONNECTED));
  }

  /** Such a watch cannot compare the values, so its listener has to read them after any outage. */
  @Test
  void watchAboveValueLimitRequestsReadBeforeReconnection() {
    startCluster(3);
    assertCommitted(startCommit(createBlindPut("x".repeat(50_000))));
    SimulatedClient watcher = addClient();
    watcher.startWatch(List.of(KEY), events::add, events::add).awaitResult().limitValueBytes(1_000);
    runSeconds(30);
    Partition partition = cluster.isolatePeers(List.of(watcher));
    runSeconds(30);

    partition.heal();
    runSeconds(25);

    assertThat(events).endsWith(WatchState.DISCONNECTED, Map.of(), WatchState.CONNECTED);
  }

  @ParameterizedTest
  @ValueSource(ints = {600, 900, 1_200})
  void connectsSoonAfterOutageInWhichItWasOpened(int outageSeconds) {
    startCluster(3);
    SimulatedClient watcher = cluster.addClient();
    Partition partition = cluster.isolatePeers(List.of(watcher));
    watcher.startWatch(List.of(KEY), records -> {}, events::add);

    runSeconds(outageSeconds);
    partition.heal();
    runSeconds(25);

    assertThat(events).containsExactly(WatchState.DISCONNECTED, WatchState.CONNECTED);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void reportsLossAndReturnOfQuorum(int firstOwnerIndex) {
    startCluster(7);
    startWatcher();
    List<SimulatedNode> majority =
        cluster.getOwners(KEY).subList(firstOwnerIndex, firstOwnerIndex + 4);

    majority.forEach(SimulatedNode::crash);
    runSeconds(45);
    assertThat(events).endsWith(WatchState.DISCONNECTED);
    runSeconds(3_600);
    majority.forEach(SimulatedNode::start);
    cluster.waitUntilSettled();
    runSeconds(45);

    assertThat(events)
        .containsExactly(1L, WatchState.CONNECTED, WatchState.DISCONNECTED, WatchState.CONNECTED);
  }

  @Test
  void staysConnectedWhileMinorityIsDown() {
    startCluster(7);
    startWatcher();

    cluster.getOwners(KEY).subList(0, 3).forEach(SimulatedNode::crash);
    runSeconds(300);
    assertCommitted(startCommit(createCheckedPut("9")));
    runSeconds(1);

    assertThat(events).containsExactly(1L, WatchState.CONNECTED, 2L);
  }

  @ParameterizedTest
  @Tag("slow")
  @ValueSource(ints = {0, 4, 7})
  void idleWatchTransfersUnderTwoMegabytesEachDay(int unreachableOwnerCount) {
    startCluster(7, createSettings().withDatagrams(new DatagramSettings(1_500, 1_000_000)));
    SimulatedClient watcher = startWatcher();
    cluster.getOwners(KEY).subList(0, unreachableOwnerCount).forEach(SimulatedNode::crash);

    runSeconds(86_400);

    assertThat(
            getCount(watcher, TransportCounters.BYTES_SENT)
                + getCount(watcher, TransportCounters.BYTES_RECEIVED))
        .isBetween(500_000L, 2_000_000L);
  }

  @Test
  void notifiesTwoThousandWatchesOfOneKeyAtBoundedRate() {
    startCluster(7, createSettings().withoutInvariantChecks());
    SimulatedClient watcher = addClient();
    SimulatedClient writer = addClient();
    long[] versions = new long[2_000];
    for (int index = 0; index < versions.length; index++) {
      int watchIndex = index;
      watcher.startWatch(
          List.of(KEY),
          records -> versions[watchIndex] = requireNonNull(records.get(KEY)).getVersion());
    }
    runSeconds(1);

    for (int index = 0; index < 10; index++) {
      startCommit(writer, createDecrement());
      cluster.runFor(Duration.ofMillis(200));
    }
    // The first snapshots, 1,000 notices a second and one burst. Without pacing there are 22,000.
    assertThat(getCount(watcher, "watch_snapshots")).isLessThan(2_000 + 2_000 + 250);
    runSeconds(3);

    assertThat(versions).containsOnly(11);
  }

  @Test
  void handoffMovesSubscriptionsAtBoundedRate() {
    startCluster(9, createSettings().withoutInvariantChecks());
    SimulatedClient watcher = addClient();
    for (int index = 0; index < 2_000; index++) {
      watcher.startWatch(List.of("idle/" + index), records -> {});
    }
    startWatcher();
    List<Envelope> requests = watchMessages(matchMessage(Message::hasWatchRequest));

    nodeA.startDrain(DrainMode.LEAVE_UNCONDITIONALLY);
    waitUntil(() -> !cluster.getOwners(KEY).contains(nodeA));
    runSeconds(1);

    // One owner's share of 1,000 notices a second, each with a request to 7 owners.
    assertThat(requests).hasSizeBetween(1, 3_000);
    assertCommitted(startCommit(createCheckedPut("9")));
    runSeconds(1);
    assertThat(events).endsWith(2L);
  }

  @Test
  void followsReplacementOfEveryOwnerBeforeItsRenewal() {
    startCluster(7);
    startWatcher();
    replaceAllNodes();

    assertCommitted(startCommit(createCheckedPut("9")));
    runSeconds(1);

    assertThat(events).containsExactly(1L, WatchState.CONNECTED, 2L);
  }

  @Test
  void reportsPollingWhileOwnersAreAtSubscriptionLimit() {
    startCluster(3, createSettings().withoutInvariantChecks());
    SimulatedClient other = addClient();
    for (int watchIndex = 0; watchIndex < 512; watchIndex++) {
      String prefix = "other/" + watchIndex + "/";
      other.startWatch(
          IntStream.range(0, 64).mapToObj(index -> prefix + index).toList(), records -> {});
    }
    runSeconds(1);

    startWatcher();
    assertCommitted(startCommit(createCheckedPut("9")));
    runSeconds(20);
    assertThat(events).endsWith(WatchState.POLLING, 2L);

    other.crash();
    runSeconds(130);
    assertThat(events).endsWith(2L, WatchState.CONNECTED);
  }

  private SimulatedClient startWatcher() {
    SimulatedClient watcher = addClient();
    watcher.startWatch(
        List.of(KEY),
        records -> events.add(requireNonNull(records.get(KEY)).getVersion()),
        events::add);
    runSeconds(1);
    return watcher;
  }
}
