package org.quorate.testkit.bench;

import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import org.quorate.api.Invite;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.testkit.profile.Profile;
import org.quorate.testkit.profile.Profiles;
import org.quorate.testkit.simulation.ShardMap;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.workload.Dataset;

/**
 * Measures how long a shard has a dead owner, under the delay and loss of {@code standard} and
 * accelerated churn. journal/scale.md uses its output.
 */
final class RepairMeasurement {
  private static final Duration STEP = Duration.ofMillis(500);
  private static final Duration WARM_UP = Duration.ofSeconds(30);

  private RepairMeasurement() {}

  /** Takes the node count, the profile's scale, the mean node lifetime and the duration, in s. */
  public static void main(String[] arguments) {
    int nodeCount = Integer.parseInt(arguments[0]);
    Profile profile =
        Profiles.loadProfile("standard")
            .applyScale(Double.parseDouble(arguments[1]))
            .withNodeCount(nodeCount);
    double killProbability = STEP.toMillis() / 1e3 / Double.parseDouble(arguments[2]);
    long stepCount = Duration.ofSeconds(Long.parseLong(arguments[3])).dividedBy(STEP);
    var settings = new BenchmarkSettings("standard", profile, false, 1, "0", 0, 1_000);
    var testbed = new SimulatedTestbed(settings, Invite.DEFAULT_GENESIS, false);
    testbed.waitUntilReady();
    testbed.installRecords(new Dataset(profile, false, "0"));
    testbed.setNetworkConditionsEnabled(true);
    SimulatedCluster cluster = testbed.getCluster();
    cluster.runFor(WARM_UP);

    Random random = cluster.createRandom();
    Set<Peer> deadPeers = new HashSet<>();
    long[] sampleCounts = new long[Shards.OWNER_COUNT + 1];
    long ownerDeathCount = 0;
    for (long step = 0; step < stepCount; step++) {
      Set<Peer> victims = new HashSet<>();
      for (int index = 0; index < nodeCount; index++) {
        if (random.nextDouble() < killProbability) {
          victims.add(testbed.getRunningNodes().get(index));
          testbed.killNode(index);
          testbed.replaceNode(index);
        }
      }
      deadPeers.addAll(victims);
      for (ShardMap.Entry entry : cluster.getShardMap().getEntries()) {
        sampleCounts[countOwnersIn(entry, deadPeers)]++;
        ownerDeathCount += countOwnersIn(entry, victims);
      }
      cluster.runFor(STEP);
    }
    long deadSampleCount = 0;
    for (int deadCount = 1; deadCount < sampleCounts.length; deadCount++) {
      deadSampleCount += deadCount * sampleCounts[deadCount];
    }
    System.out.printf(
        "%d kills, %d owner deaths, mean repair %d ms, samples by dead owners %s%n",
        deadPeers.size(),
        ownerDeathCount,
        deadSampleCount * STEP.toMillis() / ownerDeathCount,
        Arrays.toString(sampleCounts));
  }

  private static int countOwnersIn(ShardMap.Entry entry, Set<Peer> peers) {
    return (int)
        ShardRoute.decode(entry.getRoute()).owners().stream().filter(peers::contains).count();
  }
}
