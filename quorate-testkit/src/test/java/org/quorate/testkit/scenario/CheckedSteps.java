package org.quorate.testkit.scenario;

import java.util.function.Supplier;

/** Keeps a failed setup from passing for the {@link AssertionError} that a known bug causes. */
final class CheckedSteps {
  private CheckedSteps() {}

  /**
   * Returns the result of {@code steps}.
   *
   * @throws IllegalStateException if an assertion, an invariant or a wait fails in {@code steps}
   */
  static <T> T runSteps(Supplier<T> steps) {
    try {
      return steps.get();
    } catch (AssertionError error) {
      throw new IllegalStateException("the scenario failed before its final assertion", error);
    }
  }
}
