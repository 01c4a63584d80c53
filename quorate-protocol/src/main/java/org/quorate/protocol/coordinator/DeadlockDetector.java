package org.quorate.protocol.coordinator;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.Map;
import org.quorate.protocol.BoundedMap;
import org.quorate.protocol.QuorumTally;
import org.quorate.protocol.coordinator.AttemptFailure.Kind;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.WaitNotice;

/**
 * Decides when an attempt gives way to older ones. Every cycle of waits has an older attempt that
 * waits for a younger one, and the owners tell the younger.
 */
final class DeadlockDetector {
  private static final int MAX_WAIT_COUNT = 32;

  private record Wait(long attemptId, ByteString key) {}

  private final Attempt attempt;
  private Timer timer = Timer.NONE;
  private final Map<Wait, QuorumTally<Boolean>> noticesByWait = new BoundedMap<>(MAX_WAIT_COUNT);

  DeadlockDetector(Attempt attempt) {
    this.attempt = attempt;
  }

  /** Gives way if the older attempt has waited for long, and this one is waiting too. */
  void addNotice(WaitNotice notice) {
    noticesByWait
        .computeIfAbsent(
            new Wait(notice.getWaiterAttemptId(), notice.getKey()),
            wait -> new QuorumTally<>(reply -> true))
        .addReply(notice.getVoter(), true);
    if (notice.getOverdue() && attempt.isBlocked()) {
      abandonAttempt();
    } else if (timer == Timer.NONE) {
      scheduleCheck();
    }
  }

  void close() {
    timer.cancel();
  }

  /** On a local network the slow round trip is many real ones, in which a deadlock would spread. */
  private void scheduleCheck() {
    PeerContext context = attempt.getContext();
    long delayMillis = context.requester().getRoundTrip().getMeanMillis() / 2 + 1;
    if (!context.isWideArea()) {
      timer =
          context.schedule(
              delayMillis,
              () -> {
                if (attempt.isBlocked()) {
                  abandonAttempt();
                } else {
                  scheduleCheck();
                }
              });
    }
  }

  /** Gives way at once if {@code round} waits for an attempt that waits for this one. */
  void checkDirectCycle(LockRound round) {
    if (Iterables.any(
        noticesByWait.entrySet(),
        notices ->
            notices.getValue().hasQuorum() && round.isBlockedBy(notices.getKey().attemptId()))) {
      abandonAttempt();
    }
  }

  private void abandonAttempt() {
    attempt.getContext().countEvent("deadlocks_suspected");
    attempt.getContext().requester().recordDeadlock();
    attempt.abandon(new AttemptFailure(Kind.CONFLICT));
  }
}
