package org.quorate.example.lisbet;

import java.util.Map;
import org.quorate.client.Codec;

/** A member's record. Only the steward's service writes it. */
record Member(String email, int ledgerEntryCount) {
  static final Codec<Member> CODEC =
      JsonCodec.createCodec(
          member ->
              Map.of("email", member.email(), "ledger_entry_count", member.ledgerEntryCount()),
          fields ->
              new Member(fields.getString("email"), (int) fields.getLong("ledger_entry_count")));
}
