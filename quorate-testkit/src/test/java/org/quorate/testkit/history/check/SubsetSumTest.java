package org.quorate.testkit.history.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SubsetSumTest {
  @Test
  void findsSubsetSumsLikeExhaustiveSearch() {
    Random random = new Random(1);
    for (int trial = 0; trial < 2000; trial++) {
      long[] deltas = random.longs(random.nextInt(9), -9, 10).toArray();
      int count = random.nextInt(deltas.length + 1);
      long target = random.nextInt(41) - 20;
      boolean expected = false;
      for (int mask = 0; mask < 1 << deltas.length; mask++) {
        long sum =
            BitSet.valueOf(new long[] {mask}).stream().mapToLong(index -> deltas[index]).sum();
        expected |= Integer.bitCount(mask) == count && sum == target;
      }

      assertThat(SubsetSum.findSubset(deltas, count, target))
          .isEqualTo(expected ? SubsetSum.Answer.POSSIBLE : SubsetSum.Answer.IMPOSSIBLE);
    }
  }
}
