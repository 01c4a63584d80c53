package org.quorate.testkit.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.NodeState.countStoredLocks;
import static org.quorate.testkit.scenario.NodeState.getPhase;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.quorate.api.Outcome;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.client.revival.RevivalReport;
import org.quorate.node.state.RecordCodec;
import org.quorate.protocol.Keys;
import org.quorate.protocol.NetworkClock;
import org.quorate.protocol.Peer;
import org.quorate.protocol.VersionFloors;
import org.quorate.protocol.transaction.CallSpec;
import org.quorate.protocol.transaction.TransactionBody;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.RegisterReply;
import org.quorate.protocol.wire.RegisterRequest;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.protocol.wire.Route;
import org.quorate.testkit.simulation.ClusterSettings;
import org.quorate.testkit.simulation.PendingResult;
import org.quorate.testkit.simulation.ShardMap;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.disk.DiskImage;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageObserver;
import org.quorate.testkit.simulation.network.MessageRule;
import org.quorate.testkit.simulation.network.SimulatedHost;
import org.quorate.testkit.simulation.network.SimulatedNetwork;

/**
 * The cluster of one scenario and the steps that scenarios share. A scenario forces its
 * interleaving with message rules, so that it does not depend on the seed, and ends with {@link
 * #verifyRecords}.
 */
abstract class Scenario {
  /** The bound of promise 4. It also limits each wait for a situation to arise. */
  static final Duration SETTLE_BOUND = Duration.ofSeconds(30);

  static final Duration RETENTION = Duration.ofSeconds(40);
  static final String KEY = "stock/drill";

  /** An imported version above every floor that the simulated date gives. */
  static final long HIGH_VERSION = 1L << 50;

  /** A key with this many pending guarded updates is busy. */
  static final int BUSY_LOCK_COUNT = 16;

  /** Another seed shows whether a scenario depends on chance. */
  private static final long SEED = Long.getLong("quorate.scenarioSeed", 1);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

  /** One call of a client. */
  record Call(SimulatedClient client, TransactionId id, PendingResult<TransactionResult> result) {
    TransactionResult awaitResult() {
      return result.awaitResult();
    }
  }

  SimulatedCluster cluster;

  /** The first three owners of {@link #KEY}, oldest first. */
  SimulatedNode nodeA;

  SimulatedNode nodeB;
  SimulatedNode nodeC;

  private final List<MessageRule> rules = new ArrayList<>();

  static ClusterSettings createSettings() {
    return ClusterSettings.createDefault(SEED);
  }

  static ClusterSettings createExpiringSettings() {
    return createSettings()
        .withGenesis(genesis -> genesis.setRetentionMillis(RETENTION.toMillis()));
  }

  /** Starts a settled cluster in which {@link #KEY} holds "10" at version 1 on every owner. */
  final void startCluster(int nodeCount) {
    startCluster(nodeCount, createSettings());
  }

  final void startCluster(int nodeCount, ClusterSettings settings) {
    cluster = SimulatedCluster.startNodes(nodeCount, settings);
    cluster.setStagedCommitPermitted(permitsStagedCommit());
    writeRecords(Map.of(KEY, "10"));
    waitUntil(cluster::isSettled);
    List<SimulatedNode> owners = cluster.getOwners(KEY);
    nodeA = owners.get(0);
    nodeB = owners.get(1);
    nodeC = owners.get(2);
  }

  /** A class that tests the rules of conditional proposals returns false. */
  boolean permitsStagedCommit() {
    return true;
  }

  /** Commits {@code values} and waits until their owners have applied them durably. */
  final void writeRecords(Map<String, String> values) {
    cluster.writeRecords(values);
    runSeconds(5);
  }

  /** Gives the owners {@code count} committed outcomes that are a day old, and returns one ID. */
  final TransactionId installOldOutcomes(int count) {
    long millis =
        getCreationMillis(addClient().createTransactionId()) - Duration.ofDays(1).toMillis();
    Random random = new Random(1);
    List<TransactionId> ids =
        Stream.generate(() -> TransactionId.create(millis, random)).limit(count).toList();
    installRecords(
        ids.stream()
            .map(
                id ->
                    Record.newBuilder()
                        .setKey(getReceiptKey(id))
                        .setVersion(1)
                        .setTimestamp(millis * 1_000)
                        .setWriter(random.nextLong())
                        .setValue(ByteString.EMPTY)
                        .build())
            .toList());
    return ids.get(count - 1);
  }

  /** Writes {@code records} straight into the stores of their owners. */
  final void installRecords(List<Record> records) {
    ShardMap shards = cluster.getShardMap();
    for (Record record : records) {
      for (SimulatedNode owner : shards.findEntry(record.getKey()).orElseThrow().activeOwners()) {
        owner
            .getStorage()
            .installEntry(
                RecordCodec.createStorageKey(record.getKey()), RecordCodec.encodeValue(record));
      }
    }
    cluster.getRunningNodes().forEach(SimulatedNode::reloadDigests);
  }

