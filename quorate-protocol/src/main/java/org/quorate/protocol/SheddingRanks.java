package org.quorate.protocol;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.hash.Hashing;
import java.util.Comparator;
import org.quorate.protocol.wire.AdmissionLimit;

/**
 * The order in which overloaded owners reject new calls. All requests of one round carry the same
 * rank and owners reject the highest ranks, so they agree on which calls get a quorum.
 */
public final class SheddingRanks {
  /** The rank of a request that is never rejected. */
  public static final int EXEMPT = 0;

  /** The rank of a call that has asked first. Only an owner that admits nothing rejects it. */
  public static final int ADMITTED = 1;

  /** The lowest rank of any other call. */
  public static final int MIN_RANK = 2;

  /** The highest rank. */
  public static final int MAX_RANK = (1 << 14) - 1;

  /** Orders limits from the strictest. */
  public static final Comparator<AdmissionLimit> LIMIT_ORDER =
      Comparator.comparingInt(AdmissionLimit::getMaxRank)
          .thenComparingInt(AdmissionLimit::getMeanMaxRank);

  private SheddingRanks() {}

  /** Returns a rank that is uniform in [{@link #MIN_RANK}, {@link #MAX_RANK}] over the seeds. */
  public static int computeRank(long seed) {
    int hash = Hashing.murmur3_32_fixed().hashLong(seed).asInt();
    return MIN_RANK + Math.floorMod(hash, MAX_RANK - MIN_RANK + 1);
  }

  /**
   * Checks a rank from a peer.
   *
   * @throws IllegalArgumentException if {@code rank} is out of range
   */
  public static void checkRank(int rank) {
    checkArgument(
        rank >= 0 && rank <= MAX_RANK, "shedding rank must be in [0, %s], got %s", MAX_RANK, rank);
  }
}
