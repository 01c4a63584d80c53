package org.quorate.testkit.bench;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.quorate.protocol.Peer;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.protocol.wire.StatusReply;
import org.quorate.testkit.workload.LatencyHistogram;
import org.quorate.testkit.workload.Measurements;
import org.quorate.testkit.workload.Workload;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Builds the {@link ShareLog} of a running share, and logs its progress. */
final class ShareMonitor {
  /** The time between two polls of the nodes' configurations. Divides a minute. */
  static final int POLL_SECONDS = 10;

  private static final Logger LOGGER = LoggerFactory.getLogger(ShareMonitor.class);
  private static final Set<RolePhase> OWNER_PHASES =
      EnumSet.of(
          RolePhase.ROLE_ACTIVE,
          RolePhase.ROLE_ELECTING,
          RolePhase.ROLE_SEALED,
          RolePhase.ROLE_SUSPENDED);

  /** The timeout of a booking: older ones all have a result. */
  private static final long RESULT_SECONDS = Workload.TIMEOUT_MILLIS / 1_000;

  private final ShareLog initialLog;
  private final Testbed testbed;
  private final List<ShareLog.Sample> samples;
  private final Map<List<Long>, ShareLog.Configuration> configurations = new LinkedHashMap<>();

  /** Continues {@code initialLog}. */
  ShareMonitor(ShareLog initialLog, Testbed testbed) {
    this.initialLog = initialLog;
    this.testbed = testbed;
    samples = new ArrayList<>(initialLog.samples());
    initialLog.configurations().forEach(this::addConfiguration);
  }

  ShareLog createLog() {
    return new ShareLog(
        initialLog.shareIndex(),
        initialLog.startMicros(),
        initialLog.clients(),
        List.copyOf(samples),
        List.copyOf(configurations.values()));
  }

  /** Records the configurations in {@code statuses}, which the share's nodes have just sent. */
  void recordConfigurations(List<StatusReply> statuses) {
    long nowMicros = testbed.getMicros();
    Set<InetSocketAddress> localAddresses =
        testbed.getNodes().getRunningNodes().values().stream()
            .map(Peer::address)
            .collect(Collectors.toSet());
    for (StatusReply status : statuses) {
      for (StatusReply.Role role : status.getRolesList()) {
        if (OWNER_PHASES.contains(role.getPhase())) {
          ShardRoute route = ShardRoute.decode(role.getConfiguration().getRoute());
          int localCount =
              (int)
                  route.owners().stream()
                      .filter(owner -> localAddresses.contains(owner.address()))
                      .count();
          addConfiguration(
              new ShareLog.Configuration(
                  route.getShard(),
                  route.getEpoch(),
                  route.owners().size(),
                  localCount,
                  nowMicros,
                  nowMicros));
        }
      }
    }
  }

  /** Samples the nodes' resources. {@code measurements} are the share's totals so far. */
  void recordSample(int second, Measurements measurements) {
    LongSummaryStatistics resident =
        testbed.readResidentBytes().stream().mapToLong(Long::longValue).summaryStatistics();
    ShareLog.Sample sample =
        new ShareLog.Sample(
            second,
            (int) resident.getCount(),
            resident.getSum(),
            Math.max(0, resident.getMax()),
            testbed.readDiskBytes(),
            measurements.getCount("booking.started") + measurements.getCount("hot.started"));
    samples.add(sample);
    LatencyHistogram recent =
        measurements.sumTimeline(
            start -> start < second - RESULT_SECONDS && start >= second - RESULT_SECONDS - 60);
    LOGGER.info(
        "Second {}: {} bookings; last minute {} of {} answered, p50 {} ms, p99 {} ms; {} nodes, RSS up to {} MiB, disk {} MiB; own heap {} MiB",
        second,
        sample.bookingCount(),
        recent.getFiniteCount(),
        recent.getCount(),
        recent.computeQuantile(0.5),
        recent.computeQuantile(0.99),
        sample.nodeCount(),
        sample.maxResidentBytes() >> 20,
        sample.diskBytes() >> 20,
        (Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory()) >> 20);
  }

  private void addConfiguration(ShareLog.Configuration seen) {
    configurations.merge(
        List.of(seen.shard(), seen.epoch()),
        seen,
        (first, last) ->
            new ShareLog.Configuration(
                first.shard(),
                first.epoch(),
                first.ownerCount(),
                Math.max(first.localOwnerCount(), last.localOwnerCount()),
                first.firstSeenMicros(),
                last.lastSeenMicros()));
  }
}
