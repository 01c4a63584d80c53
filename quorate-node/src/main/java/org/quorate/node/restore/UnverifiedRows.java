package org.quorate.node.restore;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import org.quorate.node.replica.Configurations;
import org.quorate.node.replica.ShardContext;
import org.quorate.node.state.NodeStore;
import org.quorate.node.state.Region;
import org.quorate.protocol.Epochs;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.DiscardedShards;
import org.quorate.protocol.wire.RoleState;
import org.quorate.protocol.wire.Route;

/**
 * Finds the rows without a replica that the chosen owners are not known to have. The absence of a
 * replica proves nothing, so such rows are kept until a route shows other owners, and are then
 * archived.
 */
public final class UnverifiedRows {
  private static final ByteString KEY = NodeStore.createMetadataKey("orphaned-shards");

  /** The length of the prefixes in {@link #orphanedShards}. */
  private static final int ORPHAN_DEPTH = 8;

  private final ShardContext context;

  /** The prefixes with rows whose replica damage to the store may have removed. Durable. */
  private final Set<Long> orphanedShards;

  /** The shards that have to be empty before a copy starts. */
  private final Set<Long> releasedShards = new TreeSet<>();

  private final FormerCopies formerCopies;

  public UnverifiedRows(ShardContext context) {
    this.context = context;
    formerCopies = new FormerCopies(context);
    orphanedShards =
        new TreeSet<>(context.store().getMessage(KEY, DiscardedShards.parser()).getShardsList());
  }

  /** Marks the rows that no replica covers. Runs in the task that deletes the reports of damage. */
  public void markOrphanedRows() {
    for (long shard = 1L << ORPHAN_DEPTH; shard < 2L << ORPHAN_DEPTH; shard++) {
      if (matchesEitherEnd(shard, position -> !hasActivatedReplica(position)) && hasRows(shard)) {
        orphanedShards.add(shard);
      }
    }
    writeShards();
  }

  public List<Long> listOrphanedShards() {
    return ImmutableList.copyOf(orphanedShards);
  }

  /** Lets the next collection archive the rows of {@code shard}, whatever their route. */
  public void releaseShard(long shard) {
    releasedShards.add(shard);
  }

  public void clearReleasedShards() {
    releasedShards.clear();
  }

  /** Unmarks {@code shards}, after a collection that has archived their unneeded rows. */
  public void unmarkShards(List<Long> shards) {
    if (orphanedShards.removeAll(shards)) {
      writeShards();
    }
  }

  /** Returns the shards whose rows stay in the store, because no other owner is known. */
  public List<Long> listKeptShards() {
    List<Long> shards = listUnconfirmedShards();
    if (context.availability().isLeaving()) {
      return shards;
    }
    for (long shard : orphanedShards) {
      if (matchesEitherEnd(shard, this::lacksOtherOwners)) {
        shards.add(shard);
      }
    }
    for (RoleState pointer : listPointers()) {
      long shard = getRoute(pointer).getShard();
      if (matchesEitherEnd(shard, position -> lacksLaterRoute(pointer, position))
          && !context.replicas().getForks().isDiscarded(shard)
          && hasRows(shard)) {
        shards.add(shard);
      }
    }
    shards.removeIf(
        shard -> Iterables.any(releasedShards, released -> Shards.overlaps(released, shard)));
    return shards;
  }

  /**
   * Returns the copies of retired replicas that may be the last ones, and that a revival can merge.
   */
  public List<Configuration> listFormerCopies() {
    List<Configuration> copies = formerCopies.listUnconfirmedCopies();
    copies.removeIf(
        copy -> {
          Route route = copy.getRoute();
          long knownEpoch = context.replicas().getKnownEpoch(Shards.getStart(route.getShard()));
          return context.replicas().getForks().isDiscarded(route.getShard())
              || Epochs.getGeneration(knownEpoch) > Epochs.getGeneration(route.getEpoch());
        });
    return copies;
  }

  /** Returns the shards of the former copies. A leaving node keeps them only while it asks. */
  public List<Long> listUnconfirmedShards() {
    List<Long> shards = new ArrayList<>();
    if (!context.availability().isLeaving() || formerCopies.hasPendingQuery()) {
      listFormerCopies().forEach(copy -> shards.add(copy.getRoute().getShard()));
    }
    return shards;
  }

