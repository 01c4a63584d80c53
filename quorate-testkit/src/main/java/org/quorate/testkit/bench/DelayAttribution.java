package org.quorate.testkit.bench;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.quorate.testkit.history.Operation.Booking;

/** Infers what a booking waited for from its own timing and from the bookings around it. */
final class DelayAttribution {
  /** An orphan's locks count as held for this long. See {@code lock_release_p99_ms}. */
  private static final long ORPHAN_HOLD_MICROS = 2_000_000;

  private final ListMultimap<Integer, Booking> lockersByRecord = ArrayListMultimap.create();
  private final ListMultimap<Integer, Booking> addersByRecord = ArrayListMultimap.create();
  private final ListMultimap<Long, Booking> lateStartsByLoop = ArrayListMultimap.create();
  private final int medianMillis;
  private final long maxDelayMicros;
  private final Set<String> slowNodes;

  /**
   * Indexes {@code bookings}, which include the orphans and the warm-up.
   *
   * @param medianMillis the latency of a typical booking
   * @param maxDelayMillis the longest one-way delay, within which two requests arrive in any order
   * @param slowNodes the addresses of the nodes with long waits
   */
  DelayAttribution(
      List<Booking> bookings, int medianMillis, int maxDelayMillis, Set<String> slowNodes) {
    this.medianMillis = medianMillis;
    this.maxDelayMicros = maxDelayMillis * 1_000L;
    this.slowNodes = slowNodes;
    for (Booking booking : bookings) {
      booking.lockedRecords().forEach(index -> lockersByRecord.put(index, booking));
      booking.addedRecords().forEach(index -> addersByRecord.put(index, booking));
      if (booking.durations().startLagMs() >= computeMinWaitMillis(medianMillis)) {
        lateStartsByLoop.put(getLoopIndex(booking), booking);
      }
    }
  }

  /** Returns every cause for which {@code booking} has evidence, the main one first. */
  Set<DelayCause> findCauses(Booking booking) {
    Booking.Durations durations = booking.durations();
    int minWaitMillis = computeMinWaitMillis(durations.totalMs());
    Set<DelayCause> causes = EnumSet.noneOf(DelayCause.class);
    if (durations.admissionMs() >= minWaitMillis) {
      causes.add(DelayCause.ADMISSION);
    }
    if (hasLoopStalled(booking, minWaitMillis)) {
      causes.add(DelayCause.SLOW_CLIENT_MACHINE);
    }
    if (durations.routeMs() >= minWaitMillis) {
      causes.add(DelayCause.ROUTES);
    }
    if (booking.slowLink() || durations.functionMs() >= minWaitMillis) {
      causes.add(DelayCause.SLOW_DEVICE);
    }
    for (Booking rival : findRivals(booking).toList()) {
      causes.add(isOrphan(rival) ? DelayCause.ORPHAN : DelayCause.LIVE_RIVAL);
      if (findRivals(rival)
          .anyMatch(next -> !next.equals(booking) && isHeldAtStart(next, booking))) {
        causes.add(DelayCause.RIVAL_CHAIN);
      }
    }
    if (booking.attemptCount() > 1) {
      causes.add(DelayCause.SECOND_ATTEMPT);
    }
    if (!Collections.disjoint(booking.awaitedNodes(), slowNodes)) {
      causes.add(DelayCause.SLOW_NODE);
    }
    if (booking.retransmitted()) {
      causes.add(DelayCause.LOSS);
    }
    return causes.isEmpty() ? Set.of(DelayCause.UNKNOWN) : causes;
  }

  /** A timed wait is a cause if it explains half of the excess over the median. */
  private int computeMinWaitMillis(int totalMillis) {
    return Math.max((totalMillis - medianMillis) / 2, medianMillis / 10 + 1);
  }

  /** Any booking that started late on the same event loop shows a stall of that loop. */
  private boolean hasLoopStalled(Booking booking, int minWaitMillis) {
    for (Booking late : lateStartsByLoop.get(getLoopIndex(booking))) {
      long stallEndMicros = late.scheduledMicros() + late.durations().startLagMs() * 1_000L;
      long overlapMicros =
          Math.min(stallEndMicros, booking.computeEndMicros())
              - Math.max(late.scheduledMicros(), booking.scheduledMicros());
      if (overlapMicros >= minWaitMillis * 1_000L) {
        return true;
      }
    }
    return false;
  }

  /** Returns the conflicting bookings that can have had a lock first, and held it on arrival. */
  private Stream<Booking> findRivals(Booking booking) {
    return Stream.concat(
            Stream.concat(booking.lockedRecords().stream(), booking.addedRecords().stream())
                .flatMap(index -> lockersByRecord.get(index).stream()),
            booking.lockedRecords().stream().flatMap(index -> addersByRecord.get(index).stream()))
        .filter(
            rival ->
                computeStartMicros(rival) < computeStartMicros(booking) + maxDelayMicros
                    && isHeldAtStart(rival, booking)
                    && (rival.computeEndMicros() < booking.computeEndMicros()
                        || (isOrphan(booking)
                            && rival.scheduledMicros() < booking.scheduledMicros())));
  }

  private boolean isHeldAtStart(Booking holder, Booking waiter) {
    return holder.computeEndMicros() + (isOrphan(holder) ? ORPHAN_HOLD_MICROS : maxDelayMicros)
        > computeStartMicros(waiter);
  }

  private static long computeStartMicros(Booking booking) {
    Booking.Durations durations = booking.durations();
    return booking.scheduledMicros() + (durations.startLagMs() + durations.admissionMs()) * 1_000L;
  }

  private static boolean isOrphan(Booking booking) {
    return booking.end() == Booking.End.VANISHED;
  }

  /** See {@link org.quorate.testkit.workload.Share#computeClientRange}. */
  private static long getLoopIndex(Booking booking) {
    return booking.client() >> Integer.SIZE;
  }
}
