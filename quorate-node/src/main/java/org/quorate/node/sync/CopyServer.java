package org.quorate.node.sync;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quorate.node.replica.BackgroundBudget;
import org.quorate.node.replica.Replica;
import org.quorate.node.replica.ShardContext;
import org.quorate.node.state.Region;
import org.quorate.protocol.BoundedMap;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.ChangeCursor;
import org.quorate.protocol.wire.DeltaReply;
import org.quorate.protocol.wire.DeltaRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.RangeReply;
import org.quorate.protocol.wire.RangeRequest;
import org.quorate.protocol.wire.RoleId;
import org.quorate.protocol.wire.RoleState;

/** Serves this node's rows to peers that copy or reconcile a shard. */
public final class CopyServer {
  static final int PAGE_BYTES = 256 * 1024;
  static final int SMALL_REPLY_BYTES = 4_096;
  static final int MAX_PROBE_COUNT = 64;

  private static final int MAX_RECENT_REQUEST_COUNT = 256;
  private static final long MIN_REPEAT_MILLIS = 3_000;
  private static final long MAX_REPEAT_MILLIS = 10_000;

  private final ShardContext context;
  private final CopySources sources;

  /** When each large reply was sent. The transport is still delivering it for a while. */
  private final Map<Long, Long> largeReplyMillis = new BoundedMap<>(MAX_RECENT_REQUEST_COUNT);

  private final Set<Long> queuedRequestIds = new HashSet<>();

  public CopyServer(ShardContext context, CopyManager copies) {
    this.sources = copies.getSources();
    this.context = context;
    context.rows().getChangeLog().setFilter(this::servesRow);
  }

  public void handleRangeRequest(Peer sender, Message message) {
    RangeRequest request = message.getRangeRequest();
    Replica replica = findSourceReplica(request);
    checkArgument(
        request.getProbesCount() <= MAX_PROBE_COUNT,
        "invalid probe count %s",
        request.getProbesCount());
    boolean isEmpty = true;
    for (RangeRequest.Probe probe : request.getProbesList()) {
      Region region = Region.decode(probe.getRegion());
      isEmpty &= region.startPeriod() == region.endPeriod();
      checkArgument(
          replica == null
              || (region.start() >= Shards.getStart(replica.getShard())
                  && region.end() <= Shards.getEnd(replica.getShard())),
          "invalid range request for %s",
          replica);
    }
    if (replica == null || isEmpty) {
      sendPage(sender, message, BackgroundBudget.BLOCKING);
    } else if (!isRepeat(message)
        && queuedRequestIds.size() < MAX_RECENT_REQUEST_COUNT
        && queuedRequestIds.add(message.getRequestId())) {
      // A request that finds the queue full is retransmitted.
      int priority =
          request.getIsBackfill()
              ? BackgroundBudget.MOVE
              : request.getTrackChanges()
                  ? BackgroundBudget.computePriority(replica)
                  : BackgroundBudget.MAINTENANCE;
      context
          .budget()
          .submitTask(
              priority,
              task -> RangeComparison.preloadDifferences(context.rows().getTable(), request, task),
              () -> {
                queuedRequestIds.remove(message.getRequestId());
                sendPage(sender, message, priority);
              });
    }
  }

  private @Nullable Replica findSourceReplica(RangeRequest request) {
    return findSourceReplica(request.getRole(), request.getIsRecovery());
  }

  private @Nullable Replica findSourceReplica(RoleId id, boolean isRecovery) {
    Replica replica = context.replicas().getFences().findSourceReplica(id, isRecovery);
    return replica == null && isRecovery && Shards.isValid(id.getShard())
        ? context.replicas().createRevivalSource(id)
        : replica;
  }

  private void sendPage(Peer sender, Message message, int priority) {
    RangeRequest request = message.getRangeRequest();
    RangeReply.Builder reply = RangeReply.newBuilder().setPriority(priority);
    Replica replica = findSourceReplica(request);
    if (replica == null) {
      reply.setRefused(true);
    } else {
      if (request.getTrackChanges()) {
        reply.setCursor(renewCursor(replica));
      }
      if (!isWithheld(replica, request.getRole())) {
        RangeComparison.compareRegions(context.rows().getTable(), replica, request, reply);
      }
    }
    sendReply(sender, message, Message.newBuilder().setRangeReply(reply));
  }

