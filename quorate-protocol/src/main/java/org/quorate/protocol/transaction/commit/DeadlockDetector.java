package org.quorate.protocol.transaction.commit;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.Map;
import org.quorate.protocol.BoundedMap;
import org.quorate.protocol.QuorumTally;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.transaction.commit.AttemptFailure.Kind;
import org.quorate.protocol.wire.WaitNotice;

/**
 * Decides when an attempt gives way to older ones. The youngest attempt of a cycle of waits has an
 * older one on both sides. Its votes show the one that it waits for, and wait notices the other.
 */
final class DeadlockDetector {
  private static final int MAX_WAIT_COUNT = 32;

  private record Wait(long attemptId, ByteString key) {}

  private final Attempt attempt;

  private final Map<Wait, QuorumTally<Boolean>> noticesByWait = new BoundedMap<>(MAX_WAIT_COUNT);

  /** The monotonic time of each wait's first overdue notice. */
  private final Map<Wait, Long> overdueMillisByWait = new BoundedMap<>(MAX_WAIT_COUNT);

  DeadlockDetector(Attempt attempt) {
    this.attempt = attempt;
  }

  /** Owners that disagree on the order can form a cycle with no majority, so a long wait counts. */
  void addNotice(WaitNotice notice) {
    Wait wait = new Wait(notice.getWaiterAttemptId(), notice.getKey());
    noticesByWait
        .computeIfAbsent(wait, unused -> new QuorumTally<>(reply -> true))
        .addReply(notice.getVoter(), true);
    if (notice.getOverdue()
        && attempt.isBehindOlder(/* requiresQuorum= */ false)
        && !mayEndByItself(wait)) {
      abandonAttempt();
    }
  }

  /**
   * If a majority has this attempt behind on the same key, the waiter needs only that majority's
   * replies. It gets one more retransmission, after which one of those owners is probably silent.
   */
  private boolean mayEndByItself(Wait wait) {
    PeerContext context = attempt.getContext();
    long nowMillis = context.getMonotonicMillis();
    return attempt.getRound().isBehindOlderAtQuorum(wait.key())
        && nowMillis - overdueMillisByWait.computeIfAbsent(wait, unused -> nowMillis)
            < context.getSlowRoundTripMillis() / 2;
  }

  /**
   * Gives way at once if majorities show both waits. For an unprompted abort one owner's suffice,
   * because the older attempt settles the ID too.
   */
  void checkQuorums() {
    boolean requiresQuorum = !attempt.getPlan().isUnprompted();
    if (Iterables.any(noticesByWait.values(), notices -> !requiresQuorum || notices.hasQuorum())
        && attempt.isBehindOlder(requiresQuorum)) {
      abandonAttempt();
    }
  }

  private void abandonAttempt() {
    attempt.getContext().countEvent("deadlocks_suspected");

    attempt.abandon(new AttemptFailure(Kind.CONFLICT));
  }
}
