package org.quorate.node.replica;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.quorate.node.state.NodeStore;
import org.quorate.protocol.Epochs;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.DiscardedShards;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Resumption;
import org.quorate.protocol.wire.RoleState;
import org.quorate.protocol.wire.Route;
import org.quorate.protocol.wire.Successors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the state of a fork out of the chosen chain (R7). A fork's replicas stop as soon as the
 * chosen route is known, and are deleted once that route is known to have a quorum, or to name this
 * node and have an intact copy. The {@code RowCollector} then sets their records aside.
 */
public final class ForkGuard {
  private static final Logger LOGGER = LoggerFactory.getLogger(ForkGuard.class);
  private static final ByteString KEY = NodeStore.createMetadataKey("discarded-shards");

  private final PeerContext context;
  private final NodeStore store;

  private final StartLineage lineage;
  private final ReplicaTable replicas;
  private final Set<Long> discardedShards;

  public ForkGuard(
      PeerContext context, NodeStore store, StartLineage lineage, ReplicaTable replicas) {
    this.context = context;
    this.store = store;

    this.lineage = lineage;
    this.replicas = replicas;
    discardedShards =
        new TreeSet<>(store.getMessage(KEY, DiscardedShards.parser()).getShardsList());
  }

  /** Returns whether the configuration of {@code state}, or a successor, is known to be a fork. */
  public boolean isFork(RoleState state) {
    return isFork(state.getConfiguration(), state.getSuccessors());
  }

  public boolean isFork(Configuration configuration, Successors successors) {
    return context.routes().isFork(configuration.getRoute())
        || Iterables.any(
            successors.getConfigurationsList(),
            successor -> context.routes().isFork(successor.getRoute()));
  }

  /** Returns whether a replica or a pointer of a known fork overlaps {@code shard}. */
  public boolean hasFork(long shard) {
    return Iterables.any(replicas.listStates(), state -> isOverlappingFork(state, shard));
  }

  private boolean isOverlappingFork(RoleState state, long shard) {
    return Shards.overlaps(state.getConfiguration().getRoute().getShard(), shard) && isFork(state);
  }

  /**
   * Returns a route that has replaced {@code replica} by handoffs that it has not seen, or null.
   */
  public @Nullable ShardRoute findReplacingRoute(Replica replica) {
    long shard = replica.getShard();
    // ReplicaResumer looks up the shard's point, whose route may contain neither end after splits.
    for (long position :
        new long[] {Shards.getStart(shard), Shards.getEnd(shard) - 1, Shards.computePoint(shard)}) {
      ShardRoute route = context.routes().findRoute(position);
      if (route != null
          && !route.equals(replica.getRoute())
          && (isFork(replica.getStored())
              || (!replica.getStored().hasSuccessors()
                  && route.getEpoch() > replica.getId().getEpoch()))) {
        return route;
      }
    }
    return null;
  }

  /** Tells {@code peer}, which belongs to a fork, the chosen routes of {@code shard}. */
  public void sendChosenRoutes(Peer peer, long shard) {
    context.countEvent("forks_refused");
    for (long position : new long[] {Shards.getStart(shard), Shards.getEnd(shard) - 1}) {
      ShardRoute route = context.routes().findRoute(position);
      if (route != null) {
        context.send(peer, Message.newBuilder().setReplacingRoute(route.wire()));
      }
    }
  }

  /** Deletes the replicas and rows of the forks of {@code chosen}. */
  public void deleteForks(Route chosen) {
    for (RoleState state : replicas.listStates()) {
      Route route = state.getConfiguration().getRoute();
      if (isOverlappingFork(state, chosen.getShard())) {
        context.countEvent("forks_deleted");
        LOGGER.warn(
            "Deleting epoch {} of shard \"{}\", which restored nodes forked from the network, or an adoption has replaced. Its commits are not in the network, and its records are set aside",
            Epochs.computeDisplayedEpoch(route.getEpoch()),
            Shards.formatPrefix(route.getShard()));
        discardRows(route);
        replicas.deleteState(state);
      }
    }
  }

