package org.quorate.protocol.coordinator;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.FluentIterable;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Ballots;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Records;
import org.quorate.protocol.Shards;
import org.quorate.protocol.coordinator.AttemptFailure.Kind;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.AttemptOutcome;
import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.Decision;
import org.quorate.protocol.wire.KeyChange;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.OutcomeRequest;
import org.quorate.protocol.wire.Progress;
import org.quorate.protocol.wire.Proposal;
import org.quorate.protocol.wire.Receipt;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.Register;
import org.quorate.protocol.wire.RegisterReply;
import org.quorate.protocol.wire.RegisterRequest;
import org.quorate.protocol.wire.ValueReference;
import org.quorate.protocol.wire.Vote;

/**
 * One attempt to commit, in the order of its steps: {@link #waitForKey} if an earlier attempt met a
 * queue, {@link #readRecords} for each read of the function, {@link #commit}, and the outcome.
 *
 * <p>Invariant: COMMIT is proposed only with quorums of grants on the receipt and on every
 * read-locked key. Until then nobody else can commit the attempt, so the coordinator may release it
 * alone (R8). Afterwards only the decision owners can abandon it.
 */
final class Attempt implements RegisterCall.Listener {
  /** Receives an attempt's events. */
  interface Listener {
    default void handleStep(CommitStep step) {}

    /** Returns whether the call can be refused without an aborted receipt (R9). */
    default boolean canRefuseAlone() {
      return false;
    }

    /** The attempt has ended. {@code failure} applies unless it has committed. */
    void handleOutcome(AttemptOutcome outcome, AttemptFailure failure);
  }

  /** The backups are a quorum, so that their accepts alone commit. See journal/datagrams.md. */
  private static final int BACKUP_COUNT = Shards.getQuorumSize(Shards.OWNER_COUNT);

  /** A waiter behind a larger attempt gets its outcome from the learner. */
  private static final int MAX_POSITION_COUNT = 16;

  private final PeerContext context;
  private final AttemptPlan plan;
  private final Listener listener;
  private final long attemptId;
  private final VersionAges ages;
  private final ByteString receiptKey;
  private final OutcomeProof proof = new OutcomeProof();
  private final DeadlockDetector deadlocks = new DeadlockDetector(this);

  /** Every key for which a lock was requested. */
  private final Set<ByteString> requestedKeys = new LinkedHashSet<>();

  /** The bound in the first request for each record's read lock. */
  private final Map<ByteString, Long> readBounds = new LinkedHashMap<>();

  private final Map<ByteString, LockedRecord> lockedRecords = new LinkedHashMap<>();

  private final Set<ByteString> grantedKeys = new HashSet<>();
  private final Set<Peer> voters = new HashSet<>();

  /** The decision owners that have granted the receipt's lock, the first to answer first. */
  private final Set<Peer> liveDecisionOwners = new LinkedHashSet<>();

  /** The lowest commit timestamp that the requests sent and the grants counted permit. */
  private long minTimestamp;

  private boolean hasReceiptLock;
  private boolean mayQueue;
  private boolean hasWaited;
  private boolean isFinished;
  private AttemptFailure failure = new AttemptFailure(Kind.RECOVERED);

  private @Nullable QueueRound queueRound;
  private @Nullable ReadRound readRound;
  private @Nullable LockCheck lockCheck;
  private @Nullable WritePhase writes;

  /** Null until the first proposal. */
  private @Nullable RegisterCall registerCall;

  /** True once the proposal depends on no vote, so that the coordinator has nothing to abandon. */
  private boolean isCommitting;

  // The ballot of a confirmation: its first phase and the votes arrive in either order.
  private boolean isPreparing;
  private @Nullable List<RegisterReply> promises;
  private long confirmedTimestamp;

  private @Nullable OutcomeQuery recovery;
  private Timer progressTimer = Timer.NONE;

  /** Limits how long the function, or an abort's first round, may take. */
  private Timer stepTimer = Timer.NONE;

  Attempt(PeerContext context, AttemptPlan plan, Listener listener) {
    this.context = context;
    this.plan = plan;
    this.ages = new VersionAges(context);
    this.listener = listener;
    this.receiptKey = Keys.getReceiptKey(plan.transactionId());
    this.attemptId = context.requester().registerHandler(this::handleNotice);
  }

  // Step 0: the queue of a contended key.

