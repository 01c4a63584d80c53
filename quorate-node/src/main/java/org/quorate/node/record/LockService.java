package org.quorate.node.record;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.FluentIterable;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Limits;
import org.quorate.node.decision.DecisionOwner;
import org.quorate.node.owner.OwnerContext;
import org.quorate.node.owner.Relays;
import org.quorate.node.replica.Replica;
import org.quorate.node.state.LiveRow;
import org.quorate.node.state.LockTable;
import org.quorate.protocol.Credits;
import org.quorate.protocol.Epochs;
import org.quorate.protocol.Escrow;
import org.quorate.protocol.Keys;
import org.quorate.protocol.LargeValues;
import org.quorate.protocol.MessageParts;
import org.quorate.protocol.Peer;
import org.quorate.protocol.RecordLock;
import org.quorate.protocol.Records;
import org.quorate.protocol.Shards;
import org.quorate.protocol.VersionFloors;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.wire.AttemptOutcome;
import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.Claim;
import org.quorate.protocol.wire.Decision;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Vote;
import org.quorate.protocol.wire.VoteOrBuilder;
import org.quorate.protocol.wire.Votes;
import org.quorate.protocol.wire.WaitNotice;

/**
 * Answers lock requests, and answers queued ones again when their row changes.
 *
 * <p>Invariant: a grant or an acknowledgement goes out only after its lock is durable (R2).
 */
final class LockService {
  /** Exceeds the interval at which a live coordinator retransmits a queued request. */
  private static final long STALE_REQUEST_MILLIS = 2_000;

  private final OwnerContext context;
  private final LockTable locks;
  private final LockHolders holders;
  private final LockVoter voter;
  private final MemberLocks memberLocks;
  private final RecordRepairer repairer;
  private final LockBreaker breaker;
  private final DecisionOwner decisions;

