package org.quorate.client.revival;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Principal;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.wire.CommitListReply;
import org.quorate.protocol.wire.CommitListRequest;
import org.quorate.protocol.wire.Message;

/** Reads all locks of some nodes, and their records and receipts from a timestamp on. */
final class CommitListScan {
  private static final int MAX_PARALLEL_NODE_COUNT = 32;
  private static final long REQUEST_TIMEOUT_MILLIS = 10_000;

  private final PeerContext context;
  private final CommitListRequest firstRequest;
  private final Consumer<CommitListReply.Entry> onEntry;
  private final Consumer<Peer> onSilentNode;
  private final Runnable onEnd;
  private final Queue<Peer> waitingNodes = new ArrayDeque<>();
  private int runningCount;

  CommitListScan(
      PeerContext context,
      CommitListRequest firstRequest,
      Consumer<CommitListReply.Entry> onEntry,
      Consumer<Peer> onSilentNode,
      Runnable onEnd) {
    this.context = context;
    this.firstRequest = firstRequest;
    this.onEntry = onEntry;
    this.onSilentNode = onSilentNode;
    this.onEnd = onEnd;
  }

  /** Returns the first request of a scan of all positions from {@code minTimestamp} on. */
  static CommitListRequest createRequest(long minTimestamp) {
    return CommitListRequest.newBuilder()
        .setEnd(Shards.POSITION_LIMIT)
        .setMinTimestamp(minTimestamp)
        .build();
  }

  /** Returns false for a node's invite, with which a scan reads nothing. */
  static boolean isPermitted(PeerContext context) {
    return context.environment().network().getLocalPrincipal().kind() != Principal.Kind.NODE;
  }

  void start(Collection<Peer> nodes) {
    if (isPermitted(context)) {
      waitingNodes.addAll(nodes);
    }
    startNodes();
  }

  private void startNodes() {
    while (runningCount < MAX_PARALLEL_NODE_COUNT && !waitingNodes.isEmpty()) {
      runningCount++;
      requestPage(waitingNodes.remove(), firstRequest);
    }
    if (runningCount == 0) {
      onEnd.run();
    }
  }

  private void requestPage(Peer node, CommitListRequest request) {
    context
        .requester()
        .call(
            node,
            Message.newBuilder().setCommitListRequest(request),
            REQUEST_TIMEOUT_MILLIS,
            reply -> handlePage(node, request, reply));
  }

  private void handlePage(Peer node, CommitListRequest request, @Nullable Message reply) {
    if (reply == null || reply.getCommitListReply().getCoveredEnd() <= request.getStart()) {
      onSilentNode.accept(node);
      finishNode();
      return;
    }
    CommitListReply page = reply.getCommitListReply();
    page.getEntriesList().forEach(onEntry);
    if (page.getCoveredEnd() < request.getEnd()) {
      requestPage(node, request.toBuilder().setStart(page.getCoveredEnd()).build());
    } else if (page.getNextPeriod() > request.getPeriod()) {
      requestPage(node, firstRequest.toBuilder().setPeriod(page.getNextPeriod()).build());
    } else {
      finishNode();
    }
  }

  private void finishNode() {
    runningCount--;
    startNodes();
  }
}
