package org.quorate.node.sync;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.quorate.node.replica.Configurations;
import org.quorate.node.replica.ForkGuard;
import org.quorate.node.replica.Replica;
import org.quorate.node.replica.ShardContext;
import org.quorate.protocol.Epochs;
import org.quorate.protocol.HeapLimits;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.RouteCache;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.Fence;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.RoleId;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.protocol.wire.Route;
import org.quorate.protocol.wire.StageReply;
import org.quorate.protocol.wire.StageRequest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs this node's incoming copies, for staging requests and for joining replicas. */
public final class CopyManager {
  private static final Logger LOGGER = LoggerFactory.getLogger(CopyManager.class);

  /** Exceeds the time from the last poll of a staged copy to the end of its election. */
  private static final long ABANDON_MILLIS = 20_000;

  /**
   * Limits the concurrent whole-shard transfers, which a mass departure would multiply. One more is
   * reserved for repairs.
   */
  private static final int MAX_FIRST_COPY_COUNT = 3;

  private static final int MAX_COPY_COUNT = 256;

  /**
   * With one page for each source, these fit the transport's memory for incoming transfers. A page
   * takes two round trips on a lossy path, so they carry 10 MB/s at round trips of 500 ms.
   */
  private static final int MAX_EXTRA_PAGE_COUNT =
      HeapLimits.scaleBytes(42L * CopyServer.PAGE_BYTES) / CopyServer.PAGE_BYTES;

  private record CopyId(Route source, long shard) {}

  private final ShardContext context;
  private final AdoptedRows adoptedRows;
  private final CopySources sources;
  private final ForkGuard forks;
  private final OutcomeBackfill backfill;
  private final Nominations nominations;
  private final LongConsumer onCopyDropped;
  private final Runnable onCopyAbandoned;
  private final Map<CopyId, ShardCopy> copies = new LinkedHashMap<>();
  private final Map<Long, Long> byteCountsByShard = new LinkedHashMap<>();
  private final Semaphore pagePermits = new Semaphore(MAX_EXTRA_PAGE_COUNT);

  public CopyManager(ShardContext context, LongConsumer onCopyDropped, Runnable onCopyAbandoned) {
    this.onCopyAbandoned = onCopyAbandoned;
    this.context = context;
    this.sources = new CopySources(context.store());
    this.adoptedRows = new AdoptedRows(context.store());
    this.backfill = new OutcomeBackfill(context);
    this.nominations = new Nominations(context);
    this.forks = context.replicas().getForks();
    this.onCopyDropped = onCopyDropped;
  }

  CopySources getSources() {
    return sources;
  }

  /** Returns the shards whose rows a copy relies on. */
  public Iterable<Long> getShards() {
    return Iterables.transform(copies.values(), ShardCopy::getShard);
  }

  /**
   * Returns whether a handoff may be appointing this node, which must be leaving and have no
   * replica. Withdraws its nominations once its copies have ended.
   */
  public boolean isStagedAsNewOwner() {
    return !copies.isEmpty() || !nominations.pollWithdrawal();
  }

  public void handleStageRequest(Peer sender, Message message, boolean hasRoom) {
    StageRequest request = message.getStageRequest();
    long sourceShard = request.getSource().getRoute().getShard();
    checkArgument(
        Shards.isValid(request.getShard())
            && (request.getShard() == sourceShard || request.getShard() / 2 == sourceShard),
        "shard %s does not follow shard %s",
        request.getShard(),
        sourceShard);
    CopyId id = new CopyId(request.getSource().getRoute(), request.getShard());
    RoleId source = Configurations.getRoleId(request.getSource());
    Replica own = context.replicas().findReplica(source);
    if (own != null && !context.isSelf(sender)) {
      own.getHandoff().recordOtherStaging(context.getMonotonicMillis());
    }
    StageReply.Builder reply =
        StageReply.newBuilder()
            .setSource(source)
            .setShard(id.shard())
            .setIncarnation(context.lineage().getIncarnation());
    if (!admitSource(sender, id.source())
        || !hasRoom
        || context.availability().isDiskStalled()
        || context.replicas().getFences().isReplacedByRevival(source)
        || (own == null && (context.availability().isDraining() || !reserveSpace(id, request)))) {
      reply.setRefused(true);
    } else if (copies.containsKey(id)
        || (hasCapacity(own, request)
            && discardLaterGenerations(id)
            && (own != null || discardAdoptedRows(id.shard()))
            && discardEarlierGenerations(request))) {
      if (own == null && !copies.containsKey(id)) {
        sources.addSource(id.source());
      }
      ShardCopy copy = startCopy(id, request);
      // A copy can exceed its estimate, and the store measures it only at the next checkpoint.
      boolean fits = own != null || context.store().hasRoomForUnmeasuredWrites();
      reply
          .setIsCopying(true)
          .setReady(copy.pollReadiness() && fits)
          .setDefersOutcomes(copy.defersOutcomes());
    }
    Runnable send =
        () -> context.peer().sendReply(sender, message, Message.newBuilder().setStageReply(reply));
    if (own == null && reply.getIsCopying() && request.getNeedsNewOwners()) {
      nominations.addNomination(id.shard(), id.source());
      context.store().sync(send);
    } else {
      send.run();
    }
  }

