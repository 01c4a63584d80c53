package org.quorate.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.protocol.wire.ReplacedChain;
import org.quorate.protocol.wire.Route;
import org.quorate.testing.KnownBugError;

class VersionFloorsTest {
  private static final long TIMESTAMP =
      Instant.parse("2027-01-09T00:00:00Z").toEpochMilli() * 1_000;

  /** Just after the origin, a clock is above version 7 and still below the lost versions. */
  @ParameterizedTest
  @ValueSource(strings = {"1970-01-01T00:00:00Z", "2026-01-01T00:00:05Z", "2027-01-09T00:00:00Z"})
  void firstRevivalKeepsGapOnAnyClock(Instant time) {
    assertThat(VersionFloors.computeRevivalFloor(0, 7, 0, time.toEpochMilli() * 1_000))
        .isGreaterThan(7 + VersionFloors.MIN_GAP);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 60_000_000, 1L << 50})
  void secondRevivalKeepsGapIfClockIsBehindVersions(long offsetMicros) {
    long floor = VersionFloors.computeFloor(0, TIMESTAMP);

    assertThat(VersionFloors.computeRevivalFloor(floor, floor, 0, TIMESTAMP - offsetMicros))
        .isGreaterThan(floor + VersionFloors.MIN_GAP);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 1L << 50, (1L << 60) - 1, 1L << 60, 1L << 62})
  void lineFromBeforeRestoreRisesAsItsRecordInRevival(long version) {
    Route.Builder route = Route.newBuilder().setVersionFloor(1L << 44);
    long restored = VersionFloors.addFloor(version, route.build(), route.getVersionFloor());
    VersionFloors.replaceFloor(route, 1L << 52);
    long revived = VersionFloors.raiseVersion(restored, route.build());

    assertThat(VersionFloors.addFloor(version, route.build(), revived + 1)).isEqualTo(revived);
  }

  @ParameterizedTest
  @CsvSource({"-1000, 0, true", "0, 0, false", "-1000, 3, false"})
  void exportFromBeforeRevivalRisesAlsoAboveFloor(
      long exportOffsetMicros, long storedLead, boolean expectsRise) {
    long floor = 1L << 44;
    long version = 2 * floor + 7;
    Route route =
        Route.newBuilder()
            .setVersionFloor(floor)
            .setReplacedChain(ReplacedChain.newBuilder().setRevivalMillis(TIMESTAMP / 1_000))
            .build();
    long storedVersion = storedLead == 0 ? floor : version + storedLead;

    assertThat(
            VersionFloors.raiseExportedVersion(
                version, TIMESTAMP + exportOffsetMicros, route, storedVersion))
        .isEqualTo(expectsRise ? floor + version : version);
  }

  @Test
  void olderExportRaisesVersionAfterEmptyShardsWithoutKnownRoute() {
    long exportedVersion = 1;
    long firstVersion = importIntoEmptyShard(exportedVersion, List.of(), /* revivalMinute= */ 1);
    long secondVersion =
        importIntoEmptyShard(firstVersion, List.of(computeMinuteFloor(1)), /* revivalMinute= */ 2);

    long thirdVersion = importIntoEmptyShard(exportedVersion, List.of(), /* revivalMinute= */ 3);

    assertThat(List.of(exportedVersion, firstVersion, secondVersion)).isSorted();
    assertThat(thirdVersion).isGreaterThan(secondVersion);
  }

  /** The second import is of a selection or of an export of 0.3.0, which state no floors. */
  @Test
  @ExpectedToFail(value = "restore-lowers-versions", withExceptions = KnownBugError.class)
  void olderExportRaisesVersionAfterImportOfLinesWithoutFloors() {
    long exportedVersion = 1;
    long firstVersion = importIntoEmptyShard(exportedVersion, List.of(), /* revivalMinute= */ 1);
    long secondVersion = importIntoEmptyShard(firstVersion, List.of(), /* revivalMinute= */ 2);

    long thirdVersion = importIntoEmptyShard(exportedVersion, List.of(), /* revivalMinute= */ 3);

    assertThat(List.of(exportedVersion, firstVersion, secondVersion)).isSorted();
    KnownBugError.throwIf(thirdVersion <= secondVersion);
  }

  @Test
  void routeAddsOnlyFloorsBelowItsOwn() {
    Route route = Route.newBuilder().setVersionFloor(50).addEarlierVersionFloors(30).build();

    assertThat(
            VersionFloors.addEarlierFloors(route, List.of(10L, 60L, 40L, 30L, 20L, 0L, -1L))
                .getEarlierVersionFloorsList())
        .containsExactly(40L, 30L, 20L, 10L);
  }

  @Test
  void lineKeepsOrderWithRecordThatWasImportedBeforeItsFloorWasListed() {
    long version = computeMinuteFloor(1) + 7;
    Route route = Route.newBuilder().setVersionFloor(computeMinuteFloor(2)).build();
    long storedVersion = VersionFloors.raiseVersion(version, route);
    Route extendedRoute = VersionFloors.addEarlierFloors(route, List.of(computeMinuteFloor(1)));

    assertThat(VersionFloors.raiseExportedVersion(version + 1, 0, extendedRoute, storedVersion))
        .isEqualTo(storedVersion + 1);
  }

  @Test
  void latestExportKeepsItsDistanceAfterImportOfOlderOne() {
    long version = computeMinuteFloor(2) + 7;
    Route empty = Route.newBuilder().setVersionFloor(computeMinuteFloor(3)).build();
    Route older = VersionFloors.addEarlierFloors(empty, List.of(computeMinuteFloor(1)));
    Route latest =
        VersionFloors.addEarlierFloors(
            older, List.of(computeMinuteFloor(2), computeMinuteFloor(1)));

    assertThat(VersionFloors.raiseExportedVersion(version, 0, latest, computeMinuteFloor(3) + 1))
        .isEqualTo(computeMinuteFloor(3) + 7);
    long selectedVersion = VersionFloors.raiseVersion(version - 1, older);
    assertThat(VersionFloors.raiseExportedVersion(version, 0, latest, selectedVersion))
        .isEqualTo(selectedVersion + 1);
  }

  private static long computeMinuteFloor(int revivalMinute) {
    return (1L << 44) + revivalMinute * 60_000_000L;
  }

  /** The shard's floor follows the clock, and its route lists no earlier floor. */
  private static long importIntoEmptyShard(
      long exportedVersion, List<Long> exportedFloors, int revivalMinute) {
    long offsetMicros = revivalMinute * 60_000_000L;
    long floor = computeMinuteFloor(revivalMinute);
    Route route =
        Route.newBuilder()
            .setVersionFloor(floor)
            .setReplacedChain(
                ReplacedChain.newBuilder().setRevivalMillis((TIMESTAMP + offsetMicros) / 1_000))
            .build();
    return VersionFloors.raiseExportedVersion(
        exportedVersion,
        TIMESTAMP + offsetMicros - 1_000_000,
        VersionFloors.addEarlierFloors(route, exportedFloors),
        floor);
  }

  /** The versions are modification times in microseconds, a year apart. */
  @ParameterizedTest
  @ValueSource(longs = {0, 1L << 44})
  void revivalKeepsOrderOfImportedVersionsAheadOfClock(long earlierFloor) {
    Route.Builder route = Route.newBuilder().setVersionFloor(earlierFloor);
    VersionFloors.replaceFloor(
        route, VersionFloors.computeRevivalFloor(earlierFloor, TIMESTAMP, 0, TIMESTAMP));

    assertThat(VersionFloors.raiseVersion(TIMESTAMP + 31_536_000_000_000L, route.build()))
        .isGreaterThan(VersionFloors.raiseVersion(TIMESTAMP, route.build()));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, (1L << 40) + 1, 1_800_000_000_000L, 1L << 50})
  void everyExportedVersionRisesAsTheStoredOne(long firstVersion) {
    Route.Builder route = Route.newBuilder();
    List<Long> exportedVersions = new ArrayList<>();
    long version = firstVersion;

    // The second clock is decades behind.
    for (long timestamp : new long[] {TIMESTAMP, 0, TIMESTAMP, 2 * TIMESTAMP}) {
      exportedVersions.add(version);
      VersionFloors.replaceFloor(route, VersionFloors.computeFloor(version, timestamp));
      assertThat(route.getVersionFloor()).isGreaterThan(version + VersionFloors.MIN_GAP);
      version = VersionFloors.raiseVersion(version, route.build());

      assertThat(exportedVersions)
          .extracting(exported -> VersionFloors.raiseVersion(exported + 3, route.build()))
          .containsOnly(version + 3);
    }
  }
}
