package org.quorate.testkit.bench;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.quorate.protocol.wire.StatusReply;
import org.quorate.testkit.bench.MachineLog.Phase;
import org.quorate.testkit.history.ClientRange;
import org.quorate.testkit.history.HistoryRecorder;
import org.quorate.testkit.history.Operation;
import org.quorate.testkit.profile.Profile;
import org.quorate.testkit.workload.ChurnDriver;
import org.quorate.testkit.workload.ClientHost;
import org.quorate.testkit.workload.ClusterObserver;
import org.quorate.testkit.workload.Dataset;
import org.quorate.testkit.workload.Interval;
import org.quorate.testkit.workload.LoadGenerator;
import org.quorate.testkit.workload.Measurements;
import org.quorate.testkit.workload.NodeScope;
import org.quorate.testkit.workload.Share;
import org.quorate.testkit.workload.Workload;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The phases of one share of a run: form, load, warm up, measure, settle and audit. */
public final class BenchmarkRun {
  private static final Logger LOGGER = LoggerFactory.getLogger(BenchmarkRun.class);
  private static final Duration BARRIER_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration LOCK_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration RESTART_TIMEOUT = Duration.ofMinutes(2);
  private static final int MAX_TRANSFER_CONCURRENCY = 128;

  /** How long a share's nodes stay after the last barrier, so that the others can read it too. */
  private static final long LINGER_MICROS = 10_000_000;

  /** The time that the shares get to read a barrier. A later one has a shorter warm-up. */
  private static final long BARRIER_MICROS = 5_000_000;

  private final BenchmarkSettings settings;
  private final ShareOptions options;
  private final Share share;
  private final Testbed testbed;
  private final Workload workload;
  private final SplittableRandom seeds;
  private final List<ClientHost> hosts;
  private final List<LoadGenerator> generators = new ArrayList<>();
  private final ClusterObserver observer;
  private final ClientLoops loops;
  private final ResultCollector results;
  private final List<ClientRange> clientRanges = new ArrayList<>();

  /** Prepares a run whose history goes to {@code history}. */
  public BenchmarkRun(
      BenchmarkSettings settings,
      ShareOptions options,
      Testbed testbed,
      Consumer<Operation> history)
      throws IOException {
    this.settings = settings;
    this.options = options;
    share = options.share();
    this.testbed = testbed;
    Dataset dataset = new Dataset(settings.profile(), settings.guarded(), settings.runId());
    HistoryRecorder recorder = new HistoryRecorder(testbed::getMicros, history);
    dataset.declareLedgers(recorder);
    workload = new Workload(settings.profile(), dataset, recorder, settings.seed());
    // The run ID is mixed in so that runs on one network never draw the same transaction IDs.
    seeds =
        new SplittableRandom(
            Hashing.sipHash24()
                .newHasher()
                .putLong(settings.seed())
                .putInt(share.index())
                .putUnencodedChars(settings.runId())
                .hash()
                .asLong());
    hosts = testbed.getClientHosts();
    loops = new ClientLoops(testbed, hosts);
    int shareCount = options.clientShareCount();
    for (ClientHost host : options.hasClients() ? hosts : List.<ClientHost>of()) {
      // Machines may have different numbers of loops: each divides only its own residue class.
      Share loopShare =
          new Share(share.index() + shareCount * generators.size(), shareCount * hosts.size());
      clientRanges.add(loopShare.computeClientRange());
      Random random = createRandom();
      generators.add(
          loops.computeOnLoop(host, () -> new LoadGenerator(workload, host, loopShare, random)));
    }
    Random random = createRandom();
    observer =
        loops.computeOnLoop(
            hosts.get(0),
            () -> new ClusterObserver(workload, hosts.get(0), testbed.getNodes(), random));
    results = new ResultCollector(settings, options, testbed, loops, observer);
    for (int index = 0; index < generators.size(); index++) {
      results.addSource(hosts.get(index), generators.get(index).getMeasurements());
    }
  }

