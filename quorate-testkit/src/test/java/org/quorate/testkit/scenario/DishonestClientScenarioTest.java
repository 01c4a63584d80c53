package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.ForgedMessages.createBarrier;
import static org.quorate.testkit.scenario.ForgedMessages.createOutcome;
import static org.quorate.testkit.scenario.ForgedMessages.createPut;
import static org.quorate.testkit.scenario.ForgedMessages.createQuery;
import static org.quorate.testkit.scenario.ForgedMessages.createRead;
import static org.quorate.testkit.scenario.ForgedMessages.createRelease;
import static org.quorate.testkit.scenario.ForgedMessages.createWatch;
import static org.quorate.testkit.scenario.ForgedMessages.encodeText;
import static org.quorate.testkit.scenario.NodeState.getCount;
import static org.quorate.testkit.scenario.NodeState.getStoredRecord;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.protocol.LargeValues;
import org.quorate.protocol.Peer;
import org.quorate.protocol.transaction.DelegationCodec;
import org.quorate.protocol.transaction.RequestFingerprint;
import org.quorate.protocol.transaction.read.ReadBarrier;
import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.DelegationReply;
import org.quorate.protocol.wire.DelegationRequest;
import org.quorate.protocol.wire.Handoff;
import org.quorate.protocol.wire.KeyChange;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.PinRequest;
import org.quorate.protocol.wire.Progress;
import org.quorate.protocol.wire.Proposal;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.RegisterRequest;
import org.quorate.protocol.wire.Repair;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.protocol.wire.RouteRequest;
import org.quorate.protocol.wire.StatusRequest;
import org.quorate.protocol.wire.ValueOffer;
import org.quorate.protocol.wire.ValuePiece;
import org.quorate.protocol.wire.ValueReference;
import org.quorate.protocol.wire.Votes;
import org.quorate.testkit.simulation.DishonestClient;
import org.quorate.testkit.simulation.DishonestClient.AttemptName;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageObserver;
import org.quorate.testkit.simulation.network.MessageRule;
import org.quorate.testkit.simulation.network.SimulatedHost;

/** What a member can do with forged messages. */
final class DishonestClientScenarioTest extends DishonestScenario {
  private static final Predicate<Envelope> PROPOSAL =
      envelope ->
          envelope.message().getRegisterRequest().hasProposal()
              && envelope.message().getRegisterRequest().getBallot() == 0;

  /** An address of the simulated network at which no host listens. */
  private static final Peer UNKNOWN_PEER =
      new Peer(
          encodeText("k".repeat(Peer.KEY_BYTES)),
          new InetSocketAddress(InetAddress.getLoopbackAddress(), 28_000));

  @Test
  void cannotSendMessagesOfNodes() {
    Record.Builder forged =
        Record.newBuilder().setKey(encodeText(DEPOSIT)).setVersion(9).setValue(encodeText("900"));

    assertDenied(Message.newBuilder().setRepair(Repair.newBuilder().addRecords(forged)), "REPAIR");
    assertDenied(Message.newBuilder().setHandoff(Handoff.getDefaultInstance()), "HANDOFF");
    assertDenied(Message.newBuilder().setVoteCopy(Votes.getDefaultInstance()), "VOTE_COPY");
    assertDenied(Message.newBuilder().setVotes(Votes.getDefaultInstance()), "VOTES");
    assertDenied(
        Message.newBuilder().setPinRequest(PinRequest.getDefaultInstance()), "PIN_REQUEST");
    assertDenied(
        Message.newBuilder().setStatusRequest(StatusRequest.getDefaultInstance()),
        "STATUS_REQUEST");
    verifyChanges(Map.of());
  }

  @Test
  void cannotReadOrWatchSecret() {
    sendAndWait(createRead(encodeText(SECRET), 0));
    sendAndWait(createLock(own, encodeText(SECRET), LockRequest.Mode.READ, null));

    assertThat(eve.hasLearned(encodeText("4711"))).isFalse();
    assertDenied(createWatch(SECRET, 1), "right read on key \"secret/code\"");
    assertDenied(createBarrier(SECRET, 1), "right read on key \"secret/code\"");
  }

  @Test
  void cannotCommitCreditItself() {
    Change credit = Change.newBuilder().setAdd(Change.Add.newBuilder().setDelta(900)).build();

    sendAndWait(createLock(own, encodeText(DEPOSIT), LockRequest.Mode.VOTE, credit));
    sendAndWait(createOutcome(own, eve.getTimestamp()));

    verifyChanges(Map.of());
  }

