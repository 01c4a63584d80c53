package org.quorate.node.record;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.Deque;
import org.quorate.node.owner.OwnerContext;
import org.quorate.node.replica.Replica;
import org.quorate.node.state.Region;
import org.quorate.node.state.StoredRecord;
import org.quorate.protocol.Keys;
import org.quorate.protocol.transaction.origin.ForeignIds;
import org.quorate.protocol.wire.Record;

/**
 * Searches the receipts of one replica for the outcome of a foreign ID, one page in each task.
 *
 * <p>Invariant: under an import watermark no foreign ID gets a new lock. If a quorum of such
 * replicas finds no outcome, no foreign ID has committed in the shard, and none will.
 */
final class ForeignOutcomeScan {
  private static final int PAGE_ROW_COUNT = 4_096;

  private final OwnerContext context;
  private final Replica replica;
  private final ForeignIds foreignIds;
  private final Region receipts;
  private final Deque<Region> unreadRegions = new ArrayDeque<>();
  private boolean isStarted;
  private int pageRowCount;
  private ByteString foreignId = ByteString.EMPTY;

  ForeignOutcomeScan(OwnerContext context, Replica replica, ForeignIds foreignIds) {
    this.context = context;
    this.replica = replica;
    this.foreignIds = foreignIds;
    receipts =
        Region.coverShard(replica.getShard())
            .withPeriods(Region.RECORD_PERIOD + 1, Region.PERIOD_LIMIT);
  }

  /** Returns a foreign ID that has an outcome, or no bytes. */
  ByteString getForeignId() {
    return foreignId;
  }

  boolean hasFoundNone() {
    return isStarted && unreadRegions.isEmpty() && foreignId.isEmpty();
  }

  /** Without a watermark the scan awaits no lock, because new ones could delay it forever. */
  void startIfPossible() {
    if (!isStarted
        && replica.isBackfillComplete()
        && (replica.getImportWatermarkMillis() == 0 || !hasForeignLock())) {
      isStarted = true;
      unreadRegions.addAll(context.rows().getTable().listPeriods(receipts));
      scanPage();
    }
  }

  private boolean hasForeignLock() {
    return Iterables.any(
        context.rows().getPendingRows(receipts.start(), receipts.end()),
        row ->
            Keys.isReceiptKey(row.getKey())
                && !row.getLocks().isEmpty()
                && foreignIds.containsId(Keys.getTransactionId(row.getKey())));
  }

  private void scanPage() {
    pageRowCount = 0;
    while (!unreadRegions.isEmpty() && foreignId.isEmpty() && replica.isActive()) {
      if (isPageFull()) {
        context.scheduleAfterBacklog(1, this::scanPage);
        return;
      }
      Region region = unreadRegions.remove();
      long end = context.rows().getTable().scanPage(region, this::isPageFull, this::checkReceipt);
      if (end < region.end()) {
        unreadRegions.addFirst(
            new Region(region.startPeriod(), region.endPeriod(), end, region.end()));
      }
    }
  }

  private boolean isPageFull() {
    return pageRowCount >= PAGE_ROW_COUNT;
  }

  private void checkReceipt(StoredRecord stored) {
    pageRowCount++;
    Record receipt = stored.parseRecord();
    if (foreignIds.isForeignOutcome(receipt)) {
      foreignId = Keys.getTransactionId(receipt.getKey());
    }
  }
}
