package org.quorate.node.record;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.quorate.node.owner.OwnerContext;
import org.quorate.node.state.LiveRow;
import org.quorate.protocol.Keys;
import org.quorate.protocol.RecordLock;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.PinRequest;

/**
 * Delays an export's MARK step until no function under a read lock can still decide on a commit at
 * or below the export. The export would include that commit, and miss those acknowledged before it.
 */
final class ReadLockDrain {
  private static final long POLL_MILLIS = 20;

  private record PendingLock(ByteString key, long attemptId) {}

  private final OwnerContext context;
  private final LockHolders holders;
  private final PinRequest request;
  private final List<PendingLock> locks = new ArrayList<>();

  /** Collects the locks. The read marks are raised already, so later ones commit above them. */
  ReadLockDrain(OwnerContext context, LockHolders holders, PinRequest request) {
    this.context = context;
    this.holders = holders;
    this.request = request;
    long range = request.getRange();
    for (LiveRow row :
        context.rows().getPendingRows(Shards.getStart(range), Shards.getEnd(range))) {
      if (!Keys.isReceiptKey(row.getKey())) {
        row.getLocks()
            .forEach(lock -> locks.add(new PendingLock(row.getKey(), lock.getAttemptId())));
      }
    }
  }

  /**
   * Runs {@code onDrained} if the locks end or get their changes within a slow round trip. If not,
   * it has their attempts recovered, and the retransmitted step waits again.
   */
  void awaitLocks(Runnable onDrained) {
    pollLocks(context.peer().getSlowRoundTripMillis(), onDrained);
  }

  private void pollLocks(long remainingMillis, Runnable onDrained) {
    locks.removeIf(this::isDrained);
    if (locks.isEmpty()) {
      onDrained.run();
    } else if (remainingMillis > 0) {
      context
          .peer()
          .schedule(POLL_MILLIS, () -> pollLocks(remainingMillis - POLL_MILLIS, onDrained));
    } else {
      locks.forEach(lock -> holders.requestRecovery(lock.attemptId()));
    }
  }

  private boolean isDrained(PendingLock pending) {
    RecordLock lock = context.rows().getRow(pending.key()).getLock(pending.attemptId());
    return lock == null
        || lock.hasChange()
        || context.recentDecisions().containsKey(lock.getAttemptId())
        || holders.getMinCommitTimestamp(lock) > request.getTimestamp();
  }
}
