package org.quorate.testkit.history.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Assume;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Tag;
import org.quorate.testkit.history.CallResult;
import org.quorate.testkit.history.Execution;
import org.quorate.testkit.history.Mutation;
import org.quorate.testkit.history.Operation;
import org.quorate.testkit.history.Read;
import org.quorate.testkit.history.Request;
import org.quorate.testkit.history.check.HistoryGenerator.Settings;
import org.quorate.testkit.history.check.HistoryGenerator.Workload;

@Tag("slow")
class HistoryCheckerPropertyTest {
  private static final int MAX_CLOCK_OFFSET_MICROS = 400_000;

  @Provide
  Arbitrary<Settings> provideSettings() {
    return Combinators.combine(
            Arbitraries.of(Workload.class).list().ofMinSize(1).ofMaxSize(3),
            Arbitraries.of(2, 3, 8, 30),
            Arbitraries.integers().between(10, 150),
            Arbitraries.of(true, false))
        .as(Settings::new);
  }

  @Provide
  Arbitrary<Settings> provideResolvedSettings() {
    return provideSettings()
        .map(any -> new Settings(any.workloads(), any.keyCount(), any.transactionCount(), true));
  }

  @Property(tries = 1000, seed = "1")
  void acceptsValidHistoryInAnyOrder(
      @ForAll("provideSettings") Settings settings, @ForAll long seed) {
    List<Operation> history = HistoryGenerator.generateHistory(settings, seed);
    Collections.shuffle(history, new Random(seed));

    CheckReport report = HistoryChecker.checkOperations(history);

    assertThat(report.violations()).isEmpty();
    assertThat(report.transactionCount()).isEqualTo(settings.transactionCount());
  }

  @Property(tries = 300, seed = "2")
  void acceptsClockOffsetsWithinTolerance(
      @ForAll("provideSettings") Settings settings, @ForAll long seed) {
    int[] offsets = new Random(seed).ints(8, 0, MAX_CLOCK_OFFSET_MICROS + 1).toArray();
    HistoryChecker checker = new HistoryChecker(Duration.ofMillis(MAX_CLOCK_OFFSET_MICROS / 1000));

    HistoryGenerator.generateHistory(
        settings, seed, operation -> checker.accept(shiftClock(operation, offsets)));

    assertThat(checker.checkHistory().violations()).isEmpty();
  }

  @Property(tries = 200, seed = "3")
  void decidesEveryOutcomeOfAppendsFromAudit(@ForAll long seed) {
    Settings settings = new Settings(List.of(Workload.APPEND), 8, 60, false);

    CheckReport report =
        HistoryChecker.checkOperations(HistoryGenerator.generateHistory(settings, seed));

    assertThat(report.uncheckedCounts().keySet()).isSubsetOf(Unchecked.UNOBSERVED_SETTLEMENT);
  }

  @Property(tries = 300, seed = "4")
  void rejectsCommitReportedAsRefused(
      @ForAll("provideResolvedSettings") Settings settings, @ForAll long seed) {
    List<Operation> history = HistoryGenerator.generateHistory(settings, seed);
    Operation.Call call = selectOnlyCall(history, seed, result -> result == CallResult.COMMITTED);

    history.set(history.indexOf(call), replaceResult(call, CallResult.REFUSED_CONFLICT));

    assertRejected(history);
  }

  @Property(tries = 300, seed = "5")
  void rejectsRefusalReportedAsCommitted(
      @ForAll("provideResolvedSettings") Settings settings, @ForAll long seed) {
    List<Operation> history = HistoryGenerator.generateHistory(settings, seed);
    Operation.Call call = selectOnlyCall(history, seed, CallResult::isRefused);

    history.removeIf(
        operation ->
            operation instanceof Operation.Resolution resolution
                && resolution.id().equals(call.id()));
    history.set(history.indexOf(call), replaceResult(call, CallResult.COMMITTED));

    assertRejected(history);
  }

  @Property(tries = 300, seed = "6")
  void rejectsCommitThatNobodySubmitted(
      @ForAll("provideResolvedSettings") Settings settings, @ForAll long seed) {
    List<Operation> history = HistoryGenerator.generateHistory(settings, seed);

    history.remove(selectOnlyCall(history, seed, result -> result == CallResult.COMMITTED));

    assertRejected(history);
  }

  @Property(tries = 300, seed = "7")
  void rejectsChangedAuditVersion(
      @ForAll("provideResolvedSettings") Settings settings,
      @ForAll long seed,
      @ForAll boolean higher) {
    List<Operation> history = HistoryGenerator.generateHistory(settings, seed);

    mutateAudit(
        history,
        seed,
        read -> new Read(read.key(), read.version() + (higher ? 1 : -1), read.value()));

    assertRejected(history);
  }

  @Property(tries = 300, seed = "8")
  void rejectsChangedAuditValue(@ForAll("provideSettings") Settings settings, @ForAll long seed) {
    List<Operation> history = HistoryGenerator.generateHistory(settings, seed);

    mutateAudit(
        history, seed, read -> new Read(read.key(), read.version(), Values.fromText("987654")));

    assertRejected(history);
  }

