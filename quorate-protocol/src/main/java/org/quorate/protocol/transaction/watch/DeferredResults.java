package org.quorate.protocol.transaction.watch;

import com.google.common.collect.ImmutableList;
import java.util.LinkedHashMap;
import java.util.Map;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.runtime.Timer;

/**
 * The results of a client's calls that wait for the next delivery of one of its watches. A watch
 * discards a snapshot that such a result overtakes, so a stream of them would starve it.
 */
final class DeferredResults {
  private static final long MAX_DELAY_MILLIS = 5_000;

  /** Lets the listener start. It may itself wait for a call. */
  private static final long LISTENER_START_MILLIS = 100;

  private final PeerContext context;

  /** Has at most one entry for each running call. */
  private final Map<Runnable, Timer> timersByResult = new LinkedHashMap<>();

  private Timer stopTimer = Timer.NONE;
  private boolean isDeferring;

  DeferredResults(PeerContext context) {
    this.context = context;
  }

  boolean isDeferring() {
    return isDeferring;
  }

  /** Reports the results so far, which the next read includes, and defers later ones. */
  void restartDeferral() {
    stopDeferral();
    isDeferring = true;
  }

  /** Runs {@code report} at the end of the deferral, or after half of {@code remainingMillis}. */
  void addResult(Runnable report, long remainingMillis) {
    long delayMillis = Math.min(Math.max(remainingMillis / 2, 0), MAX_DELAY_MILLIS);
    timersByResult.put(report, context.schedule(delayMillis, () -> reportResult(report)));
  }

  /** Notes that the watch has passed a snapshot to its listener. */
  void scheduleStop() {
    if (isDeferring) {
      stopTimer = context.schedule(LISTENER_START_MILLIS, this::stopDeferral);
    }
  }

  void stopDeferral() {
    isDeferring = false;
    stopTimer.cancel();
    ImmutableList.copyOf(timersByResult.keySet()).forEach(this::reportResult);
  }

  private void reportResult(Runnable report) {
    Timer timer = timersByResult.remove(report);
    if (timer != null) {
      timer.cancel();
      report.run();
    }
  }
}
