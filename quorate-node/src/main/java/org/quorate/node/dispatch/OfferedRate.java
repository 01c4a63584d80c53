package org.quorate.node.dispatch;

/** The rate of offered keys, averaged over about 64 offers, but over 150 to 1,000 ms. */
final class OfferedRate {
  private static final double MIN_AVERAGE_MILLIS = 150;
  private static final double MAX_AVERAGE_MILLIS = 1_000;
  private static final double AVERAGED_OFFER_COUNT = 64;

  private int intervalOfferCount;
  private double intervalKeyCount;
  private double keyCount;
  private double durationMillis = MIN_AVERAGE_MILLIS;

  void addOffer(double offeredKeyCount) {
    intervalOfferCount++;
    intervalKeyCount += offeredKeyCount;
  }

  /** Adds the offers of the last {@code elapsedMillis} to the average. */
  void endInterval(long elapsedMillis) {
    double decay =
        StrictMath.exp(
            -Math.min(
                elapsedMillis / MAX_AVERAGE_MILLIS + intervalOfferCount / AVERAGED_OFFER_COUNT,
                elapsedMillis / MIN_AVERAGE_MILLIS));
    // With its full weight, an idle time would hide the surge that follows it.
    double weight = Math.min(MIN_AVERAGE_MILLIS / elapsedMillis, 1);
    keyCount = keyCount * decay + intervalKeyCount * weight;
    durationMillis = durationMillis * decay + elapsedMillis * weight;
    intervalOfferCount = 0;
    intervalKeyCount = 0;
  }

  double getKeysPerMilli() {
    return keyCount / durationMillis;
  }
}
