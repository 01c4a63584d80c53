package org.quorate.testkit.workload;

import static com.google.common.base.Preconditions.checkState;

import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.runtime.Scheduler;
import org.quorate.testkit.profile.AppProfile;
import org.quorate.testkit.profile.Profile;

/** The clients and the arrivals of one event loop. Every method is called on that loop. */
public final class LoadGenerator {
  /** The longest wait for operations after the last arrival, beyond a coordinator's absence. */
  private static final long MAX_DRAIN_MILLIS = 120_000;

  /** With guarded updates, the snapshots that include a busy record, for each of its bookings. */
  private static final double BUSY_SNAPSHOTS_PER_BOOKING = 0.1;

  private static final int AUDIT_CONCURRENCY = 32;
  private static final Profile.Burst NO_BURST = new Profile.Burst(1, 0, 0, List.of());

  private final Workload workload;
  private final Profile profile;
  private final Scheduler scheduler;
  private final Share share;
  private final Random random;
  private final RecordPicker picker;
  private final BookingPlanner planner;
  private final Measurements measurements = new Measurements();
  private final Measurements discardedMeasurements = new Measurements();
  private final PendingCount pending = new PendingCount();
  private final BitSet touchedRecords = new BitSet();
  private final ClientPool pool;
  private final Watchers watchers;
  private final Executor loop;

  /** Null unless the bookings use the public API. */
  private final @Nullable PublicClientPool publicPool;

  private final Client serviceClient;
  private final Booking.Context bookingContext;

  /** Creates the generator of {@code share}, which counts the event loops of all machines. */
  public LoadGenerator(Workload workload, ClientHost host, Share share, Random random) {
    this.workload = workload;
    this.profile = workload.profile();
    this.scheduler = host.getScheduler();
    this.share = share;
    this.random = random;
    // Arrivals have their own random source, so that a seed gives every protocol the same picks.
    long pickSeed = random.nextLong();
    picker = new RecordPicker(profile, new Random(pickSeed));
    planner =
        new BookingPlanner(
            profile.app(),
            workload.dataset(),
            picker,
            new Random(new SplittableRandom(pickSeed).nextLong()));
    long firstId = share.computeClientRange().first();
    serviceClient = OutageDriver.createObserverClient(workload, firstId, host, random);
    serviceClient.getCoordinator().exemptFromShedding();
    loop = host::execute;
    ClientHost.Access access = profile.app().publicClients() ? host.findAccess() : null;
    watchers = new Watchers(workload, new RecordPicker(profile, new Random(~pickSeed)));
    pool =
        new ClientPool(
            workload, host, random, measurements, firstId + 1, access == null ? watchers : null);
    publicPool =
        access == null
            ? null
            : new PublicClientPool(
                access,
                profile.app(),
                workload.dataset().getPermissions(),
                random,
                pool::createClientId,
                share.divideCount(profile.clients().count()),
                watchers);
    var observer = new SettlementObserver(workload, scheduler, random, serviceClient, pending);
    bookingContext =
        new Booking.Context(workload, scheduler, random, pool, observer, pending, new AtomicLong());
  }

  /** Creates this share's records with up to {@code concurrency} transactions at a time. */
  public CompletableFuture<Void> loadRecords(int concurrency) {
    int recordCount = workload.dataset().getRecordCount();
    IntStream indexes =
        IntStream.iterate(
            share.index(), index -> index < recordCount, index -> index + share.count());
    return new BulkLoader(workload.dataset(), serviceClient)
        .loadRecords(indexes, concurrency, random);
  }

  /** Publishes the procedure of the bookings, if they call one. One share does that. */
  public CompletableFuture<Void> publishProcedure() {
    BookingProcedure procedure = workload.dataset().getProcedure();
    return procedure == null
        ? CompletableFuture.completedFuture(null)
        : serviceClient
            .synchronizeClock()
            .thenCompose(
                unused ->
                    BulkLoader.createRecords(
                        serviceClient, procedure.createPublication(), BulkLoader.LOAD_TIMEOUT));
  }

  /** Creates this share's clients, each of which downloads the routes. */
  public CompletableFuture<Void> warmUpClients() {
    return serviceClient
        .fetchAllRoutes()
        .thenCompose(
            unused -> pool.createWarmClients(share.divideCount(profile.clients().count())));
  }

