package org.quorate.node.storage;

import com.google.common.collect.ImmutableListMultimap;
import org.jspecify.annotations.Nullable;

/**
 * Corrects one or two damaged bytes of a block, which would otherwise cost all of its rows.
 *
 * <p>CRC-32 is linear, so the difference between the actual and the expected checksum depends only
 * on the error and its distance from the end. One in 4,000 other errors has the difference of some
 * single byte, and about 125 pairs of bytes have any given difference, so the block's own
 * fingerprint has to confirm the result.
 */
final class BlockCorrector {
  /** The reflected polynomial of CRC-32. */
  private static final int POLYNOMIAL = 0xedb88320;

  private BlockCorrector() {}

  /**
   * Returns the block with {@code checksum} that differs from {@code page} in one byte, or null.
   */
  static byte @Nullable [] correctBlock(int pageId, byte[] page, int checksum) {
    int syndrome = PageTable.computeChecksum(pageId, page) ^ checksum;
    for (int offset = page.length - 1; offset >= 0; offset--) {
      syndrome = reverseByte(syndrome);
      if (syndrome >>> Byte.SIZE == 0) {
        byte[] corrected = page.clone();
        corrected[offset] ^= (byte) syndrome;
        if (isOriginalBlock(pageId, corrected, checksum)) {
          return corrected;
        }
      }
    }
    return null;
  }

  /**
   * Like {@link #correctBlock}, for two bytes. It takes a million steps: for each error and
   * distance, it looks for the offsets at which one more byte explains the rest of the syndrome.
   */
  static byte @Nullable [] correctTwoBytes(int pageId, byte[] page, int checksum) {
    int[] syndromes = new int[page.length];
    ImmutableListMultimap.Builder<Integer, Integer> builder = ImmutableListMultimap.builder();
    int syndrome = PageTable.computeChecksum(pageId, page) ^ checksum;
    for (int offset = page.length - 1; offset >= 0; offset--) {
      syndrome = reverseByte(syndrome);
      syndromes[offset] = syndrome;
      builder.put(syndrome >>> Byte.SIZE, offset);
    }
    ImmutableListMultimap<Integer, Integer> offsetsByHighBits = builder.build();
    for (int error = 1; error < 1 << Byte.SIZE; error++) {
      int register = error;
      for (int distance = 1; distance < page.length; distance++) {
        register = reverseByte(register);
        for (int offset : offsetsByHighBits.get(register >>> Byte.SIZE)) {
          if (offset + distance < page.length) {
            byte[] corrected = page.clone();
            corrected[offset] ^= (byte) (syndromes[offset] ^ register);
            corrected[offset + distance] ^= (byte) error;
            if (isOriginalBlock(pageId, corrected, checksum)) {
              return corrected;
            }
          }
        }
      }
    }
    return null;
  }

  private static boolean isOriginalBlock(int pageId, byte[] page, int checksum) {
    return PageTable.computeChecksum(pageId, page) == checksum
        && BlockPage.hasValidFingerprint(page);
  }

  /** Returns the CRC register that one zero byte turns into {@code register}. */
  private static int reverseByte(int register) {
    int previous = register;
    for (int bitIndex = 0; bitIndex < Byte.SIZE; bitIndex++) {
      previous = previous < 0 ? ((previous ^ POLYNOMIAL) << 1) | 1 : previous << 1;
    }
    return previous;
  }
}
