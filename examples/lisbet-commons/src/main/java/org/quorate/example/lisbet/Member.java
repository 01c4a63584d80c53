package org.quorate.example.lisbet;

import java.util.List;
import org.quorate.client.Codec;

/** A member's record: the line "EMAIL LEDGER_ENTRY_COUNT". Only the steward's service writes it. */
record Member(String email, int ledgerEntryCount) {
  static final Codec<Member> CODEC =
      TextCodec.createCodec(
          member -> List.of(List.of(member.email(), Integer.toString(member.ledgerEntryCount()))),
          lines -> new Member(lines.get(0).get(0), Integer.parseInt(lines.get(0).get(1))));
}
