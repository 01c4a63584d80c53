package org.quorate.node.restore;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.node.replica.Configurations;
import org.quorate.node.replica.Replica;
import org.quorate.node.replica.ReplicaTable;
import org.quorate.node.replica.RevivalFences;
import org.quorate.node.replica.ShardContext;
import org.quorate.node.sync.CopyManager;
import org.quorate.node.sync.RecoveryPull;
import org.quorate.protocol.BoundedMap;
import org.quorate.protocol.Epochs;
import org.quorate.protocol.NetworkClock;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.VersionFloors;
import org.quorate.protocol.routing.Branches;
import org.quorate.protocol.routing.RevivalIds;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.Fence;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.PendingRevival;
import org.quorate.protocol.wire.ReviveReply;
import org.quorate.protocol.wire.ReviveReply.Result;
import org.quorate.protocol.wire.ReviveRequest;
import org.quorate.protocol.wire.RoleState;
import org.quorate.protocol.wire.Route;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's part in reviving a shard: as a source of rows, and as the new owner. */
public final class RevivalService {
  private static final Logger LOGGER = LoggerFactory.getLogger(RevivalService.class);
  private static final int MAX_SOURCE_COUNT = 256;
  private static final int MAX_MERGE_COUNT = 256;
  private static final long CONFIRM_TIMEOUT_MILLIS = 30_000;

  /**
   * With correct clocks, a member's lead and the read marks of a restart raise the horizon by 40 s.
   * A revival waits for such a lead, within the operator's stall timeout of 60 s.
   */
  private static final long MAX_NORMAL_HORIZON_LEAD_MILLIS = 45_000;

  private final ShardContext context;
  private final ReplicaTable replicas;
  private final CopyManager copies;
  private final RevivalCompletion completion;
  private final Map<Route, Result> mergeResults = new BoundedMap<>(MAX_MERGE_COUNT);
  private final Map<Route, Long> checkStartMillisByRoute = new BoundedMap<>(MAX_MERGE_COUNT);
  private final Map<ReviveRequest, LossCheck> lossChecks = new BoundedMap<>(MAX_MERGE_COUNT);

  public RevivalService(ShardContext context, CopyManager copies) {
    this.context = context;
    this.replicas = context.replicas();
    this.copies = copies;
    this.completion = new RevivalCompletion(context);
  }

  /**
   * Returns the shards that this node is merging as their new owner, possibly without a replica.
   */
  public Iterable<Long> getMergingShards() {
    return Iterables.transform(
        Maps.filterValues(mergeResults, Result.PENDING::equals).keySet(), Route::getShard);
  }

  public void handleRequest(Peer sender, Message message) {
    ReviveRequest request = message.getReviveRequest();
    Route route = request.getConfiguration().getRoute();
    checkArgument(
        request.getStep() == ReviveRequest.Step.MARK_IMPORT
            ? Shards.isValid(route.getShard())
            : ((Configurations.decodeOwners(request.getConfiguration()).size() == 1
                        && Epochs.getGeneration(route.getEpoch()) > 0)
                    || request.getStep() == ReviveRequest.Step.OPEN)
                && request.getSourcesCount() + request.getDivergedPeersCount() <= MAX_SOURCE_COUNT,
        "invalid revival of shard %s",
        route.getShard());
    ReviveReply.Builder answer = ReviveReply.newBuilder();
    Result result =
        switch (request.getStep()) {
          case CHECK -> pollFirstCheck(request);
          case FENCE ->
              isDivergedPeer(request) ? stopForks(request.getLostRoute()) : fenceReplicas(request);
          case VERIFY -> pollVerification(request);
          case ACTIVATE -> pollActivation(request);
          case CONFIRM -> confirmMerge(request.getConfiguration());
          case FINISH -> completion.pollCompletion(route);
          case FIND_LOST_WRITES ->
              RevivalCompletion.runIfClosed(
                  context,
                  route,
                  replica ->
                      LostCommits.findLostWrites(
                          context,
                          replica.getShard(),
                          request.getCommitsList(),
                          answer::addLostCommits));
          case OPEN -> requestOpening(request.getConfiguration());
          case MARK_IMPORT -> requestImportMark(route, request.getExportMillis());
          case UNRECOGNIZED -> throw new IllegalArgumentException("unknown revival step");
        };
    Message.Builder reply =
        Message.newBuilder()
            .setReviveReply(
                answer
                    .setResult(result)
                    .setClockMillis(context.peer().clock().getMillis())
                    .setRaisedRecordCount(completion.getRaisedRecordCount()));
    context.store().sync(() -> context.peer().sendReply(sender, message, reply));
  }

