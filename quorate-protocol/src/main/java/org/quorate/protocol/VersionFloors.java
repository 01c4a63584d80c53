package org.quorate.protocol;

import com.google.common.collect.Ordering;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.Route;

/**
 * Arithmetic on the versions of a revived shard. Clients may have seen versions that no survivor
 * has, so a revival moves all versions above a new floor. A key without a row has the floor as its
 * version, and a record keeps its distance from the floor.
 */
public final class VersionFloors {
  /** Every floor is a multiple of this, which is about one second in microseconds. */
  public static final long ALIGNMENT = 1L << 20;

  /** Only an import reaches this version. A floor above it could exhaust a whole shard. */
  public static final long MIN_IGNORED_VERSION = 1L << 60;

  /** A floor that does not rely on the clock is at least this far above every known version. */
  public static final long MIN_GAP = 1L << 39;

  /** Versions that differ by this much are apart by an import, and not by commits. */
  private static final long MAX_COMMIT_COUNT = 1L << 32;

  /** Far below {@link #ALIGNMENT}, so that a record's commits rarely resemble another floor. */
  private static final long MAX_LINE_DISTANCE = 1L << 16;

  private static final int MAX_EARLIER_FLOOR_COUNT = 16;

  /** The start of 2026 as a timestamp. Counting from it keeps floors far below 2^53. */
  private static final long ORIGIN_TIMESTAMP = 1_767_225_600_000_000L;

  private VersionFloors() {}

  /**
   * Returns a floor above {@code highestVersion}, whatever the clock. It also rises with {@code
   * timestamp}, because a restored backup holds no evidence of a later revival.
   */
  public static long computeFloor(long highestVersion, long timestamp) {
    return computeGapFloor(/* highestKnownFloor= */ 0, highestVersion, timestamp);
  }

  /**
   * A version that is ahead of the clock was imported, and its source may go on counting. An import
   * keeps the order of those versions only below the floor, which therefore lets them double.
   */
  private static long computeGapFloor(long highestKnownFloor, long highestVersion, long timestamp) {
    long clockFloor = computeClockFloor(timestamp);
    long reserve =
        highestVersion > clockFloor ? Math.max(highestVersion - highestKnownFloor, 0) : 0;
    long maxVersion =
        Math.max(highestVersion, Math.min(highestVersion + reserve, MIN_IGNORED_VERSION / 2));
    long minFloor = (maxVersion / MIN_GAP + 2) * MIN_GAP;
    return Math.max(clockFloor, minFloor + clockFloor % MIN_GAP);
  }

  /**
   * Returns the floor of a revival. An earlier floor has put versions near the clock, so a gap
   * would put them ahead of it, where no restore of an older backup can pass them. The clock alone
   * then gives the floor, unless it is behind {@code highestVersion} or {@code
   * latestCommitTimestamp}.
   */
  public static long computeRevivalFloor(
      long highestKnownFloor, long highestVersion, long latestCommitTimestamp, long timestamp) {
    long clockFloor = computeClockFloor(timestamp);
    boolean reliesOnClock =
        highestKnownFloor > 0 && clockFloor > highestVersion && timestamp >= latestCommitTimestamp;
    return reliesOnClock
        ? clockFloor
        : computeGapFloor(highestKnownFloor, highestVersion, timestamp);
  }

  private static long computeClockFloor(long timestamp) {
    long elapsedMicros =
        Longs.constrainToRange(timestamp - ORIGIN_TIMESTAMP, 0, MIN_IGNORED_VERSION / 2);
    return elapsedMicros - elapsedMicros % ALIGNMENT;
  }

  /** Returns the time from {@code timestamp} until the clock gives a floor near {@code version}. */
  public static long computeLeadMillis(long version, long timestamp) {
    return Math.max(0, version - Math.max(0, timestamp - ORIGIN_TIMESTAMP)) / 1_000;
  }

  /** Gives {@code route} the higher {@code floor}, and lists the present one as earlier. */
  public static void replaceFloor(Route.Builder route, long floor) {
    if (route.getVersionFloor() > 0) {
      long[] earlier = Longs.toArray(route.getEarlierVersionFloorsList());
      route
          .clearEarlierVersionFloors()
          .addEarlierVersionFloors(route.getVersionFloor())
          .addAllEarlierVersionFloors(
              Longs.asList(earlier)
                  .subList(0, Math.min(earlier.length, MAX_EARLIER_FLOOR_COUNT - 1)));
    }
    route.setVersionFloor(floor);
  }

  /** Returns a route that has only the shard and the floors of {@code route}. */
  public static Route selectFloors(Route route) {
    return Route.newBuilder()
        .setShard(route.getShard())
        .setVersionFloor(route.getVersionFloor())
        .addAllEarlierVersionFloors(route.getEarlierVersionFloorsList())
        .build();
  }

