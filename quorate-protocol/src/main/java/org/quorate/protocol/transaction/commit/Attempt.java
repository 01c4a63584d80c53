package org.quorate.protocol.transaction.commit;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Collections2;
import com.google.common.collect.FluentIterable;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.AttemptIds;
import org.quorate.protocol.Ballots;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Records;
import org.quorate.protocol.Shards;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.rpc.QuorumCall;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.transaction.commit.AttemptFailure.Kind;
import org.quorate.protocol.transaction.paxos.OutcomeProof;
import org.quorate.protocol.transaction.paxos.OutcomeQuery;
import org.quorate.protocol.transaction.paxos.RegisterCall;
import org.quorate.protocol.wire.AttemptOutcome;
import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.Decision;
import org.quorate.protocol.wire.KeyChange;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.OutcomeRequest;
import org.quorate.protocol.wire.Progress;
import org.quorate.protocol.wire.Proposal;
import org.quorate.protocol.wire.QuorumOrigin;
import org.quorate.protocol.wire.Receipt;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.Register;
import org.quorate.protocol.wire.RegisterReply;
import org.quorate.protocol.wire.RegisterRequest;
import org.quorate.protocol.wire.ValueReference;
import org.quorate.protocol.wire.Vote;

/**
 * One attempt to commit, in the order of its steps: {@link #lockReceiptBefore}, {@link #waitForKey}
 * if an earlier attempt met a queue, {@link #readRecords} for each read of the function, {@link
 * #commit}, and the outcome.
 *
 * <p>Invariant: COMMIT is proposed only with quorums of grants on the receipt and on every
 * read-locked key. Until then nobody else can commit the attempt, so the coordinator may release it
 * alone (R8). Afterwards only the decision owners can abandon it.
 */
public final class Attempt implements RegisterCall.Listener {
  /** Receives an attempt's events. */
  public interface Listener {
    default void handleStep(CommitStep step) {}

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
  private final long nonce;
  private final long attemptId;
  private final ByteString receiptKey;
  private final OutcomeProof proof;
  private final DeadlockDetector deadlocks = new DeadlockDetector(this);

  /** Every key for which a lock was requested. */
  private final Set<ByteString> requestedKeys = new LinkedHashSet<>();

  /** Every record for which a read lock was requested. */
  private final Set<ByteString> readKeys = new LinkedHashSet<>();

  /** The read bound of the latest request for read locks. It never falls. */
  private long readBound;

  private final Map<ByteString, LockedRecord> lockedRecords = new LinkedHashMap<>();

  /** The configurations whose grants the attempt relies on. */
  private final Set<QuorumOrigin> origins = new LinkedHashSet<>();

  private final Set<ByteString> grantedKeys = new HashSet<>();
  private final Set<Peer> voters = new HashSet<>();

  /** The decision owners that have granted the receipt's lock, the first to answer first. */
  private final Set<Peer> liveDecisionOwners = new LinkedHashSet<>();

  /** The lowest commit timestamp that the requests sent and the grants counted permit. */
  private long minTimestamp;

  private boolean hasReceiptLock;
  private boolean hasSentLocks;
  private boolean mayQueue;
  private boolean hasWaited;
  private boolean isProgressDue;
  private boolean isFinished;
  private AttemptFailure failure = new AttemptFailure(Kind.RECOVERED);

  private @Nullable QueueRound queueRound;
  private @Nullable ReadRound readRound;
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

  public Attempt(PeerContext context, AttemptPlan plan, Listener listener) {
    this.context = context;
    this.plan = plan;
    this.listener = listener;
    this.receiptKey = Keys.getReceiptKey(plan.transactionId());
    this.nonce = context.environment().createId();
    this.attemptId = AttemptIds.computeAttemptId(plan.transactionId(), nonce);
    this.proof = new OutcomeProof(plan.transactionId(), attemptId, context::admitVoter);
    context.requester().registerHandler(attemptId, this::handleNotice);
  }

  /** See {@link AttemptIds}. */
  public long getNonce() {
    return nonce;
  }

  // Step 0: the decision shard's quorum, and the queue of a contended key.

  /**
   * Runs {@code next}, which locks {@code keys}. If one of them is outside the decision shard, the
   * receipt is locked first, because only a quorum of that shard could end the key's lock.
   */
  public void lockReceiptBefore(Set<ByteString> keys, Runnable next) {
    if (context.routes().hasKeyOutsideShard(receiptKey, keys)) {
      LockRequest.Entry entry = LockRequest.Entry.newBuilder().setKey(receiptKey).build();
      queueRound = new QueueRound(this, entry, /* waitsForPredecessors= */ true, next);
      startRound(queueRound);
    } else {
      next.run();
    }
  }

