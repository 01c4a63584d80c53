package org.quorate.node.decision;

import com.google.common.collect.Iterables;
import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quorate.api.TransactionId;
import org.quorate.node.owner.JobWindow;
import org.quorate.node.owner.OwnerContext;
import org.quorate.node.replica.Replica;
import org.quorate.node.state.LiveRow;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Shards;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.transaction.IdRenewal;
import org.quorate.protocol.transaction.UnfinishedAborts;
import org.quorate.protocol.transaction.commit.ReceiptAbort;
import org.quorate.protocol.transaction.read.CommittedRead;

/**
 * Commits an aborted receipt for each transaction ID that has gone quiet without one.
 *
 * <p>Concurrent attempts split the receipt's locks, so that none gets a quorum. The owners
 * therefore make one attempt each, in rank order, and none starts while it holds a lock on the
 * receipt. Owners that have recently heard from the ID's call refuse the attempt, since its owner
 * may only be cut off from the client.
 */
final class ReceiptTimers {
  /** Leaves half of the 30 s of promise 4 for handoffs, failed owners and abandoned attempts. */
  private static final long QUIET_MILLIS = 15_000;

  /** However old an ID is, its call may be running, and then requests a lock within this time. */
  private static final long MIN_QUIET_MILLIS = IdRenewal.INTERVAL_MILLIS + 2_000;

  /** An owner that has heard of a call's last message a little later still grants the abort. */
  private static final long PROTECTED_MILLIS = QUIET_MILLIS - 1_000;

  /**
   * A slow resumption shortens the quiet time, so that its IDs still settle within 30 s. A call
   * from before it is running at this time only if its timeout exceeds the default.
   */
  private static final long RESUMPTION_DEADLINE_MILLIS = 22_000;

  private static final long POLL_MILLIS = 400;

  /** Exceeds the poll interval plus the time in which the previous rank's lock request arrives. */
  private static final long RANK_DELAY_MILLIS = 800;

  private static final int MAX_RESOLVER_COUNT = 32;
  private static final long RESOLVER_SLICE_MILLIS = 20_000;

  private final OwnerContext context;
  private final JobWindow resolvers;
  private final UnfinishedAborts formerOwnerAborts;
  private final Map<ByteString, Timer> timersByReceiptKey = new HashMap<>();

  /** For each key of timersByReceiptKey, the monotonic time at which its ID went quiet. */
  private final Map<ByteString, Long> prioritiesByReceiptKey = new HashMap<>();

  /** For keys of timersByReceiptKey, the monotonic time of their call's latest message. */
  private final Map<ByteString, Long> activityMillisByReceiptKey = new HashMap<>();

  ReceiptTimers(OwnerContext context) {
    this.context = context;
    this.resolvers = new JobWindow(context.peer(), MAX_RESOLVER_COUNT, RESOLVER_SLICE_MILLIS);
    this.formerOwnerAborts = new UnfinishedAborts(context.peer());
    context.replicas().addListener(this::startTimersAfterResumption);
  }

  /** Restarts the timer after a lock request. */
  void restartTimer(Replica replica, ByteString receiptKey) {
    activityMillisByReceiptKey.put(receiptKey, context.peer().getMonotonicMillis());
    startTimer(replica, receiptKey, QUIET_MILLIS);
  }

  /** Returns whether the call of {@code receiptKey} has not yet been quiet for long enough. */
  boolean hasRecentActivity(ByteString receiptKey) {
    Long activityMillis = activityMillisByReceiptKey.get(receiptKey);
    return activityMillis != null
        && context.peer().getMonotonicMillis() - activityMillis < PROTECTED_MILLIS;
  }

  /** Restarts the timer, if it runs, after progress or a lock request that got no lock. */
  void postponeTimer(Replica replica, ByteString receiptKey) {
    if (timersByReceiptKey.containsKey(receiptKey)) {
      restartTimer(replica, receiptKey);
    }
  }

  /** Starts the timer of an ID whose latest lock request this node has not seen, unless it runs. */
  void ensureTimer(Replica replica, ByteString receiptKey) {
    ensureTimer(replica, receiptKey, QUIET_MILLIS);
  }

  private void ensureTimer(Replica replica, ByteString receiptKey, long maxDelayMillis) {
    if (timersByReceiptKey.containsKey(receiptKey)) {
      return;
    }
    long ageMillis =
        context.peer().clock().getMillis()
            - Keys.getCreationMillis(Keys.getTransactionId(receiptKey));
    startTimer(
        replica,
        receiptKey,
        Math.min(
            Longs.constrainToRange(QUIET_MILLIS - ageMillis, MIN_QUIET_MILLIS, QUIET_MILLIS),
            maxDelayMillis));
  }

  /** Starts the timers of the IDs that were open at a restart, before their rows are adopted. */
  private void startTimersAfterResumption(Replica replica) {
    long elapsedMillis =
        context.peer().getMonotonicMillis() - context.replicas().getResumptionStartMillis();
    if (!replica.isActive()
        || elapsedMillis > 2 * QUIET_MILLIS
        || !Iterables.any(
            replica.getRoute().wire().getResumptionsList(),
            resumption -> resumption.getEpoch() == replica.getId().getEpoch() - 1)) {
      return;
    }
    for (LiveRow row :
        context
            .rows()
            .getPendingRows(
                Shards.getStart(replica.getShard()), Shards.getEnd(replica.getShard()))) {
      if (Keys.isReceiptKey(row.getKey()) && row.getRecord().getVersion() == 0) {
        ensureTimer(replica, row.getKey(), Math.max(RESUMPTION_DEADLINE_MILLIS - elapsedMillis, 0));
      }
    }
  }

