package org.quorate.node.record;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.node.owner.JobWindow;
import org.quorate.node.owner.OwnerContext;
import org.quorate.node.replica.Replica;
import org.quorate.node.replica.ReplicaTable;
import org.quorate.node.state.LiveRow;
import org.quorate.protocol.Epochs;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.RecordLock;
import org.quorate.protocol.runtime.DurationHistogram;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.transaction.paxos.OutcomeQuery;
import org.quorate.protocol.transaction.paxos.StagedProof;
import org.quorate.protocol.wire.AttemptOutcome;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.OutcomeRequest;
import org.quorate.protocol.wire.WaitNotice;
import org.slf4j.LoggerFactory;

/**
 * What a record owner keeps in memory about the attempts that hold its locks. It asks the decision
 * owners about overdue ones, and limits how many one sender has, because each orphan costs the
 * network a recovery.
 */
final class LockHolders {
  private static final int MAX_QUERY_COUNT = 128;
  private static final long QUERY_SLICE_MILLIS = 3_000;
  private static final int MAX_ATTEMPTS_PER_SENDER = 1_024;

  /** An overdue attempt counts against its sender for this long after its outcome. */
  private static final long OVERDUE_CHARGE_MILLIS = 5_000;

  /**
   * A newer version or a handoff can remove a lock, and its owner may be the only node that knows
   * the ID. It therefore asks until it gets an answer, unless it waits for more attempts than this.
   */
  private static final int MAX_ATTEMPT_COUNT = 16_384;

  /** How often an overdue attempt is checked for a remaining lock. */
  private static final long LOCK_CHECK_MILLIS = 15_000;

  /** A read lock's decision shard is probed after this time, whatever the recovery delay. */
  private static final long MAX_PROBE_DELAY_MILLIS = 2_000;

  private final OwnerContext context;
  private final DurationHistogram holdDurations;
  private final UnreportedIds unreportedIds;
  private final DroppedIdLog droppedIds;
  private final JobWindow queries;
  private final Multiset<ByteString> chargedSenders = HashMultiset.create();
  private final Consumer<AttemptOutcome> onOutcome;
  private final LockBreaker breaker;
  private final Map<Long, Holder> holdersByAttempt = new HashMap<>();

  LockHolders(OwnerContext context, LockBreaker breaker, Consumer<AttemptOutcome> onOutcome) {
    this.breaker = breaker;
    this.context = context;
    this.holdDurations = context.peer().environment().counters().getHistogram("lock_hold");
    this.queries = new JobWindow(context.peer(), MAX_QUERY_COUNT, QUERY_SLICE_MILLIS);
    this.onOutcome = onOutcome;
    this.droppedIds =
        new DroppedIdLog(
            LoggerFactory.getLogger(LockHolders.class), context.peer().environment().counters());
    this.unreportedIds = new UnreportedIds(context.store());
    context.rows().getLockTable().setRemovalListener(this::storeUndecidedId);
  }

  /** Notes that {@code request} has locked {@code key}, which shows that its sender is alive. */
  void addLock(Peer sender, LockRequest request, ByteString key) {
    Holder holder = addKey(request.getTransactionId(), request.getAttemptId(), key);
    if (holder.coordinator == null) {
      holder.coordinator = sender;
      chargedSenders.add(getAccount(sender));
    }
    for (LockRequest.Entry entry : request.getEntriesList()) {
      holder.subjectHash |= entry.getSubjectHash();
    }
    holder.learner = request.getLearner();

    // The decision owners take one delay to suspect the coordinator, and one to recover.
    holder.scheduleOverdue(2L * OwnerContext.clampRecoveryDelay(request.getRecoveryDelayMillis()));
  }

  /** Starts the wait for the outcome of a stored or merged {@code lock}, unless it has started. */
  void watchLock(ByteString key, RecordLock lock, long delayMillis) {
    watchAttempt(key, lock.getTransactionId(), lock.getAttemptId(), delayMillis);
  }

  /** Does the same for an attempt whose lock on {@code key} may have ended with a break. */
  void watchAttempt(ByteString key, ByteString transactionId, long attemptId, long delayMillis) {
    Holder holder = addKey(transactionId, attemptId, key);
    if (holder.timer == Timer.NONE) {
      holder.scheduleOverdue(delayMillis);
    }
  }

  /**
   * Asks for the outcome of {@code attemptId} before those of other attempts, because a request
   * waits.
   */
  void requestOutcome(long attemptId) {
    Holder holder = holdersByAttempt.get(attemptId);
    if (holder == null) {
      return;
    }
    boolean wasAwaited = holder.isAwaited;
    holder.isAwaited = true;
    if (holder.isOverdue && !wasAwaited) {
      holder.restartQuery();
    } else if (!holder.learner.isEmpty()) {
      holder.submitQuery();
    }
  }

  /** Returns whether {@code attemptId} is new here and {@code sender} has reached its limit. */
  boolean exceedsSenderLimit(Peer sender, long attemptId) {
    return chargedSenders.count(getAccount(sender)) >= MAX_ATTEMPTS_PER_SENDER
        && !holdersByAttempt.containsKey(attemptId);
  }