  /** Waits for {@code entry}'s lock alone. See {@link QueueRound}. */
  public void waitForKey(
      LockRequest.Entry entry, boolean waitsForPredecessors, Runnable onGranted) {
    checkState(!hasSentLocks, "attempt %s already holds locks", attemptId);
    context.countEvent("queue_waits");
    mayQueue = true;
    queueRound = new QueueRound(this, entry, waitsForPredecessors, onGranted);
    startRound(queueRound);
  }

  /** Returns whether that lock has a change, which binds the attempt to one request. */
  public boolean hasQueuedChange() {
    return queueRound != null && queueRound.hasChange();
  }

  // Step 1: lock and read.

  /**
   * Read-locks {@code keys}, and passes one snapshot of all keys locked so far. With no new key, it
   * only checks that the attempt still holds its locks.
   */
  public void readRecords(ReadPlan read, Consumer<Map<ByteString, Record>> callback) {
    Set<ByteString> newKeys =
        new LinkedHashSet<>(Sets.filter(read.keys(), key -> !hasRecord(key, read.valueKeys())));
    newKeys.addAll(Sets.difference(read.declaredKeys(), requestedKeys));
    if (!hasReceiptLock || newKeys.isEmpty()) {
      newKeys.add(receiptKey);
    }
    if (readRound != null) {
      readRound.cancel();
    }
    readRound = new ReadRound(this, newKeys, read, records -> finishRead(read, records, callback));
    startRound(readRound);
  }

  /** Returns whether {@code key} is read-locked, with its value if it is in {@code valueKeys}. */
  public boolean hasRecord(ByteString key, Set<ByteString> valueKeys) {
    LockedRecord locked = lockedRecords.get(key);
    return locked != null && !(locked.lacksValue() && valueKeys.contains(key));
  }

  /** Returns the records on which some owner may hold a read lock. Each one needs a change. */
  public Set<ByteString> getReadKeys() {
    return readKeys;
  }

  /** Returns a view of the records of the read-locked keys. */
  public Map<ByteString, Record> getRecords() {
    return Maps.transformValues(lockedRecords, LockedRecord::record);
  }

  private void finishRead(
      ReadPlan read,
      Map<ByteString, LockedRecord> records,
      Consumer<Map<ByteString, Record>> callback) {
    if (!addOrigins(Collections2.transform(records.values(), LockedRecord::origin))) {
      return;
    }
    hasReceiptLock = true;
    hasWaited |= requireNonNull(readRound).hasWaited();
    records
        .values()
        .forEach(locked -> minTimestamp = Math.max(minTimestamp, locked.minTimestamp()));
    lockedRecords.putAll(Maps.filterKeys(records, key -> !key.equals(receiptKey)));
    long grantedBound = readBound;
    readBound = Math.max(readBound, Records.findNewestTimestamp(getRecords().values()));
    // If the attempt is abandoned, only the bound keeps later updates above the folded ones.
    if (Iterables.removeIf(
        lockedRecords.values(),
        locked -> locked.isFolded() && locked.record().getTimestamp() > grantedBound)) {
      context.countEvent("read_bounds_exceeded");
      readRecords(read, callback);
      return;
    }
    stepTimer = context.schedule(getMaxWaitMillis(), () -> abandon(new AttemptFailure(Kind.IDLE)));
    callback.accept(getRecords());
  }

  /** Adds {@code added}, or abandons the attempt and returns false if an origin is replaced. */
  private boolean addOrigins(Collection<QuorumOrigin> added) {
    origins.addAll(added);
    if (isCommitting || !Iterables.any(origins, context.routes()::isReplaced)) {
      return true;
    }
    abandon(new AttemptFailure(Kind.CONFLICT));
    return false;
  }

  // Step 2: write and propose.

  /** Commits an aborted {@code receipt} alone. */
  public void commitAbort(Receipt.Builder receipt) {
    commit(receipt, ImmutableMap.of(), ImmutableMap.of(), ImmutableMap.of());
  }

