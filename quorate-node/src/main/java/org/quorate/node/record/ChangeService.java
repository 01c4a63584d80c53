package org.quorate.node.record;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;
import org.quorate.node.owner.OwnerContext;
import org.quorate.node.owner.RequestGate;
import org.quorate.node.replica.BackgroundBudget;
import org.quorate.node.replica.Replica;
import org.quorate.protocol.ChangeLimits;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.ChangeReply;
import org.quorate.protocol.wire.ChangeRequest;
import org.quorate.protocol.wire.Message;

/**
 * Serves the pages of the change feed.
 *
 * <p>Invariant: a commit that this owner grants is above the settled timestamp of a page, unless
 * the page lists its key or the cursor has passed it. See model/Feed.tla.
 */
final class ChangeService {
  private static final int MAX_WAITING_REQUEST_COUNT = 256;

  /** A page with more leaves is background work. */
  private static final int MAX_IMMEDIATE_LEAF_COUNT = 16;

  /** The consecutive pages of one range have the same end, and concurrent ones another index. */
  private record ScanId(Peer sender, int readIndex, long end) {}

  private final OwnerContext context;
  private final BackgroundBudget budget;

  /** An owner that falls behind its quorum answers only the latest request of a scan (R11). */
  private final Map<ScanId, Runnable> queuedAnswers = new HashMap<>();

  /** The number of requests that wait for the disk. */
  private int waitingRequestCount;

  ChangeService(OwnerContext context, BackgroundBudget budget) {
    this.budget = budget;
    this.context = context;
  }

  void handleRequest(Peer sender, Message message) {
    ChangeRequest request = message.getChangeRequest();
    checkRequest(request);
    Replica replica =
        context.gate().admitRequest(sender, message, request.getStart(), request.getEpoch());
    if (replica == null) {
      return;
    }
    if (waitingRequestCount + queuedAnswers.size() >= MAX_WAITING_REQUEST_COUNT
        || context.store().isBacklogged()) {
      context.peer().countEvent("read_replies_shed");
      return;
    }
    // With the lower of two clocks, no single wrong one puts the marks above the requests in
    // flight.
    long markTimestamp =
        Math.min(
            request.getMarkTimestamp(),
            context.peer().clock().getTimestamp() - ChangeLimits.MARK_AGE_MICROS);
    context.readMarks().raiseFloor(markTimestamp);
    waitingRequestCount++;
    Runnable preload =
        () ->
            scheduleAnswer(
                new ScanId(sender, request.getReadIndex(), request.getEnd()),
                new ChangeScan(context.rows(), request, replica.getShard()),
                () -> answerRequest(sender, message, markTimestamp));
    if (context.readMarks().isDurable(markTimestamp)) {
      preload.run();
    } else {
      context.store().sync(preload);
    }
  }

  private void scheduleAnswer(ScanId id, ChangeScan plan, Runnable answer) {
    if (plan.getLeafCount() <= MAX_IMMEDIATE_LEAF_COUNT) {
      plan.preloadRows(
          () -> {
            waitingRequestCount--;
            answer.run();
          });
      return;
    }
    waitingRequestCount--;
    if (queuedAnswers.put(id, answer) == null) {
      budget.submitTask(
          BackgroundBudget.MOVE,
          plan::preloadRows,
          () -> requireNonNull(queuedAnswers.remove(id)).run());
    }
  }

  private static void checkRequest(ChangeRequest request) {
    checkArgument(
        request.getStart() >= 0
            && request.getStart() < request.getEnd()
            && request.getEnd() <= Shards.POSITION_LIMIT,
        "invalid positions [%s, %s)",
        request.getStart(),
        request.getEnd());
    checkArgument(
        request.getCursorTimestamp() >= 0 && request.getMarkTimestamp() >= 0,
        "invalid cursor timestamp %s or mark timestamp %s",
        request.getCursorTimestamp(),
        request.getMarkTimestamp());
    checkArgument(
        request.getMaxBytes() > 0 && request.getMaxBytes() <= ChangeLimits.MAX_REPLY_BYTES,
        "max_bytes must be from 1 to %s, got %s",
        ChangeLimits.MAX_REPLY_BYTES,
        request.getMaxBytes());
  }

  private void answerRequest(Peer sender, Message message, long markTimestamp) {
    ChangeRequest request = message.getChangeRequest();
    // The replica may have ended while the request waited for the disk.
    Replica replica =
        context.gate().admitRequest(sender, message, request.getStart(), request.getEpoch());
    if (replica == null) {
      return;
    }
    context.peer().countEvent("change_pages");
    ChangeReply.Builder reply =
        RequestGate.lacksState(replica, request.getCursorOrigin())
            ? ChangeReply.newBuilder().setIsReset(true)
            : new ChangeScan(context.rows(), request, replica.getShard()).readPage(markTimestamp);
    context
        .peer()
        .sendReply(
            sender,
            message,
            Message.newBuilder().setChangeReply(reply.setVoter(replica.getVoter())));
  }
}
