package org.quorate.node.decision;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
 * Brings the writes that a stored proposal of an earlier release carries to their quorums. Each
 * record shard has a job of its own, so a shard with no quorum fills only its own queue.
 */
final class WriteDelivery {
  enum Result {
    DELIVERED,
    /** A chosen break excludes a revocable write. */
    BROKEN,
    /** An owner has refused a revocable write because of a revival, a fork or an ABANDON. */
    REFUSED
  }

  /** Groups the keys whose route is unknown. */
  private static final long UNKNOWN_SHARD = -1;

  private final PeerContext context;
  private final AttemptOutcome outcome;
  private final RefusedWriteCheck refusals;
  private final Map<Long, Timer> jobsByShard = new LinkedHashMap<>();
  private final Consumer<Result> callback;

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
      finishDelivery(Result.DELIVERED);
    }
  }

  private void finishDelivery(Result result) {
    close();
    callback.accept(result);
  }

  /** No retransmission can deliver an expired write, or a refused one, which belongs to a fork. */
  private static boolean isFinal(Vote vote, KeyChange write) {
    return vote.getKind() == Vote.Kind.ACKNOWLEDGED
        || vote.getKind() == Vote.Kind.EXPIRED
        || (isRejection(vote) && write.getIrrevocable());
  }

  private static boolean isRejection(Vote vote) {
    return vote.getRefusesWrite() || vote.getKind() == Vote.Kind.BROKEN;
  }

  private final class WritePush extends QuorumCall<Vote> {
    private final Map<ByteString, KeyChange> changes;
    private final long shard;

    /** The keys of which an owner has answered with the chosen COMMIT. */
    private final Set<ByteString> committedKeys = new HashSet<>();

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
              // A later ballot may choose the lower timestamp of the coordinator's first proposal.
              .setTimestamp(1)
              .setCommitTimestamp(timestamp);
      for (Target<Vote> target : owned) {
        KeyChange write = requireNonNull(changes.get(target.getKey()));
        request.addEntries(
            LockRequest.Entry.newBuilder()
                .setKey(target.getKey())
                .setEpoch(target.getEpoch())
                .setMode(LockRequest.Mode.WRITE)
                .setChange(write.getChange())
                .setLockOrigin(write.getLockOrigin())
                .setRevocable(!write.getIrrevocable()));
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
        if (isRejection(vote)
            && !requireNonNull(changes.get(vote.getKey())).getIrrevocable()
            && admitVoter(getTarget(vote.getKey()), vote.getVoter())) {
          finishDelivery(vote.getRefusesWrite() ? Result.REFUSED : Result.BROKEN);
          return;
        }
      }
      if (Records.isCommit(reply.getOutcomeReply().getDecision())) {
        // A revival may have lost the write of another shard since that COMMIT was chosen.
        for (Target<Vote> target : getTargets()) {
          if (Iterables.any(
              target.getOwners(), owner -> owner.publicKey().equals(sender.publicKey()))) {
            committedKeys.add(target.getKey());
          }
        }
      } else if (reply.getOutcomeReply().hasDecision()) {
        // An owner's ABANDON may come from a fork, or from a member, so it ends no chosen COMMIT.
        finishDelivery(
            Iterables.all(changes.values(), KeyChange::getIrrevocable)
                ? Result.DELIVERED
                : Result.REFUSED);
        return;
      }
      if (Iterables.all(getTargets(), this::isDelivered)) {
        finishJob(shard);
      }
    }

    private boolean isDelivered(Target<Vote> target) {
      KeyChange write = requireNonNull(changes.get(target.getKey()));
      return committedKeys.contains(target.getKey())
          || target.getTally().hasQuorum(vote -> isFinal(vote, write));
    }
  }
}
