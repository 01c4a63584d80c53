package org.quorate.node.owner;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.node.shard.Role;
import org.quorate.node.state.LiveRow;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Records;
import org.quorate.protocol.coordinator.PeerContext;
import org.quorate.protocol.wire.AttemptOutcome;
import org.quorate.protocol.wire.Decision;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Progress;
import org.quorate.protocol.wire.RegisterReply;
import org.quorate.protocol.wire.Vote;
import org.quorate.protocol.wire.Votes;

/**
 * Commits a delegated attempt at ballot 0, from the votes that its record owners send here.
 *
 * <p>Invariant: an outcome is learned from a quorum of replies in one epoch, never from stored
 * accepted values (R6).
 */
final class BackupCoordinator {
  /** The coordinator waits for the slowest of a quorum of accepts. See journal/datagrams.md. */
  private static final int ACCEPT_COPY_COUNT = 3;

  private final OwnerContext context;
  private final PeerContext peer;
  private final AttemptTracker attempts;
  private final RegisterAcceptor acceptor;
  private final Consumer<AttemptOutcome> onOutcome;

  BackupCoordinator(
      OwnerContext context,
      AttemptTracker attempts,
      RegisterAcceptor acceptor,
      Consumer<AttemptOutcome> onOutcome) {
    this.context = context;
    this.peer = context.peer();
    this.attempts = attempts;
    this.acceptor = acceptor;
    this.onOutcome = onOutcome;
  }

  /** Remembers the backups that {@code request} names, if this node tracks its attempt. */
  void recordBackups(LockRequest request) {
    OpenAttempt attempt = attempts.findAttempt(request.getAttemptId());
    if (attempt != null && request.getBackupsCount() > 0) {
      attempt.backups = Lists.transform(request.getBackupsList(), Peer::decode);
    }
  }

  void handleVotes(Peer sender, Votes votes) {
    Decision known = context.recentDecisions().get(votes.getAttemptId());
    if (known != null) {
      if (votes.getNotify()) {
        AttemptOutcome.Builder outcome =
            Records.createOutcome(votes.getTransactionId(), votes.getAttemptId(), known)
                .toBuilder();
        for (Vote vote : votes.getVotesList()) {
          outcome.addEntries(AttemptOutcome.Entry.newBuilder().setKey(vote.getKey()));
        }
        peer.send(sender, Message.newBuilder().setAttemptOutcome(outcome));
      }
      return;
    }
    boolean isNew = !attempts.isTracking(votes.getAttemptId());
    OpenAttempt attempt = attempts.trackAttempt(votes.getTransactionId(), votes.getAttemptId());
    if (attempt == null) {
      return;
    }
    if (isNew) {
      attempt.recoveryDelayMillis = OwnerContext.clampRecoveryDelay(votes.getRecoveryDelayMillis());
      attempts.postponeRecovery(attempt);
    }
    boolean completedQuorum = attempt.addVotes(sender, votes);
    if (Iterables.any(votes.getVotesList(), vote -> vote.getKind() == Vote.Kind.SUPERSEDED)) {
      onOutcome.accept(
          Records.createOutcome(attempt.transactionId, attempt.attemptId, Records.ABANDON));
    } else if (completedQuorum) {
      acceptAtBallotZero(attempt, attempt.findDelegatedCommit());
    }
  }

  void handleProgress(Peer sender, Message message) {
    Progress progress = message.getProgress();
    OpenAttempt attempt =
        attempts.trackAttempt(progress.getTransactionId(), progress.getAttemptId());
    if (attempt == null) {
      return;
    }
    attempt.recoveryDelayMillis =
        OwnerContext.clampRecoveryDelay(progress.getRecoveryDelayMillis());
    attempt.coordinator = sender;
    if (!attempt.isAbort) {
      attempts.postponeRecovery(attempt);
    }
    if (progress.hasDelegation()) {
      checkArgument(progress.getDelegation().getTimestamp() > 0, "delegation has no timestamp");
      attempt.delegation = progress.getDelegation();
      attempt.coordinatorRequestId = message.getRequestId();
      attempt.acceptCopyCount = progress.getDuplicateAccepts() ? ACCEPT_COPY_COUNT : 1;
      acceptAtBallotZero(attempt, attempt.findDelegatedCommit());
    }
  }

  /** Another owner's accept at ballot 0 is both a reply to count and a proposal to accept. */
  void handleAnnouncedAccept(RegisterReply reply) {
    Decision decision = reply.getRegister().getAccepted();
    checkArgument(
        reply.getKind() == RegisterReply.Kind.ACCEPTED && reply.getBallot() == 0,
        "only accepts at ballot 0 are announced");
    boolean isNew = !attempts.isTracking(reply.getAttemptId());
    OpenAttempt attempt = attempts.trackAttempt(reply.getTransactionId(), reply.getAttemptId());
    if (attempt == null) {
      return;
    }
    if (isNew) {
      attempts.postponeRecovery(attempt);
    }
    attempt.ballotZeroAccepts.addReply(reply.getVoter(), decision);
    if (attempt.ballotZeroAccepts.hasQuorum()) {
      peer.countEvent("commits_learned_by_backup");
      onOutcome.accept(
          attempt
              .addressOutcome(
                  Records.createOutcome(attempt.transactionId, attempt.attemptId, decision),
                  attempt.getKeysOf(context.roles().getSelf()))
              .build());
      if (!attempt.hasAnsweredCoordinator) {
        attempts.tellCoordinator(attempt, decision);
      }
    } else {
      acceptAtBallotZero(attempt, decision);
    }
  }

  /** Accepts and announces {@code decision} once per epoch. Does nothing if it is null. */
  void acceptAtBallotZero(OpenAttempt attempt, @Nullable Decision decision) {
    Role role = context.roles().findVotingRole(attempt.receiptKey, attempt.position);
    if (decision == null
        || role == null
        || attempt.announcedEpoch == role.getId().getEpoch()
        || context.store().isBacklogged()) {
      return;
    }
    LiveRow row = context.rows().getRow(attempt.receiptKey);
    if (context.findOutcome(role, row, attempt.attemptId) != null) {
      return;
    }
    RegisterReply reply = acceptor.updateRegister(role, row, attempt.attemptId, 0, decision);
    if (reply.getKind() != RegisterReply.Kind.ACCEPTED) {
      return;
    }
    attempt.announcedEpoch = role.getId().getEpoch();
    context
        .store()
        .sync(
            () -> {
              Message.Builder message = Message.newBuilder().setRegisterReply(reply);
              Message announcement = message.build();
              attempt
                  .selectLearners(role.getOwners())
                  .forEach(owner -> peer.environment().network().send(owner, announcement));
              if (attempt.coordinator != null && attempt.coordinatorRequestId != 0) {
                attempt.hasAnsweredCoordinator = true;
                message.setRequestId(attempt.coordinatorRequestId);
                peer.sendCopies(attempt.coordinator, message.build(), attempt.acceptCopyCount);
              }
            });
  }
}
