package org.quorate.node.record;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableSet;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quorate.node.owner.OwnerContext;
import org.quorate.node.replica.Replica;
import org.quorate.node.state.LiveRow;
import org.quorate.node.state.PinnedRows;
import org.quorate.protocol.BoundedMap;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Records;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.Branches;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.PinReply;
import org.quorate.protocol.wire.PinRequest;
import org.quorate.protocol.wire.ScanReply;
import org.quorate.protocol.wire.ScanRequest;

/**
 * Pins ranges and serves their pages.
 *
 * <p>A pin is a read of a whole range at one timestamp, in the epoch of the pin. The read marks
 * rise only at the export's MARK step or at the end of that epoch. Later epochs inherit the marks,
 * so they commit nothing at or below it, and a former owner's pages stay valid.
 */
final class ExportService {
  private static final long MAX_LEASE_MILLIS = 300_000;
  private static final int MAX_VALIDATION_COUNT = 64;
  private static final int MAX_TRACKED_SCAN_COUNT = 256;

  private final OwnerContext context;
  private final PinnedRows pins;
  private final WriteBarriers barriers;
  private final LockHolders holders;
  private final Map<Long, ReadLockDrain> drainsByPin = new BoundedMap<>(MAX_VALIDATION_COUNT);

  /**
   * The latest timestamp at each export's first VALIDATE step. Commits resume then, so it also
   * answers retransmissions and other ranges. A new replica brings rows that it does not cover.
   */
  private final Map<Long, Long> validatedTimestamps = new BoundedMap<>(MAX_VALIDATION_COUNT);

  /** The request IDs of the running scans, whose retransmissions would repeat the work. */
  private final Set<Long> runningScanIds =
      Collections.newSetFromMap(new BoundedMap<>(MAX_TRACKED_SCAN_COUNT));

  ExportService(OwnerContext context, WriteBarriers barriers, LockHolders holders) {
    this.holders = holders;
    this.context = context;
    this.barriers = barriers;
    context.replicas().addListener(replica -> validatedTimestamps.clear());
    this.pins = context.rows().getPinnedRows();
    context.replicas().addListener(this::raiseMarksOfShard);
  }

  void handlePinRequest(Peer sender, Message message) {
    PinRequest request = message.getPinRequest();
    long range = request.getRange();
    long timestamp = request.getTimestamp();
    checkArgument(Shards.isValid(range), "invalid range %s", range);
    checkArgument(
        timestamp > 0 && timestamp < Records.TIMESTAMP_LIMIT, "invalid timestamp %s", timestamp);
    long leaseMillis = Math.min(request.getLeaseMillis(), MAX_LEASE_MILLIS);
    PinnedRows.Pin pin = pins.findPin(request.getPinId());
    if (request.getStep() == PinRequest.Step.DEFER && leaseMillis <= 0) {
      barriers.removeBarrier(request.getBarrierId());
    } else if (request.getStep() == PinRequest.Step.RENEW) {
      if (leaseMillis <= 0) {
        pins.removePin(request.getPinId());
      } else if (pin != null) {
        pins.putPin(request.getPinId(), pin, leaseMillis);
      }
    } else if (request.getStep() == PinRequest.Step.PIN && pin != null) {
      pins.putPin(request.getPinId(), pin, leaseMillis);
      sendPinReply(sender, message, 0);
    } else {
      runStep(sender, message, leaseMillis);
    }
  }

  void handleScanRequest(Peer sender, Message message) {
    ScanRequest request = message.getScanRequest();
    PinnedRows.Pin pin = pins.findPin(request.getPinId());
    checkArgument(
        pin == null
            || (Shards.getStart(pin.range()) <= request.getStart()
                && request.getStart() < request.getEnd()
                && request.getEnd() <= Shards.getEnd(pin.range())),
        "positions [%s, %s) are outside the pinned range",
        request.getStart(),
        request.getEnd());
    if (runningScanIds.add(message.getRequestId())) {
      new PageScan(context, request, reply -> finishScan(sender, message, reply)).start();
    }
  }

  private void finishScan(Peer sender, Message message, @Nullable ScanReply reply) {
    runningScanIds.remove(message.getRequestId());
    if (reply != null) {
      context.peer().sendReply(sender, message, Message.newBuilder().setScanReply(reply));
    }
  }

  private void runStep(Peer sender, Message message, long leaseMillis) {
    PinRequest request = message.getPinRequest();
    long start = Shards.getStart(request.getRange());
    Replica replica = context.gate().admitRequest(sender, message, start, request.getEpoch());
    if (replica == null
        || replica.getId().getEpoch() != request.getEpoch()
        || !Shards.containsShard(replica.getShard(), request.getRange())) {
      return;
    }
    long timestamp = request.getTimestamp();
    long barrierId = request.getBarrierId();
    long latest;
    if (request.getStep() == PinRequest.Step.VALIDATE) {
      latest = validatedTimestamps.computeIfAbsent(barrierId, unused -> findLatestTimestamp());
      barriers.removeBarrier(barrierId);
    } else {
      latest = findLatestTimestamp();
    }
    if (latest > timestamp) {
      sendPinReply(sender, message, latest);
      return;
    }
    switch (request.getStep()) {
      case PIN -> {
        if (pins.isFull()) {
          return;
        }
        long imageId = context.peer().environment().createId() >>> 2;
        pins.putPin(
            request.getPinId(),
            new PinnedRows.Pin(imageId, request.getRange(), timestamp),
            leaseMillis);
        context.readMarks().reserveMark(timestamp);
      }
      case DEFER -> {
        if (!validatedTimestamps.containsKey(barrierId)) {
          barriers.putBarrier(barrierId, ImmutableSet.of(), timestamp, leaseMillis);
        }
      }
      case MARK -> {
        context.readMarks().raiseFloor(timestamp);
        // If the mark is not durable yet, a retransmission gets the reply.
        if (context.readMarks().isDurable(timestamp)) {
          drainsByPin
              .computeIfAbsent(
                  request.getPinId(), unused -> new ReadLockDrain(context, holders, request))
              .awaitLocks(() -> sendPinReply(sender, message, 0));
        }
        return;
      }
      default -> {}
    }
    sendPinReply(sender, message, 0);
  }

  /** Returns the highest timestamp at which a commit of any record here may be acknowledged. */
  private long findLatestTimestamp() {
    long latest = pins.getHighestRecordTimestamp();
    for (LiveRow row : context.rows().getPendingRows(0, Shards.POSITION_LIMIT)) {
      if (!Keys.isReceiptKey(row.getKey())) {
        latest = Math.max(latest, row.findLatestTimestamp(/* ignoredAttemptId= */ 0));
      }
    }
    return latest;
  }

  private void sendPinReply(Peer sender, Message message, long latestTimestamp) {
    PinReply.Builder reply = PinReply.newBuilder().setLatestTimestamp(latestTimestamp);
    PinRequest request = message.getPinRequest();
    Replica replica = context.replicas().findLatestReplica(Shards.getStart(request.getRange()));
    if (replica != null) {
      reply.setRestoreId(Branches.getRestoreId(replica.getRoute().wire()));
    }
    context.peer().sendReply(sender, message, Message.newBuilder().setPinReply(reply));
  }

  /** Other owners of the next epoch get the reserved mark through the handoff; this one here. */
  private void raiseMarksOfShard(Replica replica) {
    for (PinnedRows.Pin pin : pins.getPins()) {
      if (Shards.overlaps(pin.range(), replica.getShard())) {
        context.readMarks().raiseFloor(pin.timestamp());
      }
    }
  }
}
