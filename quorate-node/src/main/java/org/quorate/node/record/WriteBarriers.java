package org.quorate.node.record;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.quorate.api.Limits;
import org.quorate.node.state.RowStore;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Records;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.runtime.CoalescedTask;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.BarrierRequest;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Votes;

/**
 * Briefly defers the writes above a timestamp for a reader that has to find its keys unchanged.
 * Barriers affect progress only: the reader validates its result against the rows.
 *
 * <p>A request waits only for the barriers that existed when it arrived, so readers cannot starve
 * it.
 */
final class WriteBarriers {
  private static final int MAX_BARRIER_COUNT = 256;
  private static final long MAX_LEASE_MILLIS = 20_000;

  /** Half of the time after which a coordinator counts silent owners as unavailable. */
  private static final long MAX_DEFERRAL_MILLIS = 4_000;

  /** Beyond this, requests pass the barriers. */
  private static final int MAX_DEFERRED_BYTES = 4 << 20;

  private static final int DEFERRED_OVERHEAD_BYTES = 300;

  /** An export's barrier has no {@code keys}, and covers all. */
  private record Barrier(Set<ByteString> keys, long timestamp, Timer expiry) {
    /** A snapshot's barrier lets read locks pass, because its validation ignores them. */
    boolean defersRequest(LockRequest request) {
      return Records.getOfferedTimestamp(request) > timestamp
          && Iterables.any(
              request.getEntriesList(),
              entry ->
                  keys.isEmpty()
                      ? !Keys.isReceiptKey(entry.getKey())
                      : entry.hasChange() && keys.contains(entry.getKey()));
    }
  }

  private record DeferredRequest(
      Set<Long> barrierIds, long timestamp, int byteCount, Runnable task, Timer timeout) {}

  private final PeerContext context;
  private final Map<Long, Barrier> barriersById = new LinkedHashMap<>();
  private final List<DeferredRequest> requests = new ArrayList<>();
  private final MemberBarriers memberBarriers;
  private final CoalescedTask resumption;
  private int deferredBytes;

  WriteBarriers(PeerContext context, RowStore rows) {
    this.context = context;
    this.memberBarriers = new MemberBarriers(context, rows);
    this.resumption = new CoalescedTask(context.environment().scheduler(), 0, this::resumeRequests);
  }

  void handleRequest(Peer sender, BarrierRequest request) {
    checkArgument(request.getKeysCount() > 0, "barrier has no key");
    Limits.checkRecordCount(request.getKeysCount());
    request.getKeysList().forEach(key -> Limits.checkKey(key.toStringUtf8()));
    BarrierRequest granted = memberBarriers.limitBarrier(sender.principal(), request);
    putBarrier(
        granted.getBarrierId(),
        ImmutableSet.copyOf(granted.getKeysList()),
        granted.getTimestamp(),
        granted.getLeaseMillis());
  }

  /** Adds or renews a barrier on {@code keys}, or on all keys if there are none. */
  void putBarrier(long barrierId, Set<ByteString> keys, long timestamp, long leaseMillis) {
    if (leaseMillis <= 0) {
      removeBarrier(barrierId);
    } else if (barriersById.size() < MAX_BARRIER_COUNT || barriersById.containsKey(barrierId)) {
      Timer expiry =
          context.schedule(Math.min(leaseMillis, MAX_LEASE_MILLIS), () -> removeBarrier(barrierId));
      Barrier previous = barriersById.put(barrierId, new Barrier(keys, timestamp, expiry));
      if (previous != null) {
        previous.expiry().cancel();
        releaseRequests(barrierId, timestamp);
      }
    } else {
      context.countEvent("barriers_rejected");
    }
  }

  void removeBarrier(long barrierId) {
    Barrier barrier = barriersById.remove(barrierId);
    if (barrier != null) {
      barrier.expiry().cancel();
      releaseRequests(barrierId, Long.MAX_VALUE);
    }
  }

  /** Ends the snapshot's barrier {@code barrierId} of {@code sender}. */
  void endBarrier(Peer sender, long barrierId) {
    memberBarriers.limitBarrier(
        sender.principal(), BarrierRequest.newBuilder().setBarrierId(barrierId).build());
    removeBarrier(barrierId);
  }

  /** Runs {@code task}, which handles {@code message}, now or when its barriers have ended. */
  void runAfterBarriers(Peer sender, Message message, Runnable task) {
    LockRequest request = message.getLockRequest();
    if (barriersById.isEmpty() || deferredBytes > MAX_DEFERRED_BYTES) {
      task.run();
      return;
    }
    Set<Long> barrierIds = new HashSet<>();
    barriersById.forEach(
        (barrierId, barrier) -> {
          if (barrier.defersRequest(request)) {
            barrierIds.add(barrierId);
          }
        });
    if (barrierIds.isEmpty()) {
      task.run();
      return;
    }
    context.countEvent("requests_deferred_by_barriers");
    // Otherwise the coordinator would abandon its attempt as if this owner had failed.
    Votes.Builder notice = Votes.newBuilder().setAttemptId(request.getAttemptId());
    context.sendReply(sender, message, Message.newBuilder().setVotes(notice.setDeferred(true)));
    Timer timeout =
        context.schedule(
            MAX_DEFERRAL_MILLIS,
            () -> {
              barrierIds.clear();
              resumption.scheduleIf(true);
            });
    int byteCount = DEFERRED_OVERHEAD_BYTES + request.getSerializedSize();
    deferredBytes += byteCount;
    requests.add(
        new DeferredRequest(
            barrierIds, Records.getOfferedTimestamp(request), byteCount, task, timeout));
  }

  /** Stops deferring the requests up to {@code timestamp} for the barrier {@code barrierId}. */
  private void releaseRequests(long barrierId, long timestamp) {
    for (DeferredRequest request : requests) {
      if (request.timestamp() <= timestamp) {
        request.barrierIds().remove(barrierId);
      }
    }
    resumption.scheduleIf(!requests.isEmpty());
  }

  /** In timestamp order, no update needs a confirmation because of another one. */
  private void resumeRequests() {
    List<DeferredRequest> ready = new ArrayList<>();
    requests.removeIf(request -> request.barrierIds().isEmpty() && ready.add(request));
    ready.sort(Comparator.comparingLong(DeferredRequest::timestamp));
    for (DeferredRequest request : ready) {
      request.timeout().cancel();
      deferredBytes -= request.byteCount();
      request.task().run();
    }
  }
}
