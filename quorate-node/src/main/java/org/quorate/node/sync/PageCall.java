package org.quorate.node.sync;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.node.replica.ShardContext;
import org.quorate.protocol.Peer;
import org.quorate.protocol.rpc.ProbedCall;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.DeltaReply;
import org.quorate.protocol.wire.DeltaRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.RangeReply;
import org.quorate.protocol.wire.RangeRequest;
import org.quorate.protocol.wire.RoleId;

/** The requests for pages of copies. Each fails once its source stops serving the replica. */
final class PageCall {
  private static final long PROBE_TIMEOUT_MILLIS = 8_000;

  private PageCall() {}

  /** Passes the reply to {@code callback}, or null if there is none or the source refuses. */
  static Timer requestRange(
      ShardContext context,
      Peer source,
      RangeRequest.Builder request,
      Consumer<@Nullable RangeReply> callback) {
    ProbedCall.Probe probe = createProbe(request.getRole(), request.getIsRecovery());
    return new ProbedCall(
            context.peer(), source, probe, reply -> callback.accept(findRangeReply(reply)))
        .start(Message.newBuilder().setRangeRequest(request));
  }

  /** Like {@link #requestRange}, for a page of a delta. */
  static Timer requestDelta(
      ShardContext context,
      Peer source,
      DeltaRequest.Builder request,
      Consumer<@Nullable DeltaReply> callback) {
    ProbedCall.Probe probe = createProbe(request.getRole(), request.getIsRecovery());
    return new ProbedCall(
            context.peer(), source, probe, reply -> callback.accept(findDeltaReply(reply)))
        .start(Message.newBuilder().setDeltaRequest(request));
  }

  private static ProbedCall.Probe createProbe(RoleId replica, boolean isRecovery) {
    return new ProbedCall.Probe(
        Message.newBuilder()
            .setRangeRequest(RangeRequest.newBuilder().setRole(replica).setIsRecovery(isRecovery)),
        PROBE_TIMEOUT_MILLIS,
        reply -> findRangeReply(reply) != null);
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