  /**
   * Runs all phases.
   *
   * @param startMicros when the measurement starts, or empty to start as soon as possible
   * @throws IOException if the network fails before the measurement
   */
  public ShareResult runPhases(OptionalLong startMicros) throws IOException {
    formNetwork();
    loadRecords();
    ageStores();
    LOGGER.info("Turning delay and loss on; every client downloads the routes");
    testbed.setNetworkConditionsEnabled(true);
    long downloadMicros = testbed.getMicros();
    results.runPhase(
        Phase.ROUTES, () -> runOnAllLoops(index -> generators.get(index).warmUpClients()));
    LOGGER.info(
        "The clients were ready after {} ms", (testbed.getMicros() - downloadMicros) / 1_000);
    Interval interval = scheduleInterval(startMicros);
    results.startMonitor(
        new ShareLog(share.index(), interval.startMicros(), clientRanges, List.of(), List.of()));
    LOGGER.info("Warming up for {} s", settings.warmUpMillis() / 1_000);
    CompletableFuture<Void> load =
        startOnAllLoops(index -> generators.get(index).generateLoad(interval));
    loops.waitUntil(interval.startMicros());
    LOGGER.info("Measuring for {} s", settings.durationMillis() / 1_000);
    CompletableFuture<Measurements> faults = startChurn(interval);
    results.recordInitialCounts();
    return finishRun(interval, 0, CompletableFuture.allOf(load, faults));
  }

  /**
   * Rejoins the measurement of a share without clients, whose nodes have restarted.
   *
   * @param saved the last result that the share saved
   * @throws IllegalArgumentException if the share has clients, or {@code saved} is not its result
   */
  public ShareResult resumePhases(ShareResult saved) throws IOException {
    options.checkResumable(settings, saved);
    testbed.setNetworkConditionsEnabled(true);
    ShareLog log = saved.logs().get(0);
    setScope(new NodeScope(/* runHasNodes= */ true, /* isFirst= */ false));
    results.restoreResult(saved);
    List<StatusReply> statuses =
        loops.runOnFirstLoop(() -> observer.pollStatuses(this::isComplete, RESTART_TIMEOUT));
    long nowMicros = testbed.getMicros();
    LOGGER.info("{} nodes answer again at {} ms since 1970", statuses.size(), nowMicros / 1_000);
    results.recordConfigurations(statuses);
    Interval interval =
        new Interval(log.startMicros(), log.startMicros() + settings.durationMillis() * 1_000);
    long pollCount = (nowMicros - log.startMicros()) / 1_000_000 / ShareMonitor.POLL_SECONDS + 1;
    return finishRun(
        interval,
        (int) pollCount * ShareMonitor.POLL_SECONDS,
        startChurn(new Interval(nowMicros, Math.max(nowMicros, interval.endMicros()))));
  }

  /** Measures from {@code firstSecond}, waits for {@code activity} to end, and runs the audit. */
  private ShareResult finishRun(Interval interval, int firstSecond, CompletableFuture<?> activity)
      throws IOException {
    results.runPhase(Phase.MEASUREMENT, () -> results.monitorInterval(interval, firstSecond));
    LOGGER.info("Waiting for the transactions of vanished coordinators to settle");
    results.runPhase(
        Phase.SETTLEMENT, () -> results.runStep(() -> testbed.waitForResult(activity)));
    workload.recorder().finishOpenCalls();
    results.runStep(results::saveUnfinishedResult);
    // A share without clients may have lost power for good, so nobody waits for it any more.
    results.runStep(() -> waitForShares("settled", options.clientShareCount()));
    results.runStep(this::countLocks);
    testbed.setNetworkConditionsEnabled(false);
    results.runPhase(Phase.AUDIT, () -> results.runStep(this::auditRecords));
    results.runStep(results::saveFinalResult);
    try {
      waitForShares("audited", options.clientShareCount());
      loops.waitUntil(testbed.getMicros() + (share.count() > 1 ? LINGER_MICROS : 0));
    } catch (IOException exception) {
      // The result of a share that has not finished says so itself.
      LOGGER.warn("Leaving before the other shares: {}", exception.getMessage());
    }
    return results.createFinalResult();
  }

  private void formNetwork() throws IOException {
    LOGGER.info(
        "Waiting for {} nodes to form the network", testbed.getNodes().getRunningNodes().size());
    long nodeCount = testbed.getNodes().getRunningNodes().size();
    results.runPhase(Phase.JOIN, testbed::waitUntilReady);
    if (share.count() > 1) {
      setScope(NodeScope.computeScope(share, exchangeValues("joined", nodeCount, share.count())));
      testbed.waitUntilReady();
    }
  }

