package org.quorate.protocol.transaction;

import java.util.function.LongSupplier;
import org.quorate.protocol.transaction.commit.AttemptFailure.Kind;

/**
 * The recovery delay of one call's attempts. An attempt keeps its locks for 3 such delays while its
 * function runs, so the delay doubles for a slow function as it does for a slow coordinator.
 */
final class RecoveryDelay {
  static final int MIN_MILLIS = 400;
  private static final int MAX_MILLIS = 6_000;
  private static final int MAX_DOUBLING_COUNT = 4;

  /** A function gets at least 4.5 s with this delay. Its rivals wait for that long. */
  private static final int SLOW_FUNCTION_MILLIS = 1_500;

  private final LongSupplier slowRoundTripMillis;
  private int doublingCount;

  RecoveryDelay(LongSupplier slowRoundTripMillis) {
    this.slowRoundTripMillis = slowRoundTripMillis;
  }

  int getMillis() {
    long baseMillis = Math.max(slowRoundTripMillis.getAsLong(), MIN_MILLIS);
    return (int) Math.min(baseMillis << Math.min(doublingCount, MAX_DOUBLING_COUNT), MAX_MILLIS);
  }

  /** Doubles the delay if an attempt has ended with {@code kind} because it was too short. */
  void recordFailure(Kind kind) {
    if (kind == Kind.RECOVERED || (kind == Kind.IDLE && getMillis() < SLOW_FUNCTION_MILLIS)) {
      doublingCount++;
    }
  }
}
