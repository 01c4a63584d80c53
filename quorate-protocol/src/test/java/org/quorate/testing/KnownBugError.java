package org.quorate.testing;

/**
 * The only error that an {@code @ExpectedToFail} test may accept. Every other failure, such as a
 * timeout in the setup, a violated invariant or another wrong value, then fails the test.
 */
public final class KnownBugError extends AssertionError {
  private static final long serialVersionUID = 1;

  private KnownBugError() {
    super("the test observed the wrong result of its known bug");
  }

  /** Ends the test if it has observed the specific wrong result that its known bug causes. */
  public static void throwIf(boolean hasKnownWrongResult) {
    if (hasKnownWrongResult) {
      throw new KnownBugError();
    }
  }
}
