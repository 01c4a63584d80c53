package org.quorate.protocol.transaction.commit;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.FluentIterable;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.QuorumTally;
import org.quorate.protocol.rpc.QuorumCall;
import org.quorate.protocol.transaction.commit.AttemptFailure.Kind;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.QuorumOrigin;
import org.quorate.protocol.wire.Vote;

/**
 * One round of an attempt's lock requests. It turns refusals, silence and long waits into the
 * attempt's failure, and leaves the grants to a subclass.
 */
abstract class LockRound extends QuorumCall<Vote> {

  /** What each commit in a key's queue takes besides its round trip. */
  private static final long COMMIT_OVERHEAD_MILLIS = 20;

  protected final Attempt attempt;

  private final boolean hasChanges;

  /** Whether the owners of other shards than the receipt's may answer without a lock. */
  private boolean isTentative;

  private boolean hasUnlockedVote;

  /** The number of transmissions when an owner last reported that a barrier defers the request. */
  private int deferredSendCount;

  LockRound(Attempt attempt, Collection<ByteString> keys, boolean hasChanges) {
    super(attempt.getContext(), keys, LockRound::isFinal);
    this.attempt = attempt;
    this.hasChanges = hasChanges;
    isTentative =
        keys.size() > 1
            && keys.contains(attempt.getReceiptKey())
            && !attempt.getOwners().hasDecisionQuorum();
  }

  /** Returns the request without its entries. */
  protected abstract LockRequest.Builder createRequest();

  protected abstract LockRequest.Entry.Builder createEntry(ByteString key);

  /** Sees each vote from the configuration that its tally counts. */
  protected void observeVote(Peer sender, Vote vote) {}

  /** Ends the round if the votes so far suffice. */
  protected abstract void evaluateVotes();

  /** Returns whether {@code target} needs no further vote. */
  protected boolean isSatisfied(Target<Vote> target) {
    return target.getTally().hasQuorum();
  }

  /** Returns whether {@code target} has kept the attempt's other keys locked for too long. */
  private boolean isLongWait(Target<Vote> target) {
    return getElapsedMillis() > attempt.getMaxWaitMillis()
        || (isSilentRecord(target)
            && getSendCount() > 1
            && getElapsedMillis() > attempt.getMaxSilenceMillis());
  }

  final boolean isSilentRecord(Target<Vote> target) {
    return !isSatisfied(target)
        && !Keys.isReceiptKey(target.getKey())
        && !target.getTally().hasQuorum(vote -> true);
  }

  /** Returns whether an owner has deferred the latest transmission, and so is not silent. */
  final boolean isDeferred() {
    return deferredSendCount == getSendCount();
  }

  /** Runs before each retransmission for a {@code target} with {@link #isLongWait}. */
  protected void handleLongWait(Target<Vote> target) {}

  /** Closes the round with whatever it has started. */
  void cancel() {
    close();
  }

  /** Returns false if the record owners get their first requests in a later round. */
  @Override
  protected boolean completesAdmission() {
    return true;
  }

  final boolean hasVote() {
    return Iterables.any(getTargets(), target -> target.getTally().countReplies(vote -> true) > 0);
  }

  /** Returns the origins of the keys that have a quorum. */
  final List<QuorumOrigin> listOrigins() {
    return FluentIterable.from(getTargets())
        .transform(Target::getTally)
        .filter(QuorumTally::hasQuorum)
        .transform(QuorumTally::getOrigin)
        .toList();
  }

  /** Returns whether some key waits for another attempt. */
  final boolean isBlocked() {
    return !isClosed() && Iterables.any(getTargets(), this::isBlocked);
  }

  final boolean isBlocked(Target<Vote> target) {
    return !isSatisfied(target) && target.getTally().countReplies(LockRound::isWaiting) > 0;
  }

