package org.quorate.testkit.workload;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.runtime.Scheduler;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.protocol.wire.StatusReply;
import org.quorate.testkit.profile.Profile;
import org.quorate.testkit.profile.RepairProfile;

/**
 * Kills and replaces one machine's nodes as the profile says. The promises cover the loss of a
 * minority of each shard's owners, so a kill that would destroy a majority is postponed, and
 * counted. Runs on the event loop of its {@link ClusterObserver}.
 */
public final class ChurnDriver {
  private static final long RETRY_DELAY_MILLIS = 500;
  private static final long OWNER_PROBE_MILLIS = 1_000;

  /**
   * The part of the interval in which {@code replace_all} kills; the rest is for postponed kills.
   */
  private static final double REPLACE_ALL_FRACTION = 0.8;

  private final Workload workload;
  private final Profile.Churn churn;
  private final Scheduler scheduler;
  private final NodeControl nodes;
  private final ClusterObserver observer;
  private final Interval interval;
  private final Random random;

  /** A spare owner covers a kill by another machine during the probe. */
  private final int spareOwnerCount;

  private final Measurements measurements = new Measurements();
  private final Set<Integer> originalIndexes;
  private final Set<Integer> survivingOriginalIndexes;
  private final Set<Long> killedIncarnations = new HashSet<>();
  private final List<CompletableFuture<?>> pendingFaults = new ArrayList<>();

  /** Creates a driver for the nodes that are running now. */
  public ChurnDriver(
      Workload workload,
      Scheduler scheduler,
      NodeControl nodes,
      ClusterObserver observer,
      Interval interval,
      Share share,
      Random random) {
    this.spareOwnerCount = share.count() > 1 ? 1 : 0;
    this.workload = workload;
    this.churn = workload.profile().churn();
    this.scheduler = scheduler;
    this.nodes = nodes;
    this.observer = observer;
    this.interval = interval;
    this.random = random;
    originalIndexes = new TreeSet<>(nodes.getRunningNodes().keySet());
    survivingOriginalIndexes = new TreeSet<>(originalIndexes);
  }

  /**
   * Injects the faults of the interval and returns their counts.
   *
   * @param sharedSeed a seed that all machines share, so that they agree on a mass kill's victims
   */
  public CompletableFuture<Measurements> injectFaults(long sharedSeed) {
    int nodeCount = originalIndexes.size();
    double killsPerSecond = churn.fractionPerHour() * nodeCount / 3_600;
    if (killsPerSecond > 0) {
      for (long micros =
              interval.startMicros() + PoissonProcess.drawGapMicros(killsPerSecond, random);
          interval.containsTime(micros);
          micros += PoissonProcess.drawGapMicros(killsPerSecond, random)) {
        scheduleFault(micros, () -> killOneNode(originalIndexes));
      }
    }
    if (churn.replaceAll()) {
      double gapSeconds =
          interval.getSecondsAt(interval.endMicros()) * REPLACE_ALL_FRACTION / nodeCount;
      // The random phase keeps the kills of several machines apart.
      double phase = random.nextDouble();
      for (int count = 0; count < nodeCount; count++) {
        scheduleFault(
            interval.getMicrosAt((count + phase) * gapSeconds),
            () -> killOneNode(survivingOriginalIndexes));
      }
    }
    long massKillMicros = interval.getMicrosAt(churn.massKillSeconds());
    if (churn.massKillFraction() > 0 && nodeCount > 0 && interval.containsTime(massKillMicros)) {
      MassKill massKill = new MassKill(workload, nodes, observer, measurements, this::killNode);
      scheduleFault(massKillMicros, () -> massKill.killVictims(new Random(sharedSeed)));
    }
    // A share without nodes follows the outages too, because they affect its clients.
    List<RepairProfile.Outage> outages = workload.profile().repair().outages();
    for (int index = 0; index < outages.size() && observer.getScope().runHasNodes(); index++) {
      int startSeconds = outages.get(index).startSeconds();
      if (interval.containsTime(interval.getMicrosAt(startSeconds))) {
        OutageDriver driver =
            new OutageDriver(workload, scheduler, nodes, observer, measurements, index);
        scheduleFault(
            interval.getMicrosAt(startSeconds - OutageDriver.LEAD_SECONDS),
            () -> driver.runOutage(interval));
      }
    }
    measurements.addCount("original_nodes", nodeCount);
    return CompletableFuture.allOf(pendingFaults.toArray(CompletableFuture[]::new))
        .thenApply(unused -> measurements);
  }

  /** Returns the counts so far. */
  public Measurements getMeasurements() {
    return measurements;
  }

