package org.quorate.protocol.routing;

import com.google.common.collect.ComparisonChain;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Epochs;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.Resumption;
import org.quorate.protocol.wire.RoleId;
import org.quorate.protocol.wire.Route;

/**
 * Tells the chosen chain of configurations from a fork of it (R7).
 *
 * <p>Paxos chooses one successor unless an acceptor has lost its votes, and such an acceptor has
 * resumed its role. Two chains can therefore diverge only at a {@link Resumption}, and each route
 * lists the latest ones among its predecessors.
 */
public final class Branches {
  static final int MAX_RESUMPTION_COUNT = 256;

  /** Earlier releases kept only this many, so a list of this length may have dropped some. */
  private static final int MIN_TRUNCATED_COUNT = 16;

  private Branches() {}

  /** Returns the name of the configuration of {@code route}. */
  public static RoleId getRoleId(Route route) {
    return RoleId.newBuilder()
        .setShard(route.getShard())
        .setEpoch(route.getEpoch())
        .setBranch(computeBranch(route, route.getEpoch()))
        .build();
  }

  /** Returns {@code successor} with the resumption of its predecessor's {@code epoch}. */
  public static Route addResumption(Route successor, long epoch, long clockMillis) {
    Route.Builder route = successor.toBuilder();
    if (route.getResumptionsCount() == MAX_RESUMPTION_COUNT) {
      route.removeResumptions(0);
    }
    return route
        .addResumptions(Resumption.newBuilder().setEpoch(epoch).setClockMillis(clockMillis))
        .build();
  }

  /** Returns whether {@code route} is {@code id} or follows it, as far as the route shows. */
  public static boolean mayDescendFrom(Route route, RoleId id) {
    return route.getEpoch() >= id.getEpoch()
        && (id.getEpoch() <= getFirstListedEpoch(route)
            || Epochs.getGeneration(route.getEpoch()) > Epochs.getGeneration(id.getEpoch())
            || computeBranch(route, id.getEpoch()) == id.getBranch());
  }

  /**
   * Returns whether {@code route} has forked from the chain of {@code other}. The chosen chain is
   * the one that left the last common epoch without a resumption. If both resumed it, the fork is
   * the one with fewer nodes, or else the later one.
   */
  public static boolean isFork(Route route, Route other) {
    if (route.getResumptionsList().equals(other.getResumptionsList())
        || Epochs.getGeneration(route.getEpoch()) != Epochs.getGeneration(other.getEpoch())
        || !Shards.overlaps(route.getShard(), other.getShard())) {
      return false;
    }
    Resumption own = findUnsharedResumption(route, other);
    Resumption rival = findUnsharedResumption(other, route);
    if (own == null || rival == null) {
      return own != null;
    }
    return ComparisonChain.start()
            .compare(own.getEpoch(), rival.getEpoch())
            .compare(Shards.getDepth(route.getShard()), Shards.getDepth(other.getShard()))
            .compare(route.getOwnersCount(), other.getOwnersCount())
            .compare(rival.getClockMillis(), own.getClockMillis())
            .result()
        < 0;
  }

  /** Returns the first resumption of {@code first} that {@code second} should list and does not. */
  private static @Nullable Resumption findUnsharedResumption(Route first, Route second) {
    Set<Resumption> listed = new HashSet<>(second.getResumptionsList());
    for (Resumption resumption : first.getResumptionsList()) {
      if (resumption.getEpoch() >= getFirstListedEpoch(second)
          && resumption.getEpoch() < second.getEpoch()
          && !listed.contains(resumption)) {
        return resumption;
      }
    }
    return null;
  }

  /** Returns the epoch from which {@code route} lists every resumption. */
  private static long getFirstListedEpoch(Route route) {
    return route.getResumptionsCount() < MIN_TRUNCATED_COUNT
        ? 0
        : route.getResumptions(0).getEpoch();
  }

  /** Returns a hash of the last resumption of {@code route} before {@code epoch}, or 0. */
  private static int computeBranch(Route route, long epoch) {
    int branch = 0;
    for (Resumption resumption : route.getResumptionsList()) {
      if (resumption.getEpoch() < epoch) {
        branch = Long.hashCode(resumption.getClockMillis() + (resumption.getEpoch() << 48));
      }
    }
    return branch;
  }
}