  /** Returns a request that needs no read round, so that its key is a voted key. */
  static TransactionRequest createCheckedPut(String value) {
    return TransactionRequest.newBuilder().expect(KEY, 1).put(KEY, value).build();
  }

  /** Like {@link #createCheckedPut}, after a revival has raised version 1. */
  final TransactionRequest createRevivedPut(String value) {
    return TransactionRequest.newBuilder().expect(KEY, getFloor() + 1).put(KEY, value).build();
  }

  /** Returns a request that starts with a read round, which read-locks its key. */
  static TransactionRequest createBlindPut(String value) {
    return TransactionRequest.newBuilder().put(KEY, value).build();
  }

  /** Returns a function that reads {@code key}, and then commits {@code request}. */
  static TransactionBody createReadAndCommit(String key, TransactionRequest request) {
    return transaction ->
        transaction.read(List.of(key), records -> transaction.commit(request), () -> {});
  }

  static TransactionRequest createDecrement() {
    return TransactionRequest.newBuilder().add(KEY, -1, 0, Long.MAX_VALUE).build();
  }

  static VersionedValue createValue(long version, String value) {
    return new VersionedValue(version, value.getBytes(UTF_8));
  }

  static long parseNumber(VersionedValue record) {
    return Long.parseLong(requireNonNull(record.getString()));
  }

  /** Returns a client that has the network time and all routes. */
  final SimulatedClient addClient() {
    SimulatedClient client = cluster.addClient();
    client.createTransactionId();
    boolean[] hasRoutes = {false};
    client.execute(
        () -> client.getSession().fetchAllRoutes(20_000, fetched -> hasRoutes[0] = fetched));
    cluster.waitUntil(() -> hasRoutes[0], SETTLE_BOUND);
    return client;
  }

  /** Returns a client that knows only {@code node}. */
  final SimulatedClient addClientOf(SimulatedNode node) {
    cluster.setBootstrapNodes(List.of(node));
    SimulatedClient client = cluster.addClient();
    cluster.setBootstrapNodes(cluster.getNodes());
    return client;
  }

  /** Returns the distance of the client's network time from the true time, if it has one. */
  final Optional<Long> readTimeError(SimulatedClient client) {
    List<Boolean> results = new ArrayList<>();
    client.execute(() -> client.getSession().synchronizeClock(8_000, results::add));
    waitUntil(() -> !results.isEmpty());
    long networkMillis = client.getSession().getContext().clock().getMillis();
    return results.get(0)
        ? Optional.of(Math.abs(networkMillis - client.getHost().getWallClockMillis()))
        : Optional.empty();
  }

  final List<SimulatedClient> addClients(int clientCount) {
    return Stream.generate(this::addClient).limit(clientCount).toList();
  }

  final SimulatedNode findNode(SimulatedHost host) {
    return Iterables.find(cluster.getNodes(), node -> node.getHost().equals(host));
  }

  final Call startCommit(TransactionRequest request) {
    return startCommit(addClient(), request);
  }

  static Call startCommit(SimulatedClient client, TransactionRequest request) {
    return startCommit(client, client.createTransactionId(), request);
  }

  static Call startCommit(SimulatedClient client, TransactionId id, TransactionRequest request) {
    return new Call(client, id, client.startCommit(id, request));
  }

  static Call startTransaction(SimulatedClient client, TransactionBody body) {
    return startTransaction(client, client.createTransactionId(), body);
  }

  static Call startTransaction(SimulatedClient client, TransactionId id, TransactionBody body) {
    return new Call(client, id, client.startTransaction(id, body));
  }

  static Call startTransaction(SimulatedClient client, TransactionId id, CallSpec spec) {
    return new Call(client, id, client.startTransaction(id, spec));
  }

  final MessageRule dropMessages(Predicate<Envelope> predicate) {
    rules.add(cluster.dropMessages(predicate));
    return Iterables.getLast(rules);
  }

  final MessageRule holdMessages(Predicate<Envelope> predicate) {
    rules.add(cluster.holdMessages(predicate));
    return Iterables.getLast(rules);
  }

  /** Ends all message rules and partitions. Held messages stay held. */
  final void removeNetworkFaults() {
    rules.forEach(MessageRule::remove);
    cluster.getNetwork().healPartitions();
  }

