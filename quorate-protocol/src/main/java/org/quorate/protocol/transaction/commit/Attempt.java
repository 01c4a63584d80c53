package org.quorate.protocol.transaction.commit;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Collections2;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.AttemptIds;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Records;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.ShardRoute;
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
import org.quorate.protocol.wire.QuorumOrigin;
import org.quorate.protocol.wire.Receipt;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.RegisterReply;
import org.quorate.protocol.wire.ValueReference;
import org.quorate.protocol.wire.Vote;
import org.quorate.protocol.wire.WaitNotice;

/**
 * The state machine of one attempt to commit; see {@link AttemptState}. Its steps are {@link
 * #lockReceiptBefore}, {@link #waitForKey} if an earlier attempt met a queue, {@link #readRecords}
 * for each read of the function, {@link #commit}, and the outcome.
 *
 * <p>Invariant: COMMIT or STAGED is proposed only with quorums of grants on the receipt and on
 * every read-locked key. Until then nobody else can commit the attempt, so the coordinator may
 * release it alone (R8). Afterwards only the decision owners can abandon it.
 */
public final class Attempt implements RegisterCall.Listener {
  /** Receives an attempt's events. */
  public interface Listener {
    default void handleStep(CommitStep step) {}

    /** The attempt has all its locks, and waits for no rival from now on. */
    default void handleLocksGranted() {}

    /** Returns whether the attempt may download {@code byteCount} bytes for {@code key}. */
    default boolean admitValue(ByteString key, int byteCount) {
      return true;
    }

    /** Returns {@code LockRequest.Entry.subject_hash} for a read lock on {@code key}. */
    default int computeSubjectHash(ByteString key) {
      return 0;
    }

    /** The attempt has ended. {@code failure} applies unless it has committed. */
    void handleOutcome(AttemptOutcome outcome, AttemptFailure failure);
  }

  /** The backups are a quorum, so that their accepts alone commit. See journal/datagrams.md. */
  private static final int BACKUP_COUNT = Shards.getQuorumSize(Shards.OWNER_COUNT);

  private final PeerContext context;
  private final AttemptPlan plan;
  private final Listener listener;
  private final ByteString receiptKey;
  private final AttemptOwners owners;
  private final AttemptRequests requests;
  private final ReadValidator validator;
  private final OutcomeProof proof;
  private final StagedCoordinator staged;
  private final Proposer proposer;
  private final ProgressSender progress;
  private final DeadlockDetector deadlocks = new DeadlockDetector(this);

  /** Every key for which a lock was requested. */
  private final Set<ByteString> requestedKeys = new LinkedHashSet<>();

  private final Map<ByteString, LockedRecord> lockedRecords = new LinkedHashMap<>();

  private final OmittedValues omittedValues = new OmittedValues();
  private final CreditLocks credits = new CreditLocks();

  /** The configurations whose grants the attempt relies on. */
  private final Set<QuorumOrigin> origins = new LinkedHashSet<>();

  private AttemptState state = AttemptState.NEW;

  /** The round that {@link #startRound} has started last. Null in NEW. */
  private @Nullable LockRound startedRound;

  /** Null before WRITING. */
  private @Nullable WritePhase writes;

  /**
   * Ends with the state: the validation in READING, the limit on the function in LOCKED, that on an
   * abort's first round in WRITING, and the outcome query in ABANDONING and RECOVERING.
   */
  private Timer stateOperation = Timer.NONE;

  // What earlier states have established.
  private boolean hasQueuedChange;
  private long expiresAtMillis;
  private boolean hasReceiptLock;
  private boolean hasWaited;
  private AttemptFailure failure = new AttemptFailure(Kind.RECOVERED);

  public Attempt(PeerContext context, AttemptPlan plan, Listener listener) {
    this.context = context;
    this.plan = plan;
    this.expiresAtMillis = plan.expiresAtMillis();
    this.listener = listener;
    this.receiptKey = Keys.getReceiptKey(plan.transactionId());
    this.owners = new AttemptOwners(context, receiptKey);
    this.requests = new AttemptRequests(context, plan, owners);
    this.validator = new ReadValidator(context, requests);
    this.proof = new OutcomeProof(plan.transactionId(), context::admitVoter);
    this.staged = new StagedCoordinator(context, plan.transactionId());
    this.proposer = new Proposer(context, this);
    this.progress = new ProgressSender(context, this);
    context.requester().registerHandler(requests.getAttemptId(), this::handleNotice);
  }

