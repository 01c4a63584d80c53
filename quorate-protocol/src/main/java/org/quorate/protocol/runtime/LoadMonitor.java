package org.quorate.protocol.runtime;

import com.google.common.primitives.Longs;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Peer;

/**
 * A peer's one overload signal: how long inbound work waits for its loop, disk or memory.
 *
 * <p>R11: falling behind never adds work. A timeout that starts work first waits out {@link
 * #getDelayMillis}, and the work runs within {@link #scaleBudget}.
 */
public final class LoadMonitor {
  /** Above this delay the peer is overloaded. */
  public static final long TARGET_DELAY_MILLIS = 80;

  /** At this delay a node admits no new call. */
  public static final long MAX_DELAY_MILLIS = 400;

  /** The wait of settlement jobs that corresponds to {@link #MAX_DELAY_MILLIS}. */
  private static final long MAX_JOB_WAIT_MILLIS = 2_000;

  /** Leaves new calls about a quarter of the capacity, because a backlog can last for a minute. */
  private static final long MAX_JOB_DELAY_MILLIS = 350;

  /** The recovery and the abort of an orphan cost about as much as this many first-round keys. */
  private static final int ORPHAN_COST_KEY_COUNT = 5;

  /** The predicted work for orphans counts as a wait of jobs once it exceeds this time. */
  private static final long TOLERATED_ORPHAN_BACKLOG_MILLIS = 4_000;

  /** Bounds how long a wrong prediction limits admission. */
  private static final long MAX_ORPHAN_BACKLOG_MILLIS = 15_000;

  /** The time constant of the loop's mean utilization. */
  private static final double UTILIZATION_MILLIS = 4_000;

  private static final long INTERVAL_MILLIS = 100;

  /** After this much idle time in one interval, the load has ended. */
  private static final long MAX_IDLE_MILLIS = 500;

  /** Work that starts in a brief lull runs on into the next backlog, so budgets recover slowly. */
  private static final double BUDGET_RECOVERY_MILLIS = 2_000;

  private static final int MAX_SENDER_COUNT = 4_096;

  private final Scheduler scheduler;

  /** The longest delay of each sender in the current interval. Its turn ends with short ones. */
  private final Map<Peer, Long> delaysBySender = new LinkedHashMap<>();

  private BooleanSupplier saturationCheck = () -> false;
  private boolean wasSaturated;
  private long intervalStartMillis;
  private long delayMillis;
  private long maxDelayMillis;
  private long coOwnerDelayMillis;
  private long recentDelayMillis;
  private long jobDelayMillis;
  private long jobSampleMillis;
  private double capacityPerMilli = Double.POSITIVE_INFINITY;
  private double orphanBacklogEndMillis = Double.NEGATIVE_INFINITY;
  private double meanUtilization;
  private long intervalStartBusyMillis;
  private @Nullable Peer mostDelayedSender;

  /** Creates a monitor that reports no delay. */
  public LoadMonitor(Scheduler scheduler) {
    this.scheduler = scheduler;
    this.jobSampleMillis = scheduler.getMonotonicMillis();
  }

  /** Sets the check for a full buffer, which counts as the delay at which nothing is admitted. */
  public void setSaturationCheck(BooleanSupplier check) {
    saturationCheck = check;
  }

  /** Records that a message of {@code sender} has waited for {@code queueDelayMillis}. */
  public void addSample(Peer sender, long queueDelayMillis) {
    advanceInterval();
    wasSaturated |= saturationCheck.getAsBoolean();
    if (delaysBySender.size() < MAX_SENDER_COUNT) {
      delaysBySender.merge(sender, queueDelayMillis, Math::max);
    }
  }

  /**
   * Like {@link #addSample}, but this delay alone shrinks the budgets. A co-owner answers this
   * node's own jobs, and may be its only sender.
   */
  public void addCoOwnerSample(Peer sender, long queueDelayMillis) {
    addSample(sender, queueDelayMillis);
    coOwnerDelayMillis = Math.max(coOwnerDelayMillis, queueDelayMillis);
  }

  /** Returns how long messages wait now. A reply that seems this late may only be queued here. */
  public long getDelayMillis() {
    advanceInterval();
    return delayMillis;
  }

  /** Records that a job which settles an admitted call has waited for {@code waitMillis}. */
  public void addJobWait(long waitMillis) {
    jobDelayMillis = Math.max(convertJobWait(waitMillis), getJobDelayMillis());
    jobSampleMillis = scheduler.getMonotonicMillis();
  }

  /** Sets how many keys of new calls this node can admit in a millisecond. */
  public void setCapacity(double keysPerMilli) {
    capacityPerMilli = keysPerMilli;
  }

