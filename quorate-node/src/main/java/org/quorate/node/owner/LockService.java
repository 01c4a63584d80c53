package org.quorate.node.owner;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Limits;
import org.quorate.node.owner.LockWaiters.Waiter;
import org.quorate.node.shard.Role;
import org.quorate.node.state.LiveRow;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Records;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.AttemptOutcome;
import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.Decision;
import org.quorate.protocol.wire.Lock;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Vote;
import org.quorate.protocol.wire.Votes;

/**
 * Answers lock requests, and votes again on waiting ones when their record changes.
 *
 * <p>Invariant: a grant goes out only after its lock is durable (R2).
 */
final class LockService {

  /** Receives what the lock service cannot do by itself. */
  interface Listener {
    /** A lock was stored. */
    void handleLock(LiveRow row, Lock lock, int recoveryDelayMillis);

    /** A request waits for this owner to reach {@code version}. */
    void handleLag(LiveRow row, long version);
  }

  private final OwnerContext context;
  private final LockWaiters waiters;
  private final EscrowQueue escrow;
  private final LockVoter voter;

  LockService(OwnerContext context, EscrowQueue escrow, Listener listener) {
    this.context = context;
    this.waiters = new LockWaiters(context);
    this.escrow = escrow;
    this.voter = new LockVoter(context, waiters, escrow, listener);
  }

  /**
   * Checks the limits that clients also enforce.
   *
   * @throws IllegalArgumentException if {@code request} is malformed
   */
  static void checkRequest(LockRequest request) {
    ByteString receiptKey = OwnerContext.toReceiptKey(request.getTransactionId());
    checkArgument(
        request.getAttemptId() != 0
            && request.getTimestamp() > 0
            && Math.max(request.getTimestamp(), request.getCommitTimestamp())
                < Records.TIMESTAMP_LIMIT
            && request.getEntriesCount() <= Limits.MAX_RECORD_COUNT + 1
            && request.getBackupsCount() <= Shards.OWNER_COUNT,
        "malformed lock request");
    request.getBackupsList().forEach(Peer::checkEncoding);
    for (LockRequest.Entry entry : request.getEntriesList()) {
      Change change = entry.getChange();
      checkArgument(
          entry.getKey().size() <= Limits.MAX_KEY_BYTES
              && change.getKindCase() != Change.KindCase.KIND_NOT_SET
              && change.getReplace().getValue().size() <= Limits.MAX_VALUE_BYTES
              && change.getAppend().size() <= Limits.MAX_VALUE_BYTES,
          "lock request exceeds a limit");
      if (Keys.isReceiptKey(entry.getKey())) {
        checkArgument(
            entry.getKey().equals(receiptKey)
                && change.hasReplace()
                && !entry.hasValueReference()
                && change.getReplace().getExpectedVersion() == 0,
            "invalid change of a receipt");
        Records.parseReceipt(change.getReplace().getValue());
      }
    }
  }

  void handleRequest(Peer sender, Message message) {
    LockRequest request = message.getLockRequest();
    List<Vote> votes = new ArrayList<>(request.getEntriesCount());
    for (LockRequest.Entry entry : request.getEntriesList()) {
      long position = context.rows().getPosition(entry.getKey());
      Role role =
          context.gate().admitRequest(sender, message, entry.getKey(), position, entry.getEpoch());
      if (role == null) {
        continue;
      }
      LiveRow row = context.rows().getRow(entry.getKey());
      AttemptOutcome outcome = findOutcome(role, row, request);
      if (outcome != null) {
        context.peer().sendReply(sender, message, Message.newBuilder().setAttemptOutcome(outcome));
        return;
      }
      escrow.removeWaiter(row, request.getPriority());
      Vote vote = voter.computeVote(role, row, request, entry);
      votes.add(vote);
      waiters.updateWaiter(
          row,
          new Waiter(sender, message, entry, vote.getKind(), context.peer().getMonotonicMillis()));
      if (vote.getKind() == Vote.Kind.GRANTED) {
        recheckWaiters(row);
      }
    }
    sendVotes(sender, message, votes);
  }

  /** Answers that this owner is overloaded, without loading a record. */
  void refuseRequest(Peer sender, Message message) {
    List<Vote> votes = new ArrayList<>();
    for (LockRequest.Entry entry : message.getLockRequest().getEntriesList()) {
      long position = context.rows().getPosition(entry.getKey());
      Role role =
          context.gate().admitRequest(sender, message, entry.getKey(), position, entry.getEpoch());
      if (role != null) {
        votes.add(
            Vote.newBuilder()
                .setKey(entry.getKey())
                .setVoter(role.getVoter())
                .setKind(Vote.Kind.OVERLOADED)
                .build());
      }
    }
    sendVotes(sender, message, votes);
  }

