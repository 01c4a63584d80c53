package org.quorate.protocol.routing;

import org.quorate.protocol.Epochs;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.QuorumOrigin;
import org.quorate.protocol.wire.Route;

/**
 * Decides whether a configuration has the state of an earlier quorum (R7). Handoffs pass that state
 * down one chain. It reaches neither the chosen chain from a fork, nor a revived shard.
 *
 * <p>A fork has the name of a true predecessor only until its first handoff, and serves no request
 * before that.
 */
public final class QuorumOrigins {
  private QuorumOrigins() {}

  /**
   * Returns whether {@code route} overlaps the shard of {@code origin}, and its owners may lack the
   * state of that quorum. An unset {@code origin} overlaps no shard.
   */
  public static boolean lacksState(Route route, QuorumOrigin origin) {
    if (!Shards.isValid(origin.getShard())
        || !Shards.overlaps(route.getShard(), origin.getShard())) {
      return false;
    }

    return !Shards.containsShard(origin.getShard(), route.getShard())
        || Epochs.getGeneration(route.getEpoch()) != Epochs.getGeneration(origin.getEpoch())
        || !Branches.mayDescendFrom(route, origin.getEpoch(), origin.getBranch());
  }

  /** Like {@link #lacksState}, but false if {@code cached} may precede {@code origin}. */
  public static boolean contradictsOrigin(Route cached, QuorumOrigin origin) {
    boolean mayPrecede =
        cached.getEpoch() < origin.getEpoch()
            && Shards.containsShard(cached.getShard(), origin.getShard())
            && Branches.getRoleId(cached).getBranch() == origin.getBranch();
    return !mayPrecede && lacksState(cached, origin);
  }
}