  public void handleCommitListRequest(Peer sender, Message message) {
    context
        .peer()
        .sendReply(
            sender,
            message,
            Message.newBuilder()
                .setCommitListReply(CommitPages.readPage(context, message.getCommitListRequest())));
  }

  private Result requestOpening(Configuration configuration) {
    Replica replica = replicas.findReplica(Configurations.getRoleId(configuration));
    if (replica == null) {
      return Result.FAILED;
    }
    if (replica.getConfiguration().getAwaitsImport()
        || replica.getConfiguration().getAwaitsAdoptionCheck()) {
      replica.getHandoff().requestOpening();
    }
    return Result.PENDING;
  }

  /** An active replica proves that a majority of its predecessor has stopped voting. */
  private Result requestImportMark(Route route, long exportMillis) {
    Replica replica = replicas.findActiveReplica(Shards.getStart(route.getShard()));
    if (replica == null || !Shards.containsShard(replica.getShard(), route.getShard())) {
      return Result.FAILED;
    }
    long watermarkMillis = route.getImportWatermarkMillis();
    context.peer().clock().raiseIdFloor(exportMillis);
    // A watermark never falls, so one client's clock must not put it into the future.
    if (watermarkMillis <= context.peer().clock().getIdMillis()) {
      replica.getHandoff().requestImportWatermark(watermarkMillis);
    }
    return replica.getImportWatermarkMillis() >= watermarkMillis ? Result.DONE : Result.PENDING;
  }

  /**
   * Repeats the loss check until new IDs are dated after the horizon of its start, so that the
   * revival expires every ID that fast clocks have dated. A larger lead goes into its time.
   */
  private Result pollFirstCheck(ReviveRequest request) {
    NetworkClock clock = context.peer().clock();
    long nowMillis = context.getMonotonicMillis();
    long startMillis =
        checkStartMillisByRoute.computeIfAbsent(
            request.getConfiguration().getRoute(), unused -> nowMillis);
    // The horizon advances with the monotonic clock, and a peer may have raised it since the start.
    long leadMillis = clock.getHorizonMillis() - (nowMillis - startMillis) - clock.getIdMillis();
    Result result = pollLossCheck(request);
    return result == Result.DONE && leadMillis > 0 && leadMillis <= MAX_NORMAL_HORIZON_LEAD_MILLIS
        ? Result.PENDING
        : result;
  }

  private Result pollLossCheck(ReviveRequest request) {
    Result result = checkRevival(request.getConfiguration().getRoute());
    if (result == Result.DONE) {
      result =
          lossChecks
              .computeIfAbsent(request, unused -> new LossCheck(context, request, ignored -> {}))
              .getResult();
    }
    if (result != Result.PENDING) {
      lossChecks.remove(request);
    }
    return result;
  }

  /** A replica without a valid fence shows that the lost chain has appointed this node since. */
  private Result pollVerification(ReviveRequest request) {
    Route route = request.getConfiguration().getRoute();
    boolean hasValidFences =
        Iterables.all(
            replicas.findOverlappingReplicas(route.getShard()),
            replica -> RevivalFences.hasValidFence(replica, route));
    Result result =
        hasValidFences || checkRevival(route) != Result.DONE
            ? pollLossCheck(request)
            : Result.OWNER_RUNNING;
    // The fences store the new floor before any client sees it, so a later revival passes it.
    return result == Result.DONE ? fenceReplicas(request) : result;
  }

