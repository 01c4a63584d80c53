package org.quorate.protocol;

import java.util.Random;

/** Paxos ballots. A drawn one is a round number followed by random bits that make it unique. */
public final class Ballots {
  /** A coordinator's first proposal, which needs no first phase. */
  public static final long FIRST_PROPOSAL = 0;

  /** A coordinator's proposal after it has confirmed a higher timestamp. */
  public static final long CONFIRMED_PROPOSAL = 1;

  /**
   * The lowest recovery ballot, which decision owners promise unasked. Any node may use it, because
   * it carries no value but ABANDON.
   */
  public static final long FIRST_RECOVERY = 2;

  private static final int RANDOM_BITS = 42;

  private Ballots() {}

  /** Returns whether {@code ballot} of an attempt's register belongs to the nodes. */
  public static boolean isRecovery(long ballot) {
    return ballot >= FIRST_RECOVERY;
  }

  /** Returns a ballot in the round after that of {@code ballot}. */
  public static long createBallotAbove(long ballot, Random random) {
    return ((ballot >>> RANDOM_BITS) + 1) << RANDOM_BITS
        | random.nextLong() >>> (Long.SIZE - RANDOM_BITS);
  }
}
