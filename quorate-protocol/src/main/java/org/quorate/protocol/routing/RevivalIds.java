package org.quorate.protocol.routing;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.quorate.protocol.Epochs;
import org.quorate.protocol.Shards;
import org.quorate.protocol.runtime.Environment;
import org.quorate.protocol.wire.ReplacedChain;
import org.quorate.protocol.wire.Resumption;
import org.quorate.protocol.wire.Route;

/**
 * Names the revivals of a shard (R7). A revival replaces those that it lists, and has a later
 * generation than they have. The generations of two revivals that do not know of each other say
 * nothing about their order. Until it opens, a revival replaces no chain beyond its lost epoch.
 * Afterwards it replaces none that has resumed since its merge.
 */
public final class RevivalIds {
  /** A list of this length takes 2 KB. */
  static final int MAX_ID_COUNT = 256;

  private RevivalIds() {}

  /** Returns the ID of a new revival. It is negative, unlike those of earlier releases. */
  public static long createId(Environment environment) {
    return environment.createId() | Long.MIN_VALUE;
  }

  /** Returns the ID of the revival from which {@code route} descends, or 0 if there is none. */
  public static long getLatestId(Route route) {
    List<Long> ids = listIds(route);
    return ids.isEmpty() ? 0 : ids.get(ids.size() - 1);
  }

  /**
   * Returns the IDs that a revival lists if it knows {@code routes}, with room for its own. Those
   * of the first routes are dropped first.
   */
  public static List<Long> collectIds(Iterable<Route> routes) {
    Set<Long> ids = new LinkedHashSet<>();
    for (Route route : routes) {
      for (long id : Iterables.concat(listIds(route), Adoptions.listIds(route))) {
        ids.remove(id);
        ids.add(id);
      }
    }
    return ImmutableList.copyOf(Iterables.skip(ids, Math.max(0, ids.size() + 1 - MAX_ID_COUNT)));
  }

  /** Returns whether a revival separates the routes, and neither replaces the other. */
  public static boolean hasRevivalConflict(Route first, Route second) {
    return hasUnrelatedRevivals(first, second)
        || hasUnlistedAdoption(first, second)
        || hasUnlistedAdoption(second, first)
        || hasOvertaken(first, second)
        || hasOvertaken(second, first)
        || hasResumedSince(first, second)
        || hasResumedSince(second, first);
  }

  /** Returns the epoch of {@code route}, or its lost epoch if its revival has not opened. */
  public static long getLastOpenEpoch(Route route) {
    return route.hasLostEpoch() ? route.getLostEpoch() : route.getEpoch();
  }

  /** Returns whether {@code route} may have commits from after the unopened {@code revived}. */
  public static boolean hasOvertaken(Route route, Route revived) {
    return revived.hasLostEpoch()
        && Epochs.getGeneration(route.getEpoch()) < Epochs.getGeneration(revived.getEpoch())
        && !route.hasLostEpoch()
        && route.getEpoch() > revived.getLostEpoch()
        && !isSplitAncestor(route, revived);
  }

  /**
   * Returns whether the chain of {@code route} has resumed after the opened {@code revived} had
   * replaced it. A resumption below the lost epoch is a fork's, or one that the revival knew.
   */
  private static boolean hasResumedSince(Route route, Route revived) {
    ReplacedChain replaced = revived.getReplacedChain();
    return revived.hasReplacedChain()
        && Epochs.getGeneration(route.getEpoch()) < Epochs.getGeneration(revived.getEpoch())
        && !route.hasLostEpoch()
        && route.getResumptionMillis() > replaced.getRevivalMillis()
        && Iterables.any(
            route.getResumptionsList(), entry -> entry.getEpoch() >= replaced.getLostEpoch());
  }

  /**
   * A plan has no lost epoch if only the routes of other shards show that an ancestor has split.
   */
  private static boolean isSplitAncestor(Route route, Route revived) {
    return revived.getLostEpoch() == 0
        && Shards.getDepth(route.getShard()) < Shards.getDepth(revived.getShard());
  }

  /** Returns whether {@code revived} may be from before the latest adoption of {@code route}. */
  private static boolean hasUnlistedAdoption(Route route, Route revived) {
    Resumption start = Adoptions.findGenerationStart(route);
    return start != null
        && Epochs.getGeneration(route.getEpoch()) < Epochs.getGeneration(revived.getEpoch())
        && !revived.getRevivalIdsList().contains(Adoptions.computeId(start));
  }

  /** Returns whether both routes were revived, and neither lists the other's latest revival. */
  private static boolean hasUnrelatedRevivals(Route first, Route second) {
    return Epochs.getGeneration(first.getEpoch()) > 0
        && Epochs.getGeneration(second.getEpoch()) > 0
        && !knowsRevival(first, getLatestId(second))
        && !knowsRevival(second, getLatestId(first));
  }

  /** A revival by an earlier release has replaced those of all lower generations. */
  private static boolean knowsRevival(Route route, long id) {
    return Iterables.any(listIds(route), listed -> listed == id || (id > 0 && listed > id));
  }

  /** A revival by an earlier release lists none. Its ID is its generation, which is its time. */
  private static List<Long> listIds(Route route) {
    long generation = Epochs.getGeneration(route.getEpoch());
    return route.getRevivalIdsCount() == 0 && generation > 0
        ? ImmutableList.of(generation)
        : route.getRevivalIdsList();
  }
}