  /** Commits {@code changes}, which cover every read-locked key, and {@code receipt}. */
  public void commit(
      Receipt.Builder receipt,
      Map<ByteString, Change> changes,
      Map<ByteString, ValueReference> references,
      Map<ByteString, Long> valueHashes) {
    checkState(writes == null, "attempt %s has already sent its changes", attemptId);
    checkState(
        Iterables.all(requestedKeys, key -> key.equals(receiptKey) || changes.containsKey(key)),
        "attempt %s has a lock without a change",
        attemptId);
    if (readRound != null) {
      readRound.cancel();
    }
    Change change = RequestPlanner.createReceiptChange(receipt);
    KeyChange receiptChange = KeyChange.newBuilder().setKey(receiptKey).setChange(change).build();
    WriteSet writeSet =
        new WriteSet(receiptChange, changes, references, valueHashes, lockedRecords);
    boolean isReadLocked = hasReceiptLock && writeSet.getVotedKeys().isEmpty();
    LockRequest.Builder request = createLockRequest(isReadLocked ? 0 : computeVoteTimestamp());
    if (writeSet.hasConditions()) {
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
          context.schedule(
              context.requester().getPolicy().computeDelayMillis(1),
              this::proposeAbortWithoutVotes);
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
    if (registerCall == null
        && (!hasConditions || !backups.isEmpty())
        && addOrigins(phase.getRound().listOrigins())) {
      isCommitting = !hasConditions;
      progressTimer.cancel();
      scheduleProgress();
      Proposal.Builder proposal =
          phase.getWriteSet().createProposal(phase.getRequest().getTimestamp());
      if (hasConditions) {
        // The coordinator needs nearly every backup's accept, so one loss would delay it.
        proposal.addAllBackups(backups).setReplyCopyCount(2 * context.getCopyCount() - 1);
      }
      sendProposal(Ballots.FIRST_PROPOSAL, proposal);
    }
  }

  /** Starts the first phase that a higher timestamp than the proposed one needs. */
  void prepareConfirmation() {
    if (!isPreparing) {
      isPreparing = true;
      startRegisterCall(
          RegisterRequest.newBuilder().setBallot(Ballots.CONFIRMED_PROPOSAL),
          replies -> {
            promises = replies;
            // An accept shows that the first proposal has met its conditions.
            isCommitting |= RegisterCall.findHighestAccepted(replies) != null;
            proposeConfirmed();
          });
    }
  }

  void reportNextStep() {
    listener.handleStep(CommitStep.SENT_NEXT_STEP);
  }

  /**
   * Proposes COMMIT at {@code timestamp}, which quorums of all keys permit.
   *
   * @param hasRepeatedRound whether the backups may have counted votes on which a guard fails
   */
  void proposeAfterVotes(long timestamp, boolean hasRepeatedRound) {
    if (!addOrigins(getRound().listOrigins())) {
      return;
    }
    isCommitting = true;
    if (registerCall == null) {
      sendUnconditionalProposal(Ballots.FIRST_PROPOSAL, timestamp);
    } else if (isPreparing) {
      confirmedTimestamp = timestamp;
      proposeConfirmed();
    } else {
      registerCall.removeConditions(origins);
      if (hasRepeatedRound) {
        registerCall.sendDuplicates();
      }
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
                .setProposal(proposal.setLearner(getLearner()).addAllOrigins(origins)),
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
    if (isProgressDue) {
      sendProgress();
    }
  }

  /** Ends the attempt if the replies so far prove its outcome or a deadlock. */
  void evaluateReplies() {
    Decision decision = proof.findDecision();
    if (decision != null) {
      handleOutcome(Records.createOutcome(plan.transactionId(), attemptId, decision));
    } else if (!isFinished) {
      deadlocks.checkQuorums();
    }
  }

  @Override
  public void handleOutcome(AttemptOutcome outcome) {
    if (isFinished) {
      return;
    }
    close();
    if (writes != null && writes.isPartialCommit(outcome, origins)) {
      return; // R7: neither result is true, so the call ends as unknown at its timeout.
    }
    if (outcome.hasDecision()) {
      // The learner knows only the owners that have a change, and a voted key's next vote is faster
      // once the lock is gone.
      boolean isCommit = Records.isCommit(outcome.getDecision());
      announceOutcome(
          outcome, isCommit ? requireNonNull(writes).getWriteSet().getVotedKeys() : requestedKeys);
      if (isCommit && context.isWideArea() && !getLearner().isEmpty()) {
        // After a loss burst the learner would have to recover the attempt.
        context.send(
            Peer.decode(getLearner()),
            Message.newBuilder()
                .setOutcomeAnnouncement(outcome.toBuilder().clearEntries().setAttemptNonce(nonce)));
      }
    }
    listener.handleOutcome(outcome, failure);
  }

  // Giving up.

  /** Ends the attempt without a commit, unless that is no longer the coordinator's choice. */
  public void abandon(AttemptFailure cause) {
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

  boolean hasProposed() {
    return registerCall != null;
  }

  /**
   * Ends the locks of an attempt that has not proposed, and returns its outcome.
   *
   * @param isDeclined whether the transaction has read its records and will not write
   */
  public AttemptOutcome release(boolean isDeclined) {
    checkState(!hasProposed(), "attempt %s may commit, so it cannot be released", attemptId);
    context.countEvent("attempts_released");
    close();
    AttemptOutcome outcome =
        Records.createOutcome(plan.transactionId(), attemptId, Records.ABANDON).toBuilder()
            .setDeclined(isDeclined)
            .setNeedsReport(!requestedKeys.isEmpty() && !hasDecisionQuorumAnswered())
            .build();
    // An owner whose grant is still on its way asks the decision owners, who then settle the ID.
    if (failure.kind() != Kind.SHED || !voters.isEmpty()) {
      announceOutcome(outcome, requestedKeys);
    }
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
            .setAttemptNonce(nonce)
            .setStartsRecovery(true)
            .setEvidenceCopyCount(context.getCopyCount())
            .build();
    recovery = new OutcomeQuery(context, request, proof, this::handleOutcome);
    recovery.start();
    sendWaiterDuplicates(recovery);
  }

  /** Stops all activity. The decision owners settle whatever is left. */
  public void close() {
    isFinished = true;
    context.requester().unregisterHandler(attemptId);
    progressTimer.cancel();
    stepTimer.cancel();
    for (QuorumCall<?> call : Arrays.asList(queueRound, registerCall, recovery)) {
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

  boolean readsSeveralKeys() {
    return readKeys.size() > 1;
  }

  public ByteString getReceiptKey() {
    return receiptKey;
  }

  /** Follows the round trip, so that owners that fall behind get fewer messages (R11). */
  int getRecoveryDelayMillis() {
    return (int) Math.max(plan.recoveryDelayMillis(), context.getSlowRoundTripMillis());
  }

  /** Returns how long the attempt holds its locks while it waits for one key or its function. */
  long getMaxWaitMillis() {
    return 3L * getRecoveryDelayMillis();
  }

  /** Returns whether some owner has granted a lock on a record other than {@code key}. */
  boolean holdsOtherRecord(ByteString key) {
    return grantedKeys.size() > (grantedKeys.contains(key) ? 1 : 0);
  }

  /** Returns whether the attempt is waiting for another one. */
  public boolean isBlocked() {
    return getRound().isBlocked() || (writes != null && writes.waitsForSharedLock());
  }

  /** See {@link LockRound#isBehindOlder}. A wait for a shared lock counts at any age. */
  boolean isBehindOlder(boolean requiresQuorum) {
    return getRound().isBehindOlder(requiresQuorum)
        || (!requiresQuorum && writes != null && writes.mayBeDeadlocked());
  }

  /** Returns a timestamp that readers who start now are unlikely to pass before a vote lands. */
  long computeVoteTimestamp() {
    return context.clock().getTimestamp() + getRoundTripMicros() * 2 / 3;
  }

  /**
   * Returns a request for read locks on {@code keys}. Readers pass them until the commit is due. A
   * higher bound would force the votes of later attempts into a confirmation.
   */
  LockRequest.Builder createReadRequest(Set<ByteString> keys) {
    LockRequest.Builder request =
        createLockRequest(context.clock().getTimestamp() + 2 * getRoundTripMicros());
    readBound = Math.max(readBound, computeVoteTimestamp());
    readKeys.addAll(Sets.difference(keys, ImmutableSet.of(receiptKey)));
    if (readKeys.size() <= MAX_POSITION_COUNT) {
      readKeys.forEach(key -> request.addPositions(Keys.computePosition(key)));
    }
    return request.setReadBound(readBound).setSnapshotTimestamp(plan.snapshotTimestamp());
  }

  /** Returns a request without entries, and rules out a commit below {@code timestamp}. */
  LockRequest.Builder createLockRequest(long timestamp) {
    minTimestamp = Math.max(minTimestamp, timestamp);
    return LockRequest.newBuilder()
        .setTransactionId(plan.transactionId())
        .setAttemptId(attemptId)
        .setAttemptNonce(nonce)
        .setPriority(plan.priority())
        .setTimestamp(minTimestamp)
        .setExpiresAtMillis(plan.expiresAtMillis())
        .setRecoveryDelayMillis(getRecoveryDelayMillis())
        .setAbandonedAttemptNonce(plan.abandonedAttemptNonce())
        .setLearner(getLearner())
        .setMemberTransactionId(plan.memberTransactionId())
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
    if (queueRound != null && queueRound != round) {
      queueRound.close();
    }
    boolean isFirst = requestedKeys.isEmpty();
    round.getTargets().forEach(target -> requestedKeys.add(target.getKey()));
    if (hasSentLocks) {
      round.start();
      return;
    }
    hasSentLocks = round.completesAdmission();
    if (isFirst) {
      context.countEvent("attempts");
      listener.handleStep(CommitStep.SENDING_LOCKS);
    }
    round.setAdmission(plan.admission());
    round.start();
    if (isFirst) {
      scheduleProgress();
    }
    if (hasSentLocks) {
      listener.handleStep(CommitStep.SENT_LOCKS);
    }
  }

  private RegisterCall startRegisterCall(
      RegisterRequest.Builder request, Consumer<List<RegisterReply>> onQuorum) {
    if (registerCall != null) {
      registerCall.close();
    }
    request.setTransactionId(plan.transactionId()).setAttemptId(attemptId).setAttemptNonce(nonce);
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
    List<Peer> owners = context.routes().findOwners(receiptKey);
    Set<Peer> ranked = new LinkedHashSet<>(Sets.filter(liveDecisionOwners, owners::contains));
    ranked.addAll(context.requester().getShardLatencies().selectNearestOwners(owners, count));
    return FluentIterable.from(ranked).limit(count).transform(Peer::encode).toList();
  }

  /** Omits the owners that have shed this attempt, so that it costs them nothing more (R11). */
  private Iterable<Peer> findLockOwners(ByteString key) {
    return Iterables.filter(
        context.routes().findOwners(key),
        owner -> voters.contains(owner) || !getRound().isRejectedBy(owner));
  }

  private boolean hasDecisionQuorumAnswered() {
    List<Peer> owners = context.routes().findOwners(receiptKey);
    int rejectionCount = Iterables.size(Iterables.filter(owners, getRound()::isRejectedBy));
    return liveDecisionOwners.size() + rejectionCount >= Shards.getQuorumSize(owners.size());
  }

  /** Returns whether a quorum of the decision owners has granted the receipt's lock. */
  boolean hasDecisionQuorum() {
    return liveDecisionOwners.size()
        >= Shards.getQuorumSize(context.routes().findOwners(receiptKey).size());
  }

  /** Two messages fit in a recovery delay, so one loss or a stalled link starts no recovery. */
  private void scheduleProgress() {
    progressTimer = context.schedule(getRecoveryDelayMillis() * 2L / 5, this::sendProgress);
  }

  private void sendProgress() {
    // If a loss burst has taken all of round 2, progress lasts until its first retransmission.
    if ((isCommitting && (getRound().hasVote() || getRound().getSendCount() > 1))
        || (writes != null && writes.getRequest().getAbortsTransaction())) {
      return;
    }
    // R11: owners that have granted nothing may be too far behind even to reject the attempt.
    isProgressDue = voters.isEmpty();
    if (isProgressDue) {
      return;
    }
    Progress.Builder progress =
        Progress.newBuilder()
            .setTransactionId(plan.transactionId())
            .setAttemptId(attemptId)
            .setAttemptNonce(nonce)
            .setRecoveryDelayMillis(getRecoveryDelayMillis())
            .setLearner(getLearner());
    if (writes == null) {
      // Snapshots pass the read locks of an attempt that is still waiting.
      minTimestamp = Math.max(minTimestamp, computeVoteTimestamp());
      progress.setMinTimestamp(minTimestamp);
    }
    for (Peer owner : findLockOwners(receiptKey)) {
      // R11: an owner whose grant is late may be behind.
      if (hasDecisionQuorum()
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
      // The decision owners owe the ID an outcome, even if they have shed it (promise 4).
      for (Peer owner :
          key.equals(receiptKey) ? context.routes().findOwners(key) : findLockOwners(key)) {
        outcomesByOwner
            .computeIfAbsent(
                owner, unused -> outcome.toBuilder().clearEntries().setAttemptNonce(nonce))
            .addEntries(entry);
      }
    }
    outcomesByOwner.forEach(
        (owner, addressed) ->
            context.send(owner, Message.newBuilder().setOutcomeAnnouncement(addressed)));
  }
}
