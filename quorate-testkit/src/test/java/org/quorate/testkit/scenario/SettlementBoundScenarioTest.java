package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.CHANGE;
import static org.quorate.testkit.scenario.Messages.VOTES;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.protocol.transaction.TransactionBody;
import org.quorate.protocol.transaction.TransactionContext;
import org.quorate.testkit.simulation.ClusterSettings;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.LinkModel;

/** The IDs and records of a vanished client, beside a backlog or another shard's outage. */
@Tag("slow")
class SettlementBoundScenarioTest extends ShardedScenario {
  private static final int ORPHAN_COUNT = 20;
  private static final int LOAD_COUNT = 5_000;
  private static final int MAX_LOAD_COUNT = 7_000;
  private static final int RATE_SEED_COUNT = 3;

  /** The last 3 s of the load, beside which the vanishing client starts more transactions. */
  private static final int LATE_ORPHAN_LOAD_COUNT = 600;

  /** Keeps 3 nodes from serving 200 declines a second with their aborts. */
  private static final double CPU_SLOWDOWN = 30;

  /** The IDs of the load whose function has read its key. */
  private final List<TransactionId> loadIds = new ArrayList<>();

  /** The commits of the transaction functions that have read their key and wait. */
  private final List<Runnable> pendingCommits = new ArrayList<>();

  /** Whether the clients of the load leave every abort to the nodes. */
  private boolean dropsClientAborts;

  private ClusterSettings settings = createSettings();

  /**
   * The sum of the sizes of {@link #loadIds} after the first {@link #LOAD_COUNT} calls of each
   * load.
   */
  private int admittedCount;

  @Test
  void settlesOrphansAfterManyDeclines() {
    dropsClientAborts = true;

    assertThat(countLateOrphansAfterLoad((call, key) -> call.cancel())).isZero();
  }

  @Test
  void settlesOrphansBesideDeclinedIdsWhoseAbortsExceedCpuCapacity() {
    dropsClientAborts = true;

    List<TransactionId> orphans = leaveOrphansAfterLoad(CPU_SLOWDOWN, (call, key) -> call.cancel());

    assertThat(loadIds).hasSizeGreaterThan(LOAD_COUNT / 10);
    assertThat(countLateIds(orphans)).isZero();
  }

  /** Admission closes for seconds at a time, so its rate is a mean of several seeds. */
  @Test
  void admitsNoMoreDeclinesThanItCanSettle() {
    for (int index = 0; index < RATE_SEED_COUNT; index++) {
      settings = ClusterSettings.createDefault(createSettings().seed() + index);
      loadIds.clear();
      pendingCommits.clear();

      List<TransactionId> orphans =
          leaveOrphansAfterLoad(CPU_SLOWDOWN, (call, key) -> call.cancel());

      assertThat(loadIds).hasSizeGreaterThan(LOAD_COUNT / 5);
      assertThat(orphans).hasSizeGreaterThan(ORPHAN_COUNT);
      assertThat(countLateIds(Iterables.concat(orphans, loadIds))).isZero();
    }

    assertThat(admittedCount / RATE_SEED_COUNT).isGreaterThan(LOAD_COUNT / 5);
  }

  @Test
  void settlesOrphansAfterManyCommits() {
    assertThat(countLateOrphansAfterLoad((call, key) -> call.commit(createPut(key)))).isZero();
  }

  @Test
  void recoversOrphansOfHealthyShardWhileCommitsWaitForLostShard() {
    assertThat(countLateOrphansBesideLostShard(600)).isZero();
  }

  @Test
  void recoversOrphansOfHealthyShardWhileNoCommitWaitsForLostShard() {
    assertThat(countLateOrphansBesideLostShard(0)).isZero();
  }

  @Test
  void servesRecordOfOrphanWhoseDecisionShardHadLostItsMajority() {
    assertThat(isReadableAfterOrphan(4)).as("%s is readable", KEY).isTrue();
  }

  @Test
  void servesRecordOfOrphanWhoseDecisionShardHadLostOneOwner() {
    assertThat(isReadableAfterOrphan(1)).as("%s is readable", KEY).isTrue();
  }

