package org.quorate.node.record;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.quorate.node.state.LiveRow;
import org.quorate.node.state.Region;
import org.quorate.node.state.RowStore;
import org.quorate.protocol.Keys;
import org.quorate.protocol.RecordLock;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.ChangeReply;
import org.quorate.protocol.wire.ChangeRequest;
import org.quorate.protocol.wire.ChangedKey;
import org.quorate.protocol.wire.Record;

/** Reads this node's page of the change feed. It skips the leaves that have no later record. */
final class ChangeScan {
  /** Bounds the time that one page takes on the event loop. */
  private static final int MAX_SCANNED_BYTES = 512 * 1024;

  private record Entry(long position, ChangedKey key) {}

  private final RowStore rows;
  private final ChangeRequest request;
  private final List<Region> changedRegions = new ArrayList<>();
  private final List<Entry> entries = new ArrayList<>();
  private long end;
  private int entryBytes;

  /** Plans the page of the valid {@code request} in {@code shard}. Valid in the current task. */
  ChangeScan(RowStore rows, ChangeRequest request, long shard) {
    this.rows = rows;
    this.request = request;
    Region region =
        new Region(
            Region.RECORD_PERIOD,
            Region.RECORD_PERIOD + 1,
            request.getStart(),
            Math.min(request.getEnd(), Shards.getEnd(shard)));
    end =
        rows.getTable()
            .visitChangedRegions(
                region, request.getCursorTimestamp(), MAX_SCANNED_BYTES, changedRegions::add);
  }

  /** Returns the number of leaves that the page may read. */
  int getLeafCount() {
    return changedRegions.size();
  }

  /** Runs {@code task} once a worker has read the rows of the page. */
  void preloadRows(Runnable task) {
    rows.getTable().preloadRegions(changedRegions, MAX_SCANNED_BYTES, task);
  }

  /** Returns the page of an owner whose read marks are durably at {@code markTimestamp}. */
  ChangeReply.Builder readPage(long markTimestamp) {
    addRecords();
    long settledTimestamp = markTimestamp;
    for (LiveRow row : rows.getPendingRows(request.getStart(), end)) {
      if (!Keys.isReceiptKey(row.getKey())) {
        // A committed update is in no record until it is folded.
        addEntry(
            row.getPosition(),
            row.getKey(),
            RecordRepairer.findNewestUpdate(row),
            /* isDeleted= */ false);
        for (RecordLock lock : row.getLocks()) {
          if (!lock.isCommitted()) {
            settledTimestamp = Math.min(settledTimestamp, lock.getMinTimestamp() - 1);
          }
        }
      }
    }
    return buildPage().setSettledTimestamp(Math.max(settledTimestamp, 0));
  }

  private void addRecords() {
    for (Region region : changedRegions) {
      if (entryBytes >= request.getMaxBytes()) {
        end = region.start();
        return;
      }
      rows.getTable()
          .scanRegion(
              region,
              stored -> {
                Record record = stored.parseRecord();
                addEntry(
                    stored.getPosition(),
                    record.getKey(),
                    record.getTimestamp(),
                    !record.hasValue());
              });
    }
  }

  private void addEntry(long position, ByteString key, long timestamp, boolean isDeleted) {
    if (timestamp > request.getCursorTimestamp()
        && (Keys.isHashedKey(key) || key.startsWith(request.getPrefix()))) {
      ChangedKey changed =
          ChangedKey.newBuilder()
              .setKey(key)
              .setTimestamp(timestamp)
              .setIsDeleted(isDeleted)
              .build();
      entries.add(new Entry(position, changed));
      entryBytes += changed.getSerializedSize();
    }
  }

  /** The page never ends between two keys of one position. */
  private ChangeReply.Builder buildPage() {
    entries.sort(Comparator.comparingLong(Entry::position));
    ChangeReply.Builder page = ChangeReply.newBuilder();
    int byteCount = 0;
    long lastPosition = -1;
    for (Entry entry : entries) {
      if (byteCount >= request.getMaxBytes() && entry.position() != lastPosition) {
        return page.setEnd(entry.position());
      }
      page.addKeys(entry.key());
      byteCount += entry.key().getSerializedSize();
      lastPosition = entry.position();
    }
    return page.setEnd(end);
  }
}
