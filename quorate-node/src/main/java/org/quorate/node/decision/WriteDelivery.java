package org.quorate.node.decision;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.quorate.node.owner.JobWindow;
import org.quorate.protocol.Peer;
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
 * Brings the writes of a recovered COMMIT to their quorums, and only then reports its outcome. Each
 * record shard has a job of its own, so a shard with no quorum fills only its own queue.
 */
final class WriteDelivery {
  /** Groups the keys whose route is unknown. */
  private static final long UNKNOWN_SHARD = -1;

  private final PeerContext context;
  private final AttemptOutcome outcome;
  private final RefusedWriteCheck refusals;
  private final Map<Long, Timer> jobsByShard = new LinkedHashMap<>();

  WriteDelivery(PeerContext context, AttemptOutcome outcome, RefusedWriteCheck refusals) {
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

  /** An owner that knows the outcome shows that all writes were durable. */
  private void finishJob(long shard, boolean isOutcomeKnown) {
    requireNonNull(jobsByShard.remove(shard)).cancel();
    if (isOutcomeKnown || jobsByShard.isEmpty()) {
      close();
      refusals.submitOutcome(outcome);
    }
  }

  private final class WritePush extends QuorumCall<Vote> {
    private final Map<ByteString, KeyChange> changes;
    private final long shard;

    WritePush(Map<ByteString, KeyChange> changes, long shard) {
      super(
          WriteDelivery.this.context,
          changes.keySet(),
          // A refused write belongs to a fork, so no retransmission can deliver it.
          vote -> vote.getKind() == Vote.Kind.ACKNOWLEDGED || vote.getRefusesWrite());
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
      }
      if (isComplete() || reply.getOutcomeReply().hasDecision()) {
        finishJob(shard, reply.getOutcomeReply().hasDecision());
      }
    }
  }
}
