package org.quorate.node.replica.health;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.protocol.Shards;

class CapacityTest {
  @ParameterizedTest
  @CsvSource({"7, 1", "8, 2", "50, 21", "1000, 421", "2560, 1024", "40000, 1024"})
  void nodeCountSplitsShardsOnlyUpToTheirLimit(int nodeCount, int shardCount) {
    assertThat(countShards(Shards.ROOT, nodeCount)).isEqualTo(shardCount);
  }

  /** A limit that rose with a node's arrival would move shards back and forth. */
  @Test
  void limitHasRoomForAllShardsAndNeverRisesWithNodeCount() {
    for (int nodeCount = 2; nodeCount <= 40_000; nodeCount++) {
      double fraction = Capacity.computeMaxFraction(nodeCount, /* maxOwnedDepth= */ 0);
      assertThat(fraction * nodeCount).isGreaterThan(Shards.OWNER_COUNT);
      assertThat(fraction).isLessThanOrEqualTo(Capacity.computeMaxFraction(nodeCount - 1, 0));
    }
  }

  @Test
  void limitExceedsItsLoadOnlyByTheRoundingToWholeShards() {
    for (int nodeCount = 15; nodeCount <= 2_150; nodeCount++) {
      assertThat(Capacity.computeMaxFraction(nodeCount, 0) * nodeCount / Shards.OWNER_COUNT)
          .as("%s nodes", nodeCount)
          .isBetween(1.199, 1.32);
    }
  }

  @Test
  void ownerOfSplitShardsSpreadsThemOverLargeNetwork() {
    assertThat(Capacity.computeMaxFraction(40_000, 10)).isEqualTo(1.0 / 1_024);
    assertThat(Capacity.computeMaxFraction(40_000, 11)).isEqualTo(1.0 / 2_048);
  }

  private static int countShards(long shard, int nodeCount) {
    return Capacity.isOversized(shard, nodeCount)
        ? countShards(2 * shard, nodeCount) + countShards(2 * shard + 1, nodeCount)
        : 1;
  }
}
