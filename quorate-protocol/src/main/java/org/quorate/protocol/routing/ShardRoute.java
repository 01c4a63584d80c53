package org.quorate.protocol.routing;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quorate.api.KeyLocation;
import org.quorate.protocol.ConfigurationId;
import org.quorate.protocol.Epochs;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.Route;

/** A validated {@link Route}. Immutable. */
public final class ShardRoute {
  private final Route wire;
  private final int branch;

  /**
   * Decoded on first use: it is larger than the wire form, and most cached routes are never used.
   */
  private @Nullable ImmutableList<Peer> owners;

  private ShardRoute(Route wire) {
    this.wire = wire;
    this.branch = Branches.getRoleId(wire).getBranch();
  }

  /**
   * Decodes a route.
   *
   * @throws IllegalArgumentException if its shard, an owner or the owner count is invalid
   */
  public static ShardRoute decode(Route route) {
    int ownerCount = route.getOwnersCount();
    checkArgument(Shards.isValid(route.getShard()), "invalid shard %s", route.getShard());
    checkArgument(
        ownerCount > 0 && ownerCount <= Shards.OWNER_COUNT, "invalid owner count %s", ownerCount);
    checkArgument(
        route.getResumptionsCount() <= Branches.MAX_RESUMPTION_COUNT
            && route.getDroppedAdoptionsCount() <= Adoptions.MAX_DROPPED_COUNT,
        "invalid resumption count %s or dropped adoption count %s",
        route.getResumptionsCount(),
        route.getDroppedAdoptionsCount());
    checkArgument(
        route.getRevivalIdsCount() <= RevivalIds.MAX_ID_COUNT
            && route.getRejectionsCount() <= Branches.MAX_REJECTION_COUNT,
        "invalid revival count %s or rejection count %s",
        route.getRevivalIdsCount(),
        route.getRejectionsCount());
    route.getOwnersList().forEach(Peer::checkEncoding);
    return new ShardRoute(route);
  }

  /** Returns the wire form. */
  public Route wire() {
    return wire;
  }

  /** Returns the owners, in the order of the configuration. */
  public List<Peer> owners() {
    ImmutableList<Peer> decoded = owners;
    if (decoded == null) {
      decoded = ImmutableList.copyOf(Lists.transform(wire.getOwnersList(), Peer::decode));
      owners = decoded;
    }
    return decoded;
  }

  /** Returns the form of the public API. */
  public KeyLocation toKeyLocation() {
    return new KeyLocation(
        Shards.formatPrefix(getShard()),
        Epochs.computeDisplayedEpoch(getEpoch()),
        Lists.transform(owners(), Peer::toNodeAddress));
  }

  /** Returns the shard. */
  public long getShard() {
    return wire.getShard();
  }

  /** Returns the epoch. */
  public long getEpoch() {
    return wire.getEpoch();
  }

  /** Returns the name of the configuration. */
  public ConfigurationId getId() {
    return new ConfigurationId(getShard(), getEpoch(), branch, /* term= */ 0);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ShardRoute route && wire.equals(route.wire);
  }

  @Override
  public int hashCode() {
    return wire.hashCode();
  }
}
