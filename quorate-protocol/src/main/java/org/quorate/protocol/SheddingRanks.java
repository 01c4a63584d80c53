package org.quorate.protocol;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.hash.Hashing;
import java.util.Comparator;
import org.quorate.protocol.wire.AdmissionLimit;
import org.quorate.protocol.wire.DelegationRequest;
import org.quorate.protocol.wire.Message;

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
          .thenComparingInt(AdmissionLimit::getMaxDeferredRank);

  /** One read in this many has a transaction's rank, so that transactions never exclude all. */
  private static final int READS_PER_PROMOTION = 16;

  /** A range of ranks. Owners reject all of a later class before any of an earlier one. */
  public enum RankClass {
    TRANSACTION(MIN_RANK, MAX_RANK / 2),
    READ(MAX_RANK / 2 + 1, MAX_RANK);

    private final int minRank;
    private final int maxRank;

    RankClass(int minRank, int maxRank) {
      this.minRank = minRank;
      this.maxRank = maxRank;
    }

    /** Returns the class of {@code rank}, or the first for a rank below all classes. */
    public static RankClass findClass(int rank) {
      return rank <= TRANSACTION.maxRank ? TRANSACTION : READ;
    }

    public int getMaxRank() {
      return maxRank;
    }

    /** Returns the rank below which {@code fraction} of this class lies. */
    public int interpolateRank(double fraction) {
      return minRank + (int) (fraction * (maxRank - minRank));
    }
  }

  private SheddingRanks() {}

  /** Returns a rank that is uniform within its class over the seeds. */
  public static int computeRank(RankClass rankClass, long seed) {
    long hash = Hashing.murmur3_128().hashLong(seed).asLong();
    return (hash % READS_PER_PROMOTION == 0 ? RankClass.TRANSACTION : rankClass)
        .interpolateRank((double) (hash >>> Integer.SIZE) / (1L << Integer.SIZE));
  }

  /**
   * Returns the rank with which the transport carries {@code message}. Two kinds are never
   * rejected, but come last: a request for routes, which is a new client's first contact or follows
   * a dropped first round, and the keepalive of a step that its delegate has not yet accepted.
   */
  public static int getRank(Message message) {
    DelegationRequest step = message.getDelegationRequest();
    if (message.hasRouteRequest()
        || (step.getKind() == DelegationRequest.Kind.KEEPALIVE && step.getNonce() == 0)) {
      return MAX_RANK;
    }
    return message.hasAdmissionRequest()
        ? message.getAdmissionRequest().getRank()
        : message.getSheddingRank();
  }

  /** Returns {@code limit} as that of a minority, which defers a call but never refuses it. */
  public static AdmissionLimit removeRefusal(AdmissionLimit limit) {
    return limit.toBuilder().setMaxWaitMillis(Integer.MAX_VALUE).build();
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