  /**
   * Generates load from now to the end of {@code interval}, and completes when every operation has
   * ended and every transaction has settled. Operations before the interval are not measured.
   */
  public CompletableFuture<Void> generateLoad(Interval interval) {
    runAt(interval.startMicros(), () -> addClientCounts(-1));
    runAt(interval.endMicros(), () -> addClientCounts(1));
    startOrdinaryArrivals(interval);
    startBusyArrivals(interval);
    startBusyReaders(interval);
    runAt(interval.startMicros(), () -> startSale(interval));
    long drainMillis =
        MAX_DRAIN_MILLIS + Math.round(profile.coordinators().maxResumeSeconds() * 1_000);
    return Futures.waitMillis(scheduler, workload.getRemainingMillis(interval.endMicros()) + 1)
        .thenCompose(
            unused ->
                Futures.pollUntil(
                    scheduler,
                    500,
                    drainMillis,
                    () -> CompletableFuture.completedFuture(pending.isZero())))
        .thenAccept(
            drained ->
                checkState(
                    drained.booleanValue(),
                    "a call has not returned, or a receipt has had no quorum, for %s ms",
                    drainMillis))
        .thenRun(() -> watchers.measureDelays(interval, measurements))
        .thenRun(() -> Optional.ofNullable(publicPool).ifPresent(PublicClientPool::close));
  }

  /** Returns the indexes of the records that bookings have picked. */
  public BitSet getTouchedRecords() {
    BookingProcedure procedure = workload.dataset().getProcedure();
    if (procedure != null) {
      procedure.listFeeStripes().forEach(touchedRecords::set);
    }
    return touchedRecords;
  }

  /** Reads the final state of {@code indexes} into the history. */
  public CompletableFuture<Void> auditRecords(IntStream indexes) {
    Dataset dataset = workload.dataset();
    return Futures.runConcurrently(
        BulkLoader.groupByPosition(
            dataset, indexes.filter(index -> index >= dataset.getFirstRecordedIndex()), random),
        AUDIT_CONCURRENCY,
        batch -> {
          List<String> keys = Arrays.stream(batch).mapToObj(dataset::getKey).toList();
          long startMicros = workload.getMicros();
          return Futures.retryUntilPresent(
                  "audit " + keys.get(0),
                  Workload.MAX_ATTEMPT_COUNT,
                  () -> serviceClient.readSnapshot(keys))
              .thenAccept(
                  records -> {
                    workload.recorder().recordAudit(startMicros, records);
                    measurements.addCount("audited_records", records.size());
                    SaleLog.recordAudit(dataset, records, measurements);
                  });
        });
  }

  /** Returns what has been measured so far. */
  public Measurements getMeasurements() {
    return measurements;
  }

  private void startOrdinaryArrivals(Interval interval) {
    Profile.Load load = profile.load();
    double snapshotsPerBooking =
        workload.dataset().isGuarded()
            ? Math.max(1, load.snapshotsPerBooking())
            : load.snapshotsPerBooking();
    if (load.closedLoopConcurrency() > 0) {
      for (int count = share.divideCount(load.closedLoopConcurrency()); count > 0; count--) {
        runClosedLoop(interval);
      }
      return;
    }
    startArrivals(
        interval,
        load.bookingsPerSecond(),
        profile.burst(),
        "booking",
        arrival -> startBooking(arrival, List.of()));
    startArrivals(
        interval,
        load.bookingsPerSecond() * snapshotsPerBooking,
        profile.burst(),
        "booking",
        arrival -> startSnapshot(arrival, List.of(), records -> {}));
  }

  private void startBusyArrivals(Interval interval) {
    int nextIndex = profile.records().count();
    for (Profile.BusyRecords busy : profile.busyRecords()) {
      int firstIndex = nextIndex;
      nextIndex += busy.count();
      Supplier<List<Integer>> busyPick = () -> List.of(firstIndex + random.nextInt(busy.count()));
      double rate = busy.count() * busy.bookingsPerSecond();
      startArrivals(
          interval, rate, NO_BURST, "hot", arrival -> startBooking(arrival, busyPick.get()));
      if (workload.dataset().isGuarded()) {
        startArrivals(
            interval,
            rate * BUSY_SNAPSHOTS_PER_BOOKING,
            NO_BURST,
            "hot",
            arrival -> startSnapshot(arrival, busyPick.get(), records -> {}));
      }
    }
  }

  private void startBusyReaders(Interval interval) {
    AppProfile.Reads reads = profile.app().reads();
    BusyReaders readers = new BusyReaders(workload, pool, watchers);
    readers.startWatches(share.divideCount(reads.busyWatchCount()));
    startArrivals(
        interval,
        reads.busySnapshotsPerSecond(),
        NO_BURST,
        "hot",
        arrival ->
            readSnapshot(
                arrival, readers.findReader(), readers.getKeys(), (client, records) -> {}));
  }

  /** A sale has no warm-up, which would use up its stock. */
  private void startSale(Interval interval) {
    double rate = profile.sale().bookingsPerSecond();
    if (rate == 0) {
      return;
    }
    int stockIndex = workload.dataset().getStockIndex();
    SaleLog sale = new SaleLog(workload, interval, measurements);
    startArrivals(
        interval,
        rate,
        NO_BURST,
        "hot",
        arrival -> startBooking(arrival, planner.drawPurchase(), sale));
    startArrivals(
        interval,
        rate * BUSY_SNAPSHOTS_PER_BOOKING,
        NO_BURST,
        "hot",
        arrival ->
            startSnapshot(
                arrival,
                List.of(stockIndex),
                records -> sale.recordSnapshot(arrival.scheduledMicros(), records)));
  }

