package org.quorate.example.lisbet;

import java.time.LocalDate;

/** One member's use of one item for one day. */
record Booking(String member, ItemId item, LocalDate day) {
  static final String NAME_PATTERN = "[a-z0-9-]{1,64}";

  Booking {
    checkName(member);
  }

  /** Names appear in keys, and in records that are split at spaces and line breaks. */
  static void checkName(String name) {
    if (!name.matches(NAME_PATTERN)) {
      throw new IllegalArgumentException(
          "a name has 1 to 64 lowercase letters, digits and dashes, got \"" + name + "\"");
    }
  }

  @Override
  public String toString() {
    return item + " on " + day + " for " + member;
  }
}
