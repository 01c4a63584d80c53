package org.quorate.protocol.routing;

import com.google.common.collect.ComparisonChain;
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
 * lists those among its predecessors. Any of them may be the point of divergence, so only a full
 * list drops an entry.
 */
public final class Branches {
  /** A list of this length takes 25 KB. */
  public static final int MAX_RESUMPTION_COUNT = 2_048;

  /** A shorter list has dropped no entry. Earlier releases kept only this many. */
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

  /**
   * Returns {@code successor} with the {@code resumption} of its predecessor. A full list drops its
   * oldest entry.
   */
  public static Route addResumption(Route successor, Resumption resumption) {
    int count = successor.getResumptionsCount();
    Route.Builder route = successor.toBuilder();
    if (count >= MAX_RESUMPTION_COUNT) {
      // This also moves is_list_complete off the index at which it counts.
      route.removeResumptions(0);
    }
    return route
        .addResumptions(resumption.toBuilder().setIsListComplete(count + 1 == MIN_TRUNCATED_COUNT))
        .build();
  }

  /**
   * Returns {@code revived} with an entry for the epoch before its generation. Two revivals that do
   * not know of each other have the same epoch, and diverge at that entry.
   */
  public static Route addRevival(Route revived, long clockMillis) {
    return addResumption(
        revived,
        Resumption.newBuilder()
            .setEpoch(revived.getEpoch() - 1)
            .setClockMillis(clockMillis)
            .build());
  }

  /** Returns {@code successor} with the peak owner count that follows from {@code predecessor}. */
  public static Route inheritPeakOwnerCount(Route successor, Route predecessor) {
    int peakCount = getPeakOwnerCount(predecessor);
    return successor.toBuilder()
        .setPeakOwnerCount(peakCount > successor.getOwnersCount() ? peakCount : 0)
        .build();
  }

  private static int getPeakOwnerCount(Route route) {
    return Math.max(route.getPeakOwnerCount(), route.getOwnersCount());
  }

  /** Returns the network time of the latest adoption that {@code route} lists, or 0. */
  private static long getAdoptionMillis(Route route) {
    long adoptionMillis = 0;
    for (Resumption resumption : route.getResumptionsList()) {
      if (resumption.getIsAdoption()) {
        adoptionMillis = resumption.getClockMillis();
      }
    }
    return adoptionMillis;
  }

  /**
   * Returns whether {@code route} is on {@code branch}, or has left it by an adoption. Neither
   * holds for the branch of a fork's successors, which names the fork's own resumption.
   */
  public static boolean continuesBranch(Route route, int branch) {
    return computeBranch(route, route.getEpoch()) == branch
        || route.getResumptionsList().stream()
            .anyMatch(
                entry -> entry.getIsAdoption() && computeBranch(route, entry.getEpoch()) == branch);
  }

  /** Returns the network time of the latest adoption or revival that {@code route} lists, or 0. */
  public static long getRestoreMillis(Route route) {
    boolean listsRevival =
        route.getResumptionsCount() > 0
            && Epochs.isRevivalEpoch(route.getResumptions(0).getEpoch() + 1);
    // A revival starts the list, so an adoption in it is later, whatever the clocks said.
    long adoptionMillis = getAdoptionMillis(route);
    return adoptionMillis == 0 && listsRevival
        ? route.getResumptions(0).getClockMillis()
        : adoptionMillis;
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
   * the one that has grown less, then the smaller one, and then the later one. Of two revivals it
   * is the earlier one.
   */
  public static boolean isFork(Route route, Route other) {
    if (Epochs.getGeneration(route.getEpoch()) != Epochs.getGeneration(other.getEpoch())
        || !Shards.overlaps(route.getShard(), other.getShard())) {
      return false;
    }
    Resumption own = findUnsharedResumption(route, other);
    Resumption rival = findUnsharedResumption(other, route);
    if (own == null || rival == null) {
      return own != null;
    }
    if (Epochs.getGeneration(Math.max(own.getEpoch(), rival.getEpoch()))
        < Epochs.getGeneration(route.getEpoch())) {
      return own.getClockMillis() < rival.getClockMillis();
    }
    return ComparisonChain.start()
            .compare(own.getEpoch(), rival.getEpoch())
            .compare(Shards.getDepth(route.getShard()), Shards.getDepth(other.getShard()))
            .compare(getPeakOwnerCount(route), getPeakOwnerCount(other))
            .compare(route.getOwnersCount(), other.getOwnersCount())
            .compare(rival.getClockMillis(), own.getClockMillis())
            .result()
        < 0;
  }

  /** Returns the first resumption of {@code first} that {@code second} should list and does not. */
  private static @Nullable Resumption findUnsharedResumption(Route first, Route second) {
    long firstListedEpoch = getFirstListedEpoch(second);
    // Both lists are sorted by epoch.
    int index = 0;
    for (Resumption resumption : first.getResumptionsList()) {
      long epoch = resumption.getEpoch();
      while (index < second.getResumptionsCount()
          && second.getResumptions(index).getEpoch() < epoch) {
        index++;
      }
      boolean isListed =
          index < second.getResumptionsCount()
              && second.getResumptions(index).getEpoch() == epoch
              && second.getResumptions(index).getClockMillis() == resumption.getClockMillis();
      if (!isListed && epoch >= firstListedEpoch && epoch < second.getEpoch()) {
        return resumption;
      }
    }
    return null;
  }

  /** Returns the epoch from which {@code route} lists every resumption. */
  private static long getFirstListedEpoch(Route route) {
    return route.getResumptionsCount() < MIN_TRUNCATED_COUNT
            || route.getResumptions(MIN_TRUNCATED_COUNT - 1).getIsListComplete()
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
