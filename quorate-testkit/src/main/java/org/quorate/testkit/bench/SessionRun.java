package org.quorate.testkit.bench;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.math.StatsAccumulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.quorate.api.Invite;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.protocol.Shards;
import org.quorate.testkit.profile.Profile;
import org.quorate.testkit.profile.SessionProfile;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.workload.LatencyHistogram;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Simulates nodes that are online only in sessions, with bookings, and counts lost quorums. */
public final class SessionRun {
  private static final Logger LOGGER = LoggerFactory.getLogger(SessionRun.class);
  private static final Duration STEP = Duration.ofSeconds(1);
  private static final long HOUR_MILLIS = 3_600_000;

  /** The shards of 40,000 nodes. */
  private static final double ESTIMATED_SHARD_COUNT = 1 << Shards.MAX_GROWTH_DEPTH;

  private final BenchmarkSettings settings;
  private final Profile profile;
  private final SessionProfile sessions;
  private final SimulatedCluster cluster;
  private final Random random;
  private final QuorumMonitor monitor;
  private final List<SimulatedClient> clients;
  private final List<SimulatedNode> offlineNodes = new ArrayList<>();
  private final LatencyHistogram latencies = new LatencyHistogram();
  private int sessionCount;
  private int openBookingCount;

  /** Forms the network of the nodes that are online at the start. */
  public SessionRun(BenchmarkSettings settings) {
    this.settings = settings;
    profile = settings.profile();
    sessions = profile.churn().sessions();
    SimulatedTestbed testbed =
        new SimulatedTestbed(
            settings.withNodeCount(computeOnlineTarget(0)),
            Invite.DEFAULT_GENESIS,
            /* usesDatagrams= */ false);
    testbed.waitUntilReady();
    testbed.setNetworkConditionsEnabled(true);
    cluster = testbed.getCluster();
    random = cluster.createRandom();
    monitor = new QuorumMonitor(cluster);
    clients = Stream.generate(cluster::addClient).limit(profile.clients().count()).toList();
  }

  /** Runs for the duration of the settings, and returns the fields that the manual lists. */
  public ObjectNode runSessions() {
    cluster.getNetwork().addObserver(monitor);
    cluster.getNetwork().blockLinks((sender, recipient) -> monitor.isOffline(recipient));
    long initialHandoffCount = countHandoffs();
    ObjectNode report =
        JsonNodeFactory.instance
            .objectNode()
            .put("profile", settings.profileName())
            .put("initial_shard_count", monitor.countShards());
    cluster.getNodes().forEach(node -> scheduleSessionEnd(node, drawRemainingMillis()));
    StatsAccumulator onlineCounts = new StatsAccumulator();
    double dueBookingCount = 0;
    for (long elapsedMillis = 0;
        elapsedMillis < settings.durationMillis();
        elapsedMillis += STEP.toMillis()) {
      while (countOnlineNodes() < computeOnlineTarget(elapsedMillis)) {
        startSession();
      }
      for (dueBookingCount += profile.load().bookingsPerSecond();
          dueBookingCount >= 1;
          dueBookingCount--) {
        startBooking();
      }
      onlineCounts.add(countOnlineNodes());
      if (elapsedMillis % HOUR_MILLIS == 0) {
        LOGGER.info(
            "Hour {}: {} nodes online, {} shards, {} quorums lost, {} of {} bookings committed",
            elapsedMillis / HOUR_MILLIS,
            countOnlineNodes(),
            monitor.countShards(),
            monitor.getLostQuorumCount(),
            latencies.getFiniteCount(),
            latencies.getCount());
      }
      cluster.runFor(STEP);
    }
    monitor.addMeasurements(report, ESTIMATED_SHARD_COUNT);
    cluster.waitUntil(() -> openBookingCount == 0, Duration.ofMinutes(5));
    cluster.checkHistory();
    return report
        .put("final_shard_count", monitor.countShards())
        .put("min_online_node_count", (int) onlineCounts.min())
        .put("max_online_node_count", (int) onlineCounts.max())
        .put("session_count", sessionCount)
        .put("handoff_count", countHandoffs() - initialHandoffCount)
        .put("booking_count", latencies.getCount())
        .put("committed_count", latencies.getFiniteCount())
        .put("booking_p50_ms", latencies.computeQuantile(0.5))
        .put("booking_p99_ms", latencies.computeQuantile(0.99));
  }

