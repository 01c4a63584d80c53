package org.quorate.protocol;

import com.google.common.hash.Hashing;

/**
 * Arithmetic on shards. A position is a nonnegative 62-bit hash. A shard is a prefix of positions,
 * held in a {@code long} as a 1 bit followed by the prefix.
 */
public final class Shards {
  /** The number of bits in a position. */
  public static final int POSITION_BITS = 62;

  /** One more than the highest position. */
  public static final long POSITION_LIMIT = 1L << POSITION_BITS;

  /** The shard with the empty prefix. */
  public static final long ROOT = 1;

  /** The longest prefix. */
  public static final int MAX_DEPTH = 32;

  /**
   * The number of nodes splits shards down to this depth. Only data and load split them further.
   */
  public static final int MAX_GROWTH_DEPTH = 10;

  /** The number of owners of a shard in a network that is large enough. */
  public static final int OWNER_COUNT = 7;

  private Shards() {}

  /** Returns whether {@code shard} encodes a prefix of at most {@link #MAX_DEPTH} bits. */
  public static boolean isValid(long shard) {
    return shard > 0 && getDepth(shard) <= MAX_DEPTH;
  }

  /** Returns the length of the prefix. */
  public static int getDepth(long shard) {
    return Long.SIZE - 1 - Long.numberOfLeadingZeros(shard);
  }

  /** Returns the shard of length {@code depth} that contains {@code position}. */
  public static long getShardAt(long position, int depth) {
    return (POSITION_LIMIT | position) >>> (POSITION_BITS - depth);
  }

  /** Returns the lowest position in the shard. */
  public static long getStart(long shard) {
    return (shard << (POSITION_BITS - getDepth(shard))) - POSITION_LIMIT;
  }

  /** Returns one more than the highest position in the shard. */
  public static long getEnd(long shard) {
    return getStart(shard) + (POSITION_LIMIT >>> getDepth(shard));
  }

  /** Returns whether {@code position} has the shard's prefix. */
  public static boolean containsPosition(long shard, long position) {
    return getShardAt(position, getDepth(shard)) == shard;
  }

  /** Returns whether {@code inner} is {@code outer} or one of its descendants. */
  public static boolean containsShard(long outer, long inner) {
    int extraBits = getDepth(inner) - getDepth(outer);
    return extraBits >= 0 && inner >>> extraBits == outer;
  }

  /** Returns whether the two shards have a position in common. */
  public static boolean overlaps(long first, long second) {
    return containsShard(first, second) || containsShard(second, first);
  }

  /** Returns the position that the shard's target owners are closest to. */
  public static long computePoint(long shard) {
    long padding = Hashing.sipHash24().hashLong(shard).asLong();
    return getStart(shard) | (padding & ((POSITION_LIMIT >>> getDepth(shard)) - 1));
  }

  /** Returns the size of a majority of {@code ownerCount}. */
  public static int getQuorumSize(int ownerCount) {
    return ownerCount / 2 + 1;
  }

  /** Returns the prefix as binary digits; empty for the root. */
  public static String formatPrefix(long shard) {
    return Long.toBinaryString(shard).substring(1);
  }
}
