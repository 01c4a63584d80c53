package org.quorate.node.decision;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.math.LongMath;
import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.node.owner.JobWindow;
import org.quorate.node.owner.OwnerContext;
import org.quorate.node.owner.Relays;
import org.quorate.node.owner.Subscribers;
import org.quorate.node.replica.Replica;
import org.quorate.node.state.LiveRow;
import org.quorate.protocol.Ballots;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Records;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.transaction.paxos.OutcomeProof;
import org.quorate.protocol.transaction.paxos.OutcomeQuery;
import org.quorate.protocol.transaction.paxos.Proposals;
import org.quorate.protocol.transaction.paxos.StagedProof;
import org.quorate.protocol.wire.AttemptOutcome;
import org.quorate.protocol.wire.Decision;
import org.quorate.protocol.wire.KeyChange;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.OutcomeRequest;
import org.quorate.protocol.wire.Proposal;
import org.quorate.protocol.wire.RegisterReply;
import org.quorate.protocol.wire.RegisterRequest;
import org.quorate.protocol.wire.Vote;
import org.quorate.protocol.wire.Votes;

/**
 * A decision owner's state machine for one undecided attempt. It is volatile, and losing it costs
 * only time. Every state ends with the attempt's outcome.
 *
 * <pre>
 * LIVE       the coordinator's messages restart the timer
 *   |        the timer expires, or the coordinator gives up: promise the first recovery ballot
 * SUSPECTED  all owners' empty promises prove ABANDON to anyone who counts them
 *   |        the learner has a quorum of empty promises, or this owner's rank is due
 * RECOVERING a {@link Recovery} runs; if it is rejected, the state is SUSPECTED again
 * </pre>
 */
final class OpenAttempt implements Recovery.Listener {
  private enum State {
    LIVE,
    SUSPECTED,
    RECOVERING
  }

  private static final int MAX_VOTER_COUNT = 2 * Shards.OWNER_COUNT * Records.MAX_KEY_COUNT;
  private static final long MAX_RANK_DELAY_MILLIS = 500;

  private final OwnerContext context;
  private final PeerContext peer;
  private final DecisionOwner owner;
  private final ByteString transactionId;
  private final long attemptId;
  private final ByteString receiptKey;
  private final long position;
  private final long startMillis;

  private final OutcomeProof proof;
  private final StagedProof stagedProof;
  private final Subscribers subscribers;
  private final ConditionVotes conditionVotes = new ConditionVotes();
  private final RefusedWriteCheck refusals;

  /** The record owners that expect the outcome from this node, and their keys. */
  private final Map<Peer, Set<ByteString>> keysByVoter = new LinkedHashMap<>();

  private State state = State.LIVE;
  private int recoveryDelayMillis = OwnerContext.DEFAULT_RECOVERY_DELAY_MILLIS;
  private int rejectionCount;
  private long highestBallot;

  /** The time from this attempt's start to the coordinator's latest progress. */
  private long activeMillis;

  // The highest ballots whose prepare and accept requests have restarted the timer.
  private long observedPrepareBallot = -1;
  private long observedAcceptBallot = -1;

  private Timer timer = Timer.NONE;
  private Timer recovery = Timer.NONE;
  private @Nullable Peer coordinator;
  private @Nullable Peer learner;

  /** The COMMIT whose delivery has ended with {@link #deliveryResult}, or null. */
  private @Nullable AttemptOutcome attemptedCommit;

  private WriteDelivery.Result deliveryResult = WriteDelivery.Result.DELIVERED;

  /** The request with a proposal that has conditions, or null. */
  private @Nullable Message conditionalRequest;

  /** A lock's owner has asked first. The other decision owners may then have no timer running. */
  private boolean isKnownOnlyByLock;

  /** A call waits for the outcome. */
  private boolean isAwaited;

  private boolean hasAccepted;

  /** The accepted value is STAGED, whose writes a live coordinator may still be sending. */
  private boolean hasStaged;

  /** The coordinator has stopped counting the staged proof, and this learner has, durably. */
  private boolean isRenounced;

  /** That of the latest recovery that has adopted STAGED, or null. */
  private @Nullable StagedResolution resolution;

  /** Another owner has accepted the first proposal, so its conditions are met. */
  private boolean hasSeenAccept;

  /** True once this node has work whose result the other decision owners wait for. */
  private boolean isAnnouncementPending;

