package org.quorate.node.record;

import java.util.function.IntSupplier;
import org.quorate.node.owner.OwnerContext;
import org.quorate.protocol.HeapLimits;

/**
 * Delays the replies that depend on unsynced writes.
 *
 * <p>Invariant: a reply shows a commit of another decision shard only once this node's evidence of
 * it is durable. A revival of that shard abandons a commit without evidence.
 */
final class DurableReplies {
  private static final int MAX_UNSYNCED_REPLY_BYTES = HeapLimits.scaleBytes(8 << 20);
  private static final int BUCKET_COUNT = 1_024;

  private final OwnerContext context;

  /** By the hash of a position, the write sequence number that covers its latest such commit. */
  private final long[] sequencesByBucket = new long[BUCKET_COUNT];

  private long latestSequence;

  /** The size of the replies that wait for a sync. */
  private int unsyncedReplyBytes;

  DurableReplies(OwnerContext context) {
    this.context = context;
  }

  /** Records that this task applies a commit of another decision shard at {@code position}. */
  void addCommit(long position) {
    latestSequence = context.store().getNextSequence();
    sequencesByBucket[getBucketIndex(position)] = latestSequence;
  }

  /** Returns whether such a commit may be unsynced at {@code position}. */
  boolean hasUnsyncedCommit(long position) {
    return sequencesByBucket[getBucketIndex(position)] > context.store().getSyncedSequence();
  }

  /** Returns whether such a commit may be unsynced at any position. */
  boolean hasAnyUnsyncedCommit() {
    return latestSequence > context.store().getSyncedSequence();
  }

  /**
   * Runs {@code send}, after a sync if {@code needsSync}. Behind a backlog it drops such a reply,
   * and the peer repeats its request.
   */
  void sendReply(boolean needsSync, IntSupplier replyBytes, Runnable send) {
    if (!needsSync) {
      send.run();
    } else if (context.store().isBacklogged() || unsyncedReplyBytes > MAX_UNSYNCED_REPLY_BYTES) {
      context.peer().countEvent("read_replies_shed");
    } else {
      int byteCount = replyBytes.getAsInt();
      unsyncedReplyBytes += byteCount;
      context
          .store()
          .sync(
              () -> {
                unsyncedReplyBytes -= byteCount;
                send.run();
              });
    }
  }

  private static int getBucketIndex(long position) {
    return Math.floorMod(Long.hashCode(position), BUCKET_COUNT);
  }
}
