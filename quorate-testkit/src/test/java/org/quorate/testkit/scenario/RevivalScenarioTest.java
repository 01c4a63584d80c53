package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.api.Outcome;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.client.revival.RevivalPlan;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Shards;
import org.quorate.protocol.TransactionIdTag;
import org.quorate.protocol.TransactionIdTag.TimeSource;
import org.quorate.protocol.bulk.ImportReadiness;
import org.quorate.protocol.transaction.commit.CommitStep;
import org.quorate.protocol.wire.CommitListReply;
import org.quorate.protocol.wire.CommitListRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.ReviveReply;
import org.quorate.testing.KnownBugError;
import org.quorate.testkit.simulation.PendingResult;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageRule;
import org.quorate.testkit.simulation.network.Partition;

/** The safety rules of a revival. The package {@code recovery} tests its steps. */
class RevivalScenarioTest extends ShardedScenario {
  @Test
  void abandonsAttemptWhoseWriteWasInFlightWithoutRevival() {
    startShardedCluster(createSettings().withoutInvariantChecks());
    cluster.setStagedCommitPermitted(false);
    Call call = startWriteAndLoseOwners();

    assertThat(cluster.countLocks()).isZero();
    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.ABORTED);
  }

  @Test
  @ExpectedToFail(
      value = "undelivered-commit-locks-healthy-records",
      withExceptions = KnownBugError.class)
  void abandonsStagedAttemptWhoseWriteWasInFlightWithoutRevival() {
    startShardedCluster(createSettings().withoutInvariantChecks());
    Call call = startWriteAndLoseOwners();

    Outcome outcome = resolveOutcome(call.id());

    KnownBugError.throwIf(outcome == Outcome.UNKNOWN);
    assertThat(outcome).isEqualTo(Outcome.ABORTED);
    assertThat(cluster.countLocks()).isZero();
  }

  @Test
  void closedShardTakesWritesOfCommitThatWasInFlight() {
    startShardedCluster(createSettings().withoutInvariantChecks());
    CarriedProposal.replaceNextProposalAsIrrevocable(cluster);
    Call call = startWriteAndLoseOwners();
    assertThat(cluster.countLocks()).isPositive();

    reviveShards();
    runSeconds(60);

    assertThat(cluster.countLocks()).isZero();
    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.COMMITTED);
    assertUnreadable(addClient());
  }

  private Call startWriteAndLoseOwners() {
    SimulatedClient client = addClient();
    client.setStepListener(
        step -> {
          if (step == CommitStep.SENT_NEXT_STEP) {
            keyOwners.forEach(SimulatedNode::crash);
            client.crashAfterTask();
          }
        });
    Call call =
        startTransaction(
            client, createRemoteId(client), createReadAndCommit(KEY, createBlindPut("7")));
    runSeconds(30);
    return call;
  }

  /** Like a revived shard, those of an earlier release have no import watermark. */
  @Test
  void shardWithoutImportWatermarkChecksMarkOfEarlierRelease() {
    reviveShardWithMarkOfEarlierRelease();
    long nowMillis = getCreationMillis(addClient().createTransactionId());

    assertThat(resolveOutcome(TransactionId.create(nowMillis, new Random(1))))
        .isEqualTo(Outcome.EXPIRED);
  }

  /** One in 4,096 IDs of an earlier release has the bits of a local clock by chance. */
  @Test
  void markOfEarlierReleaseDoesNotExpireTaggedIdThatCanCommit() {
    reviveShardWithMarkOfEarlierRelease();
    long nowMillis = getCreationMillis(addClient().createTransactionId());
    TransactionId id =
        new TransactionId(
            TransactionIdTag.createPortableTag("")
                .drawUuid(nowMillis, TimeSource.UNCHECKED_LOCAL, new Random(1)));
    SimulatedClient member = cluster.addClient(MemberScenario.createMember("ada"));

    assertThat(member.startResolveOutcome(id).awaitResult()).isEqualTo(Outcome.UNKNOWN);
    assertCommitted(startCommit(addClient(), id, createBlindPut("9")));
  }

  @Test
  void importMarksShardThatWasRevivedBeforeItWroteMark() {
    startCluster(3, createSettings().withoutInvariantChecks());
    Partition partition = cluster.isolatePeers(List.of(nodeA));
    SimulatedClient importer = addClient();
    Predicate<Envelope> markWrite = Messages.COMMIT_PROTOCOL.and(Messages.matchSenders(importer));
    MessageRule droppedWrites = dropMessages(markWrite);
    PendingResult<ImportReadiness> readiness =
        importer.startImportPreparation(
            Duration.ofMinutes(5), preparation -> preparation.prepareOwnExport(0));
    awaitMessage(markWrite);
    MessageRule droppedRequests = dropMessages(Messages.matchSenders(importer));
    nodeB.crash();
    nodeC.crash();
    partition.heal();
    runSeconds(15);
    reviveShards();
    runSeconds(30);
    long nowMillis = getCreationMillis(addClient().createTransactionId());
    Random random = new Random(1);
    assertThat(resolveOutcome(TransactionId.create(nowMillis, random))).isEqualTo(Outcome.ABORTED);

    droppedWrites.remove();
    droppedRequests.remove();
    waitUntil(readiness::isDone);
    assertThat(readiness.awaitResult()).isEqualTo(ImportReadiness.READY);

    assertThat(resolveOutcome(TransactionId.create(nowMillis, random))).isEqualTo(Outcome.EXPIRED);
  }

  @Test
  void idWithoutNetworkTagInRevivedShardNeedsNoOtherShard() {
    startShardedCluster(createSettings().withoutInvariantChecks());
    List<SimulatedNode> markOwners =
        cluster.getDecisionOwners(TransactionId.parse("0fffffff-ffff-7000-8000-000000000001"));
    String key = Collections.disjoint(markOwners, keyOwners) ? KEY : otherKey;
    cluster.getOwners(key).subList(0, 4).forEach(SimulatedNode::crash);
    runSeconds(30);
    reviveShards();
    runSeconds(60);
    long shard = getConfiguration(Keys.encodeKey(key)).getRoute().getShard();
    SimulatedClient client = addClient();
    long nowMillis = getCreationMillis(client.createTransactionId());
    Random random = new Random(1);
    TransactionId id =
        Stream.generate(() -> TransactionId.create(nowMillis, random))
            .filter(candidate -> isInShard(getReceiptKey(candidate), shard))
            .findFirst()
            .orElseThrow();
    cluster.blockLinks(List.of(client), markOwners);
    TransactionRequest request = TransactionRequest.newBuilder().put(key, "9").build();
    assertCommitted(startCommit(client, createIdInShard(client, shard), request));

    assertThat(startCommit(client, id, request).awaitResult())
        .as("the ID without a tag")
        .isEqualTo(new TransactionResult.Committed(id));
  }

  @Test
  void listsRecentCommitOfOldId() {
    startCluster(3);
    SimulatedClient client = addClient();
    long nowMillis = getCreationMillis(client.createTransactionId());
    TransactionId id =
        TransactionId.create(nowMillis - Duration.ofHours(3).toMillis(), new Random(1));
    assertCommitted(startCommit(client, id, createBlindPut("9")));
    runSeconds(5);
    List<Envelope> replies = watchMessages(Messages.matchMessage(Message::hasCommitListReply));
    CommitListRequest.Builder request =
        CommitListRequest.newBuilder()
            .setEnd(Shards.POSITION_LIMIT)
            .setMinTimestamp(nowMillis * 1_000);
    List<ByteString> listedIds = new ArrayList<>();

    do {
      Message.Builder message = Message.newBuilder().setCommitListRequest(request);
      replies.clear();
      client.execute(
          () -> client.getSession().getContext().send(nodeA.getHost().getPeer(), message));
      waitUntil(() -> !replies.isEmpty());
      CommitListReply page = replies.get(0).message().getCommitListReply();
      page.getEntriesList().forEach(entry -> listedIds.add(entry.getTransactionId()));
      request.setPeriod(page.getNextPeriod());
    } while (request.getPeriod() > 0);

    assertThat(listedIds).contains(ByteString.copyFrom(id.toByteArray()));
  }

  @Test
  void emptyShardDoesNotBookTakenItemAgain() {
    startCluster(12, createSettings().withoutInvariantChecks());
    runSeconds(15);
    cluster.getOwners(KEY).forEach(SimulatedNode::crash);
    runSeconds(15);
    reviveShards();
    cluster.addNodes(2);
    runSeconds(30);
    cluster.getRunningNodes().forEach(SimulatedNode::restart);
    cluster.waitUntilSettled();

    assertUnreadable(addClient());
    assertRefused(
        startCommit(TransactionRequest.newBuilder().expect(KEY, 0).put(KEY, "bob").build()),
        RefusalReason.UNAVAILABLE);
  }

  /** No survivor has the write, and a receipt has neither keys nor values. */
  @Test
  @ExpectedToFail(value = "revival-half-applies", withExceptions = KnownBugError.class)
  void revivalKeepsTransferWhole() {
    startShardedCluster(createSettings().withoutInvariantChecks());
    Partition partition = cluster.isolatePeers(keyOwners.subList(4, 7));
    startTransfer(addClient()).result().awaitResult();
    runSeconds(1);
    keyOwners.subList(0, 4).forEach(SimulatedNode::crash);
    partition.heal();
    runSeconds(15);

    reviveShards();

    Map<String, String> values = cluster.readRecords(List.of(KEY, otherKey));
    KnownBugError.throwIf(values.equals(Map.of(KEY, "10", otherKey, "13")));
    assertThat(values).isIn(Map.of(KEY, "10", otherKey, "10"), Map.of(KEY, "7", otherKey, "13"));
  }

  /** To the survivors and the operator, these owners look like dead ones. */
  @Test
  @ExpectedToFail(value = "revival-half-applies", withExceptions = KnownBugError.class)
  void majorityThatIsCutOffDoesNotCommitBesideRevivedShard() {
    startCluster(3, createSettings().withoutInvariantChecks());
    SimulatedClient client = addClient();
    cluster.isolatePeers(List.of(nodeA, nodeB, client));
    runSeconds(15);
    reviveShards();

    List<Call> rivals =
        List.of(startCommit(client, createCheckedPut("ada")), startCommit(createRevivedPut("bob")));

    long commitCount = countCommits(rivals);
    KnownBugError.throwIf(commitCount == 2);
    assertThat(commitCount).isOne();
  }

  private void reviveShardWithMarkOfEarlierRelease() {
    startCluster(3, createSettings().withoutInvariantChecks());
    resolveOutcome(TransactionId.parse("0fffffff-ffff-7000-8000-000000000001"));
    runSeconds(1);
    nodeB.crash();
    nodeC.crash();
    runSeconds(15);
    reviveShards();
    runSeconds(30);
  }

  private void reviveShards() {
    for (RevivalPlan plan : RevivalPlan.createPlans(cluster.addClient().getNetworkStatus())) {
      assertThat(cluster.addClient().startRevival(plan).awaitResult())
          .isEqualTo(ReviveReply.Result.DONE);
    }
  }
}