  /** Waits for {@code entry}'s lock alone. See {@link QueueRound}. */
  void waitForKey(LockRequest.Entry entry, boolean waitsForPredecessors, Runnable onGranted) {
    checkState(requestedKeys.isEmpty(), "attempt %s already holds locks", attemptId);
    context.countEvent("queue_waits");
    mayQueue = true;
    queueRound =
        new QueueRound(
            this,
            entry,
            waitsForPredecessors,
            () -> {
              mayQueue = !context.avoidsWaiting();
              onGranted.run();
            });
    startRound(queueRound);
  }

  /** Returns whether that lock has a change, which binds the attempt to one request. */
  boolean hasQueuedChange() {
    return queueRound != null && queueRound.hasChange();
  }

  // Step 1: lock and read.

  /**
   * Read-locks {@code keys}, and passes one snapshot of all keys locked so far. With no new key, it
   * only checks that the attempt still holds its locks. See {@link ReadRound} for the parameters.
   */
  void readRecords(
      Set<ByteString> keys,
      Set<ByteString> valueKeys,
      Map<ByteString, Record> knownRecords,
      Consumer<Map<ByteString, Record>> callback) {
    Set<ByteString> newKeys =
        new LinkedHashSet<>(Sets.filter(keys, key -> !hasRecord(key, valueKeys)));
    if (!hasReceiptLock || newKeys.isEmpty()) {
      newKeys.add(receiptKey);
    }
    if (readRound != null) {
      readRound.cancel();
    }
    readRound =
        new ReadRound(
            this, newKeys, valueKeys, knownRecords, records -> finishRead(records, callback));
    startRound(readRound);
  }

  /** Returns whether {@code key} is read-locked, with its value if it is in {@code valueKeys}. */
  boolean hasRecord(ByteString key, Set<ByteString> valueKeys) {
    LockedRecord locked = lockedRecords.get(key);
    return locked != null && !(locked.lacksValue() && valueKeys.contains(key));
  }

  /** Returns a view of the records of the read-locked keys. */
  Map<ByteString, Record> getRecords() {
    return Maps.transformValues(lockedRecords, LockedRecord::record);
  }

  private void finishRead(
      Map<ByteString, LockedRecord> records, Consumer<Map<ByteString, Record>> callback) {
    hasReceiptLock = true;
    hasWaited |= requireNonNull(readRound).hasWaited();
    records
        .values()
        .forEach(locked -> minTimestamp = Math.max(minTimestamp, locked.minTimestamp()));
    lockedRecords.putAll(Maps.filterKeys(records, key -> !key.equals(receiptKey)));
    if (Iterables.any(
        lockedRecords.values(),
        locked -> locked.isFolded() && exceedsBound(locked, locked.record().getTimestamp()))) {
      // If the attempt is abandoned, a later update may still commit below the folded ones.
      abandon(new AttemptFailure(Kind.CONFLICT));
    } else if (records.keySet().equals(ImmutableSet.of(receiptKey)) || isSnapshot()) {
      deliverRecords(callback);
    } else {
      context.countEvent("read_bounds_exceeded");
      lockCheck = new LockCheck(this, () -> deliverRecords(callback));
      lockCheck.start();
    }
  }

  private void deliverRecords(Consumer<Map<ByteString, Record>> callback) {
    stepTimer =
        context.schedule(
            2L * getRecoveryDelayMillis(), () -> abandon(new AttemptFailure(Kind.IDLE)));
    callback.accept(getRecords());
  }

  /**
   * Returns whether each record read was current at the newest one's timestamp. The locks do not
   * show that, because the attempt may have been abandoned unnoticed. The read bounds do, and
   * beyond them a {@link LockCheck} does.
   */
  private boolean isSnapshot() {
    long timestamp = Records.findNewestTimestamp(getRecords().values());
    return Iterables.all(
        lockedRecords.values(),
        locked -> !exceedsBound(locked, timestamp) || locked.record().getTimestamp() == timestamp);
  }

  private boolean exceedsBound(LockedRecord locked, long timestamp) {
    return timestamp > requireNonNull(readBounds.get(locked.record().getKey()));
  }

  /** Returns a timestamp above the versions and read marks that the attempt has met. */
  long getMinTimestamp() {
    return minTimestamp;
  }

  // Step 2: write and propose.

