package org.quorate.node.record;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Iterables;
import com.google.common.collect.Table;
import com.google.common.math.LongMath;
import com.google.protobuf.ByteString;
import org.quorate.node.owner.BreakBallot;
import org.quorate.node.owner.JobWindow;
import org.quorate.node.owner.OwnerContext;
import org.quorate.node.replica.Replica;
import org.quorate.node.state.LiveRow;
import org.quorate.protocol.ConfigurationId;
import org.quorate.protocol.Epochs;
import org.quorate.protocol.Keys;
import org.quorate.protocol.LockBreaks;
import org.quorate.protocol.RecordLock;
import org.quorate.protocol.Records;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.QuorumOrigin;
import org.quorate.protocol.wire.Register;
import org.quorate.protocol.wire.Route;

/**
 * Decides when this owner starts a {@link BreakBallot}: if the decision shard of an overdue read
 * lock has no quorum, or if an unfinished ballot blocks a write. No result depends on its timers.
 */
final class LockBreaker {
  /** A reachable decision shard has usually answered the question about the lock by then. */
  private static final long START_DELAY_MILLIS = 1_000;

  /** Exceeds the time in which the previous rank's first request arrives. */
  private static final long RANK_DELAY_MILLIS = 400;

  private static final int MAX_RUNNING_COUNT = 128;
  private static final long SLICE_MILLIS = 10_000;

  private final OwnerContext context;
  private final PeerContext peer;
  private final QuorumProbes probes;
  private final JobWindow jobs;
  private final Table<Long, ByteString, Task> tasks = HashBasedTable.create();

  LockBreaker(OwnerContext context) {
    this.context = context;
    this.peer = context.peer();
    this.probes = new QuorumProbes(context);
    this.jobs = new JobWindow(peer, MAX_RUNNING_COUNT, SLICE_MILLIS);
  }

  /** Probes the decision shard for as long as {@code attemptId} has a read lock on {@code key}. */
  void handleOverdueLock(ByteString key, long attemptId) {
    LiveRow row = context.rows().findPendingRow(key);
    RecordLock lock = row == null ? null : row.getLock(attemptId);
    if (lock != null && !lock.hasChange() && !Keys.isReceiptKey(key)) {
      ensureTask(key, lock.getTransactionId(), attemptId, /* hasBlockedWrite= */ false);
    }
  }

  /**
   * Returns whether the read lock of {@code entry} has to wait for a quorum of its decision shard,
   * because the key is close to its limit of breaks.
   */
  boolean requiresReceipt(LockRequest request, LockRequest.Entry entry) {
    LiveRow row = context.rows().findPendingRow(entry.getKey());
    return row != null
        && Records.isRecordRead(entry)
        && !request.getFollowsReceipt()
        && row.getLock(request.getAttemptId()) == null
        && row.countUnsettledBreaks() >= LockBreaks.MAX_UNSETTLED_COUNT / 4;
  }

  /** Has a value chosen in the register whose promise blocks the write of {@code request}. */
  void handleBlockedWrite(ByteString key, LockRequest request) {
    ensureTask(
        key, request.getTransactionId(), request.getAttemptId(), /* hasBlockedWrite= */ true);
  }

  private void ensureTask(
      ByteString key, ByteString transactionId, long attemptId, boolean hasBlockedWrite) {
    Task task = tasks.get(attemptId, key);
    if (task == null) {
      task = new Task(key, transactionId, attemptId);
      tasks.put(attemptId, key, task);
      // Most overdue locks end within the first ranks' delays, which spares the others' probes.
      context.scheduleAfterBacklog(
          START_DELAY_MILLIS + (hasBlockedWrite ? 0 : task.computeRankDelayMillis()),
          task::startTry);
    }
    task.hasBlockedWrite |= hasBlockedWrite;
  }

  /**
   * R7: returns whether {@code lock} is from the branch and generation of {@code route}. The write
   * of an older one may have committed in another chain, or after the backup that was restored.
   */
  private static boolean isFromCurrentBranch(RecordLock lock, Route route) {
    return Epochs.getGeneration(lock.getFirstEpoch()) == Epochs.getGeneration(route.getEpoch())
        && Iterables.all(
            route.getResumptionsList(), resumption -> resumption.getEpoch() < lock.getFirstEpoch());
  }