  OpenAttempt(OwnerContext context, DecisionOwner owner, ByteString receiptKey, long attemptId) {
    this.context = context;
    this.peer = context.peer();
    this.owner = owner;
    this.transactionId = Keys.getTransactionId(receiptKey);
    this.attemptId = attemptId;
    this.receiptKey = receiptKey;
    this.position = context.rows().getPosition(receiptKey);
    this.proof = new OutcomeProof(transactionId, peer::admitVoter);
    this.stagedProof = new StagedProof(peer, transactionId);
    this.subscribers = new Subscribers(peer);
    // The holders of an unconfirmed attempt's locks ask the current owners.
    this.refusals =
        new RefusedWriteCheck(
            context, position, owner::applyOutcome, () -> owner.forgetAttempt(attemptId));
    this.startMillis = peer.getMonotonicMillis();
    // News from a third peer has taken several hops, so the coordinator's own request is late.
    scheduleTimeout(recoveryDelayMillis / 3);
  }

  // The coordinator is alive.

  /** Postpones recovery. Once an outcome is accepted, recovery can only help. */
  void handleProgress(Peer sender, int requestedDelayMillis, ByteString encodedLearner) {
    coordinator = sender;
    activeMillis = peer.getMonotonicMillis() - startMillis;
    if (!hasAccepted && conditionalRequest == null) {
      updateLearner(encodedLearner);
    }
    handleActivity(requestedDelayMillis);
  }

  void publishMinTimestamp(long timestamp) {
    subscribers.publishMinTimestamp(timestamp);
  }

  /** Promises or accepts, or keeps a proposal until its conditions are met. */
  void handleRegisterRequest(Peer sender, Message message) {
    RegisterRequest request = message.getRegisterRequest();
    if (!Ballots.isRecovery(request.getBallot())) {
      coordinator = sender;
      updateLearner(request.getProposal().getLearner());
      isAnnouncementPending |= isLearner();
    }
    if (isAnnouncementPending) {
      Proposal proposal = request.getProposal();
      addKnownOwners(Lists.transform(proposal.getWritesList(), KeyChange::getKey));
      addKnownOwners(Proposals.listKeys(proposal));
    }
    boolean hadAccepted = hasAccepted;
    if (request.getProposal().getConditionsCount() > 0 && !hasAccepted) {
      conditionalRequest = message;
      acceptIfConditionsMet();
    } else {
      answerRegisterRequest(sender, message);
    }
    if ((observeStep(request) || hasAccepted != hadAccepted)
        && (Ballots.isRecovery(request.getBallot()) || mayPostponeRecovery())) {
      restartTimer();
    }
  }

  /**
   * Returns whether {@code request} advances the attempt. A retransmission does not: its sender may
   * receive nothing, and must not postpone the next owner.
   */
  private boolean observeStep(RegisterRequest request) {
    long ballot = request.getBallot();
    if (ballot < observedPrepareBallot
        || ballot == (request.hasProposal() ? observedAcceptBallot : observedPrepareBallot)) {
      return false;
    }
    observedPrepareBallot = ballot;
    if (request.hasProposal()) {
      observedAcceptBallot = ballot;
    }
    return true;
  }

  // Counting, as the learner or a backup.

  void handleVoteCopy(Peer sender, Votes votes) {
    boolean hasNewQuorum = false;
    for (Vote vote : votes.getVotesList()) {
      if (votes.getNotify() && keysByVoter.size() < MAX_VOTER_COUNT) {
        addVoter(sender, vote.getKey());
      }
      if (votes.getNotify() && votes.getOfferedTimestamp() == 0) {
        stagedProof.addVote(vote);
      }
      hasNewQuorum |=
          votes.getOfferedTimestamp() != 0
              && peer.admitVoter(peer.routes().computePosition(vote.getKey()), vote.getVoter())
              && conditionVotes.addVote(vote, votes.getOfferedTimestamp());
    }
    if (coordinator == null) {
      handleActivity(votes.getRecoveryDelayMillis());
    }
    if (hasNewQuorum) {
      acceptIfConditionsMet();
    } else if (findStagedCommit() != null) {
      evaluateProof();
    }
  }

  void handleRegisterCopy(RegisterReply reply) {
    proof.addRegisterReply(reply);
    stagedProof.addRegisterReply(reply);
    if (StagedProof.isStagedAccept(reply) && !hasSeenAccept) {
      // If the proposal is lost on its way here, a promise would end this learner's count.
      handleActivity(recoveryDelayMillis);
    }
    if (reply.getKind() == RegisterReply.Kind.ACCEPTED
        && reply.getBallot() == Ballots.FIRST_PROPOSAL) {
      hasSeenAccept = true;
      // A quorum of copies can arrive before the proposal does.
      isAnnouncementPending |= isLearner();
      acceptIfConditionsMet();
    }
    evaluateProof();
  }

