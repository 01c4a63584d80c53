package org.quorate.testkit.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.Outcome;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.client.revival.RevivalPlan;
import org.quorate.protocol.Epochs;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.ReviveReply.Result;
import org.quorate.protocol.wire.ReviveRequest;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.protocol.wire.StatusReply;
import org.quorate.testkit.simulation.ClusterSettings;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.MessageFilters;
import org.quorate.testkit.simulation.network.MessageRule;
import org.quorate.testkit.simulation.network.Partition;

/** Revival of shards whose majority is gone, in the simulator. */
class RevivalTest {
  private static final String KEY = "key/0";
  private static final Duration DETECTION_TIME = Duration.ofSeconds(15);

  private final Map<String, String> records = new TreeMap<>();
  private SimulatedCluster cluster;
  private List<SimulatedNode> owners;

  @ParameterizedTest
  @CsvSource({"3, 2", "5, 3", "9, 4", "9, 6", "30, 4", "30, 6"})
  void restoresRecordsAndOwnerCount(int nodeCount, int lostCount) {
    startCluster(nodeCount, ClusterSettings.createDefault(/* seed= */ nodeCount + lostCount));
    loseNodes(owners.subList(0, lostCount));

    RevivalPlan plan = findPlan();
    assertThat(plan.missingOwners())
        .containsExactlyInAnyOrderElementsOf(getPeers(owners.subList(0, lostCount)));
    assertThat(plan.survivors()).containsAll(getPeers(owners.subList(lostCount, owners.size())));
    reviveAllShards();

    verifyService();
    assertThat(createPlans()).isEmpty();
    cluster.checkHistory();
  }

  @Test
  void mergesCommitsThatOnlyOneSurvivorHas() {
    startCluster(7, ClusterSettings.createDefault(/* seed= */ 1));
    List<SimulatedNode> survivors = owners.subList(4, 7);
    cluster.dropMessages(
        envelope ->
            envelope.message().hasRangeRequest()
                && Epochs.getGeneration(envelope.message().getRangeRequest().getRole().getEpoch())
                    == 0);
    List<MessageRule> rules = new ArrayList<>();
    for (SimulatedNode survivor : survivors) {
      String key = "only/" + survivor;
      for (SimulatedNode other : survivors) {
        if (!other.equals(survivor)) {
          rules.add(
              cluster.dropMessages(
                  MessageFilters.matchKey(key)
                      .and(MessageFilters.matchRecipient(other.getHost()))));
        }
      }
      records.put(key, "saved");
      cluster.writeRecords(Map.of(key, "saved"));
    }
    loseNodes(owners.subList(0, 4));
    assertThat(rules).allMatch(rule -> rule.getMatchCount() > 0);
    rules.forEach(MessageRule::remove);
    // Without co-owners, the new owner answers from what it has merged.
    MessageRule staging = preventNewOwners();

    reviveAllShards();

    assertThat(cluster.readRecords(records.keySet())).isEqualTo(records);
    staging.remove();
    verifyService();
  }

