package org.quorate.node.sync;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.quorate.node.replica.ShardContext;
import org.quorate.node.state.AttemptRange;
import org.quorate.node.state.LiveRow;
import org.quorate.node.state.RecordCodec;
import org.quorate.node.state.Region;
import org.quorate.node.state.RowStore;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.ChangeCursor;
import org.quorate.protocol.wire.DeltaReply;
import org.quorate.protocol.wire.DeltaRequest;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.Row;

/** Divides the rows that changed since a cursor into the pages of a delta. */
final class DeltaPages {
  private static final int MAX_FOLLOWING_PAGE_COUNT = 15;
  private static final int MAX_BATCH_BYTES = 16 * 1024;

  /** An owner whose disk is slow has to keep answering, or a resumption would omit it. */
  private static final long MAX_BATCH_MILLIS = 20;

  /** With the handoff, a request with this many digests fits the first flight of a transfer. */
  private static final int MAX_DIGEST_COUNT = 1_024;

  /** The rows at one stored position, which move in one page. */
  private record Changes(Set<Region> committed, List<LiveRow> pending) {
    Changes() {
      this(new LinkedHashSet<>(2), new ArrayList<>());
    }
  }

  private DeltaPages() {}

  /** Adds the page that {@code request} starts at to {@code reply}. */
  static void addChangedRows(ShardContext context, DeltaRequest request, DeltaReply.Builder reply) {
    long deadlineMillis = context.getMonotonicMillis() + MAX_BATCH_MILLIS;
    addRows(context.rows(), request, reply);
    omitHeldRows(request, reply);
    if (request.getAcceptsOutlines()) {
      DeltaOutlines.omitValues(reply);
      addFollowingPages(context, request, reply, deadlineMillis);
    }
  }

  /**
   * Lists in {@code request} the rows that this node would send for it from {@code ownCursor}.
   * Co-owners hold nearly the same rows, so the reply has only those of the requests in flight.
   */
  static void listHeldRows(RowStore store, ChangeCursor ownCursor, DeltaRequest.Builder request) {
    if (store.getChangeLog().covers(ownCursor)) {
      DeltaReply.Builder page = DeltaReply.newBuilder();
      addRows(store, request.clone().setCursor(ownCursor).build(), page);
      for (Row row : Iterables.limit(page.getRowsList(), MAX_DIGEST_COUNT)) {
        request.addHeldRowDigests(computeDigest(row));
      }
    }
  }

  /** R5: the merge of a row that equals the recipient's own would change nothing. */
  private static void omitHeldRows(DeltaRequest request, DeltaReply.Builder reply) {
    if (request.getHeldRowDigestsCount() > 0) {
      Set<Long> heldDigests = new HashSet<>(request.getHeldRowDigestsList());
      List<Row> rows = new ArrayList<>(reply.getRowsList());
      rows.removeIf(row -> heldDigests.contains(computeDigest(row)));
      reply.clearRows().addAllRows(rows);
    }
  }

  private static long computeDigest(Row row) {
    return Hashing.farmHashFingerprint64().hashBytes(row.toByteArray()).asLong();
  }

  /** Saves a round trip for each further page whose outlines are short. */
  private static void addFollowingPages(
      ShardContext context, DeltaRequest request, DeltaReply.Builder reply, long deadlineMillis) {
    DeltaReply previous = reply.build();
    while (previous.getOutlinesCount() > 0
        && previous.hasNextStart()
        && reply.getFollowingPagesCount() < MAX_FOLLOWING_PAGE_COUNT
        && reply.build().getSerializedSize() < MAX_BATCH_BYTES
        && context.getMonotonicMillis() < deadlineMillis) {
      DeltaReply.Builder page = DeltaReply.newBuilder();
      addRows(context.rows(), createNextRequest(request.toBuilder(), previous).build(), page);
      DeltaOutlines.omitValues(page);
      previous = page.build();
      if (previous.getRowsCount() == 0 || previous.getSerializedSize() < MAX_BATCH_BYTES) {
        reply.addFollowingPages(previous);
      }
    }
  }

  private static void addRows(RowStore store, DeltaRequest request, DeltaReply.Builder reply) {
    long end = Shards.getEnd(request.getShard());
    NavigableMap<Long, Changes> changesByPosition = new TreeMap<>();
    if (!request.getIsRecovery()) {
      store
          .getChangeLog()
          .visitChanges(
              request.getCursor(),
              request.getStart(),
              end,
              changed ->
                  changesByPosition
                      .computeIfAbsent(changed.start(), unused -> new Changes())
                      .committed()
                      .add(changed));
    }
    if (request.hasHandoff() || request.getIsRecovery()) {

      for (LiveRow row : store.getPendingRows(request.getStart(), end)) {
        long position = RecordCodec.computeStoredPosition(row.getKey(), row.getPosition());
        changesByPosition.computeIfAbsent(position, unused -> new Changes()).pending().add(row);
      }
    }
    int byteCount = 0;
    for (Map.Entry<Long, Changes> entry :
        changesByPosition.tailMap(request.getStart()).entrySet()) {
      if (byteCount > CopyServer.PAGE_BYTES) {
        reply.setNextStart(entry.getKey());
        return;
      }
      Map<ByteString, Row> rowsByKey = new LinkedHashMap<>();
      for (Region changed : entry.getValue().committed()) {
        store
            .getTable()
            .scanRegion(
                changed,
                stored -> {
                  Record record = stored.parseRecord();
                  rowsByKey.put(record.getKey(), Row.newBuilder().setRecord(record).build());
                });
      }
      entry.getValue().pending().forEach(row -> rowsByKey.put(row.getKey(), row.toRow()));
      long firstId =
          entry.getKey() == request.getStart() && request.hasStartAttemptId()
              ? request.getStartAttemptId()
              : Long.MIN_VALUE;
      AttemptRange attempts =
          AttemptRange.fitRows(rowsByKey.values(), firstId, CopyServer.PAGE_BYTES);
      for (Row row : rowsByKey.values()) {
        Row part = attempts.filterRow(row);
        reply.addRows(part);
        byteCount += part.getSerializedSize();
      }
      Long nextId = attempts.nextId();
      if (nextId != null) {
        reply.setNextStart(entry.getKey()).setNextStartAttemptId(nextId);
        return;
      }
    }
  }

  /** Returns the request for the page after {@code reply}, which has a next start. */
  static DeltaRequest.Builder createNextRequest(DeltaRequest.Builder request, DeltaReply reply) {
    request.setStart(reply.getNextStart()).clearStartAttemptId().clearHeldRowDigests();
    return reply.hasNextStartAttemptId()
        ? request.setStartAttemptId(reply.getNextStartAttemptId())
        : request;
  }
}
