package org.quorate.node.shard.copy;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.quorate.node.state.LiveRow;
import org.quorate.node.state.RecordCodec;
import org.quorate.node.state.Region;
import org.quorate.node.state.RowStore;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.DeltaReply;
import org.quorate.protocol.wire.DeltaRequest;
import org.quorate.protocol.wire.Lock;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.Register;
import org.quorate.protocol.wire.Row;

/** Divides the rows that changed since a cursor into the pages of a delta. */
final class DeltaPages {
  /** The rows at one stored position, which move in one page. */
  private record Changes(Set<Region> committed, List<LiveRow> pending) {
    Changes() {
      this(new LinkedHashSet<>(2), new ArrayList<>());
    }
  }

  private DeltaPages() {}

  /** Adds the page that {@code request} starts at to {@code reply}. */
  static void addChangedRows(RowStore store, DeltaRequest request, DeltaReply.Builder reply) {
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
      Long nextId = findNextPageAttemptId(rowsByKey.values(), firstId);
      LongPredicate isInPage = id -> id >= firstId && (nextId == null || id < nextId);
      for (Row row : rowsByKey.values()) {
        // Every page repeats the record, so a lock that ends between pages arrives as its result.
        Row part =
            row.toBuilder()
                .clearLocks()
                .addAllLocks(
                    Iterables.filter(
                        row.getLocksList(), lock -> isInPage.test(lock.getAttemptId())))
                .clearRegisters()
                .addAllRegisters(
                    Iterables.filter(
                        row.getRegistersList(), register -> isInPage.test(register.getAttemptId())))
                .build();
        reply.addRows(part);
        byteCount += part.getSerializedSize();
      }
      if (nextId != null) {
        reply.setNextStart(entry.getKey()).setNextStartAttemptId(nextId);
        return;
      }
    }
  }

  /**
   * Returns the attempt ID at which the locks and registers from {@code firstId} on exceed a page,
   * or null. A merged row holds the locks of several owners, which together can exceed the largest
   * message.
   */
  private static @Nullable Long findNextPageAttemptId(Collection<Row> rows, long firstId) {
    NavigableMap<Long, Integer> bytesByAttemptId = new TreeMap<>();
    for (Row row : rows) {
      for (Lock lock : row.getLocksList()) {
        bytesByAttemptId.merge(lock.getAttemptId(), lock.getSerializedSize(), Integer::sum);
      }
      for (Register register : row.getRegistersList()) {
        bytesByAttemptId.merge(register.getAttemptId(), register.getSerializedSize(), Integer::sum);
      }
    }
    int byteCount = 0;
    for (Map.Entry<Long, Integer> entry : bytesByAttemptId.tailMap(firstId).entrySet()) {
      if (byteCount > CopyServer.PAGE_BYTES) {
        return entry.getKey();
      }
      byteCount += entry.getValue();
    }
    return null;
  }

  /** Returns the request for the page after {@code reply}, which has a next start. */
  static DeltaRequest.Builder createNextRequest(DeltaRequest.Builder request, DeltaReply reply) {
    request.setStart(reply.getNextStart()).clearStartAttemptId();
    return reply.hasNextStartAttemptId()
        ? request.setStartAttemptId(reply.getNextStartAttemptId())
        : request;
  }
}