  void addSubscriber(Peer sender, Message message) {
    OutcomeRequest request = message.getOutcomeRequest();
    subscribers.addSubscriber(sender, message.getRequestId(), request);
    // Only coordinators ask for evidence.
    isAwaited |= request.getIsAwaited() || request.hasEvidenceCopyCount();
    expediteIfAwaited();
  }

  private void expediteIfAwaited() {
    if (isAwaited) {
      JobWindow.expediteJob(recovery);
    }
  }

  void handleOutcomeRequest(Peer sender, Message message) {
    addSubscriber(sender, message);
    if (coordinator == null && !message.getOutcomeRequest().hasEvidenceCopyCount()) {
      isKnownOnlyByLock = true;
      if (learner == null && message.getOutcomeRequest().getEpoch() == OutcomeQuery.LEARNER_EPOCH) {
        learner = context.replicas().getSelf();
      }
    }
    if (message.getOutcomeRequest().getStartsRecovery() && state == State.LIVE) {
      handleTimeout();
    }
    if (message.getOutcomeRequest().hasRenunciation()) {
      handleRenunciation(message.getOutcomeRequest().getRenunciation());
    }
  }

  /**
   * Only the named node renounces, because {@link #learner} may be that of round 1. In the epoch of
   * the receipt's grant it has not restarted since round 2 began, so it has forgotten no count.
   */
  private void handleRenunciation(OutcomeRequest.Renunciation renunciation) {
    Replica replica = context.replicas().findVotingReplica(receiptKey, position);
    if (!isRenounced
        && isSelf(Peer.decode(renunciation.getLearner()))
        && replica != null
        && replica.getRoute().getId().toOrigin().equals(renunciation.getOrigin())) {
      updateRegister(
          Ballots.FIRST_RECOVERY,
          null,
          reply -> {
            isRenounced = true;
            if (resolution != null) {
              resolution.handleRenunciation();
            }
          });
    }
  }

  /**
   * Returns the COMMIT that this learner has counted, or null. It never counts after the promise of
   * a recovery ballot, which may be a renunciation, or once an outcome has replaced that promise.
   */
  private @Nullable Decision findStagedCommit() {
    Decision commit = stagedProof.findCommit();
    Replica replica =
        commit == null ? null : context.replicas().findVotingReplica(receiptKey, position);
    if (replica == null) {
      return null;
    }
    LiveRow row = context.rows().getRow(receiptKey);
    return Ballots.isRecovery(row.getPromisedBallot(attemptId))
            || context.findOutcome(replica, row, attemptId) != null
        ? null
        : commit;
  }

  private void acceptIfConditionsMet() {
    Message message = conditionalRequest;
    if (message != null
        && !hasAccepted
        && (hasSeenAccept || areConditionsMet(message.getRegisterRequest().getProposal()))) {
      answerRegisterRequest(requireNonNull(coordinator), message);
    }
  }

  private boolean areConditionsMet(Proposal proposal) {
    long timestamp = proposal.getDecision().getCommitTimestamp();
    return Iterables.all(
        proposal.getConditionsList(), condition -> conditionVotes.isMet(condition, timestamp));
  }

  private void evaluateProof() {
    Decision stagedCommit = findStagedCommit();
    Decision decision = stagedCommit != null ? stagedCommit : proof.findDecision();
    if (decision != null) {
      refusals.submitOutcome(
          addressOutcome(
              Records.createOutcome(transactionId, attemptId, decision),
              Sets.union(
                      keysByVoter.getOrDefault(context.replicas().getSelf(), ImmutableSet.of()),
                      conditionVotes.getKeys())
                  .immutableCopy()));
    } else if (proof.findEmptyQuorumEpoch() != null
        && state != State.RECOVERING
        && rejectionCount == 0) {
      startRecovery();
    }
  }

  // The acceptor's replies.

  private void answerRegisterRequest(Peer proposer, Message message) {
    RegisterRequest request = message.getRegisterRequest();
    updateRegister(
        request.getBallot(),
        request.hasProposal() ? request.getProposal() : null,
        reply ->
            peer.sendCopies(
                proposer,
                reply.toBuilder().setRequestId(message.getRequestId()).build(),
                Math.min(request.getProposal().getReplyCopyCount(), Subscribers.MAX_COPY_COUNT)));
  }