  /** See {@link AttemptIds}. */
  public long getNonce() {
    return requests.getNonce();
  }

  AttemptState getState() {
    return state;
  }

  private void setState(AttemptState next) {
    checkState(
        state.getSuccessors().contains(next),
        "attempt %s cannot change from %s to %s",
        requests.getAttemptId(),
        state,
        next);
    boolean hadLocks = hasAllLocks();
    state = next;
    stateOperation.cancel();
    if (!hadLocks && hasAllLocks()) {
      listener.handleLocksGranted();
    }
  }

  /** Returns whether the attempt has proposed, and waits for no rival. */
  private boolean hasAllLocks() {
    return hasUnconditionalProposal()
        || (state == AttemptState.PROPOSED && requireNonNull(writes).getWriteSet().isReadLocked());
  }

  // Step 0: the decision shard's quorum, and the queue of a contended key.

  /**
   * Runs {@code next}, which sends changes of {@code keys}. If one of them is outside the decision
   * shard, the receipt is locked first, because only a quorum of that shard could end a lock with a
   * change.
   */
  public void lockReceiptBefore(Set<ByteString> keys, Runnable next) {
    if (context.routes().hasKeyOutsideShard(receiptKey, keys)) {
      endRound(AttemptState.LOCKING_RECEIPT);
      LockRequest.Entry entry = LockRequest.Entry.newBuilder().setKey(receiptKey).build();
      startRound(new QueueRound(this, entry, /* waitsForPredecessors= */ true, next));
    } else {
      next.run();
    }
  }

  /** Waits for {@code entry}'s lock alone. See {@link QueueRound}. */
  public void waitForKey(
      LockRequest.Entry entry, boolean waitsForPredecessors, Runnable onGranted) {
    endRound(AttemptState.QUEUED);
    context.countEvent("queue_waits");
    requests.permitQueueing();
    QueueRound round = new QueueRound(this, entry, waitsForPredecessors, onGranted);
    hasQueuedChange = round.hasChange();
    startRound(round);
  }

  /** Returns whether that lock has a change, which binds the attempt to one request. */
  public boolean hasQueuedChange() {
    return hasQueuedChange;
  }

  // Step 1: lock and read.

  /**
   * Read-locks {@code keys}, and passes one snapshot of all keys locked so far. With no new key, it
   * only validates them if necessary.
   */
  public void readRecords(ReadPlan read, Consumer<Map<ByteString, Record>> callback) {
    endRound(AttemptState.READING);
    Set<ByteString> newKeys =
        new LinkedHashSet<>(Sets.filter(read.keys(), key -> !hasRecord(key, read.valueKeys())));
    credits.addRequests(read, requestedKeys);
    newKeys.addAll(Sets.difference(read.declaredKeys(), requestedKeys));
    if (!hasReceiptLock) {
      newKeys.add(receiptKey);
      if (!plan.memberTransactionId().isEmpty()) {
        // Under a read lock, the write of the member's receipt waits for no rival.
        newKeys.add(Keys.getReceiptKey(plan.memberTransactionId()));
      }
    }
    if (newKeys.isEmpty()) {
      deliverRecords(read, callback);
      return;
    }
    startRound(new ReadRound(this, newKeys, read, round -> finishRead(read, round, callback)));
  }

  /** Returns whether {@code key} is read-locked, with its value if it is in {@code valueKeys}. */
  public boolean hasRecord(ByteString key, Set<ByteString> valueKeys) {
    LockedRecord locked = lockedRecords.get(key);
    return locked != null && !(locked.lacksValue() && valueKeys.contains(key));
  }

  /** Returns whether the attempt has requested a lock on any key but a receipt's. */
  public boolean hasRequestedRecord() {
    return !Iterables.all(requestedKeys, Keys::isReceiptKey);
  }

  /** Returns the records on which some owner may hold a read lock. Each one needs a change. */
  public Set<ByteString> getReadKeys() {
    return requests.getReadKeys();
  }

  /** Returns the amounts for which it has requested credit locks. It can commit no other change. */
  public Map<ByteString, Long> getCredits() {
    return credits.getAmounts();
  }

