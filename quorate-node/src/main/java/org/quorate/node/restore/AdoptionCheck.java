package org.quorate.node.restore;

import com.google.common.collect.Iterables;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.quorate.node.replica.Replica;
import org.quorate.node.replica.ShardContext;
import org.quorate.node.state.Region;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.wire.AdoptionPageReply;
import org.quorate.protocol.wire.AdoptionPageRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.StatusReply;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens the shards of an adopted network once their copies agree on every commit. The first running
 * owner of position 0 compares them, and every other node waits until that shard is open.
 *
 * <p>Invariant: a closed shard takes no new commit. One open shard proves that a comparison has
 * succeeded, or that an operator has accepted a loss.
 */
public final class AdoptionCheck {
  private static final Logger LOGGER = LoggerFactory.getLogger(AdoptionCheck.class);

  /** The ranges of positions that are read in parallel. */
  private static final int RANGE_COUNT = 32;

  private static final long REQUEST_TIMEOUT_MILLIS = 3_000;
  private static final long RETRY_MILLIS = 500;

  /** A comparison that has failed repeats, because an outcome may have been on its way. */
  private static final long MAX_REPEAT_DELAY_MILLIS = 600_000;

  private final ShardContext context;
  private boolean isRunning;
  private boolean mayOpen;
  private long nextStartMillis = Long.MIN_VALUE;
  private long repeatDelayMillis = RETRY_MILLIS;
  private long incompleteTimestamp;

  /** Creates an idle check. */
  public AdoptionCheck(ShardContext context) {
    this.context = context;
  }

  /** Requests the opening of each closed replica, or starts to find out whether it may. */
  public void handleTick() {
    Iterable<Replica> closed = listClosedReplicas();
    if (mayOpen) {
      closed.forEach(replica -> replica.getHandoff().requestOpening());
    } else if (!isRunning
        && context.getMonotonicMillis() >= nextStartMillis
        && !Iterables.isEmpty(closed)) {
      isRunning = true;
      if (Iterables.any(closed, AdoptionCheck::isFirstOwnerOfFirstShard)) {
        new Comparison().readWrites();
      } else {
        requestPage(AdoptionPageRequest.getDefaultInstance(), page -> endRun(RETRY_MILLIS));
      }
    }
  }

  /** Adds a warning to {@code status} if this node has a closed replica. */
  public void addWarning(StatusReply.Builder status) {
    if (!mayOpen && !Iterables.isEmpty(listClosedReplicas())) {
      status.addWarnings(describeClosure());
    }
  }

  private String describeClosure() {
    return incompleteTimestamp == 0
        ? "After the adoption, the shards stay closed until each has a quorum and their copies agree"
            + " on every commit. \"quorate recover --invite FILE --open\" skips that check."
        : "The adopted stores are from different times: a commit from "
            + TimeUnit.MICROSECONDS.toSeconds(
                context.peer().clock().getTimestamp() - incompleteTimestamp)
            + " s ago lacks a write or its outcome, so every shard stays closed. Adopt the copies of"
            + " stopped nodes, or restore an export. To serve the half applied transactions, run"
            + " \"quorate recover --invite FILE --open\".";
  }

  private Iterable<Replica> listClosedReplicas() {
    return Iterables.filter(
        context.replicas().getReplicas(),
        replica ->
            replica.isActive()
                && replica.getConfiguration().getAwaitsAdoptionCheck()
                && !replica.getConfiguration().hasPendingRevival());
  }

  private static boolean isFirstOwnerOfFirstShard(Replica replica) {
    return Shards.getStart(replica.getShard()) == 0
        && !Iterables.any(
            replica.getViews().subList(0, replica.getOwnerIndex()),
            view -> view.isActivated() && !view.isFailed());
  }

  private void endRun(long delayMillis) {
    isRunning = false;
    nextStartMillis = context.getMonotonicMillis() + delayMillis;
  }

  /** Passes a page of a closed shard. It never does so once an open shard has answered. */
  private void requestPage(AdoptionPageRequest request, Consumer<AdoptionPageReply> callback) {
    if (mayOpen) {
      return;
    }
    ShardRoute route = context.peer().routes().findRoute(request.getStart());
    Runnable retry =
        () -> scheduleRetry(request.getStart(), route, () -> requestPage(request, callback));
    if (route == null) {
      retry.run();
      return;
    }
    context.call(
        route.owners().get(context.peer().environment().random().nextInt(route.owners().size())),
        Message.newBuilder().setAdoptionPageRequest(request),
        REQUEST_TIMEOUT_MILLIS,
        reply -> {
          if (reply == null || !isValidPage(request, reply.getAdoptionPageReply())) {
            retry.run();
          } else if (reply.getAdoptionPageReply().getIsOpen()) {
            mayOpen = true;
          } else {
            callback.accept(reply.getAdoptionPageReply());
          }
        });
  }

