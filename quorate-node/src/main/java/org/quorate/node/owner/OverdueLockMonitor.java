package org.quorate.node.owner;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.node.state.LiveRow;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.coordinator.OutcomeQuery;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.AttemptOutcome;
import org.quorate.protocol.wire.Lock;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.OutcomeRequest;

/**
 * Asks the decision owners about locks that outlive their attempt's usual time, and limits how many
 * attempts of one sender hold locks, because each orphan costs the network a recovery.
 */
final class OverdueLockMonitor {
  private static final int MAX_QUERY_COUNT = 128;
  private static final long QUERY_TURN_MILLIS = 3_000;
  private static final int ASKED_BACKUP_COUNT = 2;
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

  private final OwnerContext context;
  private final JobWindow queries;
  private final Multiset<ByteString> chargedSenders = HashMultiset.create();
  private final Consumer<AttemptOutcome> onOutcome;
  private final Map<Long, Holding> holdingsByAttempt = new HashMap<>();

  OverdueLockMonitor(OwnerContext context, Consumer<AttemptOutcome> onOutcome) {
    this.context = context;
    this.queries = new JobWindow(context.peer(), MAX_QUERY_COUNT, QUERY_TURN_MILLIS);
    this.onOutcome = onOutcome;
  }

  /** Starts the wait for the outcome of {@code lock}, unless it has started. */
  void watchLock(ByteString key, Lock lock, long delayMillis) {
    Holding holding =
        holdingsByAttempt.computeIfAbsent(
            lock.getAttemptId(), attemptId -> new Holding(lock.getTransactionId(), attemptId));
    if (!holding.keys.contains(key)) {
      holding.keys.add(key);
    }
    if (holding.timer == Timer.NONE) {
      holding.timer = context.peer().schedule(delayMillis, holding::submitQuery);
    }
  }

  /** Returns whether {@code attemptId} is new here and {@code sender} has reached its limit. */
  boolean exceedsSenderLimit(Peer sender, long attemptId) {
    return chargedSenders.count(sender.publicKey()) >= MAX_ATTEMPTS_PER_SENDER
        && !holdingsByAttempt.containsKey(attemptId);
  }

  /** Counts {@code attemptId} against the limit of {@code sender} if it holds a lock. */
  void chargeSender(Peer sender, long attemptId) {
    Holding holding = holdingsByAttempt.get(attemptId);
    if (holding != null && holding.senderKey == null) {
      holding.senderKey = sender.publicKey();
      chargedSenders.add(holding.senderKey);
    }
  }

  /** Remembers the decision owners that {@code request} names, if its attempt holds a lock. */
  void recordBackups(LockRequest request) {
    Holding holding = holdingsByAttempt.get(request.getAttemptId());
    if (holding != null && request.getBackupsCount() > 0) {
      holding.backups = request.getBackupsList();
    }
  }

  /** Returns how long {@code attemptId} has held a lock here, or 0 if it holds none. */
  long getHeldMillis(long attemptId) {
    Holding holding = holdingsByAttempt.get(attemptId);
    return holding == null ? 0 : context.peer().getMonotonicMillis() - holding.startMillis;
  }

  /** Stops waiting for {@code attemptId}, and returns the keys that it has locked here. */
  List<ByteString> removeAttempt(long attemptId) {
    Holding holding = holdingsByAttempt.remove(attemptId);
    if (holding == null) {
      return ImmutableList.of();
    }
    holding.timer.cancel();
    holding.lockCheckTimer.cancel();
    holding.releaseCharge();
    return holding.keys;
  }

  private final class Holding {
    private final ByteString transactionId;
    private final long attemptId;
    private final List<ByteString> keys = new ArrayList<>(2);
    private final long startMillis = context.peer().getMonotonicMillis();

    private Timer timer = Timer.NONE;
    private Timer lockCheckTimer = Timer.NONE;
    private @Nullable ByteString senderKey;
    private List<ByteString> backups = ImmutableList.of();
    private boolean isOverdue;

    Holding(ByteString transactionId, long attemptId) {
      this.transactionId = transactionId;
      this.attemptId = attemptId;
    }

    /** Returns whether the attempt has an undecided lock on {@code key} in an active shard. */
    private boolean holdsLock(ByteString key) {
      LiveRow row = context.rows().getRow(key);
      Lock lock = row.getLock(attemptId);
      return lock != null
          && lock.getCommitTimestamp() == 0
          && context.roles().findActiveRole(row.getPosition()) != null;
    }

    private void releaseCharge() {
      ByteString chargedKey = senderKey;
      senderKey = null;
      if (chargedKey != null && isOverdue) {
        context.peer().schedule(OVERDUE_CHARGE_MILLIS, () -> chargedSenders.remove(chargedKey));
      } else if (chargedKey != null) {
        chargedSenders.remove(chargedKey);
      }
    }

    private void submitQuery() {
      isOverdue = true;
      long position = Keys.computePosition(Keys.getReceiptKey(transactionId));
      timer = queries.submitJob(position, this::startQuery);
      lockCheckTimer = context.peer().schedule(LOCK_CHECK_MILLIS, this::checkLocks);
    }

    private void checkLocks() {
      lockCheckTimer = context.peer().schedule(LOCK_CHECK_MILLIS, this::checkLocks);
      if (Iterables.any(keys, this::holdsLock)) {
        return;
      }
      releaseCharge();
      if (holdingsByAttempt.size() > MAX_ATTEMPT_COUNT) {
        context.peer().countEvent("overdue_attempts_dropped");
        // The next activation watches its locks anew.
        removeAttempt(attemptId);
      }
    }

    private Timer startQuery() {
      context.peer().countEvent("overdue_lock_queries");
      OutcomeRequest request =
          OutcomeRequest.newBuilder()
              .setTransactionId(transactionId)
              .setAttemptId(attemptId)
              .setOverdue(true)
              .build();
      OutcomeQuery query = new OutcomeQuery(context.peer(), request, onOutcome);
      List<ByteString> asked = backups.subList(0, Math.min(backups.size(), ASKED_BACKUP_COUNT));
      // The backups may be gone, so a later turn goes by the route at once.
      backups = ImmutableList.of();
      query.startThrough(Lists.transform(asked, Peer::decode));
      return query::close;
    }
  }
}