  /** The IDs of the load count too, because a client can vanish before it reports its result. */
  private long countLateOrphansAfterLoad(BiConsumer<TransactionContext, String> finish) {
    List<TransactionId> orphans = leaveOrphansAfterLoad(/* cpuSlowdown= */ 0, finish);
    // The last reads of the load may end after those of the orphans.
    long lateCount = countLateIds(Iterables.concat(orphans, loadIds));
    assertThat(loadIds).hasSize(LOAD_COUNT);
    return lateCount;
  }

  /** Runs 200 transactions a second that read a key and then call {@code finish}, for 25 s. */
  private List<TransactionId> leaveOrphansAfterLoad(
      double cpuSlowdown, BiConsumer<TransactionContext, String> finish) {
    startCluster(
        3,
        settings.withLinks(
            LinkModel.createUniform(Duration.ofMillis(250), Duration.ofMillis(300))));
    Iterator<SimulatedClient> clients = Iterators.cycle(addClients(4));
    SimulatedClient vanishing = addClient();
    long shard = getRoute().getShard();
    List<String> orphanKeys = listKeys(KEY, "orphan/", ORPHAN_COUNT);
    List<TransactionId> orphans = new ArrayList<>();
    // Overloaded owners may refuse new calls, so the orphans then need their locks before the load.
    boolean locksOrphansFirst = cpuSlowdown > 0;
    if (locksOrphansFirst) {
      vanishing.setTimeout(Duration.ofSeconds(60));
      orphans.addAll(startReads(vanishing, shard, orphanKeys));
    }
    cluster.setCpuSlowdowns(List.of(cpuSlowdown));
    if (dropsClientAborts) {
      Predicate<Envelope> isAbort =
          Messages.matchMessage(
              message ->
                  message.getLockRequest().getAbortsTransaction() || message.hasRegisterRequest());
      dropMessages(isAbort.and(Messages.FROM_NODE.negate()));
    }
    // Admission closes for seconds at a time, so the load may have to last up to 10 s longer.
    BooleanSupplier needsAdmissions =
        () ->
            locksOrphansFirst
                && !dropsClientAborts
                && (loadIds.size() <= LOAD_COUNT / 5 || orphans.size() == ORPHAN_COUNT);
    for (int index = 0;
        index < LOAD_COUNT || (index < MAX_LOAD_COUNT && needsAdmissions.getAsBoolean());
        index++) {
      String key = "load/" + index;
      SimulatedClient client = clients.next();
      TransactionId id = createIdInShard(client, shard);
      TransactionBody body =
          call ->
              call.read(
                  List.of(key),
                  records -> {
                    loadIds.add(id);
                    finish.accept(call, key);
                  },
                  () -> {});
      startTransaction(client, id, body);
      if (locksOrphansFirst && index >= LOAD_COUNT - LATE_ORPHAN_LOAD_COUNT && index % 10 == 0) {
        startLateOrphan(vanishing, shard, "late/" + index, orphans);
      }
      cluster.runFor(Duration.ofMillis(5));
      admittedCount += index == LOAD_COUNT - 1 ? loadIds.size() : 0;
    }
    if (!locksOrphansFirst) {
      orphans.addAll(startReads(vanishing, shard, orphanKeys));
    }
    vanishing.crash();
    return orphans;
  }

  /**
   * Adds the ID of a new transaction to {@code orphans} if the owners admit it. The locks of the
   * earlier orphans have ended during the load, and those of this one still need a recovery.
   */
  private void startLateOrphan(
      SimulatedClient client, long decisionShard, String key, List<TransactionId> orphans) {
    TransactionId id = createIdInShard(client, decisionShard);
    startTransaction(
        client, id, call -> call.read(List.of(key), records -> orphans.add(id), () -> {}));
  }