  /**
   * Returns whether a majority of some key's owners, or any one, has it behind an older attempt.
   */
  final boolean isBehindOlder(boolean requiresQuorum) {
    return !isClosed()
        && Iterables.any(
            getTargets(),
            target ->
                !isSatisfied(target)
                    && (requiresQuorum
                        ? target.getTally().hasQuorum(Vote::getBehindOlder)
                        : target.getTally().countReplies(Vote::getBehindOlder) > 0));
  }

  final boolean isBehindOlderAtQuorum(ByteString key) {
    return Iterables.any(
        getTargets(),
        target -> target.getKey().equals(key) && target.getTally().hasQuorum(Vote::getBehindOlder));
  }

  @Override
  protected final Message.Builder buildRequest(List<Target<Vote>> owned) {
    LockRequest.Builder request =
        createRequest()
            .setExpiresAtMillis(attempt.getExpiresAtMillis())
            .setTentative(hasChanges && isTentative)
            .setFollowsReceipt(!hasChanges && !isTentative)
            .setUnprompted(attempt.getPlan().isUnprompted());
    for (Target<Vote> target : owned) {
      LockRequest.Entry.Builder entry = createEntry(target.getKey()).setKey(target.getKey());
      if (entry.getMode() == LockRequest.Mode.READ) {
        entry.setSubjectHash(attempt.getListener().computeSubjectHash(target.getKey()));
      }
      request.addEntries(
          entry.setEpoch(target.getEpoch()).setOverdue(getSendCount() > 1 && isBlocked(target)));
    }
    return Message.newBuilder().setLockRequest(request);
  }

  @Override
  protected final void handleReply(Peer sender, Message message) {
    if (message.hasOutcomeReply()) {
      attempt.handleOutcome(message.getOutcomeReply());
      return;
    }
    if (message.getVotes().getDeferred()) {
      deferredSendCount = getSendCount();
      return;
    }
    sampleTimes(sender, message.getVotes().getNetworkTimeMillis(), 0);
    for (Vote vote : message.getVotes().getVotesList()) {
      if (vote.getKind() == Vote.Kind.UNLOCKED && !isTentative) {
        continue;
      }
      hasUnlockedVote |= vote.getKind() == Vote.Kind.UNLOCKED;
      Target<Vote> target = getTarget(vote.getKey());
      attempt.observeVote(sender, vote);
      addReply(target, vote.getVoter(), vote);
      if (target.getTally().matchesConfiguration(vote.getVoter())) {
        observeVote(sender, vote);
      }
      if (isRefusal(vote) && target.getTally().hasQuorum(this::isRefusal)) {
        abandonRefused(vote);
        return;
      }
    }
    if (waitsForOtherCall()) {
      attempt.abandon(new AttemptFailure(Kind.BLOCKED, attempt.getReceiptKey()));
      return;
    }
    if (isTentative
        && hasUnlockedVote
        && getTarget(attempt.getReceiptKey()).getTally().hasQuorum(LockRound::isGrant)
        && Iterables.all(getTargets(), target -> target.getTally().hasQuorum(vote -> true))) {
      isTentative = false;
      resendRequests();
    }
    evaluateVotes();
    attempt.evaluateReplies();
  }

