package org.quorate.protocol;

/**
 * Arithmetic on epochs. The high 32 bits are the generation, which only the revival of a shard
 * raises. No number of handoffs takes an earlier generation past a later one.
 */
public final class Epochs {
  /** With a generation of 31 bits, the result fits the 53 bits of a JSON number. */
  private static final int DISPLAYED_GENERATION_SHIFT = 22;

  private Epochs() {}

  /** Returns the generation of {@code epoch}; 0 for a shard that was never revived. */
  public static long getGeneration(long epoch) {
    return epoch >> Integer.SIZE;
  }

  /** Returns whether {@code epoch} is that of a revived configuration. */
  public static boolean isRevivalEpoch(long epoch) {
    return epoch == computeRevivalEpoch(epoch - 1) && epoch > 0;
  }

  /** Returns the first epoch of the generation after that of {@code epoch}. */
  public static long computeRevivalEpoch(long epoch) {
    return (getGeneration(epoch) + 1) << Integer.SIZE;
  }

  /**
   * Returns the number that stands for {@code epoch} in all output. It is {@code epoch} itself
   * unless a reader of JSON would round that, and rises by 1 with each handoff. Earlier releases
   * took such a generation from the clock.
   */
  public static long computeDisplayedEpoch(long epoch) {
    long generation = getGeneration(epoch);
    return epoch < 1L << (31 + DISPLAYED_GENERATION_SHIFT)
        ? epoch
        : (generation << DISPLAYED_GENERATION_SHIFT) + (epoch - (generation << Integer.SIZE));
  }
}