  /** Returns the floors of those {@code routes} that overlap {@code shard}. */
  public static List<Long> listFloors(Iterable<Route> routes, long shard) {
    List<Long> floors = new ArrayList<>();
    for (Route route : routes) {
      if (Shards.overlaps(route.getShard(), shard)) {
        floors.add(route.getVersionFloor());
        floors.addAll(route.getEarlierVersionFloorsList());
      }
    }
    return Ordering.natural().greatestOf(new HashSet<>(floors), MAX_EARLIER_FLOOR_COUNT);
  }

  /**
   * Returns {@code route} with those {@code exportedFloors} that are below its floor. A shard that
   * was created empty may not know them, and an import would then keep a version's distance from a
   * lower floor, which is ahead of the next one.
   */
  public static Route addEarlierFloors(Route route, List<Long> exportedFloors) {
    Set<Long> floors = new HashSet<>(route.getEarlierVersionFloorsList());
    for (long floor : Ordering.natural().reverse().sortedCopy(exportedFloors)) {
      if (floor > 0 && floor < route.getVersionFloor() && floors.size() < MAX_EARLIER_FLOOR_COUNT) {
        floors.add(floor);
      }
    }
    return route.toBuilder()
        .clearEarlierVersionFloors()
        .addAllEarlierVersionFloors(Ordering.natural().reverse().sortedCopy(floors))
        .build();
  }

  private static long getFirstFloor(Route route) {
    int earlierCount = route.getEarlierVersionFloorsCount();
    return earlierCount == 0
        ? route.getVersionFloor()
        : route.getEarlierVersionFloors(earlierCount - 1);
  }

  /** Returns what a stored or exported {@code version} becomes under the floor of {@code route}. */
  public static long raiseVersion(long version, Route route) {
    if (version >= route.getVersionFloor()) {
      return version;
    }
    for (long earlier : route.getEarlierVersionFloorsList()) {
      if (version >= earlier) {
        return route.getVersionFloor() + version - earlier;
      }
    }
    return route.getVersionFloor() + version;
  }

  /**
   * Like {@link #raiseVersion}, for a {@code version} that is known to precede every floor. Release
   * 0.3.0 stored such a version unchanged if it was above the floor. That stands if {@code
   * storedVersion} shows it, because the line would otherwise replace the commits since.
   */
  public static long addFloor(long version, Route route, long storedVersion) {
    long raised = raiseVersion(version, route);
    boolean isStoredUnchanged =
        raised - route.getVersionFloor() >= MAX_COMMIT_COUNT
            && followsByCommits(storedVersion, raised);
    if (version >= MIN_IGNORED_VERSION || isStoredUnchanged) {
      return raised;
    }
    return raiseVersion(getFirstFloor(route) + version, route);
  }

  /**
   * Like {@link #raiseVersion}, for a {@code version} that this network had at {@code
   * exportTimestamp}. A later revival may have lost its successors, and chosen a floor below it.
   * The floor is then added, unless {@code storedVersion} shows an import that has not added it. It
   * is also added if {@code storedVersion} shows an import that preceded {@link #addEarlierFloors}.
   */
  public static long raiseExportedVersion(
      long version, long exportTimestamp, Route route, long storedVersion) {
    boolean isAboveLaterFloor =
        exportTimestamp / 1_000 < route.getReplacedChain().getRevivalMillis()
            && version >= route.getVersionFloor()
            && version < MIN_IGNORED_VERSION;
    long sum = route.getVersionFloor() + version;
    boolean isStoredAsSum =
        version < route.getVersionFloor() && Math.abs(storedVersion - sum) < MAX_COMMIT_COUNT;
    return isStoredAsSum || (isAboveLaterFloor && !followsByCommits(storedVersion, version))
        ? sum
        : raiseAsStoredVersion(version, route, storedVersion);
  }

  /** Uses a lower floor if {@code storedVersion} was imported while the route listed only that. */
  private static long raiseAsStoredVersion(long version, Route route, long storedVersion) {
    for (long earlier : route.getEarlierVersionFloorsList()) {
      long raised = route.getVersionFloor() + version - earlier;
      if (version >= earlier
          && version < route.getVersionFloor()
          && Math.abs(storedVersion - raised) < MAX_LINE_DISTANCE) {
        return raised;
      }
    }
    return raiseVersion(version, route);
  }

  private static boolean followsByCommits(long laterVersion, long version) {
    return laterVersion >= version && laterVersion - version < MAX_COMMIT_COUNT;
  }

  /** Returns {@code change}, which is version-checked, with both of its versions raised. */
  public static Change raiseChange(Change change, Route route) {
    Change.Replace.Builder replace = change.getReplace().toBuilder();
    replace.setExpectedVersion(raiseVersion(replace.getExpectedVersion(), route));
    if (replace.getNewVersion() > 0) {
      replace.setNewVersion(raiseVersion(replace.getNewVersion(), route));
    }
    return change.toBuilder().setReplace(replace).build();
  }
}
