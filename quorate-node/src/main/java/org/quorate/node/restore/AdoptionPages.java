package org.quorate.node.restore;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import java.util.List;
import org.quorate.node.replica.Replica;
import org.quorate.node.replica.ShardContext;
import org.quorate.node.state.LiveRow;
import org.quorate.node.state.RecordTable;
import org.quorate.node.state.Region;
import org.quorate.node.state.StoredRecord;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.RecordLock;
import org.quorate.protocol.Records;
import org.quorate.protocol.Shards;
import org.quorate.protocol.WritePrefixes;
import org.quorate.protocol.wire.AdoptionPageReply;
import org.quorate.protocol.wire.AdoptionPageRequest;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Receipt;
import org.quorate.protocol.wire.Record;

/** Lists the timestamps of a shard's writes and commits for an {@link AdoptionCheck}. */
public final class AdoptionPages {
  private static final int PAGE_ROW_COUNT = 4_096;
  private static final int PAGE_BYTES = 48 * 1024;

  private final ShardContext context;
  private final AdoptionPageReply.Builder reply = AdoptionPageReply.newBuilder();
  private int rowCount;
  private int byteCount;

  private AdoptionPages(ShardContext context) {
    this.context = context;
  }

  /** Answers an {@link AdoptionPageRequest}. */
  public static void handleRequest(ShardContext context, Peer sender, Message message) {
    AdoptionPageRequest request = message.getAdoptionPageRequest();
    checkArgument(
        request.getStart() >= 0
            && request.getStart() < Shards.POSITION_LIMIT
            && request.getStart() <= request.getEnd()
            && request.getPeriod() >= 0
            && request.getPeriod() < Region.PERIOD_LIMIT,
        "invalid page: start %s, end %s, period %s",
        request.getStart(),
        request.getEnd(),
        request.getPeriod());
    AdoptionPages page = new AdoptionPages(context);
    Replica replica = context.replicas().findActiveReplica(request.getStart());
    if (replica != null
        && replica.getMissingOutcomes() == null
        && !replica.getConfiguration().hasPendingRevival()) {
      page.readPage(replica, request);
    }
    context
        .peer()
        .sendReply(sender, message, Message.newBuilder().setAdoptionPageReply(page.reply));
  }

  private void readPage(Replica replica, AdoptionPageRequest request) {
    Configuration configuration = replica.getConfiguration();
    reply
        .setShard(replica.getShard())
        .setIsOpen(!configuration.getAwaitsAdoptionCheck())
        .setRevivalMillis(
            configuration.hasAdoptedRevivalMillis()
                ? configuration.getAdoptedRevivalMillis()
                : configuration.getRevivalMillis())
        .setDeleteWatermarkMillis(configuration.getDeleteWatermarkMillis());
    if (request.getListsLatestCommits()) {
      reply.putAllLatestCommitTimestamps(context.rows().getLatestCommits().getTimestamps());
    }
    if (reply.getIsOpen() || request.getStart() == request.getEnd()) {
      return;
    }
    int period = request.getPeriod();
    long maxEnd = Math.min(request.getEnd(), Shards.getEnd(replica.getShard()));
    Region region = new Region(period, period + 1, request.getStart(), maxEnd);
    RecordTable table = context.rows().getTable();
    reply.setCoveredEnd(table.scanPage(region, this::isFull, this::addRecord));
    if (period == Region.RECORD_PERIOD) {
      context.rows().getPendingRows(region.start(), reply.getCoveredEnd()).forEach(this::addLocks);
    }
    List<Region> later = table.listPeriods(region.withPeriods(period + 1, Region.PERIOD_LIMIT));
    reply.setNextPeriod(later.isEmpty() ? 0 : later.get(0).startPeriod());
  }

  private boolean isFull() {
    return rowCount >= PAGE_ROW_COUNT || byteCount >= PAGE_BYTES;
  }

  private void addRecord(StoredRecord stored) {
    rowCount++;
    Record record = stored.parseRecord();
    if (!Keys.isReceiptKey(record.getKey())) {
      addWrite(record.getTimestamp(), context.rows().getPosition(record.getKey()));
      return;
    }
    Receipt receipt = Records.parseReceipt(record);
    if (!receipt.getAborted()) {
      addEntry(record.getTimestamp(), receipt.getWritePrefixes());
    }
  }

  /** A committed update stays a lock until it is folded. */
  private void addLocks(LiveRow row) {
    if (Keys.isReceiptKey(row.getKey())) {
      return;
    }
    for (RecordLock lock : row.getLocks()) {
      if (lock.hasChange() && lock.getCommitTimestamp() == 0) {
        reply.setHasUndecidedWrite(true);
      } else if (lock.hasChange()) {
        addWrite(lock.getCommitTimestamp(), row.getPosition());
      }
    }
  }

  private void addWrite(long timestamp, long position) {
    addEntry(timestamp, WritePrefixes.encodePositions(ImmutableList.of(position)));
  }

  private void addEntry(long timestamp, ByteString prefixes) {
    AdoptionPageReply.Entry entry =
        AdoptionPageReply.Entry.newBuilder().setTimestamp(timestamp).setPrefixes(prefixes).build();
    reply.addEntries(entry);
    byteCount += entry.getSerializedSize();
  }
}
