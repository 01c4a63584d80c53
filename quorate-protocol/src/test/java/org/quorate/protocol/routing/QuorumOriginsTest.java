package org.quorate.protocol.routing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.quorate.protocol.Epochs;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.QuorumOrigin;
import org.quorate.protocol.wire.Resumption;
import org.quorate.protocol.wire.Route;

class QuorumOriginsTest {
  private static final long LEFT_CHILD = 2 * Shards.ROOT;
  private static final QuorumOrigin ORIGIN =
      QuorumOrigin.newBuilder().setShard(Shards.ROOT).setEpoch(3).build();

  @Test
  void descendantsHaveStateOfQuorumAlsoAfterResumption() {
    Route resumed =
        Branches.addResumption(
            createRoute(LEFT_CHILD, 6),
            Resumption.newBuilder().setEpoch(3).setClockMillis(1).build());

    assertThat(QuorumOrigins.lacksState(createRoute(Shards.ROOT, 3), ORIGIN)).isFalse();
    assertThat(QuorumOrigins.lacksState(resumed, ORIGIN)).isFalse();
  }

  @Test
  void revivedShardLacksStateOfEarlierGeneration() {
    Route revived = createRoute(Shards.ROOT, Epochs.computeRevivalEpoch(3));

    assertThat(QuorumOrigins.lacksState(revived, ORIGIN)).isTrue();
  }

  @Test
  void earlierRouteContradictsOnlyOriginOnAnotherBranch() {
    Route earlier = createRoute(Shards.ROOT, 2);

    assertThat(QuorumOrigins.contradictsOrigin(earlier, ORIGIN)).isFalse();
    assertThat(QuorumOrigins.contradictsOrigin(earlier, ORIGIN.toBuilder().setBranch(7).build()))
        .isTrue();
  }

  @Test
  void unsetOriginOfEarlierReleaseIsAccepted() {
    assertThat(
            QuorumOrigins.lacksState(
                createRoute(Shards.ROOT, 2), QuorumOrigin.getDefaultInstance()))
        .isFalse();
  }

  private static Route createRoute(long shard, long epoch) {
    return Route.newBuilder().setShard(shard).setEpoch(epoch).build();
  }
}