  /** Returns a view of the records of the read-locked keys. */
  public Map<ByteString, Record> getRecords() {
    return Maps.transformValues(lockedRecords, LockedRecord::record);
  }

  private void finishRead(
      ReadPlan read, ReadRound round, Consumer<Map<ByteString, Record>> callback) {
    if (!hasReceiptLock && round.hasLateReceipt()) {
      hasReceiptLock = true;
      context.countEvent("read_rounds_repeated");
      startRound(round.createRepetition());
      return;
    }
    Map<ByteString, LockedRecord> records = round.getRecords();
    if (!addOrigins(Collections2.transform(records.values(), LockedRecord::origin))) {
      return;
    }
    hasReceiptLock = true;
    hasWaited |= round.hasWaited();
    LockedRecord receipt = records.get(receiptKey);
    if (receipt != null) {
      staged.setReceiptOrigin(receipt.origin());
    }
    records.values().forEach(locked -> requests.raiseMinTimestamp(locked.minTimestamp()));
    Map<ByteString, LockedRecord> added = new LinkedHashMap<>();
    records.forEach(
        (key, locked) -> {
          if (getCredits().containsKey(key)) {
            credits.addGrant(key, locked);
          } else if (read.isSkippable(key) && locked.lacksValue()) {
            omittedValues.addRecord(key, locked);
          } else if (!key.equals(receiptKey)) {
            added.put(key, locked);
          }
        });
    lockedRecords.putAll(added);
    validator.addRecords(
        round, Maps.filterKeys(added, key -> !Keys.isReceiptKey(key)), read.knownRecords());
    long grantedBound = requests.getReadBound();
    requests.raiseReadBound(Records.findNewestTimestamp(getRecords().values()));
    // If the attempt is abandoned, only the bound keeps later updates above the folded ones.
    if (Iterables.removeIf(
        lockedRecords.values(),
        locked -> locked.isFolded() && locked.record().getTimestamp() > grantedBound)) {
      context.countEvent("read_bounds_exceeded");
      readRecords(read, callback);
      return;
    }
    deliverRecords(read, callback);
  }

  private void deliverRecords(ReadPlan read, Consumer<Map<ByteString, Record>> callback) {
    if (read.isForFunction() && !validator.permitsExecution()) {
      stateOperation =
          validator.validateAll(
              getMaxSilenceMillis(),
              cause -> {
                if (cause == null) {
                  deliverRecords(read, callback);
                } else {
                  abandon(cause);
                }
              });
      return;
    }
    setState(AttemptState.LOCKED);
    holdLocks(Math.max(getMaxWaitMillis(), read.holdMillis()));
    callback.accept(getRecords());
  }

  /** Restarts the limit on the read locks of an attempt that waits for its changes. */
  public void holdLocks(long millis) {
    if (state == AttemptState.LOCKED) {
      stateOperation.cancel();
      stateOperation = context.schedule(millis, () -> abandon(new AttemptFailure(Kind.IDLE)));
    }
  }

