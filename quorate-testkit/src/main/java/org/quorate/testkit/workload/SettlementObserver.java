package org.quorate.testkit.workload;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import org.quorate.api.Outcome;
import org.quorate.api.TransactionId;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Shards;
import org.quorate.protocol.runtime.Scheduler;
import org.quorate.testkit.history.CallRecorder;
import org.quorate.testkit.history.Operation;
import org.quorate.testkit.profile.NetworkProfile;

/**
 * Measures when a transaction without a result settles. It polls the receipt with a read that
 * prompts no recovery, so each time is an upper bound.
 */
final class SettlementObserver {
  /** Few polls, because most transactions settle at once or when their abort timer fires. */
  private static final List<Integer> POLL_SECONDS = List.of(3, 10, 17, 19, 22, 25, 28, 30, 35);

  /** An owner that runs for this long after a lock request has told the decision owners. */
  private static final long MAX_REPORT_MICROS = 5_000_000;

  private static final long POLL_TIMEOUT_MILLIS = 2_000;
  private static final long MAX_OBSERVATION_MILLIS = 600_000;
  private static final double LOCK_SAMPLE_FRACTION = 0.2;

  private final Workload workload;
  private final Scheduler scheduler;
  private final Random random;
  private final Client client;
  private final PendingCount pending;

  SettlementObserver(
      Workload workload, Scheduler scheduler, Random random, Client client, PendingCount pending) {
    this.workload = workload;
    this.scheduler = scheduler;
    this.random = random;
    this.client = client;
    this.pending = pending;
  }

  /**
   * Polls the ID of {@code call}, which has just finished, until it settles.
   *
   * @param grants the owners that have granted it a lock. With none, no node has anything to
   *     settle, and none writes a receipt until it is asked.
   */
  void observeSettlement(
      CallRecorder call, CallGrants grants, String group, Measurements measurements) {
    pending.increment();
    new Observation(call, grants, group, measurements).schedulePoll(0);
  }

  /**
   * For a sample of calls, times a snapshot of {@code keys}, which owners hold while the records
   * are locked. The read starts once the lock requests have arrived, and includes its validation.
   */
  void sampleLockRelease(List<String> keys, Measurements measurements) {
    if (random.nextDouble() >= LOCK_SAMPLE_FRACTION) {
      return;
    }
    pending.increment();
    long silentMicros = workload.getMicros();
    // With no staleness to use, this read too waits for the locks, but sets no barrier.
    Duration maxStaleness =
        workload.profile().app().reads().maxStalenessMs() > 0 ? Duration.ZERO : null;
    NetworkProfile network = workload.profile().network();
    int delayMillis = network.maxDelayMs() + network.jitterMs() - network.minDelayMs();
    Futures.consumeResult(
        scheduler,
        Futures.waitMillis(scheduler, delayMillis)
            .thenCompose(unused -> client.readSnapshot(keys, maxStaleness)),
        records -> {
          measurements
              .getHistogram("vanished.lock_release")
              .addLatency(
                  records.isPresent()
                      ? workload.getElapsedMillis(silentMicros)
                      : LatencyHistogram.INFINITE);
          pending.decrement();
        });
  }

  private final class Observation {
    private final TransactionId id;
    private final CallGrants grants;
    private final boolean hasResult;
    private final String group;
    private final Measurements measurements;

    /** The recorded end of the call. The checker applies no outage that starts later to it. */
    private final long silentMicros;

    /** When the time limit began: then, or at the end of the profile's latest outage. */
    private long limitStartMicros;

    /** The start of the latest poll in which a quorum had no receipt. */
    private long unsettledMicros;

    private int failedPollCount;

    /** Until when polling continues after an outage, from which the time limit starts anew. */
    private long lastPollMicros;

    Observation(CallRecorder call, CallGrants grants, String group, Measurements measurements) {
      this.id = call.getId();
      this.silentMicros = call.getEndMicros();
      this.limitStartMicros = silentMicros;
      this.grants = grants;
      this.hasResult = call.hasResult();
      this.group = group;
      this.measurements = measurements;
    }

    void schedulePoll(int pollIndex) {
      long dueMicros = limitStartMicros + POLL_SECONDS.get(pollIndex) * 1_000_000L;
      scheduler.schedule(workload.getRemainingMillis(dueMicros), () -> pollReceipt(pollIndex));
    }

