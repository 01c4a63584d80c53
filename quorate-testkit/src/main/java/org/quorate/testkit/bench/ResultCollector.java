package org.quorate.testkit.bench;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.math.LongMath;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.wire.StatusReply;
import org.quorate.testkit.workload.ClientHost;
import org.quorate.testkit.workload.ClusterObserver;
import org.quorate.testkit.workload.Interval;
import org.quorate.testkit.workload.Measurements;
import org.quorate.testkit.workload.NodeActivity;
import org.quorate.testkit.workload.Share;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Collects the measurements, samples and errors of a running share, and saves its result. */
final class ResultCollector {
  private static final Logger LOGGER = LoggerFactory.getLogger(ResultCollector.class);
  private static final int MAX_ERROR_COUNT = 20;

  private final BenchmarkSettings settings;
  private final ShareOptions options;
  private final Share share;
  private final Testbed testbed;
  private final ClientLoops loops;
  private final ClusterObserver observer;
  private final Measurements measurements = new Measurements();
  private final List<Source> sources = new ArrayList<>();

  /** Any thread may add an error. Those beyond the capacity are only logged. */
  private final Queue<String> errors = new ArrayBlockingQueue<>(MAX_ERROR_COUNT);

  private final List<MachineLog.PhaseTime> phases = new ArrayList<>();
  private final boolean hasNodes;

  /** Null outside the measurement. Only the observer's loop may access its content. */
  private @Nullable NodeActivity activity;

  private List<NodeActivity.NodeWaits> nodeWaits = List.of();
  private List<MachineLog.Sample> machineSamples = List.of();
  private @Nullable ShareMonitor monitor;
  private List<Long> residentBytes = List.of();
  private List<NodeSummary> nodes = List.of();

  interface Step {
    void run() throws IOException;
  }

  /** Measurements that only the event loop of {@code host} may access. */
  private record Source(ClientHost host, Measurements measurements) {}

  ResultCollector(
      BenchmarkSettings settings,
      ShareOptions options,
      Testbed testbed,
      ClientLoops loops,
      ClusterObserver observer) {
    this.settings = settings;
    this.options = options;
    share = options.share();
    this.testbed = testbed;
    this.loops = loops;
    this.observer = observer;
    hasNodes = !testbed.getNodes().getRunningNodes().isEmpty();
  }

  /** Returns the measurements of the thread that drives the run. */
  Measurements getMeasurements() {
    return measurements;
  }

  /** Includes {@code source}, which the loop of {@code host} updates, in every later result. */
  void addSource(ClientHost host, Measurements source) {
    sources.add(new Source(host, source));
  }

  /** Continues from the last result that the share saved. */
  void restoreResult(ShareResult saved) throws IOException {
    setActivity(new NodeActivity(saved.logs().get(0).startMicros()));
    startMonitor(saved.logs().get(0));
    measurements.addAll(saved.measurements());
    // The new churn driver counts the nodes again.
    measurements.counts().remove("original_nodes");
    saved.errors().stream()
        .filter(error -> !error.equals(describeUnfinishedShare()))
        .forEach(errors::offer);
  }

  void recordConfigurations(List<StatusReply> statuses) {
    requireNonNull(monitor).recordConfigurations(statuses);
  }

  /** Records the nodes and their counters at the start of the measurement. */
  void recordInitialCounts() throws IOException {
    addOwnCounts(measurements, -1);
    setActivity(new NodeActivity(testbed.getMicros()));
    measurements.addCount("nodes", loops.runOnFirstLoop(observer::fetchStatuses).size());
  }

  /** Runs {@code step}, and records its time as that of {@code phase}. */
  void runPhase(MachineLog.Phase phase, Step step) throws IOException {
    long startMicros = testbed.getMicros();
    testbed.sampleMachine();
    step.run();
    phases.add(new MachineLog.PhaseTime(phase, startMicros, testbed.getMicros()));
    machineSamples = testbed.sampleMachine();
  }

  void recordNodes(List<StatusReply> statuses) {
    nodes = statuses.stream().map(NodeSummary::summarizeStatus).toList();
  }

  /** Polls the nodes from {@code firstSecond}, and returns at the end of {@code interval}. */
  void monitorInterval(Interval interval, int firstSecond) throws IOException {
    int endSecond = (int) LongMath.divide(settings.durationMillis(), 1_000, RoundingMode.CEILING);
    for (int second = firstSecond;
        monitor != null && second < endSecond;
        second += ShareMonitor.POLL_SECONDS) {
      int pollSecond = second;
      loops.waitUntil(interval.startMicros() + second * 1_000_000L);
      runStep(() -> pollNodes(pollSecond));
    }
    loops.waitUntil(interval.endMicros());
    residentBytes = testbed.readResidentBytes();
    addLatestCounts(measurements);
    setActivity(null);
    if (monitor != null) {
      monitor.recordSample(endSecond, collectMeasurements());
    }
  }