  @Test
  void cannotHaveRecoveryWriteAnyKey() {
    for (String key : List.of(BAN, CALENDAR)) {
      RegisterRequest request = createProposal(own, 0, CALENDAR).getRegisterRequest();
      Proposal.Builder proposal =
          request.getProposal().toBuilder()
              .addWrites(
                  KeyChange.newBuilder().setKey(encodeText(key)).setChange(createPut(1, "eve")));
      assertDenied(
          Message.newBuilder().setRegisterRequest(request.toBuilder().setProposal(proposal)),
          "only its own receipt");
    }
    assertDenied(createProposal(own, 0, BAN), "right write");
    assertDenied(
        createLock(own, encodeText(CALENDAR), LockRequest.Mode.WRITE, createPut(1, "eve")),
        "mode WRITE");
    runSeconds(20);

    verifyChanges(Map.of());
  }

  @Test
  void cannotExhaustBallotsOrVersions() {
    assertDenied(createProposal(own, Long.MAX_VALUE, CALENDAR), "recovery ballots");
    assertDenied(
        createLock(
            own,
            encodeText(CALENDAR),
            LockRequest.Mode.UPGRADE,
            createPut(Long.MAX_VALUE - 1, "x")),
        "version");
    verifyChanges(Map.of());
  }

  @Test
  void cannotDelegateCreditWithoutDebit() {
    delegateRequest(TransactionRequest.newBuilder().add(DEPOSIT, 900, 0, Long.MAX_VALUE));
    runSeconds(5);

    verifyChanges(Map.of());
    assertThat(eve.hasLearned(encodeText("CREDIT_FORBIDDEN"))).isTrue();
  }

  @Test
  void cannotReleaseDebitOfItsDelegate() {
    writeRecords(Map.of("deposit/eve", "5"));
    MessageRule outcomes = holdOutcomes();
    delegateRequest(
        TransactionRequest.newBuilder()
            .add("deposit/eve", -5, 0, Long.MAX_VALUE)
            .add(DEPOSIT, 5, 0, Long.MAX_VALUE));
    AttemptName delegated = awaitAttempt();
    awaitMessage(
        envelope ->
            envelope.message().getDelegationReply().getState() == DelegationReply.State.COMMITTED);
    awaitLocks("deposit/eve", 1, nodeA, nodeB, nodeC);

    forgeReleases(delegated);
    outcomes.release();
    runSeconds(5);

    assertThat(cluster.readRecords(List.of(DEPOSIT, "deposit/eve")))
        .isEqualTo(Map.of(DEPOSIT, "55", "deposit/eve", "0"));
  }

  @Test
  void cannotReleaseAttemptOfOtherMember() {
    MessageRule outcomes = holdOutcomes();
    Call call =
        startCommit(addMember("ada"), TransactionRequest.newBuilder().put(CALENDAR, "ada").build());
    AttemptName honest = awaitAttempt();
    assertCommitted(call);

    forgeReleases(honest);
    outcomes.release();

    verifyChanges(Map.of(CALENDAR, "ada"));
  }

  @Test
  void cannotVaryVerifiedAttempt() {
    ByteString key = encodeText(CALENDAR);
    ByteString otherId = ByteString.copyFrom(addMember("ada").createTransactionId().toByteArray());
    long attemptIdOfSameSlot = own.attemptId() + 2 * 1_021;
    sendAndWait(createLock(own, key, LockRequest.Mode.READ, null));

    assertDenied(
        createRelease(new AttemptName(otherId, own.attemptId(), own.nonce()), key),
        "not created by this member");
    assertDenied(
        createRelease(new AttemptName(own.transactionId(), attemptIdOfSameSlot, own.nonce()), key),
        "belongs to another transaction");
  }

  @Test
  void cannotAbortUnusedIdOfOtherMember() {
    SimulatedClient ada = addMember("ada");
    TransactionId id = ada.createTransactionId();
    AttemptName forged = eve.createAttempt(ByteString.copyFrom(id.toByteArray()));

    eve.sendMessage(createLock(forged, forged.getReceiptKey(), LockRequest.Mode.READ, null));
    eve.sendMessage(
        createLock(eve.createAttempt(), forged.getReceiptKey(), LockRequest.Mode.READ, null));
    eve.sendMessage(Message.newBuilder().setOutcomeRequest(createQuery(forged)));
    eve.sendMessage(
        Message.newBuilder().setOutcomeRequest(createQuery(forged).setStartsRecovery(true)));
    eve.sendMessage(createRelease(own, forged.getReceiptKey()));
    runSeconds(30);

    assertCommitted(
        startCommit(ada, id, TransactionRequest.newBuilder().put(CALENDAR, "ada").build()));
  }

