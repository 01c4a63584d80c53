package org.quorate.testkit.simulation;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import org.quorate.testkit.simulation.network.LinkModel;
import org.quorate.testkit.simulation.network.SimulatedHost;
import org.quorate.testkit.simulation.network.SimulatedNetwork;

/** The ways in which a node keeps running and is of little or no use. */
public enum GrayFailure {
  /** Each message to or from the node takes 3 s longer. */
  SLOW_LINK,
  /** The node's link loses 70% of the messages in each direction. */
  LOSSY_LINK,
  SENDS_ONLY,
  RECEIVES_ONLY,
  /** Each sync takes about 8 s. */
  SLOW_DISK,
  FULL_DISK,
  /** The node and one other cannot reach each other. */
  CUT_LINK;

  private static final long EXTRA_DELAY_MICROS = 3_000_000;
  private static final double LOSS_PROBABILITY = 0.7;
  private static final Duration SYNC_LATENCY = Duration.ofSeconds(8);

  /** Starts the failure of {@code victim}, and returns what ends it. */
  public Runnable injectInto(SimulatedCluster cluster, SimulatedNode victim) {
    cluster.logEvent(victim + " has the gray failure " + this);
    SimulatedHost host = victim.getHost();
    SimulatedNetwork network = cluster.getNetwork();
    return switch (this) {
      case SLOW_LINK ->
          network.impairLinks(
                  (from, to, random) ->
                      host.equals(from) != host.equals(to) ? EXTRA_DELAY_MICROS : 0)
              ::heal;
      case LOSSY_LINK ->
          network.impairLinks(
                  (from, to, random) ->
                      host.equals(from) != host.equals(to) && random.nextDouble() < LOSS_PROBABILITY
                          ? LinkModel.LOST
                          : 0)
              ::heal;
      case SENDS_ONLY ->
          network.blockLinks((from, to) -> host.equals(to) && !host.equals(from))::heal;
      case RECEIVES_ONLY ->
          network.blockLinks((from, to) -> host.equals(from) && !host.equals(to))::heal;
      case SLOW_DISK -> {
        victim.setSyncLatency(SYNC_LATENCY);
        yield () -> victim.setSyncLatency(cluster.getSettings().syncLatency());
      }
      case FULL_DISK -> {
        victim.setDiskFull(true);
        yield () -> victim.setDiskFull(false);
      }
      case CUT_LINK -> {
        List<SimulatedHost> ends = listClosestHosts(cluster, host.getPeer().computePosition());
        yield network.blockLinks(
                (from, to) -> !from.equals(to) && ends.contains(from) && ends.contains(to))
            ::heal;
      }
    };
  }

  /** Returns the host at {@code position} and its neighbor, which is a likely co-owner. */
  private static List<SimulatedHost> listClosestHosts(SimulatedCluster cluster, long position) {
    return cluster.getRunningNodes().stream()
        .map(SimulatedNode::getHost)
        .sorted(Comparator.comparingLong(host -> host.getPeer().computePosition() ^ position))
        .limit(2)
        .toList();
  }
}