  /** Updates the register. Once that is durable, it tells {@code onReply} and all who count. */
  private void updateRegister(long ballot, @Nullable Proposal proposal, Consumer<Message> onReply) {
    Replica replica = context.replicas().findVotingReplica(receiptKey, position);
    LiveRow row = context.rows().getRow(receiptKey);
    if (replica == null
        || context.store().isBacklogged()
        || context.findOutcome(replica, row, attemptId) != null) {
      return;
    }
    RegisterReply reply =
        owner.getAcceptor().updateRegister(replica, row, attemptId, ballot, proposal);
    hasAccepted |= reply.getKind() == RegisterReply.Kind.ACCEPTED;
    boolean hadStaged = hasStaged;
    hasStaged = reply.getRegister().getAccepted().hasStaged();
    if (hasStaged && !hadStaged) {
      peer.countEvent("staged_proposals");
    }
    context.store().sync(() -> publishReply(replica, proposal, reply, onReply));
  }

  private void publishReply(
      Replica replica,
      @Nullable Proposal proposal,
      RegisterReply reply,
      Consumer<Message> onReply) {
    Message message = Message.newBuilder().setRegisterReply(reply).build();
    onReply.accept(message);
    if (proposal != null && StagedProof.isStagedAccept(reply)) {
      // Subscribers get no part of a proof that the coordinator and the learner may renounce.
      Set<Peer> recipients = new LinkedHashSet<>(selectCopyRecipients(replica, ImmutableList.of()));
      Relays.findOwners(peer, proposal.getRelayShardsList())
          .forEach(relay -> recipients.add(Peer.decode(relay)));
      sendCopies(recipients, reply);
      return;
    }
    // A recovery that has delivered writes may have to withhold its COMMIT; see RefusedWriteCheck.
    if (!OutcomeProof.isEvidence(reply) || (proposal != null && proposal.getWritesCount() > 1)) {
      return;
    }
    subscribers.publishEvidence(message);
    // A node that recovers gets the replies itself, and announces the outcome.
    boolean isForRecovery =
        proposal == null
            ? reply.getBallot() > Ballots.FIRST_RECOVERY
            : Ballots.isRecovery(reply.getBallot());
    if (!isForRecovery) {
      sendCopies(
          selectCopyRecipients(
              replica, proposal == null ? ImmutableList.of() : proposal.getBackupsList()),
          reply);
    }
  }

  private void sendCopies(Set<Peer> recipients, RegisterReply reply) {
    recipients.forEach(
        recipient -> peer.send(recipient, Message.newBuilder().setRegisterCopy(reply)));
  }

  /** Returns the learner, the backups, and one owner whose accept can stand in for a backup's. */
  private Set<Peer> selectCopyRecipients(Replica replica, List<ByteString> backups) {
    Set<Peer> recipients = new LinkedHashSet<>(Lists.transform(backups, Peer::decode));
    Peer substitute =
        Iterables.find(replica.getOwners(), other -> !recipients.contains(other), null);
    if (!backups.isEmpty() && substitute != null) {
      recipients.add(substitute);
    }
    if (learner != null) {
      recipients.add(learner);
    }
    // A member may name any address.
    return Keys.isMemberId(Keys.getTransactionId(receiptKey))
        ? ImmutableSet.copyOf(Iterables.filter(replica.getOwners(), recipients::contains))
        : recipients;
  }

  // The coordinator is silent, or has given up.

  private void handleActivity(int requestedDelayMillis) {
    recoveryDelayMillis = OwnerContext.clampRecoveryDelay(requestedDelayMillis);
    if ((!hasAccepted || (hasStaged && state == State.LIVE)) && mayPostponeRecovery()) {
      restartTimer();
    }
  }

  /** A member could otherwise keep its locks for good. */
  private boolean mayPostponeRecovery() {
    return !Keys.isMemberId(transactionId)
        || (state == State.LIVE
            && peer.getMonotonicMillis() - startMillis < OwnerContext.MAX_MEMBER_ATTEMPT_MILLIS);
  }

