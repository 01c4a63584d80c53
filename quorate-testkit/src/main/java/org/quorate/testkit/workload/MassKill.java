package org.quorate.testkit.workload;

import com.google.common.math.IntMath;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.wire.StatusReply;

/** Kills many nodes at once, leaving every shard a quorum, and measures the time to repair. */
final class MassKill {

  private static final Duration MAX_BACKFILL_TIME = Duration.ofMinutes(6);

  private final Workload workload;
  private final NodeControl nodes;
  private final ClusterObserver observer;
  private final Measurements measurements;
  private final BiConsumer<Integer, StatusReply> killer;

  /** Creates a fault that passes the index and the last status of each victim to {@code killer}. */
  MassKill(
      Workload workload,
      NodeControl nodes,
      ClusterObserver observer,
      Measurements measurements,
      BiConsumer<Integer, StatusReply> killer) {
    this.workload = workload;
    this.nodes = nodes;
    this.observer = observer;
    this.measurements = measurements;
    this.killer = killer;
  }

  /** Kills this machine's part of a set of victims that every machine derives from the routes. */
  CompletableFuture<?> killVictims(Random sharedRandom) {
    Map<Integer, Peer> running = nodes.getRunningNodes();
    return observer
        .fetchRoutes()
        .thenApply(routes -> pickVictims(routes, sharedRandom))
        .thenCombine(
            observer.fetchStatuses(),
            (victims, statuses) -> {
              for (StatusReply status : statuses) {
                Peer peer = Peer.decode(status.getNode().getPeer());
                running.forEach(
                    (index, node) -> {
                      if (victims.contains(peer) && node.address().equals(peer.address())) {
                        killer.accept(index, status);
                      }
                    });
              }
              return victims;
            })
        .thenCompose(observer::measureRepairMillis)
        .thenCompose(this::measureBackfill);
  }

  private CompletableFuture<Void> measureBackfill(int repairMillis) {
    measurements.getHistogram("mass_kill_repair").addLatency(repairMillis);
    return observer
        .measureMillisUntil(role -> !role.getLacksOutcomes(), MAX_BACKFILL_TIME)
        .thenAccept(
            millis ->
                measurements
                    .getHistogram("mass_kill_outcomes")
                    .addLatency(IntMath.saturatedAdd(repairMillis, millis)));
  }

  private Set<Peer> pickVictims(List<ShardRoute> routes, Random sharedRandom) {
    List<Peer> candidates = new ArrayList<>(ClusterObserver.listOwners(routes));
    Collections.shuffle(candidates, sharedRandom);
    long victimCount =
        Math.round(
            workload.profile().churn().massKillFraction() * workload.profile().nodes().count());
    Set<Peer> victims = new HashSet<>();
    for (Peer candidate : candidates) {
      if (victims.size() == victimCount) {
        break;
      }
      victims.add(candidate);
      if (!routes.stream().allMatch(route -> hasQuorum(route, victims))) {
        victims.remove(candidate);
        measurements.addCount("faults.mass_kill_victims_spared", 1);
      }
    }
    return victims;
  }

  private static boolean hasQuorum(ShardRoute route, Set<Peer> victims) {
    long survivorCount = route.owners().stream().filter(owner -> !victims.contains(owner)).count();
    return survivorCount >= Shards.getQuorumSize(route.owners().size());
  }
}