  /**
   * Records that the coordinator of an attempt has gone silent. Its recovery and its abort start
   * seconds later, too late for their wait to limit a surge, so their work is predicted now.
   *
   * <p>The capacity includes all rounds of a call, and the orphans of one crash grow with the
   * duration of its attempts. The cost therefore falls with {@code activeMillis}, so that one crash
   * stays within {@link #TOLERATED_ORPHAN_BACKLOG_MILLIS} at any steady load.
   *
   * @param activeMillis the time from the attempt's first to its last message
   */
  public void addOrphan(long activeMillis) {
    double costKeyCount =
        Math.min(
            ORPHAN_COST_KEY_COUNT,
            (double) TOLERATED_ORPHAN_BACKLOG_MILLIS / Math.max(activeMillis, 1));
    double nowMillis = (double) scheduler.getMonotonicMillis();
    orphanBacklogEndMillis =
        Math.min(
            Math.max(orphanBacklogEndMillis, nowMillis) + costKeyCount / capacityPerMilli,
            nowMillis + MAX_ORPHAN_BACKLOG_MILLIS);
  }

  /**
   * Returns the delay that limits new calls. It includes the wait of settlement jobs, which shrinks
   * no budget, so that those jobs get the capacity that is freed (promise 4).
   */
  public long getAdmissionDelayMillis() {
    advanceInterval();
    // The orphans' first rounds were part of the measured work, so an idle node has no backlog.
    double backlogMillis =
        Math.min(
            orphanBacklogEndMillis - scheduler.getMonotonicMillis(),
            ORPHAN_COST_KEY_COUNT * meanUtilization * UTILIZATION_MILLIS);
    double excessMillis = backlogMillis - TOLERATED_ORPHAN_BACKLOG_MILLIS;
    return Longs.max(
        getDelayMillis(), getJobDelayMillis(), convertJobWait((long) Math.max(excessMillis, 0)));
  }

  private static long convertJobWait(long waitMillis) {
    return Math.min(waitMillis * MAX_DELAY_MILLIS / MAX_JOB_WAIT_MILLIS, MAX_JOB_DELAY_MILLIS);
  }

  private long getJobDelayMillis() {
    return decayDelay(jobDelayMillis, scheduler.getMonotonicMillis() - jobSampleMillis);
  }

  private static long decayDelay(long delayMillis, long elapsedMillis) {
    return (long) (delayMillis * StrictMath.exp(-elapsedMillis / BUDGET_RECOVERY_MILLIS));
  }

  /** Returns whether the delay exceeds {@link #TARGET_DELAY_MILLIS}. */
  public boolean isOverloaded() {
    return getDelayMillis() > TARGET_DELAY_MILLIS;
  }

  /** Returns {@code fullBudget}, or under overload a part of it that is at least 1. */
  public int scaleBudget(int fullBudget) {
    advanceInterval();
    long divisor = Math.max(recentDelayMillis, TARGET_DELAY_MILLIS);
    return (int) Math.max(1, fullBudget * TARGET_DELAY_MILLIS / divisor);
  }

  /** Returns how long the messages of the most delayed sender wait now. */
  public long getMaxDelayMillis() {
    advanceInterval();
    return maxDelayMillis;
  }

  /**
   * Returns whether {@code sender} had the longest delay when some delay last exceeded the target.
   */
  public boolean isMostDelayed(Peer sender) {
    return sender.equals(mostDelayedSender);
  }

  private void advanceInterval() {
    long nowMillis = scheduler.getMonotonicMillis();
    long elapsedMillis = nowMillis - intervalStartMillis;
    if (elapsedMillis < (delaysBySender.size() == 1 ? 3 : 1) * INTERVAL_MILLIS) {
      return;
    }
    long idleMillis = elapsedMillis - (scheduler.getBusyMillis() - intervalStartBusyMillis);
    double utilization = 1 - (double) idleMillis / elapsedMillis;
    meanUtilization =
        utilization
            + (meanUtilization - utilization) * StrictMath.exp(-elapsedMillis / UTILIZATION_MILLIS);
    boolean hasIdleTime = idleMillis > elapsedMillis / 4;
    // On a slow node, timers or one sender can fill an interval, while all others keep waiting.
    if (delaysBySender.size() > 1 || hasIdleTime) {
      delayMillis = 0;
    }
    maxDelayMillis = 0;
    if (idleMillis <= MAX_IDLE_MILLIS) {
      delaysBySender.forEach(this::rankSender);
      delayMillis = Math.max(delayMillis, wasSaturated ? MAX_DELAY_MILLIS : 0);
    }
    wasSaturated = false;
    delaysBySender.clear();
    intervalStartMillis = nowMillis;
    intervalStartBusyMillis = scheduler.getBusyMillis();
    recentDelayMillis =
        Longs.max(
            delayMillis,
            hasIdleTime ? 0 : coOwnerDelayMillis,
            decayDelay(recentDelayMillis, elapsedMillis));
    coOwnerDelayMillis = 0;
  }

  /** The signal is the second longest delay, because one flooding sender delays only itself. */
  private void rankSender(Peer sender, long senderDelayMillis) {
    delayMillis = Math.max(delayMillis, Math.min(senderDelayMillis, maxDelayMillis));
    if (senderDelayMillis > Math.max(maxDelayMillis, TARGET_DELAY_MILLIS)) {
      mostDelayedSender = sender;
    }
    maxDelayMillis = Math.max(maxDelayMillis, senderDelayMillis);
  }
}