  /** A proposal or a promise leads to the outcome within two delays, unless a node fails. */
  private void restartTimer() {
    if (state == State.LIVE && !hasAccepted) {
      scheduleTimeout((conditionalRequest == null ? 1L : 2L) * recoveryDelayMillis);
    } else if (state == State.LIVE) {
      // A longer recovery delay protects a slow coordinator. After an accept only owners take part.
      long roundTripMillis = OwnerContext.clampRecoveryDelay((int) peer.getSlowRoundTripMillis());
      scheduleTimeout(
          2 * Math.min(recoveryDelayMillis, roundTripMillis) + computeRankDelayMillis());
    } else {
      scheduleTimeout(2L * recoveryDelayMillis + computeRankDelayMillis());
    }
  }

  private void handleTimeout() {
    Replica replica = context.replicas().findVotingReplica(receiptKey, position);
    if (replica == null) {
      // The holders of its locks ask the new owners.
      owner.forgetAttempt(attemptId);
      return;
    }
    LiveRow row = context.rows().getRow(receiptKey);
    AttemptOutcome known = context.findOutcome(replica, row, attemptId);
    if (known != null) {
      owner.applyOutcome(known);
    } else if (state == State.LIVE) {
      suspectCoordinator(row.getRegister(attemptId).hasAccepted());
    } else if (state == State.SUSPECTED && !context.store().isBacklogged()) {
      startRecovery();
    } else {
      restartTimer();
    }
  }

  private void suspectCoordinator(boolean hasAcceptedValue) {
    state = State.SUSPECTED;
    // A backlog that other nodes report, as after an outage, says nothing about the admitted rate.
    if (coordinator != null) {
      peer.environment().load().addOrphan(activeMillis);
    }
    isAnnouncementPending |= isLearner();
    if (hasAcceptedValue || (isKnownOnlyByLock && coordinator == null)) {
      scheduleTimeout(computeRankDelayMillis());
      return;
    }
    if (learner != null
        && coordinator != null
        && learner.publicKey().equals(coordinator.publicKey())) {
      // The learner is as silent as the coordinator, so nobody counts the promises.
      scheduleTimeout(computeRankDelayMillis());
    } else {
      restartTimer();
    }
    updateRegister(
        Ballots.FIRST_RECOVERY,
        null,
        reply -> {
          if (coordinator != null && !subscribers.contains(coordinator)) {
            peer.send(coordinator, reply.toBuilder().setRequestId(attemptId));
          }
        });
  }

  private void startRecovery() {
    checkState(state != State.RECOVERING, "attempt %s is already being recovered", attemptId);
    state = State.RECOVERING;
    isAnnouncementPending = true;
    restartTimer();
    recovery = owner.submitRecovery(receiptKey, this::runRecovery);
    expediteIfAwaited();
  }

  private Timer runRecovery() {
    peer.countEvent("recoveries");
    Recovery run = new Recovery(peer, transactionId, attemptId, this);
    if (proof.findEmptyQuorumEpoch() != null && rejectionCount == 0) {
      run.proposeAbandon(proof.getPromiseOrigin());
    } else {
      run.prepareAbove(
          Math.max(
              highestBallot,
              context.rows().getRow(receiptKey).getRegister(attemptId).getPromisedBallot()));
    }
    return run::close;
  }

  /** Frees the recovery's part of the window, because a record shard may have no quorum. */
  @Override
  public void deliverWrites(Recovery ballot, AttemptOutcome commit, List<KeyChange> writes) {
    if (commit.equals(attemptedCommit)) {
      ballot.resumeAfterDelivery(deliveryResult);
      return;
    }
    recovery.cancel();
    WriteDelivery delivery =
        new WriteDelivery(peer, commit, refusals, result -> finishDelivery(ballot, commit, result));
    recovery = owner.submitWrites(receiptKey, delivery, writes);
  }

  private void finishDelivery(Recovery ballot, AttemptOutcome commit, WriteDelivery.Result result) {
    // Evidence can make a refused write irrevocable, and it is then delivered again.
    attemptedCommit = result == WriteDelivery.Result.REFUSED ? null : commit;
    deliveryResult = result;
    // A second wait in the window would let the next owner's ballot overtake this one.
    recovery = ballot::close;
    ballot.resumeAfterDelivery(result);
  }

  /** Frees the recovery's part of the window, like {@link #deliverWrites}. */
  @Override
  public void resolveStaged(Recovery ballot, Decision staged) {
    recovery.cancel();
    StagedResolution started =
        new StagedResolution(
            peer,
            transactionId,
            attemptId,
            staged,
            (result, origins) -> {
              addKnownOwners(Proposals.listStagedKeys(staged));
              recovery = ballot::close;
              ballot.resumeAfterResolution(result, origins);
            });
    resolution = started;
    recovery = owner.submitResolution(receiptKey, started, isAwaited);
    if (isRenounced) {
      started.handleRenunciation();
    }
  }

