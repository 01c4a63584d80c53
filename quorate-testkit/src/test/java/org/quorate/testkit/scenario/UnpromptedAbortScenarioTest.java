package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.FINAL_MERGE;
import static org.quorate.testkit.scenario.Messages.FROM_NODE;
import static org.quorate.testkit.scenario.Messages.LOCK_REQUEST;
import static org.quorate.testkit.scenario.Messages.OUTCOME_REQUEST;
import static org.quorate.testkit.scenario.Messages.VOTES;
import static org.quorate.testkit.scenario.Messages.matchMessage;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;
import static org.quorate.testkit.scenario.Messages.matchVote;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.Outcome;
import org.quorate.api.TransactionRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Proposal;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.protocol.wire.Route;
import org.quorate.protocol.wire.Vote;
import org.quorate.testkit.simulation.ClusterSettings;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.LinkModel;
import org.quorate.testkit.simulation.network.MessageRule;

/** The decision owners write the receipts of orphans in time, on slow links and under faults. */
class UnpromptedAbortScenarioTest extends ShardedScenario {
  private static final Predicate<Envelope> PROPOSAL_TO_LEARNER =
      envelope ->
          envelope
              .message()
              .getRegisterRequest()
              .getProposal()
              .getLearner()
              .equals(envelope.recipient().getPeer().encode());
  private static final Predicate<Envelope> QUERY_OR_RECOVERY =
      FROM_NODE
          .and(OUTCOME_REQUEST)
          .or(Messages.REGISTER_REQUEST.and(Messages.BALLOT_ZERO.negate()));
  private static final int ORPHAN_COUNT = 20;

  private final List<Call> orphans = new ArrayList<>();
  private SimulatedClient observer;

  @Test
  void takesTurnsWhenHandoffMakesAllTimersOverdue() {
    startOrphans();
    List<Envelope> abortRequests = watchMessages(FROM_NODE.and(LOCK_REQUEST));
    runSeconds(5);
    MessageRule finalMerge = dropMessages(FINAL_MERGE);
    nodeA.restart();
    runSeconds(16);
    assertThat(finalMerge.getMatchCount()).isPositive();
    nodeA.crash();
    nodeB.crash();
    nodeC.crash();
    finalMerge.remove();
    runSeconds(10);

    assertAllAborted();
    assertThat(countAttempts(abortRequests)).isLessThanOrEqualTo(ORPHAN_COUNT * 3 / 2);
  }

  @Test
  void waitsForAttemptThatOutlastsItsTurn() {
    startOrphans();
    List<Envelope> abortRequests = watchMessages(FROM_NODE.and(LOCK_REQUEST));
    runSeconds(10);
    cluster.getNodes().forEach(node -> node.setSyncLatency(Duration.ofMillis(300)));
    runSeconds(SETTLE_BOUND.toSeconds() - 10);

    assertAllAborted();
    assertThat(countAttempts(abortRequests)).isEqualTo(ORPHAN_COUNT);
  }

  @Test
  void commitsAbortWhoseOwnerGetsNoVote() {
    startOrphans();
    dropMessages(VOTES.and(matchMessage(message -> message.getRequestId() != 0)));
    runSeconds(SETTLE_BOUND.toSeconds());

    assertAllAborted();
  }

  /** An abort names the nearest owner as its learner, although that one may have failed. */
  @Test
  void storesAbortWithoutRecoveryIfItsLearnerIsSilent() {
    startOrphans();
    runSeconds(10);
    Map<Long, ByteString> learnersByAttemptId = new HashMap<>();
    dropMessages(
        envelope -> {
          Message message = envelope.message();
          if (message.hasLockRequest()) {
            learnersByAttemptId.put(
                message.getLockRequest().getAttemptId(), message.getLockRequest().getLearner());
          }
          return message.hasOutcomeAnnouncement()
              && envelope
                  .recipient()
                  .getPeer()
                  .encode()
                  .equals(learnersByAttemptId.get(message.getOutcomeAnnouncement().getAttemptId()));
        });
    dropMessages(QUERY_OR_RECOVERY.or(matchMessage(Message::hasRegisterCopy)));
    runSeconds(SETTLE_BOUND.toSeconds() - 10);

    assertThat(learnersByAttemptId).hasSizeGreaterThanOrEqualTo(ORPHAN_COUNT);
    assertAllAborted();
  }