  /** See {@link FormerCopies#requestConfirmations}. */
  public void requestConfirmations() {
    formerCopies.requestConfirmations();
  }

  /** Returns whether the row at {@code position}, which no replica needs, has to be archived. */
  public boolean requiresArchive(long position) {
    if (orphanedShards.contains(Shards.getShardAt(position, ORPHAN_DEPTH))
        || context
            .replicas()
            .getForks()
            .isDiscarded(Shards.getShardAt(position, Shards.MAX_DEPTH))) {
      return true;
    }
    RoleState latest = RoleState.getDefaultInstance();
    for (RoleState pointer : listPointers()) {
      if (Shards.containsPosition(getRoute(pointer).getShard(), position)
          && getRoute(pointer).getEpoch() > getRoute(latest).getEpoch()) {
        latest = pointer;
      }
    }
    // With no pointer, the row is from an unfinished copy, whose sources had a quorum.
    return latest.getRetired()
        && (lacksLaterRoute(latest, position)
            || isOmittedByRevival(latest, position)
            || formerCopies.isUnconfirmed(latest, position));
  }

  /** Returns whether the deletion of the whole store could delete a row that needs the archive. */
  public boolean hasRowsToArchive() {
    return !orphanedShards.isEmpty()
        || !formerCopies.listUnconfirmedCopies().isEmpty()
        || context.replicas().getForks().isDiscarded(Shards.ROOT)
        || Iterables.any(
            Iterables.transform(listPointers(), pointer -> getRoute(pointer).getShard()),
            shard -> matchesEitherEnd(shard, this::requiresArchive) && hasRows(shard));
  }

  /** Asks the DHT for the routes of one of {@code shards}. */
  public void lookUpRoutes(List<Long> shards) {
    if (!shards.isEmpty()) {
      long shard = shards.get(context.peer().environment().random().nextInt(shards.size()));
      for (long position : new long[] {Shards.getStart(shard), Shards.getEnd(shard) - 1}) {
        context
            .directory()
            .resolveRoute(position, context.replicas().getKnownEpoch(position), () -> {});
      }
    }
  }

  private boolean lacksOtherOwners(long position) {
    ShardRoute route = context.peer().routes().findRoute(position);
    return !hasActivatedReplica(position)
        && (route == null
            || Configurations.findOwnerIndex(route.owners(), context.replicas().getSelf()) >= 0);
  }

  /**
   * A replica also retires because a co-owner has, which does not say whether a revival was why.
   */
  private boolean lacksLaterRoute(RoleState pointer, long position) {
    return context.replicas().getKnownEpoch(position) <= getRoute(pointer).getEpoch();
  }

  private boolean isOmittedByRevival(RoleState pointer, long position) {
    long generation = Epochs.getGeneration(context.replicas().getKnownEpoch(position));
    return !context
        .replicas()
        .getFences()
        .includesGeneration(pointer, generation, Shards.getShardAt(position, Shards.MAX_DEPTH));
  }

  private boolean hasActivatedReplica(long position) {
    return Iterables.any(
        context.replicas().getReplicas(),
        replica ->
            replica.getStored().getActivated()
                && Shards.containsPosition(replica.getShard(), position));
  }

  private boolean hasRows(long shard) {
    Region records = Region.coverShard(shard).withPeriod(Region.RECORD_PERIOD);
    return context.rows().getTable().sumRegion(records).getRowCount() > 0
        || !context.rows().getPendingRows(records.start(), records.end()).isEmpty();
  }

  private Iterable<RoleState> listPointers() {
    return Iterables.filter(context.replicas().listStates(), RoleState::getRetired);
  }

  private void writeShards() {
    context
        .store()
        .putMessage(KEY, DiscardedShards.newBuilder().addAllShards(orphanedShards).build());
  }

  private static Route getRoute(RoleState state) {
    return state.getConfiguration().getRoute();
  }

  private static boolean matchesEitherEnd(long shard, LongPredicate predicate) {
    return predicate.test(Shards.getStart(shard)) || predicate.test(Shards.getEnd(shard) - 1);
  }
}
