package org.quorate.node.sync;

import com.google.common.collect.Iterables;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.node.replica.ShardContext;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.ChangeCursor;
import org.quorate.protocol.wire.DeltaReply;
import org.quorate.protocol.wire.DeltaRequest;
import org.quorate.protocol.wire.Handoff;

/** Fetches all pages of one delta, for a handoff, a resumption or a revival. */
final class DeltaPull implements Timer {
  /** While a shard waits, the pages after the first come in parallel from 2^3 of its ranges. */
  private static final int PARALLEL_RANGE_BITS = 3;

  private final ShardContext context;
  private final Peer source;
  private final Consumer<DeltaReply> onPage;
  private final Consumer<@Nullable ChangeCursor> onEnd;
  private @Nullable ChangeCursor firstCursor;
  private final Map<Long, Timer> callsByRange = new TreeMap<>();
  private boolean isCancelled;

  /** Creates a pull that passes the first page's cursor to {@code onEnd}, or null if it fails. */
  DeltaPull(
      ShardContext context,
      Peer source,
      Consumer<DeltaReply> onPage,
      Consumer<@Nullable ChangeCursor> onEnd) {
    this.context = context;
    this.source = source;
    this.onPage = onPage;
    this.onEnd = onEnd;
  }

  /** Fetches the pages from {@code request} on. */
  Timer start(DeltaRequest.Builder request) {
    requestPage(request.setAcceptsOutlines(isShardWaiting(request)));
    return this;
  }

  @Override
  public void cancel() {
    isCancelled = true;
    callsByRange.values().forEach(Timer::cancel);
  }

  private boolean isShardWaiting(DeltaRequest.Builder request) {
    return request.getIsRecovery()
        || (request.hasHandoff() && followsResumption(request.getHandoff()));
  }

  /**
   * Only a majority resumes, so its handoff needs every one of them. Other handoffs can omit a slow
   * source, and an outline may cost their pause a round trip.
   */
  private boolean followsResumption(Handoff handoff) {
    long epoch = handoff.getPredecessor().getRoute().getEpoch();
    return Iterables.any(
            context.replicas().getReplicas(),
            replica -> replica.isInherited() && replica.getStored().getOrigin().equals(handoff))
        || handoff.getSuccessors().getConfigurationsList().stream()
            .flatMap(successor -> successor.getRoute().getResumptionsList().stream())
            .anyMatch(resumption -> resumption.getEpoch() == epoch);
  }

  private void requestPage(DeltaRequest.Builder request) {
    callsByRange.put(
        request.getShard(),
        PageCall.requestDelta(context, source, request, reply -> handleReply(request, reply)));
  }

  /** Fetches the pages from {@code request} on, with one call for each range of its shard. */
  private void startRanges(DeltaRequest.Builder request) {
    long shard = request.getShard();
    int bitCount = Math.min(PARALLEL_RANGE_BITS, Shards.MAX_DEPTH - Shards.getDepth(shard));
    for (long range = shard << bitCount; range < (shard + 1) << bitCount; range++) {
      if (Shards.containsPosition(range, request.getStart())) {
        start(request.clone().setShard(range));
      } else if (Shards.getStart(range) > request.getStart()) {
        start(
            request.clone().setShard(range).setStart(Shards.getStart(range)).clearStartAttemptId());
      }
    }
  }

  private void handleReply(DeltaRequest.Builder request, @Nullable DeltaReply reply) {
    callsByRange.remove(request.getShard());
    if (reply == null) {
      cancel();
      onEnd.accept(null);
      return;
    }
    DeltaReply page = DeltaOutlines.restorePages(context.rows(), reply);
    boolean isFirstPage = firstCursor == null;
    if (page == null && isFirstPage && reply.hasNextStart()) {
      // The other ranges need not wait for the values of this page.
      firstCursor = reply.getCursor();
      startRanges(request);
      return;
    }
    if (page == null) {
      requestPage(request.setAcceptsOutlines(false));
      return;
    }
    if (isFirstPage) {
      firstCursor = reply.getCursor();
    }
    onPage.accept(page);
    if (isCancelled) {
      return;
    }
    if (page.hasNextStart()) {
      DeltaRequest.Builder next = DeltaPages.createNextRequest(request, page);
      if (isFirstPage && isShardWaiting(request)) {
        startRanges(next);
      } else {
        start(next);
      }
    }
    if (!callsByRange.isEmpty()) {
      return;
    }
    if (request.hasHandoff() || request.getIsRecovery()) {
      context.readMarks().mergeMarks(reply.getReadTimestamp());
    }
    onEnd.accept(firstCursor);
  }
}
