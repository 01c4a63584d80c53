package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.ANNOUNCEMENT;
import static org.quorate.testkit.scenario.Messages.CHANGE;
import static org.quorate.testkit.scenario.Messages.FROM_NODE;
import static org.quorate.testkit.scenario.Messages.LOCK_REQUEST;
import static org.quorate.testkit.scenario.Messages.OUTCOME;
import static org.quorate.testkit.scenario.Messages.PREPARE;
import static org.quorate.testkit.scenario.Messages.REGISTER_REPLY;
import static org.quorate.testkit.scenario.Messages.REGISTER_REQUEST;
import static org.quorate.testkit.scenario.Messages.TO_NODE;
import static org.quorate.testkit.scenario.Messages.VOTES;
import static org.quorate.testkit.scenario.Messages.matchMessage;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.Outcome;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.client.revival.RevivalPlan;
import org.quorate.protocol.Ballots;
import org.quorate.protocol.Records;
import org.quorate.protocol.routing.Branches;
import org.quorate.protocol.transaction.paxos.StagedProof;
import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.KeyChange;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Proposal;
import org.quorate.protocol.wire.QuorumOrigin;
import org.quorate.protocol.wire.RegisterReply;
import org.quorate.protocol.wire.RegisterRequest;
import org.quorate.protocol.wire.Route;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageRule;

/**
 * A partition ends while a fork has granted an attempt's locks (R7). The fork has {@link #KEY} at
 * version 4, and the chosen chain has "ada" at version 2.
 */