  LockService(
      OwnerContext context,
      LockHolders holders,
      LockVoter voter,
      RecordRepairer repairer,
      LockBreaker breaker,
      DecisionOwner decisions) {
    this.context = context;
    this.locks = context.rows().getLockTable();
    this.holders = holders;
    this.voter = voter;
    this.memberLocks = new MemberLocks(context, holders);
    this.repairer = repairer;
    this.breaker = breaker;
    this.decisions = decisions;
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
            && request.getPriority() > LockTable.READ_PRIORITY
            && request.getTimestamp() > 0
            && Longs.max(
                    request.getTimestamp(), request.getCommitTimestamp(), request.getReadBound())
                < Records.TIMESTAMP_LIMIT
            && request.getEntriesCount() <= Records.MAX_KEY_COUNT
            && request.getAppendKeyHashesCount() <= Limits.MAX_RECORD_COUNT
            && request.getUnorderedKeyHashesCount() <= Limits.MAX_RECORD_COUNT
            && Iterables.all(
                request.getUnorderedKeyHashesList(), hash -> hash.size() == Keys.KEY_HASH_BYTES)
            && request.getBackupsCount() <= Shards.OWNER_COUNT,
        "malformed lock request");
    if (!request.getMemberTransactionId().isEmpty()) {
      checkArgument(
          Keys.isReceiptKey(Keys.getReceiptKey(request.getMemberTransactionId())),
          "invalid member transaction ID length %s",
          request.getMemberTransactionId().size());
    }
    request.getBackupsList().forEach(Peer::checkEncoding);
    Relays.checkShards(request.getRelayShardsList());
    if (!request.getLearner().isEmpty()) {
      Peer.checkEncoding(request.getLearner());
    }
    for (LockRequest.Entry entry : request.getEntriesList()) {
      Change change = entry.getChange();
      checkArgument(
          entry.getKey().size() <= Limits.MAX_KEY_BYTES
              && LargeValues.getValue(change).size() <= Limits.MAX_VALUE_BYTES
              && change.getReplace().getSuffix().size() <= LargeValues.MAX_INLINE_BYTES,
          "lock request exceeds a limit");
      // A grant may be far larger than its request.
      checkArgument(
          request.getRelayShardsCount() == 0 || entry.getMode() == LockRequest.Mode.UPGRADE,
          "a request with relay shards has an entry of mode %s",
          entry.getMode());
      checkArgument(
          switch (entry.getMode()) {
            case READ, QUEUE -> !entry.hasChange() && !entry.hasValueReference();
            case WRITE -> Records.isSelfContained(change);
            case UPGRADE -> change.hasReplace() || Credits.isCredit(change);
            case VOTE -> change.hasReplace() || Records.isShared(change);
            case UNRECOGNIZED -> false;
          },
          "invalid change for mode %s",
          entry.getMode());
      checkArgument(
          !entry.hasCredit()
              || (Records.isRecordRead(entry) && Credits.isValidAmount(entry.getCredit())),
          "a credit lock needs the mode READ and an amount of 0 to %s, got %s and %s",
          Credits.MAX_AMOUNT,
          entry.getMode(),
          entry.getCredit());
      // A barrier may defer the request to a task in which nothing rejects malformed input.
      checkArgument(
          !entry.hasValueReference()
              || entry.getValueReference().getDigest().size() == ValueCache.DIGEST_BYTES,
          "the digest of a value reference must have %s bytes",
          ValueCache.DIGEST_BYTES);
      if (!entry.getValueReference().getHolder().isEmpty()) {
        Peer.checkEncoding(entry.getValueReference().getHolder());
      }
      checkArgument(
          !entry.hasChange() || !entry.getKey().equals(receiptKey), "invalid change of a receipt");
      if (Keys.isReceiptKey(entry.getKey())) {
        Records.parseReceipt(change.getReplace().getValue());
      }
    }
  }

  void handleRequest(Peer sender, Message message) {
    LockRequest request = message.getLockRequest();
    boolean exceedsSenderLimit = holders.exceedsSenderLimit(sender, request.getAttemptId());
    VoteCopyBudget budget = new VoteCopyBudget(context.peer(), sender, request);
    List<Vote> votes = new ArrayList<>(request.getEntriesCount());
    for (LockRequest.Entry entry : request.getEntriesList()) {
      long position = context.rows().getPosition(entry.getKey());
      Replica replica =
          context.gate().admitRequest(sender, message, entry.getKey(), position, entry.getEpoch());
      boolean isWrite = entry.getMode() == LockRequest.Mode.WRITE;
      if (replica == null || (isWrite && context.store().isBacklogged())) {
        continue;
      }
      // If the decision shard had no quorum, nobody could end the lock until it returned.
      boolean isUnlocked =
          !exceedsSenderLimit
              && (request.getTentative() || breaker.requiresReceipt(request, entry))
              && !isWrite
              && !isDecisionShard(replica, request);
      if (isUnlocked
          || (exceedsSenderLimit && !isWrite)
          || !memberLocks.admitLock(sender, request.getAttemptId(), entry)) {
        votes.add(
            createVote(replica, entry, isUnlocked ? Vote.Kind.UNLOCKED : Vote.Kind.OVERLOADED));
        continue;
      }
      LiveRow row = context.rows().getRow(entry.getKey(), position);
      KeyRequest keyRequest =
          new KeyRequest(sender, message, applyVersionFloor(replica, entry), budget);
      if (keyRequest.answerIfDecided(replica, row)) {
        return;
      }
      votes.add(
          decisions.isPrematureAbort(request, entry.getKey())
                  || mustAwaitImport(replica, sender, request)
              ? createVote(replica, entry, Vote.Kind.LATE)
              : keyRequest.answerOrQueue(replica, row));
    }
    sendVotes(sender, message, votes, budget);
  }

  /**
   * Returns whether an administrator or a timer asks to abort a member's ID whose writes the import
   * of a restore may bring (R9). Only the member can show that its ID is of this generation. A
   * revived shard is exempt, because its IDs may hold locks in shards that serve.
   */
  private static boolean mustAwaitImport(Replica replica, Peer sender, LockRequest request) {
    return replica.getConfiguration().getAwaitsImport()
        && request.getAbortsTransaction()
        && Epochs.getGeneration(replica.getId().getEpoch()) == 0
        && !sender.principal().isMember()
        && Keys.isMemberId(request.getTransactionId())
        && !replica.isReceiptExpired(request.getTransactionId());
  }

  /** A vote on version 0 asks for a key without a row, which has the floor as its version. */
  private static LockRequest.Entry applyVersionFloor(Replica replica, LockRequest.Entry entry) {
    long floor = replica.getRoute().wire().getVersionFloor();
    Change change = entry.getChange();
    return floor > 0
            && entry.getMode() == LockRequest.Mode.VOTE
            && change.hasReplace()
            && change.getReplace().getExpectedVersion() == 0
            && !Keys.isReceiptKey(entry.getKey())
        ? entry.toBuilder()
            .setChange(VersionFloors.raiseChange(change, replica.getRoute().wire()))
            .build()
        : entry;
  }

  private static Vote createVote(Replica replica, LockRequest.Entry entry, Vote.Kind kind) {
    return Vote.newBuilder()
        .setKey(entry.getKey())
        .setVoter(replica.getVoter())
        .setKind(kind)
        .build();
  }

  private boolean isDecisionShard(Replica replica, LockRequest request) {
    ByteString receiptKey = Keys.getReceiptKey(request.getTransactionId());
    return Shards.containsPosition(replica.getShard(), context.rows().getPosition(receiptKey));
  }

  private void sendVotes(
      Peer coordinator, Message message, List<Vote> votes, VoteCopyBudget budget) {
    if (Iterables.any(votes, LockService::hasLock)) {
      for (List<Vote> part : MessageParts.splitBySize(votes, Vote::getSerializedSize)) {
        context.store().sync(() -> transmitVotes(coordinator, message, part, budget));
      }
    } else if (!votes.isEmpty()) {
      context.peer().countEvent("lock_requests_denied");
      transmitVotes(coordinator, message, votes, budget);
    }
  }

  private void transmitVotes(
      Peer coordinator, Message message, List<Vote> votes, VoteCopyBudget budget) {
    LockRequest request = message.getLockRequest();
    PeerContext peer = context.peer();
    Votes.Builder body = Votes.newBuilder().setAttemptId(request.getAttemptId()).addAllVotes(votes);
    peer.sendReply(
        coordinator,
        message,
        Message.newBuilder().setVotes(body.setNetworkTimeMillis(peer.clock().getMillis())));
    Set<ByteString> recipients = listCopyRecipients(request);
    Set<ByteString> relays = Relays.findOwners(peer, request.getRelayShardsList());
    recipients.addAll(relays);
    if (!Iterables.any(
        votes, vote -> Escrow.permitsTimestamp(vote, Records.getOfferedTimestamp(request)))) {
      // R11: the backups and relays would not count these votes.
      recipients.retainAll(ImmutableList.of(request.getLearner()));
    }
    if (recipients.isEmpty()) {
      return;
    }
    body.clearNetworkTimeMillis()
        .setTransactionId(request.getTransactionId())
        .setRecoveryDelayMillis(request.getRecoveryDelayMillis());
    if (request.getBackupsCount() > 0) {
      body.setOfferedTimestamp(Records.getOfferedTimestamp(request));
    }
    for (ByteString recipient : recipients) {
      Votes copy =
          body.setNotify(recipient.equals(request.getLearner()))
              .setForRelay(relays.contains(recipient))
              .build();
      if (copy.getForRelay() || budget.admitCopy(recipient, copy)) {
        peer.send(Peer.decode(recipient), Message.newBuilder().setVoteCopy(copy));
      } else {
        peer.countEvent("vote_copies_dropped");
      }
    }
  }

  /** The backups count the votes on changes. The learner tells the voters the outcome. */
  private static Set<ByteString> listCopyRecipients(LockRequest request) {
    Set<ByteString> recipients = new LinkedHashSet<>();
    for (LockRequest.Entry entry : request.getEntriesList()) {
      if (request.getAbortsTransaction() || entry.hasChange()) {
        recipients.addAll(request.getBackupsList());
      }
      if (entry.hasChange() && entry.getMode() != LockRequest.Mode.VOTE) {
        recipients.add(request.getLearner());
      }
    }
    recipients.remove(ByteString.EMPTY);
    return recipients;
  }

  private static boolean hasLock(VoteOrBuilder vote) {
    return vote.getKind() == Vote.Kind.GRANTED || vote.getKind() == Vote.Kind.ACKNOWLEDGED;
  }

  /** One key of a lock request, and the vote last sent for it. */
  private final class KeyRequest implements LockTable.Waiter {
    private final Peer sender;
    private final Message message;
    private final LockRequest request;
    private final LockRequest.Entry entry;
    private final VoteCopyBudget budget;
    private final @Nullable Claim claim;
    private final long arrivalMillis = context.peer().getMonotonicMillis();
    private Vote vote = Vote.getDefaultInstance();

    /** Whether this request, or an earlier one of its attempt that it replaces, was admitted. */
    private boolean isAdmitted;

    /** See {@link #updateSubjectWait}. Such a request delays no other. */
    private boolean waitsForSubject;

    KeyRequest(Peer sender, Message message, LockRequest.Entry entry, VoteCopyBudget budget) {
      this.sender = sender;
      this.message = message;
      this.request = message.getLockRequest();
      this.entry = entry;
      this.budget = budget;
      this.claim = Claims.findClaim(entry);
    }

    boolean answerIfDecided(Replica replica, LiveRow row) {
      AttemptOutcome outcome = findOutcome(replica, row);
      if (outcome != null) {
        context.peer().sendReply(sender, message, Message.newBuilder().setOutcomeReply(outcome));
      }
      return outcome != null;
    }

    Vote answerOrQueue(Replica replica, LiveRow row) {
      RecordLock stored = row.getLock(request.getAttemptId());
      if (LockVoter.isSuperseded(entry, stored)) {
        // The refusal leaves the attempt's current request in the queue.
        updateVote(replica, row);
        return vote;
      }
      isAdmitted =
          locks.findWaiter(row.getKey(), LockVoter.createTicket(request))
                  instanceof KeyRequest earlier
              && earlier.isAdmitted;
      locks.removeWaiter(row.getKey(), request.getAttemptId());
      boolean replacesReadLock = stored != null && !stored.hasChange() && entry.hasChange();
      updateVote(replica, row);
      if (replacesReadLock || (hasLock(vote) && request.hasCommitTimestamp())) {
        // Successors need the change, readers the lock's timestamp, and appends its readiness.
        locks.retryWaiters(row);
      }
      if (!isFinal()) {
        locks.putWaiter(
            row.getKey(), LockVoter.createTicket(request), message.getSerializedSize(), this);
      }
      reportWait(replica, row);
      return hasLock(vote) || !Records.isRecordRead(entry)
          ? vote
          : vote.toBuilder()
              .setQueuePosition(row.countExclusiveLocks() + countOlderCommits())
              .setTurnMillis(Ints.saturatedCast(locks.getMeanTurnMillis(row.getKey())))
              .build();
    }

    @Override
    public boolean retry(LiveRow row) {
      Replica replica = context.replicas().findActiveReplica(row.getPosition());
      if (replica == null) {
        return false;
      }
      if (answerIfDecided(replica, row) || isLikelyOrphan(row)) {
        return true;
      }
      if (vote.getFollowsUnreadyAppend()
          && Claims.getBlockingAppends(row, request)
              .anyMatch(lock -> vote.getFollowsOnlyFloorChecks() || !lock.checksFloor())) {
        return false;
      }
      Vote previous = vote;
      updateVote(replica, row);
      if (vote.getKind() != previous.getKind()) {
        reportWait(replica, row);
      }
      boolean isChanged = !vote.equals(previous);
      if (isChanged
          && RecordLock.countUndecidedPredecessors(vote) <= Records.MAX_PREDECESSOR_COUNT) {
        sendVotes(sender, message, ImmutableList.of(vote), budget);
      }
      return isFinal();
    }

    /**
     * Returns whether this request is stale and would follow a broken lock, so that its own lock
     * would need a second break. A live coordinator queues again with its next retransmission.
     */
    private boolean isLikelyOrphan(LiveRow row) {
      return vote.getKind() == Vote.Kind.WAITING
          && context.peer().getMonotonicMillis() - arrivalMillis > STALE_REQUEST_MILLIS
          && row.countUnsettledBreaks() > 0;
    }

    private void updateVote(Replica replica, LiveRow row) {
      boolean hadLock = vote.hasVoter() && hasLock(vote);
      updateSubjectWait(row);
      LockVoter.QueueState queue =
          !locks.hasWaiters(row.getKey())
              ? new LockVoter.QueueState(waitsForSubject, ImmutableList.of(), isAdmitted)
              : new LockVoter.QueueState(
                  waitsForSubject || !getOlderWaiters().isEmpty(),
                  getOlderRequests()
                      .filter(other -> other.vote.getKind() == Vote.Kind.ADMITTED)
                      .transform(other -> other.entry.getClaim()),
                  isAdmitted);
      vote = voter.computeVote(replica, row, request, entry, queue).build();
      isAdmitted |= vote.getKind() == Vote.Kind.ADMITTED;
      if (vote.getKind() == Vote.Kind.LAGGING) {
        // If this owner holds the lock of the missing commit, its outcome is usually on the way.
        long delayMillis =
            row.getLocks().isEmpty() ? 0 : context.peer().getSlowRoundTripMillis() / 4;
        repairer.fetchRecord(
            row.getKey(), entry.getChange().getReplace().getExpectedVersion(), 0, delayMillis);
      } else if (hasLock(vote) && !hadLock) {
        holders.addLock(sender, request, row.getKey());
        if (Keys.isReceiptKey(row.getKey())) {
          decisions.handleReceiptLock(sender, request, replica, row.getKey());
        }
      } else if (vote.getKind() == Vote.Kind.LATE) {
        decisions.handleLateRequest(request, replica, row.getKey());
      } else if (vote.getKind() == Vote.Kind.RECOVERING
          && entry.getMode() == LockRequest.Mode.WRITE) {
        breaker.handleBlockedWrite(row.getKey(), request);
      }
    }

    /**
     * Keeps a member that may not overwrite the key from filling its queue. Its next read lock
     * follows the end of its previous one, and the requests that have waited for that.
     */
    private void updateSubjectWait(LiveRow row) {
      waitsForSubject =
          entry.getSubjectHash() != 0
              && row.getLock(request.getAttemptId()) == null
              && (Iterables.any(
                      row.getLocks(),
                      lock -> holders.hasSubject(lock.getAttemptId(), entry.getSubjectHash()))
                  || (waitsForSubject && hasOtherWaiter()));
    }

    private boolean hasOtherWaiter() {
      return FluentIterable.from(
              locks.getOlderLockWaiters(entry.getKey(), new LockTable.Ticket(Long.MAX_VALUE, 0)))
          .filter(KeyRequest.class)
          .anyMatch(other -> other.vote.getKind() == Vote.Kind.WAITING && !other.waitsForSubject);
    }

    /** Tells the attempts ahead that this one waits for them, and asks for holders' outcomes. */
    private void reportWait(Replica replica, LiveRow row) {
      List<RecordLock> blockers;
      boolean needsOutcomes = vote.getKind() == Vote.Kind.WAITING;
      boolean isOverdue = entry.getOverdue();
      if (vote.getFollowsUnreadyAppend()) {
        blockers = Claims.getBlockingAppends(row, request).toList();
        needsOutcomes = row.getLocks().size() <= Records.MAX_PREDECESSOR_COUNT + 1;
        isOverdue =
            holders.getHeldMillis(request.getAttemptId()) > 2L * request.getRecoveryDelayMillis();
      } else if (needsOutcomes || vote.getPredecessorsCount() > 0) {
        blockers = LockVoter.listBlockingLocks(replica, row, request.getAttemptId(), entry);
      } else {
        return;
      }
      WaitNotice.Builder notice =
          WaitNotice.newBuilder()
              .setKey(row.getKey())
              .setVoter(replica.getVoter())
              .setWaiterAttemptId(request.getAttemptId())
              .setOverdue(isOverdue);
      // A coordinator that knows of a waiter names relays, and announces its commit to this owner.
      boolean informsPredecessors =
          !isOverdue && vote.getPredecessorsCount() > 0 && context.peer().getCopyCount() > 1;
      for (RecordLock lock : blockers) {
        if (hasPriorityOver(lock) && !lock.isUnconditional()) {
          holders.notifyCoordinator(lock.getAttemptId(), notice.build());
        } else if (informsPredecessors && !lock.isShared()) {
          holders.notifyCoordinator(
              lock.getAttemptId(), notice.clone().setOnlyInforms(true).build());
        }
        if (needsOutcomes) {
          holders.requestOutcome(lock.getAttemptId());
        }
      }
    }

    /**
     * Returns whether the attempt of {@code lock} should give way in a cycle of waits. Appends that
     * have all their locks wait in timestamp order, so only a raised timestamp closes their cycles.
     * They pass an older attempt's wait on, so an attempt that still collects locks yields to them.
     */
    private boolean hasPriorityOver(RecordLock lock) {
      if (!vote.getFollowsUnreadyAppend()) {
        return lock.isYoungerThan(request);
      }
      return !lock.getUnorderedKeyHashes().isEmpty()
          ? lock.getMaxTimestamp() >= Records.getOfferedTimestamp(request)
          : request.getUnorderedKeyHashesCount() > 0 || lock.isYoungerThan(request);
    }

    private boolean isFinal() {
      return vote.getKind() != Vote.Kind.WAITING
          && vote.getKind() != Vote.Kind.LAGGING
          && vote.getKind() != Vote.Kind.ADMITTED
          && vote.getPredecessorsCount() == 0
          && !vote.getFollowsUnreadyAppend();
    }

    private FluentIterable<KeyRequest> getOlderRequests() {
      return FluentIterable.from(
              locks.getOlderLockWaiters(entry.getKey(), LockVoter.createTicket(request)))
          .filter(KeyRequest.class);
    }

    /** Returns the older requests that get their locks before this one. */
    private FluentIterable<KeyRequest> getOlderWaiters() {
      return getOlderRequests()
          .filter(
              other ->
                  other.vote.getKind() == Vote.Kind.ADMITTED
                      ? claim == null
                      : other.vote.getKind() == Vote.Kind.WAITING
                          && !other.waitsForSubject
                          && (other.request.getMayQueue() || other.entry.getOverdue())
                          && Claims.competeForRecord(other.claim, claim));
    }

    /** Consecutive guarded updates commit concurrently, so they count as one commit. */
    private int countOlderCommits() {
      int commitCount = 0;
      boolean followsUpdate = false;
      for (KeyRequest other : getOlderWaiters()) {
        commitCount += followsUpdate && other.claim != null ? 0 : 1;
        followsUpdate = other.claim != null;
      }
      return commitCount;
    }

    private @Nullable AttemptOutcome findOutcome(Replica replica, LiveRow row) {
      if (Keys.isReceiptOf(row.getKey(), request.getTransactionId())) {
        AttemptOutcome outcome = context.findOutcome(replica, row, request.getAttemptId());
        if (outcome != null) {
          return outcome;
        }
      }
      RecordLock own = row.getLock(request.getAttemptId());
      Decision decision =
          own != null && own.isCommitted()
              ? Records.createCommit(own.getCommitTimestamp())
              : context.recentDecisions().get(request.getAttemptId());
      return decision == null
          ? null
          : Records.createOutcome(request.getTransactionId(), request.getAttemptId(), decision);
    }
  }
}
