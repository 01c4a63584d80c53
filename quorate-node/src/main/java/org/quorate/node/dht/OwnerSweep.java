package org.quorate.node.dht;

import org.quorate.protocol.Shards;

/** Looks up one shard after the other, until an active owner of each has confirmed its route. */
final class OwnerSweep {
  private final RouteMap routes;
  private final SharedRouteLookups lookups;

  /** Every earlier position has had an active owner since this node started. */
  private long position;

  OwnerSweep(RouteMap routes, SharedRouteLookups lookups) {
    this.routes = routes;
    this.lookups = lookups;
  }

  /** Returns whether the sweep has ended. Otherwise it continues until a lookup fails. */
  boolean pollCompletion() {
    skipConfirmedShards();
    if (position < Shards.POSITION_LIMIT && !lookups.hasLookup(lookups.estimateShard(position))) {
      lookUpNextShard();
    }
    return position == Shards.POSITION_LIMIT;
  }

  private void lookUpNextShard() {
    lookups.lookUpRoute(
        position,
        /* knownEpoch= */ 0,
        () -> {
          if (skipConfirmedShards() && position < Shards.POSITION_LIMIT) {
            lookUpNextShard();
          }
        });
  }

  /** Returns whether {@link #position} has advanced. */
  private boolean skipConfirmedShards() {
    long start = position;
    while (position < Shards.POSITION_LIMIT && routes.isConfirmed(position)) {
      position = Shards.getEnd(routes.findRegion(position));
    }
    return position > start;
  }
}
