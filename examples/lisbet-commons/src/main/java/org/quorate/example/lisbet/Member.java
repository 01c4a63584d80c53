package org.quorate.example.lisbet;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import org.quorate.client.Codec;

/**
 * A member's record: a line "NAME EMAIL LEDGER_ENTRY_COUNT", then "ITEM DAY" for each open booking.
 * The store has no queries, so this is the index behind "my bookings".
 */
record Member(String name, String email, int ledgerEntryCount, List<Booking> bookings) {
  static final Codec<Member> CODEC = TextCodec.createCodec(Member::formatLines, Member::parseLines);

  private List<List<String>> formatLines() {
    List<List<String>> lines = new ArrayList<>();
    lines.add(List.of(name, email, Integer.toString(ledgerEntryCount)));
    bookings.forEach(
        booking -> lines.add(List.of(booking.item().toString(), booking.day().toString())));
    return lines;
  }

  private static Member parseLines(List<List<String>> lines) {
    List<String> header = lines.get(0);
    List<Booking> bookings = new ArrayList<>();
    for (List<String> fields : lines.subList(1, lines.size())) {
      bookings.add(
          new Booking(
              header.get(0), ItemId.parseText(fields.get(0)), LocalDate.parse(fields.get(1))));
    }
    return new Member(header.get(0), header.get(1), Integer.parseInt(header.get(2)), bookings);
  }
}
