package org.quorate.api;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Longs;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A number that is the sum of several records, its <em>stripes</em>, and so takes more additions a
 * second than one record. Stripe 7 of the counter {@code fees} has the key {@code fees/7}.
 *
 * <pre>{@code
 * StripedCounter fees = new StripedCounter("fees", 64);
 * client.runTransaction(transaction -> transaction.add(fees.pickKey(), 1));
 * long total = client.withMaxStaleness(Duration.ofSeconds(5)).getSum(fees);
 * }</pre>
 *
 * <p>A bound of an addition applies to its stripe alone. To withdraw, read the stripes, and
 * subtract from each at most its value. The count may be raised later, for the readers first.
 *
 * @param stripeCount from 1 to {@link Limits#MAX_STALE_RECORD_COUNT}
 */
public record StripedCounter(String name, int stripeCount) {
  /**
   * Validates the fields.
   *
   * @throws IllegalArgumentException if {@code stripeCount} or a key breaks one of the {@link
   *     Limits}
   */
  public StripedCounter {
    checkArgument(!name.isEmpty(), "the name of the counter is empty");
    checkArgument(
        stripeCount >= 1 && stripeCount <= Limits.MAX_STALE_RECORD_COUNT,
        "the stripe count must be from 1 to %s, got %s",
        Limits.MAX_STALE_RECORD_COUNT,
        stripeCount);
    Limits.checkKey(formatKey(name, stripeCount - 1));
  }

  /** Returns the key of a random stripe. The retry of a fixed request needs the same key. */
  public String pickKey() {
    return formatKey(name, ThreadLocalRandom.current().nextInt(stripeCount));
  }

  /** Returns the keys of all stripes. */
  public List<String> listKeys() {
    List<String> keys = new ArrayList<>(stripeCount);
    for (int index = 0; index < stripeCount; index++) {
      keys.add(formatKey(name, index));
    }
    return keys;
  }

  /**
   * Returns the sum of the stripes in {@code snapshot}, which has {@link #listKeys}. An absent
   * record counts as 0.
   *
   * @throws IllegalArgumentException if a stripe or the sum is not a 64-bit integer
   */
  public long computeSum(Map<String, VersionedValue> snapshot) {
    BigInteger sum = BigInteger.ZERO;
    for (String key : listKeys()) {
      VersionedValue record = snapshot.get(key);
      if (record == null) {
        throw new IllegalArgumentException("the snapshot lacks the stripe \"" + key + "\"");
      }
      String text = record.getString();
      Long number = text == null ? Long.valueOf(0) : Longs.tryParse(text);
      if (number == null) {
        throw new IllegalArgumentException(
            "the stripe \"" + key + "\" is not a decimal 64-bit integer");
      }
      sum = sum.add(BigInteger.valueOf(number));
    }
    checkArgument(
        sum.bitLength() < Long.SIZE, "the sum of \"%s\" is %s, which exceeds 64 bits", name, sum);
    return sum.longValue();
  }

  private static String formatKey(String name, int index) {
    return name + "/" + index;
  }
}
