package org.quorate.node.shard.copy;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.node.shard.ShardContext;
import org.quorate.protocol.Peer;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.ChangeCursor;
import org.quorate.protocol.wire.DeltaReply;
import org.quorate.protocol.wire.DeltaRequest;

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
    call = PageCall.requestDelta(context, source, request, reply -> handleReply(request, reply));
    return this;
  }

  @Override
  public void cancel() {
    isCancelled = true;
    call.cancel();
  }

  private void handleReply(DeltaRequest.Builder request, @Nullable DeltaReply reply) {
    if (reply == null) {
      onEnd.accept(null);
      return;
    }
    if (firstCursor == null) {
      firstCursor = reply.getCursor();
    }
    onPage.accept(reply);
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
