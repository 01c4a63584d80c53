package org.quorate.node.shard;

import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.quorate.node.state.LiveRow;
import org.quorate.protocol.BoundedMap;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.ShardRoute;

/** Deletes rows that no role or copy needs, and decision records below the second watermark. */
final class RowCollector {
  private static final int PAGE_ROW_COUNT = 512;
  private static final long PAGE_INTERVAL_MILLIS = 20;

  /** A shard that has just left often returns, and then only the differences have to move. */
  private static final long START_DELAY_MILLIS = 5_000;

  /** How long the handoff back to a node may take to start, once that node is eligible again. */
  private static final long RETURN_MILLIS = 60_000;

  private final ShardContext context;
  private final Supplier<Iterable<Long>> copiedShards;

  /** The second watermark up to which each shard has been purged. */
  private final Map<Long, Long> purgedWatermarks = new BoundedMap<>(4_096);

  /** The shards that this node has lost and expects back, whose records are not deleted yet. */
  private final Multiset<Long> retainedShards = TreeMultiset.create();

  private boolean isRunning;
  private boolean isRequested;

  RowCollector(ShardContext context, Supplier<Iterable<Long>> copiedShards) {
    this.context = context;
    this.copiedShards = copiedShards;
  }

  void requestCollection() {
    isRequested = true;
    if (!isRunning) {
      isRunning = true;
      context.peer().schedule(START_DELAY_MILLIS, this::startPass);
    }
  }

  /**
   * Keeps the records of the retired {@code role} for a while if this node was replaced by a more
   * distant peer, as during an outage. The handoff back then moves only the differences.
   */
  void retainRecords(Role role) {
    long shard = role.getShard();
    long point = Shards.computePoint(shard);
    long distance = context.roles().getSelf().computePosition() ^ point;
    ShardRoute route = context.peer().routes().findRoute(point);
    if (route != null
        && route.getShard() == shard
        && Iterables.any(route.owners(), owner -> (owner.computePosition() ^ point) >= distance)) {
      retainedShards.add(shard);
      context
          .peer()
          .schedule(
              context.genesis().getEligibilityMillis() + RETURN_MILLIS,
              () -> {
                retainedShards.remove(shard);
                requestCollection();
              });
    }
  }

  /** Requests a collection that includes the retained records, as a copy after a revival needs. */
  void requestFullCollection() {
    retainedShards.clear();
    requestCollection();
  }

  private void startPass() {
    isRequested = false;
    if (context.availability().isDraining()) {
      retainedShards.clear();
    }
    for (LiveRow row : context.rows().getPendingRows(0, Shards.POSITION_LIMIT)) {
      if (isGarbage(row.getKey(), row.getPosition())) {
        context.rows().deleteRow(row.getKey());
      }
    }
    collectPage(0, 0);
  }

  /** Collects from {@code start}; {@code purgeWatermark} is nonzero partway through a purge. */
  private void collectPage(long start, long purgeWatermark) {
    if (start == Shards.POSITION_LIMIT) {
      isRunning = false;
      if (isRequested) {
        requestCollection();
      }
      return;
    }
    Role active = context.roles().findActiveRole(start);
    long watermark = active == null ? 0 : active.getConfiguration().getDeleteWatermarkMillis();
    boolean isPurge =
        active != null && watermark > purgedWatermarks.getOrDefault(active.getShard(), 0L);
    long end = findBoundaryAbove(start);
    if (!isPurge && isNeeded(start)) {
      collectPage(end, 0);
      return;
    }
    long pageEnd = context.store().isBacklogged() ? start : deleteGarbage(start, end);
    long reached = purgeWatermark == 0 ? watermark : purgeWatermark;
    if (active != null && pageEnd == Shards.getEnd(active.getShard())) {
      purgedWatermarks.put(active.getShard(), reached);
    }
    context
        .peer()
        .schedule(PAGE_INTERVAL_MILLIS, () -> collectPage(pageEnd, pageEnd == end ? 0 : reached));
  }

  private long deleteGarbage(long start, long end) {
    List<ByteString> keys = new ArrayList<>();
    long pageEnd =
        context
            .rows()
            .scanPage(
                start, end, () -> keys.size() >= PAGE_ROW_COUNT, row -> keys.add(row.getKey()));
    boolean isNeeded = isNeeded(start);
    for (ByteString key : keys) {
      if (!isNeeded || context.isDeletedReceipt(key)) {
        context.peer().countEvent(isNeeded ? "decision_records_deleted" : "rows_collected");
        context.rows().deleteRow(key);
      }
    }
    return pageEnd;
  }

  /** Locks and registers are not retained, because nothing would settle them. */
  private boolean isGarbage(ByteString key, long position) {
    return !containsPosition(getUsedShards(), position) || context.isDeletedReceipt(key);
  }

  private boolean isNeeded(long position) {
    return containsPosition(getNeededShards(), position);
  }

  private static boolean containsPosition(Iterable<Long> shards, long position) {
    return Iterables.any(shards, shard -> Shards.containsPosition(shard, position));
  }

  /** Returns the next position at which a needed shard starts or ends. */
  private long findBoundaryAbove(long position) {
    long boundary = Shards.POSITION_LIMIT;
    for (long shard : getNeededShards()) {
      long edge = Shards.getStart(shard) > position ? Shards.getStart(shard) : Shards.getEnd(shard);
      if (edge > position) {
        boundary = Math.min(boundary, edge);
      }
    }
    return boundary;
  }

  private Iterable<Long> getNeededShards() {
    return Iterables.concat(
        getUsedShards(),
        Iterables.filter(retainedShards, shard -> !context.roles().getForks().isDiscarded(shard)));
  }

  private Iterable<Long> getUsedShards() {
    Iterable<Role> roles =
        Iterables.filter(
            context.roles().getRoles(),
            role ->
                role.state.getActivated()
                    || !context.roles().getForks().isDiscarded(role.getShard()));
    return Iterables.concat(Iterables.transform(roles, Role::getShard), copiedShards.get());
  }
}