  /** Returns a list that receives the matching messages sent from now on, delivered or not. */
  final List<Envelope> watchMessages(Predicate<Envelope> predicate) {
    List<Envelope> matches = new ArrayList<>();
    SimulatedNetwork network = cluster.getNetwork();
    network.addObserver(
        new MessageObserver() {
          @Override
          public void observeSend(SimulatedHost sender, Peer recipient, Message message) {
            SimulatedHost host = network.findHost(recipient.address());
            if (host != null && predicate.test(new Envelope(sender, host, message))) {
              matches.add(new Envelope(sender, host, message));
            }
          }
        });
    return matches;
  }

  /** Runs until the event in which a matching message is sent, and returns that message. */
  final Envelope awaitMessage(Predicate<Envelope> predicate) {
    List<Envelope> matches = watchMessages(predicate);
    cluster.waitUntil(() -> !matches.isEmpty(), SETTLE_BOUND);
    return matches.get(0);
  }

  final void awaitMatches(MessageRule rule, int matchCount) {
    cluster.waitUntil(() -> rule.getMatchCount() >= matchCount, SETTLE_BOUND);
  }

  final void awaitLocks(String key, int lockCount, SimulatedNode... nodes) {
    waitUntil(() -> Stream.of(nodes).allMatch(node -> countStoredLocks(node, key) == lockCount));
  }

  final void awaitPhase(long epoch, RolePhase phase, SimulatedNode... nodes) {
    waitUntil(() -> Stream.of(nodes).allMatch(node -> getPhase(node, epoch) == phase));
  }

  final void waitUntil(BooleanSupplier condition) {
    assertThat(cluster.pollUntil(condition, POLL_INTERVAL, SETTLE_BOUND))
        .as(() -> "the awaited condition, in " + cluster.getShardMap())
        .isTrue();
  }

  /** Raises the timestamp of the next attempt of {@code client} by {@code offsetMillis}. */
  final void advanceNetworkTime(SimulatedClient client, long offsetMillis) {
    NetworkClock clock = client.getSession().getContext().clock();
    long wrongMillis = clock.getMillis() + offsetMillis;
    cluster.getNodes().forEach(node -> clock.addSample(node.getHost().getPeer(), wrongMillis, 0));
  }

  /** Sends {@code request} for attempt 1 of {@code id} to {@code owner}, and returns its reply. */
  final RegisterReply callRegister(
      SimulatedClient client,
      SimulatedNode owner,
      TransactionId id,
      RegisterRequest.Builder request) {
    request
        .setTransactionId(ByteString.copyFrom(id.toByteArray()))
        .setAttemptId(1)
        .setEpoch(getConfiguration(getReceiptKey(id)).getRoute().getEpoch());
    List<Envelope> replies =
        watchMessages(
            Messages.REGISTER_REPLY.and(Messages.matchSenders(owner)).and(matchRecipients(client)));
    client
        .getSession()
        .getRequester()
        .call(
            owner.getHost().getPeer(),
            Message.newBuilder().setRegisterRequest(request),
            1_000,
            reply -> {});
    waitUntil(() -> !replies.isEmpty());
    cluster.runFor(Duration.ofMillis(100));
    return replies.get(0).message().getRegisterReply();
  }

  final void runSeconds(long seconds) {
    cluster.runFor(Duration.ofSeconds(seconds));
  }

  /** Returns the newest active configuration of the shard that holds {@code key}. */
  final Configuration getConfiguration(ByteString key) {
    waitUntil(() -> cluster.getShardMap().findEntry(key).isPresent());
    return cluster.getShardMap().findEntry(key).orElseThrow().configuration();
  }

  /** Returns the version floor of the shard of {@link #KEY}, which must have been revived. */
  final long getFloor() {
    assertThat(getRoute().getVersionFloor()).isGreaterThan(VersionFloors.MIN_GAP);
    return getRoute().getVersionFloor();
  }

  final Route getRoute() {
    return getConfiguration(ByteString.copyFromUtf8(KEY)).getRoute();
  }

  static ByteString getReceiptKey(TransactionId id) {
    return Keys.getReceiptKey(ByteString.copyFrom(id.toByteArray()));
  }

  /** Restarts {@code node} and waits until a handoff has made it an active owner again. */
  final void restartThroughHandoff(SimulatedNode node) {
    long epoch = getRoute().getEpoch();
    node.restart();
    waitUntil(() -> getRoute().getEpoch() > epoch && cluster.getShardMap().isFullyReplicated(3));
  }

  /** Replaces the nodes one at a time, so that the owner count stays the same. */
  final void replaceAllNodes() {
    List<SimulatedNode> oldNodes = cluster.getRunningNodes();
    for (SimulatedNode node : oldNodes) {
      cluster.addNode();
      node.drain(/* leaving= */ false);
      cluster.waitUntil(() -> !node.isRunning(), Duration.ofMinutes(2));
      cluster.waitUntilSettled();
    }
    assertThat(cluster.getOwners(KEY))
        .hasSameSizeAs(oldNodes)
        .doesNotContainAnyElementsOf(oldNodes);
  }