  private void setScope(NodeScope scope) throws IOException {
    loops.runOnLoop(hosts.get(0), () -> observer.setScope(scope));
  }

  private void loadRecords() throws IOException {
    LOGGER.info("Loading this share's part of {} records", workload.dataset().getRecordCount());
    long startMicros = testbed.getMicros();
    if (!testbed.installRecords(workload.dataset())) {
      results.runPhase(
          Phase.LOAD,
          () ->
              runOnAllLoops(
                  index -> generators.get(index).loadRecords(computeTransferConcurrency())));
    }
    int loadMillis = (int) ((testbed.getMicros() - startMicros) / 1_000);
    results.getMeasurements().getHistogram("load").addLatency(loadMillis);
    LOGGER.info("Loaded in {} ms; waiting for splits and handoffs to end", loadMillis);
    if (share.index() == 0) {
      runOnAllLoops(
          index ->
              index == 0
                  ? generators.get(0).publishProcedure()
                  : CompletableFuture.completedFuture(null));
      workload.dataset().describeInitialState().forEach(workload.recorder()::recordOperation);
    }
    waitForShares("loaded");
    results.runPhase(Phase.SPLIT, testbed::waitUntilReady);
    if (share.count() > 1) {
      waitForShares("ready");
    }
  }

  private void ageStores() throws IOException {
    Profile profile = settings.profile();
    double outcomesPerSecond =
        profile.repair().agedRateFraction() * profile.load().bookingsPerSecond();
    if (outcomesPerSecond == 0) {
      return;
    }
    if (observer.getScope().runHasNodes() && testbed.getNodes().getRunningNodes().isEmpty()) {
      waitForShares("aged");
      waitForShares("restarted");
      return;
    }
    LOGGER.info("Writing a retention period of outcomes into the stores");
    List<StatusReply> statuses =
        loops.runOnFirstLoop(() -> observer.pollStatuses(this::isComplete, RESTART_TIMEOUT));
    long rowCount =
        testbed.installOutcomes(
            AgedOutcomes.createBefore(statuses, outcomesPerSecond),
            statuses,
            () -> {
              waitForShares("aged");
              loops.waitUntil(testbed.getMicros() + (share.count() > 1 ? LINGER_MICROS : 0));
            });
    results.getMeasurements().addCount("aged_outcomes", rowCount);
    LOGGER.info("Restarted the nodes with {} outcomes", rowCount);
    // A move of an aged shard takes minutes, and may continue during the measurement.
    loops.runOnFirstLoop(
        () ->
            observer.pollStatuses(
                polled ->
                    isComplete(polled)
                        && polled.stream().allMatch(status -> status.getNode().getEligible()),
                RESTART_TIMEOUT));
    loops.runOnFirstLoop(() -> observer.measureRepairMillis(Set.of()));
    waitForShares("restarted");
  }

  private Interval scheduleInterval(OptionalLong requestedMicros) throws IOException {
    long warmUpMicros = settings.warmUpMillis() * 1_000;
    long readyMicros = testbed.getMicros();
    if (share.count() > 1) {
      // All shares compute the same time, so that their faults and timelines coincide.
      readyMicros =
          Collections.max(exchangeValues("warm", readyMicros, share.count())) + BARRIER_MICROS;
    }
    long earliestMicros = Math.max(readyMicros + warmUpMicros, testbed.getMicros());
    long startMicros = Math.max(earliestMicros, requestedMicros.orElse(earliestMicros));
    if (startMicros > requestedMicros.orElse(startMicros)) {
      LOGGER.warn(
          "The measurement starts {} ms late", (startMicros - requestedMicros.getAsLong()) / 1_000);
    }
    loops.waitUntil(startMicros - warmUpMicros);
    return new Interval(startMicros, startMicros + settings.durationMillis() * 1_000);
  }