  private void startTimer(Replica replica, ByteString receiptKey, long delayMillis) {
    prioritiesByReceiptKey.put(
        receiptKey, context.peer().getMonotonicMillis() + delayMillis - QUIET_MILLIS);
    scheduleAbort(replica, receiptKey, delayMillis);
  }

  /**
   * Returns the {@link JobWindow} priority of the work that settles the ID of {@code receiptKey}.
   */
  long getPriority(ByteString receiptKey) {
    return prioritiesByReceiptKey.getOrDefault(receiptKey, context.peer().getMonotonicMillis());
  }

  void cancelTimer(ByteString receiptKey) {
    prioritiesByReceiptKey.remove(receiptKey);
    activityMillisByReceiptKey.remove(receiptKey);
    Timer timer = timersByReceiptKey.remove(receiptKey);
    if (timer != null) {
      timer.cancel();
    }
  }

  private void replaceTimer(ByteString receiptKey, Timer timer) {
    Timer previous = timersByReceiptKey.put(receiptKey, timer);
    if (previous != null) {
      previous.cancel();
    }
  }

  /** Ranks rotate with each abandoned attempt, so that a faulty owner is not always the first. */
  private void scheduleAbort(Replica replica, ByteString receiptKey, long delayMillis) {
    LiveRow row = context.rows().getRow(receiptKey);
    long position = row.getPosition();
    int rank =
        LongMath.mod(
            position + replica.getOwnerIndex() - row.getRegisters().size(),
            replica.getOwners().size());
    replaceTimer(
        receiptKey,
        context
            .peer()
            .schedule(
                delayMillis + rank * RANK_DELAY_MILLIS,
                () ->
                    replaceTimer(
                        receiptKey,
                        resolvers.submitJob(
                            position,
                            getPriority(receiptKey) + rank * RANK_DELAY_MILLIS,
                            () -> startAbort(receiptKey)))));
  }

  private Timer startAbort(ByteString receiptKey) {
    LiveRow row = context.rows().getRow(receiptKey);
    Replica replica = findResponsibleReplica(row);
    if (replica == null || isBlocked(replica, row)) {
      waitUntilUnblocked(receiptKey);
      return Timer.NONE;
    }
    context.peer().countEvent("receipts_resolved_unprompted");
    // Each register stands for an abandoned attempt, and the first is usually the client's.
    long delayMillis =
        context.peer().getSlowRoundTripMillis() * Math.min(2 + row.getRegisters().size(), 8) / 2;
    return ReceiptAbort.startAttempt(
        context.peer(),
        Keys.getTransactionId(receiptKey),
        OwnerContext.clampRecoveryDelay((int) delayMillis),
        /* isRepeated= */ row.getRegisters().size() > 1,
        isRefused ->
            replaceTimer(
                receiptKey,
                context
                    .peer()
                    .schedule(
                        isRefused ? IdRenewal.INTERVAL_MILLIS : POLL_MILLIS,
                        () -> fetchReceipt(receiptKey))));
  }

  /** The receipt normally arrives with the outcome; this covers its loss. */
  private void fetchReceipt(ByteString receiptKey) {
    if (findResponsibleReplica(context.rows().getRow(receiptKey)) == null) {
      endTimer(receiptKey);
      return;
    }
    CommittedRead.fetchRecord(
        context.peer(),
        receiptKey,
        record -> {
          long position = context.rows().getPosition(receiptKey);
          if (record != null && context.replicas().findActiveReplica(position) != null) {
            context.rows().mergeRecord(record);
          }
          waitUntilUnblocked(receiptKey);
        });
  }

  private void waitUntilUnblocked(ByteString receiptKey) {
    LiveRow row = context.rows().getRow(receiptKey);
    Replica replica = findResponsibleReplica(row);
    if (replica == null) {
      endTimer(receiptKey);
    } else if (isBlocked(replica, row)) {
      replaceTimer(
          receiptKey, context.peer().schedule(POLL_MILLIS, () -> waitUntilUnblocked(receiptKey)));
    } else {
      scheduleAbort(replica, receiptKey, 0);
    }
  }

  /**
   * A handoff merges only a majority, so the successors may not know the ID. A node that has lost
   * its replica therefore aborts the ID itself, after the last rank of the successors.
   */
  private void endTimer(ByteString receiptKey) {
    if (timersByReceiptKey.containsKey(receiptKey)
        && context.replicas().findLatestReplica(context.rows().getPosition(receiptKey)) == null) {
      formerOwnerAborts.addId(
          TransactionId.fromByteArray(Keys.getTransactionId(receiptKey).toByteArray()),
          Shards.OWNER_COUNT * RANK_DELAY_MILLIS);
    }
    cancelTimer(receiptKey);
  }

  /** Returns the replica that still has to write the receipt of {@code row}, or null. */
  private @Nullable Replica findResponsibleReplica(LiveRow row) {
    Replica replica = context.replicas().findLatestReplica(row.getPosition());
    return row.getRecord().getVersion() > 0
            || replica == null
            || row.hasExpiringDecision()
            || replica.isReceiptExpired(Keys.getTransactionId(row.getKey()))
        ? null
        : replica;
  }

  /** A lock ends by itself, with its attempt's commit or recovery. */
  private static boolean isBlocked(Replica replica, LiveRow row) {
    return !replica.isActive() || !row.getLocks().isEmpty();
  }
}
