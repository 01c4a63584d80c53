package org.quorate.node.dispatch;

import com.google.common.primitives.Doubles;
import org.quorate.protocol.SheddingRanks;

/**
 * The keys that new calls have offered beyond a node's capacity. It shows a step in the load seconds
 * before the mean limit does. See journal/admission.md.
 */
final class CallBacklog {
  /** The time constant of the arrival rate. */
  private static final double AVERAGE_MILLIS = 1_000;

  /** Any call may wait behind this much work, which exceeds what a short pause leaves. */
  private static final double TOLERATED_MILLIS = 3_000;

  /** Above 1, so that the refused callers of a closed loop become waiting ones. */
  private static final double ACCEPTED_CAPACITY_RATIO = 1.1;

  private double arrivalsPerMilli;
  private double backlogKeyCount;

  void addCall(int keyCount) {
    arrivalsPerMilli += keyCount / AVERAGE_MILLIS;
    backlogKeyCount += keyCount;
  }

  void advanceTime(long elapsedMillis, double capacityPerMilli) {
    arrivalsPerMilli *= StrictMath.exp(-elapsedMillis / AVERAGE_MILLIS);
    backlogKeyCount =
        Doubles.constrainToRange(
            backlogKeyCount - capacityPerMilli * elapsedMillis,
            0,
            capacityPerMilli * (TOLERATED_MILLIS + AVERAGE_MILLIS));
  }

  /** Returns the highest first rank with which a call should wait, or 0 if any may. */
  int computeMaxFirstRank(double capacityPerMilli) {
    double acceptedFraction = ACCEPTED_CAPACITY_RATIO * capacityPerMilli / arrivalsPerMilli;
    return backlogKeyCount > capacityPerMilli * TOLERATED_MILLIS && acceptedFraction < 1
        ? (int) Math.ceil(acceptedFraction * SheddingRanks.MAX_RANK)
        : 0;
  }
}