  /** Votes again for the waiters of {@code row}, oldest first, and sends the votes that changed. */
  void recheckWaiters(LiveRow row) {
    Collection<Waiter> waiting = waiters.getWaiters(row.getKey());
    Role role = waiting.isEmpty() ? null : context.roles().findActiveRole(row.getPosition());
    if (role == null) {
      return;
    }
    List<Waiter> ordered = new ArrayList<>(waiting);
    ordered.sort(Comparator.comparingLong(waiter -> waiter.getRequest().getPriority()));
    for (Waiter waiter : ordered) {
      LockRequest request = waiter.getRequest();
      AttemptOutcome outcome = findOutcome(role, row, request);
      if (outcome != null) {
        waiters.removeWaiter(row.getKey(), request.getAttemptId());
        if (outcome.hasReceiptAborted()) {
          context
              .peer()
              .sendReply(
                  waiter.sender(),
                  waiter.message(),
                  Message.newBuilder().setAttemptOutcome(outcome));
        }
        continue;
      }
      // A blocked attempt is being abandoned, so a grant would only hold others up.
      if (waiter.kind() == Vote.Kind.BLOCKED
          && !LockVoter.isStale(row, waiter.entry().getChange())) {
        continue;
      }
      Vote vote = voter.computeVote(role, row, request, waiter.entry());
      if (vote.getKind() != waiter.kind()) {
        waiters.updateWaiter(
            row,
            new Waiter(
                waiter.sender(),
                waiter.message(),
                waiter.entry(),
                vote.getKind(),
                waiter.renewedMillis()));
        sendVotes(waiter.sender(), waiter.message(), ImmutableList.of(vote));
      }
    }
  }

  /** Forgets a queued request whose attempt has ended. */
  void removeWaiter(ByteString key, long attemptId) {
    waiters.removeWaiter(key, attemptId);
  }

  private @Nullable AttemptOutcome findOutcome(Role role, LiveRow row, LockRequest request) {
    if (Keys.isReceiptKey(row.getKey())) {
      AttemptOutcome outcome = context.findOutcome(role, row, request.getAttemptId());
      if (outcome != null) {
        return outcome;
      }
    }
    Lock own = row.getLock(request.getAttemptId());
    Decision decision =
        own != null && own.getCommitTimestamp() != 0
            ? Records.createCommit(own.getCommitTimestamp())
            : context.recentDecisions().get(request.getAttemptId());
    return decision == null
        ? null
        : Records.createOutcome(request.getTransactionId(), request.getAttemptId(), decision);
  }

  private void sendVotes(Peer coordinator, Message message, List<Vote> votes) {
    if (votes.isEmpty()) {
      return;
    }
    Runnable send = () -> transmitVotes(coordinator, message, votes);
    if (Iterables.any(votes, vote -> vote.getKind() == Vote.Kind.GRANTED)) {
      context.store().sync(send);
    } else {
      context.peer().countEvent("lock_requests_denied");
      send.run();
    }
  }

  private void transmitVotes(Peer coordinator, Message message, List<Vote> votes) {
    LockRequest request = message.getLockRequest();
    Votes.Builder body =
        Votes.newBuilder()
            .setAttemptId(request.getAttemptId())
            .addAllVotes(votes)
            .setNetworkTimeMillis(context.peer().clock().getMillis());
    context.peer().sendReply(coordinator, message, Message.newBuilder().setVotes(body));
    if (request.getBackupsCount() == 0) {
      return;
    }
    body.clearNetworkTimeMillis()
        .setTransactionId(request.getTransactionId())
        .setRecoveryDelayMillis(request.getRecoveryDelayMillis());
    Message copy = Message.newBuilder().setVotes(body).build();
    int notifierIndex = votes.get(0).getVoter().getIndex() % request.getBackupsCount();
    for (int index = 0; index < request.getBackupsCount(); index++) {
      context
          .peer()
          .environment()
          .network()
          .send(
              Peer.decode(request.getBackups(index)),
              index == notifierIndex
                  ? Message.newBuilder().setVotes(body.setNotify(true)).build()
                  : copy);
    }
  }
}
