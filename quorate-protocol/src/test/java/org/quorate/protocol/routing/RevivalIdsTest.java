package org.quorate.protocol.routing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.quorate.protocol.Epochs;
import org.quorate.protocol.Shards;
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
}
