package org.quorate.protocol.transaction.commit;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.quorate.protocol.Escrow;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.QuorumTally;
import org.quorate.protocol.Records;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.transaction.commit.AttemptFailure.Kind;
import org.quorate.protocol.wire.AttemptOutcome;
import org.quorate.protocol.wire.Claim;
import org.quorate.protocol.wire.Decision;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.QuorumOrigin;
import org.quorate.protocol.wire.Vote;

/**
 * Round 2 at the record owners: brings each change to a quorum. If the votes on a key that is not
 * read-locked need a higher timestamp, or depend on other updates, confirmation rounds follow.
 */
final class WritePhase implements FloorCheck.Listener {
  /**
   * The owners' wait notices are out of date until a confirmation has told them how far this
   * attempt is ordered. The second one covers a lost request and a late notice.
   */
  private static final int MIN_ORDER_REPORT_COUNT = 2;

  private static final int MAX_SPLIT_ROUND_COUNT = 4;

  private final PeerContext context;
  private final Attempt attempt;
  private final WriteSet writeSet;
  private final Set<ByteString> keys;

  private final AppendOrder appends;
  private final FloorCheck floor;

  /** The version that each guarded update directly follows at the latest round's timestamp. */
  private final Map<ByteString, Long> baseVersions = new HashMap<>();

  private Round round;
  private Timer roundTimer = Timer.NONE;
  private boolean waitsForSharedLock;
  private boolean mayBeDeadlocked;
  private boolean hasRepeatedRound;

  /** The completed confirmations that have reported the order. */
  private int orderReportCount;

  /** The consecutive rounds in which some key had no quorum for or against the timestamp. */
  private int splitRoundCount;

  /**
   * Creates the phase.
   *
   * @param keys the keys of {@code writeSet}, and the receipt's if it is not locked yet
   * @param request the first round's request without its entries
   */
  WritePhase(Attempt attempt, WriteSet writeSet, Set<ByteString> keys, LockRequest request) {
    this.context = attempt.getContext();
    this.attempt = attempt;
    this.writeSet = writeSet;
    this.keys = keys;

    this.appends = new AppendOrder(writeSet.getChanges());
    this.floor = new FloorCheck(context, this);
    LockRequest.Builder header =
        request.toBuilder().addAllAppendKeyHashes(appends.listAppendKeyHashes());
    if (appends.canExtendChain()) {
      // Backups could commit it without a floor check.
      header.clearBackups();
    }
    this.round = new Round(header.build());
  }

  WriteSet getWriteSet() {
    return writeSet;
  }

  /** Returns the latest round's request without its entries. */
  LockRequest getRequest() {
    return round.header;
  }

  LockRound getRound() {
    return round;
  }

  /** Returns whether a wait for another attempt's shared lock may be part of a deadlock. */
  boolean mayBeDeadlocked() {
    return mayBeDeadlocked;
  }

  /** Returns whether a confirmation has had to wait for another attempt's shared lock. */
  boolean waitsForSharedLock() {
    return waitsForSharedLock;
  }

  /**
   * Returns whether {@code outcome} is a COMMIT that the chosen chain may apply only in part (R7):
   * a cached route contradicts one of {@code origins}.
   */
  boolean isPartialCommit(AttemptOutcome outcome, Set<QuorumOrigin> origins) {
    return Records.isCommit(outcome.getDecision())
        && !writeSet.getChanges().isEmpty()
        && Iterables.any(origins, context.routes()::isReplaced);
  }

  /** Returns what the owners of {@code key} need in order to apply {@code decision}. */
  AttemptOutcome.Entry createOutcomeEntry(ByteString key, Decision decision) {
    AttemptOutcome.Entry.Builder entry = AttemptOutcome.Entry.newBuilder().setKey(key);
    Long baseVersion = baseVersions.get(key);
    if (baseVersion != null && decision.getCommitTimestamp() == round.timestamp) {
      entry.setBaseVersion(baseVersion);
    }
    return entry.build();
  }

  void close() {
    closeRound();
    floor.cancelRounds();
  }

  private void closeRound() {
    roundTimer.cancel();
    round.close();
  }

  @Override
  public void handleFailedCheck() {
    attempt.abandon(new AttemptFailure(Kind.CONFLICT));
  }

  @Override
  public void handleRaisedFloor() {
    appends.completeOrder();
    round.evaluateOrder();
  }

  @Override
  public void handleProgress() {
    round.evaluateOrder();
  }