  /** Returns whether the rows here and those of {@code source} belong to one chain (R7). */
  private boolean admitSource(Peer sender, Route source) {
    RouteCache routes = context.peer().routes();
    routes.addRoute(source);
    if (routes.isOutsideChain(source)) {
      forks.sendChosenRoutes(sender, source.getShard());
      return false;
    }
    // Only a configuration with a quorum asks for copies.
    forks.deleteForks(source);
    closeForkedCopies();
    return !Iterables.any(
        context.replicas().findOverlappingReplicas(source.getShard()),
        replica ->
            replica.getId().getEpoch() < source.getEpoch()
                && forks.mayHaveDiverged(replica, source));
  }

  /**
   * Returns whether the shard of {@code request} fits the disk limit, before any of it is copied.
   */
  private boolean reserveSpace(CopyId id, StageRequest request) {
    byteCountsByShard.keySet().retainAll(ImmutableSet.copyOf(getShards()));
    if (copies.containsKey(id)) {
      return true;
    }
    // Copies of one shard from successive epochs share their rows.
    byteCountsByShard.put(id.shard(), request.getByteCount());
    long missingBytes = 0;
    for (Map.Entry<Long, Long> entry : byteCountsByShard.entrySet()) {
      long presentBytes = context.rows().getTable().estimateDiskBytes(entry.getKey());
      missingBytes += Math.max(0, entry.getValue() - presentBytes);
    }
    // The margin covers some growth. A repair may have no other candidate,
    // and a small network may offer a replaced disk its shard before it detects the failure.
    boolean isNeeded =
        request.getIsRepair() || request.getSource().getIncarnationsCount() < Shards.OWNER_COUNT;
    if (context.store().reserveRoom(missingBytes + (isNeeded ? 0 : missingBytes / 4))) {
      return true;
    }
    context.peer().countEvent("copies_refused_for_space");
    // A node that lacks only the margin stays a candidate, because a repair may need it.
    if (isNeeded || !context.store().hasRoomFor(missingBytes)) {
      LOGGER.warn(
          "Refused a copy of shard \"{}\", because {} more bytes would exceed the disk limit",
          Shards.formatPrefix(id.shard()),
          missingBytes);
      context.availability().declineShards();
    }
    return false;
  }

  /**
   * Returns whether the rows from {@code source} are gone, or an active replica names their chain.
   */
  private boolean isSourceObsolete(Route source) {
    return !Iterables.any(copies.keySet(), id -> id.source().equals(source))
        && (Iterables.any(
                context.replicas().findOverlappingReplicas(source.getShard()),
                replica -> replica.isActive() && replica.getId().getEpoch() > source.getEpoch())
            || context.rows().isEmpty(source.getShard()));
  }

  private void closeForkedCopies() {
    sources.removeSources(context.peer().routes()::isOutsideChain).forEach(forks::discardRows);
    copies.forEach(
        (id, copy) -> {
          boolean isFork = context.peer().routes().isOutsideChain(id.source());
          if (isFork) {
            forks.discardRows(id.source());
          }
          if (isFork || forks.isDiscarded(id.shard())) {
            copy.close();
            onCopyDropped.accept(copy.getShard());
          }
        });
    copies.values().removeIf(ShardCopy::isClosed);
  }

  public void handleReplicaChange(Replica replica) {
    nominations.handleReplicaChange(replica);
    closeForkedCopies();
    startJoinIfDue(replica);
  }

  /** Starts the final merge if {@code replica} has begun to join. */
  private void startJoinIfDue(Replica replica) {
    if (replica.getPhase() != RolePhase.ROLE_JOINING
        || replica.getStored().getActivated()
        || forks.isDiscarded(replica.getShard())) {
      return;
    }
    Configuration source = replica.getStored().getOrigin().getPredecessor();
    ShardCopy copy =
        startCopy(
            new CopyId(source.getRoute(), replica.getShard()),
            StageRequest.newBuilder().setSource(source).build());
    if (!copy.isJoining()) {
      copy.startJoin(replica);
    }
  }

