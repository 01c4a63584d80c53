package org.quorate.node.shard.copy;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.node.shard.ShardContext;
import org.quorate.protocol.Peer;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.ChangeCursor;
import org.quorate.protocol.wire.DeltaReply;
import org.quorate.protocol.wire.DeltaRequest;
import org.quorate.protocol.wire.Handoff;

/** Fetches all pages of one delta, for a handoff, a resumption or a revival. */
final class DeltaPull implements Timer {
  private final ShardContext context;
  private final Peer source;
  private final Consumer<DeltaReply> onPage;
  private final Consumer<@Nullable ChangeCursor> onEnd;
  private @Nullable ChangeCursor firstCursor;
  private Timer call = Timer.NONE;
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
    requestPage(
        request.setAcceptsOutlines(
            request.getIsRecovery() || followsResumption(request.getHandoff())));
    return this;
  }

  @Override
  public void cancel() {
    isCancelled = true;
    call.cancel();
  }

  /**
   * Only a majority resumes, so its handoff needs every one of them. Other handoffs can omit a slow
   * source, and an outline may cost their pause a round trip.
   */
  private static boolean followsResumption(Handoff handoff) {
    long epoch = handoff.getPredecessor().getRoute().getEpoch();
    return handoff.getSuccessors().getConfigurationsList().stream()
        .flatMap(successor -> successor.getRoute().getResumptionsList().stream())
        .anyMatch(resumption -> resumption.getEpoch() == epoch);
  }

  private void requestPage(DeltaRequest.Builder request) {
    call = PageCall.requestDelta(context, source, request, reply -> handleReply(request, reply));
  }

  private void handleReply(DeltaRequest.Builder request, @Nullable DeltaReply reply) {
    if (reply == null) {
      onEnd.accept(null);
      return;
    }
    DeltaReply page = DeltaOutlines.restoreRows(context.rows(), reply);
    if (page == null) {
      requestPage(request.setAcceptsOutlines(false));
      return;
    }
    if (firstCursor == null) {
      firstCursor = reply.getCursor();
    }
    onPage.accept(page);
    if (isCancelled) {
      return;
    }
    if (reply.hasNextStart()) {
      start(DeltaPages.createNextRequest(request, reply));
      return;
    }
    if (request.hasHandoff() || request.getIsRecovery()) {
      context.readMarks().raiseFloor(reply.getReadTimestamp());
    }
    onEnd.accept(firstCursor);
  }
}