  /** Returns whether a delegate runs {@code attemptId} for the member with {@code subjectHash}. */
  boolean hasSubject(long attemptId, int subjectHash) {
    Holder holder = holdersByAttempt.get(attemptId);
    return holder != null && holder.subjectHash == subjectHash;
  }

  /** Notes the timestamp of {@code request}, which a barrier may keep from its locks. */
  void observeRequest(LockRequest request) {
    Holder holder = holdersByAttempt.get(request.getAttemptId());
    if (holder != null) {
      holder.minCommitTimestamp = Math.max(holder.minCommitTimestamp, request.getTimestamp());
    }
  }

  /** Returns a timestamp below which the attempt of {@code lock} never commits. */
  long getMinCommitTimestamp(RecordLock lock) {
    Holder holder = holdersByAttempt.get(lock.getAttemptId());
    return Math.max(lock.getMinTimestamp(), holder == null ? 0 : holder.minCommitTimestamp);
  }

  /** Has all decision owners recover {@code attemptId}, even if its coordinator is alive. */
  void requestRecovery(long attemptId) {
    Holder holder = holdersByAttempt.get(attemptId);
    if (holder != null && !holder.startsRecovery) {
      holder.startsRecovery = true;
      holder.restartQuery();
    }
  }

  boolean containsAttempt(long attemptId) {
    return holdersByAttempt.containsKey(attemptId);
  }

  /** Returns how long {@code attemptId} has held a lock here, or 0 if it holds none. */
  long getHeldMillis(long attemptId) {
    Holder holder = holdersByAttempt.get(attemptId);
    return holder == null ? 0 : context.peer().getMonotonicMillis() - holder.startMillis;
  }

  /** A recovery that is requested repeatedly ends each wait before its timer does. */
  boolean isOverdue(long attemptId) {
    Holder holder = holdersByAttempt.get(attemptId);
    return holder != null && (holder.isOverdue || holder.startsRecovery);
  }

  /** Returns this owner's count as a relay, or null if {@code attemptId} has no undecided lock. */
  @Nullable StagedProof findRelayProof(long attemptId) {
    Holder holder = holdersByAttempt.get(attemptId);
    if (holder == null || context.recentDecisions().containsKey(attemptId)) {
      return null;
    }
    if (holder.relayProof == null) {
      holder.relayProof = new StagedProof(context.peer(), holder.transactionId);
    }
    return holder.relayProof;
  }

  void notifyCoordinator(long attemptId, WaitNotice notice) {
    Holder holder = holdersByAttempt.get(attemptId);
    if (holder != null && holder.coordinator != null) {
      context
          .peer()
          .send(
              holder.coordinator,
              Message.newBuilder().setRequestId(attemptId).setWaitNotice(notice));
    }
  }

  /** Stops waiting for {@code attemptId}, and returns the keys whose locks its outcome ends. */
  List<ByteString> removeAttempt(long attemptId) {
    Holder holder = holdersByAttempt.remove(attemptId);
    if (holder == null) {
      return ImmutableList.of();
    }
    holdDurations.addSample(context.peer().getMonotonicMillis() - holder.startMillis);
    holder.timer.cancel();
    holder.query.cancel();
    holder.releaseCharge();
    if (holder.isStored) {
      unreportedIds.removeAttempt(attemptId);
    }
    holder.keys.removeIf(key -> mayBeOfReplacedHistory(holder.transactionId, key));
    return holder.keys;
  }

  /**
   * Returns whether the lock on {@code key} may belong to a history that a revival or the chosen
   * chain has replaced. The current owners abandon an attempt that they never saw, although it may
   * have committed. The lock therefore stays until it is archived, or an activation watches it.
   */
  private boolean mayBeOfReplacedHistory(ByteString transactionId, ByteString key) {
    ReplicaTable replicas = context.replicas();
    long position = context.rows().getPosition(key);
    Replica replica = replicas.findLatestReplica(position);
    if (replica != null && replica.isActing()) {
      return replicas.getFences().isReplacedByRevival(replica.getId());
    }
    long receiptPosition = Keys.computePosition(Keys.getReceiptKey(transactionId));
    long epoch =
        Math.max(replicas.getKnownEpoch(position), replicas.getKnownEpoch(receiptPosition));
    return Epochs.getGeneration(epoch) > 0
        || (replica != null && replicas.getForks().isFork(replica.getStored()));
  }

  /** Stops waiting for the decided {@code attemptId} if {@code key} had its last lock here. */
  void removeLock(long attemptId, ByteString key) {
    Holder holder = holdersByAttempt.get(attemptId);
    if (holder != null && holder.keys.remove(key) && holder.keys.isEmpty()) {
      removeAttempt(attemptId);
    }
  }