    private void pollReceipt(int pollIndex) {
      // Most vanished calls of an overload are shed, and their polls would add to it.
      if (grants.isEmpty() && pollIndex < POLL_SECONDS.indexOf(25)) {
        schedulePoll(pollIndex + 1);
        return;
      }
      long startMicros = workload.getMicros();
      client
          .getCoordinator()
          .peekOutcome(
              id,
              POLL_TIMEOUT_MILLIS,
              outcome -> {
                if (outcome != Outcome.UNKNOWN) {
                  recordSettlement(workload.getMicros(), outcome);
                  finishObservation(outcome, workload.getElapsedMillis(silentMicros));
                  return;
                }
                unsettledMicros = startMicros;
                failedPollCount = 0;
                continuePolling(pollIndex);
              },
              () -> {
                // A poll without a quorum says nothing about the receipt. Two in a row suggest an
                // outage.
                if (++failedPollCount > 1) {
                  lastPollMicros =
                      workload.getMicros() + Collections.max(POLL_SECONDS) * 1_000_000L;
                }
                continuePolling(pollIndex);
              });
    }

    private void continuePolling(int pollIndex) {
      List<OutageLog.Entry> outages = workload.outages().listOutagesSince(limitStartMicros);
      boolean isPostponed =
          POLL_SECONDS.get(pollIndex) >= 30
              && !outages.isEmpty()
              && isKnownOnlyToVictims(outages.get(0));
      if (pollIndex + 1 < POLL_SECONDS.size() && !isPostponed) {
        schedulePoll(pollIndex + 1);
      } else if (!outages.isEmpty()) {
        pollAfterOutage(outages.get(0));
      } else if (workload.getMicros() < lastPollMicros
          && workload.getElapsedMillis(silentMicros) < MAX_OBSERVATION_MILLIS) {
        scheduler.schedule(POLL_TIMEOUT_MILLIS, () -> pollReceipt(pollIndex));
      } else {
        resolveOutcome();
      }
    }

    /** A client that has got an unknown result has to abort the ID itself. */
    private boolean isKnownOnlyToVictims(OutageLog.Entry outage) {
      long leadMicros = outage.interval().startMicros() - silentMicros;
      return !hasResult
          && Math.abs(leadMicros) < MAX_REPORT_MICROS
          && grants.isKnownOnlyTo(outage.isVictim());
    }

    /** Resolving the ID now would hide whether it settles by itself once {@code outage} is over. */
    private void pollAfterOutage(OutageLog.Entry outage) {
      if (!outage.endMicros().isDone()) {
        scheduler.schedule(POLL_TIMEOUT_MILLIS, () -> pollAfterOutage(outage));
        return;
      }
      limitStartMicros = outage.endMicros().join();

      if (isKnownOnlyToVictims(outage)) {
        // Only victims know the ID. The smallest shard around its receipt excuses no other ID.
        long position =
            Keys.computePosition(Keys.getReceiptKey(ByteString.copyFrom(id.toByteArray())));
        workload
            .recorder()
            .recordOperation(
                new Operation.PartialOutage(
                    silentMicros,
                    limitStartMicros,
                    List.of(Shards.getShardAt(position, Shards.MAX_DEPTH)),
                    List.of()));
      }
      schedulePoll(0);
    }

    private void recordSettlement(long latestMicros, Outcome outcome) {
      workload
          .recorder()
          .recordOperation(
              new Operation.Settlement(id.uuid(), unsettledMicros, latestMicros, outcome));
    }

    /** Forces an outcome, so that the audit reads a final state. */
    private void resolveOutcome() {
      long startMicros = workload.getMicros();
      client
          .getCoordinator()
          .resolveOutcome(
              id,
              Workload.TIMEOUT_MILLIS,
              outcome -> {
                workload.recorder().recordResolution(client.getId(), id, startMicros, outcome);
                judgeMissingReceipt(outcome);
              });
    }

    private void judgeMissingReceipt(Outcome outcome) {
      if (outcome == Outcome.ABORTED && grants.isEmpty()) {
        measurements.addCount("never_locked", 1);
        pending.decrement();
      } else {
        recordSettlement(Operation.NEVER, Outcome.UNKNOWN);
        finishObservation(outcome, LatencyHistogram.INFINITE);
      }
    }

    private void finishObservation(Outcome outcome, int settleMillis) {
      measurements.addCount(group + ".outcome." + outcome.name().toLowerCase(Locale.ROOT), 1);
      measurements.getHistogram(group + ".settle").addLatency(settleMillis);
      pending.decrement();
    }
  }
}
