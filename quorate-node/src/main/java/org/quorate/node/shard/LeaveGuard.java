package org.quorate.node.shard;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.quorate.node.replica.Replica;
import org.quorate.node.replica.ShardContext;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.wire.StatusReply;

/**
 * Postpones a leave without consent while a shard has fewer owners than at its start. A shard that
 * has shrunk for an outage can spare this node, but needs it in order to grow back.
 */
final class LeaveGuard {
  private static final long LOOKUP_INTERVAL_MILLIS = 5_000;

  private final ShardContext context;
  private final Map<Long, Integer> ownerCountsByShard = new TreeMap<>();
  private long nextLookupMillis = Long.MIN_VALUE;

  LeaveGuard(ShardContext context) {
    this.context = context;
  }

  /** Records the owner counts that the leave must not lower. */
  void startLeave() {
    for (Replica replica : context.replicas().getReplicas()) {
      if (replica.isActive()) {
        ownerCountsByShard.put(replica.getShard(), replica.getOwners().size());
      }
    }
  }

  void handleTick() {
    ShardRoute shrunk = findShrunkRoute();
    context.availability().setLeavePostponed(shrunk != null);
    // The shard may grow back without this node, which then hears of no handoff.
    if (shrunk != null && context.getMonotonicMillis() >= nextLookupMillis) {
      nextLookupMillis = context.getMonotonicMillis() + LOOKUP_INTERVAL_MILLIS;
      context
          .directory()
          .resolveRoute(Shards.getStart(shrunk.getShard()), shrunk.getEpoch(), () -> {});
    }
  }

  void addWarning(StatusReply.Builder status) {
    if (context.availability().isLeavePostponed()) {
      status.addWarnings(
          "This node leaves only after its shards have regained the owners that they have lost since it was asked to. Start the"
              + " missing nodes, or repeat \"quorate leave\" with --allow-lower-fault-tolerance.");
    }
  }

  private @Nullable ShardRoute findShrunkRoute() {
    for (Map.Entry<Long, Integer> entry : ownerCountsByShard.entrySet()) {
      ShardRoute route = context.peer().routes().findRoute(Shards.getStart(entry.getKey()));
      if (route != null && route.owners().size() < entry.getValue()) {
        return route;
      }
    }
    return null;
  }
}