  /** Without queries and recoveries, only the copies of the accepts can prompt an announcement. */
  @Test
  void learnerAnnouncesAbortWhoseProposalItHasMissed() {
    startOrphans();
    runSeconds(10);
    List<Envelope> proposals = watchMessages(PROPOSAL_TO_LEARNER);
    dropMessages(PROPOSAL_TO_LEARNER.or(QUERY_OR_RECOVERY));
    List<Envelope> announcements = watchMessages(matchMessage(Message::hasOutcomeAnnouncement));
    runSeconds(SETTLE_BOUND.toSeconds() - 10);

    assertThat(proposals).hasSizeGreaterThanOrEqualTo(ORPHAN_COUNT);
    for (Envelope proposal : proposals) {
      long attemptId = proposal.message().getRegisterRequest().getAttemptId();
      assertThat(announcements)
          .filteredOn(sent -> sent.message().getOutcomeAnnouncement().getAttemptId() == attemptId)
          .extracting(Envelope::sender)
          .contains(proposal.recipient());
    }
    assertAllAborted();
  }

  @Test
  void learnerAnnouncesAbortWhoseProposalItHasMissedWithOtherSeeds() {
    int queryCount = 0;
    for (long seed = 2; seed <= 6; seed++) {
      orphans.clear();
      queryCount += countQueriesWhileLearnersMissProposals(ClusterSettings.createDefault(seed));
    }

    assertThat(queryCount).isZero();
  }

  /** Returns the number of queries about overdue locks. */
  private int countQueriesWhileLearnersMissProposals(ClusterSettings settings) {
    startOrphans(settings);
    runSeconds(10);
    MessageRule proposals = dropMessages(PROPOSAL_TO_LEARNER);
    List<Envelope> queries =
        watchMessages(FROM_NODE.and(matchMessage(message -> message.hasOutcomeRequest())));
    runSeconds(SETTLE_BOUND.toSeconds() - 10);

    assertThat(proposals.getMatchCount()).isPositive();
    int queryCount = queries.size();
    assertAllAborted();
    return queryCount;
  }

  /** Ranks differ between IDs, so the orphans cover the orders in which the faulty owners act. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2, 4})
  void settlesWithinBoundWhileMinorityReceivesNothing(int firstNodeIndex) {
    startOrphans();
    runSeconds(13);
    dropMessages(
        FROM_NODE.and(
            matchRecipients(cluster.getNodes().subList(firstNodeIndex, firstNodeIndex + 3))));
    runSeconds(SETTLE_BOUND.toSeconds() - 13);

    assertAllAborted();
  }

  /** The owner retransmits its proposal more often than the recovery delay of its co-owners. */
  @Test
  void recoversAbortWhoseOwnerReceivesNothingAfterItsProposal() {
    startOrphans();
    runSeconds(10);
    dropMessages(Messages.ELECTION);
    SimulatedNode proposer =
        findNode(
            awaitMessage(
                    Messages.BALLOT_ZERO.and(UnpromptedAbortScenarioTest::isCountedOnlyBySender))
                .sender());
    dropMessages(matchRecipients(proposer).and(matchSenders(proposer).negate()));
    runSeconds(12);

    // A read would count the accepts itself.
    assertThat(orphans)
        .allSatisfy(
            orphan ->
                assertThat(cluster.getNodes())
                    .anyMatch(
                        node ->
                            NodeState.getStoredRecord(node, getReceiptKey(orphan.id())).getVersion()
                                > 0));
  }