  /** Commits {@code changes}, which cover every read-locked key, and {@code receipt}. */
  void commit(
      Receipt.Builder receipt,
      Map<ByteString, Change> changes,
      Map<ByteString, ValueReference> references) {
    checkState(writes == null, "attempt %s has already sent its changes", attemptId);
    checkState(
        Iterables.all(requestedKeys, key -> key.equals(receiptKey) || changes.containsKey(key)),
        "attempt %s has a lock without a change",
        attemptId);
    if (readRound != null) {
      readRound.cancel();
    }
    KeyChange receiptChange =
        KeyChange.newBuilder()
            .setKey(receiptKey)
            .setChange(RequestPlanner.createReceiptChange(receipt))
            .build();
    WriteSet writeSet = new WriteSet(receiptChange, changes, references, lockedRecords);
    boolean isReadLocked = hasReceiptLock && writeSet.getVotedKeys().isEmpty();
    LockRequest.Builder request = createLockRequest(isReadLocked ? 0 : computeVoteTimestamp());
    // A backup could commit at the first timestamp while the coordinator confirms a later one. An
    // append that did not wait for this attempt could then follow it on another record.
    if (writeSet.hasConditions() && !new AppendOrder(changes).hasSeveralAppends()) {
      request.addAllBackups(selectDecisionOwners(BACKUP_COUNT));
    }
    request.setAbortsTransaction(receipt.getAborted());
    Set<ByteString> keys = new LinkedHashSet<>(changes.keySet());
    if (!hasReceiptLock) {
      keys.add(receiptKey);
    }
    writes = new WritePhase(this, writeSet, keys, request.build());
    startRound(writes.getRound());
    sendWaiterDuplicates(writes.getRound());
    if (hasReceiptLock) {
      proposeBeforeVotes();
      listener.handleStep(CommitStep.SENT_NEXT_STEP);
    } else if (receipt.getAborted()) {
      stepTimer =
          context.schedule(context.getSlowRoundTripMillis(), this::proposeAbortWithoutVotes);
    }
  }

  /** A resolver that can send but not receive leaves the count of its votes to the other owners. */
  private void proposeAbortWithoutVotes() {
    WritePhase phase = requireNonNull(writes);
    if (!hasProposed() && !isBlocked()) {
      phase.close();
      writes =
          new WritePhase(
              this,
              phase.getWriteSet().withCondition(receiptKey),
              ImmutableSet.of(receiptKey),
              phase.getRequest().toBuilder()
                  .addAllBackups(selectDecisionOwners(Shards.OWNER_COUNT))
                  .build());
      startRound(writes.getRound());
      proposeBeforeVotes();
    }
  }

  /** Proposes without waiting for round 2. The backups count the votes that it depends on. */
  void proposeBeforeVotes() {
    WritePhase phase = requireNonNull(writes);
    List<ByteString> backups = phase.getRequest().getBackupsList();
    boolean hasConditions = phase.getWriteSet().hasConditions();
    if (registerCall == null && (!hasConditions || !backups.isEmpty())) {
      isCommitting = !hasConditions;
      Proposal.Builder proposal =
          phase.getWriteSet().createProposal(phase.getRequest().getTimestamp());
      if (hasConditions) {
        // The coordinator needs nearly every backup's accept, so one loss would delay it.
        proposal.addAllBackups(backups).setReplyCopyCount(2 * context.getCopyCount() - 1);
      }
      sendProposal(Ballots.FIRST_PROPOSAL, proposal);
    }
  }

  /** Starts the first phase that a higher timestamp needs if the first one has been proposed. */
  void prepareConfirmation() {
    if (registerCall != null && !isPreparing) {
      isPreparing = true;
      startRegisterCall(
          RegisterRequest.newBuilder().setBallot(Ballots.CONFIRMED_PROPOSAL),
          replies -> {
            promises = replies;
            proposeConfirmed();
          });
    }
    listener.handleStep(CommitStep.SENT_NEXT_STEP);
  }

  /** Proposes COMMIT at {@code timestamp}, which quorums of all keys permit. */
  void proposeAfterVotes(long timestamp) {
    isCommitting = true;
    if (registerCall == null) {
      sendUnconditionalProposal(Ballots.FIRST_PROPOSAL, timestamp);
    } else if (isPreparing) {
      confirmedTimestamp = timestamp;
      proposeConfirmed();
    } else {
      registerCall.removeConditions();
    }
  }

  private void proposeConfirmed() {
    if (promises != null && isCommitting && recovery == null) {
      Register adopted = RegisterCall.findHighestAccepted(promises);
      sendUnconditionalProposal(
          Ballots.CONFIRMED_PROPOSAL,
          adopted == null ? confirmedTimestamp : adopted.getAccepted().getCommitTimestamp());
    }
  }