  @Property(tries = 300, seed = "9")
  void rejectsSnapshotReplayedAfterItsRecordsChanged(
      @ForAll("provideSettings") Settings settings, @ForAll long seed) {
    List<Operation> history = HistoryGenerator.generateHistory(settings, seed);
    List<Operation.Audit> audits = getOperations(history, Operation.Audit.class);
    List<Read> finalReads = audits.stream().flatMap(audit -> audit.reads().stream()).toList();
    Operation.Snapshot old =
        selectElement(
            getOperations(history, Operation.Snapshot.class),
            seed,
            snapshot -> !finalReads.containsAll(snapshot.reads()));
    long startMicros = audits.get(0).endMicros() + 1;

    history.add(new Operation.Snapshot(99, startMicros, startMicros, old.reads()));

    assertThat(HistoryChecker.checkOperations(history).violations())
        .extracting(Violation::rule)
        .contains(Rule.STALE_READ);
  }

  /** The added snapshot spans the whole run, so only its atomicity can be at fault. */
  @Property(tries = 300, seed = "10")
  void rejectsSnapshotThatShowsPartOfCommit(@ForAll long seed) {
    List<Operation> history =
        HistoryGenerator.generateHistory(
            new Settings(List.of(Workload.TRANSFER), 30, 100, false), seed);
    Operation.Call call = selectOnlyCall(history, seed, result -> result == CallResult.COMMITTED);
    Execution execution = call.executions().get(call.executions().size() - 1);
    Read before = execution.reads().get(1);
    Mutation.Put put = (Mutation.Put) execution.request().writes().get(0);
    Read after = new Read(put.key(), execution.reads().get(0).version() + 1, put.value());

    history.add(new Operation.Snapshot(99, 0, Operation.NEVER, List.of(before, after)));

    assertThat(HistoryChecker.checkOperations(history).violations())
        .extracting(Violation::rule)
        .containsExactly(Rule.NON_ATOMIC_READ);
  }

  @Property(tries = 1, seed = "11")
  void findsViolationAmongEnoughRecordsForParallelCheck(@ForAll long seed) {
    List<Operation> history =
        HistoryGenerator.generateHistory(
            new Settings(List.of(Workload.ADD), 20_000, 5000, true), seed);
    assertThat(HistoryChecker.checkOperations(history).violations()).isEmpty();

    mutateAudit(history, seed, read -> new Read(read.key(), read.version() - 1, read.value()));

    assertRejected(history);
  }

  @Property(tries = 50, seed = "12")
  void reportsTheSameForOperationsFromSeveralThreads(
      @ForAll("provideSettings") Settings settings, @ForAll long seed) {
    List<Operation> history = HistoryGenerator.generateHistory(settings, seed);
    HistoryChecker checker = new HistoryChecker();
    history.parallelStream().forEach(checker);

    assertThat(checker.checkHistory()).isEqualTo(HistoryChecker.checkOperations(history));
  }

  private static void assertRejected(List<Operation> history) {
    assertThat(HistoryChecker.checkOperations(history).violations()).isNotEmpty();
  }

  private static <T> List<T> getOperations(List<Operation> history, Class<T> type) {
    return history.stream().filter(type::isInstance).map(type::cast).toList();
  }

  private static <T> T selectElement(List<T> elements, long seed, Predicate<T> filter) {
    List<T> matches = elements.stream().filter(filter).toList();
    Assume.that(!matches.isEmpty());
    return matches.get(new Random(seed).nextInt(matches.size()));
  }

  private static Operation.Call selectOnlyCall(
      List<Operation> history, long seed, Predicate<CallResult> filter) {
    List<Operation.Call> calls = getOperations(history, Operation.Call.class);
    return selectElement(
        calls,
        seed,
        call ->
            filter.test(call.result())
                && calls.stream().filter(other -> other.id().equals(call.id())).count() == 1);
  }

  private static Operation.Call replaceResult(Operation.Call call, CallResult result) {
    return new Operation.Call(
        call.client(), call.id(), call.startMicros(), call.endMicros(), result, call.executions());
  }

  private static void mutateAudit(
      List<Operation> history, long seed, UnaryOperator<Read> mutation) {
    Operation.Audit audit =
        selectElement(
            getOperations(history, Operation.Audit.class),
            seed,
            batch -> batch.reads().get(0).version() > 1);
    history.set(
        history.indexOf(audit),
        new Operation.Audit(
            audit.startMicros(), audit.endMicros(), List.of(mutation.apply(audit.reads().get(0)))));
  }

  private static Operation shiftClock(Operation operation, int[] offsets) {
    if (operation instanceof Operation.Snapshot snapshot) {
      int offset = offsets[(int) snapshot.client()];
      return new Operation.Snapshot(
          snapshot.client(),
          snapshot.startMicros() + offset,
          snapshot.endMicros() + offset,
          snapshot.reads());
    }
    if (operation instanceof Operation.Call call) {
      int offset = offsets[(int) call.client()];
      List<Execution> executions = new ArrayList<>();
      for (Execution execution : call.executions()) {
        Request request = execution.request();
        executions.add(
            new Execution(
                execution.startMicros() + offset,
                execution.readEndMicros() + offset,
                execution.reads(),
                new Request(
                    request.submitMicros() + offset, request.expected(), request.writes())));
      }
      return new Operation.Call(
          call.client(),
          call.id(),
          call.startMicros() + offset,
          call.endMicros() + offset,
          call.result(),
          executions);
    }
    return operation;
  }
}
