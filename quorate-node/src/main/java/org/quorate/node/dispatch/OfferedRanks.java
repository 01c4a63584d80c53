package org.quorate.node.dispatch;

import java.util.Arrays;
import org.quorate.protocol.SheddingRanks;

/**
 * The recent rate of offered keys, by shedding rank. Far above the capacity only the lowest ranks
 * matter, so the buckets are logarithmic.
 */
final class OfferedRanks {
  /** The time constant of the moving average. */
  private static final double AVERAGE_MILLIS = 500;

  private static final int BUCKET_BIT_COUNT = 5;

  private final double[] keysPerMilliByBucket =
      new double[computeBucket(SheddingRanks.MAX_RANK) + 1];

  void addOffer(int rank, int keyCount) {
    keysPerMilliByBucket[computeBucket(rank)] += keyCount / AVERAGE_MILLIS;
  }

  void decayOffers(long elapsedMillis) {
    double decay = StrictMath.exp(-elapsedMillis / AVERAGE_MILLIS);
    Arrays.setAll(keysPerMilliByBucket, bucket -> keysPerMilliByBucket[bucket] * decay);
  }

  /** Returns the rank up to which about {@code keysPerMilli} are offered. */
  int findMaxRank(double keysPerMilli) {
    int maxRank = SheddingRanks.ADMITTED;
    double sumPerMilli = 0;
    while (maxRank < SheddingRanks.MAX_RANK && sumPerMilli < keysPerMilli) {
      maxRank += 1 << computeShift(maxRank + 1);
      sumPerMilli += keysPerMilliByBucket[computeBucket(maxRank)];
    }
    return maxRank;
  }

  private static int computeBucket(int rank) {
    int shift = computeShift(rank);
    return (shift << (BUCKET_BIT_COUNT - 1)) + (rank >> shift);
  }

  /** Returns how many low bits of {@code rank} its bucket ignores. */
  private static int computeShift(int rank) {
    return Math.max(Integer.SIZE - Integer.numberOfLeadingZeros(rank) - BUCKET_BIT_COUNT, 0);
  }
}
