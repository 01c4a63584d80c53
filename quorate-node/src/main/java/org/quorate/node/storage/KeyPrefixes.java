package org.quorate.node.storage;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;

/** Searches sorted keys through an array of their first 8 bytes, which saves cache misses. */
final class KeyPrefixes {
  private KeyPrefixes() {}

  /** Returns a number whose signed order does not contradict the order of the keys. */
  static long computePrefix(byte[] key) {
    return Longs.fromByteArray(Bytes.ensureCapacity(key, Long.BYTES, 0)) ^ Long.MIN_VALUE;
  }

  /**
   * Returns the index of {@code key} among {@code keyCount} keys, or the complement of its
   * insertion point. {@code comparison} compares the key at an index with {@code key}.
   */
  static int searchKey(long[] prefixes, int keyCount, byte[] key, IntUnaryOperator comparison) {
    long prefix = computePrefix(key);
    int low = 0;
    int high = keyCount;
    while (low < high) {
      int middle = (low + high) >>> 1;
      int order =
          prefixes[middle] == prefix
              ? comparison.applyAsInt(middle)
              : Long.compare(prefixes[middle], prefix);
      if (order == 0) {
        return middle;
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return ~low;
  }

  /** Returns the index of the last of {@code keys} that is not above {@code key}, or -1. */
  static int findFloorIndex(long[] prefixes, int keyCount, byte[] key, IntFunction<byte[]> keys) {
    int result =
        searchKey(
            prefixes, keyCount, key, index -> BlockPage.KEY_ORDER.compare(keys.apply(index), key));
    return result < 0 ? ~result - 1 : result;
  }
}
