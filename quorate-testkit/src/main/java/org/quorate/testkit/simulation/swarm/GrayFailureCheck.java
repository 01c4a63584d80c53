package org.quorate.testkit.simulation.swarm;

import com.google.common.collect.SetMultimap;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import org.quorate.protocol.runtime.Counters;
import org.quorate.testkit.simulation.GrayFailure;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.runtime.SimulationFailure;

/**
 * Checks that a settled cluster keeps committing, and that its owners stop changing, while a gray
 * failure of one node lasts.
 */
final class GrayFailureCheck {
  private static final int ROUND_COUNT = 6;
  private static final Duration ROUND_INTERVAL = Duration.ofSeconds(10);

  /** A replacement, a move for balance, and a second try of the victim, which takes two. */
  private static final int MAX_OWNER_CHANGE_COUNT = 4;

  /** After this uptime, slow nodes have asked to be replaced. Those moves are not flapping. */
  private static final Duration SPEED_COMPARISON_TIME = Duration.ofSeconds(30);

  private GrayFailureCheck() {}

  /** First grows the cluster to 3 nodes, the fewest that tolerate a failure. */
  static void checkProgress(
      SimulatedCluster cluster, ClusterHealth health, ProgressCheck progress, Counters counters) {
    cluster.addNodes(Math.max(0, 3 - cluster.countRunningMachines()));
    if (cluster.getNodes().stream().map(node -> node.getHost().getCpuSlowdown()).distinct().count()
        > 1) {
      cluster.runFor(SPEED_COMPARISON_TIME);
    }
    cluster.waitUntilSettled();
    progress.refreshAddresses();
    Choices choices = new Choices(cluster.createRandom());
    GrayFailure failure = choices.drawElement(List.of(GrayFailure.values()));
    SimulatedNode victim = choices.drawElement(cluster.getRunningNodes());
    counters.increment("progress_under_" + failure.name().toLowerCase(Locale.ROOT));
    OwnerChangeObserver changes = new OwnerChangeObserver(cluster, victim);
    cluster.getNetwork().addObserver(changes);
    Runnable repair = health.injectGrayFailure(failure, victim);
    for (int round = 0; round < ROUND_COUNT; round++) {
      progress.checkCommits();
      cluster.runFor(ROUND_INTERVAL);
    }
    SetMultimap<Long, Long> epochsByShard = changes.getEndedEpochsByShard();
    if (epochsByShard.asMap().values().stream()
        .anyMatch(epochs -> epochs.size() > MAX_OWNER_CHANGE_COUNT)) {
      throw new SimulationFailure(
          "owners_flap",
          failure + " of " + victim + " ended these epochs, by shard: " + epochsByShard);
    }
    repair.run();
  }
}