  private void startConfirmation(long commitTimestamp, boolean exactClaims) {
    context.countEvent("confirmation_rounds");
    closeRound();
    baseVersions.clear();
    hasRepeatedRound = commitTimestamp == round.timestamp;
    LockRequest.Builder header =
        round.header.toBuilder()
            .setCommitTimestamp(commitTimestamp)
            .setExactClaims(exactClaims)
            .setChecksFloor(floor.isAnnounced())
            .clearUnorderedKeyHashes()
            .addAllUnorderedKeyHashes(appends.listUnorderedKeyHashes());
    boolean hasProposed = attempt.getState() != AttemptState.WRITING;
    // Recovery may adopt a minority's accept of the first proposal, even after empty promises.
    if (!hasProposed) {
      header.setTimestamp(commitTimestamp);
    }
    boolean replacesProposal = hasProposed && commitTimestamp > round.timestamp;
    // Only recovery can abandon an attempt that has proposed.
    if (replacesProposal || (!hasProposed && round.isGuardInDoubt)) {
      header.clearBackups();
    }
    round = new Round(header.build());
    round.start();
    if (replacesProposal) {
      attempt.prepareConfirmation();
    } else {
      attempt.proposeBeforeVotes();
    }
    attempt.reportNextStep();
  }

  private static boolean hasSummedClaims(Vote vote) {
    return Iterables.any(vote.getClaimsList(), claim -> claim.getAttemptId() == 0);
  }

  /** The requests, or their repetition with a commit timestamp as a confirmation. */
  private final class Round extends LockRound {
    private final LockRequest header;
    private final long timestamp;
    private final boolean reportsOrder;

    /** Each owner's latest vote that permits the timestamp, for each appended key. */
    private final Map<ByteString, QuorumTally<Vote>> appendVotes = new HashMap<>();

    /** Whether quorums permit the timestamp, and no guard has failed. */
    private boolean hasAllVotes;

    private boolean waitsForYounger;
    private boolean mayFail;
    private boolean isGuardInDoubt;
    private boolean isWaitingForMoreVotes;

    Round(LockRequest header) {
      super(WritePhase.this.attempt, keys, /* hasChanges= */ true);
      this.header = header;
      this.timestamp = Records.getOfferedTimestamp(header);
      this.reportsOrder = isConfirmation() && !appends.needsOtherGrants();
    }

    @Override
    protected LockRequest.Builder createRequest() {
      return header.toBuilder();
    }

    @Override
    protected LockRequest.Entry.Builder createEntry(ByteString key) {
      return writeSet.getEntry(key).toBuilder()
          .setUnconditional(writeSet.isReadLocked())
          .setReady(isConfirmation() && appends.isReady(key));
    }

    @Override
    protected boolean isUploading() {
      return true;
    }

    @Override
    protected void observeVote(Peer sender, Vote vote) {
      mayFail |= !isUsable(vote);
      isGuardInDoubt |= isRefusal(vote);
      if (isUsable(vote) && writeSet.getEntry(vote.getKey()).getChange().hasAppend()) {
        appendVotes
            .computeIfAbsent(vote.getKey(), key -> new QuorumTally<>(isFinal -> false))
            .addReply(vote.getVoter(), vote);
      }
    }

    @Override
    protected void evaluateVotes() {
      ByteString receiptKey = attempt.getReceiptKey();
      if (hasAllVotes) {
        evaluateOrder();
      } else if (isComplete()) {
        evaluateTimestamps();
      } else if (!mayFail
          && !isConfirmation()
          && keys.contains(receiptKey)
          && isSatisfied(getTarget(receiptKey))) {
        attempt.proposeBeforeVotes();
      }
    }

    @Override
    protected void handleLongWait(Target<Vote> target) {
      if (isBlocked(target) && attempt.getOwners().hasGrantedOtherRecord(target.getKey())) {
        attempt.abandon(new AttemptFailure(Kind.BLOCKED, target.getKey()));
      } else if (!target.getTally().hasQuorum(vote -> true)
          && !isDeferred()
          && writeSet.isInline(target.getKey())
          && Iterables.any(getTargets(), this::isWrittenRecord)
          // R11: overloaded owners are only slow, and another attempt would add to their work.
          && !context.requester().hasRecentOverload()) {
        attempt.abandon(new AttemptFailure(Kind.SILENT, target.getKey()));
      }
    }

    /** Such a record's owners answer, and it stays locked while another write has no quorum. */
    private boolean isWrittenRecord(Target<Vote> target) {
      return isSatisfied(target) && !Keys.isReceiptKey(target.getKey());
    }

    private boolean isConfirmation() {
      return header.hasCommitTimestamp();
    }