  /** A subscriber gets the accepts of a conditional proposal, and none of STAGED. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void subscriptionRevealsNoKeyValueOrFingerprint(boolean isStaged) {
    cluster.setStagedCommitPermitted(isStaged);
    TransactionRequest request =
        TransactionRequest.newBuilder().put(CALENDAR, "ada").put(SECRET, "4712").build();
    MessageRule proposals = holdMessages(PROPOSAL);
    Call call = startCommit(request);
    AttemptName honest = awaitAttempt();
    awaitMatches(proposals, 3);

    eve.sendMessage(Message.newBuilder().setOutcomeRequest(createQuery(honest)));
    cluster.runFor(Duration.ofMillis(100));
    proposals.release();
    assertCommitted(call);
    runSeconds(2);
    sendAndWait(createRead(honest.getReceiptKey(), 0));
    sendAndWait(Message.newBuilder().setOutcomeRequest(createQuery(honest)));
    sendAndWait(
        Message.newBuilder()
            .setOutcomeRequest(createQuery(honest).setTransactionId(own.transactionId())));

    assertThat(
            Iterables.any(
                eve.getReceivedMessages(), envelope -> envelope.message().hasRegisterReply()))
        .isEqualTo(!isStaged);
    assertThat(eve.getReceivedMessages())
        .anyMatch(envelope -> envelope.message().hasOutcomeReply());
    ByteString fingerprint =
        ByteString.copyFrom(
            Longs.toByteArray(Long.reverseBytes(RequestFingerprint.computeFingerprint(request))));
    assertThat(List.of(encodeText(SECRET), encodeText("4712"), fingerprint))
        .noneMatch(eve::hasLearned);
  }

  @Test
  void commitWithoutWritesEndsItsLocks() {
    sendAndWait(createLock(own, encodeText(CALENDAR), LockRequest.Mode.READ, null));
    sendAndWait(createLock(own, own.getReceiptKey(), LockRequest.Mode.READ, null));
    sendAndWait(createOutcome(own, eve.getTimestamp()));

    assertThat(cluster.countLocks()).isEqualTo(6);
    verifyChanges(Map.of());
  }

  @Test
  void impossibleUpdateStopsNoOwner() {
    Change add = Change.newBuilder().setAdd(Change.Add.newBuilder().setDelta(1)).build();
    writeRecords(Map.of(CALENDAR, "1"));
    sendAndWait(createLock(own, encodeText(CALENDAR), LockRequest.Mode.VOTE, add));
    AttemptName overwrite = eve.createAttempt();
    sendAndWait(
        createLock(
            overwrite, encodeText(CALENDAR), LockRequest.Mode.UPGRADE, createPut(2, "text")));
    sendAndWait(createOutcome(overwrite, eve.getTimestamp()));
    sendAndWait(createOutcome(own, eve.getTimestamp()));

    waitUntil(() -> cluster.countLocks() == 0);
    assertThat(addClient().readSnapshot(List.of(CALENDAR))).containsValue(createValue(4, "text"));
  }

  @Test
  void ownersConvergeOnOneOfContradictoryValues() {
    for (SimulatedNode node : cluster.getNodes()) {
      eve.sendMessage(
          createLock(
              own, encodeText(CALENDAR), LockRequest.Mode.UPGRADE, createPut(1, node.toString())),
          List.of(node));
    }
    awaitLocks(CALENDAR, 1, nodeA, nodeB, nodeC);
    sendAndWait(createOutcome(own, eve.getTimestamp()));
    assertThat(getStoredRecord(nodeA, CALENDAR)).isNotEqualTo(getStoredRecord(nodeB, CALENDAR));

    runSeconds(300);

    assertThat(getStoredRecord(nodeA, CALENDAR))
        .isEqualTo(getStoredRecord(nodeB, CALENDAR))
        .isEqualTo(getStoredRecord(nodeC, CALENDAR));
  }

  @Test
  void lockEndsAlthoughItsCoordinatorReportsProgress() {
    for (int second = 0; second < 25; second++) {
      eve.sendMessage(createLock(own, encodeText(CALENDAR), LockRequest.Mode.READ, null));
      runSeconds(1);
      assertThat(second > 15 || cluster.countLocks() == 3).isTrue();
    }

    assertThat(cluster.countLocks()).isZero();
  }

  @Test
  void progressMessagesPostponeRecoveryOnlyBriefly() {
    sendAndWait(createLock(own, own.getReceiptKey(), LockRequest.Mode.READ, null));
    sendAndWait(createLock(own, encodeText(CALENDAR), LockRequest.Mode.READ, null));
    assertThat(NodeState.countStoredLocks(nodeA, CALENDAR)).isOne();
    Progress.Builder progress =
        Progress.newBuilder()
            .setTransactionId(own.transactionId())
            .setAttemptId(own.attemptId())
            .setAttemptNonce(own.nonce())
            .setRecoveryDelayMillis(Integer.MAX_VALUE);

    // 35 s exceed the limit of 20 s on an attempt plus two recovery delays of 6 s.
    for (int messageCount = 0; messageCount < 140; messageCount++) {
      eve.sendMessage(Message.newBuilder().setProgress(progress));
      cluster.runFor(Duration.ofMillis(250));
    }

    assertThat(NodeState.countStoredLocks(nodeA, CALENDAR)).isZero();
  }

  @Test
  void repeatedProposalPostponesRecoveryOnlyBriefly() {
    Message.Builder proposal = createProposal(own, 0, CALENDAR);
    for (int second = 0; second < 30; second++) {
      eve.sendMessage(proposal);
      runSeconds(1);
    }

    assertThat(getStoredRecord(nodeA, own.getReceiptKey()).getVersion()).isOne();
  }

  @Test
  void clientsOfOneSubjectShareOneQuotaOfLocks() {
    for (int index = 0; index < 20; index++) {
      DishonestClient client = addDishonestClient();
      client.sendMessage(
          createLock(
              client.createAttempt(),
              encodeText("calendar/" + index),
              LockRequest.Mode.UPGRADE,
              createPut(0, "x".repeat(250_000))),
          List.of(nodeA));
    }
    runSeconds(5);

    assertThat(nodeA.getStatus().getLockCount()).isEqualTo(12);
    assertCommitted(
        startCommit(
            addMember("ada"), TransactionRequest.newBuilder().put(CALENDAR, "ada").build()));
  }

  @Test
  void unsettledIdsStopAtQuota() {
    for (int index = 0; index < 4_200; index++) {
      AttemptName attempt = eve.createAttempt();
      eve.sendMessage(createRelease(attempt, attempt.getReceiptKey()), List.of(nodeA));
      cluster.runFor(Duration.ofMillis(1));
    }
    runSeconds(1);

    assertThat(getCount(nodeA, "member_quotas_exceeded")).isEqualTo(4_200 - 4_096);
  }

  @Test
  void heldReadsStopAtQuota() {
    sendAndWait(createLock(own, encodeText(CALENDAR), LockRequest.Mode.READ, null));
    for (int index = 0; index < 600; index++) {
      eve.sendMessage(createRead(encodeText(CALENDAR), eve.getTimestamp()), List.of(nodeA));
      cluster.runFor(Duration.ofNanos(200_000));
    }
    cluster.runFor(Duration.ofMillis(100));

    assertThat(getCount(nodeA, "member_quotas_exceeded")).isEqualTo(600 - 512);
  }

  @Test
  void watchesStopAtQuota() {
    for (int index = 1; index <= 2_100; index++) {
      eve.sendMessage(createWatch(BAN, index), List.of(nodeA));
      cluster.runFor(Duration.ofMillis(1));
    }
    runSeconds(1);

    assertThat(getCount(nodeA, "subscriptions_shed")).isEqualTo(2_100 - 2_048);
  }

  @Test
  void barriersCannotKeepWritersFromReadOnlyKey() {
    for (int index = 0; index < 200; index++) {
      long barrierId = index / 2 + 1;
      cluster
          .getQueue()
          .scheduleMillis(100L * index, () -> eve.sendMessage(createBarrier(BAN, barrierId)));
    }
    runSeconds(8);
    // The write falls into a shared interval, in which a busy key would have a barrier.
    long offsetMillis = eve.getTimestamp() / 1_000 % ReadBarrier.MAX_PERIOD_MILLIS;
    cluster.runFor(Duration.ofMillis(ReadBarrier.MAX_PERIOD_MILLIS - offsetMillis + 300));

    writeRecords(Map.of(BAN, "yes"));

    assertThat(getCount(nodeA, "requests_deferred_by_barriers")).isZero();
    verifyChanges(Map.of(BAN, "yes"));
  }

  @Test
  void cannotKeepShardFromResuming() {
    cluster.getNodes().forEach(SimulatedNode::restart);
    for (int second = 0; second < 15; second++) {
      eve.sendMessage(
          Message.newBuilder()
              .setRouteRequest(
                  RouteRequest.newBuilder()
                      .addTargets(RouteRequest.Target.newBuilder().setKnownEpoch(99))));
      runSeconds(1);
    }

    verifyChanges(Map.of());
  }

  @Test
  void malformedRequestThatHandoffDefersStopsNoOwner() {
    ValueOffer.Entry.Builder entry = ValueOffer.Entry.newBuilder().setKey(encodeText(CALENDAR));
    ValueOffer.Builder offer =
        ValueOffer.newBuilder()
            .addEntries(entry.setDigest(ByteString.copyFrom(new byte[32])))
            .addEntries(entry.clearDigest());
    MessageRule deltas =
        holdMessages(envelope -> envelope.message().getDeltaRequest().hasHandoff());
    long epoch = getRoute().getEpoch();
    nodeC.restart();
    awaitPhase(epoch + 1, RolePhase.ROLE_JOINING, nodeA);

    sendAndWait(Message.newBuilder().setValueOffer(offer));
    deltas.release();
    runSeconds(5);

    assertThat(getCount(nodeA, "malformed_messages")).isOne();
    verifyChanges(Map.of());
  }

  @Test
  void cannotRaiseTimestampsByMoreThanSeconds() {
    for (int leadSeconds = 5; leadSeconds < 300; leadSeconds += 5) {
      sendAndWait(createRead(encodeText(BAN), eve.getTimestamp() + leadSeconds * 1_000_000L));
    }

    writeRecords(Map.of(BAN, "yes"));

    verifyChanges(Map.of(BAN, "yes"));
    assertThat(getStoredRecord(nodeA, BAN).getTimestamp() - eve.getTimestamp())
        .isLessThan(31_000_000);
  }

  @Test
  void voteCopiesToUnknownPeerAreBoundedByRequestSize() {
    writeRecords(Map.of(CALENDAR, "x".repeat(1_000), "calendar/saw", "x".repeat(1_000)));
    List<Message> sent = recordMessagesToUnknownPeer();
    LockRequest.Builder request =
        createLock(own, encodeText("calendar/new"), LockRequest.Mode.UPGRADE, createPut(0, "x"))
            .getLockRequest()
            .toBuilder()
            .setLearner(UNKNOWN_PEER.encode())
            .addAllBackups(Collections.nCopies(4, UNKNOWN_PEER.encode()));
    sendAndWait(Message.newBuilder().setLockRequest(request));
    assertThat(sent).singleElement().matches(Message::hasVoteCopy);
    sent.clear();

    for (String key : List.of(CALENDAR, "calendar/saw")) {
      request.addEntries(
          LockRequest.Entry.newBuilder().setKey(encodeText(key)).setMode(LockRequest.Mode.READ));
    }
    sendAndWait(Message.newBuilder().setLockRequest(request));

    assertThat(sent).isEmpty();
    assertThat(getCount(nodeA, "vote_copies_dropped")).isOne();
  }

  @Test
  void ownerSendsUnknownPeerNoMoreBytesThanRequestHas() {
    writeRecords(Map.of(CALENDAR, "x".repeat(300)));
    List<Message> sent = recordMessagesToUnknownPeer();
    LockRequest.Builder request =
        createLock(own, encodeText("calendar/new"), LockRequest.Mode.UPGRADE, createPut(0, "x"))
            .getLockRequest()
            .toBuilder()
            .setLearner(UNKNOWN_PEER.encode())
            .addEntries(
                LockRequest.Entry.newBuilder()
                    .setKey(encodeText(CALENDAR))
                    .setMode(LockRequest.Mode.READ));

    sendAndWait(Message.newBuilder().setLockRequest(request));

    int requestBytes = request.build().getSerializedSize();
    int sentBytes = sent.stream().mapToInt(Message::getSerializedSize).sum();
    assertThat(sentBytes).isLessThanOrEqualTo(requestBytes);
  }

  @Test
  void cannotNameUnknownPeerInProposal() {
    List<Message> sent = recordMessagesToUnknownPeer();
    RegisterRequest request = createProposal(own, 0, CALENDAR).getRegisterRequest();
    Proposal.Builder proposal =
        request.getProposal().toBuilder()
            .setLearner(UNKNOWN_PEER.encode())
            .addBackups(UNKNOWN_PEER.encode());

    sendAndWait(Message.newBuilder().setRegisterRequest(request.toBuilder().setProposal(proposal)));
    runSeconds(30);

    assertThat(getStoredRecord(nodeA, own.getReceiptKey()).getVersion()).isOne();
    assertThat(sent).isEmpty();
  }

  @Test
  void cannotNameUnknownPeerAsValueHolder() {
    List<Message> sent = recordMessagesToUnknownPeer();
    LockRequest request =
        createLock(own, encodeText(CALENDAR), LockRequest.Mode.VOTE, createPut(1, ""))
            .getLockRequest();
    ValueReference.Builder reference =
        ValueReference.newBuilder()
            .setDigest(LargeValues.computeDigest(encodeText("x")))
            .setHolder(UNKNOWN_PEER.encode());
    LockRequest.Entry.Builder entry =
        request.getEntries(0).toBuilder().setValueReference(reference);

    sendAndWait(Message.newBuilder().setLockRequest(request.toBuilder().setEntries(0, entry)));

    assertThat(getCount(nodeA, "value_fetches")).isOne();
    assertThat(sent).isEmpty();
  }

  @Test
  void forgedPiecesDoNotAffectUploadToOtherKey() {
    String value = "x".repeat(100_000);
    sendAndWait(createPiece(LargeValues.computeDigest(encodeText(value)), 1));

    assertCommitted(startCommit(TransactionRequest.newBuilder().put(BAN, value).build()));

    assertThat(cluster.getNodes()).allMatch(node -> getCount(node, "malformed_messages") == 0);
    verifyChanges(Map.of(BAN, value));
  }

  @Test
  void uploadsStopAtQuota() {
    // Each piece is charged 2 KiB of the 4 MiB.
    for (int index = 0; index < 2_100; index++) {
      ByteString digest = LargeValues.computeDigest(encodeText("value " + index));
      eve.sendMessage(createPiece(digest, 1_024), List.of(nodeA));
      cluster.runFor(Duration.ofNanos(500_000));
    }
    cluster.runFor(Duration.ofMillis(100));

    assertThat(getCount(nodeA, "member_quotas_exceeded")).isEqualTo(2_100 - 2_048);
    assertCommitted(
        startCommit(
            addMember("ada"),
            TransactionRequest.newBuilder().put(CALENDAR, "x".repeat(100_000)).build()));
  }

  @Test
  void delegationsStopAtQuota() {
    List<DelegationRequest.Builder> delegations = new ArrayList<>();
    for (int index = 1; index <= 70; index++) {
      delegations.add(openSession(eve.createAttempt().transactionId(), index));
    }
    runSeconds(1);

    // Each delegation is charged its size and 32 KiB, so 63 fit into 2 MiB.
    for (DelegationRequest.Builder delegation : delegations) {
      submitRequest(delegation, TransactionRequest.newBuilder().put("inbox/ada", "x"));
    }
    runSeconds(1);

    assertThat(getCount(nodeA, "delegations_deferred")).isEqualTo(70 - 63);
    assertCommitted(startCommit(addMember("ada"), createPayment(5, 5).build()));
  }

  @Test
  void subscriptionsToOneAttemptStopAtQuota() {
    MessageRule proposals = holdMessages(PROPOSAL);
    Call call = startCommit(TransactionRequest.newBuilder().put(CALENDAR, "ada").build());
    AttemptName honest = awaitAttempt();
    awaitMatches(proposals, 3);

    for (int index = 0; index < 40; index++) {
      eve.sendMessage(Message.newBuilder().setOutcomeRequest(createQuery(honest)), List.of(nodeA));
    }
    cluster.runFor(Duration.ofMillis(50));
    proposals.release();
    assertCommitted(call);
    runSeconds(2);

    assertThat(eve.getReceivedMessages())
        .filteredOn(envelope -> envelope.message().hasOutcomeReply())
        .hasSize(32);
  }

  @Test
  void commitsWithoutWritesDoNotStopExport() {
    startForgedCommits();

    SimulatedClient.ExportResult result =
        addClient().startExport(List.of(BAN), () -> 0).awaitResult();

    assertThat(result.problem()).isNull();
    RECORDS.forEach(
        (key, value) -> assertThat(result.records()).containsEntry(key, createValue(1, value)));
  }

  @Test
  void exportAfterHandoffCannotRuleOutMissingWrite() {
    startForgedCommits();
    MessageRule scans = holdMessages(envelope -> envelope.message().hasScanRequest());
    var export = addClient().startExport(List.of(BAN), () -> 0);
    awaitMessage(envelope -> envelope.message().hasScanRequest());

    restartThroughHandoff(nodeC);
    runSeconds(1);
    scans.release();

    assertThat(export.awaitResult().problem()).contains("has the value of a commit");
  }

  private void startForgedCommits() {
    long timestamp = eve.getTimestamp();
    for (int index = 0; index < 150; index++) {
      String key = index == 0 ? CALENDAR : "calendar/" + index;
      cluster.getQueue().scheduleMillis(100L * index, () -> forgeCommit(key, timestamp));
    }
    runSeconds(1);
  }

  private void forgeCommit(String key, long timestamp) {
    AttemptName attempt = eve.createAttempt();
    Message.Builder outcome = createOutcome(attempt, timestamp);
    LockRequest lock =
        createLock(attempt, encodeText(key), LockRequest.Mode.READ, null).getLockRequest();
    eve.sendMessage(Message.newBuilder().setLockRequest(lock.toBuilder().setTimestamp(timestamp)));
    cluster.getQueue().scheduleMillis(20, () -> eve.sendMessage(outcome));
  }

  private List<Message> recordMessagesToUnknownPeer() {
    List<Message> sent = new ArrayList<>();
    cluster
        .getNetwork()
        .addObserver(
            new MessageObserver() {
              @Override
              public void observeSend(SimulatedHost sender, Peer recipient, Message message) {
                if (sender.equals(nodeA.getHost()) && recipient.equals(UNKNOWN_PEER)) {
                  sent.add(message);
                }
              }
            });
    return sent;
  }

  private static Message.Builder createPiece(ByteString digest, int byteCount) {
    ValuePiece.Builder piece =
        ValuePiece.newBuilder().setCount(2).setData(ByteString.copyFrom(new byte[byteCount]));
    return Message.newBuilder()
        .setValueOffer(
            ValueOffer.newBuilder()
                .addEntries(
                    ValueOffer.Entry.newBuilder()
                        .setKey(encodeText(CALENDAR))
                        .setDigest(digest)
                        .setPiece(piece)));
  }

  private MessageRule holdOutcomes() {
    return holdMessages(
        envelope ->
            !envelope.sender().equals(eve.getHost())
                && (envelope.message().hasRegisterCopy()
                    || envelope.message().hasOutcomeAnnouncement()));
  }

  private AttemptName awaitAttempt() {
    return AttemptName.fromRequest(
        awaitMessage(envelope -> envelope.message().hasLockRequest()).message().getLockRequest());
  }

  private void forgeReleases(AttemptName attempt) {
    eve.sendMessage(createOutcome(attempt, 0));
    sendAndWait(
        createOutcome(
            new AttemptName(own.transactionId(), attempt.attemptId(), attempt.nonce()), 0));
  }

  private void delegateRequest(TransactionRequest.Builder request) {
    submitRequest(openSession(own.transactionId(), /* delegationId= */ 1), request);
  }

  private DelegationRequest.Builder openSession(ByteString transactionId, long delegationId) {
    DelegationRequest.Builder delegation =
        DelegationRequest.newBuilder()
            .setTransactionId(transactionId)
            .setDelegationId(delegationId)
            .setKind(DelegationRequest.Kind.OPEN);
    sendAndWait(Message.newBuilder().setDelegationRequest(delegation));
    return delegation;
  }

  private void submitRequest(
      DelegationRequest.Builder delegation, TransactionRequest.Builder request) {
    delegation
        .setKind(DelegationRequest.Kind.COMMIT)
        .setStepNumber(1)
        .setTimeoutMillis(10_000)
        .addAllEntries(DelegationCodec.encodeRequest(request.build(), Map.of()));
    eve.sendMessage(Message.newBuilder().setDelegationRequest(delegation), List.of(nodeA));
  }
}
