package org.quorate.testkit.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.bench.DelayCause.ADMISSION;
import static org.quorate.testkit.bench.DelayCause.LIVE_RIVAL;
import static org.quorate.testkit.bench.DelayCause.LOSS;
import static org.quorate.testkit.bench.DelayCause.ORPHAN;
import static org.quorate.testkit.bench.DelayCause.RIVAL_CHAIN;
import static org.quorate.testkit.bench.DelayCause.SECOND_ATTEMPT;
import static org.quorate.testkit.bench.DelayCause.SLOW_CLIENT_MACHINE;
import static org.quorate.testkit.bench.DelayCause.SLOW_NODE;
import static org.quorate.testkit.bench.DelayCause.UNKNOWN;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.quorate.testkit.history.Operation.Booking;
import org.quorate.testkit.history.Operation.Booking.Durations;
import org.quorate.testkit.history.Operation.Booking.End;

/** The slow booking runs from 10 s to 13 s and locks record 1. The median is 1 s. */
class DelayAttributionTest {
  private static final Booking SLOW = createBooking(10_000, 3_000, End.ANSWERED, 1);

  @Test
  void findsOnlyRivalsThatCanHaveHeldTheLock() {
    assertThat(findCauses(SLOW, createBooking(9_500, 1_500, End.ANSWERED, 1)))
        .containsExactly(LIVE_RIVAL);
    assertThat(
            findCauses(
                SLOW,
                createBooking(9_500, 1_500, End.ANSWERED, 2),
                createBooking(8_000, 1_000, End.ANSWERED, 1),
                createBooking(11_000, 1_000, End.ANSWERED, 1),
                createBooking(10_100, 4_000, End.ANSWERED, 1)))
        .containsExactly(UNKNOWN);
  }

  @Test
  void findsOrphanThatVanishedBeforeTheStart() {
    assertThat(findCauses(SLOW, createBooking(9_000, 0, End.VANISHED, 1))).containsExactly(ORPHAN);
    assertThat(findCauses(SLOW, createBooking(7_000, 0, End.VANISHED, 1))).containsExactly(UNKNOWN);
  }

  @Test
  void findsRivalThatWaitsOnAnotherRecord() {
    Booking rival = createBooking(9_800, 2_000, End.ANSWERED, 1, 2);

    assertThat(findCauses(SLOW, rival, createBooking(9_500, 0, End.VANISHED, 2)))
        .containsExactly(RIVAL_CHAIN, LIVE_RIVAL);
  }

  @Test
  void ignoresAddsBesideEachOther() {
    Booking slowAdd = createAdd(0, 10_000, new Durations(0, 0, 0, 0, null, 3_000));
    Booking rivalAdd = createAdd(0, 9_500, new Durations(0, 0, 0, 0, null, 1_500));

    assertThat(findCauses(slowAdd, rivalAdd)).containsExactly(UNKNOWN);
    assertThat(findCauses(SLOW, rivalAdd)).containsExactly(LIVE_RIVAL);
  }

  @Test
  void countsWaitThatExplainsHalfOfTheExcess() {
    assertThat(findCauses(createAdd(0, 10_000, new Durations(0, 0, 1_000, 0, null, 3_000))))
        .containsExactly(ADMISSION);
    assertThat(findCauses(createAdd(0, 10_000, new Durations(0, 0, 999, 0, null, 3_000))))
        .containsExactly(UNKNOWN);
  }

  @Test
  void findsStallOfTheSameLoopFromAnotherBooking() {
    Durations late = new Durations(1_500, 0, 0, 0, null, 2_500);

    assertThat(findCauses(SLOW, createAdd(7, 11_000, late))).containsExactly(SLOW_CLIENT_MACHINE);
    assertThat(findCauses(SLOW, createAdd(1L << 32, 11_000, late))).containsExactly(UNKNOWN);
  }

  @Test
  void ranksSecondAttemptBeforeSlowNodeAndLoss() {
    Booking booking =
        new Booking(
            0,
            0,
            true,
            End.FAILED,
            SLOW.durations(),
            List.of(),
            List.of(),
            2,
            true,
            false,
            List.of("slow:1"));

    assertThat(findCauses(booking)).containsExactly(SECOND_ATTEMPT, SLOW_NODE, LOSS);
  }

  private static Set<DelayCause> findCauses(Booking booking, Booking... others) {
    return new DelayAttribution(Lists.asList(booking, others), 1_000, 300, Set.of("slow:1"))
        .findCauses(booking);
  }

  private static Booking createBooking(
      long startMillis, int totalMillis, End end, Integer... records) {
    Durations durations = new Durations(0, 0, 0, 0, null, totalMillis);
    return new Booking(
        0,
        startMillis * 1_000,
        true,
        end,
        durations,
        List.of(records),
        List.of(),
        1,
        false,
        false,
        List.of());
  }

  private static Booking createAdd(long client, long startMillis, Durations durations) {
    return new Booking(
        client,
        startMillis * 1_000,
        true,
        End.ANSWERED,
        durations,
        List.of(),
        List.of(1),
        1,
        false,
        false,
        List.of());
  }
}
