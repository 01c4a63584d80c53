package org.quorate.node.record;

import org.quorate.node.owner.AttemptKey;
import org.quorate.node.owner.MemberQuota;
import org.quorate.node.owner.OwnerContext;
import org.quorate.node.state.LiveRow;
import org.quorate.node.state.LockTable;
import org.quorate.protocol.Peer;
import org.quorate.protocol.wire.LockRequest;

/** Limits how many locks and queued lock requests a member has on this node, and for how long. */
final class MemberLocks {
  private static final int MAX_BYTES = 3 << 20;
  private static final int LOCK_OVERHEAD_BYTES = 1_024;

  private final OwnerContext context;
  private final LockHolders holders;
  private final MemberQuota<AttemptKey> quota;

  MemberLocks(OwnerContext context, LockHolders holders) {
    this.context = context;
    this.holders = holders;
    this.quota = new MemberQuota<>(context.peer(), MAX_BYTES, this::checkLock);
  }

  /** Returns whether {@code sender} has room for the lock of {@code entry}. */
  boolean admitLock(Peer sender, long attemptId, LockRequest.Entry entry) {
    return quota.admitItem(
        sender,
        new AttemptKey(attemptId, entry.getKey()),
        LOCK_OVERHEAD_BYTES + entry.getSerializedSize());
  }

  private boolean checkLock(AttemptKey id, long ageMillis, long idleMillis) {
    LiveRow row = context.rows().findPendingRow(id.key());
    if (row == null || row.getLock(id.attemptId()) == null) {
      return idleMillis < LockTable.WAITER_EXPIRY_MILLIS
          && !context.recentDecisions().containsKey(id.attemptId());
    }
    if (ageMillis >= OwnerContext.MAX_MEMBER_ATTEMPT_MILLIS) {
      holders.requestRecovery(id.attemptId());
    }
    return true;
  }
}
