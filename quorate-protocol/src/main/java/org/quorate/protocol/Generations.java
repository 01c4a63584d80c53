package org.quorate.protocol;

import java.util.Random;

/**
 * Draws the generations of invites. A restore gives partitions to a network whose issued invites
 * lack them in their genesis, and those invites are converted with the generation alone. Its number
 * therefore has a tag, so that all peers that can exchange messages have one {@link KeyLayout}.
 */
public final class Generations {
  /** The upper half of a tagged generation. Earlier releases drew all 63 bits at random. */
  private static final long PARTITIONED_TAG = 0x5be3_91c7;

  private Generations() {}

  /** Returns a generation for stores in {@code layout} that no other copy of a network has. */
  public static long drawGeneration(KeyLayout layout, Random random) {
    long bits = random.nextLong();
    return layout == KeyLayout.PARTITIONED
        ? PARTITIONED_TAG << Integer.SIZE | bits >>> Integer.SIZE
        : bits >>> 2;
  }

  /** Returns whether {@code generation} has partitions, whatever the genesis of its invites. */
  public static boolean isPartitioned(long generation) {
    return generation >>> Integer.SIZE == PARTITIONED_TAG;
  }
}
