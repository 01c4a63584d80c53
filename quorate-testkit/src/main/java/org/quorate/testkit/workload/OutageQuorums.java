package org.quorate.testkit.workload;

import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.RouteCache;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.wire.StatusReply;

/** The shards whose running owners are a quorum on each side of an outage, and those it takes. */
record OutageQuorums(
    List<Long> shardsInSample, List<Long> shardsOutsideSample, List<ShardRoute> lostRoutes) {
  /** Updates the downloaded {@code routes} from {@code statuses}, which their owners have sent. */
  static OutageQuorums computeQuorums(
      Predicate<ByteString> isVictim,
      List<ShardRoute> routes,
      List<StatusReply> statuses,
      Collection<Peer> livePeers) {
    RouteCache cache = new RouteCache();
    routes.forEach(route -> cache.addRoute(route.wire()));
    Set<ByteString> silentKeys =
        ClusterObserver.listOwners(routes).stream()
            .map(Peer::publicKey)
            .collect(Collectors.toCollection(HashSet::new));
    for (StatusReply status : statuses) {
      status.getRolesList().forEach(role -> cache.addRoute(role.getConfiguration().getRoute()));
    }
    livePeers.forEach(peer -> silentKeys.remove(peer.publicKey()));
    List<ShardRoute> current = ClusterObserver.listCurrentRoutes(cache);
    Predicate<ShardRoute> isInside =
        route -> hasQuorum(route, key -> !silentKeys.contains(key) && isVictim.test(key));
    Predicate<ShardRoute> isOutside =
        route -> hasQuorum(route, key -> !silentKeys.contains(key) && !isVictim.test(key));
    return new OutageQuorums(
        current.stream().filter(isInside).map(ShardRoute::getShard).toList(),
        current.stream().filter(isOutside).map(ShardRoute::getShard).toList(),
        current.stream().filter(isOutside.negate()).toList());
  }

  private static boolean hasQuorum(ShardRoute route, Predicate<ByteString> isReachable) {
    return route.owners().stream().map(Peer::publicKey).filter(isReachable).count()
        >= Shards.getQuorumSize(route.owners().size());
  }
}
