package org.quorate.transport;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The results of the public-key operations of first contacts, which outlive their {@link Pairing}.
 * An entry is an X25519 point, its shared secret and the SHA-256 of its verified claims, or zeros.
 * It has no objects of its own, so a node can keep one for every member that is online.
 */
final class ContactCache {
  /** With 40,000 points in this many buckets, about 1 in 200 exceeds its bucket. */
  static final int NODE_BUCKET_COUNT = 4_096;

  static final int MAX_BUCKET_ENTRY_COUNT = 16;

  private static final int FIELD_BYTES = 32;
  private static final int SECRET_OFFSET = FIELD_BYTES;
  private static final int DIGEST_OFFSET = 2 * FIELD_BYTES;
  private static final int ENTRY_BYTES = 3 * FIELD_BYTES;

  /** Each bucket holds its entries from the newest to the oldest. */
  private final byte[][] buckets;

  ContactCache(int bucketCount) {
    buckets = new byte[bucketCount][];
    Arrays.fill(buckets, new byte[0]);
  }

  byte @Nullable [] findSharedSecret(ByteString point) {
    byte[] bucket = buckets[getBucketIndex(point)];
    int offset = findOffset(bucket, point);
    return offset < 0
        ? null
        : Arrays.copyOfRange(bucket, offset + SECRET_OFFSET, offset + DIGEST_OFFSET);
  }

  /** Adds {@code point}, which has no entry. A full bucket loses its oldest entry. */
  void addSharedSecret(ByteString point, byte[] sharedSecret) {
    int index = getBucketIndex(point);
    int keptBytes = Math.min(buckets[index].length, (MAX_BUCKET_ENTRY_COUNT - 1) * ENTRY_BYTES);
    byte[] bucket = new byte[ENTRY_BYTES + keptBytes];
    point.copyTo(bucket, 0);
    System.arraycopy(sharedSecret, 0, bucket, SECRET_OFFSET, FIELD_BYTES);
    System.arraycopy(buckets[index], 0, bucket, ENTRY_BYTES, keptBytes);
    buckets[index] = bucket;
  }

  boolean hasVerifiedClaims(ByteString point, ByteString claims) {
    byte[] bucket = buckets[getBucketIndex(point)];
    int offset = findOffset(bucket, point);
    return offset >= 0 && getField(bucket, offset + DIGEST_OFFSET).equals(computeDigest(claims));
  }

  /** Records that a credential binds {@code claims} to {@code point}, if that has an entry. */
  void setVerifiedClaims(ByteString point, ByteString claims) {
    byte[] bucket = buckets[getBucketIndex(point)];
    int offset = findOffset(bucket, point);
    if (offset >= 0) {
      computeDigest(claims).copyTo(bucket, offset + DIGEST_OFFSET);
    }
  }

  private int getBucketIndex(ByteString point) {
    return Math.floorMod(point.hashCode(), buckets.length);
  }

  private static int findOffset(byte[] bucket, ByteString point) {
    byte firstByte = point.byteAt(0);
    for (int offset = 0; offset < bucket.length; offset += ENTRY_BYTES) {
      if (bucket[offset] == firstByte && getField(bucket, offset).equals(point)) {
        return offset;
      }
    }
    return -1;
  }

  private static ByteString getField(byte[] bucket, int offset) {
    return UnsafeByteOperations.unsafeWrap(bucket, offset, FIELD_BYTES);
  }

  private static ByteString computeDigest(ByteString claims) {
    return UnsafeByteOperations.unsafeWrap(
        Hashing.sha256().hashBytes(claims.toByteArray()).asBytes());
  }
}
