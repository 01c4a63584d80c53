package org.quorate.protocol.routing;

import static com.google.common.collect.ImmutableList.toImmutableList;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.wire.Resumption;
import org.quorate.protocol.wire.Route;

/**
 * Finds the adoptions among the resumptions of a route (R7). Adopted stores may be from different
 * times, so the epochs of their routes do not show which one has the commits of the new generation.
 * Those commits follow a <i>generation start</i>, or a revival.
 */
public final class Adoptions {
  private Adoptions() {}

  /** Returns the latest adoption by any release that {@code route} lists, or null. */
  static @Nullable Resumption findLatestAdoption(Route route) {
    return Iterables.find(
        Lists.reverse(route.getResumptionsList()), Resumption::getIsAdoption, null);
  }

  /** Returns the latest generation start that {@code route} lists, or null. */
  public static @Nullable Resumption findGenerationStart(Route route) {
    return Iterables.find(
        Lists.reverse(route.getResumptionsList()), Resumption::getStartsGeneration, null);
  }

  /** Returns the IDs by which a revival lists the generation starts of {@code route}. */
  static List<Long> listIds(Route route) {
    return route.getResumptionsList().stream()
        .filter(Resumption::getStartsGeneration)
        .map(Adoptions::computeId)
        .collect(toImmutableList());
  }

  /** The ID is negative, because a positive one stands for the revivals of earlier releases. */
  static long computeId(Resumption generationStart) {
    return generationStart.getId() | Long.MIN_VALUE;
  }

  /**
   * Returns whether {@code route} does not list {@code adoption}, and cannot have dropped it from a
   * list of at most {@code maxEntryCount} entries. Returns false if {@code adoption} is null.
   */
  static boolean lacksAdoption(Route route, @Nullable Resumption adoption, int maxEntryCount) {
    return adoption != null
        && !route.getResumptionsList().contains(adoption)
        && (route.getResumptionsCount() < maxEntryCount
            || route.getResumptions(0).getEpoch() <= adoption.getEpoch());
  }
}