  @Override
  public void handleChosenOutcome(AttemptOutcome outcome) {
    refusals.submitOutcome(outcome);
    recovery.cancel();
  }

  @Override
  public void handleOutcome(AttemptOutcome outcome) {
    owner.applyOutcome(outcome);
  }

  @Override
  public void handleRejection(long promisedBallot) {
    recovery.cancel();
    state = State.SUSPECTED;
    highestBallot = promisedBallot;
    rejectionCount = Math.min(rejectionCount + 1, Shards.OWNER_COUNT);
    long slowMillis = peer.getSlowRoundTripMillis();
    scheduleTimeout(slowMillis / 2 + peer.drawDelayMillis(slowMillis * rejectionCount));
  }

  /** Staggers the owners, the learner first, so that ballots rarely duel. */
  private long computeRankDelayMillis() {
    Replica replica = context.replicas().findLatestReplica(position);
    int rank =
        replica == null || isLearner()
            ? 0
            : 1
                + LongMath.mod(
                    (attemptId >>> 8) + replica.getOwnerIndex(), replica.getOwners().size());
    return rank * Math.min(recoveryDelayMillis * 2L / 5, MAX_RANK_DELAY_MILLIS);
  }

  private void scheduleTimeout(long delayMillis) {
    timer.cancel();
    timer = context.scheduleAfterBacklog(delayMillis, this::handleTimeout);
  }

  // The outcome.

  void close() {
    timer.cancel();
    recovery.cancel();
    refusals.close();
  }

  /** Tells the peers that depend on this node for {@code outcome}. */
  void announceOutcome(AttemptOutcome outcome) {
    AttemptOutcome bare = outcome.toBuilder().clearEntries().build();
    subscribers.publishOutcome(bare);
    Replica replica = context.replicas().findVotingReplica(receiptKey, position);
    boolean isAnnouncer = isAnnouncementPending || !keysByVoter.isEmpty();
    if (isAnnouncer && replica != null) {
      replica.getOwners().forEach(other -> addVoter(other, receiptKey));
    }
    for (Peer voter :
        Sets.difference(keysByVoter.keySet(), ImmutableSet.of(context.replicas().getSelf()))) {
      peer.send(
          voter,
          Message.newBuilder()
              .setOutcomeAnnouncement(
                  addressOutcome(bare, requireNonNull(keysByVoter.get(voter)))));
    }
    if (isAnnouncer && coordinator != null) {
      peer.send(coordinator, Message.newBuilder().setRequestId(attemptId).setOutcomeReply(bare));
    }
  }

  /** Returns {@code outcome} with an entry for each of {@code keys}. */
  private AttemptOutcome addressOutcome(AttemptOutcome outcome, Set<ByteString> keys) {
    AttemptOutcome.Builder addressed = outcome.toBuilder();
    for (ByteString key : keys) {
      AttemptOutcome.Entry.Builder entry = AttemptOutcome.Entry.newBuilder().setKey(key);
      Long baseVersion =
          conditionVotes.findBaseVersion(key, outcome.getDecision().getCommitTimestamp());
      if (baseVersion != null) {
        entry.setBaseVersion(baseVersion);
      }
      addressed.addEntries(entry);
    }
    return addressed.build();
  }

  /** An owner that has missed the attempt fetches its commit. That is not worth a route lookup. */
  private void addKnownOwners(List<ByteString> keys) {
    for (ByteString key : keys) {
      ShardRoute route = peer.routes().findRoute(context.rows().getPosition(key));
      if (route != null) {
        route.owners().forEach(other -> addVoter(other, key));
      }
    }
  }

  private void addVoter(Peer voter, ByteString key) {
    keysByVoter.computeIfAbsent(voter, unused -> new LinkedHashSet<>(2)).add(key);
  }

  private void updateLearner(ByteString encodedLearner) {
    if (!encodedLearner.isEmpty()) {
      learner = Peer.decode(encodedLearner);
    }
  }

  private boolean isLearner() {
    return learner != null && isSelf(learner);
  }

  private boolean isSelf(Peer other) {
    return other.publicKey().equals(context.replicas().getSelf().publicKey());
  }
}
