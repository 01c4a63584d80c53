package org.quorate.client.revival;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Peer;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.ReviveReply;
import org.quorate.protocol.wire.ReviveReply.Result;
import org.quorate.protocol.wire.ReviveRequest;

/**
 * Repeats one request of a revival while it is PENDING. No answer counts as FAILED, and no progress
 * as STALLED.
 */
final class StepPoll {
  private static final long REQUEST_TIMEOUT_MILLIS = 10_000;
  private static final long POLL_INTERVAL_MILLIS = 250;

  private final PeerContext context;
  private final Peer recipient;
  private final ReviveRequest.Builder request;
  private final Consumer<ReviveReply> callback;
  private long raisedRecordCount;
  private long progressMillis;

  StepPoll(
      PeerContext context,
      Peer recipient,
      ReviveRequest.Builder request,
      Consumer<ReviveReply> callback) {
    this.context = context;
    this.recipient = recipient;
    this.request = request;
    this.callback = callback;
    this.progressMillis = context.getMonotonicMillis();
  }

  void sendRequest() {
    context
        .requester()
        .call(
            recipient,
            Message.newBuilder().setReviveRequest(request),
            REQUEST_TIMEOUT_MILLIS,
            this::handleReply);
  }

  private void handleReply(@Nullable Message message) {
    ReviveReply reply =
        message == null
            ? ReviveReply.newBuilder().setResult(Result.FAILED).build()
            : message.getReviveReply();
    // The loss checks and the pulls of a merge have their own timeouts.
    if (request.getSourcesCount() > 0 || reply.getRaisedRecordCount() > raisedRecordCount) {
      raisedRecordCount = reply.getRaisedRecordCount();
      progressMillis = context.getMonotonicMillis();
    }
    if (reply.getResult() != Result.PENDING) {
      callback.accept(reply);
    } else if (context.getMonotonicMillis() - progressMillis > Revival.STALL_TIMEOUT_MILLIS) {
      callback.accept(reply.toBuilder().setResult(Result.STALLED).build());
    } else {
      context.schedule(POLL_INTERVAL_MILLIS, this::sendRequest);
    }
  }
}
