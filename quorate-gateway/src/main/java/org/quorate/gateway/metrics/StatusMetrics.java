package org.quorate.gateway.metrics;

import com.google.common.primitives.Longs;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.prometheus.metrics.model.snapshots.PrometheusNaming;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.quorate.client.status.NetworkActivity;
import org.quorate.client.status.NetworkStatus;
import org.quorate.client.status.ShardStatus;
import org.quorate.gateway.json.JsonForms;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.protocol.wire.StatusReply;

/** Converts the status of a network or a node to metrics, at the time of a scrape. */
public final class StatusMetrics {
  private static final List<RolePhase> PHASES =
      List.of(
          RolePhase.ROLE_SUSPENDED,
          RolePhase.ROLE_JOINING,
          RolePhase.ROLE_ACTIVE,
          RolePhase.ROLE_ELECTING,
          RolePhase.ROLE_SEALED,
          RolePhase.ROLE_RETIRED);

  private final String prefix;
  private final MetricSnapshots.Builder metrics = MetricSnapshots.builder();

  private StatusMetrics(String prefix) {
    this.prefix = prefix;
  }

  /** Returns a collector of the quorate_network metrics. */
  public static MultiCollector createNetworkCollector(Supplier<NetworkStatus> status) {
    return () -> new StatusMetrics("quorate_network_").describeNetwork(status.get());
  }

  static MultiCollector createNodeCollector(Supplier<StatusReply> status) {
    return () -> new StatusMetrics("quorate_node_").describeNode(status.get());
  }

  private MetricSnapshots describeNetwork(NetworkStatus status) {
    List<ShardStatus> shards = status.shards();
    addGauge(
        "available",
        "1 if every shard is open and has a majority of owners that are active and can write.",
        status.isAvailable() ? 1 : 0);
    addGauge("nodes", "Owners, and bootstrap nodes that answered.", status.nodes().size());
    addGauge("reachable_nodes", "Nodes that answered.", status.countReachableNodes());
    addGauge("shards", "Shards with a known route.", shards.size());
    addGauge(
        "shards_without_quorum",
        "Shards that cannot serve requests.",
        status.findShardsWithoutQuorum().size());
    addGauge(
        "shards_unknown",
        "Shards of which too few owners were asked in time.",
        status.findUnknownShards().size());
    addGauge(
        "shards_off_target",
        "Shards with a missing owner or a handoff to make.",
        shards.stream().filter(shard -> !shard.isAtTarget()).count());
    addGauge(
        "fault_tolerance",
        "Further machines that may fail before a shard loses its quorum.",
        status.getFaultTolerance());
    addGauge(
        "critical_zones",
        "Zones whose loss would cost a shard its quorum.",
        status.findCriticalZones().size());
    addGauge(
        "depends_on_volunteers",
        "1 if the loss of all volunteers would cost a shard its quorum.",
        status.dependsOnVolunteers() ? 1 : 0);
    addGauge(
        "records",
        "Estimated records, deleted ones included.",
        shards.stream().mapToLong(ShardStatus::recordCount).sum());
    NetworkActivity activity = status.computeActivity();
    addGauge("commits_per_second", "Recent commits of all clients.", activity.computeCommitRate());
    for (int percentile : List.of(50, 99)) {
      Integer millis = activity.computeLatencyMillis(percentile);
      addGauge(
          "lock_to_decision_p" + percentile + "_seconds",
          "Recent time from lock to decision at the decision owners.",
          millis == null ? Double.NaN : millis / 1e3);
    }
    return metrics.build();
  }

  private MetricSnapshots describeNode(StatusReply status) {
    List<StatusReply.Role> roles = status.getRolesList();
    addGauge("eligible", "1 if the node may own shards.", status.getNode().getEligible() ? 1 : 0);
    addGauge("locks", "Locks whose outcome is not applied yet.", status.getLockCount());
    addGauge("warnings", "Conditions that quorate status describes.", status.getWarningsCount());
    addGauge("uptime_seconds", "Time since the latest start.", status.getUptimeMillis() / 1e3);
    addGauge(
        "records",
        "Estimated records in active shards, deleted ones included.",
        roles.stream().mapToLong(StatusReply.Role::getRecordCount).sum());
    addGauge(
        "record_bytes",
        "Estimated size of the records in active shards.",
        roles.stream().mapToLong(StatusReply.Role::getRecordBytes).sum());
    GaugeSnapshot.Builder roleCounts =
        GaugeSnapshot.builder().name(prefix + "roles").help("Shard roles by phase.");
    for (RolePhase phase : PHASES) {
      roleCounts.dataPoint(
          GaugeDataPointSnapshot.builder()
              .labels(Labels.of("phase", JsonForms.getName(phase).replace("role_", "")))
              .value((double) roles.stream().filter(role -> role.getPhase() == phase).count())
              .build());
    }
    metrics.metricSnapshot(roleCounts.build());
    status.getDurationsMap().forEach(this::addHistogram);
    status
        .getCountersMap()
        .forEach(
            (name, count) ->
                metrics.metricSnapshot(
                    CounterSnapshot.builder()
                        .name(PrometheusNaming.sanitizeMetricName(prefix + name))
                        .help("Events since the latest start.")
                        .dataPoint(
                            CounterDataPointSnapshot.builder().value(count.doubleValue()).build())
                        .build()));
    return metrics.build();
  }

  private void addHistogram(String name, StatusReply.Durations durations) {
    double[] boundsSeconds = new double[durations.getCountsCount()];
    Arrays.setAll(boundsSeconds, index -> (1L << index) / 1e3);
    boundsSeconds[boundsSeconds.length - 1] = Double.POSITIVE_INFINITY;
    metrics.metricSnapshot(
        HistogramSnapshot.builder()
            .name(prefix + name + "_duration_seconds")
            .help("Durations since the latest start.")
            .dataPoint(
                HistogramDataPointSnapshot.builder()
                    .classicHistogramBuckets(
                        ClassicHistogramBuckets.of(
                            boundsSeconds, Longs.toArray(durations.getCountsList())))
                    .sum(durations.getSumMillis() / 1e3)
                    .build())
            .build());
  }

  private void addGauge(String name, String help, Number value) {
    metrics.metricSnapshot(
        GaugeSnapshot.builder()
            .name(prefix + name)
            .help(help)
            .dataPoint(GaugeDataPointSnapshot.builder().value(value.doubleValue()).build())
            .build());
  }
}
