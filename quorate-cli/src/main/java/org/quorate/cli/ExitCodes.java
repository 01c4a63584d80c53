package org.quorate.cli;

/** Exit codes of the {@code quorate} command. */
final class ExitCodes {
  /** Success, or a committed transaction. */
  static final int SUCCESS = 0;

  /** An error, or a violated promise. */
  static final int ERROR = 1;

  /** Bad usage or input. */
  static final int USAGE = 2;

  /** A refused or aborted transaction. */
  static final int REFUSED = 3;

  /** An unknown or expired outcome. */
  static final int UNKNOWN = 4;

  /** Only nodes of another wire version have answered. */
  static final int INCOMPATIBLE_VERSION = 5;

  private ExitCodes() {}
}