    private boolean isUsable(Vote vote) {
      return Escrow.permitsTimestamp(vote, timestamp);
    }

    private void evaluateTimestamps() {
      boolean hasUsableQuorums = true;
      for (Target<Vote> target : getTargets()) {
        if (target.getTally().hasQuorum(vote -> !isUsable(vote))) {
          raiseTimestamp();
          return;
        }
        hasUsableQuorums &= target.getTally().hasQuorum(this::isUsable);
      }
      if (hasUsableQuorums) {
        evaluateGuards();
      } else if (!isWaitingForMoreVotes) {
        // The outstanding votes are closer than another round.
        isWaitingForMoreVotes = true;
        roundTimer = context.schedule(context.getSlowRoundTripMillis() / 4, this::handleSplitVotes);
      }
    }

    /** A timestamp that cannot rise had its quorums, so a lost message is the likely cause. */
    private void handleSplitVotes() {
      if (!appends.permitsHigherTimestamp() && ++splitRoundCount < MAX_SPLIT_ROUND_COUNT) {
        startConfirmation(timestamp, header.getExactClaims());
      } else {
        raiseTimestamp();
      }
    }

    private void raiseTimestamp() {
      if (!appends.permitsHigherTimestamp()) {
        attempt.abandon(new AttemptFailure(Kind.CONFLICT));
        return;
      }
      floor.cancelRounds();
      appends.resetOrder();
      long nextTimestamp = Math.max(timestamp, attempt.getRequests().computeVoteTimestamp());
      for (Target<Vote> target : getTargets()) {
        for (Vote grant : target.getTally().getPositiveReplies()) {
          nextTimestamp = Math.max(nextTimestamp, grant.getMinTimestamp());
        }
      }
      startConfirmation(nextTimestamp, header.getExactClaims());
    }

    private void evaluateGuards() {
      splitRoundCount = 0;
      orderReportCount += reportsOrder ? 1 : 0;
      for (ByteString key : writeSet.getUpdatedKeys()) {
        List<Vote> grants = getTarget(key).getTally().getReplies(this::isUsable);
        Claim own = Escrow.createClaim(requireNonNull(writeSet.getChanges().get(key))).build();
        if (Escrow.permitsGrants(grants, own, claim -> true)) {
          Long baseVersion = Escrow.findBaseVersion(grants);
          if (baseVersion != null) {
            baseVersions.put(key, baseVersion);
          }
          continue;
        }
        isGuardInDoubt = true;
        if (!header.getExactClaims() && Iterables.any(grants, WritePhase::hasSummedClaims)) {
          startConfirmation(timestamp, /* exactClaims= */ true);
          return;
        } else if (Escrow.permitsGrants(grants, own, claim -> !claim.getYounger())) {
          waitsForYounger = true;
        } else {
          boolean fitsAlone = Escrow.permitsGrants(grants, own, claim -> false);
          attempt.abandon(new AttemptFailure(fitsAlone ? Kind.DENIED : Kind.CHECK_FAILED, key));
          return;
        }
      }
      roundTimer.cancel();
      hasAllVotes = true;
      appends.markTimestampGranted();
      // Owners send a vote again when its wait for an append changes, so this only covers a loss.
      roundTimer =
          context.schedule(
              context.getSlowRoundTripMillis() / (waitsForYounger ? 4 : 1),
              () -> startConfirmation(timestamp, header.getExactClaims()));
      evaluateOrder();
    }

    /** Commits, reports how far the appends are ordered, or keeps waiting. */
    private void evaluateOrder() {
      if (!hasAllVotes || isClosed()) {
        return;
      }
      appendVotes.forEach(appends::addVotes);
      boolean waitsForAppend = orderReportCount >= MIN_ORDER_REPORT_COUNT && !appends.isComplete();
      if (appends.canExtendChain() && (waitsForAppend || appends.followsChain())) {
        floor.startProbe(timestamp);
      }
      if (appends.followsOnlyFloorChecks()) {
        floor.startCheck(timestamp);
      }
      mayBeDeadlocked = waitsForYounger || (waitsForAppend && !floor.expectsFloor());
      waitsForSharedLock = waitsForYounger || !appends.isComplete();
      if (!waitsForSharedLock && floor.permitsCommit()) {
        WritePhase.this.close();
        attempt.proposeAfterVotes(timestamp, hasRepeatedRound);
      } else if (!reportsOrder
          || header.getChecksFloor() != floor.isAnnounced()
          || !appends.listUnorderedKeyHashes().equals(header.getUnorderedKeyHashesList())) {
        startConfirmation(timestamp, header.getExactClaims());
      }
    }
  }
}
