package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.LOSS_REPORT;
import static org.quorate.testkit.scenario.Messages.matchMessage;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;
import static org.quorate.testkit.scenario.NodeState.getCount;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.Outcome;
import org.quorate.api.Permission;
import org.quorate.api.Principal;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.protocol.Keys;
import org.quorate.protocol.routing.RouteCache;
import org.quorate.protocol.transaction.TransactionBody;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.RouteRequest;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageRule;

/** The work that calls and background jobs spend on a shard whose survivors reach no quorum. */
class QuorumLossScenarioTest extends ShardedScenario {
  private SimulatedClient client;

  @BeforeEach
  void startClusterWithClient() {
    startShardedCluster(createSettings());
    client = addClient();
  }

  @Test
  void refusesCallAfterOneAttemptWithoutRouteLookup() {
    pauseMajority(otherOwners);
    List<Envelope> lookups =
        watchMessages(matchSenders(client).and(matchMessage(Message::hasRouteRequest)));

    List<Envelope> reads = watchMessages(matchSenders(client).and(Messages.READ_REQUEST));

    assertRefused(startReadingTransfer(client), RefusalReason.UNAVAILABLE);

    assertThat(reads).isEmpty();
    assertThat(getCount(client, "attempts")).isOne();
    assertThat(lookups).isEmpty();
    otherOwners.forEach(SimulatedNode::resume);
    verifyRecord(1, "10");
  }

  @Test
  void refusesMembersCallAfterOneDelegation() {
    SimulatedClient member =
        cluster.addClient(
            Principal.createMember("ada", List.of(Permission.parse("read,debit,credit:stock/*"))));
    pauseMajority(otherOwners);
    TransactionRequest payment =
        TransactionRequest.newBuilder()
            .add(KEY, -3, 0, Long.MAX_VALUE)
            .add(otherKey, 3, Long.MIN_VALUE, Long.MAX_VALUE)
            .build();
    TransactionId id = member.createTransactionIdForKeys(List.of(KEY));

    assertRefused(startCommit(member, id, payment), RefusalReason.UNAVAILABLE);

    assertThat(getCount(member, "delegations")).isOne();
    otherOwners.forEach(SimulatedNode::resume);
    verifyRecord(1, "10");
  }

  /** The survivors have answered this call before they suspected the others. */
  @Test
  void refusesCallFromBeforeDetectionBeforeItStalls() {
    pauseMajority(otherOwners);
    MessageRule earlyReports = dropMessages(LOSS_REPORT);
    long startMillis = cluster.getQueue().getMillis();
    var snapshot = client.startSnapshot(List.of(otherKey));
    runSeconds(1);

    earlyReports.remove();

    assertThat(snapshot.awaitResult()).isEmpty();
    assertThat(cluster.getQueue().getMillis() - startMillis).isLessThan(RouteCache.STALL_MILLIS);
  }

  @Test
  void laterCallTakesNoLockUntilQuorumAnswers() {
    pauseMajority(otherOwners);
    assertRefused(startReadingTransfer(client), RefusalReason.UNAVAILABLE);
    List<Envelope> requests = watchMessages(Messages.LOCK_REQUEST.and(matchSenders(client)));

    assertRefused(startReadingTransfer(client), RefusalReason.UNAVAILABLE);
    assertThat(requests).isEmpty();

    otherOwners.forEach(SimulatedNode::resume);
    assertCommitted(startReadingTransfer(client));
    verifyTransferred();
  }

  @Test
  void refusesCallWhileRestartedOwnersHaveNotResumed() {
    List<SimulatedNode> victims = otherOwners.subList(0, 4);
    victims.forEach(SimulatedNode::crash);
    runSeconds(25);
    assertRefused(startReadingTransfer(addClient()), RefusalReason.UNAVAILABLE);
    victims.forEach(SimulatedNode::start);
    runSeconds(1);

    assertRefused(startReadingTransfer(client), RefusalReason.UNAVAILABLE);

    waitUntil(() -> cluster.getShardMap().isFullyReplicated(7));
    assertCommitted(startReadingTransfer(client));
    verifyTransferred();
  }