  private void sendUnconditionalProposal(long ballot, long timestamp) {
    sendProposal(
        ballot, requireNonNull(writes).getWriteSet().createProposal(timestamp).clearConditions());
  }

  private void sendProposal(long ballot, Proposal.Builder proposal) {
    RegisterCall call =
        startRegisterCall(
            RegisterRequest.newBuilder()
                .setBallot(ballot)
                .setProposal(proposal.setLearner(getLearner())),
            accepts -> {
              accepts.forEach(proof::addRegisterReply);
              evaluateReplies();
            });
    hasWaited |= proposal.getConditionsCount() > 0;
    sendWaiterDuplicates(call);
    listener.handleStep(CommitStep.SENT_NEXT_STEP);
  }

  // Step 3: the outcome.

  /** Counts a vote of any round. */
  void observeVote(Peer sender, Vote vote) {
    proof.addVote(vote);
    voters.add(sender);
    if (LockRound.isGrant(vote) && vote.getKey().equals(receiptKey)) {
      liveDecisionOwners.add(sender);
    } else if (LockRound.isGrant(vote)) {
      grantedKeys.add(vote.getKey());
    }
  }

  /** Ends the attempt if the replies so far prove its outcome or a deadlock. */
  void evaluateReplies() {
    Decision decision = proof.findDecision();
    if (decision != null) {
      handleOutcome(Records.createOutcome(plan.transactionId(), attemptId, decision));
    } else if (!isFinished) {
      deadlocks.checkDirectCycle(getRound());
    }
  }

  @Override
  public void handleOutcome(AttemptOutcome outcome) {
    if (isFinished) {
      return;
    }
    close();
    if (outcome.hasDecision()) {
      // The learner knows only the owners that have a change, and a voted key's next vote is faster
      // once the lock is gone.
      boolean isCommit = Records.isCommit(outcome.getDecision());
      announceOutcome(
          outcome, isCommit ? requireNonNull(writes).getWriteSet().getVotedKeys() : requestedKeys);
    }
    listener.handleOutcome(outcome, failure);
  }

  // Giving up.

  /** Ends the attempt without a commit, unless that is no longer the coordinator's choice. */
  void abandon(AttemptFailure cause) {
    if (isFinished || isCommitting || recovery != null) {
      return;
    }
    failure = cause;
    if (hasProposed()) {
      requireNonNull(writes).close();
      requestRecovery();
    } else {
      listener.handleOutcome(release(/* isDeclined= */ false), cause);
    }
  }

  boolean mayQueue() {
    return mayQueue;
  }

  boolean hasProposed() {
    return registerCall != null;
  }

  /**
   * Ends the locks of an attempt that has not proposed, and returns its outcome.
   *
   * @param isDeclined whether the transaction has read its records and will not write
   */
  AttemptOutcome release(boolean isDeclined) {
    checkState(!hasProposed(), "attempt %s may commit, so it cannot be released", attemptId);
    context.countEvent("attempts_released");
    close();
    AttemptOutcome outcome =
        Records.createOutcome(plan.transactionId(), attemptId, Records.ABANDON).toBuilder()
            .setDeclined(isDeclined)
            .setShed(isShed())
            .build();
    announceOutcome(outcome, requestedKeys);
    listener.handleStep(CommitStep.SENT_NEXT_STEP);
    return outcome;
  }

  @Override
  public void handleRejection(long promisedBallot) {
    if (isCommitting) {
      requestRecovery();
    } else {
      abandon(new AttemptFailure(Kind.RECOVERED));
    }
  }

  private void requestRecovery() {
    context.countEvent("recoveries_requested");
    progressTimer.cancel();
    requireNonNull(registerCall).close();
    OutcomeRequest request =
        OutcomeRequest.newBuilder()
            .setTransactionId(plan.transactionId())
            .setAttemptId(attemptId)
            .setStartsRecovery(true)
            .setEvidenceCopyCount(context.getCopyCount())
            .build();
    recovery = new OutcomeQuery(context, request, proof, this::handleOutcome);
    recovery.start();
    sendWaiterDuplicates(recovery);
  }