  /** Returns whether a majority of some shard's owners has been offline at once. */
  public boolean hasLostQuorum() {
    return monitor.getLostQuorumCount() > 0;
  }

  private int computeOnlineTarget(long elapsedMillis) {
    int nodeCount = profile.nodes().count();
    return Math.max(
        Math.min(nodeCount, Shards.OWNER_COUNT),
        (int) (nodeCount * sessions.computeOnlineFraction(elapsedMillis)));
  }

  private int countOnlineNodes() {
    return cluster.getNodes().size() - offlineNodes.size();
  }

  private long countHandoffs() {
    return cluster.sumCounters().getOrDefault("handoffs", 0L);
  }

  /** Returns what is left of a session that is under way at a random moment. */
  private long drawRemainingMillis() {
    long endMillis = (long) (-20_000 * sessions.medianSeconds());
    while (endMillis < 0) {
      endMillis += sessions.drawSessionMillis(random);
    }
    return endMillis;
  }

  /** Starts or wakes a random offline node, which may be one that has never run. */
  private void startSession() {
    int index = random.nextInt(profile.nodes().count() - countOnlineNodes());
    SimulatedNode node =
        index < offlineNodes.size() ? offlineNodes.remove(index) : cluster.addNode();
    monitor.setOffline(node.getHost(), false);
    if (node.isRunning()) {
      node.resume();
    } else {
      node.start();
    }
    scheduleSessionEnd(node, sessions.drawSessionMillis(random));
  }

  private void scheduleSessionEnd(SimulatedNode node, long delayMillis) {
    sessionCount++;
    cluster.getQueue().scheduleMillis(delayMillis, () -> endSession(node));
  }

  private void endSession(SimulatedNode node) {
    double draw = random.nextDouble();
    if (draw < sessions.sleepFraction()) {
      takeOffline(node, SimulatedNode::startSleep);
    } else if (draw < sessions.sleepFraction() + sessions.quitFraction()) {
      node.startQuit(() -> takeOffline(node, SimulatedNode::crash));
    } else {
      takeOffline(node, SimulatedNode::crash);
    }
  }

  private void takeOffline(SimulatedNode node, Consumer<SimulatedNode> stopper) {
    stopper.accept(node);
    offlineNodes.add(node);
    monitor.setOffline(node.getHost(), true);
  }

  private void startBooking() {
    SimulatedClient client = clients.get(random.nextInt(clients.size()));
    long startMillis = cluster.getQueue().getMillis();
    TransactionRequest.Builder request = TransactionRequest.newBuilder();
    random
        .ints(0, profile.records().count())
        .distinct()
        .limit(random.nextInt(profile.load().minRecordCount(), profile.load().maxRecordCount() + 1))
        .forEach(index -> request.put("item/" + index, client + "@" + startMillis));
    Consumer<Boolean> recorder =
        isCommitted -> {
          openBookingCount--;
          latencies.addLatency(
              isCommitted
                  ? (int) (cluster.getQueue().getMillis() - startMillis)
                  : LatencyHistogram.INFINITE);
        };
    openBookingCount++;
    client
        .startCreateTransactionId()
        .addCallback(
            created ->
                created.ifPresentOrElse(
                    id ->
                        client
                            .startCommit(id, request.build())
                            .addCallback(
                                result ->
                                    recorder.accept(result instanceof TransactionResult.Committed)),
                    () -> recorder.accept(false)));
  }
}
