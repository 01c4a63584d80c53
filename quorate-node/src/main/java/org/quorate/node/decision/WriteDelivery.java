package org.quorate.node.decision;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.quorate.node.owner.JobWindow;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Records;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.rpc.QuorumCall;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.AttemptOutcome;
import org.quorate.protocol.wire.KeyChange;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Vote;

/**
 * Brings the writes of a recovered COMMIT to their quorums, and reports the result. Each record
 * shard has a job of its own, so a shard with no quorum fills only its own queue.
 */
final class WriteDelivery {
  enum Result {
    /** The COMMIT is proven. */
    DELIVERED,
    /** Nothing is left to deliver, but another recovery may have found a break that is gone now. */
    UNPROVEN,
    /** A chosen break excludes one of the writes. */
    BROKEN
  }

  /** Groups the keys whose route is unknown. */
  private static final long UNKNOWN_SHARD = -1;

  private final PeerContext context;
  private final AttemptOutcome outcome;
  private final RefusedWriteCheck refusals;
  private final Map<Long, Timer> jobsByShard = new LinkedHashMap<>();
  private final Consumer<Result> callback;
  private Result result = Result.DELIVERED;

  WriteDelivery(
      PeerContext context,
      AttemptOutcome outcome,
      RefusedWriteCheck refusals,
      Consumer<Result> callback) {
    this.callback = callback;
    this.context = context;
    this.outcome = outcome;
    this.refusals = refusals;
  }

  /** Submits the jobs for {@code writes}, which is not empty, to {@code window}. */
  void submitJobs(JobWindow window, long priority, List<KeyChange> writes) {
    context.countEvent("writes_pushed");
    Map<Long, Map<ByteString, KeyChange>> changesByShard = new LinkedHashMap<>();
    for (KeyChange write : writes) {
      ShardRoute route =
          context.routes().findRoute(context.routes().computePosition(write.getKey()));
      changesByShard
          .computeIfAbsent(
              route == null ? UNKNOWN_SHARD : route.getShard(), unused -> new LinkedHashMap<>())
          .put(write.getKey(), write);
    }
    changesByShard.forEach(
        (shard, changes) -> {
          long position = context.routes().computePosition(changes.keySet().iterator().next());
          jobsByShard.put(
              shard, window.submitJob(position, priority, () -> startPush(changes, shard)));
        });
  }

  /** Stops without a callback. */
  void close() {
    jobsByShard.values().forEach(Timer::cancel);
  }

  private Timer startPush(Map<ByteString, KeyChange> changes, long shard) {
    WritePush push = new WritePush(changes, shard);
    push.start();
    return push::close;
  }

  private void finishJob(long shard) {
    requireNonNull(jobsByShard.remove(shard)).cancel();
    if (jobsByShard.isEmpty()) {
      finishDelivery(result);
    }
  }

  private void finishDelivery(Result finalResult) {
    close();
    callback.accept(finalResult);
  }

  /** No retransmission can deliver an expired write, or a refused one, which belongs to a fork. */
  private static boolean isFinal(Vote vote, KeyChange write) {
    return vote.getKind() == Vote.Kind.ACKNOWLEDGED
        || vote.getKind() == Vote.Kind.EXPIRED
        || vote.getRefusesWrite()
        || (vote.getKind() == Vote.Kind.BROKEN && write.getIrrevocable());
  }

  private final class WritePush extends QuorumCall<Vote> {
    private final Map<ByteString, KeyChange> changes;
    private final long shard;

    WritePush(Map<ByteString, KeyChange> changes, long shard) {
      super(
          WriteDelivery.this.context,
          changes.keySet(),
          vote -> isFinal(vote, requireNonNull(changes.get(vote.getKey()))));
      this.changes = changes;
      this.shard = shard;
    }

    @Override
    protected Message.Builder buildRequest(List<Target<Vote>> owned) {
      long timestamp = outcome.getDecision().getCommitTimestamp();
      LockRequest.Builder request =
          LockRequest.newBuilder()
              .setTransactionId(outcome.getTransactionId())
              .setAttemptId(outcome.getAttemptId())
              .setPriority(timestamp)
              .setTimestamp(timestamp);
      for (Target<Vote> target : owned) {
        KeyChange write = requireNonNull(changes.get(target.getKey()));
        request.addEntries(
            LockRequest.Entry.newBuilder()
                .setKey(target.getKey())
                .setEpoch(target.getEpoch())
                .setMode(LockRequest.Mode.WRITE)
                .setChange(write.getChange())
                .setLockOrigin(write.getLockOrigin()));
      }
      // A shard that awaits an import has to take these writes, or the import waits for their
      // locks.
      return Message.newBuilder().setIsImport(true).setLockRequest(request);
    }

    @Override
    protected void handleReply(Peer sender, Message reply) {
      for (Vote vote : reply.getVotes().getVotesList()) {
        addReply(getTarget(vote.getKey()), vote.getVoter(), vote);
        if (vote.getRefusesWrite()) {
          refusals.addRefusal(sender);
        }
        if (isFinal(vote, requireNonNull(changes.get(vote.getKey())))) {
          if (vote.getKind() != Vote.Kind.ACKNOWLEDGED || vote.getMayLackBreak()) {
            result = Result.UNPROVEN;
          }
        } else if (vote.getKind() == Vote.Kind.BROKEN
            && admitVoter(getTarget(vote.getKey()), vote.getVoter())) {
          finishDelivery(Result.BROKEN);
          return;
        }
      }
      if (reply.getOutcomeReply().hasDecision()) {
        // An owner's ABANDON may come from a fork, or from a member, so the register decides.
        finishDelivery(
            Records.isCommit(reply.getOutcomeReply().getDecision())
                ? Result.DELIVERED
                : Result.UNPROVEN);
      } else if (isComplete()) {
        finishJob(shard);
      }
    }
  }
}
