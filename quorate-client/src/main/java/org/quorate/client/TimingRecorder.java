package org.quorate.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.EnumMap;
import java.util.Map;
import org.quorate.api.TransactionId;
import org.quorate.protocol.transaction.PhaseObserver;

/**
 * Measures the {@link TransactionTimings} of one call, from its own creation on. Thread-safe. It is
 * no part of the supported API.
 */
public final class TimingRecorder implements PhaseObserver {
  private final long startNanos = System.nanoTime();
  private final Map<Phase, Long> nanosByPhase = new EnumMap<>(Phase.class);
  private long functionNanos;
  private long chargedNanos = startNanos;
  private Phase phase = Phase.ROUTE;
  private boolean isFunctionRunning;
  private int attemptCount;

  /** Starts the measurement. */
  public TimingRecorder() {}

  @Override
  public synchronized void enterPhase(Phase next) {
    chargeElapsedTime();
    phase = next;
  }

  @Override
  public synchronized void countAttempt() {
    attemptCount++;
  }

  /** Starts a request whose phases only a gateway knows. */
  public void startGatewayCommit() {
    enterPhase(Phase.COMMIT);
    countAttempt();
  }

  /** The function's time counts for no other phase, whatever the coordinator does meanwhile. */
  synchronized void setFunctionRunning(boolean isRunning) {
    chargeElapsedTime();
    isFunctionRunning = isRunning;
  }

  /** Returns the timings up to now. */
  public synchronized TransactionTimings getTimings(TransactionId id) {
    chargeElapsedTime();
    return new TransactionTimings(
        id,
        NANOSECONDS.toMillis(chargedNanos - startNanos),
        getMillis(Phase.ROUTE),
        getMillis(Phase.ADMISSION),
        getMillis(Phase.LOCK),
        NANOSECONDS.toMillis(functionNanos),
        getMillis(Phase.COMMIT),
        attemptCount);
  }

  private long getMillis(Phase measured) {
    return NANOSECONDS.toMillis(nanosByPhase.getOrDefault(measured, 0L));
  }

  private void chargeElapsedTime() {
    long elapsedNanos = System.nanoTime() - chargedNanos;
    chargedNanos += elapsedNanos;
    if (isFunctionRunning) {
      functionNanos += elapsedNanos;
    } else {
      nanosByPhase.merge(phase, elapsedNanos, Long::sum);
    }
  }
}
