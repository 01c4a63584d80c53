package org.quorate.node.storage;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * The location of each record of a {@link ValueLog}, by its position. The top bits of the position
 * select a bucket, which is the unit of copying and of damage reports.
 */
final class ValueIndex {
  static final int BUCKET_COUNT = 1 << 14;
  private static final int BUCKET_SHIFT = Long.SIZE - 14;

  /** Pairs of a position and a location, by position. */
  private final long[][] buckets;

  private final long[] digests;
  private final Map<Integer, Integer> liveBytesBySegment;
  private final BitSet copiedBuckets = new BitSet();

  ValueIndex() {
    buckets = new long[BUCKET_COUNT][];
    Arrays.fill(buckets, new long[0]);
    digests = new long[BUCKET_COUNT];
    liveBytesBySegment = new HashMap<>();
  }

  /** Creates a copy whose changes do not affect {@code source}. */
  ValueIndex(ValueIndex source) {
    buckets = source.buckets.clone();
    digests = source.digests.clone();
    liveBytesBySegment = new HashMap<>(source.liveBytesBySegment);
  }

  static long getPosition(ByteString key) {
    return Longs.fromByteArray(Arrays.copyOfRange(key.toByteArray(), 1, 1 + Long.BYTES));
  }

  static int getBucketIndex(long position) {
    return (int) (position >>> BUCKET_SHIFT);
  }

  static ByteString getLowKey(int bucketIndex) {
    return bucketIndex == BUCKET_COUNT
        ? ByteString.copyFrom(new byte[] {ValueLog.TABLE_BYTE + 1})
        : ByteString.copyFrom(new byte[] {ValueLog.TABLE_BYTE})
            .concat(ByteString.copyFrom(Longs.toByteArray((long) bucketIndex << BUCKET_SHIFT)));
  }

  /** Returns the offset of the first pair whose position is at least {@code position}. */
  static int findOffset(long[] bucket, long position) {
    int low = 0;
    for (int high = bucket.length / 2; low < high; ) {
      int middle = (low + high) >>> 1;
      if (Long.compareUnsigned(bucket[2 * middle], position) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return 2 * low;
  }

  long[] getBucket(int bucketIndex) {
    return buckets[bucketIndex];
  }

  long getDigest(int bucketIndex) {
    return digests[bucketIndex];
  }

  int getLiveBytes(int segment) {
    return liveBytesBySegment.getOrDefault(segment, 0);
  }

  long countLiveBytes() {
    return liveBytesBySegment.values().stream().mapToLong(Integer::longValue).sum();
  }

  void addLocation(long position, long location) {
    int bucketIndex = getBucketIndex(position);
    long[] previous = buckets[bucketIndex];
    int offset = findOffset(previous, position);
    long[] bucket = Arrays.copyOf(previous, previous.length + 2);
    System.arraycopy(previous, offset, bucket, offset + 2, previous.length - offset);
    bucket[offset] = position;
    bucket[offset + 1] = location;
    buckets[bucketIndex] = bucket;
    countLocation(bucketIndex, location, 1);
  }

  /** Replaces {@code location}, or removes it if {@code nextLocation} is 0. */
  void replaceLocation(long position, long location, long nextLocation) {
    int bucketIndex = getBucketIndex(position);
    long[] bucket =
        copiedBuckets.get(bucketIndex) ? buckets[bucketIndex] : buckets[bucketIndex].clone();
    copiedBuckets.set(bucketIndex);
    int offset = findOffset(bucket, position);
    while (bucket[offset + 1] != location) {
      offset += 2;
    }
    countLocation(bucketIndex, location, -1);
    if (nextLocation == 0) {
      System.arraycopy(bucket, offset + 2, bucket, offset, bucket.length - offset - 2);
      bucket = Arrays.copyOf(bucket, bucket.length - 2);
    } else {
      bucket[offset + 1] = nextLocation;
      countLocation(bucketIndex, nextLocation, 1);
    }
    buckets[bucketIndex] = bucket;
  }

  private void countLocation(int bucketIndex, long location, int sign) {
    digests[bucketIndex] += sign * Hashing.farmHashFingerprint64().hashLong(location).asLong();
    liveBytesBySegment.merge(
        ValueSegments.getSegment(location), sign * ValueSegments.getSize(location), Integer::sum);
  }
}
