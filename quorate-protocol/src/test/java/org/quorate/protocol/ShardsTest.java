package org.quorate.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardsTest {
  @ParameterizedTest
  @ValueSource(longs = {0, 0x1234_5678_9abc_def0L, Shards.POSITION_LIMIT - 1})
  void shardOfEachDepthContainsItsPositionAndSplitsWithoutGap(long position) {
    for (int depth = 0; depth < Shards.MAX_DEPTH; depth++) {
      long shard = Shards.getShardAt(position, depth);
      long start = Shards.getStart(shard);
      long end = Shards.getEnd(shard);

      assertThat(Shards.formatPrefix(shard)).hasSize(depth);
      assertThat(position).isBetween(start, end - 1);
      assertThat(Shards.computePoint(shard)).isBetween(start, end - 1);
      assertThat(Shards.getStart(2 * shard)).isEqualTo(start);
      assertThat(Shards.getEnd(2 * shard)).isEqualTo(Shards.getStart(2 * shard + 1));
      assertThat(Shards.getEnd(2 * shard + 1)).isEqualTo(end);
    }
  }

  @Test
  void overlapsOnlyAncestorsAndDescendants() {
    assertThat(Shards.containsShard(0b10, 0b1011)).isTrue();
    assertThat(Shards.containsShard(0b1011, 0b10)).isFalse();
    assertThat(Shards.overlaps(0b1011, 0b10)).isTrue();
    assertThat(Shards.overlaps(0b1011, 0b11)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(longs = {-1, 0, 2L << Shards.MAX_DEPTH})
  void rejectsInvalidShard(long shard) {
    assertThat(Shards.isValid(shard)).isFalse();
  }
}
