package org.quorate.node.restore;

import com.google.protobuf.ByteString;
import java.util.Comparator;
import java.util.List;
import org.quorate.node.replica.Replica;
import org.quorate.node.replica.ShardContext;
import org.quorate.node.state.AppliedCommits;
import org.quorate.node.state.LiveRow;
import org.quorate.node.state.NodeStore;
import org.quorate.node.state.Region;
import org.quorate.node.state.RowStore;
import org.quorate.node.state.StoredRecord;
import org.quorate.protocol.Keys;
import org.quorate.protocol.RecordLock;
import org.quorate.protocol.Records;
import org.quorate.protocol.transaction.paxos.Proposals;
import org.quorate.protocol.wire.CommitListReply;
import org.quorate.protocol.wire.CommitListRequest;
import org.quorate.protocol.wire.Receipt;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.Register;

/**
 * Lists this node's locks, recent commits and IDs without an outcome, for the report of a revival.
 */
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
  static CommitListReply readPage(ShardContext context, CommitListRequest request) {
    if (request.getListsAppliedCommits()) {
      return AppliedCommits.readPage(context.store(), request);
    }
    RowStore rows = context.rows();
    int period = request.getPeriod();
    long maxEnd = period == Region.RECORD_PERIOD ? findEndOfLocks(rows, request) : request.getEnd();
    Region region = new Region(period, period + 1, request.getStart(), maxEnd);
    CommitPages page = new CommitPages(request);
    long end = rows.getTable().scanPage(region, page::isFull, page::addRecord);
    if (period == Region.RECORD_PERIOD) {
      for (LiveRow row : rows.getPendingRows(request.getStart(), end)) {
        page.addLocks(row);
        Replica replica = context.replicas().findLatestReplica(row.getPosition());
        if (Keys.isReceiptKey(row.getKey())
            && replica != null
            && (replica.getConfiguration().hasPendingRevival() || row.hasExpiringDecision())) {
          page.addOpenId(row);
        }
      }
    }
    // An ID commits at any time within the retention period, so every period counts.
    int minPeriod =
        request.getMinTimestamp() >= Records.TIMESTAMP_LIMIT ? Region.PERIOD_LIMIT : period + 1;
    List<Region> later =
        rows.getTable().listPeriods(region.withPeriods(minPeriod, Region.PERIOD_LIMIT));
    return page.reply
        .setCoveredEnd(end)
        .setNextPeriod(later.isEmpty() ? 0 : later.get(0).startPeriod())
        .build();
  }

  /** Returns the position at which the pending rows of {@code request} exceed a page. */
  private static long findEndOfLocks(RowStore rows, CommitListRequest request) {
    List<LiveRow> pending = rows.getPendingRows(request.getStart(), request.getEnd());
    pending.sort(Comparator.comparingLong(LiveRow::getPosition));
    long byteCount = 0;
    for (LiveRow row : pending) {
      byteCount += (long) row.getLocks().size() * (row.getKey().size() + Keys.TRANSACTION_ID_BYTES);
      for (Register register : row.getRegisters()) {
        byteCount +=
            register.getSerializedSize()
                + (1L + listKeys(register).size()) * Keys.TRANSACTION_ID_BYTES;
      }
      if (byteCount > PAGE_BYTES) {
        return row.getPosition() + 1;
      }
    }
    return request.getEnd();
  }

  private void addLocks(LiveRow row) {
    for (RecordLock lock : row.getLocks()) {
      addEntry(
          lock.getTransactionId(),
          Keys.isReceiptKey(row.getKey()) ? ByteString.EMPTY : row.getKey(),
          lock.getCommitTimestamp(),
          lock.getAttemptId());
    }
  }

  /**
   * The revival has ended the locks of such an ID, although the lost owners may have committed it.
   */
  private void addOpenId(LiveRow row) {
    ByteString transactionId = Keys.getTransactionId(row.getKey());
    for (Register register : row.getRegisters()) {
      addEntry(transactionId, ByteString.EMPTY, 0, register.getAttemptId());
      for (ByteString key : listKeys(register)) {
        if (!Keys.isReceiptKey(key)) {
          addEntry(transactionId, key, 0, register.getAttemptId());
        }
      }
    }
  }

  private static List<ByteString> listKeys(Register register) {
    return register.getAccepted().hasStaged()
        ? Proposals.listStagedKeys(register.getAccepted())
        : register.getConditionKeysList();
  }

  private boolean isFull() {
    return rowCount >= PAGE_ROW_COUNT || byteCount >= PAGE_BYTES;
  }

  private void addRecord(StoredRecord stored) {
    rowCount++;
    Record record = stored.parseRecord();
    boolean isReceipt = Keys.isReceiptKey(record.getKey());
    if (record.getTimestamp() < request.getMinTimestamp()) {
      return;
    }
    if (!isReceipt) {
      addEntry(
          ByteString.EMPTY, record.getKey(), record.getTimestamp(), Records.getAttemptId(record));
      return;
    }
    Receipt receipt = NodeStore.parseValue(Receipt.parser(), record.getValue());
    CommitListReply.Entry entry = createEntry(record, receipt);
    if (!receipt.getAborted() || entry.getHasLostWrite()) {
      addEntry(entry);
    }
  }

  /** Returns the entry of {@code record}, whose value is {@code receipt}. */
  static CommitListReply.Entry createEntry(Record record, Receipt receipt) {
    return CommitListReply.Entry.newBuilder()
        .setTransactionId(Keys.getTransactionId(record.getKey()))
        .setTimestamp(record.getTimestamp())
        .setAttemptId(record.getWriter())
        .setFirstWritePosition(receipt.getFirstWritePosition())
        .setHasLostWrite(record.getVersion() == LostCommits.EXPIRED_RECEIPT_VERSION)
        .build();
  }

  private void addEntry(ByteString transactionId, ByteString key, long timestamp, long attemptId) {
    addEntry(
        CommitListReply.Entry.newBuilder()
            .setTransactionId(transactionId)
            .setKey(key)
            .setTimestamp(timestamp)
            .setAttemptId(attemptId)
            .build());
  }

  private void addEntry(CommitListReply.Entry entry) {
    reply.addEntries(entry);
    byteCount += entry.getSerializedSize();
  }
}
