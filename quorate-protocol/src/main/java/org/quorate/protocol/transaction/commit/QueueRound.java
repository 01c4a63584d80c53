package org.quorate.protocol.transaction.commit;

import com.google.common.collect.ImmutableSet;
import com.google.protobuf.ByteString;
import java.util.List;
import org.quorate.protocol.QuorumTally;
import org.quorate.protocol.RecordLock;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Vote;

/**
 * Waits for one contended key before the attempt locks any other record, so that a long queue
 * delays nobody who does not need that key. A guarded update gets no lock here, only its turn.
 */
final class QueueRound extends LockRound {
  private final LockRequest.Entry entry;
  private final boolean waitsForPredecessors;
  private final Runnable onGranted;

  /**
   * Creates a round for {@code entry} and the receipt.
   *
   * @param waitsForPredecessors if false, the round ends once one predecessor is left, so that the
   *     next round overlaps with its commit
   */
  QueueRound(
      Attempt attempt, LockRequest.Entry entry, boolean waitsForPredecessors, Runnable onGranted) {
    super(attempt, ImmutableSet.of(attempt.getReceiptKey(), entry.getKey()), entry.hasChange());
    this.entry = entry;
    this.waitsForPredecessors = waitsForPredecessors;
    this.onGranted = onGranted;
  }

  boolean hasChange() {
    return entry.getMode() != LockRequest.Mode.READ;
  }

  @Override
  protected boolean completesAdmission() {
    return !entry.getKey().equals(attempt.getReceiptKey());
  }

  @Override
  protected LockRequest.Builder createRequest() {
    // Each retransmission has a new timestamp, or the lock would hold every reader of the wait.
    return hasChange()
        ? attempt.getRequests().createLockRequest(attempt.getRequests().computeVoteTimestamp())
        : attempt.getRequests().createReadRequest(ImmutableSet.of(entry.getKey()));
  }

  @Override
  protected LockRequest.Entry.Builder createEntry(ByteString key) {
    return key.equals(entry.getKey()) ? entry.toBuilder() : LockRequest.Entry.newBuilder();
  }

  /** The next round takes no longer than the commit of one predecessor. */
  private static boolean isNext(Vote vote) {
    return isGrant(vote) && RecordLock.countUndecidedPredecessors(vote) <= 1;
  }

  @Override
  protected void evaluateVotes() {
    QuorumTally<Vote> tally = getTarget(entry.getKey()).getTally();
    List<Vote> guardRefusals = tally.getReplies(vote -> vote.getKind() == Vote.Kind.GUARD);
    if (tally.hasQuorum() || (!waitsForPredecessors && tally.hasQuorum(QueueRound::isNext))) {
      close();
      onGranted.run();
    } else if (!guardRefusals.isEmpty()) {
      // One owner suffices: the others may lack the last commits.
      abandonRefused(guardRefusals.get(0));
    }
  }
}
