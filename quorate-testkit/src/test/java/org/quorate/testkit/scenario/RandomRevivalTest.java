package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.Outcome;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.client.revival.RevivalReport;
import org.quorate.node.state.NodeStore;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Records;
import org.quorate.protocol.wire.CommitListReply;
import org.quorate.protocol.wire.Decision;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.Register;
import org.quorate.protocol.wire.ReviveRequest;
import org.quorate.testkit.simulation.ClusterSettings;
import org.quorate.testkit.simulation.PendingResult;
import org.quorate.testkit.simulation.ShardMap;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;

/**
 * Loses a majority under load, and interrupts its revival at random times. The property {@code
 * quorate.revivalSeedCount} sets the number of runs, and {@code quorate.firstRevivalSeed} the
 * first.
 */
class RandomRevivalTest extends Scenario {
  private static final int AUDIT_KEY_COUNT = 50;
  private static final int ORPHAN_COUNT = 4;

  /** The writes and receipts that only lost owners had. No revival can keep those. */
  private final SetMultimap<TransactionId, ByteString> lostKeys = HashMultimap.create();

  /** The IDs whose decision shard was revived from owners of which none had the outcome. */
  private final Set<TransactionId> lostOutcomeIds = new HashSet<>();

  /** The keys whose version a reader has raised, or may raise, at lost owners only. */
  private final Set<String> lostReadKeys = new HashSet<>();

  /** The IDs that had no outcome when the shard of one of their records was lost. */
  private final Set<TransactionId> lostProofIds = new HashSet<>();

  /** The IDs for which some owner has accepted STAGED. Only those need a proof. */
  private final Set<ByteString> stagedIds = new HashSet<>();

  private final Set<ByteString> listedIds = new HashSet<>();
  private final Set<TransactionId> expiredCommitIds = new HashSet<>();

  /** The IDs with a COMMIT at some owner when their decision shard lost the outcome. */
  private final Set<TransactionId> lostCommitIds = new HashSet<>();

  private Random random;
  private LedgerLoad load;
  private boolean carriesWrites;

  static LongStream listSeeds() {
    long first = Long.getLong("quorate.firstRevivalSeed", 1);
    return LongStream.range(first, first + Long.getLong("quorate.revivalSeedCount", 12));
  }

