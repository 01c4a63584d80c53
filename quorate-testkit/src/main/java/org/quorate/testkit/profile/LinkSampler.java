package org.quorate.testkit.profile;

import com.google.protobuf.ByteString;
import java.util.Random;
import java.util.SplittableRandom;

/**
 * The delay and loss model. It has no state, so processes that share a seed agree on the delay of
 * each pair of peers and on the times of loss bursts.
 */
public record LinkSampler(NetworkProfile profile, long seed) {
  /** The result of {@link #sampleDelayMillis} for a lost datagram. */
  public static final long LOST = -1;

  /**
   * Returns the one-way delay of one datagram between two public keys, or {@link #LOST}.
   *
   * @param nowMillis a clock that all peers share; it positions the loss bursts
   */
  public long sampleDelayMillis(
      ByteString senderKey, ByteString receiverKey, long nowMillis, Random random) {
    boolean lost =
        profile.lossBurstMs() == 0
            ? random.nextDouble() < profile.lossFraction()
            : isInLossBurst(senderKey, nowMillis) || isInLossBurst(receiverKey, nowMillis);
    return lost
        ? LOST
        : computePairDelayMillis(senderKey, receiverKey) + random.nextInt(profile.jitterMs() + 1);
  }

  /** Returns the fixed part of the one-way delay, which is the same in both directions. */
  public long computePairDelayMillis(ByteString firstKey, ByteString secondKey) {
    int first = firstKey.hashCode();
    int second = secondKey.hashCode();
    double uniform = hashToUniform(Math.min(first, second), Math.max(first, second));
    return profile.minDelayMs()
        + Math.round(uniform * (profile.maxDelayMs() - profile.minDelayMs()));
  }

  /** A burst takes out one peer's access link, so it hits all of that peer's traffic at once. */
  private boolean isInLossBurst(ByteString key, long nowMillis) {
    double linkLossFraction = 1 - Math.sqrt(1 - profile.lossFraction());
    long window = Math.floorDiv(nowMillis + key.hashCode(), profile.lossBurstMs());
    return hashToUniform(key.hashCode(), window) < linkLossFraction;
  }

  private double hashToUniform(long first, long second) {
    return new SplittableRandom(mixBits(mixBits(seed) + first) + second).nextDouble();
  }

  private static long mixBits(long value) {
    return new SplittableRandom(value).nextLong();
  }
}
