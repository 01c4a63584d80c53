package org.quorate.protocol.transaction.commit;

import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Peer;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Progress;

/** Shows the decision owners that the coordinator of an attempt is alive. */
final class ProgressSender {
  /** A recovery abandons an attempt with unmet conditions, so a loss burst must not cause one. */
  private static final int MAX_UNANSWERED_SEND_COUNT = 3;

  private final PeerContext context;
  private final Attempt attempt;
  private Timer timer = Timer.NONE;

  /** True while a message waits for a vote. */
  private boolean isDue;

  ProgressSender(PeerContext context, Attempt attempt) {
    this.context = context;
    this.attempt = attempt;
  }

  /** Two messages fit in a recovery delay, so one loss or a stalled link starts no recovery. */
  void restartTimer() {
    timer.cancel();
    timer =
        context.schedule(
            attempt.getRequests().getRecoveryDelayMillis() * 2L / 5, this::sendProgress);
  }

  void cancelTimer() {
    timer.cancel();
  }

  void observeVote() {
    if (isDue) {
      sendProgress();
    }
  }

  private void sendProgress() {
    LockRound round = attempt.getRound();
    WritePhase writes = attempt.getWrites();
    // If a loss burst has taken all of round 2, progress lasts until its first retransmission.
    if ((attempt.hasUnconditionalProposal() && (round.hasVote() || round.getSendCount() > 1))
        || (writes != null && writes.getRequest().getAbortsTransaction())) {
      return;
    }
    if (attempt.isStaged() && round.getSendCount() == 1) {
      // The accept of STAGED has postponed the recovery beyond the first retransmission.
      isDue = false;
      restartTimer();
      return;
    }
    AttemptOwners owners = attempt.getOwners();
    // R11: owners that have granted nothing may be too far behind even to reject the attempt.
    isDue = !owners.hasVoter() || hasUndeliveredWrites(round, writes);
    if (isDue) {
      return;
    }
    Progress progress = attempt.getRequests().createProgress(/* hasSentChanges= */ writes != null);
    for (Peer owner : owners.findLockOwners(attempt.getReceiptKey(), round)) {
      // R11: an owner whose grant is late may be behind.
      if (owners.hasDecisionQuorum()
          || owners.hasVoted(owner)
          || !context.requester().hasRecentOverload()) {
        context.send(owner, Message.newBuilder().setProgress(progress));
      }
    }
    restartTimer();
  }

  /** A path that drops only large datagrams would otherwise keep the locks until the timeout. */
  private boolean hasUndeliveredWrites(LockRound round, @Nullable WritePhase writes) {
    return writes != null
        && writes.getWriteSet().hasOnlyInlineChanges()
        && !round.hasVote()
        && round.getSendCount() > MAX_UNANSWERED_SEND_COUNT
        // R11: overloaded owners are only slow, and a recovery would add to their work.
        && !context.requester().hasRecentOverload();
  }
}
