package org.quorate.node.restore;

import com.google.common.collect.ImmutableList;
import java.util.List;
import java.util.function.Consumer;
import org.quorate.node.replica.ShardContext;
import org.quorate.protocol.Peer;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.ReviveReply.Result;
import org.quorate.protocol.wire.ReviveRequest;

/**
 * Repeats the {@link LossCheck} of a revival after its merge, on the new owner and on every source.
 * The checks run concurrently, so that none is outdated when the last one ends. They start over if
 * they have taken longer than expected, as after a pause of one of the processes.
 */
final class MergeVerification {
  private static final long REQUEST_TIMEOUT_MILLIS = 10_000;
  private static final long POLL_INTERVAL_MILLIS = 250;

  /** The timeout of a {@link LossCheck}, and 2 s for the polls. */
  private static final long INITIAL_MAX_DURATION_MILLIS = 6_000;

  private final ShardContext context;
  private final ReviveRequest request;
  private final Consumer<Result> onEnd;
  private List<Peer> sources = ImmutableList.of();

  /** Doubles at each repetition, so that a verification also ends on slow links. */
  private long maxDurationMillis = INITIAL_MAX_DURATION_MILLIS;

  private long startMonotonicMillis;
  private long startWallClockMillis;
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
    this.sources = sources;
    startMonotonicMillis = context.getMonotonicMillis();
    startWallClockMillis = getWallClockMillis();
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
    if (--pendingCount > 0) {
      return;
    }
    if (combinedResult == Result.DONE && computeDurationMillis() > maxDurationMillis) {
      maxDurationMillis *= 2;
      start(sources);
    } else {
      onEnd.accept(combinedResult);
    }
  }

  /** The monotonic clock stops while a machine is suspended, and the wall clock can be set back. */
  private long computeDurationMillis() {
    return Math.max(
        context.getMonotonicMillis() - startMonotonicMillis,
        getWallClockMillis() - startWallClockMillis);
  }

  private long getWallClockMillis() {
    return context.peer().environment().scheduler().getWallClockMillis();
  }
}