  /** Keeps the ID of a deleted lock for the next start, unless its attempt has an outcome. */
  private void storeUndecidedId(long attemptId) {
    Holder holder = holdersByAttempt.get(attemptId);
    if (holder != null && !holder.isStored && !context.recentDecisions().containsKey(attemptId)) {
      holder.isStored = true;
      unreportedIds.addAttempt(holder.transactionId, attemptId);
    }
  }

  /** A member can draw any number of keys, so all clients of its subject count as one sender. */
  private static ByteString getAccount(Peer sender) {
    return sender.principal().isMember()
        ? ByteString.copyFromUtf8(sender.principal().subject())
        : sender.publicKey();
  }

  private Holder addKey(ByteString transactionId, long attemptId, ByteString key) {
    Holder holder = holdersByAttempt.get(attemptId);
    if (holder == null) {
      holder = new Holder(transactionId, attemptId);
      holdersByAttempt.put(attemptId, holder);
    }
    if (!holder.keys.contains(key)) {
      holder.keys.add(key);
    }
    if (holder.isOverdue) {
      breaker.handleOverdueLock(key, attemptId);
    }
    return holder;
  }

  private final class Holder {
    private final ByteString transactionId;
    private final long attemptId;
    private final List<ByteString> keys = new ArrayList<>(2);
    private final long startMillis = context.peer().getMonotonicMillis();

    private Timer timer = Timer.NONE;
    private Timer query = Timer.NONE;
    private @Nullable Peer coordinator;
    private @Nullable StagedProof relayProof;
    private ByteString learner = ByteString.EMPTY;
    int subjectHash;

    private long minCommitTimestamp;
    private boolean startsRecovery;
    private boolean isAwaited;
    private boolean isOverdue;
    private boolean isStored;

    Holder(ByteString transactionId, long attemptId) {
      this.transactionId = transactionId;
      this.attemptId = attemptId;
    }

    private void scheduleOverdue(long delayMillis) {
      if (!isOverdue) {
        timer.cancel();
        timer =
            delayMillis <= MAX_PROBE_DELAY_MILLIS
                ? context.scheduleAfterBacklog(delayMillis, this::markOverdue)
                : context
                    .peer()
                    .schedule(
                        MAX_PROBE_DELAY_MILLIS,
                        () -> {
                          notifyBreaker();
                          timer =
                              context.scheduleAfterBacklog(
                                  delayMillis - MAX_PROBE_DELAY_MILLIS, this::markOverdue);
                        });
      }
    }

    private void notifyBreaker() {
      keys.forEach(key -> breaker.handleOverdueLock(key, attemptId));
    }

    private void markOverdue() {
      isOverdue = true;
      submitQuery();
      notifyBreaker();
      timer = context.peer().schedule(LOCK_CHECK_MILLIS, this::checkLocks);
    }

    private void restartQuery() {
      query.cancel();
      query = Timer.NONE;
      submitQuery();
    }

    private void submitQuery() {
      if (query == Timer.NONE) {
        long position = Keys.computePosition(Keys.getReceiptKey(transactionId));
        query =
            queries.submitJob(
                position, isAwaited ? JobWindow.AWAITED_PRIORITY : startMillis, this::startQuery);
      }
    }

    private Timer startQuery() {
      context.peer().countEvent("overdue_lock_queries");
      OutcomeRequest request =
          OutcomeRequest.newBuilder()
              .setTransactionId(transactionId)
              .setAttemptId(attemptId)
              .setStartsRecovery(startsRecovery)
              .setIsAwaited(isAwaited)
              .build();
      OutcomeQuery call = new OutcomeQuery(context.peer(), request, onOutcome);
      call.setQueryCounter(() -> isAwaited || startsRecovery ? 0 : queries.getRunningCount());
      if (learner.isEmpty() || startsRecovery) {
        call.start();
      } else {
        call.startThrough(Peer.decode(learner));
      }
      // The learner may be gone, so a restarted job goes by the route at once.
      learner = ByteString.EMPTY;
      return call::close;
    }

    private void checkLocks() {
      timer = context.peer().schedule(LOCK_CHECK_MILLIS, this::checkLocks);
      if (Iterables.any(keys, this::holdsLock)) {
        return;
      }
      releaseCharge();
      if (holdersByAttempt.size() > MAX_ATTEMPT_COUNT) {
        droppedIds.recordDrop(transactionId, context.peer().getMonotonicMillis());
        // The next activation watches its locks anew.
        removeAttempt(attemptId);
      }
    }

    /** Returns whether the attempt has an undecided lock on {@code key} in an active shard. */
    private boolean holdsLock(ByteString key) {
      LiveRow row = context.rows().getRow(key);
      RecordLock lock = row.getLock(attemptId);
      return lock != null
          && !lock.isCommitted()
          && context.replicas().findActiveReplica(row.getPosition()) != null;
    }

    private void releaseCharge() {
      Peer charged = coordinator;
      coordinator = null;
      if (charged != null && isOverdue) {
        context
            .peer()
            .schedule(OVERDUE_CHARGE_MILLIS, () -> chargedSenders.remove(getAccount(charged)));
      } else if (charged != null) {
        chargedSenders.remove(getAccount(charged));
      }
    }
  }
}
