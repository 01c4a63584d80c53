package org.quorate.node.decision;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.quorate.node.owner.JobWindow;
import org.quorate.protocol.Keys;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.transaction.commit.RequestPlanner;
import org.quorate.protocol.wire.Decision;
import org.quorate.protocol.wire.QuorumOrigin;
import org.quorate.protocol.wire.StagedCommit;
import org.quorate.protocol.wire.StagedWriteReply.State;
import org.quorate.protocol.wire.StagedWriteRequest;

/**
 * Decides which value a recovery proposes in place of STAGED. Each key has a job of its own, so a
 * shard with no quorum fills only its own queue.
 *
 * <p>Invariant: the result is COMMIT only if every write is durable at a quorum, and ABANDON only
 * if nobody has counted the proof or ever will.
 */
final class StagedResolution {
  enum Result {
    COMMIT,
    ABANDON,
    /** No write is broken, and a revival, an adoption or a fork hides the state of one. */
    LOST
  }

  private final PeerContext context;
  private final ByteString transactionId;
  private final long attemptId;
  private final Decision staged;
  private final BiConsumer<Result, Set<QuorumOrigin>> callback;
  private final Map<ByteString, Timer> jobsByKey = new LinkedHashMap<>();
  private final Set<QuorumOrigin> origins = new LinkedHashSet<>();
  private boolean hasLostWrite;

  /** Creates a resolution that passes its result, and the configurations on which that relies. */
  StagedResolution(
      PeerContext context,
      ByteString transactionId,
      long attemptId,
      Decision staged,
      BiConsumer<Result, Set<QuorumOrigin>> callback) {
    this.context = context;
    this.transactionId = transactionId;
    this.attemptId = attemptId;
    this.staged = staged;
    this.callback = callback;
  }

  void submitJobs(JobWindow window, long priority) {
    context.countEvent("staged_resolutions");
    for (StagedCommit.Write write : staged.getStaged().getWritesList()) {
      long position = context.routes().computePosition(write.getKey());
      jobsByKey.put(write.getKey(), window.submitJob(position, priority, () -> startCheck(write)));
    }
  }

  /** Ends a running resolution, because the coordinator and the learner have stopped counting. */
  void handleRenunciation() {
    if (!jobsByKey.isEmpty()) {
      context.countEvent("staged_renunciations");
      origins.clear();
      finishResolution(Result.ABANDON);
    }
  }

  /** Stops without a callback. */
  void close() {
    jobsByKey.values().forEach(Timer::cancel);
    jobsByKey.clear();
  }

  private Timer startCheck(StagedCommit.Write write) {
    StagedWriteRequest.Builder request =
        StagedWriteRequest.newBuilder()
            .setTransactionId(transactionId)
            .setAttemptId(attemptId)
            .setWrite(write)
            .setTimestamp(staged.getStaged().getTimestamp());
    if (Keys.isReceiptKey(write.getKey())) {
      // A delegate's receipt equals its member's.
      request.setReceiptChange(RequestPlanner.createReceiptChange(staged.getReceipt().toBuilder()));
    }
    StagedWriteCheck check =
        new StagedWriteCheck(
            context, request.build(), (state, origin) -> finishJob(write.getKey(), state, origin));
    check.start();
    return check::cancel;
  }

  private void finishJob(ByteString key, State state, QuorumOrigin origin) {
    requireNonNull(jobsByKey.remove(key)).cancel();
    origins.add(origin);
    hasLostWrite |= state == State.LOST;
    if (state == State.COMMITTED) {
      finishResolution(Result.COMMIT);
    } else if (state == State.BROKEN) {
      finishResolution(Result.ABANDON);
    } else if (jobsByKey.isEmpty()) {
      finishResolution(hasLostWrite ? Result.LOST : Result.COMMIT);
    }
  }

  private void finishResolution(Result result) {
    close();
    callback.accept(result, origins);
  }
}
