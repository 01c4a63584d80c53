package org.quorate.protocol.routing;

import static com.google.common.collect.ImmutableList.toImmutableList;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.wire.Resumption;
import org.quorate.protocol.wire.Route;

/**
 * Finds the adoptions among the resumptions of a route (R7). Adopted stores may be from different
 * times, so the epochs of their routes do not show which one has the commits of the new generation.
 * Those commits follow a <i>generation start</i>, or a revival.
 */
public final class Adoptions {
  /** A route conflicts with an ancestor whose latest adoption precedes this many dropped ones. */
  static final int MAX_DROPPED_COUNT = 16;

  private Adoptions() {}

  /** Returns the latest adoption of {@code route} by any release, or null. */
  static @Nullable Resumption findLatestAdoption(Route route) {
    return Iterables.find(listNewestFirst(route), Resumption::getIsAdoption, null);
  }

  /** Returns whether {@code route} has an adoption of {@code epoch} or of a later one. */
  public static boolean hasAdoptionSince(Route route, long epoch) {
    Resumption adoption = findLatestAdoption(route);
    return adoption != null && adoption.getEpoch() >= epoch;
  }

  /** Returns the latest generation start of {@code route}, or null. */
  public static @Nullable Resumption findGenerationStart(Route route) {
    return Iterables.find(listNewestFirst(route), Resumption::getStartsGeneration, null);
  }

  private static Iterable<Resumption> listNewestFirst(Route route) {
    return Iterables.concat(
        Lists.reverse(route.getResumptionsList()), Lists.reverse(route.getDroppedAdoptionsList()));
  }

  /** Removes the first {@code count} resumptions of {@code route}, and keeps their adoptions. */
  static void dropResumptions(Route.Builder route, int count) {
    List<Resumption> entries = ImmutableList.copyOf(route.getResumptionsList());
    route.addAllDroppedAdoptions(
        Iterables.filter(entries.subList(0, count), Resumption::getIsAdoption));
    while (route.getDroppedAdoptionsCount() > MAX_DROPPED_COUNT) {
      route.removeDroppedAdoptions(0);
    }
    route.clearResumptions().addAllResumptions(entries.subList(count, entries.size()));
  }

  /** Returns the IDs by which a revival lists the generation starts of {@code route}. */
  static List<Long> listIds(Route route) {
    return Stream.concat(
            route.getDroppedAdoptionsList().stream(), route.getResumptionsList().stream())
        .filter(Resumption::getStartsGeneration)
        .map(Adoptions::computeId)
        .collect(toImmutableList());
  }

  /** The ID is negative, because a positive one stands for the revivals of earlier releases. */
  static long computeId(Resumption generationStart) {
    return generationStart.getId() | Long.MIN_VALUE;
  }

  /** Returns whether {@code adoption} is not null, and {@code route} does not have it. */
  static boolean lacksAdoption(Route route, @Nullable Resumption adoption) {
    return adoption != null && !Iterables.contains(listNewestFirst(route), adoption);
  }
}
