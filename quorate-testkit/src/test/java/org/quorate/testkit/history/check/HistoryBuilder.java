package org.quorate.testkit.history.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Outcome;
import org.quorate.testkit.history.CallResult;
import org.quorate.testkit.history.Execution;
import org.quorate.testkit.history.Mutation;
import org.quorate.testkit.history.Operation;
import org.quorate.testkit.history.Read;
import org.quorate.testkit.history.Request;

/** Builds small histories. Times are in seconds, and a null value is an absent record. */
final class HistoryBuilder {
  private final List<Operation> operations = new ArrayList<>();
  private long nextClient = 100;

  static UUID createId(int number) {
    return new UUID(0, number);
  }

  static long toMicros(int seconds) {
    return seconds * 1_000_000L;
  }

  static Read createRead(String key, long version, @Nullable String value) {
    return new Read(key, version, value == null ? null : Values.fromText(value));
  }

  static Mutation createPut(String key, String value) {
    return new Mutation.Put(key, Values.fromText(value), 0);
  }

  /** Creates an add that must not take the record below 0. */
  static Mutation createAdd(String key, long delta) {
    return new Mutation.Add(key, delta, 0, Long.MAX_VALUE);
  }

  static Execution createExecution(int time, List<Read> reads, Mutation... writes) {
    return new Execution(
        0, toMicros(time), reads, new Request(toMicros(time), Map.of(), List.of(writes)));
  }

  HistoryBuilder addOperation(Operation operation) {
    operations.add(operation);
    return this;
  }

  HistoryBuilder addInitial(Read... reads) {
    return addOperation(new Operation.InitialRecords(List.of(reads)));
  }

  HistoryBuilder addCall(int id, int start, int end, CallResult result, Execution... executions) {
    return addOperation(
        new Operation.Call(
            nextClient++,
            createId(id),
            toMicros(start),
            toMicros(end),
            result,
            List.of(executions)));
  }

  /** Adds a call whose writes have no expected version. */
  HistoryBuilder addBlindCall(int id, int start, int end, CallResult result, Mutation... writes) {
    return addCall(id, start, end, result, createExecution(start, List.of(), writes));
  }

  /** Adds a call that expects each of {@code keys} to have never existed, and puts its own ID. */
  HistoryBuilder addCreation(int id, int start, int end, CallResult result, String... keys) {
    List<Read> reads = Stream.of(keys).map(key -> createRead(key, 0, null)).toList();
    Mutation[] puts = Stream.of(keys).map(key -> createPut(key, "t" + id)).toArray(Mutation[]::new);
    return addCall(id, start, end, result, createExecution(start, reads, puts));
  }

  HistoryBuilder addSnapshot(int start, int end, Read... reads) {
    return addClientSnapshot(nextClient++, start, end, reads);
  }

  HistoryBuilder addClientSnapshot(long client, int start, int end, Read... reads) {
    return addOperation(
        new Operation.Snapshot(client, toMicros(start), toMicros(end), List.of(reads)));
  }

  HistoryBuilder addResolution(int id, int start, int end, Outcome outcome) {
    return addOperation(
        new Operation.Resolution(
            nextClient++, createId(id), toMicros(start), toMicros(end), outcome));
  }

  HistoryBuilder addSettlement(int id, int earliest, int latest) {
    return addOperation(
        new Operation.Settlement(
            createId(id), toMicros(earliest), toMicros(latest), Outcome.UNKNOWN));
  }

  HistoryBuilder addAudit(Read... reads) {
    return addOperation(new Operation.Audit(toMicros(1000), toMicros(1001), List.of(reads)));
  }

  CheckReport checkHistory() {
    return HistoryChecker.checkOperations(operations);
  }

  CheckReport checkWithTolerance(int toleranceSeconds) {
    HistoryChecker checker = new HistoryChecker(Duration.ofSeconds(toleranceSeconds));
    operations.forEach(checker);
    return checker.checkHistory();
  }

  /** Asserts that the violated rules are exactly {@code rules}. */
  void assertViolations(Rule... rules) {
    CheckReport report = checkHistory();
    assertThat(report.violations().stream().map(Violation::rule).distinct())
        .as(report.toString().replace("%", "%%"))
        .containsExactlyInAnyOrder(rules);
  }

  void assertValid() {
    assertViolations();
  }
}
