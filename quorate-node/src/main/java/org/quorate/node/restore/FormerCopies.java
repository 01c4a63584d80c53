package org.quorate.node.restore;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Supplier;
import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quorate.node.replica.Configurations;
import org.quorate.node.replica.ShardContext;
import org.quorate.node.state.LiveRow;
import org.quorate.node.state.Region;
import org.quorate.protocol.BoundedMap;
import org.quorate.protocol.Epochs;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.protocol.wire.RoleState;
import org.quorate.protocol.wire.Route;
import org.quorate.protocol.wire.StatusReply;
import org.quorate.protocol.wire.StatusRequest;

/**
 * Finds the rows of retired replicas of earlier incarnations. A later route proves only that its
 * owners once had those rows: their stores may have been lost or restored since. The rows are
 * therefore unconfirmed until an owner of a later epoch reports a quorum to this incarnation.
 *
 * <p>The rows of an owner that a shrink to one owner has dropped are the only other copy, and stay
 * unconfirmed until the shard has grown again.
 */
final class FormerCopies {
  private static final long STATUS_TIMEOUT_MILLIS = 4_000;

  /** An evicted confirmation is requested again. */
  private static final int MAX_CONFIRMATION_COUNT = 4_096;

  private final ShardContext context;

  /** The latest route of each shard that has reported a quorum. */
  private final Map<Long, Route> confirmedRoutes = new BoundedMap<>(MAX_CONFIRMATION_COUNT);

  private final Set<Peer> queriedOwners = new LinkedHashSet<>();

  FormerCopies(ShardContext context) {
    this.context = context;
  }

  /** Returns the configuration of each unconfirmed copy, narrowed to a prefix that has rows. */
  List<Configuration> listUnconfirmedCopies() {
    List<Configuration> copies = new ArrayList<>();
    Supplier<List<LiveRow>> pendingRows =
        Suppliers.memoize(() -> context.rows().getPendingRows(0, Shards.POSITION_LIMIT));
    for (RoleState state : context.replicas().listStates()) {
      if (state.getRetired() && needsConfirmation(state)) {
        Configuration configuration = state.getConfiguration();
        addCopies(configuration, configuration.getRoute().getShard(), pendingRows, copies);
      }
    }
    return copies;
  }

  /** Returns whether the row of {@code pointer} at {@code position} lacks a confirmation. */
  boolean isUnconfirmed(RoleState pointer, long position) {
    return needsConfirmation(pointer)
        && !Iterables.any(
            listLaterRoutes(pointer.getConfiguration().getRoute()),
            later -> Shards.containsPosition(later.getShard(), position));
  }

  /** Returns whether a reply that may be a confirmation is outstanding. */
  boolean hasPendingQuery() {
    return !queriedOwners.isEmpty();
  }

  /** Asks the known owners of every unconfirmed copy, and looks for the later owners of one. */
  void requestConfirmations() {
    List<Long> positions =
        Lists.transform(
            listUnconfirmedCopies(), copy -> Shards.getStart(copy.getRoute().getShard()));
    if (positions.isEmpty()) {
      return;
    }
    positions.forEach(this::queryOwners);
    long position = positions.get(context.peer().environment().random().nextInt(positions.size()));
    long knownEpoch = context.replicas().getKnownEpoch(position);
    context
        .directory()
        .resolveRoute(
            position,
            knownEpoch,
            () -> {
              if (context.replicas().getKnownEpoch(position) > knownEpoch) {
                queryOwners(position);
              }
            });
  }

  private void addCopies(
      Configuration retired,
      long shard,
      Supplier<List<LiveRow>> pendingRows,
      List<Configuration> copies) {
    List<Route> laterRoutes = listLaterRoutes(retired.getRoute());
    if (Iterables.any(laterRoutes, later -> Shards.containsShard(later.getShard(), shard))
        || !hasRows(shard, pendingRows)) {
      return;
    }
    Iterable<Route> knownRoutes =
        Iterables.concat(
            laterRoutes, Lists.transform(context.peer().routes().getRoutes(), ShardRoute::wire));
    if (Iterables.any(
        knownRoutes,
        known -> known.getShard() != shard && Shards.containsShard(shard, known.getShard()))) {
      addCopies(retired, 2 * shard, pendingRows, copies);
      addCopies(retired, 2 * shard + 1, pendingRows, copies);
    } else {
      copies.add(
          retired.toBuilder().setRoute(retired.getRoute().toBuilder().setShard(shard)).build());
    }
  }

  /** Returns the confirmed routes and the own ones that are responsible for rows of the route. */
  private List<Route> listLaterRoutes(Route retired) {
    List<Route> routes =
        new ArrayList<>(isOnlySpareCopy(retired) ? ImmutableList.of() : confirmedRoutes.values());
    for (RoleState state : context.replicas().listStates()) {
      if (state.getActivated()) {
        routes.add(state.getConfiguration().getRoute());
      }
    }
    routes.removeIf(route -> route.getEpoch() <= retired.getEpoch());
    return routes;
  }

  private boolean hasRows(long shard, Supplier<List<LiveRow>> pendingRows) {
    Region records = Region.coverShard(shard).withPeriod(Region.RECORD_PERIOD);
    return context.rows().getTable().sumRegion(records).getRowCount() > 0
        || Iterables.any(
            requireNonNull(pendingRows.get()),
            row -> Shards.containsPosition(shard, row.getPosition()));
  }

  private boolean needsConfirmation(RoleState state) {
    return isOfEarlierIncarnation(state) || isOnlySpareCopy(state.getConfiguration().getRoute());
  }

  private boolean isOnlySpareCopy(Route retired) {
    ShardRoute current = context.peer().routes().findRoute(Shards.getStart(retired.getShard()));
    return retired.getOwnersCount() > 1
        && current != null
        && current.owners().size() == 1
        && Epochs.getGeneration(current.getEpoch()) == Epochs.getGeneration(retired.getEpoch())
        && !context.availability().isLeaving()
        && !context.store().exceedsDiskLimit();
  }

  private boolean isOfEarlierIncarnation(RoleState state) {
    return !state
        .getConfiguration()
        .getIncarnationsList()
        .contains(context.lineage().getIncarnation());
  }

  private void queryOwners(long position) {
    ShardRoute route = context.peer().routes().findRoute(position);
    if (route == null) {
      return;
    }
    for (Peer owner : route.owners()) {
      if (!context.isSelf(owner) && queriedOwners.add(owner)) {
        context.call(
            owner,
            Message.newBuilder().setStatusRequest(StatusRequest.getDefaultInstance()),
            STATUS_TIMEOUT_MILLIS,
            reply -> handleReply(owner, reply));
      }
    }
  }

  private void handleReply(Peer owner, @Nullable Message reply) {
    queriedOwners.remove(owner);
    if (reply == null) {
      return;
    }
    for (StatusReply.Role replica : reply.getStatusReply().getRolesList()) {
      Route route = replica.getConfiguration().getRoute();
      int ownerCount = Configurations.decodeOwners(replica.getConfiguration()).size();
      if (replica.getPhase() == RolePhase.ROLE_ACTIVE
          && replica.getActiveOwnerCount() >= Shards.getQuorumSize(ownerCount)
          && !context.peer().routes().isOutsideChain(route)) {
        // The route may be of a revival that has omitted the rows, which are then archived.
        context.peer().routes().addRoute(route);
        confirmedRoutes.put(route.getShard(), route);
      }
    }
  }
}