  /** The client reaches both sides of the partition. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void commitsAlthoughCutOffOwnersReportLoss(int cutOffCount) {
    List<SimulatedNode> minority = otherOwners.subList(0, cutOffCount);
    List<SimulatedNode> majority = otherOwners.subList(cutOffCount, 7);
    dropMessages(matchSenders(minority).and(matchRecipients(majority)));
    dropMessages(matchSenders(majority).and(matchRecipients(minority)));
    dropMessages(matchMessage(Message::hasStageRequest));
    runSeconds(20);
    List<Envelope> reports = watchMessages(LOSS_REPORT.and(matchRecipients(client)));
    // One report proves nothing even while the majority is slow.
    MessageRule slowReplies =
        holdMessages(
            matchSenders(majority).and(matchRecipients(client)).and(unused -> cutOffCount == 1));

    Call call = startReadingTransfer(client);
    runSeconds(2);
    slowReplies.release();

    assertCommitted(call);
    assertThat(reports).isNotEmpty();
    verifyTransferred();
  }

  @Test
  void ownersOfOneRecordReportReleasedId() {
    pauseMajority(decisionOwners);
    List<Envelope> releases =
        watchMessages(matchMessage(message -> message.getOutcomeAnnouncement().getNeedsReport()));

    Call call = startTransaction(client, createRemoteId(client), createTransfer());
    assertRefused(call, RefusalReason.UNAVAILABLE);
    client.crash();

    assertThat(releases).hasSize(7);
    dropMessages(Messages.LOCK_REQUEST.and(matchSenders(decisionOwners.subList(4, 7))));
    runSeconds(20);
    decisionOwners.forEach(SimulatedNode::resume);
    runSeconds(30);
    assertThat(resolveWithoutPrompt(call.id())).isEqualTo(Outcome.ABORTED);
  }

  @Test
  void ownerRunsOneJobOfEachKindForLostShard() {
    pauseMajority(decisionOwners);
    List<TransactionId> ids = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      ids.add(createRemoteId(client));
      assertRefused(
          startTransaction(client, ids.get(index), createReadAndCommit(KEY, createBlindPut("0"))),
          RefusalReason.UNAVAILABLE);
    }
    client.crash();
    runSeconds(20);
    List<Envelope> reads =
        watchMessages(
            matchMessage(Message::hasReadRequest)
                .and(matchSenders(nodeA))
                .and(matchRecipients(decisionOwners.get(0))));

    runSeconds(9);

    // The 20 reports take turns, and each turn lasts a time slice.
    assertThat(reads.stream().map(read -> read.message().getReadRequest()).distinct())
        .hasSizeBetween(1, 4);
    decisionOwners.forEach(SimulatedNode::resume);
    runSeconds(30);
    assertThat(ids).allMatch(id -> resolveWithoutPrompt(id) == Outcome.ABORTED);
  }

  @Test
  void nodePausesLongerAfterEachLookupOfSilentShard() {
    long epoch = getConfiguration(ByteString.copyFromUtf8(otherKey)).getRoute().getEpoch();
    long position = Keys.computePosition(ByteString.copyFromUtf8(otherKey));
    Message.Builder request =
        Message.newBuilder()
            .setRouteRequest(
                RouteRequest.newBuilder()
                    .addTargets(
                        RouteRequest.Target.newBuilder()
                            .setPosition(position)
                            .setKnownEpoch(epoch)));
    otherOwners.forEach(SimulatedNode::pause);
    runSeconds(60);
    long lookupCount = getCount(nodeA, "dht_route_lookups");

    IntStream.range(0, 300)
        .forEach(
            index -> {
              client.getSession().getContext().send(nodeA.getHost().getPeer(), request);
              cluster.runFor(Duration.ofMillis(100));
            });

    assertThat(getCount(nodeA, "dht_route_lookups") - lookupCount).isBetween(2L, 8L);
  }

  /** Returns once the other owners suspect the paused ones. */
  private void pauseMajority(List<SimulatedNode> owners) {
    owners.subList(0, 4).forEach(SimulatedNode::pause);
    runSeconds(25);
  }

  private Outcome resolveWithoutPrompt(TransactionId id) {
    return cluster.addClient().startPeekOutcome(id).awaitResult();
  }

  private Call startReadingTransfer(SimulatedClient coordinator) {
    return startTransaction(coordinator, createIdInShardOf(coordinator, KEY), createTransfer());
  }

  private TransactionBody createTransfer() {
    TransactionRequest request =
        TransactionRequest.newBuilder().put(KEY, "7").put(otherKey, "13").build();
    return transaction ->
        transaction.read(List.of(KEY, otherKey), records -> transaction.commit(request), () -> {});
  }
}
