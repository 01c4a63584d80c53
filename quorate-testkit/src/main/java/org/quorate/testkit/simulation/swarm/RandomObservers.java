package org.quorate.testkit.simulation.swarm;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.quorate.api.Limits;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.runtime.Counters;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.runtime.SimulationFailure;

/**
 * Runs watches, stale snapshots and exports beside the workload. The history checker judges what
 * they return.
 */
final class RandomObservers {
  /** One renewal of a watch, and a read. */
  private static final Duration WATCH_BOUND = Duration.ofSeconds(40);

  /** Reads by the watching client, which its watch must not fall behind. */
  private static final int OWN_READ_COUNT = 20;

  private static final int STALE_READ_COUNT = 30;
  private static final long MAX_STALENESS_MILLIS = 20_000;

  private final SimulatedCluster cluster;
  private final TransactionGenerator generator;
  private final Counters counters;
  private final Choices choices;
  private final List<String> exportedKeys;
  private final List<String> watchedKeys;
  private final SimulatedClient client;
  private Map<String, VersionedValue> watchedRecords = Map.of();
  private Map<String, VersionedValue> staleRecords = Map.of();

  /** It observes no recent commit, so its snapshots are as old as they may be. */
  private final SimulatedClient staleReader;

  RandomObservers(
      SimulatedCluster cluster,
      TransactionGenerator generator,
      List<String> otherKeys,
      Counters counters) {
    this.cluster = cluster;
    this.counters = counters;
    exportedKeys = Stream.concat(generator.getAllKeys().stream(), otherKeys.stream()).toList();
    choices = new Choices(cluster.createRandom());
    watchedKeys = generator.drawKeys();
    client = cluster.addClient();
    staleReader = cluster.addClient();
    this.generator = generator;
  }

  /**
   * Starts the watches now, and the snapshots and two exports at random times within {@code
   * durationMillis}.
   */
  void start(long durationMillis) {
    client.startWatch(watchedKeys, records -> watchedRecords = records);
    client.startWatch(
        watchedKeys, drawStaleness(choices), records -> staleRecords = records, state -> {});
    for (int index = 0; index < STALE_READ_COUNT; index++) {
      cluster
          .getQueue()
          .scheduleMillis(choices.drawInteger(0, (int) durationMillis), this::startStaleSnapshot);
    }
    for (int index = 0; index < OWN_READ_COUNT; index++) {
      cluster
          .getQueue()
          .scheduleMillis(choices.drawInteger(0, (int) durationMillis), this::startSnapshot);
    }
    for (int index = 0; index < 2; index++) {
      cluster
          .getQueue()
          .scheduleMillis(choices.drawInteger(0, (int) durationMillis), this::startExport);
    }
  }

  /** Checks that the watches reach the final versions, and that an export succeeds. */
  void checkFinalState() {
    SimulatedClient reader = cluster.addClient();
    Map<String, VersionedValue> expected = reader.readSnapshot(watchedKeys);
    if (!cluster.pollUntil(
        () -> watchedRecords.equals(expected) && staleRecords.equals(expected),
        Duration.ofSeconds(1),
        WATCH_BOUND)) {
      throw new SimulationFailure(
          "stale_watch",
          client + " has " + watchedRecords + " and " + staleRecords + ", expected " + expected);
    }
    String problem = reader.startExport(exportedKeys, () -> 0).awaitResult().problem();
    if (problem != null) {
      throw new SimulationFailure("failed_export", problem);
    }
  }

  private void startSnapshot() {
    if (client.isRunning()) {
      client.startSnapshot(watchedKeys.subList(0, 1));
    }
  }

  /** Draws the staleness of a snapshot or a watch. */
  static Duration drawStaleness(Choices choices) {
    return Duration.ofMillis(choices.drawLogUniform(50, MAX_STALENESS_MILLIS));
  }

  private void startStaleSnapshot() {
    if (staleReader.isRunning()) {
      staleReader
          .startSnapshot(
              ImmutableList.copyOf(
                  Iterables.limit(
                      choices.drawSubset(generator.getAllKeys()), Limits.MAX_STALE_RECORD_COUNT)),
              drawStaleness(choices))
          .addCallback(
              records ->
                  records.ifPresent(unused -> counters.increment("workload_stale_snapshot")));
    }
  }

  private void startExport() {
    if (!client.isRunning()) {
      return;
    }
    // A slow consumer stretches the export over many commits and faults.
    long maxDelayMillis = choices.drawLogUniform(2, 10_000);
    client
        .startExport(exportedKeys, () -> choices.drawLogUniform(1, maxDelayMillis))
        .addCallback(
            result ->
                counters.increment(
                    result.problem() == null ? "workload_export" : "workload_export_failed"));
  }
}