  /** The 30 s start at the end of the partition, because no quorum could know the ID before. */
  @Test
  void settlesIdOfClientThatWasCutOffWithMinority() {
    startCluster(7);
    observer = addClient();
    SimulatedClient client = addClient();
    cluster.isolatePeers(List.of(client, nodeA, nodeB));
    orphans.add(startCommit(client, createCheckedPut("9")));
    awaitLocks(KEY, 1, nodeA, nodeB);
    client.crash();
    runSeconds(24);

    removeNetworkFaults();
    runSeconds(15);

    assertAllAborted();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 120})
  void settlesOrphanWhoseOnlyLockIsSuperseded(int unreachableSeconds) {
    MessageRule outage = supersedeOnlyLockOfOrphan();

    runSeconds(unreachableSeconds);
    outage.remove();
    runSeconds(SETTLE_BOUND.toSeconds() - 1);

    assertAllAborted();
  }

  @Test
  void settlesOrphanWhoseOnlyLockIsSupersededBeforeItsOwnerRestarts() {
    MessageRule outage = supersedeOnlyLockOfOrphan();
    // The sync of this write makes the deletion of the lock durable.
    writeRecords(Map.of(KEY, "7"));
    nodeA.restart();
    runSeconds(1);
    outage.remove();
    runSeconds(SETTLE_BOUND.toSeconds() - 1);

    assertAllAborted();
  }

  /** Without the route, the node first has to rejoin the DHT, which it tries every 8 s. */
  @ParameterizedTest
  @CsvSource({"3, true", "120, false"})
  void settlesOrphanKnownOnlyToReplacedOwner(int unreachableSeconds, boolean awaitsRoute) {
    startShardedCluster(createSettings());
    startOrphanOnOneOwner();
    Route route = getRoute();
    MessageRule outage = dropMessages(OUTCOME_REQUEST);
    if (awaitsRoute) {
      awaitMatches(outage, decisionOwners.size());
    }
    MessageRule partition = dropMessages(matchSenders(nodeA).or(matchRecipients(nodeA)));
    awaitReplacementOfOwner();

    // The node learns that it was replaced before it reaches the decision owners.
    partition.remove();
    waitUntil(
        () ->
            NodeState.getPhase(nodeA, route.getShard(), route.getEpoch()) != RolePhase.ROLE_ACTIVE);
    runSeconds(unreachableSeconds);
    outage.remove();
    List<Envelope> queries = watchMessages(OUTCOME_REQUEST.and(matchSenders(nodeA)));
    cluster.waitUntil(() -> !queries.isEmpty(), Duration.ofMillis(1_500));
    runSeconds(10);

    assertAllAborted();
  }

  @Test
  void settlesOrphanKnownOnlyToOwnerThatWasReplacedWhileStopped() {
    startShardedCluster(createSettings());
    List<Envelope> grants = watchMessages(matchVote(Vote.Kind.GRANTED));
    dropMessages(VOTES.and(matchSenders(nodeA)));
    startOrphanOnOneOwner();
    waitUntil(() -> !grants.isEmpty());
    nodeA.crash();
    awaitReplacementOfOwner();
    assertThat(observer.startPeekOutcome(orphans.get(0).id()).awaitResult())
        .isEqualTo(Outcome.UNKNOWN);

    nodeA.start();
    runSeconds(SETTLE_BOUND.toSeconds() - 1);

    assertAllAborted();
  }

  /** Returns the rule that keeps {@code nodeA} from asking about the orphan. */
  private MessageRule supersedeOnlyLockOfOrphan() {
    startShardedCluster(createSettings());
    SimulatedClient rival = addClient();
    MessageRule outage = dropMessages(OUTCOME_REQUEST);
    startOrphanOnOneOwner();

    assertCommitted(startCommit(rival, createCheckedPut("8")));
    awaitLocks(KEY, 0, nodeA);
    return outage;
  }

  /** Leaves a lock on {@code nodeA} alone, for an ID whose decision record is in another shard. */
  private void startOrphanOnOneOwner() {
    observer = addClient();
    SimulatedClient client = addClient();
    dropMessages(matchSenders(client).and(matchRecipients(nodeA).negate()));
    orphans.add(startCommit(client, createRemoteId(client), createCheckedPut("9")));
    Envelope request = awaitMessage(Messages.LOCK_REQUEST.and(matchSenders(client)));
    sendEarlyRecordLock(client, request, nodeA, KEY, /* expectedVersion= */ 1);
    awaitLocks(KEY, 1, nodeA);
    client.crash();
  }

  /** Waits until {@code nodeA} is replaced, and keeps it from being appointed again. */
  private void awaitReplacementOfOwner() {
    dropMessages(matchMessage(Message::hasStageRequest).and(matchRecipients(nodeA)));
    runSeconds(60);
    assertThat(cluster.getOwners(KEY)).doesNotContain(nodeA);
  }

  private void startOrphans() {
    startOrphans(createSettings());
  }

  private void startOrphans(ClusterSettings settings) {
    startCluster(
        7,
        settings.withLinks(LinkModel.createUniform(Duration.ofMillis(50), Duration.ofMillis(300))));
    observer = addClient();
    SimulatedClient client = addClient();
    dropMessages(VOTES.and(matchRecipients(client)));
    for (int index = 0; index < ORPHAN_COUNT; index++) {
      String key = "orphan/" + index;
      orphans.add(
          startCommit(
              client, TransactionRequest.newBuilder().expect(key, 0).put(key, "1").build()));
    }
    awaitMessage(matchVote(Vote.Kind.GRANTED));
    client.crash();
  }

  private static boolean isCountedOnlyBySender(Envelope request) {
    Proposal proposal = request.message().getRegisterRequest().getProposal();
    return proposal.getBackupsCount() == 0
        && proposal.getLearner().equals(request.sender().getPeer().encode());
  }

  private static long countAttempts(List<Envelope> lockRequests) {
    return lockRequests.stream()
        .map(request -> request.message().getLockRequest().getAttemptId())
        .distinct()
        .count();
  }

  private void assertAllAborted() {
    assertThat(orphans.stream().map(orphan -> observer.startPeekOutcome(orphan.id())).toList())
        .allSatisfy(outcome -> assertThat(outcome.awaitResult()).isEqualTo(Outcome.ABORTED));
  }
}
