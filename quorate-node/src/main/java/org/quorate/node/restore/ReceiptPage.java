package org.quorate.node.restore;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.List;
import org.quorate.node.replica.Replica;
import org.quorate.node.state.RecordTable;
import org.quorate.node.state.Region;
import org.quorate.node.state.StoredRecord;
import org.quorate.protocol.RecordLock;
import org.quorate.protocol.Records;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.CommitListReply;
import org.quorate.protocol.wire.Receipt;
import org.quorate.protocol.wire.ReceiptPageRequest;
import org.quorate.protocol.wire.Record;

/** Selects the receipts that a revival has to check for lost writes, whatever their age. */
final class ReceiptPage {
  private static final int MAX_ROW_COUNT = 16_384;
  private static final int MAX_ENTRY_COUNT = 1_024;

  private final ReceiptPageRequest request;
  private final RangeSet<Long> closedPositions = TreeRangeSet.create();
  private final CommitListReply.Builder page = CommitListReply.newBuilder();
  private int rowCount;

  ReceiptPage(ReceiptPageRequest request) {
    this.request = request;
    for (long shard : request.getClosedShardsList()) {
      checkArgument(Shards.isValid(shard), "invalid closed shard %s", shard);
      closedPositions.add(Range.closedOpen(Shards.getStart(shard), Shards.getEnd(shard)));
    }
  }

  /** Returns whether the COMMIT of {@code lock} would write a receipt that needs the check. */
  boolean needsCheck(RecordLock lock) {
    return lock.hasChange()
        && needsCheck(Records.parseReceipt(lock.getChange().getReplace().getValue()));
  }

  private boolean needsCheck(Receipt receipt) {
    long position = receipt.getFirstWritePosition();
    return !receipt.getAborted() && (position == 0 || closedPositions.contains(position));
  }

  /** Returns the page from {@code start}, which {@code replica} owns. */
  CommitListReply readPage(RecordTable table, Replica replica, long start) {
    int period = request.getPeriod();
    checkArgument(
        period > Region.RECORD_PERIOD && period < Region.PERIOD_LIMIT && start < request.getEnd(),
        "invalid page of receipts: period %s, position %s, end %s",
        period,
        start,
        request.getEnd());
    Region region =
        new Region(
            period,
            period + 1,
            start,
            Math.min(request.getEnd(), Shards.getEnd(replica.getShard())));
    page.setCoveredEnd(table.scanPage(region, this::isFull, this::addReceipt));
    List<Region> later = table.listPeriods(region.withPeriods(period + 1, Region.PERIOD_LIMIT));
    return page.setNextPeriod(later.isEmpty() ? 0 : later.get(0).startPeriod()).build();
  }

  private boolean isFull() {
    return rowCount >= MAX_ROW_COUNT || page.getEntriesCount() >= MAX_ENTRY_COUNT;
  }

  private void addReceipt(StoredRecord stored) {
    rowCount++;
    Record record = stored.parseRecord();
    Receipt receipt = Records.parseReceipt(record);
    if (needsCheck(receipt)) {
      page.addEntries(CommitPages.createEntry(record, receipt));
    }
  }
}
