package org.quorate.testkit.workload;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.quorate.api.VersionedValue;
import org.quorate.api.WatchState;
import org.quorate.protocol.transaction.watch.KeyWatch;

/** The watches of one event loop's clients, and the delay from a commit to its delivery. */
final class Watchers {
  private final Workload workload;
  private final RecordPicker picker;
  private final List<Watcher> watchers = new ArrayList<>();

  Watchers(Workload workload, RecordPicker picker) {
    this.workload = workload;
    this.picker = picker;
  }

  /** Returns the keys and the listener of a new watch, or null if the profile has no watches. */
  @Nullable Watcher createWatcher(LongSupplier clientIds) {
    int recordCount = workload.profile().clients().watchedRecordCount();
    if (recordCount == 0) {
      return null;
    }
    return createWatcher(
        clientIds.getAsLong(),
        picker.pickIndexes(List.of(), recordCount).stream()
            .map(workload.dataset()::getKey)
            .toList());
  }

  Watcher createWatcher(long clientId, List<String> keys) {
    Watcher watcher = new Watcher(clientId, keys);
    watchers.add(watcher);
    return watcher;
  }

  /** Adds the delays of the commits that were acknowledged in {@code interval}. */
  void measureDelays(Interval interval, Measurements measurements) {
    for (Watcher watcher : watchers) {
      watcher.recordEnd();
      watcher.measureDelays(interval, measurements);
    }
  }

  /** The deliveries of one watch. Thread-safe. */
  final class Watcher implements KeyWatch.Listener {
    private final long clientId;
    private final List<String> keys;

    /** For each key, when each version was first delivered. */
    private final Map<String, NavigableMap<Long, Long>> deliveryMicrosByKey = new HashMap<>();

    private long previousMicros = workload.getMicros();
    private long endMicros = Long.MAX_VALUE;
    private boolean hasSlowLink;

    private Watcher(long clientId, List<String> keys) {
      this.clientId = clientId;
      this.keys = keys;
    }

    List<String> getKeys() {
      return keys;
    }

    @Nullable Duration findMaxStaleness() {
      return workload.profile().app().reads().findMaxStaleness();
    }

    synchronized void setSlowLink(boolean isSlow) {
      hasSlowLink = isSlow;
    }

    synchronized void recordSnapshot(Map<String, VersionedValue> records) {
      if (endMicros != Long.MAX_VALUE) {
        return;
      }
      workload.recorder().recordWatchEvent(clientId, previousMicros, findMaxStaleness(), records);
      previousMicros = workload.getMicros();
      records.forEach(
          (key, record) ->
              deliveryMicrosByKey
                  .computeIfAbsent(key, unused -> new TreeMap<>())
                  .putIfAbsent(record.getVersion(), previousMicros));
    }

    /** Records that the client has closed or vanished. Idempotent. */
    synchronized void recordEnd() {
      endMicros = Math.min(endMicros, workload.getMicros());
    }

    @Override
    public void handleSnapshot(Map<String, VersionedValue> records, Runnable onConsumed) {
      recordSnapshot(records);
      onConsumed.run();
    }

    @Override
    public void handleState(WatchState state) {}

    private synchronized void measureDelays(Interval interval, Measurements measurements) {
      measurements.addCount("watches_open", endMicros >= interval.endMicros() ? 1 : 0);
      deliveryMicrosByKey.forEach(
          (key, deliveries) -> {
            for (CommitTimes.Commit commit : workload.commitTimes().listCommits(key)) {
              if (interval.containsTime(commit.acknowledgedMicros())
                  && commit.version() > requireNonNull(deliveries.firstKey())) {
                measureDelay(commit, deliveries.ceilingEntry(commit.version()), measurements);
              }
            }
          });
    }

    private void measureDelay(
        CommitTimes.Commit commit,
        Map.@Nullable Entry<Long, Long> delivery,
        Measurements measurements) {
      long untilMicros = delivery == null ? endMicros : delivery.getValue();
      long delayMillis = (untilMicros - commit.acknowledgedMicros()) / 1_000;
      if (delivery != null) {
        addDelay(measurements, (int) Math.max(delayMillis, 0));
      } else if (delayMillis >= Workload.TIMEOUT_MILLIS) {
        addDelay(measurements, LatencyHistogram.INFINITE);
      } else if (delayMillis > 0) {
        measurements.addCount("watches_ended_before_delivery", 1);
      }
    }

    private void addDelay(Measurements measurements, int delayMillis) {
      measurements.getHistogram("watch_delay").addLatency(delayMillis);
      if (!hasSlowLink) {
        measurements.getHistogram("normal_link_watch_delay").addLatency(delayMillis);
      }
    }
  }
}