  /** Returns whether the decision record of {@code id} is below the second watermark. */
  final boolean isDeleted(TransactionId id) {
    return getConfiguration(getReceiptKey(id)).getDeleteWatermarkMillis() > getCreationMillis(id);
  }

  static long getCreationMillis(TransactionId id) {
    return Keys.getCreationMillis(ByteString.copyFrom(id.toByteArray()));
  }

  final void awaitDeletion(TransactionId id) {
    assertThat(
            cluster.pollUntil(
                () -> isDeleted(id), Duration.ofMillis(500), RETENTION.multipliedBy(4)))
        .as("the second watermark passes %s", id)
        .isTrue();
  }

  static void assertCommitted(Call call) {
    assertThat(call.awaitResult()).isInstanceOf(TransactionResult.Committed.class);
  }

  static void assertUnknown(Call call) {
    assertThat(call.awaitResult()).isInstanceOf(TransactionResult.Unknown.class);
  }

  static boolean isRefused(Call call, RefusalReason reason) {
    return call.awaitResult() instanceof TransactionResult.Refused refused
        && refused.reason() == reason;
  }

  static void assertRefused(Call call, RefusalReason reason) {
    assertThat(call.awaitResult())
        .isInstanceOfSatisfying(
            TransactionResult.Refused.class,
            refused -> assertThat(refused.reason()).as(refused.detail()).isEqualTo(reason));
  }

  /** Asserts that {@code commitCount} calls commit and the rest are refused for {@code reason}. */
  static void assertCommitsAndRefusals(List<Call> calls, int commitCount, RefusalReason reason) {
    assertThat(countCommits(calls)).isEqualTo(commitCount);
    calls.stream()
        .filter(call -> !(call.awaitResult() instanceof TransactionResult.Committed))
        .forEach(call -> assertRefused(call, reason));
  }

  static long countCommits(Collection<Call> calls) {
    return calls.stream()
        .filter(call -> call.awaitResult() instanceof TransactionResult.Committed)
        .count();
  }

  static void assertUnreadable(SimulatedClient client) {
    assertThat(client.startSnapshot(List.of(KEY)).awaitResult()).isEmpty();
  }

  /**
   * Like {@link #restoreMajority}, but adopts the accepts of A, as if {@code backup} had them too.
   */
  final void replaceMajorityWithBackup(DiskImage backup) {
    NodeState.stopWithQuorumOfAcceptors(nodeA);
    restoreMajority(backup);
    nodeA.start();
  }

  /**
   * Ends the network faults, crashes C, and restarts B from the restored {@code backup}. A revival
   * then merges a majority of three owners, and adopts what both have accepted.
   */
  final void restoreMajority(DiskImage backup) {
    nodeC.crash();
    nodeB.restoreFiles(backup);
    removeNetworkFaults();
    // A copy from A to B would invalidate a fence, and the revival would have to be repeated.
    dropMessages(
        Messages.matchMessage(Message::hasStageRequest)
            .and(envelope -> !envelope.sender().equals(envelope.recipient())));
    nodeB.start();
    cluster.setBootstrapNodes(List.of(nodeA));
  }

  /** Revives and opens every shard that has no quorum. */
  final RevivalReport recoverShards() {
    return recoverShards(Duration.ZERO);
  }

  final RevivalReport recoverShards(Duration operatorClockOffset) {
    SimulatedClient operator = cluster.addClient();
    operator.setClockOffset(operatorClockOffset);
    RevivalReport report = operator.startRecovery().awaitResult();
    assertThat(report.failures()).isEmpty();
    assertThat(report.openedShards()).isNotEmpty();
    return report;
  }

  final Outcome resolveOutcome(TransactionId id) {
    return cluster.addClient().startResolveOutcome(id).awaitResult();
  }

  /** Ends a scenario on {@link #KEY} alone. */
  final void verifyRecord(long version, String value) {
    verifyRecords(Map.of(KEY, createValue(version, value)));
  }

  /** Ends a scenario whose final records are known. */
  final void verifyRecords(Map<String, VersionedValue> expected) {
    assertThat(auditRecords(expected.keySet())).isEqualTo(expected);
  }

  /** Ends the network faults, waits for all locks to end, reads the keys and checks the history. */
  final Map<String, VersionedValue> auditRecords(Collection<String> keys) {
    removeNetworkFaults();
    waitUntil(() -> cluster.countLocks() == 0);
    long startMicros = cluster.getRecorder().getMicros();
    Map<String, VersionedValue> records = cluster.addClient().readSnapshot(new TreeSet<>(keys));
    cluster.getRecorder().recordAudit(startMicros, records);
    cluster.checkHistory();
    return records;
  }
}
