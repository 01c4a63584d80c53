package org.quorate.protocol.transaction.read;

import com.google.common.math.LongMath;
import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import org.quorate.protocol.Peer;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.BarrierRequest;
import org.quorate.protocol.wire.Message;

/** Asks the owners to defer new attempts on keys that a reader has to find unchanged. */
public final class ReadBarrier {
  /** Twice the time for which owners defer a request. */
  public static final long MAX_PERIOD_MILLIS = 8_192;

  /** An attempt starts up to 2 round trips ahead, and the barrier takes half of one to arrive. */
  private static final double LEAD_ROUND_TRIP_COUNT = 2.5;

  private static final int LEASE_ROUND_TRIP_COUNT = 6;
  private static final int PERIOD_ROUND_TRIP_COUNT = 16;

  private final PeerContext context;
  private BarrierRequest request = BarrierRequest.getDefaultInstance();
  private Timer sendTimer = Timer.NONE;
  private boolean isSent;
  private long expiryMillis = Long.MIN_VALUE;
  private long periodMillis;

  ReadBarrier(PeerContext context) {
    this.context = context;
  }

  /** Returns the timestamp above which the latest lease defers attempts. */
  long getTimestamp() {
    return request.getTimestamp();
  }

  /** Repeats the request for the current lease, or starts a new lease if that has expired. */
  void requestLease(Collection<ByteString> keys, boolean isPeriodic) {
    if (context.getMonotonicMillis() >= expiryMillis) {
      createLease(isPeriodic);
    }
    request = request.toBuilder().clearKeys().addAllKeys(keys).build();
    sendTimer.cancel();
    // A lease counts towards a member's quota, so it starts no sooner than it has to.
    long delayMillis =
        request.getTimestamp() / 1_000
            - context.clock().getMillis()
            - getLeadMillis()
            - context.getSlowRoundTripMillis();
    if (delayMillis > 0) {
      sendTimer = context.schedule(delayMillis, this::sendLease);
    } else {
      sendLease();
    }
  }

  /** Makes the owners end the current lease, if there is one, after {@code delayMillis}. */
  void releaseLease(long delayMillis) {
    sendTimer.cancel();
    if (isSent && context.getMonotonicMillis() < expiryMillis) {
      sendRequests(delayMillis);
    }
    expiryMillis = Long.MIN_VALUE;
    periodMillis = 0;
  }

  /**
   * The barrier lies above the timestamps of the attempts in flight, so that those can finish. The
   * readers of a busy key share the first half of a period of the network time: if their barriers
   * overlapped, the writers that one releases would defeat the next.
   */
  private void createLease(boolean isPeriodic) {
    context.countEvent("read_barriers");
    long networkMillis = context.clock().getMillis();
    long startMillis = networkMillis + getLeadMillis();
    long durationMillis = LEASE_ROUND_TRIP_COUNT * context.getSlowRoundTripMillis();
    if (isPeriodic) {
      long roundTripMillis = context.requester().getRoundTrip().getMeanMillis() + 1;
      periodMillis =
          Math.min(
              Math.max(
                  LongMath.ceilingPowerOfTwo(PERIOD_ROUND_TRIP_COUNT * roundTripMillis),
                  2 * periodMillis),
              MAX_PERIOD_MILLIS);
      startMillis += LongMath.mod(-startMillis, periodMillis);
      durationMillis = periodMillis / 2;
    }
    request =
        request.toBuilder()
            .setBarrierId(context.environment().createId())
            .setTimestamp(startMillis * 1_000)
            .build();
    isSent = false;
    expiryMillis = context.getMonotonicMillis() + startMillis - networkMillis + durationMillis;
  }

  private long getLeadMillis() {
    return Math.round(
        LEAD_ROUND_TRIP_COUNT * (context.requester().getRoundTrip().getMeanMillis() + 1));
  }

  private void sendLease() {
    isSent = true;
    sendRequests(Math.max(expiryMillis - context.getMonotonicMillis(), 0));
  }

  private void sendRequests(long leaseMillis) {
    BarrierRequest.Builder header =
        request.toBuilder().clearKeys().setLeaseMillis((int) leaseMillis);
    Map<Peer, BarrierRequest.Builder> requestsByOwner = new LinkedHashMap<>();
    for (ByteString key : request.getKeysList()) {
      for (Peer owner : context.routes().findOwners(key)) {
        requestsByOwner.computeIfAbsent(owner, unused -> header.clone()).addKeys(key);
      }
    }
    requestsByOwner.forEach(
        (owner, addressed) ->
            context.send(owner, Message.newBuilder().setBarrierRequest(addressed)));
  }
}