  /** Stops all activity. The decision owners settle whatever is left. */
  void close() {
    isFinished = true;
    context.requester().unregisterHandler(attemptId);
    deadlocks.close();
    progressTimer.cancel();
    stepTimer.cancel();

    for (QuorumCall<?> call : Arrays.asList(queueRound, lockCheck, registerCall, recovery)) {
      if (call != null) {
        call.close();
      }
    }
    if (readRound != null) {
      readRound.cancel();
    }
    if (writes != null) {
      writes.close();
    }
  }

  // What the rounds share.

  PeerContext getContext() {
    return context;
  }

  AttemptPlan getPlan() {
    return plan;
  }

  /** Returns the ages of the versions read, relative to the start of this attempt. */
  VersionAges getVersionAges() {
    return ages;
  }

  boolean readsSeveralKeys() {
    return readBounds.size() > 1;
  }

  ByteString getReceiptKey() {
    return receiptKey;
  }

  /** Follows the round trip, so that owners that fall behind get fewer messages (R11). */
  int getRecoveryDelayMillis() {
    return (int) Math.max(plan.recoveryDelayMillis(), context.getSlowRoundTripMillis());
  }

  /** Returns whether some owner has granted a lock on a record other than {@code key}. */
  boolean holdsOtherRecord(ByteString key) {
    return grantedKeys.size() > (grantedKeys.contains(key) ? 1 : 0);
  }

  /** Returns whether the attempt is waiting for another one. */
  boolean isBlocked() {
    return getRound().isBlocked() || (writes != null && writes.waitsForSharedLock());
  }

  /** Returns a timestamp that readers who start now are unlikely to pass before a vote lands. */
  long computeVoteTimestamp() {
    return context.clock().getTimestamp() + getRoundTripMicros() * 2 / 3;
  }

  /**
   * Returns a request for read locks on {@code keys}. Readers pass them until the commit is due,
   * and the bound covers the commits of rivals that start up to a round trip later.
   */
  LockRequest.Builder createReadRequest(Set<ByteString> keys) {
    LockRequest.Builder request =
        createLockRequest(context.clock().getTimestamp() + 2 * getRoundTripMicros());
    long bound = Math.max(request.getTimestamp(), plan.minReadBound()) + getRoundTripMicros();
    for (ByteString key : Sets.difference(keys, ImmutableSet.of(receiptKey))) {
      readBounds.putIfAbsent(key, bound);
    }
    if (readBounds.size() <= MAX_POSITION_COUNT) {
      readBounds.keySet().forEach(key -> request.addPositions(Keys.computePosition(key)));
    }
    return request.setReadBound(bound).setSnapshotTimestamp(plan.snapshotTimestamp());
  }

  /** Returns a request without entries, and rules out a commit below {@code timestamp}. */
  LockRequest.Builder createLockRequest(long timestamp) {
    minTimestamp = Math.max(minTimestamp, timestamp);
    return LockRequest.newBuilder()
        .setTransactionId(plan.transactionId())
        .setAttemptId(attemptId)
        .setPriority(plan.priority())
        .setTimestamp(minTimestamp)
        .setExpiresAtMillis(plan.expiresAtMillis())
        .setRecoveryDelayMillis(getRecoveryDelayMillis())
        .setAbandonedAttemptId(plan.abandonedAttemptId())
        .setLearner(getLearner())
        .setMayQueue(mayQueue);
  }

  private long getRoundTripMicros() {
    return (context.requester().getRoundTrip().getMeanMillis() + 2) * 1_000;
  }

  private LockRound getRound() {
    if (writes != null) {
      return writes.getRound();
    }
    return readRound != null ? readRound : requireNonNull(queueRound);
  }

  private void startRound(LockRound round) {
    checkState(!isFinished && !hasProposed(), "attempt %s takes no more locks", attemptId);
    stepTimer.cancel();
    boolean isFirst = requestedKeys.isEmpty();
    round.getTargets().forEach(target -> requestedKeys.add(target.getKey()));
    if (!isFirst) {
      round.start();
      return;
    }
    context.countEvent("attempts");
    listener.handleStep(CommitStep.SENDING_LOCKS);
    round.setSheddingRank(plan.sheddingRank());
    round.start();
    scheduleProgress();
    listener.handleStep(CommitStep.SENT_LOCKS);
  }

  private RegisterCall startRegisterCall(
      RegisterRequest.Builder request, Consumer<List<RegisterReply>> onQuorum) {
    if (registerCall != null) {
      registerCall.close();
    }
    request.setTransactionId(plan.transactionId()).setAttemptId(attemptId);
    registerCall = new RegisterCall(context, request, this, onQuorum);
    registerCall.start();
    return registerCall;
  }