  private void startArrivals(
      Interval interval,
      double totalRate,
      Profile.Burst burst,
      String group,
      Consumer<Arrival> operation) {
    if (totalRate > 0) {
      var process =
          new PoissonProcess(
              totalRate / share.count(), burst, interval, new Random(random.nextLong()));
      scheduleArrival(
          process,
          workload.getMicros(),
          interval,
          micros -> operation.accept(createArrival(interval, micros, group, () -> {})));
    }
  }

  private void scheduleArrival(
      PoissonProcess process, long previousMicros, Interval interval, LongConsumer operation) {
    long micros = process.drawNextMicros(previousMicros);
    if (micros < interval.endMicros()) {
      pending.increment();
      runAt(
          micros,
          () -> {
            scheduleArrival(process, micros, interval, operation);
            operation.accept(micros);
            pending.decrement();
          });
    }
  }

  private void runClosedLoop(Interval interval) {
    long nowMicros = workload.getMicros();
    if (nowMicros < interval.endMicros()) {
      Runnable onFinished = () -> scheduler.schedule(0, () -> runClosedLoop(interval));
      startBooking(createArrival(interval, nowMicros, "booking", onFinished), List.of());
    }
  }

  private Arrival createArrival(Interval interval, long micros, String group, Runnable onFinished) {
    boolean measured = interval.containsTime(micros);
    Integer second =
        measured && group.equals("booking") ? (int) interval.getSecondsAt(micros) : null;
    Arrival arrival =
        new Arrival(
            micros, group, second, measured ? measurements : discardedMeasurements, onFinished);
    arrival.measurements().getHistogram("start_lag").addLatency(workload.getElapsedMillis(micros));
    return arrival;
  }

  private void startBooking(Arrival arrival, List<Integer> requiredIndexes) {
    startBooking(arrival, planner.drawBooking(requiredIndexes), null);
  }

  private void startBooking(Arrival arrival, BookingPlan plan, @Nullable SaleLog sale) {
    plan.amounts().keySet().forEach(touchedRecords::set);
    if (publicPool != null && sale == null) {
      new PublicBooking(bookingContext, loop, publicPool, arrival, plan).start();
    } else {
      new Booking(bookingContext, arrival, plan, sale).start();
    }
  }

  private void startSnapshot(
      Arrival arrival,
      List<Integer> requiredIndexes,
      Consumer<Map<String, VersionedValue>> onRecords) {
    List<String> keys =
        picker.pickIndexes(requiredIndexes, profile.load().maxRecordCount()).stream()
            .map(workload.dataset()::getKey)
            .toList();
    readSnapshot(
        arrival,
        pool.acquireClient(),
        keys,
        (client, records) -> {
          records.ifPresent(onRecords);
          pool.releaseClient(client);
        });
  }

  private void readSnapshot(
      Arrival arrival,
      @Nullable Client client,
      List<String> keys,
      BiConsumer<Client, Optional<Map<String, VersionedValue>>> onEnd) {
    if (client == null) {
      arrival.addLatency("snapshot", LatencyHistogram.INFINITE);
      return;
    }
    pending.increment();
    long startMicros = workload.getMicros();
    Duration maxStaleness = profile.app().reads().findMaxStaleness();
    Futures.consumeResult(
        scheduler,
        client.readSnapshot(keys, maxStaleness),
        result -> {
          result.ifPresent(
              records ->
                  workload
                      .recorder()
                      .recordSnapshot(client.getId(), startMicros, maxStaleness, records));
          arrival.addLatency(
              "snapshot",
              result.isPresent()
                  ? workload.getElapsedMillis(arrival.scheduledMicros())
                  : LatencyHistogram.INFINITE);
          onEnd.accept(client, result);
          pending.decrement();
        });
  }

  /** Called with -1 at the start of the interval and 1 at its end, which leaves the difference. */
  private void addClientCounts(int sign) {
    BiConsumer<String, Long> addCount =
        (name, count) -> measurements.addCount("client." + name, sign * count);
    pool.getCounts().forEach(addCount);
    serviceClient
        .getTransportCounters()
        .getCounts()
        .forEach((name, count) -> measurements.addCount("observer." + name, sign * count));
    if (publicPool != null) {
      publicPool.getCounts().forEach(addCount);
    }
  }

  private void runAt(long micros, Runnable task) {
    scheduler.schedule(workload.getRemainingMillis(micros), task);
  }
}
