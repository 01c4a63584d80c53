package org.quorate.node.shard;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Peer;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.DeltaReply;
import org.quorate.protocol.wire.DeltaRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.RangeReply;
import org.quorate.protocol.wire.RangeRequest;
import org.quorate.protocol.wire.RoleId;

/**
 * The request for one page of any copy. A slow link or a busy source may take long, so the source
 * is probed meanwhile, and the call fails early only if it stops serving the role.
 */
final class PageCall implements Timer {
  private static final long PAGE_TIMEOUT_MILLIS = 120_000;
  private static final long PROBE_INTERVAL_MILLIS = 2_000;
  private static final long PROBE_TIMEOUT_MILLIS = 8_000;

  private final ShardContext context;
  private final Peer source;
  private final RangeRequest.Builder probe;
  private final Consumer<@Nullable Message> callback;
  private Timer pageCall = Timer.NONE;
  private Timer probeTimer = Timer.NONE;

  private PageCall(
      ShardContext context,
      Peer source,
      RoleId role,
      boolean isRecovery,
      Consumer<@Nullable Message> callback) {
    this.context = context;
    this.source = source;
    this.probe = RangeRequest.newBuilder().setRole(role).setIsRecovery(isRecovery);
    this.callback = callback;
  }

  /** Passes the reply to {@code callback}, or null if there is none or the source refuses. */
  static Timer requestRange(
      ShardContext context,
      Peer source,
      RangeRequest.Builder request,
      Consumer<@Nullable RangeReply> callback) {
    return new PageCall(
            context,
            source,
            request.getRole(),
            request.getIsRecovery(),
            reply -> callback.accept(findRangeReply(reply)))
        .start(Message.newBuilder().setRangeRequest(request));
  }

  /** Like {@link #requestRange}, for a page of a delta. */
  static Timer requestDelta(
      ShardContext context,
      Peer source,
      DeltaRequest.Builder request,
      Consumer<@Nullable DeltaReply> callback) {
    return new PageCall(
            context,
            source,
            request.getRole(),
            request.getIsRecovery(),
            reply -> callback.accept(findDeltaReply(reply)))
        .start(Message.newBuilder().setDeltaRequest(request));
  }

  @Override
  public void cancel() {
    pageCall.cancel();
    probeTimer.cancel();
  }

  private Timer start(Message.Builder request) {
    pageCall = context.call(source, request, PAGE_TIMEOUT_MILLIS, this::finishCall);
    scheduleProbe();
    return this;
  }

  private void scheduleProbe() {
    probeTimer = context.peer().schedule(PROBE_INTERVAL_MILLIS, this::sendProbe);
  }

  private void sendProbe() {
    probeTimer =
        context.call(
            source,
            Message.newBuilder().setRangeRequest(probe),
            PROBE_TIMEOUT_MILLIS,
            this::handleProbeReply);
  }

  private void handleProbeReply(@Nullable Message reply) {
    if (findRangeReply(reply) == null) {
      finishCall(null);
    } else {
      scheduleProbe();
    }
  }

  private void finishCall(@Nullable Message reply) {
    cancel();
    callback.accept(reply);
  }

  private static @Nullable RangeReply findRangeReply(@Nullable Message reply) {
    return reply != null && reply.hasRangeReply() && !reply.getRangeReply().getRefused()
        ? reply.getRangeReply()
        : null;
  }

  private static @Nullable DeltaReply findDeltaReply(@Nullable Message reply) {
    return reply != null && reply.hasDeltaReply() && !reply.getDeltaReply().getRefused()
        ? reply.getDeltaReply()
        : null;
  }
}
