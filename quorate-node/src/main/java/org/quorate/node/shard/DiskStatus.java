package org.quorate.node.shard;

import org.quorate.node.replica.Availability;
import org.quorate.node.replica.ShardContext;
import org.quorate.node.state.Region;
import org.quorate.node.state.RowTotals;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.StatusReply;

/** Describes the use of this node's disk, and the warnings about it, in a status reply. */
record DiskStatus(ShardContext context) {
  private static final int MIN_REPORTED_TOMBSTONE_PERCENT = 10;

  void describeDisk(StatusReply.Builder status) {
    RowTotals totals = context.rows().getTable().sumRegion(Region.coverShard(Shards.ROOT));
    status.setRowBytes(totals.getByteCount()).setTombstoneBytes(totals.getTombstoneBytes());
    long tombstonePercent = 100 * totals.getTombstoneBytes() / Math.max(1, totals.getByteCount());
    boolean isNearLimit = !context.store().hasRoomFor(totals.getByteCount() / 4);
    if (isNearLimit && tombstonePercent >= MIN_REPORTED_TOMBSTONE_PERCENT) {
      status.addWarnings(
          "Tombstones of deleted keys take "
              + tombstonePercent
              + "% of this store, and are never removed. Raise --disk-limit, add nodes, or import"
              + " an export without its null values into a new network.");
    }
    Availability availability = context.availability();
    if (availability.getRemainingCooldownMillis() > 0 && !context.store().exceedsDiskLimit()) {
      status.addWarnings(
          "The store was above its --disk-limit, so this node gives up its shards and takes none for another "
              + availability.getRemainingCooldownMillis() / 1_000
              + " s. A restart ends the wait.");
    }
    if (availability.hasDeclinedShard()) {
      status.addWarnings(
          "A shard did not fit this node's --disk-limit, so it takes no new shard for 10 minutes.");
    }
    if (availability.isDiskStalled()) {
      status.addWarnings("The disk is full or failing, so this node does not vote.");
    }
  }
}
