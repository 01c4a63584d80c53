package org.quorate.node.replica;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.quorate.node.state.NodeStore;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.Branches;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.ConflictReport;
import org.quorate.protocol.wire.RoleState;
import org.quorate.protocol.wire.Route;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the <i>rivals</i> of this node's chains, which are configurations that conflict with them,
 * and stops each replica that has one (R7). A stopped replica keeps its rows. A rival is deleted
 * once a known route has replaced one of the two chains.
 */
public final class ConflictGuard {
  private static final Logger LOGGER = LoggerFactory.getLogger(ConflictGuard.class);
  private static final ByteString KEY = NodeStore.createMetadataKey("rivals");

  /** The owners of a further rival keep reporting it. */
  private static final int MAX_RIVAL_COUNT = 64;

  private final PeerContext context;
  private final NodeStore store;
  private final ReplicaTable replicas;
  private final List<Configuration> rivals;

  public ConflictGuard(PeerContext context, NodeStore store, ReplicaTable replicas) {
    this.context = context;
    this.store = store;
    this.replicas = replicas;
    rivals =
        new ArrayList<>(store.getMessage(KEY, ConflictReport.parser()).getConfigurationsList());
  }

  public List<Configuration> listRivals() {
    return ImmutableList.copyOf(rivals);
  }

  /**
   * Returns whether a rival forbids {@code replica} to vote. A sealed replica only serves copies.
   */
  public boolean isStopped(Replica replica) {
    return !replica.getStored().hasSuccessors()
        && Iterables.any(
            rivals, rival -> Branches.isConflict(replica.getRoute().wire(), rival.getRoute()));
  }

  /** Suspends {@code replica} if it {@linkplain #isStopped is stopped}. */
  public void stopReplicaIfInConflict(Replica replica) {
    if (replica.isActing() && !replica.getStored().getRetired() && isStopped(replica)) {
      context.countEvent("conflict_stops");
      LOGGER.warn(
          "Stopping {}, because its branch {} conflicts with another one",
          replica,
          Branches.formatBranch(replica.getRoute().wire()));
      replicas.suspendReplica(replica);
    }
  }

  /**
   * Returns the latest configurations in the replicas and pointers that conflict with the route.
   */
  public List<Configuration> listOwnConfigurations(Route rival) {
    List<Configuration> latest = new ArrayList<>();
    for (RoleState state : replicas.listStates()) {
      for (Configuration own :
          Iterables.concat(
              ImmutableList.of(state.getConfiguration()),
              state.getSuccessors().getConfigurationsList())) {
        if (Branches.isConflict(own.getRoute(), rival) && !isObsolete(own.getRoute(), rival)) {
          addIfLatest(latest, own);
        }
      }
    }
    return latest;
  }

  /**
   * Returns whether a later route has ended the conflict, or has split {@code own} and reports it.
   */
  private boolean isObsolete(Route own, Route rival) {
    return LongStream.of(Shards.getStart(own.getShard()), Shards.getEnd(own.getShard()) - 1)
        .mapToObj(context.routes()::findRoute)
        .anyMatch(
            known ->
                known != null
                    && known.getEpoch() > own.getEpoch()
                    && !Branches.isConflict(known.wire(), own)
                    && (known.getShard() > own.getShard()
                        || !Branches.isConflict(known.wire(), rival)));
  }

  /** Stores {@code reported} if this node has been an owner in a chain that conflicts with it. */
  public boolean addRival(Configuration reported) {
    Configurations.decodeOwners(reported);
    Route route = reported.getRoute();
    if (!hasOwnConflict(route)) {
      return false;
    }
    if (rivals.size() < MAX_RIVAL_COUNT && addIfLatest(rivals, reported)) {
      context.countEvent("conflicts_stored");
      writeRivals();
      replicas.getReplicas().forEach(this::stopReplicaIfInConflict);
    }
    return true;
  }

  public void deleteResolvedRivals() {
    if (rivals.removeIf(rival -> !hasOwnConflict(rival.getRoute()))) {
      writeRivals();
    }
  }

  /** The cache alone may keep a replaced route of a shard that this node has never owned. */
  public boolean hasOwnConflict(Route rival) {
    return context.routes().findConflictingRoute(rival) != null
        && !listOwnConfigurations(rival).isEmpty();
  }

  /** Adds {@code added} in place of its predecessors, and returns whether the list has changed. */
  private static boolean addIfLatest(List<Configuration> configurations, Configuration added) {
    if (Iterables.any(
        configurations, known -> Branches.supersedesRoute(known.getRoute(), added.getRoute()))) {
      return false;
    }
    configurations.removeIf(known -> Branches.supersedesRoute(added.getRoute(), known.getRoute()));
    return configurations.add(added);
  }

  private void writeRivals() {
    store.putMessage(KEY, ConflictReport.newBuilder().addAllConfigurations(rivals).build());
    store.sync(() -> {});
  }
}
