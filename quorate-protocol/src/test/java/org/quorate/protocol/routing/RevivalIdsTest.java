package org.quorate.protocol.routing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.protocol.Epochs;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.ReplacedChain;
import org.quorate.protocol.wire.Resumption;
import org.quorate.protocol.wire.Route;

class RevivalIdsTest {
  private static final long CHILD = Shards.ROOT << 1;

  @Test
  void splitAncestorOvertakesNoRevivalOfShardWithoutKnownRoute() {
    Route revived = createUnopenedRoute(/* lostEpoch= */ 0);

    assertThat(Branches.isConflict(createRoute(Shards.ROOT, 3), revived)).isFalse();
    assertThat(Branches.isConflict(createRoute(CHILD, 4), revived)).isTrue();
    assertThat(Branches.isConflict(createRoute(CHILD << 1, 5), revived)).isTrue();
  }

  @Test
  void ancestorBeyondKnownLostEpochConflicts() {
    assertThat(
            Branches.isConflict(
                createRoute(Shards.ROOT, 5), createUnopenedRoute(/* lostEpoch= */ 4)))
        .isTrue();
  }

  private static Route createUnopenedRoute(long lostEpoch) {
    return createRoute(CHILD, Epochs.computeRevivalEpoch(9)).toBuilder()
        .setLostEpoch(lostEpoch)
        .addRevivalIds(-1)
        .build();
  }

  private static Route createRoute(long shard, long epoch) {
    return Route.newBuilder().setShard(shard).setEpoch(epoch).build();
  }

  @ParameterizedTest
  @CsvSource({"4, 101, true", "9, 101, true", "3, 101, false", "4, 100, false", "4, 0, false"})
  void openedRevivalConflictsOnlyWithLaterResumption(
      long resumedEpoch, long resumptionMillis, boolean expectsConflict) {
    Route revived =
        Route.newBuilder()
            .setEpoch(Epochs.computeRevivalEpoch(4) + 2)
            .setReplacedChain(ReplacedChain.newBuilder().setLostEpoch(4).setRevivalMillis(100))
            .build();
    Route resumed =
        Route.newBuilder()
            .setEpoch(resumedEpoch + 1)
            .addResumptions(Resumption.newBuilder().setEpoch(resumedEpoch))
            .setResumptionMillis(resumptionMillis)
            .build();

    assertThat(RevivalIds.hasRevivalConflict(revived, resumed)).isEqualTo(expectsConflict);
    assertThat(RevivalIds.hasRevivalConflict(resumed, revived)).isEqualTo(expectsConflict);
  }
}
