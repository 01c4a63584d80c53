package org.quorate.node.record;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.node.owner.OwnerContext;
import org.quorate.node.state.AttemptRange;
import org.quorate.node.state.PinnedRows;
import org.quorate.protocol.Keys;
import org.quorate.protocol.wire.Row;
import org.quorate.protocol.wire.ScanReply;
import org.quorate.protocol.wire.ScanRequest;

/**
 * Reads the page of one {@link ScanRequest}. With a prefix it joins the selected rows of several
 * pages of the store, each in a task of its own.
 */
final class PageScan {
  private static final int MAX_PART_LOCK_BYTES = 192 * 1024;
  private static final int MAX_JOINED_PAGE_COUNT = 32;

  /** No further page is read once the selected rows have this size. */
  private static final int MAX_JOINED_BYTES = 64 * 1024;

  /** Well below the delay after which the client asks another owner. */
  private static final long MAX_JOIN_MILLIS = 250;

  private final OwnerContext context;
  private final PinnedRows pins;
  private final ScanRequest request;
  private final Consumer<@Nullable ScanReply> callback;
  private final long startMillis;
  private final List<Row> rows = new ArrayList<>();
  private long byteCount;
  private int pageCount;

  /** {@code callback} gets null while the pin's read mark is not durable. */
  PageScan(OwnerContext context, ScanRequest request, Consumer<@Nullable ScanReply> callback) {
    this.context = context;
    this.pins = context.rows().getPinnedRows();
    this.request = request;
    this.callback = callback;
    startMillis = context.peer().getMonotonicMillis();
  }

  void start() {
    if (pins.findPin(request.getPinId()) == null) {
      reportLostPin();
    } else {
      preloadPage(request.getStart());
    }
  }

  private void preloadPage(long start) {
    pins.preloadPage(start, request.getEnd(), () -> readPage(start));
  }

  private void readPage(long start) {
    PinnedRows.Pin pin = pins.findPin(request.getPinId());
    if (pin == null) {
      reportLostPin();
      return;
    }
    if (!context.readMarks().isDurable(pin.timestamp())) {
      callback.accept(null);
      return;
    }
    context.readMarks().raiseFloor(pin.timestamp());
    context.peer().countEvent("export_pages");
    PinnedRows.Page page = pins.readPage(pin, start, request.getEnd());
    for (Row row : page.rows()) {
      ByteString key = row.getRecord().getKey();
      if (Keys.isHashedKey(key) || key.startsWith(request.getKeyPrefix())) {
        rows.add(row);
        byteCount += row.getSerializedSize();
      }
    }
    if (!request.getKeyPrefix().isEmpty()
        && page.end() < request.getEnd()
        && ++pageCount < MAX_JOINED_PAGE_COUNT
        && byteCount < MAX_JOINED_BYTES
        && context.peer().getMonotonicMillis() - startMillis < MAX_JOIN_MILLIS) {
      context.peer().schedule(0, () -> preloadPage(page.end()));
    } else {
      callback.accept(createReply(page.end()));
    }
  }

  private void reportLostPin() {
    callback.accept(ScanReply.newBuilder().setPinLost(true).build());
  }

  private ScanReply createReply(long end) {
    long firstId = request.hasStartAttemptId() ? request.getStartAttemptId() : Long.MIN_VALUE;
    AttemptRange attempts = AttemptRange.fitRows(rows, firstId, MAX_PART_LOCK_BYTES);
    ScanReply.Builder reply =
        ScanReply.newBuilder()
            .setEnd(end)
            .addAllRows(Iterables.transform(rows, attempts::filterRow));
    Long nextId = attempts.nextId();
    if (nextId != null) {
      reply.setNextAttemptId(nextId);
    }
    byte[] digest = Hashing.murmur3_128().hashBytes(reply.build().toByteArray()).asBytes();
    reply.setDigest(ByteString.copyFrom(digest));
    if (reply.getDigest().equals(request.getKnownDigest())) {
      reply.clearRows();
    }
    return reply.build();
  }
}