  public void handleDeltaRequest(Peer sender, Message message) {
    DeltaRequest request = message.getDeltaRequest();
    if (request.hasHandoff() && !context.replicas().learnHandoff(request.getHandoff())) {
      return;
    }
    if (isRepeat(message) || (context.store().isBacklogged() && !request.getIsRecovery())) {
      return;
    }
    Replica replica = findSourceReplica(request.getRole(), request.getIsRecovery());

    if (replica == null || !isCursorValid(request, replica)) {
      sendReply(
          sender,
          message,
          Message.newBuilder().setDeltaReply(DeltaReply.newBuilder().setRefused(true)));
      return;
    }
    checkArgument(
        Shards.isValid(request.getShard())
            && Shards.containsShard(replica.getShard(), request.getShard())
            && Shards.containsPosition(request.getShard(), request.getStart()),
        "invalid delta request for %s",
        replica);
    if (request.getIsRecovery() && !replica.isActing()) {
      context.readMarks().restoreMarks();
    }
    DeltaReply.Builder reply =
        DeltaReply.newBuilder()
            .setCursor(renewCursor(replica))
            .setReadTimestamp(context.readMarks().getHighestMark());
    if (request.getIsRecovery()) {
      replica.startTerm(context.peer().clock().getMillis());
      reply.setRoleState(describeState(replica, request.getRole()));
    }
    if (!isWithheld(replica, request.getRole())) {
      DeltaPages.addChangedRows(context, request, reply);
    }
    Runnable send = () -> sendReply(sender, message, Message.newBuilder().setDeltaReply(reply));
    if (request.hasHandoff()) {
      // The recipient counts this reply towards a sealed majority, so the seal is synced first.
      context.store().sync(send);
    } else {
      send.run();
    }
  }

  private boolean isCursorValid(DeltaRequest request, Replica replica) {
    if (request.getIsRecovery() && !request.hasCursor()) {
      return true;
    }
    ChangeCursor cursor = request.getCursor();
    ChangeCursor current = renewCursor(replica);
    return cursor.getMissing().equals(current.getMissing())
        && (request.getIsRecovery()
            ? cursor.getLogId() == current.getLogId()
            : context.rows().getChangeLog().covers(cursor));
  }

  private ChangeCursor renewCursor(Replica replica) {
    ChangeCursor cursor = context.rows().getChangeLog().renewCursor();
    Region missing = findMissingRows(replica);
    return missing == null ? cursor : cursor.toBuilder().setMissing(missing.encode()).build();
  }

  private boolean servesRow(int period, long position) {
    for (Replica replica : context.replicas().getReplicas()) {
      if (Shards.containsPosition(replica.getShard(), position)) {
        Region missing = findMissingRows(replica);
        if (missing == null || !missing.hasPeriod(period)) {
          return true;
        }
      }
    }
    return false;
  }

  private static @Nullable Region findMissingRows(Replica replica) {
    return replica.getStored().getActivated()
        ? replica.getMissingOutcomes()
        : Region.coverShard(replica.getShard());
  }

  /** Returns the state of {@code replica}, with all rows that it may lack as its lost regions. */
  private RoleState.Builder describeState(Replica replica, RoleId requested) {
    RoleState.Builder state = replica.getStored().toBuilder();
    if (state.hasDeferredOutcomes()) {
      state.addLostRegions(state.getDeferredOutcomes());
    }
    long incarnation = replica.getConfiguration().getIncarnations(replica.getOwnerIndex());
    if (!state.getActivated()
        || isWithheld(replica, requested)
        || !context.lineage().isTrusted(incarnation)
        || (!replica.isActing() && context.lineage().needsEveryOwner(incarnation))) {
      state.addLostRegions(Region.coverShard(replica.getShard()).encode());
    }
    return state;
  }

  /**
   * Rows that may come from a fork, or from a later generation than {@code requested}, are reported
   * as lost. A refusal would stall a resumption.
   */
  private boolean isWithheld(Replica replica, RoleId requested) {
    return (!replica.holdsState() && context.replicas().getForks().isDiscarded(replica.getShard()))
        || context.replicas().getFences().hasRevivedReplica(requested)
        || !sources.findLaterGenerations(replica.getShard(), requested.getEpoch()).isEmpty();
  }

  private boolean isRepeat(Message request) {
    Long sentMillis = largeReplyMillis.get(request.getRequestId());
    boolean isSending = context.peer().environment().network().getPendingBytes() > 0;
    return sentMillis != null
        && context.getMonotonicMillis() - sentMillis
            < (isSending ? MAX_REPEAT_MILLIS : MIN_REPEAT_MILLIS);
  }

  private void sendReply(Peer sender, Message request, Message.Builder reply) {
    Message built = reply.setRequestId(request.getRequestId()).build();
    if (built.getSerializedSize() > SMALL_REPLY_BYTES) {
      largeReplyMillis.put(request.getRequestId(), context.getMonotonicMillis());
    }
    context.peer().environment().network().send(sender, built);
  }
}
