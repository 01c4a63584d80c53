package org.quorate.testkit.history.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The result of a check.
 *
 * @param commitCount the IDs that are known to have committed
 * @param unknownCount the IDs with a call that returned unknown, or never returned
 * @param readCount the reads of single records
 * @param violationCount all violations found; one fault may cause several
 * @param violations the first 20 violations of each rule
 * @param uncheckedCounts the cases that could not be decided, without zero counts
 */
public record CheckReport(
    long transactionCount,
    long commitCount,
    long unknownCount,
    long readCount,
    long violationCount,
    List<Violation> violations,
    Map<Unchecked, Long> uncheckedCounts) {
  /** The bound on unchecked cases in a benchmark, whose writes are all distinguishable. */
  public static final int BENCHMARK_UNCHECKED_PERCENT = 1;

  /** The bound where faults are frequent, and one record gets every kind of write. */
  public static final int FAULT_RUN_UNCHECKED_PERCENT = 15;

  /** What a short run may leave unchecked beyond its share. */
  private static final int CASE_ALLOWANCE = 20;

  private static final int READ_ALLOWANCE = 200;

  /** Returns whether no violation was found. */
  public boolean isValid() {
    return violationCount == 0;
  }

  /**
   * Describes each kind of unchecked case that is too frequent for the check to mean much.
   *
   * @param percent the permitted share of the unknown results, transactions or reads that a kind
   *     applies to
   */
  public List<String> describeExceededBounds(int percent) {
    List<String> problems = new ArrayList<>();
    uncheckedCounts.forEach(
        (kind, count) -> {
          long bound = computeBound(kind, percent);
          if (count > bound) {
            problems.add(
                "the checker left "
                    + count
                    + " "
                    + kind.getDescription()
                    + "; the bound is "
                    + bound);
          }
        });
    return problems;
  }

  private long computeBound(Unchecked kind, int percent) {
    return switch (kind) {
      case UNAUDITED_RECORD, CONSERVED_SUM, LOCK_COUNT -> 0;
      case UNDETERMINED_OUTCOME -> CASE_ALLOWANCE + unknownCount * percent / 100;
      // This includes the IDs that locked nothing, which have no outcome until they are resolved.
      case UNOBSERVED_SETTLEMENT -> CASE_ALLOWANCE + 2 * unknownCount * percent / 100;
      case POSTPONED_DEADLINE -> CASE_ALLOWANCE + unknownCount / 2;
      case UNDETERMINED_EXECUTION -> CASE_ALLOWANCE + commitCount * percent / 100;
      case GUARD_REFUSAL, VERSION_JUMP -> CASE_ALLOWANCE + transactionCount * percent / 100;
      case UNVERIFIED_NUMBER, AMBIGUOUS_ABSENCE -> READ_ALLOWANCE + readCount * percent / 100;
      // These are checked, by a weaker rule.
      case UNORDERED_WRITE, APPROXIMATE_NUMBER -> Long.MAX_VALUE;
    };
  }

  /** Returns one line for each listed violation and each unchecked kind, then a summary line. */
  @Override
  public String toString() {
    StringBuilder text = new StringBuilder();
    violations.forEach(violation -> text.append("violation ").append(violation).append('\n'));
    uncheckedCounts.forEach(
        (kind, count) -> text.append("unchecked: " + count + " " + kind.getDescription() + "\n"));
    return text.append(transactionCount + " transactions, " + commitCount + " committed, ")
        .append(readCount + " record reads, " + violationCount + " violations")
        .toString();
  }
}
