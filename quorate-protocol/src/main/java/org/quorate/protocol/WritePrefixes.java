package org.quorate.protocol;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.SortedSet;
import java.util.TreeSet;

/** The encoding of a set of positions by their first 16 bits, in ascending order. */
public final class WritePrefixes {
  /** The number of different prefixes. */
  public static final int PREFIX_COUNT = 1 << Character.SIZE;

  private static final int SHIFT = Shards.POSITION_BITS - Character.SIZE;

  private WritePrefixes() {}

  /** Returns the distinct prefixes of {@code positions}. */
  public static ByteString encodePositions(Iterable<Long> positions) {
    SortedSet<Character> prefixes = new TreeSet<>();
    for (long position : positions) {
      prefixes.add((char) (position >>> SHIFT));
    }
    ByteBuffer encoded = ByteBuffer.allocate(prefixes.size() * Character.BYTES);
    prefixes.forEach(encoded::putChar);
    return ByteString.copyFrom(encoded.array());
  }

  /** Returns the prefixes in {@code encoded}. It ignores an odd byte, which a member can store. */
  public static char[] decodePrefixes(ByteString encoded) {
    char[] prefixes = new char[encoded.size() / Character.BYTES];
    encoded.asReadOnlyByteBuffer().asCharBuffer().get(prefixes);
    return prefixes;
  }
}
