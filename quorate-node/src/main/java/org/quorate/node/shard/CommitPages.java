package org.quorate.node.shard;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import org.quorate.node.state.LiveRow;
import org.quorate.node.state.NodeStore;
import org.quorate.node.state.RowStore;
import org.quorate.node.state.StoredRecord;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.CommitListReply;
import org.quorate.protocol.wire.CommitListRequest;
import org.quorate.protocol.wire.Lock;
import org.quorate.protocol.wire.Receipt;
import org.quorate.protocol.wire.Record;

/** Lists this node's locks and recent commits, for the report of a revival. */
final class CommitPages {
  private static final int PAGE_ROW_COUNT = 4_096;
  private static final int PAGE_BYTES = 64 * 1024;

  private final CommitListRequest request;
  private final CommitListReply.Builder reply = CommitListReply.newBuilder();
  private int rowCount;
  private int byteCount;

  private CommitPages(CommitListRequest request) {
    this.request = request;
  }

  /** Returns the page that {@code request} starts at. */
  static CommitListReply readPage(RowStore rows, CommitListRequest request) {
    checkArgument(
        request.getStart() >= 0
            && request.getStart() < request.getEnd()
            && request.getEnd() <= Shards.POSITION_LIMIT,
        "invalid positions [%s, %s)",
        request.getStart(),
        request.getEnd());
    CommitPages page = new CommitPages(request);
    long end = rows.scanPage(request.getStart(), request.getEnd(), page::isFull, page::addRecord);
    for (LiveRow row : rows.getPendingRows(request.getStart(), end)) {
      for (Lock lock : row.getLocks()) {
        page.addEntry(
            lock.getTransactionId(),
            Keys.isReceiptKey(row.getKey()) ? ByteString.EMPTY : row.getKey(),
            0);
      }
    }
    return page.reply.setCoveredEnd(end).build();
  }

  private boolean isFull() {
    return rowCount >= PAGE_ROW_COUNT || byteCount >= PAGE_BYTES;
  }

  private void addRecord(StoredRecord stored) {
    rowCount++;
    Record record = stored.parseRecord();
    boolean isReceipt = Keys.isReceiptKey(record.getKey());
    if (!isReceipt) {
      reply.setHighestTimestamp(Math.max(reply.getHighestTimestamp(), record.getTimestamp()));
    }
    if (record.getTimestamp() < request.getMinTimestamp()) {
      return;
    }
    if (!isReceipt) {
      addEntry(ByteString.EMPTY, record.getKey(), record.getTimestamp());
    } else if (!NodeStore.parseValue(Receipt.parser(), record.getValue()).getAborted()) {
      addEntry(Keys.getTransactionId(record.getKey()), ByteString.EMPTY, record.getTimestamp());
    }
  }

  private void addEntry(ByteString transactionId, ByteString key, long timestamp) {
    CommitListReply.Entry entry =
        CommitListReply.Entry.newBuilder()
            .setTransactionId(transactionId)
            .setKey(key)
            .setTimestamp(timestamp)
            .build();
    reply.addEntries(entry);
    byteCount += entry.getSerializedSize();
  }
}