  /** An attempt that has waited is in the latency tail already, where copies gain the most. */
  private void sendWaiterDuplicates(QuorumCall<?> call) {
    if (hasWaited && context.getCopyCount() > 1) {
      call.sendDuplicates();
    }
  }

  /** The record owners send their acknowledgements to the learner of round 2, so that one stays. */
  private ByteString getLearner() {
    return writes != null && !writes.getRequest().getLearner().isEmpty()
        ? writes.getRequest().getLearner()
        : requireNonNull(Iterables.getFirst(selectDecisionOwners(1), ByteString.EMPTY));
  }

  /** Returns the nearest decision owners, encoded; none while their route is unknown. */
  private List<ByteString> selectDecisionOwners(int count) {
    List<Peer> owners = findOwners(receiptKey);
    Set<Peer> ranked = new LinkedHashSet<>(Sets.filter(liveDecisionOwners, owners::contains));
    ranked.addAll(context.requester().getShardLatencies().selectNearestOwners(owners, count));
    return FluentIterable.from(ranked).limit(count).transform(Peer::encode).toList();
  }

  /**
   * Leaves out the owners that have shed this attempt, so that it costs them nothing more (R11).
   */
  private Iterable<Peer> findLockOwners(ByteString key) {
    return Iterables.filter(
        findOwners(key), owner -> voters.contains(owner) || !getRound().isRejectedBy(owner));
  }

  /** An ID whose receipt a quorum may have locked is owed an outcome (promise 4). */
  private boolean isShed() {
    return failure.kind() == Kind.OVERLOADED
        && listener.canRefuseAlone()
        && 2 * Iterables.size(findLockOwners(receiptKey)) < findOwners(receiptKey).size();
  }

  private List<Peer> findOwners(ByteString key) {
    ShardRoute route = context.routes().findRoute(Keys.computePosition(key));
    return route == null ? ImmutableList.of() : route.owners();
  }

  /**
   * Two messages fit in a recovery delay, so that one loss or a stalled link starts no recovery.
   */
  private void scheduleProgress() {
    progressTimer = context.schedule(getRecoveryDelayMillis() * 2L / 5, this::sendProgress);
  }

  private void sendProgress() {
    if (isCommitting || (writes != null && writes.getRequest().getAbortsTransaction())) {
      return;
    }
    Progress.Builder progress =
        Progress.newBuilder()
            .setTransactionId(plan.transactionId())
            .setAttemptId(attemptId)
            .setRecoveryDelayMillis(getRecoveryDelayMillis())
            .setLearner(getLearner());
    for (Peer owner : findLockOwners(receiptKey)) {
      // R11: an owner whose grant is late may be behind.
      if (liveDecisionOwners.size() >= Shards.getQuorumSize(findOwners(receiptKey).size())
          || voters.contains(owner)
          || !context.requester().hasRecentOverload()) {
        context.send(owner, Message.newBuilder().setProgress(progress));
      }
    }
    scheduleProgress();
  }

  private void handleNotice(Peer sender, Message message) {
    switch (message.getBodyCase()) {
      case WAIT_NOTICE -> deadlocks.addNotice(message.getWaitNotice());
      case REGISTER_REPLY -> proof.addRegisterReply(message.getRegisterReply());
      case OUTCOME_REPLY -> handleOutcome(message.getOutcomeReply());
      default ->
          throw new IllegalArgumentException(
              "unexpected " + message.getBodyCase() + " from " + sender);
    }
    evaluateReplies();
  }

  private void announceOutcome(AttemptOutcome outcome, Set<ByteString> keys) {
    Map<Peer, AttemptOutcome.Builder> outcomesByOwner = new LinkedHashMap<>();
    for (ByteString key : keys) {
      AttemptOutcome.Entry entry =
          writes == null
              ? AttemptOutcome.Entry.newBuilder().setKey(key).build()
              : writes.createOutcomeEntry(key, outcome.getDecision());
      for (Peer owner : findLockOwners(key)) {
        outcomesByOwner
            .computeIfAbsent(owner, unused -> outcome.toBuilder().clearEntries())
            .addEntries(entry);
      }
    }
    outcomesByOwner.forEach(
        (owner, addressed) ->
            context.send(owner, Message.newBuilder().setOutcomeAnnouncement(addressed)));
  }
}
