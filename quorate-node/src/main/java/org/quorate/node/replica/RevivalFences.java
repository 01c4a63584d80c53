package org.quorate.node.replica;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Epochs;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.wire.Fence;
import org.quorate.protocol.wire.RoleId;
import org.quorate.protocol.wire.RoleState;
import org.quorate.protocol.wire.Route;

/**
 * Stops the replicas that a revival replaces from voting, and keeps their rows while it needs them.
 */
public final class RevivalFences {
  /**
   * How long a fenced replica outlasts its last use, unless the revived shard gains owners first.
   */
  private static final long FENCE_HOLD_MILLIS = 600_000;

  /**
   * Two handoffs open a revived shard, one adds owners, and the next shows that they were active.
   */
  private static final int HELD_EPOCH_COUNT = 4;

  private final PeerContext context;
  private final ReplicaTable replicas;

  public RevivalFences(PeerContext context, ReplicaTable replicas) {
    this.context = context;
    this.replicas = replicas;
  }

  /**
   * Returns the replica that holds the state of {@code id} or is fenced for it, or null.
   *
   * @param isRecovery whether the replica may be in any phase, because no quorum is counted
   */
  public @Nullable Replica findSourceReplica(RoleId id, boolean isRecovery) {
    Replica own = replicas.findReplica(id);
    if (own != null) {
      return own.holdsState() || isRecovery ? own : null;
    }
    for (Replica replica : replicas.getReplicas()) {
      for (Fence fence : replica.getStored().getFencesList()) {
        if (fence.getRoute().getShard() == id.getShard()
            && fence.getRoute().getEpoch() == id.getEpoch()) {
          replica.renewFence(context.getMonotonicMillis());
          return replica;
        }
      }
    }
    return null;
  }

  /** Returns whether this node has a replica of a later generation in the shard of {@code id}. */
  public boolean hasRevivedReplica(RoleId id) {
    return Iterables.any(
        replicas.findOverlappingReplicas(id.getShard()),
        replica ->
            Epochs.getGeneration(replica.getId().getEpoch()) > Epochs.getGeneration(id.getEpoch()));
  }

  /** Returns the known routes of later generations at the two ends of the shard of {@code id}. */
  public List<Route> findRevivedRoutes(RoleId id) {
    checkArgument(Shards.isValid(id.getShard()), "invalid shard %s", id.getShard());
    List<Route> revived = new ArrayList<>(0);
    for (long position :
        new long[] {Shards.getStart(id.getShard()), Shards.getEnd(id.getShard()) - 1}) {
      ShardRoute route = context.routes().findRoute(position);
      if (route != null
          && Epochs.getGeneration(route.getEpoch()) > Epochs.getGeneration(id.getEpoch())
          && !revived.contains(route.wire())) {
        revived.add(route.wire());
      }
    }
    return revived;
  }

  /** Returns whether a revival has replaced the whole shard of {@code id}. */
  public boolean isReplacedByRevival(RoleId id) {
    List<Route> revived = findRevivedRoutes(id);
    return revived.size() == 2
        || (revived.size() == 1 && Shards.containsShard(revived.get(0).getShard(), id.getShard()));
  }

  /**
   * Returns whether {@code replica} knows only of unopened revivals, which have neither fenced nor
   * rejected it. It may have later commits than they have, so it does not retire. With a quorum it
   * elects a successor, which conflicts with them.
   */
  public boolean isContestingRevival(Replica replica) {
    List<Route> revived = findRevivedRoutes(replica.getId());
    return !revived.isEmpty()
        && Iterables.all(revived, Route::hasLostEpoch)
        && replica.getStored().getFencesCount() == 0
        && replica.getState() != ReplicaState.REJECTED
        && !replica.getRoute().wire().hasLostEpoch();
  }

  /** Like {@link #isContestingRevival}, but false if a revival knew a later epoch of the chain. */
  public boolean isContestingInLostEpoch(Replica replica) {
    return isContestingRevival(replica)
        && Iterables.all(
            findRevivedRoutes(replica.getId()),
            route -> replica.getId().getEpoch() >= route.getLostEpoch());
  }

