package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.FROM_NODE;
import static org.quorate.testkit.scenario.Messages.LOCK_REQUEST;
import static org.quorate.testkit.scenario.Messages.TO_NODE;
import static org.quorate.testkit.scenario.Messages.matchMessage;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;

import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.api.ExportOptions;
import org.quorate.api.ExportSummary;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.RouteCache;
import org.quorate.protocol.transaction.watch.KeyWatch;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Route;
import org.quorate.testing.KnownBugError;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedClient.ExportResult;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.SimulatedPeer;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageRule;

/** A function, an export or a watch has read from a fork without locks, or left them (R7). */
class ForkedReadScenarioTest extends ForkScenario {
  private final List<VersionedValue> readValues = new ArrayList<>();

  /** Both chains have version 2. With the right to write it, the delegate read-locks the key. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void delegatedFunctionCommitsNoValueFromFork(boolean appendsToKey) {
    informedClient = commitAndRollBackTwoOwners();
    forkClient = addMember(appendsToKey ? "read,write:" : "read:");
    startForkAtVersionTwo();

    assertCommitted(startCopy(forkClient, appendsToKey, this::leaveFork));

    assertCopyOfChosenValue();
  }

  @Test
  void optimisticFunctionCommitsNoValueFromFork() {
    informedClient = commitAndRollBackTwoOwners();
    forkClient = cluster.addClient();
    startForkAtVersionTwo();
    forkClient.readSnapshot(List.of(KEY));
    raiseRoundTripEstimate(forkClient);
    // A lock of the receipt on the fork would show the attempt's origin.
    dropMessages(LOCK_REQUEST.and(matchSenders(forkClient)).and(matchRecipients(nodeA, nodeB)));

    assertCommitted(startCopy(forkClient, /* appendsToKey= */ false, this::leaveFork));

    assertCopyOfChosenValue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartOfAllOwnersAfterReadCausesNoRerun(boolean isDelegated) {
    startCluster(3);
    SimulatedClient client = isDelegated ? addMember("read:") : addClient();
    client.setTimeout(Duration.ofSeconds(60));
    client.readSnapshot(List.of(KEY));
    raiseRoundTripEstimate(client);
    MessageRule commits = dropMessages(matchSenders(client).and(envelope -> !readValues.isEmpty()));
    Call call = startCopy(client, /* appendsToKey= */ false, () -> {});
    waitUntil(() -> !readValues.isEmpty());
    long epoch = getRoute().getEpoch();
    cluster.getNodes().forEach(SimulatedNode::restart);
    waitUntil(() -> getRoute().getEpoch() > epoch);

    commits.remove();

    assertCommitted(call);
    assertThat(readValues).containsExactly(createValue(1, "10"));
  }

  /** The client learns the chosen route of the first shard, and keeps the fork's of the last. */
  @Test
  void commitUsesNoOtherShardOfKnownFork() {
    informedClient = commitAndRollBackTwoOwners(20);
    List<SimulatedPeer> forkPeers = new ArrayList<>(List.of(nodeA, nodeB));
    cluster.setBootstrapNodes(List.of(nodeA, nodeB));
    forkPeers.addAll(cluster.addNodes(18));
    forkClient = cluster.addClient();
    partition =
        cluster.isolatePeers(Lists.asList(forkClient, forkPeers.toArray(new SimulatedPeer[0])));
    nodeA.start();
    nodeB.start();
    runSeconds(180);
    RouteCache chosenRoutes = informedClient.getSession().getRouteCache();
    RouteCache forkRoutes = forkClient.getSession().getRouteCache();
    Route firstRoute = chosenRoutes.findRoute(0).wire();
    Route lastRoute = chosenRoutes.findRoute(Shards.POSITION_LIMIT - 1).wire();
    List<String> keys = List.of(findKey(firstRoute, true), findKey(lastRoute, true));
    assertCommitted(startCommit(forkClient, createPuts(keys, "fork")));
    runSeconds(2);
    assertThat(forkRoutes.findOwners(Keys.encodeKey(keys.get(0))))
        .isNotEqualTo(forkRoutes.findOwners(Keys.encodeKey(keys.get(1))));
    Predicate<Envelope> fromFork = matchSenders(forkPeers.toArray(new SimulatedPeer[0]));
    Predicate<Envelope> toFork = matchRecipients(forkPeers.toArray(new SimulatedPeer[0]));
    dropMessages(FROM_NODE.and(TO_NODE).and(sent -> fromFork.test(sent) != toFork.test(sent)));
    partition.heal();
    forkRoutes.addRoute(firstRoute);

    // Each ID has another decision shard.
    for (int index = 0; index < 8; index++) {
      String value = "both " + index;
      boolean isCommitted =
          startCommit(forkClient, createPuts(keys, value)).awaitResult().isCommitted();

      assertThat(informedClient.readSnapshot(keys).values())
          .allMatch(record -> value.equals(record.getString()) == isCommitted);
    }
  }

  /** The client learns the chosen route of the first shard while it pins the fork's root shard. */
  @Test
  void exportHasNoPageOfForkBesidePagesOfChosenChain() {
    startForkAtVersionFour(20, /* forkHandoffCount= */ 1);
    Route firstRoute = informedClient.getSession().getRouteCache().findRoute(0).wire();
    List<String> keys = List.of(findKey(firstRoute, true), findKey(firstRoute, false));
    assertCommitted(startCommit(informedClient, createPuts(keys, "chosen")));
    assertCommitted(startCommit(forkClient, createPuts(keys, "fork")));
    runSeconds(2);
    reconnectClients();
    // C is in the fork's route too, and would redirect the client.
    dropMessages(matchSenders(forkClient).and(matchRecipients(nodeC)));
    dropMessages(
        matchSenders(forkClient)
            .and(matchRecipients(nodeA, nodeB).negate())
            .and(matchMessage(message -> !message.hasPinRequest() && !message.hasScanRequest())));
    MessageRule pins = holdMessages(matchMessage(Message::hasPinReply).and(matchSenders(nodeB)));

    var pendingExport = forkClient.startExport(List.of(), () -> 0);
    awaitMatches(pins, 1);
    // A's reply arrives, so that B's completes the quorum.
    cluster.runFor(Duration.ofMillis(100));
    forkClient.getSession().getRouteCache().addRoute(firstRoute);
    pins.release();
    runSeconds(2);
    removeNetworkFaults();

    ExportResult export = pendingExport.awaitResult();

    assertThat(export.problem()).isNull();
    assertThat(keys)
        .map(export.records()::get)
        .containsExactly(createValue(1, "chosen"), createValue(1, "chosen"));
  }

  /** The chosen chain would decide the locks in the fork's remaining pages. */
  @Test
  void exportOfForkFailsOnceChosenRouteIsKnown() {
    startForkAtVersionFour(7, /* forkHandoffCount= */ 1);
    MessageRule pages = holdMessages(matchMessage(Message::hasScanReply));
    var export = forkClient.startExport(List.of(), () -> 0);
    awaitMatches(pages, 1);

    copyChosenRoutes();
    pages.release();

    assertThat(export.awaitResult().problem()).contains("fork");
    assertThat(export.awaitResult().records()).isEmpty();
  }

  /** The request is the same as that of a caller who has read version 2 in the network. */
  @Test
  @ExpectedToFail(value = "fork-deletes-commits", withExceptions = KnownBugError.class)
  void versionFromForkIsNoExpectedVersionInNetwork() {
    informedClient = commitAndRollBackTwoOwners();
    forkClient = cluster.addClient();
    startForkAtVersionTwo();
    long version = forkClient.readSnapshot(List.of(KEY)).get(KEY).getVersion();

    TransactionResult result =
        informedClient.commit(
            TransactionRequest.newBuilder().expect(KEY, version).put(KEY, "bob").build());

    KnownBugError.throwIf(result.isCommitted());
    assertThat(result).isInstanceOf(TransactionResult.Refused.class);
  }

  /** The chosen chain's commit is older than the fork's export. */
  @ParameterizedTest
  @CsvSource({"7, 1", "7, 12", "20, 1"})
  void incrementalExportDoesNotContinueExportOfFork(int nodeCount, int forkHandoffCount) {
    startForkAtVersionFour(nodeCount, forkHandoffCount);
    List<ExportSummary> summaries = new ArrayList<>();
    forkClient.startExport(List.of(), () -> 0, ExportOptions.DEFAULT, summaries::add).awaitResult();
    ExportOptions options = ExportOptions.DEFAULT.withSince(summaries.get(0));

    ExportResult increment =
        informedClient.startExport(List.of(), () -> 0, options, summaries::add).awaitResult();

    assertThat(increment.problem()).contains("make a full export");
  }

  /** The chosen chain's record is older than the fork's, so no owner reports a commit. */
  @ParameterizedTest
  @ValueSource(ints = {1, 12})
  void watchReplacesSnapshotOfFork(int forkHandoffCount) {
    startForkAtVersionFour(7, forkHandoffCount);
    forkClient.startWatch(List.of(KEY), records -> readValues.add(records.get(KEY)));
    runSeconds(2);

    partition.heal();
    runSeconds(90);

    assertThat(readValues).containsExactly(createValue(4, "fork"), createValue(2, "ada"));
  }

  @Test
  void watchAboveValueLimitReportsChangeOfChain() {
    startForkAtVersionFour(7, /* forkHandoffCount= */ 1);
    TransactionRequest largePut = createBlindPut("x".repeat(50_000));
    assertCommitted(startCommit(informedClient, largePut));
    assertCommitted(startCommit(forkClient, largePut));
    runSeconds(2);
    List<Map<String, VersionedValue>> events = new ArrayList<>();
    KeyWatch watch = forkClient.startWatch(List.of(KEY), events::add).awaitResult();
    watch.limitValueBytes(1_000);
    runSeconds(30);
    assertThat(events).containsOnly(Map.of());
    events.clear();

    partition.heal();
    runSeconds(90);

    assertThat(events).containsExactly(Map.of());
  }

  private SimulatedClient addMember(String keyRights) {
    return cluster.addClient(
        MemberScenario.createMember("bob", keyRights + KEY, "write:" + OTHER_KEY));
  }

  private void startForkAtVersionTwo() {
    SimulatedClient writer = cluster.addClient();
    partition = cluster.isolatePeers(List.of(nodeA, nodeB, writer, forkClient));
    startFork(/* handoffCount= */ 1);
    assertCommitted(startCommit(writer, createBlindPut("fork")));
  }

  /** Makes the next function of {@code client} take the optimistic path. */
  private static void raiseRoundTripEstimate(SimulatedClient client) {
    for (int sampleCount = 0; sampleCount < 200; sampleCount++) {
      client.getSession().getContext().requester().getRoundTrip().addSample(1_200);
    }
  }

  /** Starts a function that copies {@link #KEY} to {@link #OTHER_KEY}. */
  private Call startCopy(SimulatedClient client, boolean appendsToKey, Runnable afterRead) {
    return startTransaction(
        client,
        transaction ->
            transaction.read(
                List.of(KEY),
                records -> {
                  readValues.add(records.get(KEY));
                  afterRead.run();
                  TransactionRequest.Builder request =
                      TransactionRequest.newBuilder()
                          .append(OTHER_KEY, records.get(KEY).getBytes());
                  transaction.commit((appendsToKey ? request.append(KEY, "!") : request).build());
                },
                () -> {}));
  }

  private void leaveFork() {
    partition.heal();
    copyChosenRoutes();
    dropMessages(matchSenders(forkClient).and(matchRecipients(nodeA, nodeB)));
  }

  private void assertCopyOfChosenValue() {
    runSeconds(60);
    assertThat(addClient().readSnapshot(List.of(OTHER_KEY)))
        .containsEntry(OTHER_KEY, createValue(1, "ada"));
    assertThat(readValues).containsExactly(createValue(2, "fork"), createValue(2, "ada"));
  }

  private static String findKey(Route route, boolean isInShard) {
    return IntStream.range(0, 1_000)
        .mapToObj(index -> "key/" + index)
        .filter(
            key ->
                Shards.containsPosition(route.getShard(), Keys.computePosition(Keys.encodeKey(key)))
                    == isInShard)
        .findFirst()
        .orElseThrow();
  }

  private static TransactionRequest createPuts(List<String> keys, String value) {
    TransactionRequest.Builder request = TransactionRequest.newBuilder();
    keys.forEach(key -> request.put(key, value));
    return request.build();
  }
}