  /**
   * Passes the page of each owner of {@code position} that answers, and then their shard, once a
   * quorum has answered. It never ends once an open shard has answered.
   */
  private void requestLatestCommits(
      long position, Consumer<AdoptionPageReply> callback, LongConsumer onEnd) {
    if (mayOpen) {
      return;
    }
    ShardRoute route = context.peer().routes().findRoute(position);
    Runnable retry =
        () -> scheduleRetry(position, route, () -> requestLatestCommits(position, callback, onEnd));
    if (route == null) {
      retry.run();
      return;
    }
    AdoptionPageRequest request =
        AdoptionPageRequest.newBuilder()
            .setStart(position)
            .setEnd(position)
            .setListsLatestCommits(true)
            .build();
    List<Boolean> results = new ArrayList<>();
    for (Peer owner : route.owners()) {
      context.call(
          owner,
          Message.newBuilder().setAdoptionPageRequest(request),
          REQUEST_TIMEOUT_MILLIS,
          reply -> {
            boolean isValid =
                reply != null && reply.getAdoptionPageReply().getShard() == route.getShard();
            if (reply != null) {
              mayOpen |= isValid && reply.getAdoptionPageReply().getIsOpen();
              callback.accept(reply.getAdoptionPageReply());
            }
            results.add(isValid);
            if (results.size() < route.owners().size()) {
              return;
            }
            if (Collections.frequency(results, true) >= Shards.getQuorumSize(results.size())) {
              onEnd.accept(route.getShard());
            } else {
              retry.run();
            }
          });
    }
  }

  private void scheduleRetry(long position, @Nullable ShardRoute route, Runnable retry) {
    context.directory().resolveRoute(position, route == null ? 0 : route.getEpoch(), () -> {});
    context.peer().schedule(RETRY_MILLIS, retry);
  }

  private static boolean isValidPage(AdoptionPageRequest request, AdoptionPageReply page) {
    return Shards.isValid(page.getShard())
        && Shards.containsPosition(page.getShard(), request.getStart())
        && (page.getIsOpen()
            || request.getStart() == request.getEnd()
            || page.getCoveredEnd() > request.getStart());
  }

  /** One pass over the writes of all shards, one over their owners, and one over the receipts. */
  private final class Comparison {
    private final CommitComparison commits = new CommitComparison();
    private int pendingRangeCount;
    private boolean hasUndecidedWrite;

    void readWrites() {
      readRanges(Region.RECORD_PERIOD);
    }

    private void readRanges(int period) {
      long size = Shards.POSITION_LIMIT / RANGE_COUNT;
      for (long start = 0; start < Shards.POSITION_LIMIT; start += size) {
        Deque<AdoptionPageRequest> requests = new ArrayDeque<>();
        requests.push(
            AdoptionPageRequest.newBuilder()
                .setStart(start)
                .setEnd(start + size)
                .setPeriod(period)
                .build());
        pendingRangeCount++;
        readNextPage(requests);
      }
    }

    private void readNextPage(Deque<AdoptionPageRequest> requests) {
      AdoptionPageRequest request = requests.pop();
      requestPage(request, page -> handlePage(requests, request, page));
    }

    private void handlePage(
        Deque<AdoptionPageRequest> requests, AdoptionPageRequest request, AdoptionPageReply page) {
      boolean hasWrites = request.getPeriod() == Region.RECORD_PERIOD;
      if (hasWrites) {
        commits.addWrites(page);
        hasUndecidedWrite |= page.getHasUndecidedWrite();
      } else {
        commits.addReceipts(page);
      }
      // The rest of the request is its later positions, and the later periods of this page.
      if (page.getCoveredEnd() < request.getEnd()) {
        requests.push(request.toBuilder().setStart(page.getCoveredEnd()).build());
      }
      if (!hasWrites && page.getNextPeriod() > request.getPeriod()) {
        requests.push(
            request.toBuilder()
                .setEnd(page.getCoveredEnd())
                .setPeriod(page.getNextPeriod())
                .build());
      }
      if (!requests.isEmpty()) {
        readNextPage(requests);
      } else if (--pendingRangeCount == 0) {
        endPass(hasWrites);
      }
    }

    /** Any owner may be the only one that has applied a commit and is still an owner. */
    private void readLatestCommits(long start, long end) {
      if (start < end) {
        requestLatestCommits(
            start,
            commits::addLatestCommits,
            shard -> readLatestCommits(Shards.getEnd(shard), end));
      } else if (--pendingRangeCount == 0) {
        readRanges(Region.RECORD_PERIOD + 1);
      }
    }

    private void endPass(boolean hasReadWrites) {
      if (hasReadWrites && !hasUndecidedWrite) {
        List<Long> shards = commits.listShards();
        pendingRangeCount = shards.size();
        shards.forEach(shard -> readLatestCommits(Shards.getStart(shard), Shards.getEnd(shard)));
        return;
      }
      if (!hasUndecidedWrite) {
        incompleteTimestamp = commits.findIncompleteCommit();
        mayOpen |= incompleteTimestamp == 0;
        if (!mayOpen) {
          LOGGER.warn("{}", describeClosure());
        }
      }
      repeatDelayMillis +=
          Math.min(repeatDelayMillis / 2, MAX_REPEAT_DELAY_MILLIS - repeatDelayMillis);
      endRun(repeatDelayMillis);
    }
  }
}