  /** Adds {@code added}, or abandons the attempt and returns false if an origin is replaced. */
  private boolean addOrigins(Collection<QuorumOrigin> added) {
    origins.addAll(added);
    if (hasUnconditionalProposal() || !Iterables.any(origins, context.routes()::isReplaced)) {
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
    checkState(
        writes == null,
        "attempt %s in %s has already sent its changes",
        requests.getAttemptId(),
        state);
    checkState(
        Iterables.all(requestedKeys, key -> key.equals(receiptKey) || changes.containsKey(key)),
        "attempt %s has a lock without a change",
        requests.getAttemptId());
    endRound(AttemptState.WRITING);
    Change change = RequestPlanner.createReceiptChange(receipt);
    KeyChange receiptChange = KeyChange.newBuilder().setKey(receiptKey).setChange(change).build();
    Map<ByteString, LockedRecord> locked = new LinkedHashMap<>(lockedRecords);
    Map<ByteString, Change> converted =
        omittedValues.convertAppends(changes, references.keySet(), locked);
    if (locked.size() > lockedRecords.size()) {
      context.countEvent("attempts_with_suffix");
    }
    if (!getCredits().isEmpty()) {
      context.countEvent("attempts_with_credit");
    }
    locked.putAll(credits.findGrants(changes));
    WriteSet writeSet = new WriteSet(receiptChange, converted, references, valueHashes, locked);
    boolean isReadLocked = hasReceiptLock && writeSet.getVotedKeys().isEmpty();
    // A credit that arrives after its timestamp would defeat the barrier of the account's readers.
    boolean keepsTimestamp = isReadLocked && getCredits().isEmpty();
    LockRequest.Builder request =
        requests.createLockRequest(keepsTimestamp ? 0 : requests.computeVoteTimestamp());
    if (isReadLocked && plan.permitsStagedCommit() && writeSet.permitsStagedCommit()) {
      context.countEvent("attempts_staged");
      staged.startProof();
      request.addAllRelayShards(staged.getRelayShards());
    } else if (writeSet.hasConditions() && !context.requester().hasRecentOverload()) {
      // R11: backups save half a round trip, and about double the owners' messages.
      // The next waiter then needs the fastest accepts, and not that of the slowest backup.
      request.addAllBackups(
          owners.selectDecisionOwners(sendsCopies() ? Shards.OWNER_COUNT : BACKUP_COUNT));
    }
    request.setAbortsTransaction(receipt.getAborted());
    owners.fixLearner(request.getLearner());
    Set<ByteString> keys = new LinkedHashSet<>(changes.keySet());
    if (!hasReceiptLock) {
      keys.add(receiptKey);
    }
    writes = new WritePhase(this, writeSet, keys, request.build());
    startRound(writes.getRound());
    sendWaiterDuplicates(writes.getRound());
    if (hasReceiptLock) {
      proposeBeforeVotes();
      reportNextStep();
    } else if (receipt.getAborted()) {
      stateOperation =
          context.schedule(
              context.requester().getPolicy().computeDelayMillis(1),
              this::proposeAbortWithoutVotes);
    }
  }

  /** A resolver that can send but not receive leaves the count of its votes to the other owners. */
  private void proposeAbortWithoutVotes() {
    if (isBlocked()) {
      return;
    }
    WritePhase phase = requireNonNull(writes);
    phase.close();
    writes =
        new WritePhase(
            this,
            phase.getWriteSet().withCondition(receiptKey),
            ImmutableSet.of(receiptKey),
            phase.getRequest().toBuilder()
                .addAllBackups(owners.selectDecisionOwners(Shards.OWNER_COUNT))
                .build());
    startRound(writes.getRound());
    proposeBeforeVotes();
  }

  /** Proposes without waiting for round 2, if it is staged or backups count its votes. */
  void proposeBeforeVotes() {
    WritePhase phase = requireNonNull(writes);
    boolean hasConditions = phase.getWriteSet().hasConditions();
    if (state == AttemptState.WRITING
        && (!hasConditions || isStaged() || phase.getRequest().getBackupsCount() > 0)
        && addOrigins(phase.getRound().listOrigins())) {
      setState(hasConditions ? AttemptState.PROPOSED : AttemptState.COMMITTING);
      hasWaited |= !phase.getWriteSet().isReadLocked();
      progress.restartTimer();
      proposer.proposeBeforeVotes();
    }
  }

  /** See {@link Proposer#prepareConfirmation}. */
  void prepareConfirmation() {
    proposer.prepareConfirmation();
  }

  /**
   * Proposes COMMIT at {@code timestamp}, which quorums of all keys permit.
   *
   * @param hasRepeatedRound whether the backups may have counted votes on which a guard fails
   */
  void proposeAfterVotes(long timestamp, boolean hasRepeatedRound) {
    if (addOrigins(getRound().listOrigins())) {
      handleConditionsMet();
      proposer.proposeAfterVotes(timestamp, hasRepeatedRound);
    }
  }

  void handleConditionsMet() {
    if (!hasUnconditionalProposal()) {
      setState(AttemptState.COMMITTING);
    }
  }

  boolean hasUnconditionalProposal() {
    return state == AttemptState.COMMITTING || state == AttemptState.RECOVERING;
  }

  boolean isStaged() {
    return staged.isStaged();
  }

  // Step 3: the outcome.

  /** Counts a vote of any round. */
  void observeVote(Peer sender, Vote vote) {
    owners.addVote(sender, vote);
    staged.addVote(vote);
    progress.observeVote();
  }

  void countRegisterReply(RegisterReply reply) {
    proof.addRegisterReply(reply);
    staged.addRegisterReply(reply);
  }

  private void handleNotice(Peer sender, Message message) {
    switch (message.getBodyCase()) {
      case WAIT_NOTICE -> handleWaitNotice(message.getWaitNotice());
      case REGISTER_REPLY -> proof.addRegisterReply(message.getRegisterReply());
      case OUTCOME_REPLY -> handleOutcome(message.getOutcomeReply());
      default ->
          throw new IllegalArgumentException(
              "unexpected " + message.getBodyCase() + " from " + sender);
    }
    evaluateReplies();
  }

  private void handleWaitNotice(WaitNotice notice) {
    if (requestedKeys.contains(notice.getKey())) {
      staged.addAwaitedKey(notice.getKey());
    }
    if (!notice.getOnlyInforms()) {
      deadlocks.addNotice(notice);
    }
  }

  /** Ends the attempt if the replies so far prove its outcome or a deadlock. */
  void evaluateReplies() {
    Decision stagedCommit = staged.findCommit();
    Decision decision = stagedCommit != null ? stagedCommit : proof.findDecision();
    if (decision != null) {
      handleOutcome(createOutcome(decision));
    } else if (state != AttemptState.CLOSED) {
      deadlocks.checkQuorums();
    }
  }

  @Override
  public void handleOutcome(AttemptOutcome outcome) {
    if (state == AttemptState.CLOSED) {
      return;
    }
    close();
    if (writes != null && writes.isPartialCommit(outcome, origins)) {
      return; // R7: neither result is true, so the call ends as unknown at its timeout.
    }
    if (outcome.hasDecision()) {
      // The learner knows only the owners that have a change, and it may be slower than this.
      boolean isCommit = Records.isCommit(outcome.getDecision());
      Set<ByteString> keys =
          isCommit
              ? Sets.union(
                  requireNonNull(writes).getWriteSet().getVotedKeys(), staged.getAwaitedKeys())
              : requestedKeys;
      // If the learner is lost, a revival needs a survivor with the COMMIT, and an aborted receipt
      // would wait for a recovery.
      OutcomeAnnouncements.sendOutcome(
          this,
          outcome,
          isCommit ? Sets.union(keys, ImmutableSet.of(receiptKey)) : keys,
          findDecisionOrigin());
    }
    listener.handleOutcome(outcome, failure);
  }

  /** An outcome without a proof is from an owner that the cached route does not replace. */
  private @Nullable QuorumOrigin findDecisionOrigin() {
    QuorumOrigin proven =
        staged.findCommit() != null ? staged.getProofOrigin() : proof.findDecisionOrigin();
    ShardRoute route = context.routes().findRoute(context.routes().computePosition(receiptKey));
    return proven != null || route == null ? proven : route.getId().toOrigin();
  }

  private AttemptOutcome createOutcome(Decision decision) {
    return Records.createOutcome(plan.transactionId(), requests.getAttemptId(), decision);
  }

  // Ends without a commit.

  /** Ends the attempt without a commit, unless that is no longer the coordinator's choice. */
  public void abandon(AttemptFailure cause) {
    if (state.permitsRelease()) {
      failure = cause;
      listener.handleOutcome(release(/* isDeclined= */ false), cause);
    } else if (state == AttemptState.PROPOSED) {
      failure = cause;
      requireNonNull(writes).close();
      requestRecovery(AttemptState.ABANDONING);
    }
  }

  /**
   * Ends the locks of an attempt that has not proposed, and returns its outcome.
   *
   * @param isDeclined whether the transaction has read its records and will not write
   */
  public AttemptOutcome release(boolean isDeclined) {
    checkState(
        state.permitsRelease(),
        "attempt %s cannot release its locks in %s",
        requests.getAttemptId(),
        state);
    context.countEvent("attempts_released");
    close();
    AttemptOutcome outcome =
        createOutcome(Records.ABANDON).toBuilder()
            .setDeclined(isDeclined)
            .setNeedsReport(
                !requestedKeys.isEmpty() && !owners.hasDecisionQuorumAnswered(getRound()))
            .build();
    // An owner whose grant is still on its way asks the decision owners, who then settle the ID.
    if (failure.kind() != Kind.SHED || owners.hasVoter()) {
      OutcomeAnnouncements.sendOutcome(this, outcome, requestedKeys, /* origin= */ null);
    }
    reportNextStep();
    return outcome;
  }

  @Override
  public void handleRejection(long promisedBallot) {
    if (state == AttemptState.COMMITTING) {
      requestRecovery(AttemptState.RECOVERING);
    } else {
      abandon(new AttemptFailure(Kind.RECOVERED));
    }
  }

  private void requestRecovery(AttemptState next) {
    setState(next);
    context.countEvent("recoveries_requested");
    progress.cancelTimer();
    proposer.close();
    OutcomeRequest.Builder request = requests.createRecoveryRequest();
    if (next == AttemptState.ABANDONING) {
      staged.renounceProof(requireNonNull(writes).getRequest().getLearner(), request);
    }
    OutcomeQuery query = new OutcomeQuery(context, request.build(), proof, this::handleOutcome);
    stateOperation = query::close;
    query.start();
    sendWaiterDuplicates(query);
  }

  /** Stops all activity. The decision owners settle whatever is left. */
  public void close() {
    endRound(AttemptState.CLOSED);
    context.requester().unregisterHandler(requests.getAttemptId());
    progress.cancelTimer();
    proposer.close();
    if (writes != null) {
      writes.close();
    }
  }

  // The rounds.

  /** Enters the state {@code next}, and stops the round of the previous one. */
  private void endRound(AttemptState next) {
    setState(next);
    if (startedRound != null) {
      startedRound.cancel();
    }
  }

  private void startRound(LockRound round) {
    LockRound previous = startedRound;
    startedRound = round;
    round.getTargets().forEach(target -> requestedKeys.add(target.getKey()));
    if (previous != null && previous.completesAdmission()) {
      round.start();
      return;
    }
    if (previous == null) {
      context.countEvent("attempts");
      listener.handleStep(CommitStep.SENDING_LOCKS);
    }
    round.setAdmission(plan.admission());
    round.start();
    if (previous == null) {
      progress.restartTimer();
    }
    if (round.completesAdmission()) {
      listener.handleStep(CommitStep.SENT_LOCKS);
    }
  }

  /** Starts {@code round} in place of an unfinished one, so the owners may still reject it. */
  void replaceRound(ReadRound round) {
    context.countEvent("read_rounds_repeated");
    round.setAdmission(plan.admission());
    startRound(round);
  }

  /** Returns the latest round, which may be closed. */
  LockRound getRound() {
    return writes != null ? writes.getRound() : requireNonNull(startedRound);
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

  /** Returns how long the attempt holds its locks while it waits for one key or its function. */
  long getMaxWaitMillis() {
    return 3L * requests.getRecoveryDelayMillis();
  }

  /** An upload needs several round trips for slow start, forwarding and retransmissions. */
  public long getMaxUploadMillis() {
    return 2 * getMaxWaitMillis();
  }

  /** Silence ends a round sooner, so that the attempts behind its locks stay within their limit. */
  long getMaxSilenceMillis() {
    return 2L * requests.getRecoveryDelayMillis();
  }

  /** Makes the attempt count as one that has waited. */
  void markWaited() {
    hasWaited = true;
  }

  /** An attempt that has waited is in the latency tail already, where copies gain the most. */
  private boolean sendsCopies() {
    return hasWaited && context.getCopyCount() > 1;
  }

  void sendWaiterDuplicates(QuorumCall<?> call) {
    if (sendsCopies()) {
      call.sendDuplicates();
    }
  }

  Listener getListener() {
    return listener;
  }

  void reportNextStep() {
    listener.handleStep(CommitStep.SENT_NEXT_STEP);
  }

  public ByteString getReceiptKey() {
    return receiptKey;
  }

  public ReadValidator getValidator() {
    return validator;
  }

  /** Replaces the plan's expiry in all later lock requests, including retransmissions. */
  public void setExpiresAtMillis(long networkMillis) {
    expiresAtMillis = networkMillis;
  }

  long getExpiresAtMillis() {
    return expiresAtMillis;
  }

  PeerContext getContext() {
    return context;
  }

  AttemptPlan getPlan() {
    return plan;
  }

  AttemptOwners getOwners() {
    return owners;
  }

  AttemptRequests getRequests() {
    return requests;
  }

  Set<QuorumOrigin> getOrigins() {
    return origins;
  }

  @Nullable WritePhase getWrites() {
    return writes;
  }
}
