package org.quorate.node.dispatch;

import com.google.common.collect.ImmutableList;
import org.quorate.protocol.SheddingRanks;
import org.quorate.protocol.SheddingRanks.RankClass;
import org.quorate.protocol.wire.AdmissionLimit;
import org.quorate.protocol.wire.AdmissionRequest;

/** The rates at which calls ask a node for admission, which turn its budget into a limit. */
final class OfferedCalls {
  /** More queries of overdue calls for each new call are a standing queue. */
  private static final double MAX_OVERDUE_FRACTION = 0.5;

  /** A rejected first round costs about this part of an admitted call. */
  private static final double REJECTION_COST_FRACTION = 0.12;

  /** Beyond about this part of the node's time, the inbound queue drops first rounds unread. */
  private static final double MAX_REJECTION_FRACTION = 0.4;

  private final OfferedRate transactions = new OfferedRate();
  private final OfferedRate retries = new OfferedRate();
  private final OfferedRate reads = new OfferedRate();
  private final OfferedRate readRetries = new OfferedRate();
  private final OfferedRate overdueRetries = new OfferedRate();
  private final OfferedRate rejections = new OfferedRate();
  private final DemandBacklog transactionBacklog = new DemandBacklog();

  /** Counts the transactions too, because they outrank the reads. */
  private final DemandBacklog readBacklog = new DemandBacklog();

  /** The part of the transactions' class that the limit admits. */
  private double admittedFraction = 1;

  /** Counts {@code keyCount} keys of calls. {@code query} is empty for a first round. */
  void addOffer(int rank, int keyCount, AdmissionRequest query) {
    boolean isRead = RankClass.findClass(rank) == RankClass.READ;
    if (query.getRetryCount() == 0) {
      (isRead ? reads : transactions).addOffer(keyCount);
    } else if (isRead) {
      readRetries.addOffer(keyCount);
    } else {
      // Its narrower range of ranks gives it the chances of that many calls.
      retries.addOffer(keyCount * Math.min(query.getRetryCount(), 1 / admittedFraction));
    }
    if (query.getIsOverdue()) {
      overdueRetries.addOffer(keyCount);
    }
  }

  void addRejection(int keyCount) {
    rejections.addOffer(keyCount);
  }

  /**
   * Adds the offers of the last {@code elapsedMillis} to the averages.
   *
   * @param isClosed whether the queueing delay leaves almost no budget
   */
  void endInterval(long elapsedMillis, double capacityPerMilli, boolean isClosed) {
    for (OfferedRate offers :
        ImmutableList.of(transactions, retries, reads, readRetries, overdueRetries, rejections)) {
      offers.endInterval(elapsedMillis);
    }
    boolean hasStandingQueue =
        overdueRetries.getKeysPerMilli()
            > MAX_OVERDUE_FRACTION * (transactions.getKeysPerMilli() + reads.getKeysPerMilli());
    double loadRatio = transactions.getKeysPerMilli() / capacityPerMilli;
    transactionBacklog.addInterval(elapsedMillis, loadRatio, isClosed, hasStandingQueue);
    loadRatio += reads.getKeysPerMilli() / capacityPerMilli;
    readBacklog.addInterval(elapsedMillis, loadRatio, isClosed, hasStandingQueue);
  }

  /**
   * Returns the part of the capacity that rejections take. They end as the clients learn of the
   * overload, long before a correction of the capacity could follow them.
   */
  double computeRejectionFraction(double capacityPerMilli) {
    return Math.min(
        REJECTION_COST_FRACTION * rejections.getKeysPerMilli() / capacityPerMilli,
        MAX_REJECTION_FRACTION);
  }

  /**
   * Returns the limit that admits about {@code keysPerMilli}.
   *
   * @param admitsAny false if the node also rejects the calls that a query has admitted
   */
  AdmissionLimit computeLimit(double keysPerMilli, boolean admitsAny) {
    AdmissionLimit.Builder next =
        AdmissionLimit.newBuilder().setMaxRank(admitsAny ? findMaxRank(keysPerMilli) : 0);
    if (transactionBacklog.isSustained()) {
      next.setMaxWaitMillis(transactionBacklog.getMaxWaitMillis());
    } else if (readBacklog.isSustained()) {
      next.setMaxDeferredRank(RankClass.TRANSACTION.getMaxRank())
          .setMaxWaitMillis(readBacklog.getMaxWaitMillis());
    } else {
      next.setMaxDeferredRank(SheddingRanks.MAX_RANK).setMaxWaitMillis(Integer.MAX_VALUE);
    }
    return next.build();
  }

  /** Returns the rank up to which {@code keysPerMilli} are offered. A class's ranks are uniform. */
  private int findMaxRank(double keysPerMilli) {
    double offeredPerMilli = transactions.getKeysPerMilli() + retries.getKeysPerMilli();
    if (keysPerMilli <= offeredPerMilli) {
      admittedFraction = keysPerMilli > 0 ? keysPerMilli / offeredPerMilli : 0;
      return RankClass.TRANSACTION.interpolateRank(admittedFraction);
    }
    admittedFraction = 1;
    return RankClass.READ.interpolateRank(
        Math.min(
            (keysPerMilli - offeredPerMilli)
                / (reads.getKeysPerMilli() + readRetries.getKeysPerMilli()),
            1));
  }
}
