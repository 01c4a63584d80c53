package org.quorate.api;

import java.util.Arrays;
import java.util.Locale;

/** What a member's credential allows on a key. */
public enum Right {
  /** Snapshots, watches, reads in a transaction, and expected versions. */
  READ,
  /** Put and delete. */
  WRITE,
  /** Appending to a value. */
  APPEND,
  /** Lowering a number, never below 0. */
  DEBIT,
  /** Raising numbers by at most what the same transaction debits under the same permission. */
  CREDIT,
  /** Put and delete of a record that is absent, expired or the member's. See {@link OwnedValue}. */
  OWN,
  /** Calling procedures. Its permission has their names in place of keys, and no other right. */
  CALL;

  /**
   * Parses the result of {@link #toString}.
   *
   * @throws IllegalArgumentException if {@code name} is not the name of a right
   */
  public static Right parse(String name) {
    for (Right right : values()) {
      if (right.toString().equals(name)) {
        return right;
      }
    }
    throw new IllegalArgumentException(
        "unknown right \"" + name + "\"; expected one of " + Arrays.toString(values()));
  }

  /** Returns the name in lower case. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
