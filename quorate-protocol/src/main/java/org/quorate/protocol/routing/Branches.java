package org.quorate.protocol.routing;

import com.google.common.collect.Iterables;
import java.util.Locale;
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

  /** Only release 0.3.0 has added rejections. */
  static final int MAX_REJECTION_COUNT = 16;

  /** A summary of this length takes 200 bytes. */
  private static final int MAX_SUMMARY_RESUMPTION_COUNT = 16;

  private Branches() {}

  /** Returns the name of the configuration of {@code route}. */
  public static RoleId getRoleId(Route route) {
    return RoleId.newBuilder()
        .setShard(route.getShard())
        .setEpoch(route.getEpoch())
        .setBranch(computeBranch(route, route.getEpoch()))
        .build();
  }

  /** Returns 42 bits of the random {@code proposerIncarnation}, which take 6 bytes. */
  public static long computeResumptionId(long proposerIncarnation) {
    return proposerIncarnation >>> 22;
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
      Adoptions.dropResumptions(route, 1);
    }
    return route
        .addResumptions(resumption.toBuilder().setIsListComplete(count + 1 == MIN_TRUNCATED_COUNT))
        .build();
  }

  /**
   * Returns a route that has only the revival, the adoptions and the latest resumptions of {@code
   * route}.
   */
  public static Route summarizeChain(Route route) {
    Route.Builder summary =
        Route.newBuilder()
            .addRevivalIds(RevivalIds.getLatestId(route))
            .addAllDroppedAdoptions(route.getDroppedAdoptionsList())
            .addAllResumptions(route.getResumptionsList());
    Adoptions.dropResumptions(
        summary, Math.max(0, route.getResumptionsCount() - MAX_SUMMARY_RESUMPTION_COUNT));
    return summary.build();
  }

  /**
   * Returns whether the chain of {@code summary}, which has a later epoch, does not descend from
   * {@code route}.
   */
  public static boolean hasDivergedBefore(Route summary, Route route) {
    return Iterables.any(summary.getRevivalIdsList(), id -> id != RevivalIds.getLatestId(route))
        || findUnsharedResumption(summary, route) != null
        || Adoptions.lacksAdoption(summary, Adoptions.findGenerationStart(route));
  }

  /** Returns the name of the branch of {@code route} in all output. */
  public static String formatBranch(Route route) {
    return String.format(Locale.ROOT, "%08x", computeBranch(route, route.getEpoch()));
  }

  /** Returns the network time of the latest adoption that {@code route} lists, or 0. */
  public static long getAdoptionMillis(Route route) {
    Resumption adoption = Adoptions.findLatestAdoption(route);
    return adoption == null ? 0 : adoption.getClockMillis();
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

  /** Returns the name of the latest adoption or revival that {@code route} lists, or 0. */
  public static long getRestoreId(Route route) {
    // A revival starts the list of resumptions, so an adoption in it is later.
    long adoptionMillis = getAdoptionMillis(route);
    return adoptionMillis == 0 ? RevivalIds.getLatestId(route) : adoptionMillis;
  }

  /** Returns whether {@code route} is {@code id} or follows it, as far as the route shows. */
  public static boolean mayDescendFrom(Route route, RoleId id) {
    return mayDescendFrom(route, id.getEpoch(), id.getBranch());
  }

  static boolean mayDescendFrom(Route route, long epoch, int branch) {
    return route.getEpoch() >= epoch
        && (epoch <= getFirstListedEpoch(route)
            || Epochs.getGeneration(route.getEpoch()) > Epochs.getGeneration(epoch)
            || computeBranch(route, epoch) == branch);
  }

  /**
   * Returns whether {@code route} yields to the chain of {@code other}: it alone has resumed their
   * last common epoch, or both have, and it is rejected. If an adoption separates them, it yields
   * unless it has an adoption of its own.
   */
  public static boolean isFork(Route route, Route other) {
    if (!haveCommonEpoch(route, other)) {
      return false;
    }
    if (areSeparatedByAdoption(route, other)) {
      return !Adoptions.lacksAdoption(other, Adoptions.findLatestAdoption(route));
    }
    Resumption own = findUnsharedResumption(route, other);
    Resumption rival = findUnsharedResumption(other, route);
    if (own == null || rival == null) {
      return own != null;
    }
    if (own.getEpoch() != rival.getEpoch()) {
      return own.getEpoch() < rival.getEpoch();
    }
    return isRejected(route, own, other);
  }

  /**
   * Returns the entry of {@code route} that repeats an epoch which {@code other} has left by a
   * plain handoff, or null. That handoff has replaced the whole shard of the epoch, so the chain of
   * the entry is a fork also where it does not overlap {@code other}.
   */
  static @Nullable Resumption findForkResumption(Route route, Route other) {
    return isFork(route, other)
            && !areSeparatedByAdoption(route, other)
            && findRivalResumption(route, other) == null
        ? findUnsharedResumption(route, other)
        : null;
  }

  /** Returns whether the chains of the routes have diverged, and neither yields to the other. */
  public static boolean isConflict(Route route, Route other) {
    if (!haveCommonEpoch(route, other)) {
      return Shards.overlaps(route.getShard(), other.getShard())
          && RevivalIds.hasRevivalConflict(route, other);
    }
    return (findUnsharedResumption(route, other) != null || areSeparatedByAdoption(route, other))
        && !isFork(route, other)
        && !isFork(other, route);
  }

  /**
   * Returns the entry at which {@code rival} diverged if both chains resumed its epoch and no
   * adoption separates them, or null.
   */
  public static @Nullable Resumption findRivalResumption(Route route, Route rival) {
    if (!haveCommonEpoch(route, rival) || areSeparatedByAdoption(route, rival)) {
      return null;
    }
    Resumption own = findUnsharedResumption(route, rival);
    Resumption other = findUnsharedResumption(rival, route);
    return own != null
            && other != null
            && own.getEpoch() == other.getEpoch()
            && !isRevivalEntry(own)
        ? other
        : null;
  }

  /** Returns whether {@code route} is {@code other}, or follows it in its whole shard. */
  public static boolean supersedesRoute(Route route, Route other) {
    return Shards.containsShard(route.getShard(), other.getShard())
        && route.getEpoch() >= other.getEpoch()
        && !isFork(route, other)
        && !isConflict(route, other);
  }

  private static boolean haveCommonEpoch(Route route, Route other) {
    return Epochs.getGeneration(route.getEpoch()) == Epochs.getGeneration(other.getEpoch())
        && Shards.overlaps(route.getShard(), other.getShard())
        && RevivalIds.getLatestId(route) == RevivalIds.getLatestId(other);
  }

  private static boolean areSeparatedByAdoption(Route first, Route second) {
    return hasLeftByAdoption(first, second) || hasLeftByAdoption(second, first);
  }

  /**
   * Returns whether {@code other} neither precedes nor follows the generation start of {@code
   * route}.
   */
  private static boolean hasLeftByAdoption(Route route, Route other) {
    Resumption start = Adoptions.findGenerationStart(route);
    return start != null
        && Adoptions.lacksAdoption(other, start)
        && (other.getEpoch() > start.getEpoch()
            || findUnsharedResumption(route, other) != null
            || findUnsharedResumption(other, route) != null);
  }

  /** Returns whether {@code other} rejects {@code route}, which diverged at {@code resumption}. */
  private static boolean isRejected(Route route, Resumption resumption, Route other) {
    return Iterables.any(
        other.getRejectionsList(),
        rejection ->
            rejection.getResumption().equals(resumption)
                && route.getEpoch() <= rejection.getLastEpoch());
  }

  /** Earlier releases listed a revival as a resumption of the epoch before its generation. */
  private static boolean isRevivalEntry(Resumption resumption) {
    return Epochs.isRevivalEpoch(resumption.getEpoch() + 1);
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
              && second.getResumptions(index).getId() == resumption.getId()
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

  /**
   * Returns a hash of the last resumption of {@code route} before {@code epoch}, or else of its
   * revival, or 0.
   */
  private static int computeBranch(Route route, long epoch) {
    int branch = route.getRevivalIdsCount() == 0 ? 0 : Long.hashCode(RevivalIds.getLatestId(route));
    for (Resumption resumption : route.getResumptionsList()) {
      if (resumption.getEpoch() < epoch) {
        branch =
            Long.hashCode(
                resumption.getId() + resumption.getClockMillis() + (resumption.getEpoch() << 48));
      }
    }
    return branch;
  }
}
