package org.quorate.node.replica.restart;

import com.google.common.collect.ImmutableList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.quorate.node.replica.Configurations;
import org.quorate.node.replica.ConflictGuard;
import org.quorate.node.replica.ShardContext;
import org.quorate.protocol.BoundedMap;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.Branches;
import org.quorate.protocol.routing.RevivalIds;
import org.quorate.protocol.routing.RouteCache;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.ConflictReport;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Route;

/**
 * Brings the owners of two conflicting chains into contact, and keeps telling them of each other
 * (R7). A route stops nothing: it only makes an owner send its own configuration to the owners of
 * that route.
 */
public final class ConflictReporter {
  private static final int MAX_OFFERED_ROUTE_COUNT = 16;

  private final ShardContext context;
  private final RouteCache routes;
  private final ConflictGuard guard;

  /** The conflicting routes that peers have offered since the last reports, by shard. */
  private final Map<Long, Route> offeredRoutes = new BoundedMap<>(MAX_OFFERED_ROUTE_COUNT);

  private long nextReportMillis = Long.MIN_VALUE;

  public ConflictReporter(ShardContext context) {
    this.context = context;
    routes = context.peer().routes();
    guard = context.replicas().getConflicts();
    routes.setConflictPolicy(this::handleOfferedRoute);
    context.replicas().addListener(guard::stopReplicaIfInConflict);
  }

  public void handleTick() {
    if (context.getMonotonicMillis() < nextReportMillis) {
      return;
    }
    guard.deleteResolvedRivals();
    for (Configuration rival : guard.listRivals()) {
      ConflictReport report = ConflictReport.newBuilder().addConfigurations(rival).build();
      sendReports(rival.getRoute(), report);
      forwardReport(rival.getRoute(), report);
    }
    for (Route offered : offeredRoutes.values()) {
      sendReports(offered, ConflictReport.getDefaultInstance());
    }
    offeredRoutes.clear();
  }

  public void handleReport(Peer sender, ConflictReport report) {
    boolean hasRival = false;
    for (Configuration configuration : report.getConfigurationsList()) {
      hasRival |= guard.addRival(configuration);
      sendPrevailingRoute(sender, configuration.getRoute());
    }
    if (!hasRival) {
      // This node may know the routes that have resolved the conflict.
      report.getConfigurationsList().stream()
          .map(configuration -> configuration.getRoute().getShard())
          .distinct()
          .forEach(shard -> context.replicas().getForks().sendChosenRoutes(sender, shard));
    }
  }

  /**
   * Handles one of two conflicting routes, of which the one in the sender's cache names this node.
   */
  public void handleForwardedRoute(Peer sender, Route route) {
    ShardRoute.decode(route);
    sendPrevailingRoute(sender, route);
    if (guard.hasOwnConflict(route)) {
      offeredRoutes.put(route.getShard(), route);
    }
  }

  /**
   * Returns whether {@code offered} replaces {@code cached}. The cached revival may have lost all
   * its owners, so a node that has no part in it follows the latest offer.
   */
  private boolean handleOfferedRoute(ShardRoute cached, Route offered) {
    boolean isFirstOffer = offeredRoutes.put(offered.getShard(), offered) == null;
    if (!guard.listOwnConfigurations(offered).isEmpty()) {
      return false;
    }
    if (isFirstOffer) {
      sendMessage(cached.owners(), Message.newBuilder().setConflictingRoute(offered));
      // Its owners may know that it was rejected.
      sendMessage(cached.owners(), Message.newBuilder().setConflictingRoute(cached.wire()));
    }
    return RevivalIds.hasRevivalConflict(cached.wire(), offered);
  }

  /** Sends {@code report} to the owners of both chains, with each own conflicting configuration. */
  private void sendReports(Route rival, ConflictReport report) {
    nextReportMillis = context.getMonotonicMillis() + EpochProber.INTERVAL_MILLIS;
    ShardRoute latest = routes.findConflictingRoute(rival);
    List<Peer> latestOwners = latest == null ? ImmutableList.of() : latest.owners();
    for (Configuration own : guard.listOwnConfigurations(rival)) {
      Set<Peer> owners = new LinkedHashSet<>(ShardRoute.decode(rival).owners());
      if (report.getConfigurationsCount() > 0) {
        owners.addAll(Configurations.decodeOwners(own));
        owners.addAll(latestOwners);
      }
      sendMessage(
          owners,
          Message.newBuilder().setConflictReport(report.toBuilder().addConfigurations(own)));
    }
  }

  /** A rival may overlap many shards, and know the owners of few. Each call tells a random one. */
  private void forwardReport(Route rival, ConflictReport report) {
    long start = Shards.getStart(rival.getShard());
    long mask = Shards.getEnd(rival.getShard()) - start - 1;
    long position = start + (context.peer().environment().random().nextLong() & mask);
    ShardRoute route = routes.findRoute(position);
    if (route == null) {
      context.directory().resolveRoute(position, 0, () -> {});
    } else if (route.getShard() > rival.getShard() && Branches.isConflict(route.wire(), rival)) {
      sendMessage(route.owners(), Message.newBuilder().setConflictReport(report));
    }
  }

  /** Of the shards that overlap a fork, only those that have met it have rejected it. */
  private void sendPrevailingRoute(Peer recipient, Route route) {
    ShardRoute prevailing = routes.findPrevailingRoute(route);
    if (prevailing != null) {
      context.peer().send(recipient, Message.newBuilder().setReplacingRoute(prevailing.wire()));
    }
  }

  private void sendMessage(Iterable<Peer> recipients, Message.Builder message) {
    for (Peer recipient : recipients) {
      if (!context.isSelf(recipient)) {
        context.peer().send(recipient, message);
      }
    }
  }
}