  /** Such a node may drop a probe's replies itself, and a needless ballot adds to its load. */
  private boolean isOverloaded() {
    return peer.environment().load().isOverloaded();
  }

  /** The tries for one attempt on one key. */
  private final class Task {
    private final ByteString key;
    private final long position;
    private final ByteString transactionId;
    private final long attemptId;
    private boolean hasBlockedWrite;
    private Timer job = Timer.NONE;

    Task(ByteString key, ByteString transactionId, long attemptId) {
      this.key = key;
      this.position = context.rows().getPosition(key);
      this.transactionId = transactionId;
      this.attemptId = attemptId;
    }

    private void scheduleTry() {
      job.cancel();
      context.scheduleAfterBacklog(START_DELAY_MILLIS, this::startTry);
    }

    private void startTry() {
      Replica replica = context.replicas().findLatestReplica(position);
      long promisedBallot = getRegister().getPromisedBallot();
      if (replica == null || !(blocksWrite() || mayBreak(replica))) {
        tasks.remove(attemptId, key);
      } else if (blocksWrite()) {
        submitBallot(promisedBallot);
      } else if (isOverloaded()) {
        scheduleTry();
      } else {
        probeShards(promisedBallot);
      }
    }

    private void probeShards(long promisedBallot) {
      probes.probeShard(
          Keys.getReceiptKey(transactionId),
          hasQuorum -> {
            if (hasQuorum) {
              scheduleTry();
            } else {
              probeCoOwners(promisedBallot);
            }
          });
    }

    /** An owner that is cut off itself would only store a register for each of its locks. */
    private void probeCoOwners(long promisedBallot) {
      probes.probeShard(
          key,
          hasQuorum -> {
            if (hasQuorum && !isOverloaded()) {
              submitBallot(promisedBallot);
            } else {
              scheduleTry();
            }
          });
    }

    private long computeRankDelayMillis() {
      Replica replica = context.replicas().findLatestReplica(position);
      int rank =
          replica == null
              ? 0
              : LongMath.mod(
                  (attemptId >>> 8) + replica.getOwnerIndex(), replica.getOwners().size());
      return rank * RANK_DELAY_MILLIS;
    }

    private void submitBallot(long promisedBallot) {
      peer.schedule(
          computeRankDelayMillis(),
          () ->
              job =
                  jobs.submitJob(
                      position, peer.getMonotonicMillis(), () -> startBallot(promisedBallot)));
    }

    /** Yields to a co-owner that has raised the promise above {@code earlierBallot} meanwhile. */
    private Timer startBallot(long earlierBallot) {
      Replica replica = context.replicas().findActiveReplica(position);
      if (replica == null
          || getRegister().getPromisedBallot() != earlierBallot
          || !(blocksWrite() || mayBreak(replica))) {
        scheduleTry();
        return Timer.NONE;
      }
      QuorumOrigin origin = ConfigurationId.fromVoter(replica.getVoter()).toOrigin();
      BreakBallot ballot =
          new BreakBallot(peer, key, origin, !blocksWrite(), "locks", this::scheduleTry);
      ballot.start(transactionId, getRegister());
      return ballot::close;
    }

    private boolean blocksWrite() {
      return hasBlockedWrite && LockBreaks.isUndecided(getRegister());
    }

    private boolean mayBreak(Replica replica) {
      LiveRow row = context.rows().getRow(key);
      RecordLock lock = row.getLock(attemptId);
      return lock != null
          && !lock.hasChange()
          && isFromCurrentBranch(lock, replica.getConfiguration().getRoute())
          && !context.recentDecisions().containsKey(attemptId)
          && !getRegister().getLockBreak().getChosen()
          && (getRegister().hasLockBreak()
              || row.countUnsettledBreaks() < LockBreaks.getMaxUnsettledCount(lock))
          && context.rows().getBreakRegisterCount() < LockBreaks.MAX_REGISTER_COUNT;
    }

    private Register getRegister() {
      return context.rows().getRow(key).getRegister(attemptId);
    }
  }
}