  private CompletableFuture<Measurements> startChurn(Interval interval) {
    ClientHost host = hosts.get(0);
    ChurnDriver driver =
        new ChurnDriver(
            workload,
            host.getScheduler(),
            testbed.getNodes(),
            observer,
            interval,
            share,
            createRandom());
    results.addSource(host, driver.getMeasurements());
    return ClientLoops.startOnLoop(host, () -> driver.injectFaults(settings.seed()));
  }

  /** Records the locks that remain on the running nodes, and their shards. */
  private void countLocks() throws IOException {
    List<StatusReply> statuses =
        loops.runOnFirstLoop(
            () ->
                observer.pollStatuses(
                    polled -> isComplete(polled) && sumLocks(polled) == 0, LOCK_TIMEOUT));
    results.getMeasurements().addCount("locks_left", sumLocks(statuses));
    workload.recorder().recordOperation(new Operation.LockCount(sumLocks(statuses)));
    if (!isComplete(statuses)) {
      throw new IOException(
          "only %d of %d running nodes reported their locks"
              .formatted(statuses.size(), testbed.getNodes().getRunningNodes().size()));
    }
    results.recordNodes(statuses);
  }

  private boolean isComplete(List<StatusReply> statuses) {
    return statuses.size()
        >= (observer.getScope().observesAllOwners()
            ? 1
            : testbed.getNodes().getRunningNodes().size());
  }

  private static long sumLocks(List<StatusReply> statuses) {
    return statuses.stream().mapToLong(StatusReply::getLockCount).sum();
  }

  private void auditRecords() throws IOException {
    BitSet selected = new BitSet();
    Profile.Load load = settings.profile().load();
    int recordCount = workload.dataset().getKeyCount();
    double pickCount =
        load.bookingsPerSecond() * settings.durationMillis() / 1e3 * load.minRecordCount();
    if (options.clientShareCount() > 1 && pickCount >= recordCount / 4.0) {
      // The shares' picks overlap so much that it is less work to read every record once.
      for (int index = share.index();
          options.hasClients() && index < recordCount;
          index += options.clientShareCount()) {
        selected.set(index);
      }
    } else {
      generators.forEach(generator -> selected.or(generator.getTouchedRecords()));
    }
    long startMicros = testbed.getMicros();
    LOGGER.info("Auditing {} records", selected.cardinality());
    int[] indexes = selected.stream().toArray();
    runOnAllLoops(
        loopIndex ->
            generators
                .get(loopIndex)
                .auditRecords(
                    IntStream.iterate(
                            loopIndex, rank -> rank < indexes.length, rank -> rank + hosts.size())
                        .map(rank -> indexes[rank])));
    LOGGER.info("Audited in {} ms", (testbed.getMicros() - startMicros) / 1_000);
  }

  /** Returns the load transactions that each loop keeps in flight: about one for each node. */
  private int computeTransferConcurrency() {
    int nodeCount = share.divideCount(settings.profile().nodes().count());
    return Math.max(2, Math.min(nodeCount, MAX_TRANSFER_CONCURRENCY) / hosts.size());
  }

  private void waitForShares(String barrierName) throws IOException {
    waitForShares(barrierName, share.count());
  }

  private void waitForShares(String barrierName, int awaitedCount) throws IOException {
    if (share.count() > 1) {
      exchangeValues(barrierName, 0, awaitedCount);
    }
  }

  /** Passes a barrier, and returns the {@code value} of each awaited share. */
  private List<Long> exchangeValues(String barrierName, long value, int awaitedCount)
      throws IOException {
    LOGGER.info("Waiting for {} shares to be {}", awaitedCount, barrierName);
    return loops.runOnFirstLoop(
        () -> observer.waitForShares(barrierName, share, value, awaitedCount, BARRIER_TIMEOUT));
  }

  private void runOnAllLoops(IntFunction<CompletableFuture<Void>> phase) throws IOException {
    testbed.waitForResult(startOnAllLoops(phase));
  }

  private CompletableFuture<Void> startOnAllLoops(IntFunction<CompletableFuture<Void>> phase) {
    return CompletableFuture.allOf(
        IntStream.range(0, generators.size())
            .mapToObj(index -> ClientLoops.startOnLoop(hosts.get(index), () -> phase.apply(index)))
            .toArray(CompletableFuture[]::new));
  }

  private Random createRandom() {
    return new Random(seeds.nextLong());
  }
}
