package org.quorate.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.protocol.wire.Route;

class VersionFloorsTest {
  private static final long TIMESTAMP =
      Instant.parse("2027-01-09T00:00:00Z").toEpochMilli() * 1_000;

  @ParameterizedTest
  @ValueSource(longs = {1, (1L << 40) + 1, 1_800_000_000_000L, 1L << 50})
  void everyExportedVersionRisesAsTheStoredOne(long firstVersion) {
    Route.Builder route = Route.newBuilder();
    List<Long> exportedVersions = new ArrayList<>();
    long version = firstVersion;

    // The second clock is decades behind.
    for (long timestamp : new long[] {TIMESTAMP, 0, TIMESTAMP, 2 * TIMESTAMP}) {
      exportedVersions.add(version);
      VersionFloors.replaceFloor(route, VersionFloors.computeFloor(version, 0, timestamp));
      assertThat(route.getVersionFloor()).isGreaterThan(version + VersionFloors.MIN_GAP);
      version = VersionFloors.raiseVersion(version, route.build());

      assertThat(exportedVersions)
          .extracting(exported -> VersionFloors.raiseVersion(exported + 3, route.build()))
          .containsOnly(version + 3);
    }
  }
}
