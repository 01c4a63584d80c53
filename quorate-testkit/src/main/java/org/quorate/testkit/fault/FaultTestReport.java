package org.quorate.testkit.fault;

import java.util.List;
import java.util.SortedMap;
import org.quorate.testkit.history.check.CheckReport;

/**
 * The result of a {@link FaultTest}.
 *
 * @param violations the first violations of the harness's own invariants
 * @param counts how often each fault, result and check occurred, and the highest measurements
 * @param history the history checker's independent result
 */
public record FaultTestReport(
    List<String> violations, SortedMap<String, Long> counts, CheckReport history) {
  /** Returns whether neither check found a violation, and the checker decided enough cases. */
  public boolean isValid() {
    return violations.isEmpty() && history.isValid() && describeExceededBounds().isEmpty();
  }

  private List<String> describeExceededBounds() {
    return history.describeExceededBounds(CheckReport.FAULT_RUN_UNCHECKED_PERCENT);
  }

  @Override
  public String toString() {
    StringBuilder text = new StringBuilder();
    violations.forEach(violation -> text.append("violation ").append(violation).append('\n'));
    describeExceededBounds().forEach(problem -> text.append(problem).append('\n'));
    counts.forEach((name, count) -> text.append("%-48s %d%n".formatted(name, count)));
    return text + "history: " + history + "\n" + (isValid() ? "passed" : "FAILED");
  }
}