  @Override
  protected final void handleTimeout() {
    boolean isQueued = false;
    for (Target<Vote> target : getTargets()) {
      if (isClosed() || isSatisfied(target)) {
        continue;
      }
      QuorumTally<Vote> tally = target.getTally();
      // A slow owner may still wait for a lock that the others have ended.
      isQueued |=
          tally.countReplies(vote -> vote.getKind() == Vote.Kind.WAITING) > 0
              && tally.hasQuorum(vote -> vote.getKind() == Vote.Kind.WAITING || isFinal(vote));
      List<Vote> refusals = tally.getReplies(this::isRefusal);
      // Split votes and silent owners can leave a record with neither kind of quorum.
      if (getSendCount() > 1
          && tally.hasQuorum(vote -> true)
          && !tally.hasQuorum(vote -> !isRefusal(vote))) {
        abandonRefused(refusals.get(0));
      } else if (tally.countReplies(LockRound::isLagging) > 0
          && tally.hasQuorum(vote -> true)
          && !tally.hasQuorum(vote -> !isLagging(vote) && !isRefusal(vote))) {
        // The expected version may not exist. If it does, a snapshot brings it to these owners.
        attempt.abandon(new AttemptFailure(Kind.CHECK_FAILED, target.getKey()));
      } else if (isLongWait(target)) {
        handleLongWait(target);
      }
    }
    if (!isClosed() && isStalled()) {
      attempt.abandon(new AttemptFailure(isQueued ? Kind.CONFLICT : Kind.UNAVAILABLE));
    } else if (!isClosed() && isClockCorrected()) {
      attempt.abandon(new AttemptFailure(Kind.CONFLICT));
    }
  }

  @Override
  protected final void handleOverload() {
    attempt.abandon(new AttemptFailure(Kind.SHED));
  }

  final boolean isRefusal(Vote vote) {
    return findFailure(vote) != null;
  }

  final void abandonRefused(Vote refusal) {

    attempt.abandon(new AttemptFailure(requireNonNull(findFailure(refusal)), refusal.getKey()));
  }

  static boolean isGrant(Vote vote) {
    return vote.getKind() == Vote.Kind.GRANTED;
  }

  /** Another call with the same ID holds the receipt, and needs the records that this one holds. */
  private boolean waitsForOtherCall() {
    return attempt.getOwners().hasGrantedOtherRecord(attempt.getReceiptKey())
        && Iterables.any(
            getTargets(),
            target ->
                target.getKey().equals(attempt.getReceiptKey())
                    && target.getTally().hasQuorum(LockRound::isWaiting));
  }

  private @Nullable Kind findFailure(Vote vote) {
    return switch (vote.getKind()) {
      case GRANTED, ACKNOWLEDGED, ADMITTED, LAGGING, SKIPPED, UNLOCKED -> null;
      case WAITING -> getSendCount() == 1 && isQueueTooLong(vote) ? Kind.QUEUE_TOO_LONG : null;
      case DENIED -> isQueueTooLong(vote) ? Kind.QUEUE_TOO_LONG : Kind.DENIED;
      case ESCROW_FULL -> Kind.DENIED;
      case GUARD, STALE -> Kind.CHECK_FAILED;
      case DECLINED -> Kind.NEEDS_SNAPSHOT;
      case RECOVERING, BROKEN -> Kind.RECOVERED;
      case OVERLOADED -> Kind.OVERLOADED;
      case EXPIRED -> Kind.EXPIRED;
      case LATE, UNRECOGNIZED -> Kind.CONFLICT;
    };
  }

  /** Returns whether the older requests would take more than half of the remaining timeout. */
  private boolean isQueueTooLong(Vote vote) {
    long commitMillis =
        Math.max(
            vote.getTurnMillis(),
            context.requester().getRoundTrip().getMeanMillis() * 4 / 3 + COMMIT_OVERHEAD_MILLIS);
    long remainingMillis = attempt.getExpiresAtMillis() - context.clock().getMillis();
    return vote.getQueuePosition() * commitMillis > Math.max(remainingMillis / 2, 0);
  }

  private static boolean isLagging(Vote vote) {
    return vote.getKind() == Vote.Kind.LAGGING;
  }

  private static boolean isWaiting(Vote vote) {
    return vote.getKind() == Vote.Kind.WAITING || vote.getPredecessorsCount() > 0;
  }

  /** An owner replaces any other vote when the record changes. */
  private static boolean isFinal(Vote vote) {
    return vote.getKind() == Vote.Kind.ACKNOWLEDGED
        || vote.getKind() == Vote.Kind.SKIPPED
        || vote.getKind() == Vote.Kind.ADMITTED
        || (isGrant(vote) && !isWaiting(vote));
  }
}