  /** Saves the result so far, with an error which says that the share has not finished. */
  void saveUnfinishedResult() throws IOException {
    saveResult(collectMeasurements(), List.of(describeUnfinishedShare()));
  }

  void saveFinalResult() throws IOException {
    saveResult(collectMeasurements(), List.of());
  }

  ShareResult createFinalResult() throws IOException {
    return createResult(collectMeasurements(), List.of());
  }

  /** Runs {@code step}. Its failure is an error of the run, which continues. */
  void runStep(Step step) {
    try {
      step.run();
    } catch (IOException | UncheckedIOException | CompletionException exception) {
      recordError(exception);
    }
  }

  private void recordError(Throwable failure) {
    if (errors.offer("share " + share + ": " + Throwables.getRootCause(failure))) {
      LOGGER.error("The run continues after a failure", failure);
    }
  }

  /** Starts sampling if the share saves results. Failures of the testbed then become errors. */
  void startMonitor(ShareLog log) {
    if (options.resultSink() != null) {
      monitor = new ShareMonitor(log, testbed);
      testbed.tolerateFailures(this::recordError);
    }
  }

  private void pollNodes(int second) throws IOException {
    ShareMonitor activeMonitor = requireNonNull(monitor);
    Measurements nodeCounts = new Measurements();
    activeMonitor.recordConfigurations(addLatestCounts(nodeCounts));
    // Copying the clients' latencies delays them, so it happens only once a minute.
    if (second % 60 == 0 || !options.hasClients()) {
      Measurements totals = collectMeasurements();
      totals.addAll(nodeCounts);
      if (second % 60 == 0) {
        activeMonitor.recordSample(second, totals);
      }
      saveResult(totals, List.of(describeUnfinishedShare()));
    }
  }

  private String describeUnfinishedShare() {
    return "share " + share + " has not finished";
  }

  private void saveResult(Measurements totals, List<String> extraErrors) throws IOException {
    ShareOptions.ResultSink sink = options.resultSink();
    if (sink != null) {
      sink.saveResult(createResult(totals, extraErrors));
    }
  }

  private ShareResult createResult(Measurements totals, List<String> extraErrors)
      throws IOException {
    List<String> allErrors =
        ImmutableList.copyOf(Iterables.concat(errors, testbed.describeExitedNodes(), extraErrors));
    return new ShareResult(
        settings,
        share,
        totals,
        nodes,
        residentBytes,
        monitor == null ? List.of() : List.of(monitor.createLog()),
        List.of(
            new MachineLog(
                share.index(),
                hasNodes,
                options.hasClients(),
                List.copyOf(phases),
                machineSamples,
                nodeWaits)),
        allErrors);
  }

  /** Returns a copy of everything that the loops have measured so far. */
  private Measurements collectMeasurements() throws IOException {
    Measurements totals = new Measurements();
    totals.addAll(measurements);
    for (Source source : sources) {
      loops.runOnLoop(source.host(), () -> totals.addAll(source.measurements()));
    }
    return totals;
  }

  /** Adds the counts of this process with {@code sign} -1 at the start and 1 later. */
  private void addOwnCounts(Measurements target, int sign) throws IOException {
    testbed.readResourceCounts().forEach((name, count) -> target.addCount(name, sign * count));
    loops
        .computeOnFirstLoop(observer::getTransportCounts)
        .forEach((name, count) -> target.addCount("observer." + name, sign * count));
  }

  /** Adds the counts of this process and of its nodes until now, and returns their statuses. */
  private List<StatusReply> addLatestCounts(Measurements target) throws IOException {
    addOwnCounts(target, 1);
    List<StatusReply> statuses = loops.runOnFirstLoop(observer::fetchStatuses);
    NodeActivity current = requireNonNull(activity);
    nodeWaits =
        loops.computeOnFirstLoop(
            () -> {
              current.addTotals(target);
              return current.listNodeWaits();
            });
    return statuses;
  }

  private void setActivity(@Nullable NodeActivity next) throws IOException {
    activity = next;
    loops.runOnFirstLoop(
        () -> {
          observer.setActivity(next);
          return CompletableFuture.completedFuture(true);
        });
  }
}