  private Result checkRevival(Route route) {
    if (replicas.getKnownEpoch(Shards.getStart(route.getShard())) >= route.getEpoch()) {
      return Result.SUPERSEDED;
    }
    for (Replica replica : replicas.findOverlappingReplicas(route.getShard())) {
      if (replica.mayElect() && replica.countActivatedOwners() >= replica.getQuorumSize()) {
        return Result.HAS_QUORUM;
      }
      for (Fence fence : replica.getStored().getFencesList()) {
        Route other = fence.getRoute();
        if (Shards.overlaps(other.getShard(), route.getShard())
            && other.getEpoch() >= route.getEpoch()
            && !other.equals(route)) {
          return Result.SUPERSEDED;
        }
      }
    }
    // A node that caches such a route would ignore the handoffs of the revived one.
    ShardRoute rival = context.peer().routes().findConflictingRoute(route);
    return replicas.getFences().isOvertaken(route)
            || (rival != null && RevivalIds.hasOvertaken(rival.wire(), route))
        ? Result.OWNER_RUNNING
        : Result.DONE;
  }

  private Result fenceReplicas(ReviveRequest request) {
    Route route = request.getConfiguration().getRoute();
    Result result = checkRevival(route);
    if (result == Result.DONE) {
      copies.closeEarlierCopies(route);
      context.readMarks().restoreMarks();
      long lostEpoch =
          Math.max(
              request.getLostRoute().getEpoch(),
              replicas.getKnownEpoch(Shards.getStart(route.getShard())));
      Fence fence =
          Fence.newBuilder()
              .setRoute(route)
              .setLostEpoch(lostEpoch)
              .setVersionFloor(request.getConfiguration().getPendingRevival().getVersionFloor())
              .build();
      for (Replica replica : replicas.findOverlappingReplicas(route.getShard())) {
        replicas.getFences().fenceReplica(replica, fence);
      }
    }
    return result;
  }

  private boolean isDivergedPeer(ReviveRequest request) {
    return Iterables.any(request.getDivergedPeersList(), peer -> context.isSelf(Peer.decode(peer)));
  }

  /**
   * Stops the forks of {@code chosen}, which may not have heard of it and would serve beside the
   * revived shard. They get no fence, because that would keep their rows for the revival.
   */
  private Result stopForks(Route chosen) {
    context.peer().routes().addRoute(chosen);
    for (Replica replica : replicas.findOverlappingReplicas(chosen.getShard())) {
      if (replicas.getForks().isFork(replica.getStored())
          || Branches.isConflict(replica.getRoute().wire(), chosen)) {
        replicas.rejectReplica(replica);
      }
    }
    return Result.DONE;
  }

  private Result confirmMerge(Configuration configuration) {
    Route route = configuration.getRoute();
    Fence fence =
        Fence.newBuilder()
            .setRoute(route)
            .setMerged(true)
            .setVersionFloor(configuration.getPendingRevival().getVersionFloor())
            .build();
    for (Replica replica : replicas.findOverlappingReplicas(route.getShard())) {
      if (RevivalFences.hasValidFence(replica, route)) {
        replicas.getFences().fenceReplica(replica, fence);
      }
    }
    context.peer().routes().addRoute(route);
    return Result.DONE;
  }

  private Result pollActivation(ReviveRequest request) {
    Configuration configuration = request.getConfiguration();
    Route route = configuration.getRoute();
    Result known = mergeResults.get(route);
    if (known != null) {
      return known;
    }
    if (!context.isSelf(Peer.decode(route.getOwners(0)))
        || configuration.getIncarnations(0) != context.lineage().getIncarnation()) {
      return Result.FAILED;
    }
    if (request.getSourcesCount() == 0 && !pollRowRemoval(route)) {
      return Result.PENDING;
    }
    List<Peer> sources = new ArrayList<>(Lists.transform(request.getSourcesList(), Peer::decode));
    sources.removeIf(context::isSelf);
    mergeResults.put(route, Result.PENDING);
    mergeSources(request, sources, 0);
    return Result.PENDING;
  }

  /**
   * Returns whether no rows without a replica would enter the shard that {@code route} creates
   * empty, and otherwise has them set aside. They are outdated, and an import would not replace
   * them.
   */
  private boolean pollRowRemoval(Route route) {
    long shard = route.getShard();
    if (checkRevival(route) != Result.DONE || !replicas.findOverlappingReplicas(shard).isEmpty()) {
      return true;
    }
    if (!context.rows().isEmpty(shard)) {
      replicas.getForks().addDiscardedShard(shard);
    }
    return !replicas.getForks().isDiscarded(shard);
  }