  /**
   * Leaves {@code blockedCount} of {@link CarriedProposal} in the shard of {@link #KEY} whose
   * writes go to a shard with no quorum, and then orphans that lie wholly in the shard of {@link
   * #KEY}.
   */
  private long countLateOrphansBesideLostShard(int blockedCount) {
    startShardedCluster(createSettings());
    long shard = getRoute().getShard();
    SimulatedClient vanishing = addClient();
    List<String> blockedKeys = listKeys(otherKey, "blocked/", blockedCount);
    dropMessages(CHANGE.and(matchRecipients(otherOwners)));
    CarriedProposal.replaceNextProposals(cluster, blockedCount + ORPHAN_COUNT);
    for (List<String> keys : Lists.partition(blockedKeys, 100)) {
      SimulatedClient client = addClient();
      startReads(client, shard, keys);
      commitAndVanish(client);
    }
    otherOwners.subList(0, 4).forEach(SimulatedNode::crash);
    runSeconds(5);

    List<TransactionId> orphans =
        startReads(vanishing, shard, listKeys(KEY, "orphan/", ORPHAN_COUNT));
    dropMessages(CHANGE.and(matchSenders(vanishing)));
    commitAndVanish(vanishing);
    return countLateIds(orphans);
  }

  /** Stops {@code stoppedCount} decision owners 5 s before a client locks {@link #KEY}. */
  private boolean isReadableAfterOrphan(int stoppedCount) {
    startShardedCluster(createSettings());
    SimulatedClient client = addClient();
    SimulatedClient reader = addClient();
    decisionOwners.subList(0, stoppedCount).forEach(SimulatedNode::crash);
    runSeconds(5);
    List<Envelope> grants = watchMessages(VOTES.and(matchSenders(nodeA)));
    startTransaction(client, createRemoteId(client), createReadAndCommit(KEY, createBlindPut("0")));
    boolean isLocked =
        cluster.pollUntil(() -> !grants.isEmpty(), Duration.ofMillis(1), Duration.ofSeconds(2));
    assertThat(isLocked).isTrue();
    client.crash();
    cluster.runFor(SETTLE_BOUND);
    return reader.startSnapshot(List.of(KEY)).awaitResult().isPresent();
  }

  /** Starts one transaction for each key, and waits until all are in {@link #pendingCommits}. */
  private List<TransactionId> startReads(
      SimulatedClient client, long decisionShard, List<String> keys) {
    List<TransactionId> ids =
        Stream.generate(() -> createIdInShard(client, decisionShard)).limit(keys.size()).toList();
    for (int index = 0; index < keys.size(); index++) {
      String key = keys.get(index);
      TransactionBody body =
          call ->
              call.read(
                  List.of(key),
                  records -> pendingCommits.add(() -> call.commit(createPut(key))),
                  () -> {});
      startTransaction(client, ids.get(index), body);
    }
    waitUntil(() -> pendingCommits.size() == keys.size());
    return ids;
  }

  private void commitAndVanish(SimulatedClient client) {
    int commitCount = pendingCommits.size();
    List<?> proposals = watchMessages(Messages.BALLOT_ZERO.and(matchSenders(client)));
    client.execute(() -> pendingCommits.forEach(Runnable::run));
    waitUntil(() -> proposals.size() >= commitCount * keyOwners.size());
    client.crash();
    pendingCommits.clear();
  }

  /** Returns how many of {@code ids} have no outcome after {@link #SETTLE_BOUND}. */
  private long countLateIds(Iterable<TransactionId> ids) {
    cluster.runFor(SETTLE_BOUND);
    return Streams.stream(ids)
        .filter(
            id ->
                cluster.getDecisionOwners(id).stream()
                    .allMatch(
                        owner ->
                            NodeState.getStoredRecord(owner, getReceiptKey(id)).getVersion() == 0))
        .count();
  }

  /**
   * Returns {@code count} keys that start with {@code prefix}, in the shard of {@code neighborKey}.
   */
  private List<String> listKeys(String neighborKey, String prefix, int count) {
    long shard = getConfiguration(ByteString.copyFromUtf8(neighborKey)).getRoute().getShard();
    return Stream.iterate(0, index -> index + 1)
        .map(index -> prefix + index)
        .filter(key -> isInShard(ByteString.copyFromUtf8(key), shard))
        .limit(count)
        .toList();
  }

  private static TransactionRequest createPut(String key) {
    return TransactionRequest.newBuilder().put(key, "1").build();
  }
}