  @Test
  void survivorsRefuseShardWithQuorum() {
    startCluster(7, ClusterSettings.createDefault(/* seed= */ 2));
    SimulatedClient operator = cluster.addClient();
    cluster.setBootstrapNodes(owners.subList(4, 7));
    Partition partition = cluster.blockLinks(List.of(operator), owners.subList(0, 4));
    RevivalPlan plan = RevivalPlan.createPlans(operator.getNetworkStatus()).get(0);
    partition.heal();

    assertThat(operator.startRevival(plan).awaitResult()).isEqualTo(Result.HAS_QUORUM);

    verifyService();
    assertThat(cluster.sumCounters()).doesNotContainKey("shards_revived");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20, 30, 40, 50, 60, 80, 100, 130, 160, 200, 250, 300, 500, 1_000})
  void rerunCompletesAfterPowerCut(int delayMillis) {
    startCluster(9, ClusterSettings.createDefault(/* seed= */ delayMillis));
    loseNodes(owners.subList(0, 4));
    RevivalPlan plan = findPlan();
    SimulatedClient operator = cluster.addClient();
    MessageRule fences =
        cluster.holdMessages(
            envelope ->
                envelope.message().getReviveRequest().getStep() == ReviveRequest.Step.FENCE);
    var unused = operator.startRevival(plan);
    cluster.waitUntil(() -> fences.getMatchCount() > 0, DETECTION_TIME);
    fences.release();
    cluster.runFor(Duration.ofMillis(delayMillis));
    operator.crash();
    List<SimulatedNode> running = cluster.getRunningNodes();
    running.forEach(SimulatedNode::crash);
    running.forEach(SimulatedNode::start);
    cluster.runFor(DETECTION_TIME);

    reviveAllShards();

    verifyService();
  }

  @Test
  void survivorsKeepTheirCopiesWhenNewOwnerIsLostBeforeItHasCoOwners() {
    startCluster(9, ClusterSettings.createDefault(/* seed= */ 3));
    loseNodes(owners.subList(0, 4));
    MessageRule staging = preventNewOwners();
    reviveAllShards();
    cluster.runFor(Duration.ofMinutes(1));
    assertThat(cluster.getOwners(KEY)).hasSize(1);
    loseNodes(cluster.getOwners(KEY));
    staging.remove();

    reviveAllShards();

    verifyService();
  }

  @Test
  void interruptedRevivalYieldsToReturningOwners() {
    startCluster(7, ClusterSettings.createDefault(/* seed= */ 4));
    loseNodes(owners.subList(0, 4));
    cluster.dropMessages(
        envelope -> envelope.message().getReviveRequest().getStep() == ReviveRequest.Step.ACTIVATE);
    assertThat(cluster.addClient().startRevival(createPlans().get(0)).awaitResult())
        .isEqualTo(Result.FAILED);
    assertThat(owners.get(4).getStatus().getWarningsList())
        .anyMatch(warning -> warning.contains("run it again"));

    owners.subList(0, 4).forEach(SimulatedNode::start);

    verifyService();
    cluster.checkHistory();
  }

  /** How the lost owners are absent. */
  enum Absence {
    CRASH,
    PAUSE
  }

  @ParameterizedTest
  @EnumSource
  void returningOwnersDiscardVersionsThatRevivalLost(Absence absence) {
    // The version invariant rightly fails once a revival uses a version again.
    startCluster(9, ClusterSettings.createDefault(/* seed= */ 5).withoutInvariantChecks());
    List<SimulatedNode> lost = owners.subList(0, 4);
    Partition partition = cluster.isolatePeers(owners.subList(4, 7));
    for (int index = 0; index < 5; index++) {
      cluster.writeRecords(Map.of(KEY, "lost " + index));
    }
    // A decision shard that keeps its quorum would deliver an unapplied write to the survivors.
    cluster.waitUntil(() -> cluster.countLocks() == 0, DETECTION_TIME);
    lost.forEach(absence == Absence.CRASH ? SimulatedNode::crash : SimulatedNode::pause);
    partition.heal();
    cluster.runFor(DETECTION_TIME);
    reviveAllShards();
    assertThat(cluster.readRecords(records.keySet())).isEqualTo(records);
    records.put(KEY, "revived");
    cluster.writeRecords(Map.of(KEY, "revived"));

    lost.forEach(absence == Absence.CRASH ? SimulatedNode::start : SimulatedNode::resume);
    cluster.runFor(DETECTION_TIME);
    cluster.waitUntilSettled();

    assertThat(cluster.getOwners(KEY)).containsAll(lost);
    cluster.getOwners(KEY).stream()
        .filter(node -> !lost.contains(node))
        .forEach(SimulatedNode::crash);
    assertThat(cluster.readRecords(records.keySet())).isEqualTo(records);
  }

  @Test
  void usesRestoredStoresAsSurvivors() {
    startCluster(3, ClusterSettings.createDefault(/* seed= */ 6));
    SimulatedNode survivor = owners.get(0);
    survivor.restoreFiles(survivor.captureDisk());
    loseNodes(owners.subList(1, 3));
    survivor.start();
    cluster.runFor(DETECTION_TIME);

    reviveAllShards();

    verifyService();
  }

  @Test
  void findsSurvivorsThatHaveMoved() {
    startCluster(7, ClusterSettings.createDefault(/* seed= */ 10));
    cluster.setBootstrapNodes(owners.subList(6, 7));
    owners.subList(0, 6).forEach(SimulatedNode::changeAddress);
    owners.subList(4, 6).forEach(SimulatedNode::start);
    cluster.runFor(DETECTION_TIME);

    assertThat(findPlan().survivors())
        .containsExactlyInAnyOrderElementsOf(getPeers(owners.subList(4, 7)));
    reviveAllShards();

    verifyService();
  }

  @Test
  void usesSealedPredecessorWhoseSuccessorNeverActivated() {
    startCluster(7, ClusterSettings.createDefault(/* seed= */ 7));
    MessageRule finalMerges =
        cluster.dropMessages(envelope -> envelope.message().getDeltaRequest().hasHandoff());
    owners.get(0).restart();
    cluster.waitUntil(() -> finalMerges.getMatchCount() > 30, Duration.ofMinutes(1));
    loseNodes(owners.subList(0, 4));
    finalMerges.remove();
    assertThat(owners.get(4).getStatus().getRolesList())
        .extracting(StatusReply.Role::getPhase)
        .containsExactly(RolePhase.ROLE_JOINING, RolePhase.ROLE_SEALED);

    reviveAllShards();

    verifyService();
  }

  @Test
  void createsShardEmptyAndOutranksItsReturningOwners() {
    startCluster(12, ClusterSettings.createDefault(/* seed= */ 8).withoutInvariantChecks());
    cluster.runFor(DETECTION_TIME);
    loseNodes(owners);
    assertThat(findPlan().survivors()).isEmpty();

    reviveAllShards();
    replaceLostNodes();
    assertThat(cluster.addClient().startSnapshot(List.of(KEY)).awaitResult()).isEmpty();
    assertThat(
            cluster
                .addClient()
                .commit(TransactionRequest.newBuilder().expect(KEY, 0).put(KEY, "bob").build()))
        .isInstanceOf(TransactionResult.Refused.class);
    openShards();
    assertThat(cluster.readRecords(List.of(KEY))).isEmpty();
    owners.forEach(SimulatedNode::start);
    // The shard must not serve its earlier records at any time.
    for (int index = 0; index < 30; index++) {
      cluster.runFor(Duration.ofMillis(500));
      cluster.setBootstrapNodes(List.of(owners.get(index % owners.size())));
      assertThat(cluster.readRecords(List.of(KEY))).isEmpty();
    }
    cluster.waitUntilSettled();
    assertThat(cluster.readRecords(List.of(KEY))).isEmpty();
  }

  /** The owners break a read lock by themselves, but a write lock has to wait. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void settlesLocksThatWaitOnRevivedDecisionShard(boolean sendsWrite) {
    startCluster(40, ClusterSettings.createDefault(/* seed= */ 9));
    SimulatedClient client = cluster.addClient();
    TransactionId id = client.createTransactionId();
    List<SimulatedNode> lost = cluster.getDecisionOwners(id).subList(0, 4);
    String key =
        records.keySet().stream()
            .filter(candidate -> Collections.disjoint(cluster.getOwners(candidate), lost))
            .findFirst()
            .orElseThrow();
    cluster.dropMessages(
        MessageFilters.matchKind(Message.BodyCase.REGISTER_REQUEST)
            .and(envelope -> envelope.sender().equals(client.getHost())));
    // The write follows a quorum of read locks, so it can precede the last one.
    cluster.dropMessages(
        envelope ->
            !sendsWrite
                && envelope.sender().equals(client.getHost())
                && envelope.message().getLockRequest().getEntriesList().stream()
                    .anyMatch(entry -> entry.hasChange()));
    var unused = client.startCommit(id, TransactionRequest.newBuilder().put(key, "new").build());
    cluster.waitUntil(() -> cluster.countLocks() == 14, Duration.ofSeconds(5));
    if (sendsWrite) {
      cluster.runFor(Duration.ofMillis(100));
    }
    lost.forEach(SimulatedNode::crash);
    client.crash();
    cluster.runFor(Duration.ofMinutes(1));
    assertThat(cluster.getOwners(key))
        .hasSize(7)
        .allMatch(node -> (node.getStatus().getLockCount() > 0) == sendsWrite);

    reviveAllShards();

    cluster.waitUntil(() -> cluster.countLocks() == 0, Duration.ofSeconds(30));
    assertThat(cluster.addClient().startResolveOutcome(id).awaitResult())
        .isEqualTo(Outcome.EXPIRED);
    verifyService();
  }

  private void startCluster(int nodeCount, ClusterSettings settings) {
    cluster = SimulatedCluster.startNodes(nodeCount, settings);
    IntStream.range(0, 40).forEach(index -> records.put("key/" + index, "value " + index));
    cluster.writeRecords(records);
    cluster.runFor(Duration.ofSeconds(1));
    owners = cluster.getOwners(KEY);
  }

  private MessageRule preventNewOwners() {
    return cluster.dropMessages(
        envelope ->
            envelope.message().hasStageRequest() && envelope.sender() != envelope.recipient());
  }

  private void loseNodes(List<SimulatedNode> nodes) {
    nodes.forEach(SimulatedNode::crash);
    cluster.runFor(DETECTION_TIME);
  }

  private List<RevivalPlan> createPlans() {
    return RevivalPlan.createPlans(cluster.addClient().getNetworkStatus());
  }

  private RevivalPlan findPlan() {
    long position = Keys.computePosition(ByteString.copyFromUtf8(KEY));
    return Iterables.find(
        createPlans(), plan -> Shards.containsPosition(plan.getShard(), position));
  }

  private void reviveAllShards() {
    for (RevivalPlan plan : createPlans()) {
      assertThat(cluster.addClient().startRevival(plan).awaitResult()).isEqualTo(Result.DONE);
    }
  }

  /** A configuration of 7 owners never shrinks, so a small network needs replacements. */
  private void replaceLostNodes() {
    cluster.addNodes(Math.max(0, owners.size() - cluster.countRunningMachines()));
    cluster.waitUntilSettled();
  }

  private void openShards() {
    SimulatedClient operator = cluster.addClient();
    for (Configuration closed : operator.getNetworkStatus().findClosedConfigurations()) {
      Message.Builder request =
          Message.newBuilder()
              .setReviveRequest(
                  ReviveRequest.newBuilder()
                      .setStep(ReviveRequest.Step.OPEN)
                      .setConfiguration(closed));
      for (Peer owner : ShardRoute.decode(closed.getRoute()).owners()) {
        operator.execute(() -> operator.getSession().getContext().send(owner, request));
      }
    }
    cluster.runFor(DETECTION_TIME);
  }

  private void verifyService() {
    replaceLostNodes();
    assertThat(cluster.readRecords(records.keySet())).isEqualTo(records);
    records.replaceAll((key, value) -> value + " updated");
    cluster.writeRecords(records);
    assertThat(cluster.readRecords(records.keySet())).isEqualTo(records);
  }

  private static List<Peer> getPeers(List<SimulatedNode> nodes) {
    return Lists.transform(nodes, node -> node.getHost().getPeer());
  }
}