  private void scheduleFault(long micros, Supplier<CompletableFuture<?>> fault) {
    pendingFaults.add(
        Futures.waitMillis(scheduler, workload.getRemainingMillis(micros))
            .thenCompose(unused -> fault.get()));
  }

  private CompletableFuture<?> killOneNode(Set<Integer> candidates) {
    return Futures.pollUntil(
            scheduler,
            RETRY_DELAY_MILLIS,
            workload.getRemainingMillis(interval.endMicros()),
            () -> tryKill(candidates))
        .thenAccept(isDone -> measurements.addCount("faults.kills_missed", isDone ? 0 : 1));
  }

  private CompletableFuture<Boolean> tryKill(Set<Integer> candidates) {
    Map<Integer, Peer> running = nodes.getRunningNodes();
    List<Integer> indexes = candidates.stream().filter(running::containsKey).toList();
    if (indexes.isEmpty()) {
      return CompletableFuture.completedFuture(candidates.isEmpty());
    }
    int index = indexes.get(random.nextInt(indexes.size()));
    return observer
        .getClient()
        .fetchStatus(requireNonNull(running.get(index)))
        .thenCompose(
            status ->
                status.isEmpty()
                    ? postponeKill()
                    : findRunningOwners(status.get())
                        .thenCompose(owners -> killIfSafe(index, status.get(), owners)));
  }

  private CompletableFuture<Boolean> killIfSafe(
      int index, StatusReply status, Set<Long> runningIncarnations) {
    if (!isSafeToKill(status, runningIncarnations)) {
      return postponeKill();
    }
    killNode(index, status);
    return bringNodeBack(index).thenApply(unused -> true);
  }

  private CompletableFuture<Boolean> postponeKill() {
    measurements.addCount("faults.kills_postponed", 1);
    return CompletableFuture.completedFuture(false);
  }

  /** Returns the incarnations of the co-owners that answer; other machines kill nodes too. */
  private CompletableFuture<Set<Long>> findRunningOwners(StatusReply status) {
    Set<Long> incarnations = new HashSet<>();
    List<Peer> owners =
        status.getRolesList().stream()
            .map(role -> ShardRoute.decode(role.getConfiguration().getRoute()))
            .flatMap(route -> route.owners().stream())
            .distinct()
            .toList();
    CompletableFuture<Void> probes =
        observer
            .getClient()
            .probeNodes(owners, reply -> incarnations.add(reply.getNode().getIncarnation()));
    return CompletableFuture.anyOf(probes, Futures.waitMillis(scheduler, OWNER_PROBE_MILLIS))
        .thenApply(unused -> incarnations);
  }

  private boolean isSafeToKill(StatusReply status, Set<Long> runningIncarnations) {
    long incarnation = status.getNode().getIncarnation();
    for (StatusReply.Role role : status.getRolesList()) {
      List<Long> owners = role.getConfiguration().getIncarnationsList();
      int quorumSize = Shards.getQuorumSize(owners.size());
      long survivorCount =
          owners.stream()
              .filter(owner -> owner != incarnation && !killedIncarnations.contains(owner))
              .filter(runningIncarnations::contains)
              .count();
      boolean active = role.getPhase() == RolePhase.ROLE_ACTIVE;
      boolean needed =
          active
              || role.getPhase() == RolePhase.ROLE_JOINING
              || role.getPhase() == RolePhase.ROLE_ELECTING
              || role.getPhase() == RolePhase.ROLE_SEALED;

      int requiredCount =
          active ? Math.min(quorumSize + spareOwnerCount, owners.size() - 1) : quorumSize;
      if ((needed && survivorCount < Math.max(requiredCount, quorumSize))
          || (active && role.getActiveOwnerCount() <= quorumSize)) {
        return false;
      }
    }
    return !killedIncarnations.contains(incarnation);
  }

  private void killNode(int index, StatusReply status) {
    killedIncarnations.add(status.getNode().getIncarnation());
    nodes.killNode(index);
    measurements.addCount("faults.nodes_killed", 1);
    // The final statuses do not include this process.
    observer.recordStatus(status);
  }

  private CompletableFuture<Void> bringNodeBack(int index) {
    if (random.nextDouble() < churn.returnFraction()) {
      long absenceMillis = Math.round(random.nextDouble() * churn.maxReturnSeconds() * 1_000);
      return Futures.waitMillis(scheduler, absenceMillis)
          .thenRun(
              () -> {
                nodes.restartAtNewAddress(index);
                measurements.addCount("faults.nodes_returned", 1);
              });
    }
    nodes.replaceNode(index);
    measurements.addCount("faults.nodes_replaced", 1);
    if (survivingOriginalIndexes.remove(index)) {
      measurements.addCount("original_nodes_replaced", 1);
    }
    return CompletableFuture.completedFuture(null);
  }
}
