package org.quorate.node.owner;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableSet;
import com.google.protobuf.ByteString;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.transaction.paxos.Proposals;
import org.quorate.protocol.wire.RelayShard;

/**
 * Finds the relays of a staged commit. A request names only their shards, so that a member cannot
 * direct copies to an address of its choice.
 */
public final class Relays {
  private Relays() {}

  /**
   * Checks the relay shards of a request.
   *
   * @throws IllegalArgumentException if there are too many, or a position is out of range
   */
  public static void checkShards(List<RelayShard> shards) {
    checkArgument(
        shards.size() <= Proposals.MAX_RELAY_SHARD_COUNT,
        "the request has %s relay shards; the limit is %s",
        shards.size(),
        Proposals.MAX_RELAY_SHARD_COUNT);
    for (RelayShard shard : shards) {
      checkArgument(
          shard.getPosition() >= 0 && shard.getPosition() < Shards.POSITION_LIMIT,
          "invalid relay position %s",
          shard.getPosition());
    }
  }

  /** Returns the encoded owners of the cached routes, and looks up a missing or older route. */
  public static Set<ByteString> findOwners(PeerContext context, List<RelayShard> shards) {
    if (shards.isEmpty()) {
      return ImmutableSet.of();
    }
    Set<ByteString> owners = new LinkedHashSet<>();
    for (RelayShard shard : shards) {
      ShardRoute route = context.routes().findRoute(shard.getPosition());
      long knownEpoch = route == null ? 0 : route.getEpoch();
      if (knownEpoch < shard.getEpoch()) {
        context.resolver().resolveRoute(shard.getPosition(), knownEpoch, () -> {});
      }
      if (route != null) {
        owners.addAll(route.wire().getOwnersList());
      }
    }
    return owners;
  }
}