  /** Merges one source after another, so that each sends only what the earlier ones lacked. */
  private void mergeSources(ReviveRequest request, List<Peer> sources, int sourceIndex) {
    Configuration configuration = request.getConfiguration();
    if (sourceIndex == sources.size()) {
      scanMergedRecords(request, sources);
      return;
    }
    Consumer<@Nullable RoleState> onEnd =
        state -> {
          if (state != null) {
            mergeSources(request, sources, sourceIndex + 1);
          } else {
            mergeResults.put(configuration.getRoute(), Result.FAILED);
          }
        };
    new RecoveryPull(
            context, sources.get(sourceIndex), Configurations.getRoleId(configuration), onEnd)
        .start();
  }

  private void scanMergedRecords(ReviveRequest request, List<Peer> sources) {
    Configuration configuration = request.getConfiguration();
    LongAccumulator highestVersion =
        new LongAccumulator(Math::max, configuration.getPendingRevival().getVersionFloor());
    LongAccumulator latestTimestamp = new LongAccumulator(Math::max, 0);
    new RecordScan(
            context,
            configuration.getRoute().getShard(),
            record -> {
              latestTimestamp.accumulate(record.getTimestamp());
              if (record.getVersion() < VersionFloors.MIN_IGNORED_VERSION) {
                highestVersion.accumulate(record.getVersion());
              }
            },
            () ->
                verifyMerge(
                    addMergeResults(request, highestVersion.get(), latestTimestamp.get()), sources))
        .start();
  }

  private ReviveRequest addMergeResults(
      ReviveRequest request, long highestVersion, long latestTimestamp) {
    PendingRevival.Builder pending = request.getConfiguration().getPendingRevival().toBuilder();
    long timestamp = context.peer().clock().getTimestamp();
    // A wrong clock can date a commit in the future.
    pending.setMergedTimestamp(Longs.min(pending.getMergedTimestamp(), latestTimestamp, timestamp));
    pending.setVersionFloor(
        VersionFloors.computeRevivalFloor(
            pending.getVersionFloor(), highestVersion, latestTimestamp, timestamp));
    Configuration.Builder configuration = request.getConfiguration().toBuilder();
    long idMillis = context.peer().clock().getIdMillis();
    long horizonMillis = context.peer().clock().getHorizonMillis();
    // Clocks that were ahead have dated IDs up to the horizon.
    configuration.setRevivalMillis(
        Math.max(
            configuration.getRevivalMillis(),
            horizonMillis > idMillis + MAX_NORMAL_HORIZON_LEAD_MILLIS ? horizonMillis : idMillis));
    return request.toBuilder().setConfiguration(configuration.setPendingRevival(pending)).build();
  }

  /** The merge may have taken minutes, in which the lost owners may have returned and committed. */
  private void verifyMerge(ReviveRequest request, List<Peer> sources) {
    new MergeVerification(
            context, request, result -> activateConfiguration(request, sources, result))
        .start(sources);
  }

  private void activateConfiguration(ReviveRequest request, List<Peer> sources, Result lossResult) {
    Configuration configuration = request.getConfiguration();
    Route route = configuration.getRoute();
    Result result = lossResult == Result.DONE ? fenceReplicas(request) : lossResult;
    if (result != Result.DONE) {
      mergeResults.put(route, result);
      return;
    }
    LostCommits.restoreOutcomes(context, route.getShard(), request.getCommitsList());
    // Stands in for the read marks of the lost owners.
    context.readMarks().mergeMarks(context.peer().clock().getTimestamp());
    replicas.createRevivedReplica(
        configuration,
        () -> {
          context.peer().countEvent("shards_revived");
          LOGGER.warn("Revived shard \"{}\"", Shards.formatPrefix(route.getShard()));
          mergeResults.put(route, Result.DONE);
          confirmMerge(configuration);
          ReviveRequest.Builder confirmation =
              ReviveRequest.newBuilder()
                  .setStep(ReviveRequest.Step.CONFIRM)
                  .setConfiguration(configuration);
          for (Peer source : sources) {
            context.call(
                source,
                Message.newBuilder().setReviveRequest(confirmation),
                CONFIRM_TIMEOUT_MILLIS,
                reply -> {});
          }
        });
  }
}