  public void handleTick() {
    closeForkedCopies();
    sources.removeSources(this::isSourceObsolete);
    forks.releaseShards(this::pollDeletion);
    context.replicas().getReplicas().forEach(this::startJoinIfDue);
    backfill.handleTick();
    if (copies.isEmpty()) {
      context.store().reserveRoom(0);
    }
    for (Map.Entry<CopyId, ShardCopy> entry : new ArrayList<>(copies.entrySet())) {
      ShardCopy copy = entry.getValue();
      copy.handleTick();
      if (!copy.isJoining()
          && context.getMonotonicMillis() - copy.getRequestedMillis() > ABANDON_MILLIS) {
        copy.close();
        onCopyAbandoned.run();
      }
    }
    copies.values().removeIf(ShardCopy::isClosed);
  }

  /** Stops the copies of the shard of {@code route} from earlier generations. */
  public void closeEarlierCopies(Route route) {
    copies.forEach(
        (id, copy) -> {
          if (Epochs.getGeneration(id.source().getEpoch()) < Epochs.getGeneration(route.getEpoch())
              && Shards.containsShard(route.getShard(), id.shard())) {
            copy.close();
          }
        });
    copies.values().removeIf(ShardCopy::isClosed);
  }

  /**
   * Returns whether the local rows may be merged with the source's, and otherwise has them deleted.
   * Rows that a revival did not merge can hold other values under the same or higher versions.
   */
  private boolean discardEarlierGenerations(StageRequest request) {
    Route source = request.getSource().getRoute();
    long generation = Epochs.getGeneration(source.getEpoch());
    if (generation == 0) {
      return true;
    }
    closeEarlierCopies(source);
    long shard = request.getShard();
    List<Replica> replicas = context.replicas().findOverlappingReplicas(shard);
    if (Iterables.any(
            replicas,
            replica ->
                context
                    .replicas()
                    .getFences()
                    .includesGeneration(replica.getStored(), generation, shard))
        || Iterables.any(
            copies.keySet(),
            id ->
                Shards.containsShard(id.shard(), shard)
                    && Epochs.getGeneration(id.source().getEpoch()) == generation)) {
      return true;
    }
    for (Replica replica : replicas) {
      if (context.replicas().getFences().isReplacedByRevival(replica.getId())) {
        context.replicas().retireReplica(replica);
      }
    }

    return pollDeletion(shard);
  }

  /**
   * Returns whether no discarded rows remain in the shard of {@code id}. That includes rows staged
   * from a revival that its source has never heard of, whose higher versions would win a merge.
   */
  private boolean discardLaterGenerations(CopyId id) {
    sources
        .findLaterGenerations(id.shard(), id.source().getEpoch())
        .forEach(forks::discardRevivedRows);
    return !forks.isDiscarded(id.shard());
  }

  /** Like {@link #discardEarlierGenerations}, for {@link AdoptedRows}. */
  private boolean discardAdoptedRows(long shard) {
    boolean wereRowsMerged =
        Iterables.any(
            context.replicas().findOverlappingReplicas(shard),
            replica ->
                Shards.containsShard(replica.getShard(), shard)
                    && (!context.lineage().isAdopted(replica.getNamedIncarnation())
                        || Iterables.any(replica.getStored().getFencesList(), Fence::getMerged)));
    if (wereRowsMerged || !adoptedRows.overlapsShard(shard)) {
      return true;
    }
    boolean isEmpty = pollDeletion(shard);
    if (isEmpty) {
      adoptedRows.unmarkShard(shard);
    }
    return isEmpty;
  }

  /** Returns whether {@code shard} has no rows, and otherwise asks for their deletion. */
  private boolean pollDeletion(long shard) {
    boolean isEmpty = context.rows().isEmpty(shard);

    if (!isEmpty) {
      onCopyDropped.accept(shard);
    }
    return isEmpty;
  }

  private boolean hasCapacity(@Nullable Replica own, StageRequest request) {
    return copies.size() < MAX_COPY_COUNT
        && ((own != null && own.holdsState())
            || Iterables.size(Iterables.filter(copies.values(), ShardCopy::isFirstCopy))
                < MAX_FIRST_COPY_COUNT + (request.getIsRepair() ? 1 : 0));
  }

  private ShardCopy startCopy(CopyId id, StageRequest request) {
    ShardCopy copy = copies.get(id);
    if (copy != null
        && copy.defersOutcomes()
        && request.getRequiresOutcomes()
        && !copy.isJoining()) {
      copy.close();
    }
    if (copy == null || copy.isClosed()) {
      context.replicas().getFences().invalidateFences(id.shard(), id.source().getEpoch());
      copy = ShardCopy.createJoinCopy(context, request.getSource(), id.shard(), pagePermits);

      copies.put(id, copy);
      copy.start();
    }
    if (request.getRequiresOutcomes()) {
      copy.requireOutcomes();
    }
    return copy;
  }
}
