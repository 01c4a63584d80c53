package org.quorate.example.lisbet;

/** Identifies an item. Its text form is NEIGHBORHOOD/NAME. */
record ItemId(String neighborhood, String name) {
  ItemId {
    Booking.checkName(neighborhood);
    Booking.checkName(name);
  }

  static ItemId parseText(String text) {
    String[] fields = text.split("/", -1);
    if (fields.length != 2) {
      throw new IllegalArgumentException("expected NEIGHBORHOOD/NAME, got \"" + text + "\"");
    }
    return new ItemId(fields[0], fields[1]);
  }

  @Override
  public String toString() {
    return neighborhood + "/" + name;
  }
}
