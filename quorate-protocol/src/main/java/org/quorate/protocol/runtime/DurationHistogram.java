package org.quorate.protocol.runtime;

import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import java.math.RoundingMode;
import org.quorate.protocol.wire.StatusReply;

/** Counts durations in the buckets of {@code StatusReply.Durations}. Not thread-safe. */
public final class DurationHistogram {
  private static final int BOUNDED_BUCKET_COUNT = 16;

  private final long[] counts = new long[BOUNDED_BUCKET_COUNT + 1];
  private long sumMillis;

  /** Counts one duration. */
  public void addSample(long millis) {
    int bucketIndex = LongMath.log2(Math.max(millis, 1), RoundingMode.CEILING);
    counts[Math.min(bucketIndex, BOUNDED_BUCKET_COUNT)]++;
    sumMillis += Math.max(millis, 0);
  }

  StatusReply.Durations encode() {
    return StatusReply.Durations.newBuilder()
        .addAllCounts(Longs.asList(counts))
        .setSumMillis(sumMillis)
        .build();
  }
}