  /**
   * Returns whether the rows of {@code state} in {@code shard} belong to {@code generation}. A
   * merge does not count if another revival of that generation has replaced its own.
   */
  public boolean includesGeneration(RoleState state, long generation, long shard) {
    return Epochs.getGeneration(state.getConfiguration().getRoute().getEpoch()) == generation
        || Iterables.any(
            state.getFencesList(),
            fence ->
                fence.getMerged()
                    && Epochs.getGeneration(fence.getRoute().getEpoch()) == generation
                    && Shards.containsShard(fence.getRoute().getShard(), shard)
                    && !context.routes().isOutsideChain(fence.getRoute()));
  }

  /** Stores {@code fence} in place of those that it overlaps, and stops the replica from voting. */
  public void fenceReplica(Replica replica, Fence fence) {
    storeFence(replica, fence);
    replica.renewFence(context.getMonotonicMillis());
    replicas.applyFences(replica);
  }

  private void storeFence(Replica replica, Fence fence) {
    RoleState.Builder state = replica.getStored().toBuilder().clearFences().addFences(fence);
    for (Fence other : replica.getStored().getFencesList()) {
      if (!Shards.overlaps(other.getRoute().getShard(), fence.getRoute().getShard())) {
        state.addFences(other);
      }
    }
    replicas.updateState(replica, state);
  }

  /**
   * Invalidates the unconfirmed fences that a copy of {@code shard} from {@code sourceEpoch}
   * precedes. That copy may add versions that their revival has not merged, and will use again.
   */
  public void invalidateFences(long shard, long sourceEpoch) {
    for (Replica replica : replicas.findOverlappingReplicas(shard)) {
      for (Fence fence : replica.getStored().getFencesList()) {
        if (!fence.getMerged()
            && !fence.getInvalidated()
            && sourceEpoch < fence.getRoute().getEpoch()
            && Shards.overlaps(fence.getRoute().getShard(), shard)) {
          storeFence(replica, fence.toBuilder().setInvalidated(true).build());
        }
      }
    }
  }

  /** Returns whether {@code replica} has a fence for {@code revived} that is not invalidated. */
  public static boolean hasValidFence(Replica replica, Route revived) {
    return Iterables.any(
        replica.getStored().getFencesList(),
        fence -> fence.getRoute().equals(revived) && !fence.getInvalidated());
  }

  /** Returns whether the fence of a replica or a pointer shows that the lost chain has a quorum. */
  public boolean isOvertaken(Route revived) {
    for (RoleState state : replicas.listStates()) {
      for (Fence fence : state.getFencesList()) {
        if (fence.getRoute().equals(revived)
            && (fence.getInvalidated() || hasLostChainContinued(fence))) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean hasLostChainContinued(Fence fence) {
    long knownEpoch = replicas.getKnownEpoch(Shards.getStart(fence.getRoute().getShard()));
    return fence.getLostEpoch() > 0
        && knownEpoch > fence.getLostEpoch()
        && Epochs.getGeneration(knownEpoch) == Epochs.getGeneration(fence.getLostEpoch());
  }

  /**
   * Returns whether a revival may still need the rows of {@code replica}: it is unfinished, or has
   * not yet been active at a majority of more owners than its first one. A revival needs nothing if
   * another has replaced it, or if the lost chain has continued.
   */
  public boolean isHeldForRevival(Replica replica, boolean isDraining) {
    for (Fence fence : replica.getStored().getFencesList()) {
      Route revived = fence.getRoute();
      long position = Shards.getStart(revived.getShard());
      if ((replicas.getKnownEpoch(position)
                  < revived.getEpoch() + (isDraining ? 0 : HELD_EPOCH_COUNT)
              || (!isDraining && hasSoleOwner(position, revived)))
          && !hasLostChainContinued(fence)
          && !context.routes().isOutsideChain(revived)) {
        return context.getMonotonicMillis() - replica.getFencedMillis() < FENCE_HOLD_MILLIS
            || isUnopened(position, revived);
      }
    }
    return false;
  }

  /** A closed shard has one copy for as long as it waits for its operator. */
  private boolean isUnopened(long position, Route revived) {
    return hasSoleOwner(position, revived)
        && requireNonNull(context.routes().findRoute(position)).wire().hasLostEpoch();
  }

  /** A restart of a sole owner raises the epoch of the {@code revived} shard, and adds no copy. */
  private boolean hasSoleOwner(long position, Route revived) {
    ShardRoute known = context.routes().findRoute(position);
    return known != null
        && known.owners().size() == 1
        && Epochs.getGeneration(known.getEpoch()) == Epochs.getGeneration(revived.getEpoch());
  }
}
