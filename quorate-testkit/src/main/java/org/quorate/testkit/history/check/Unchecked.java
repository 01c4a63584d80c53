package org.quorate.testkit.history.check;

/** A kind of case that a history has too little evidence to decide. */
public enum Unchecked {
  UNDETERMINED_OUTCOME("IDs with no known outcome"),
  UNDETERMINED_EXECUTION("committed IDs whose committed execution is not known"),
  UNOBSERVED_SETTLEMENT("unknown results seen neither settled in time nor unsettled too late"),
  POSTPONED_DEADLINE("unknown results whose deadline a partial outage postponed"),
  UNAUDITED_RECORD("records that may have changed and are not in the audit"),
  VERSION_JUMP("records with a minimum-version write, whose versions cannot be counted"),
  UNORDERED_WRITE("committed writes of unknown version, checked by counts and sums only"),
  APPROXIMATE_NUMBER("numbers checked against a range, because many updates were concurrent"),
  UNVERIFIED_NUMBER("numbers not checked against the guarded updates"),
  AMBIGUOUS_ABSENCE("keys that a page lacks at an unknown version"),
  GUARD_REFUSAL("guard refusals whose records' values cannot be bounded"),
  CONSERVED_SUM("conserved sums that the audit does not cover"),
  LOCK_COUNT("final lock counts that are missing");

  private final String description;

  Unchecked(String description) {
    this.description = description;
  }

  /** Returns what a count of this kind counts, as a plural phrase. */
  public String getDescription() {
    return description;
  }
}
