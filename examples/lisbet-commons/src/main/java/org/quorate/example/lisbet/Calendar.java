package org.quorate.example.lisbet;

import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.quorate.client.Codec;

/**
 * An item's record: the deposit, then a line "DAY MEMBER" for each booking and "DAY MEMBER EXPIRY"
 * for each hold.
 *
 * @param deposit what a booking takes from the member's balance until the item returns
 */
record Calendar(long deposit, SortedMap<LocalDate, Reservation> reservationsByDay) {
  static final Codec<Calendar> CODEC =
      TextCodec.createCodec(Calendar::formatLines, Calendar::parseLines);

  /** A hold, or a booking, which never expires. */
  record Reservation(String member, Instant expiry) {
    Reservation(String member) {
      this(member, Instant.MAX);
    }
  }

  boolean hasBooking(Booking booking) {
    return new Reservation(booking.member()).equals(reservationsByDay.get(booking.day()));
  }

  private List<List<String>> formatLines() {
    List<List<String>> lines = new ArrayList<>(List.of(List.of(Long.toString(deposit))));
    reservationsByDay.forEach(
        (day, reservation) ->
            lines.add(
                reservation.expiry().equals(Instant.MAX)
                    ? List.of(day.toString(), reservation.member())
                    : List.of(
                        day.toString(), reservation.member(), reservation.expiry().toString())));
    return lines;
  }

  private static Calendar parseLines(List<List<String>> lines) {
    SortedMap<LocalDate, Reservation> reservations = new TreeMap<>();
    for (List<String> fields : lines.subList(1, lines.size())) {
      Instant expiry = fields.size() > 2 ? Instant.parse(fields.get(2)) : Instant.MAX;
      reservations.put(LocalDate.parse(fields.get(0)), new Reservation(fields.get(1), expiry));
    }
    return new Calendar(Long.parseLong(lines.get(0).get(0)), reservations);
  }
}