class ForkedLockScenarioTest extends ForkScenario {
  @ParameterizedTest
  @ValueSource(ints = {1, 12})
  void votesOfForkYieldNoCommittedResultOnChosenChain(int forkHandoffCount) {
    startForkAtVersionFour(7, forkHandoffCount);

    Call call = proposeAcrossChains(client -> startCommit(client, createPutAfterFork()));

    assertThat(call.awaitResult()).isNotInstanceOf(TransactionResult.Committed.class);
    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.ABORTED);
    assertChosenRecord(2, "ada");
  }

  @ParameterizedTest
  @CsvSource({"7, 1", "7, 12", "20, 1"})
  void readLocksOfForkOverwriteNoRecordOfChosenChain(int nodeCount, int forkHandoffCount) {
    startForkAtVersionFour(nodeCount, forkHandoffCount);

    Call call =
        proposeAcrossChains(
            client -> startTransaction(client, createReadAndCommit(KEY, createPutAfterFork())));

    assertThat(call.awaitResult()).isNotInstanceOf(TransactionResult.Committed.class);
    assertChosenRecord(2, "ada");
  }

  /** With 20 nodes the chosen chain has split, so the two keys have different owners there. */
  @ParameterizedTest
  @CsvSource({"7, 1", "20, 1"})
  void functionThatHasReadForkRunsAgainOnChosenChain(int nodeCount, int forkHandoffCount) {
    startForkAtVersionFour(nodeCount, forkHandoffCount);
    List<VersionedValue> recordsSeenWithOtherKey = new ArrayList<>();

    Call call =
        startTransaction(
            forkClient,
            transaction ->
                transaction.read(
                    List.of(KEY),
                    first -> {
                      partition.heal();
                      copyChosenRoutes();
                      transaction.read(
                          List.of(OTHER_KEY),
                          second -> {
                            recordsSeenWithOtherKey.add(first.get(KEY));
                            transaction.commit(
                                TransactionRequest.newBuilder()
                                    .put(KEY, first.get(KEY).getString() + " and bob")
                                    .put(OTHER_KEY, "paid")
                                    .build());
                          },
                          () -> {});
                    },
                    () -> {}));

    assertCommitted(call);
    assertThat(recordsSeenWithOtherKey).containsExactly(createValue(2, "ada"));
    assertChosenRecord(3, "ada and bob");
    assertThat(cluster.readRecords(List.of(OTHER_KEY))).containsEntry(OTHER_KEY, "paid");
  }

  /** One owner of the fork, in a lower, equal or higher epoch, answers before the redirect. */
  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 1})
  void singleGrantOfForkChangesNoRecordOfChosenQuorum(int forkEpochOffset) {
    startForkAtVersionFour(7, /* forkHandoffCount= */ 1);
    raiseForkEpoch(forkEpochOffset);
    dropMessages(VOTES.and(matchSenders(nodeB)));
    List<Envelope> requests = watchMessages(LOCK_REQUEST.and(matchSenders(forkClient)));
    Call call = startCommit(forkClient, createBlindPut("bob"));
    awaitMessage(VOTES.and(matchSenders(nodeA)));
    cluster.runFor(Duration.ofMillis(100));

    reconnectClients();
    copyChosenRoutes();

    assertCommitted(call);
    assertThat(
            requests.stream()
                .map(sent -> sent.message().getLockRequest().getAttemptId())
                .distinct())
        .hasSize(1);
    removeNetworkFaults();
    assertChosenRecord(3, "bob");
  }

  /** The partition ends in the second phase of a recovery, or in the delivery of its writes. */
  @ParameterizedTest
  @CsvSource({
    "false, false, false",
    "true, false, false",
    "true, true, false",
    "false, false, true"
  })
  void recoveryOnForkOverwritesNoRecordOfChosenChain(
      boolean isCarried, boolean endsInDelivery, boolean isStaged) {
    startForkAtVersionFour(7, /* forkHandoffCount= */ 1);
    cluster.setStagedCommitPermitted(isStaged);
    Predicate<Envelope> toFork = matchRecipients(nodeA, nodeB);
    dropMessages(ANNOUNCEMENT.or(matchMessage(Message::hasRegisterCopy)).and(toFork));
    dropMessages(REGISTER_REPLY.and(matchRecipients(forkClient)));
    if (isCarried) {
      dropMessages(CHANGE.and(FROM_NODE.negate()).and(toFork));
      CarriedProposal.replaceNextProposal(cluster, forkClient, write -> write);
    }
    Predicate<Envelope> lastStep =
        FROM_NODE.and(endsInDelivery ? LOCK_REQUEST : REGISTER_REQUEST.and(PREPARE.negate()));
    dropMessages(lastStep.and(toFork));
    List<Envelope> accepts =
        watchMessages(
            matchMessage(
                message ->
                    isStaged
                        ? StagedProof.isStagedAccept(message.getRegisterReply())
                        : Records.isCommit(
                            message.getRegisterReply().getRegister().getAccepted())));
    Call call = startTransaction(forkClient, createReadAndCommit(KEY, createPutAfterFork()));
    waitUntil(() -> accepts.stream().map(Envelope::sender).distinct().count() == 2);
    cluster.isolatePeers(List.of(forkClient));
    awaitMessage(lastStep);

    partition.heal();

    assertChosenRecord(2, "ada");
    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.ABORTED);
  }

  /** The requests of the fork's commit reach A again, once it has joined the chosen chain. */
  @Test
  void formerOwnerOfForkForgetsItsDecisions() {
    startForkAtVersionFour(7, /* forkHandoffCount= */ 1);
    List<Envelope> requests =
        watchMessages(
            CHANGE.or(REGISTER_REQUEST).and(matchSenders(forkClient)).and(matchRecipients(nodeA)));
    assertCommitted(startCommit(forkClient, createBlindPut("bob")));
    partition.heal();
    runSeconds(60);
    cluster.waitUntilSettled();
    List<Envelope> outcomes = watchMessages(OUTCOME.and(matchSenders(nodeA)));

    for (Envelope request : List.copyOf(requests)) {
      Message.Builder message = request.message().toBuilder().clearRouteBranches();
      forkClient.execute(
          () -> forkClient.getSession().getContext().send(nodeA.getHost().getPeer(), message));
    }

    assertChosenRecord(2, "ada");
    assertThat(outcomes)
        .noneMatch(outcome -> Records.isCommit(outcome.message().getOutcomeReply().getDecision()));
  }

  /** The fork answers the read, and the chosen chain its validation. */
  @Test
  void snapshotOfForkIsNotValidatedByChosenChain() {
    startForkAtVersionFour(7, /* forkHandoffCount= */ 1);
    MessageRule validations =
        dropMessages(
            matchMessage(message -> message.getReadRequest().getLatestTimestampsOnly())
                .and(matchRecipients(nodeA, nodeB)));
    var snapshot = forkClient.startSnapshot(List.of(KEY, OTHER_KEY));
    awaitMatches(validations, 1);

    partition.heal();

    assertThat(snapshot.awaitResult().orElseThrow()).containsEntry(KEY, createValue(2, "ada"));
  }

  /** Both chains get the attempt's first requests, and only the chosen one its proposal. */
  @Test
  void abandonOfForkEndsNoAttemptOnChosenChain() {
    startForkAtVersionFour(7, /* forkHandoffCount= */ 1);
    Predicate<Envelope> fromFork = matchSenders(nodeA, nodeB);
    dropMessages(fromFork.and(VOTES.or(REGISTER_REPLY)).and(matchRecipients(forkClient)));
    Predicate<Envelope> toNetwork = matchRecipients(nodeC, forkClient);
    MessageRule outcomes = holdMessages(OUTCOME.and(fromFork).and(toNetwork));
    Predicate<Envelope> isCrossing =
        envelope -> fromFork.test(envelope) != matchRecipients(nodeA, nodeB).test(envelope);
    dropMessages(isCrossing.and(FROM_NODE).and(TO_NODE).and(OUTCOME.negate()));
    dropMessages(
        matchSenders(forkClient).and(matchRecipients(nodeA, nodeB)).and(LOCK_REQUEST.negate()));
    MessageRule realOwners =
        dropMessages(matchSenders(forkClient).and(matchRecipients(nodeA, nodeB).negate()));
    partition.heal();
    Call call = startCommit(forkClient, createBlindPut("bob"));
    awaitLocks(KEY, 1, nodeA, nodeB);
    dropMessages(matchSenders(forkClient).and(matchRecipients(nodeA, nodeB)));
    awaitMatches(outcomes, 2);
    MessageRule accepts = holdMessages(REGISTER_REPLY.and(fromFork.negate()));
    realOwners.remove();
    awaitMatches(accepts, 4);
    List<Envelope> forwardedAbandons =
        watchMessages(
            fromFork
                .negate()
                .and(
                    matchMessage(
                        message -> message.getOutcomeAnnouncement().getDecision().getAbandon())));

    awaitLocks(KEY, 1, nodeC);
    outcomes.release();
    cluster.runFor(Duration.ofMillis(100));
    assertThat(NodeState.countStoredLocks(nodeC, KEY)).isOne();
    accepts.release();

    assertCommitted(call);
    assertThat(forwardedAbandons).isEmpty();
    runSeconds(60);
    assertThat(informedClient.readSnapshot(List.of(KEY))).containsEntry(KEY, createValue(3, "bob"));
    // Until the nodes of the two chains hear each other, a new client may reach either one.
    removeNetworkFaults();
    assertChosenRecord(3, "bob");
  }

  /** The acceptor judges the origin of another shard by its cached route. */
  @ParameterizedTest
  @CsvSource({"0, ACCEPTED", "1, REJECTED"})
  void decisionOwnerRejectsGrantsFromForkOfAnotherShard(
      int branchOffset, RegisterReply.Kind expected) {
    startCluster(20);
    Route route = getRoute();
    SimulatedClient client = addClient();
    TransactionId id =
        Stream.generate(client::createTransactionId)
            .limit(1_000)
            .filter(
                other ->
                    getConfiguration(getReceiptKey(other)).getRoute().getShard() != route.getShard()
                        && cluster.getDecisionOwners(other).contains(nodeA))
            .findFirst()
            .orElseThrow();
    QuorumOrigin origin = createOrigin(branchOffset);

    RegisterReply reply =
        callRegister(
            client,
            nodeA,
            id,
            RegisterRequest.newBuilder()
                .setProposal(
                    Proposal.newBuilder().setDecision(Records.ABANDON).addOrigins(origin)));

    assertThat(reply.getKind()).isEqualTo(expected);
  }

  /** A decision shard that knows nothing of the fork has accepted the COMMIT. */
  @ParameterizedTest
  @CsvSource({"0, 2, bob", "1, 1, 10"})
  void recoveryDeliversNoWriteUnderLockOfFork(
      int branchOffset, long expectedVersion, String expectedValue) {
    startCluster(3, createSettings().withoutInvariantChecks());
    SimulatedClient client = addClient();
    TransactionId id = client.createTransactionId();

    acceptCommit(client, id, getCreationMillis(id), createOrigin(branchOffset));

    assertChosenRecord(expectedVersion, expectedValue);
    assertThat(cluster.countLocks()).isZero();
  }

  /**
   * The lock is from the epoch after the adopted one: of the original network, whose commit has a
   * future timestamp, or of a fork, whose commit precedes the adoption.
   */
  @ParameterizedTest
  @CsvSource({"0, 300000, 2, bob", "1, 0, 1, 10"})
  void adoptedShardTakesWriteOfOriginalNetworkAndNotOfFork(
      int branchOffset, long timestampOffsetMillis, long expectedVersion, String expectedValue) {
    startCluster(3, createSettings().withoutInvariantChecks());
    SimulatedClient client = addClient();
    TransactionId id = client.createTransactionId();
    long epoch = getRoute().getEpoch();
    QuorumOrigin origin = createOrigin(branchOffset).toBuilder().setEpoch(epoch + 1).build();
    cluster.getNodes().forEach(SimulatedNode::crash);
    runSeconds(5);
    cluster.getNodes().forEach(SimulatedNode::adoptStore);
    cluster.getNodes().forEach(SimulatedNode::start);
    runSeconds(30);

    acceptCommit(client, id, getCreationMillis(id) + timestampOffsetMillis, origin);

    assertChosenRecord(expectedVersion, expectedValue);
    assertThat(resolveOutcome(id))
        .isEqualTo(branchOffset == 0 ? Outcome.COMMITTED : Outcome.EXPIRED);
  }

  /** The lost owners are only cut off, and have granted the lock after the revival. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void revivedShardRefusesWriteOfLaterTransactionOnLostChain(boolean idPrecedesRevival) {
    startCluster(3, createSettings().withoutInvariantChecks());
    QuorumOrigin origin = createOrigin(/* branchOffset= */ 0);
    TransactionId earlierId = addClient().createTransactionId();
    reviveOnNodeA();
    SimulatedClient client = addClient();
    TransactionId laterId = client.createTransactionId();
    TransactionId id = idPrecedesRevival ? earlierId : laterId;

    acceptCommit(client, id, getCreationMillis(laterId), origin);

    assertChosenRecord(getFloor() + 1, "10");
    assertThat(resolveOutcome(id)).isEqualTo(Outcome.EXPIRED);
  }

  /** Before the revival, the lost owners had committed versions that A lacks. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 5})
  void writeFromBeforeRevivalReplacesNoCommitOfRevivedShard(long readVersion) {
    startCluster(3, createSettings().withoutInvariantChecks());
    QuorumOrigin origin = createOrigin(/* branchOffset= */ 0);
    TransactionId id = addClient().createTransactionId();
    reviveOnNodeA();
    assertCommitted(startCommit(createRevivedPut("ada")));

    acceptCommit(addClient(), id, getCreationMillis(id), origin, readVersion);

    assertChosenRecord(getFloor() + 2, "ada");
    assertThat(resolveOutcome(id)).isEqualTo(Outcome.EXPIRED);
  }

  /** Causes handoffs until the fork's epoch is {@code offset} above that of the chosen chain. */
  private void raiseForkEpoch(int offset) {
    runSeconds(120);
    long expectedEpoch = readEpoch(informedClient) + offset;
    while (readEpoch(forkClient) < expectedEpoch) {
      nodeB.restart();
      runSeconds(20);
    }
    assertThat(readEpoch(forkClient) - readEpoch(informedClient)).isEqualTo(offset);
  }

  private static long readEpoch(SimulatedClient client) {
    client.readSnapshot(List.of(KEY));
    return client.getSession().getRouteCache().getRoutes().get(0).getEpoch();
  }

  /** Starts a call, and ends the partition at its proposal, which only the chosen chain gets. */
  private Call proposeAcrossChains(Function<SimulatedClient, Call> callStarter) {
    MessageRule proposals = dropMessages(REGISTER_REQUEST.and(matchRecipients(nodeA, nodeB)));
    Call call = callStarter.apply(forkClient);
    awaitMatches(proposals, 1);
    partition.heal();
    return call;
  }

  private void reviveOnNodeA() {
    List.of(nodeB, nodeC).forEach(SimulatedNode::crash);
    cluster.setBootstrapNodes(List.of(nodeA));
    runSeconds(30);
    SimulatedClient operator = cluster.addClient();
    operator
        .startRevival(RevivalPlan.createPlans(operator.getNetworkStatus()).get(0))
        .awaitResult();
    runSeconds(5);
  }

  /**
   * Has A and B, if it runs, accept a {@link CarriedProposal} that writes "bob" under a lock of
   * {@code origin}.
   */
  private void acceptCommit(
      SimulatedClient client, TransactionId id, long commitMillis, QuorumOrigin origin) {
    acceptCommit(client, id, commitMillis, origin, /* readVersion= */ 1);
  }

  private void acceptCommit(
      SimulatedClient client,
      TransactionId id,
      long commitMillis,
      QuorumOrigin origin,
      long readVersion) {
    Proposal.Builder proposal =
        Proposal.newBuilder()
            .setDecision(Records.createCommit(1_000 * commitMillis))
            .addWrites(createWrite(getReceiptKey(id), 0, ""))
            .addWrites(
                createWrite(ByteString.copyFromUtf8(KEY), readVersion, "bob")
                    .setLockOrigin(origin));
    for (SimulatedNode owner : Stream.of(nodeA, nodeB).filter(SimulatedNode::isRunning).toList()) {
      callRegister(
          client,
          owner,
          id,
          RegisterRequest.newBuilder().setBallot(Ballots.FIRST_RECOVERY).setProposal(proposal));
    }
  }

  private void assertChosenRecord(long version, String value) {
    runSeconds(60);
    assertThat(addClient().readSnapshot(List.of(KEY)))
        .containsEntry(KEY, createValue(version, value));
  }

  /**
   * Returns the configuration of {@link #KEY}, which is a fork unless {@code branchOffset} is 0.
   */
  private QuorumOrigin createOrigin(int branchOffset) {
    Route route = getRoute();
    return QuorumOrigin.newBuilder()
        .setShard(route.getShard())
        .setEpoch(route.getEpoch())
        .setBranch(Branches.getRoleId(route).getBranch() + branchOffset)
        .build();
  }

  private static KeyChange.Builder createWrite(ByteString key, long expectedVersion, String value) {
    Change.Replace.Builder replace =
        Change.Replace.newBuilder()
            .setExpectedVersion(expectedVersion)
            .setValue(ByteString.copyFromUtf8(value));
    return KeyChange.newBuilder().setKey(key).setChange(Change.newBuilder().setReplace(replace));
  }

  /** Returns a put that expects version 4, which only the fork has. */
  private static TransactionRequest createPutAfterFork() {
    return TransactionRequest.newBuilder().expect(KEY, 4).put(KEY, "bob").build();
  }
}
