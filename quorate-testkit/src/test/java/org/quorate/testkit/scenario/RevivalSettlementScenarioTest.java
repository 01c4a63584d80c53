package org.quorate.testkit.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.CHANGE;
import static org.quorate.testkit.scenario.Messages.matchMessage;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;
import static org.quorate.testkit.scenario.NodeState.getStoredRecord;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.Outcome;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.VersionedValue;
import org.quorate.client.revival.InDoubtList;
import org.quorate.client.revival.RevivalPlan;
import org.quorate.client.revival.RevivalReport;
import org.quorate.client.revival.RevivalSettlement;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Shards;
import org.quorate.protocol.transaction.TransactionBody;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.ReviveReply;
import org.quorate.protocol.wire.Route;
import org.quorate.testkit.simulation.PendingResult;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageRule;
import org.quorate.testkit.simulation.network.Partition;

/** A revived shard opens only once the transactions in flight have settled. */
class RevivalSettlementScenarioTest extends ShardedScenario {

  @Test
  void waitsForAttemptWhoseProposalIsInTransit() {
    startShardedCluster(createSettings());
    SimulatedClient client = addClient();
    MessageRule recovery = dropMessages(Messages.RECOVERY);
    MessageRule secondRound =
        holdMessages(matchSenders(client).and(CHANGE.or(Messages.REGISTER_REQUEST)));
    Call call = startReadLockedTransfer(client, KEY);
    awaitMatches(secondRound, 1);
    client.pause();
    loseKeyMajority();

    PendingResult<RevivalReport> revival = cluster.addClient().startRecovery();
    List<Envelope> requests = watchMessages(matchMessage(Message::hasReceiptLockRequest));
    cluster.waitUntil(() -> !requests.isEmpty(), Duration.ofMinutes(2));
    runSeconds(20);
    assertThat(revival.isDone()).isFalse();
    recovery.remove();
    assertThat(revival.awaitResult().failures()).isEmpty();
    decisionOwners.forEach(SimulatedNode::restart);
    cluster.waitUntilSettled();
    secondRound.release();
    runSeconds(5);

    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.ABORTED);
    assertThat(cluster.readRecords(List.of(KEY, otherKey)))
        .isEqualTo(Map.of(KEY, "10", otherKey, "10"));
  }

  /** The sources of the revival keep their own copies of the lock, and become owners again. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writeLockAppliesAfterVersionsHaveRisen(boolean hasRow) {
    startShardedCluster(createSettings());
    String key = hasRow ? KEY : findUnwrittenKey();
    MessageRule outcomes =
        dropMessages(Messages.OUTCOME.and(matchRecipients(listNodesExcept(decisionOwners))));
    SimulatedClient client = addClient();
    Call call = startReadLockedTransfer(client, key);
    assertCommitted(call);
    awaitLocks(key, 1, keyOwners.toArray(SimulatedNode[]::new));
    loseKeyMajority();

    InDoubtList inDoubt = requireNonNull(recoverShards().inDoubt());
    runSeconds(60);

    assertThat(inDoubt.transactions())
        .filteredOn(listed -> listed.ids().contains(call.id()))
        .containsExactly(
            new InDoubtList.Transaction(
                true, Set.of(call.id()), Set.of(Keys.encodeKey(key), Keys.encodeKey(otherKey))));
    assertThat(cluster.getOwners(key)).containsAll(keyOwners.subList(4, 7));
    outcomes.remove();
    long version = getFloor() + (hasRow ? 2 : 1);
    awaitLocks(key, 0, cluster.getOwners(key).toArray(SimulatedNode[]::new));
    assertThat(cluster.getOwners(key))
        .extracting(owner -> getStoredRecord(owner, key).getVersion())
        .containsOnly(version);
    verifyRecords(Map.of(key, createValue(version, "7"), otherKey, createValue(2, "13")));
  }

  @Test
  void listsCommitThatOnlyLostOwnersHad() {
    startShardedCluster(createSettings().withoutInvariantChecks());
    Partition partition = cluster.isolatePeers(keyOwners.subList(4, 7));
    Call call = startTransfer(addClient());
    assertCommitted(call);
    runSeconds(1);
    keyOwners.subList(0, 4).forEach(SimulatedNode::crash);
    partition.heal();
    runSeconds(15);

    InDoubtList inDoubt = requireNonNull(recoverShards().inDoubt());

    assertThat(inDoubt.transactions())
        .contains(
            new InDoubtList.Transaction(true, Set.of(call.id()), Set.of(Keys.encodeKey(otherKey))));
  }

  @Test
  void reportsOmissionOfCommitWhoseReceiptIsLostAndWhoseKeyHasChangedAgain() {
    startShardedCluster(createSettings().withoutInvariantChecks());
    Partition partition = cluster.isolatePeers(keyOwners.subList(4, 7));
    SimulatedClient client = addClient();
    TransactionRequest.Builder request = TransactionRequest.newBuilder().put(otherKey, "13");
    TransactionRequest laterRequest = request.build();
    assertCommitted(
        startCommit(client, createIdInShardOf(client, KEY), request.put(KEY, "7").build()));
    Call later = startCommit(client, createRemoteId(client), laterRequest);
    assertCommitted(later);
    runSeconds(1);
    keyOwners.subList(0, 4).forEach(SimulatedNode::crash);
    partition.heal();
    runSeconds(15);

    InDoubtList inDoubt = requireNonNull(recoverShards().inDoubt());

    assertThat(cluster.readRecords(List.of(KEY, otherKey)))
        .isEqualTo(Map.of(KEY, "10", otherKey, "13"));
    assertThat(inDoubt.omissions()).singleElement().asString().contains("changed again");
    assertThat(inDoubt.transactions())
        .contains(
            new InDoubtList.Transaction(
                true, Set.of(later.id()), Set.of(Keys.encodeKey(otherKey))));
  }

  @Test
  void listsCommitsWithOneTimestampSeparately() {
    startCluster(3);
    SimulatedClient client = addClient();
    List<TransactionId> ids = List.of(client.createTransactionId(), client.createTransactionId());
    List<ByteString> keys = Stream.of("first", "second", "added").map(Keys::encodeKey).toList();
    Record.Builder record =
        Record.newBuilder()
            .setVersion(1)
            .setValue(ByteString.EMPTY)
            .setTimestamp(getCreationMillis(ids.get(0)) * 1_000);
    installRecords(
        List.of(
            record.setKey(keys.get(2)).build(),
            record.setWriter(1).setKey(keys.get(0)).build(),
            record.setKey(getReceiptKey(ids.get(0))).build(),
            record.setWriter(2).setKey(keys.get(1)).build(),
            record.setKey(getReceiptKey(ids.get(1))).build()));
    nodeB.crash();
    nodeC.crash();
    runSeconds(15);

    assertThat(requireNonNull(recoverShards().inDoubt()).transactions())
        .contains(
            new InDoubtList.Transaction(true, Set.of(ids.get(0)), Set.of(keys.get(0))),
            new InDoubtList.Transaction(true, Set.of(ids.get(1)), Set.of(keys.get(1))),
            new InDoubtList.Transaction(true, Set.copyOf(ids), Set.of(keys.get(2))));
  }

  @Test
  void fullListKeepsCommitsNearestToLoss() {
    startCluster(3, createSettings().withoutInvariantChecks());
    Record latest = getStoredRecord(nodeA, KEY);
    nodeB.crash();
    nodeC.crash();
    installRecords(
        IntStream.rangeClosed(1, 200_000)
            .mapToObj(
                index ->
                    latest.toBuilder()
                        .setKey(Keys.encodeKey("item/" + index))
                        .setTimestamp(latest.getTimestamp() - index)
                        .build())
            .toList());
    runSeconds(15);

    InDoubtList inDoubt = requireNonNull(recoverShards().inDoubt());

    assertThat(inDoubt.omissions())
        .filteredOn(omission -> !omission.startsWith("any commit whose outcome is lost"))
        .containsExactly("the earliest commits, because its limit is 200000");
    assertThat(Iterables.getLast(inDoubt.transactions()).keys()).containsOnly(Keys.encodeKey(KEY));
  }

  @Test
  void mergesOtherShardsWhileOneWaits() {
    startCluster(24);
    List<Long> shards = Lists.transform(cluster.getShardMap().listRoutes(), Route::getShard);
    moveNetwork();
    Predicate<Envelope> concernsFirstShard =
        matchMessage(
            message ->
                message.getReviveRequest().getConfiguration().getRoute().getShard()
                    == Collections.min(shards, Comparator.comparingLong(Shards::getStart)));
    MessageRule requests = holdMessages(concernsFirstShard);
    PendingResult<RevivalReport> revival = cluster.addClient().startRecovery();

    waitUntil(() -> cluster.sumCounters().getOrDefault("shards_revived", 0L) == shards.size() - 1);
    requests.release();

    assertThat(revival.awaitResult().openedShards()).hasSameElementsAs(shards);
  }

  @Test
  void staysClosedBesideShardWithoutQuorumAndKeepsItsLocks() {
    startShardedCluster(createSettings());
    MessageRule outcomes = dropMessages(Messages.OUTCOME.and(matchRecipients(keyOwners)));
    assertCommitted(startReadLockedTransfer(addClient(), KEY));
    runSeconds(1);
    decisionOwners.forEach(SimulatedNode::pause);
    loseKeyMajority();
    outcomes.remove();
    SimulatedClient operator = cluster.addClient();
    RevivalPlan plan =
        Iterables.find(
            RevivalPlan.createPlans(operator.getNetworkStatus()),
            candidate -> isInShard(Keys.encodeKey(KEY), candidate.getShard()));
    assertThat(operator.startRevival(plan).awaitResult()).isEqualTo(ReviveReply.Result.DONE);
    assertThat(operator.startSettlement(RevivalSettlement.Options.DEFAULT).awaitResult().failures())
        .singleElement()
        .asString()
        .contains("stays closed", "has no quorum");
    assertUnreadable(operator);

    decisionOwners.forEach(SimulatedNode::resume);
    runSeconds(60);

    RevivalReport report =
        operator.startSettlement(RevivalSettlement.Options.DEFAULT).awaitResult();

    assertThat(report.openedShards()).containsExactly(plan.getShard());
    assertThat(operator.readSnapshot(List.of(findUnwrittenKey())).values())
        .containsExactly(new VersionedValue(getFloor(), null));
    assertThat(cluster.readRecords(List.of(KEY, otherKey)))
        .isEqualTo(Map.of(KEY, "7", otherKey, "13"));
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 15, 40})
  void keepsTransfersWholeAcrossMoveOfNetwork(int intervalMillis) {
    startCluster(24);
    List<String> keys = IntStream.range(0, 12).mapToObj(index -> "account/" + index).toList();
    writeRecords(Maps.toMap(keys, key -> "100"));
    Random random = new Random(intervalMillis);
    Map<TransactionId, List<String>> accountsById = new LinkedHashMap<>();
    for (SimulatedClient client : addClients(20)) {
      int index = random.nextInt(keys.size());
      List<String> accounts =
          List.of(
              keys.get(index),
              keys.get((index + 1 + random.nextInt(keys.size() - 1)) % keys.size()));
      accountsById.put(
          startTransaction(client, createTransfer(accounts, random.nextBoolean())).id(), accounts);
      cluster.runFor(Duration.ofMillis(intervalMillis));
    }
    assertThat(cluster.countLocks()).isPositive();
    moveNetwork();

    recoverShards();

    Map<String, Long> expected = new HashMap<>(Maps.toMap(keys, key -> 100L));
    accountsById.forEach(
        (id, accounts) -> {
          if (resolveOutcome(id) == Outcome.COMMITTED) {
            expected.merge(accounts.get(0), -1L, Long::sum);
            expected.merge(accounts.get(1), 1L, Long::sum);
          }
        });
    assertThat(Maps.transformValues(auditRecords(keys), Scenario::parseNumber)).isEqualTo(expected);
  }

  private static TransactionBody createTransfer(List<String> accounts, boolean isGuarded) {
    TransactionRequest request =
        TransactionRequest.newBuilder()
            .add(accounts.get(0), -1, 0, 1_000)
            .add(accounts.get(1), 1, 0, 1_000)
            .build();
    return isGuarded
        ? transaction -> transaction.commit(request)
        : transaction ->
            transaction.read(accounts, records -> transaction.commit(request), () -> {});
  }

  private Call startReadLockedTransfer(SimulatedClient client, String key) {
    return startCommit(
        client,
        createRemoteId(client),
        TransactionRequest.newBuilder().put(key, "7").put(otherKey, "13").build());
  }

  private void moveNetwork() {
    cluster.getClients().forEach(SimulatedClient::crash);
    cluster.getNodes().forEach(node -> node.restoreFiles(node.captureDisk()));
    cluster.getNodes().forEach(SimulatedNode::start);
    runSeconds(30);
  }

  private void loseKeyMajority() {
    keyOwners.subList(0, 4).forEach(SimulatedNode::crash);
    runSeconds(15);
  }

  private List<SimulatedNode> listNodesExcept(List<SimulatedNode> excluded) {
    return cluster.getNodes().stream().filter(node -> !excluded.contains(node)).toList();
  }

  private String findUnwrittenKey() {
    long shard = getRoute().getShard();
    return Stream.iterate(0, index -> index + 1)
        .map(index -> "new/" + index)
        .filter(key -> isInShard(Keys.encodeKey(key), shard))
        .findFirst()
        .orElseThrow();
  }
}
