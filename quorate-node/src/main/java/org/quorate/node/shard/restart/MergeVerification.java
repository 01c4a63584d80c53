package org.quorate.node.shard.restart;

import java.util.List;
import java.util.function.Consumer;
import org.quorate.node.shard.ShardContext;
import org.quorate.protocol.Peer;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.ReviveReply.Result;
import org.quorate.protocol.wire.ReviveRequest;

/**
 * Repeats the {@link LossCheck} of a revival after its merge, on the new owner and on every source.
 * The checks run concurrently, so that none is outdated when the last one ends.
 */
final class MergeVerification {
  private static final long REQUEST_TIMEOUT_MILLIS = 10_000;
  private static final long POLL_INTERVAL_MILLIS = 250;

  private final ShardContext context;
  private final ReviveRequest request;
  private final Consumer<Result> onEnd;
  private int pendingCount;
  private Result combinedResult = Result.DONE;

  /** Creates a verification that passes DONE to {@code onEnd}, or else one node's refusal. */
  MergeVerification(ShardContext context, ReviveRequest request, Consumer<Result> onEnd) {
    this.context = context;
    this.request = request.toBuilder().setStep(ReviveRequest.Step.VERIFY).build();
    this.onEnd = onEnd;
  }

  /** Starts the checks. {@code sources} excludes this node. */
  void start(List<Peer> sources) {
    pendingCount = sources.size() + 1;
    new LossCheck(context, request, this::recordResult);
    sources.forEach(this::pollSource);
  }

  private void pollSource(Peer source) {
    context.call(
        source,
        Message.newBuilder().setReviveRequest(request),
        REQUEST_TIMEOUT_MILLIS,
        reply -> {
          Result result = reply == null ? Result.FAILED : reply.getReviveReply().getResult();
          if (result == Result.PENDING) {
            context.peer().schedule(POLL_INTERVAL_MILLIS, () -> pollSource(source));
          } else {
            recordResult(result);
          }
        });
  }

  private void recordResult(Result result) {
    if (result != Result.DONE) {
      combinedResult = result;
    }
    if (--pendingCount == 0) {
      onEnd.accept(combinedResult);
    }
  }
}
