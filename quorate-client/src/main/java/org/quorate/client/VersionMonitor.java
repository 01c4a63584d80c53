package org.quorate.client;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.runtime.Scheduler;
import org.quorate.protocol.runtime.Timer;
import org.quorate.transport.VersionMismatch;

/**
 * Decides when only nodes of another wire version answer. One such node may be an exception, so the
 * others are probed first. Used on the event loop.
 */
final class VersionMonitor {
  private static final long PROBE_MILLIS = 3_000;

  private final Scheduler scheduler;
  private final LongConsumer probeSender;
  private final Consumer<IncompatibleVersionException> onIncompatible;

  /** The operations that start at the end of the probe, unless they have failed by then. */
  private final List<Runnable> waitingStarts = new ArrayList<>();

  private @Nullable Timer probeTimer;
  private @Nullable VersionMismatch latestMismatch;
  private long mismatchCount;
  private long arrivalCount;
  private boolean isIncompatible;

  VersionMonitor(
      Scheduler scheduler,
      LongConsumer probeSender,
      Consumer<IncompatibleVersionException> onIncompatible) {
    this.scheduler = scheduler;
    this.probeSender = probeSender;
    this.onIncompatible = onIncompatible;
  }

  /** Records a message, which only a peer of this wire version can send. */
  void recordArrival() {
    arrivalCount++;
    isIncompatible = false;
    if (probeTimer != null) {
      probeTimer.cancel();
      finishProbe(null);
    }
  }

  void recordMismatch(VersionMismatch mismatch) {
    latestMismatch = mismatch;
    mismatchCount++;
    // A late answer to one probe must not start the next.
    if (!isIncompatible) {
      startProbe();
    }
  }

  /** Runs {@code start} now, or after a new probe if the latest one found only other versions. */
  void runAfterProbe(Runnable start) {
    if (isIncompatible) {
      waitingStarts.add(start);
      startProbe();
    } else {
      start.run();
    }
  }

  /** Returns a check whose result is an error if only other versions have answered since now. */
  Supplier<@Nullable IncompatibleVersionException> startObservation() {
    long earlierArrivalCount = arrivalCount;
    long earlierMismatchCount = mismatchCount;
    return () ->
        arrivalCount == earlierArrivalCount && mismatchCount > earlierMismatchCount
            ? new IncompatibleVersionException(requireNonNull(latestMismatch))
            : null;
  }

  private void startProbe() {
    if (probeTimer == null) {
      Supplier<@Nullable IncompatibleVersionException> observation = startObservation();
      probeTimer = scheduler.schedule(PROBE_MILLIS, () -> finishProbe(observation.get()));
      probeSender.accept(PROBE_MILLIS);
    }
  }

  private void finishProbe(@Nullable IncompatibleVersionException error) {
    probeTimer = null;
    isIncompatible = error != null;
    if (error != null) {
      onIncompatible.accept(error);
    }
    List<Runnable> starts = new ArrayList<>(waitingStarts);
    waitingStarts.clear();
    starts.forEach(Runnable::run);
  }
}