  /**
   * Returns whether the rows of {@code replica} may have commits that the chain of {@code later}
   * never made, although the routes show no fork: an earlier release has served in the resumed
   * replica, or {@code later} has dropped the entry of its branch. A successor that names this node
   * rules that out.
   */
  public boolean mayHaveDiverged(Replica replica, Route later) {
    List<Resumption> resumptions = replica.getRoute().wire().getResumptionsList();
    return Epochs.getGeneration(later.getEpoch())
            == Epochs.getGeneration(replica.getId().getEpoch())
        && ((replica.getStored().getServedAfterResumption() && !isPreviousStartNamed(replica))
            // Its co-owners may have resumed from older copies, and reused its versions.
            || lineage.isAdoptedBeforeUpgrade(replica.getNamedIncarnation())
            || (!resumptions.isEmpty()
                && !later.getResumptionsList().contains(Iterables.getLast(resumptions))))
        && !hasChosenReplicaAfter(replica.getShard(), replica.getId().getEpoch());
  }

  /**
   * Returns whether {@code replica} may have diverged from a later known route, or has yet to
   * replace the rows of a fork.
   */
  public boolean mayHaveDivergedRows(Replica replica) {
    if (!replica.getStored().getActivated() && isDiscarded(replica.getShard())) {
      return true;
    }
    ShardRoute route = context.routes().findRoute(Shards.getStart(replica.getShard()));
    return route != null
        && route.getEpoch() > replica.getId().getEpoch()
        && mayHaveDiverged(replica, route.wire());
  }

  /** Discards the rows of {@code replica}, which is about to retire, if they may have diverged. */
  public void handleRetirement(Replica replica) {
    ShardRoute route = context.routes().findRoute(Shards.getStart(replica.getShard()));
    if (isFork(replica.getStored())) {
      discardRows(replica.getRoute().wire());
    } else if (mayHaveDiverged(replica, (route == null ? replica.getRoute() : route).wire())) {
      LOGGER.warn(
          "The network has replaced {} after it resumed here, so its records are set aside",
          replica);
      addDiscardedShard(replica.getShard());
    }
  }

  /** Has the rows that came from the configuration {@code fork} deleted before the next copy. */
  public void discardRows(Route fork) {
    long resumedEpoch =
        fork.getResumptionsList().stream().mapToLong(Resumption::getEpoch).max().orElse(0);
    // A replica of an earlier generation does not show that the rows are of the chosen chain.
    long earlierGenerationEpoch = (Epochs.getGeneration(fork.getEpoch()) << Integer.SIZE) - 1;
    if (!hasChosenReplicaAfter(fork.getShard(), Math.max(resumedEpoch, earlierGenerationEpoch))) {
      addDiscardedShard(fork.getShard());
    }
  }

  /** Like {@link #discardRows}, but the replicas of earlier generations protect no row. */
  public void discardRevivedRows(Route revived) {
    if (!hasChosenReplicaAfter(revived.getShard(), revived.getEpoch())) {
      addDiscardedShard(revived.getShard());
    }
  }

  /** Returns whether some rows of {@code shard} have to be deleted before it is copied. */
  public boolean isDiscarded(long shard) {
    return Iterables.any(discardedShards, discarded -> Shards.overlaps(discarded, shard));
  }

  /** Allows copies again of the discarded shards that satisfy {@code isEmpty}. */
  public void releaseShards(Predicate<Long> isEmpty) {
    if (discardedShards.removeIf(isEmpty)) {
      writeShards();
    }
  }

  /** An older start proves nothing, because a later one may have served in a fork. */
  private boolean isPreviousStartNamed(Replica replica) {
    return Iterables.any(
        replica.getStored().getSuccessors().getConfigurationsList(),
        successor -> Iterables.any(successor.getIncarnationsList(), lineage::isPreviousStart));
  }

  private boolean hasChosenReplicaAfter(long shard, long epoch) {
    return Iterables.any(
        replicas.findOverlappingReplicas(shard),
        replica ->
            replica.getId().getEpoch() > epoch
                && (replica.isActing() || replica.getStored().getActivated())
                && !isFork(replica.getStored()));
  }

  /** Has the rows of {@code shard} set aside, except those of an activated replica. */
  public void addDiscardedShard(long shard) {
    if (discardedShards.add(shard)) {
      writeShards();
    }
  }

  private void writeShards() {
    store.putMessage(KEY, DiscardedShards.newBuilder().addAllShards(discardedShards).build());
  }
}