  static LongStream listCarriedSeeds() {
    return listSeeds().limit(Long.getLong("quorate.revivalSeedCount", 6));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  @ValueSource(longs = {15, 16})
  void keepsEveryWriteThatSurvivesAndReusesNoVersion(long seed) {
    runRevivals(seed, /* losesBreaks= */ false);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void commitsNoBrokenAttemptBesideSurvivingRival(long seed) {
    runRevivals(seed, /* losesBreaks= */ true);
  }

  /** The orphans have the proposals of an earlier release, which carry their writes. */
  @ParameterizedTest
  @MethodSource("listCarriedSeeds")
  void commitsNoBrokenCarriedProposalBesideSurvivingRival(long seed) {
    carriesWrites = true;
    runRevivals(seed, /* losesBreaks= */ true);
  }

  private void runRevivals(long seed, boolean losesBreaks) {
    ClusterSettings settings = ClusterSettings.createDefault(seed).withoutInvariantChecks();
    startCluster(
        List.of(5, 12, 24).get((int) (seed % 3)),
        seed % 4 == 0 ? settings.withLinks(settings.links().withLoss(0.01)) : settings);
    random = cluster.createRandom();
    load = new LedgerLoad(cluster);
    List<Envelope> pages = watchMessages(Messages.matchMessage(Message::hasCommitListReply));

    List<Envelope> replies = watchMessages(Messages.matchMessage(Message::hasReviveReply));
    List<Envelope> stagedAccepts = watchMessages(StagedMessages.STAGED_ACCEPT);

    for (int count = random.nextInt(1, 3); count > 0; count--) {
      loseAndReviveMajority(losesBreaks);
    }

    Map<String, VersionedValue> records = auditKeys();
    stagedAccepts.forEach(
        sent -> stagedIds.add(sent.message().getRegisterReply().getTransactionId()));
    for (Envelope page : pages) {
      for (CommitListReply.Entry listed : page.message().getCommitListReply().getEntriesList()) {
        listedIds.add(listed.getTransactionId());
      }
    }
    for (Envelope reply : replies) {
      for (CommitListReply.Entry lost : reply.message().getReviveReply().getLostCommitsList()) {
        expiredCommitIds.add(TransactionId.fromByteArray(lost.getTransactionId().toByteArray()));
      }
    }
    load.entries.forEach(entry -> checkEntry(entry, records));
    load.snapshots.forEach(first -> load.snapshots.forEach(second -> checkVersions(first, second)));
    checkSurvivingHistory(records);
  }

  /** Checks the history of the keys that have lost no write, and of the IDs with their outcome. */
  private void checkSurvivingHistory(Map<String, VersionedValue> records) {
    Set<String> keys = new HashSet<>(lostReadKeys);
    Set<UUID> ids = new HashSet<>();
    for (LedgerLoad.Entry entry : load.entries) {
      boolean isLostCommit =
          expiredCommitIds.contains(entry.id()) || lostCommitIds.contains(entry.id());
      if (isLostCommit) {
        ids.add(entry.id().uuid());
        keys.add(entry.readOnlyKey());
      }
      for (String key : entry.keys()) {
        if ((isLostCommit || lostKeys.containsEntry(entry.id(), Keys.encodeKey(key)))
            && !LedgerLoad.getText(records, key).contains(entry.token())) {
          keys.add(key);
        }
      }
    }
    cluster.checkHistory(new HistoryProjection(keys, ids)::projectHistory);
  }

  private void loseAndReviveMajority(boolean losesBreaks) {
    List<SimulatedNode> owners = new ArrayList<>(cluster.getOwners(LedgerLoad.SHARED_KEYS.get(0)));
    Collections.shuffle(owners, random);
    int lostCount = random.nextInt(owners.size() / 2 + 1, owners.size());
    List<SimulatedNode> survivors = owners.subList(lostCount, owners.size());
    cluster.setBootstrapNodes(survivors);
    List<SimulatedClient> clients = addClients(8);
    load.setClients(clients);
    ShardMap shards = cluster.getShardMap();

    if (losesBreaks) {
      breakLocks(owners, survivors);
    } else {
      load.runTransactions(30, 100);
    }
    dropMessages(
        random.nextBoolean()
            ? Messages.matchRecipients(survivors)
            : Messages.CHANGE.and(Messages.matchRecipients(owners)));
    load.runTransactions(random.nextInt(15), 100);
    List<SimulatedNode> lostOwners = owners.subList(0, lostCount);
    load.entries.forEach(entry -> recordLostKeys(shards, lostOwners, entry));
    load.entries.forEach(entry -> recordLostRead(shards, lostOwners, entry));
    lostOwners.forEach(SimulatedNode::crash);
    clients.subList(0, 2).forEach(SimulatedClient::crash);
    clients.subList(2, 4).forEach(SimulatedClient::pause);
    removeNetworkFaults();
    load.runTransactions(15, 2_000);
    interruptRecoveries();
    PendingResult<RevivalReport> recovery = cluster.addClient().startRecovery();
    while (!recovery.isDone()) {
      load.runTransactions(1, 2_000);
    }
    assertThat(recovery.awaitResult().failures()).isEmpty();
    load.runTransactions(random.nextInt(20), 300);
    clients.subList(2, 4).forEach(SimulatedClient::resume);
    if (random.nextBoolean()) {
      lostOwners.forEach(SimulatedNode::start);
    } else {
      cluster.addNodes(lostCount);
    }
    load.runTransactions(40, 1_000);
    runSeconds(30);
    cluster.waitUntilSettled();
  }

  /** Leaves some chosen COMMITs undelivered, and hides the breaks from {@code survivors}. */
  private void breakLocks(List<SimulatedNode> owners, List<SimulatedNode> survivors) {
    Predicate<Envelope> writes =
        Messages.matchMessage(
            message ->
                message.getLockRequest().getEntriesList().stream()
                    .anyMatch(entry -> entry.getMode() == LockRequest.Mode.UPGRADE));
    if (carriesWrites) {
      CarriedProposal.replaceNextProposals(cluster, ORPHAN_COUNT);
    }
    Set<Long> orphanIds = new HashSet<>();
    Predicate<Envelope> isOrphan =
        envelope -> {
          long attemptId = envelope.message().getLockRequest().getAttemptId();
          return orphanIds.contains(attemptId)
              || (orphanIds.size() < ORPHAN_COUNT && orphanIds.add(attemptId));
        };
    dropMessages(Messages.PROBE.or(writes.and(Messages.matchRecipients(owners)).and(isOrphan)));
    dropMessages(
        Messages.matchMessage(Message::hasBreakRequest)
            .or(Messages.RANGE_REPLY)
            .or(Messages.DELTA_REPLY)
            .and(Messages.matchRecipients(survivors)));
    load.runTransactions(12, 4_000);
    load.runTransactions(30, 1_000);
  }

  private void interruptRecoveries() {
    for (int count = random.nextInt(3); count > 0; count--) {
      SimulatedClient operator = cluster.addClient();
      PendingResult<RevivalReport> recovery = operator.startRecovery();
      ReviveRequest.Step step =
          List.of(ReviveRequest.Step.FENCE, ReviveRequest.Step.CONFIRM, ReviveRequest.Step.FINISH)
              .get(random.nextInt(3));
      List<Envelope> requests =
          watchMessages(
              Messages.matchMessage(
                  message ->
                      message.hasReviveRequest() && message.getReviveRequest().getStep() == step));
      cluster.waitUntil(() -> recovery.isDone() || !requests.isEmpty(), Duration.ofMinutes(5));
      load.runTransactions(2, 1_500);
      operator.crash();
      if (random.nextBoolean() && !requests.isEmpty()) {
        findNode(requests.get(0).recipient()).restart();
      }
      load.runTransactions(15, 4_000);
    }
  }

  private void recordLostKeys(
      ShardMap shards, List<SimulatedNode> lostOwners, LedgerLoad.Entry entry) {
    List<ByteString> keys = new ArrayList<>(Lists.transform(entry.keys(), Keys::encodeKey));
    keys.add(getReceiptKey(entry.id()));
    for (ByteString key : keys) {
      List<SimulatedNode> holders =
          shards.findEntry(key).orElseThrow().activeOwners().stream()
              .filter(owner -> hasWrite(owner, key, entry.token()))
              .toList();
      if (!holders.isEmpty() && lostOwners.containsAll(holders)) {
        lostKeys.put(entry.id(), key);
      }
    }
    ByteString receiptKey = getReceiptKey(entry.id());
    List<SimulatedNode> owners = shards.findEntry(receiptKey).orElseThrow().activeOwners();
    List<SimulatedNode> survivors =
        owners.stream().filter(owner -> !lostOwners.contains(owner)).toList();
    if (survivors.stream().anyMatch(owner -> hasCommit(owner, receiptKey, Register::getChosen))) {
      return;
    }
    if (losesQuorum(shards, lostOwners, receiptKey)) {
      lostOutcomeIds.add(entry.id());
      if (owners.stream().anyMatch(owner -> hasWrite(owner, receiptKey, entry.token()))) {
        lostCommitIds.add(entry.id());
      }
    } else if (keys.stream().anyMatch(key -> losesQuorum(shards, lostOwners, key))
        || losesQuorum(shards, lostOwners, Keys.encodeKey(entry.readOnlyKey()))) {
      lostProofIds.add(entry.id());
    }
  }

  private static boolean losesQuorum(
      ShardMap shards, List<SimulatedNode> lostOwners, ByteString key) {
    List<SimulatedNode> owners = shards.findEntry(key).orElseThrow().activeOwners();
    return 2 * owners.stream().filter(lostOwners::contains).count() > owners.size();
  }

  private void recordLostRead(
      ShardMap shards, List<SimulatedNode> lostOwners, LedgerLoad.Entry entry) {
    ByteString key = Keys.encodeKey(entry.readOnlyKey());
    List<SimulatedNode> owners = shards.findEntry(key).orElseThrow().activeOwners();
    ToLongFunction<SimulatedNode> getVersion =
        owner -> NodeState.getStoredRecord(owner, key).getVersion();
    long version = owners.stream().mapToLong(getVersion).max().orElseThrow();
    List<SimulatedNode> holders =
        owners.stream().filter(owner -> getVersion.applyAsLong(owner) == version).toList();
    List<SimulatedNode> lockHolders =
        owners.stream().filter(owner -> hasLock(owner, key, entry.id())).toList();
    if (lostOwners.containsAll(holders)
        || (!lockHolders.isEmpty() && lostOwners.containsAll(lockHolders))) {
      lostReadKeys.add(entry.readOnlyKey());
    }
  }

  private static boolean hasLock(SimulatedNode node, ByteString key, TransactionId id) {
    return NodeState.listStoredRows(node, NodeStore.Table.LOCKS, key).stream()
        .anyMatch(row -> Bytes.indexOf(row.toByteArray(), id.toByteArray()) >= 0);
  }

  private static boolean hasWrite(SimulatedNode node, ByteString key, String token) {
    if (Keys.isReceiptKey(key)) {
      return hasCommit(node, key, Register::getAccepted)
          || hasCommit(node, key, Register::getChosen);
    }
    Record record = NodeState.getStoredRecord(node, key);
    Predicate<MessageLite> hasToken =
        message -> message.toByteString().toStringUtf8().contains(token);
    return hasToken.test(record)
        || NodeState.listStoredRows(node, NodeStore.Table.LOCKS, key).stream().anyMatch(hasToken);
  }

  /** Returns whether {@code node} has the receipt, or a register with COMMIT in {@code field}. */
  private static boolean hasCommit(
      SimulatedNode node, ByteString receiptKey, Function<Register, Decision> field) {
    return NodeState.getStoredRecord(node, receiptKey).getVersion() > 0
        || NodeState.listStoredRows(node, NodeStore.Table.REGISTERS, receiptKey).stream()
            .anyMatch(row -> Records.isCommit(field.apply(row.getRegisters(0))));
  }

  /** Reads every key, and asserts that each accepts a write at that version. */
  private Map<String, VersionedValue> auditKeys() {
    waitUntil(() -> cluster.countLocks() == 0);
    SimulatedClient auditor = addClient();
    Map<String, VersionedValue> records = new HashMap<>();
    for (List<String> page : Iterables.partition(load.listKeys(), AUDIT_KEY_COUNT)) {
      Map<String, VersionedValue> snapshot = new TreeMap<>();
      load.readSnapshot(auditor, page, snapshot::putAll);
      waitUntil(() -> !snapshot.isEmpty());
      TransactionRequest.Builder request = TransactionRequest.newBuilder();
      snapshot.forEach((key, record) -> request.expect(key, record.getVersion()).delete(key));
      assertCommitted(startCommit(auditor, request.build()));
      records.putAll(snapshot);
    }
    return records;
  }

  private void checkEntry(LedgerLoad.Entry entry, Map<String, VersionedValue> records) {
    Outcome outcome =
        Iterables.getLast(cluster.getClients()).startResolveOutcome(entry.id()).awaitResult();
    assertThat(outcome).isNotEqualTo(Outcome.UNKNOWN);
    String firstKey = Collections.min(entry.keys());
    if (outcome == Outcome.COMMITTED) {
      assertThat(LedgerLoad.getText(records, firstKey)).as("%s", entry).contains(entry.token());
    } else if (expiredCommitIds.contains(entry.id())) {
      assertThat(outcome).isEqualTo(Outcome.EXPIRED);
      assertThat(LedgerLoad.getText(records, firstKey)).doesNotContain(entry.token());
      // Its other writes have to apply like those of any commit.
      outcome = Outcome.COMMITTED;
    }
    ByteString receiptKey = getReceiptKey(entry.id());
    if (outcome != Outcome.ABORTED && lostKeys.containsEntry(entry.id(), receiptKey)) {
      return;
    }
    boolean hasLostProof =
        outcome == Outcome.EXPIRED
            && lostProofIds.contains(entry.id())
            && stagedIds.contains(ByteString.copyFrom(entry.id().toByteArray()))
            && listedIds.contains(ByteString.copyFrom(entry.id().toByteArray()));
    if (outcome == Outcome.EXPIRED && !hasLostProof) {
      assertThat(getCreationMillis(entry.id()))
          .isLessThan(getConfiguration(receiptKey).getRevivalMillis());
    }
    // Such an ID may have been refused, so even a reported commit expires, with none of its writes.
    boolean hasLostOutcome = outcome == Outcome.EXPIRED && lostOutcomeIds.contains(entry.id());
    if (entry.result().isDone() && !hasLostOutcome && !hasLostProof) {
      assertThat(entry.result().awaitResult())
          .isNotInstanceOf(
              outcome == Outcome.COMMITTED
                  ? TransactionResult.Refused.class
                  : TransactionResult.Committed.class);
    }
    for (String key : entry.keys()) {
      String text = LedgerLoad.getText(records, key);
      if (outcome != Outcome.COMMITTED) {
        assertThat(text).as("%s after %s", key, entry).doesNotContain(entry.token());
      } else if (text.contains(entry.token())
          || !lostKeys.containsEntry(entry.id(), Keys.encodeKey(key))) {
        assertThat(text).as("%s after %s", key, entry).containsOnlyOnce(entry.token());
      } else {
        assertThat(listedIds)
            .as("the lists after %s has lost its write of %s", entry, key)
            .contains(ByteString.copyFrom(entry.id().toByteArray()));
      }
    }
  }

  private static void checkVersions(LedgerLoad.Snapshot first, LedgerLoad.Snapshot second) {
    first
        .records()
        .forEach(
            (key, record) -> {
              VersionedValue other = second.records().getOrDefault(key, record);
              if (other.getVersion() == record.getVersion()) {
                assertThat(other).as(key).isEqualTo(record);
              } else if (first.endMicros() < second.startMicros()) {
                assertThat(other.getVersion()).as(key).isGreaterThan(record.getVersion());
              }
            });
  }
}
