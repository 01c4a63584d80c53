package org.quorate.node.replica;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.node.state.NodeStore;
import org.quorate.node.state.Region;
import org.quorate.protocol.Epochs;
import org.quorate.protocol.IdScope;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.Branches;
import org.quorate.protocol.routing.RevivalIds;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.transaction.origin.ForeignIds;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.Genesis;
import org.quorate.protocol.wire.Handoff;
import org.quorate.protocol.wire.ObservedWriteSequences;
import org.quorate.protocol.wire.RoleId;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.protocol.wire.RoleState;
import org.quorate.protocol.wire.Route;
import org.quorate.protocol.wire.Successors;
import org.quorate.protocol.wire.WriteMark;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The replicas of this node, and their durable transitions: create, activate, seal, retire.
 *
 * <p>Invariant: a replica that was retired is never created again, because its votes are forgotten.
 * The latest retired replica of each shard stays as a forwarding pointer and enforces that.
 */
public final class ReplicaTable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaTable.class);

  public static final long FIRST_EPOCH = 1;

  /** A replica with more lost regions counts its whole shard as lost. */
  private static final int MAX_LOST_REGION_COUNT = 256;

  private final PeerContext context;
  private final NodeStore store;
  private final StartLineage lineage;
  private Peer self;
  private long resumptionStartMillis = Long.MIN_VALUE / 2;
  private final RevivalFences fences;
  private final ForkGuard forks;
  private final ConflictGuard conflicts;
  private final ForeignIds foreignIds;
  private final Map<Long, RoleState> pointersByShard = new HashMap<>();

  private final List<Consumer<Replica>> listeners = new ArrayList<>();

  /** Highest epoch first. Replaced on each change, so that callers can iterate while it changes. */
  private ImmutableList<Replica> replicas = ImmutableList.of();

  /** Loads the stored replicas, all of them suspended. */
  public ReplicaTable(
      PeerContext context, NodeStore store, StartLineage lineage, Peer self, IdScope idScope) {
    this.foreignIds = new ForeignIds(idScope);
    this.context = context;
    this.store = store;
    this.lineage = lineage;
    this.self = self;
    this.conflicts = new ConflictGuard(context, store, this);
    this.fences = new RevivalFences(context, this);
    this.forks = new ForkGuard(context, store, lineage, this);
    for (RoleState state : store.loadTable(NodeStore.Table.ROLES, RoleState.parser())) {
      addRoutes(state.getConfiguration(), state.getSuccessors());
      if (state.getRetired()) {
        pointersByShard.put(state.getConfiguration().getRoute().getShard(), state);
      } else {
        addReplica(state);
      }
    }
  }

  /** Writes the only configuration that is made from nothing (R4). */
  public static void createFirstReplica(
      NodeStore store,
      Peer self,
      long incarnation,
      Genesis genesis,
      boolean awaitsImport,
      long versionFloor,
      long revivalMillis) {
    Configuration configuration =
        Configuration.newBuilder()
            .setRoute(
                Route.newBuilder()
                    .setShard(Shards.ROOT)
                    .setEpoch(FIRST_EPOCH)
                    .setImportWatermarkMillis(0)
                    .setVersionFloor(versionFloor)
                    .addOwners(self.encode()))
            .addIncarnations(incarnation)
            .setAwaitsOwners(!genesis.getSingleNode())
            .setAwaitsImport(awaitsImport)
            .setRevivalMillis(revivalMillis)
            .build();
    writeState(
        store, RoleState.newBuilder().setConfiguration(configuration).setActivated(true).build());
  }

  /**
   * Lets the stored replicas resume without the rows that they have lost, on an operator's word.
   */
  public static void acceptLostRegions(NodeStore store) {
    for (RoleState state : store.loadTable(NodeStore.Table.ROLES, RoleState.parser())) {
      writeState(store, state.toBuilder().clearLostRegions().build());
    }
  }

  /** Records in each stored replica which of {@code lostRegions} are in its shard. */
  public void recordLostRegions(List<Region> lostRegions) {
    for (Replica replica : replicas) {
      Region shard = Region.coverShard(replica.getShard());
      RoleState.Builder state = replica.getStored().toBuilder();
      lostRegions.stream()
          .filter(shard::overlaps)
          .map(Region::encode)
          .forEach(state::addLostRegions);
      if (state.getLostRegionsCount() > MAX_LOST_REGION_COUNT) {
        state.clearLostRegions().addLostRegions(shard.encode());
      }
      if (replica.getStored().getActivated() && state.getLostRegionsCount() > 0) {
        updateState(replica, state);
      }
    }
  }

  /** Adds a listener that is told when a replica is created or changes its phase. */
  public void addListener(Consumer<Replica> listener) {
    listeners.add(listener);
  }

  /** Records this node's current address. */
  public void setSelf(Peer current) {
    self = current;
  }

  public Peer getSelf() {
    return self;
  }

  public RevivalFences getFences() {
    return fences;
  }

  public ForkGuard getForks() {
    return forks;
  }

  public ConflictGuard getConflicts() {
    return conflicts;
  }

  /** Returns the states of the replicas and of the forwarding pointers. */
  public List<RoleState> listStates() {
    return ImmutableList.copyOf(
        Iterables.concat(
            Iterables.transform(replicas, replica -> replica.getStored()),
            pointersByShard.values()));
  }

  /** Returns the replicas that are not retired. */
  public List<Replica> getReplicas() {
    return replicas;
  }

  /** Returns the replica in which this node votes on {@code position}, or null. */
  public @Nullable Replica findActiveReplica(long position) {
    for (int index = 0; index < replicas.size(); index++) {
      Replica replica = replicas.get(index);
      if (Shards.containsPosition(replica.getShard(), position) && replica.isActive()) {
        return replica;
      }
    }
    return null;
  }

  /**
   * Like {@link #findActiveReplica}, but null if the replica has yet to copy the outcome {@code
   * key}.
   */
  public @Nullable Replica findVotingReplica(ByteString key, long position) {
    Replica replica = findActiveReplica(position);
    return replica == null || replica.lacksKey(key) ? null : replica;
  }

  /**
   * Returns the replica of the highest epoch, in any phase, that covers {@code position}, or null.
   */
  public @Nullable Replica findLatestReplica(long position) {
    for (int index = 0; index < replicas.size(); index++) {
      if (Shards.containsPosition(replicas.get(index).getShard(), position)) {
        return replicas.get(index);
      }
    }
    return null;
  }

  /**
   * Like {@link #findLatestReplica}, but returns null while the rows of a fork are being deleted. A
   * new row would keep the shard from becoming empty, and so from being copied.
   */
  public @Nullable Replica findWritableReplica(long position) {
    Replica replica = findLatestReplica(position);
    return replica == null
            || (!replica.getStored().getActivated() && forks.isDiscarded(replica.getShard()))
        ? null
        : replica;
  }

  /** Returns the replica {@code id} unless it is absent or retired. */
  public @Nullable Replica findReplica(RoleId id) {
    for (Replica replica : replicas) {
      if (replica.getId().getShard() == id.getShard()
          && replica.getId().getEpoch() == id.getEpoch()
          && replica.getId().getBranch() == id.getBranch()) {
        return replica;
      }
    }
    return null;
  }

  /**
   * Returns a retired replica through which the revival {@code id} reads the rows of a forwarding
   * pointer. Returns null if there is none, or if {@code id} is not the first of its generation.
   */
  public @Nullable Replica createRevivalSource(RoleId id) {
    for (RoleState pointer : pointersByShard.values()) {
      Configuration configuration = pointer.getConfiguration();
      Route route = configuration.getRoute();
      if (Epochs.isRevivalEpoch(id.getEpoch())
          && route.getEpoch() < id.getEpoch()
          && Shards.overlaps(route.getShard(), id.getShard())) {
        return new Replica(
            pointer.toBuilder()
                .clearDeferredOutcomes()
                .setConfiguration(
                    configuration.toBuilder().setRoute(route.toBuilder().setShard(id.getShard())))
                .build(),
            ObservedWriteSequences.getDefaultInstance(),
            Configurations.findOwnerIndex(Configurations.decodeOwners(configuration), self),
            lineage.getIncarnation(),
            context.getMonotonicMillis(),
            foreignIds);
      }
    }
    return null;
  }

  public List<Replica> findOverlappingReplicas(long shard) {
    return ImmutableList.copyOf(
        Iterables.filter(replicas, replica -> Shards.overlaps(replica.getShard(), shard)));
  }

  /** Returns the epoch of the best known route of {@code position}, or 0. */
  public long getKnownEpoch(long position) {
    ShardRoute route = context.routes().findRoute(position);
    return route == null ? 0 : route.getEpoch();
  }

  /**
   * Creates the only replica of a revived configuration. Its route outranks all earlier ones, so it
   * becomes known only once the replica and the merged rows are durable.
   */
  public void createRevivedReplica(Configuration configuration, Runnable onActive) {
    RoleState state =
        RoleState.newBuilder().setConfiguration(configuration).setActivated(true).build();
    writeState(store, state);
    store.sync(
        () -> {
          context.routes().addRoute(configuration.getRoute());
          notifyListeners(addReplica(state));
          onActive.run();
        });
  }

  public RolePhase getPhase(RoleId id) {
    Replica replica = findReplica(id);
    if (replica != null) {
      return replica.getPhase();
    }
    return isRetired(id) && !mayBeOfConflictingChain(id)
        ? RolePhase.ROLE_RETIRED
        : RolePhase.ROLE_ABSENT;
  }

  /**
   * Like {@link #getPhase}, but a replica is absent if an unopened revival may be the only reason
   * for its retirement. A co-owner that hears of a retirement retires its own replica.
   */
  public RolePhase getReportedPhase(RoleId id) {
    RolePhase phase = getPhase(id);
    if (phase != RolePhase.ROLE_RETIRED) {
      return phase;
    }
    RoleState pointer = requireNonNull(pointersByShard.get(id.getShard()));
    ShardRoute known = context.routes().findRoute(Shards.getStart(id.getShard()));
    boolean isSuperseded =
        known != null && RevivalIds.getLastOpenEpoch(known.wire()) >= id.getEpoch() + 2;
    return pointer.getFencesCount() > 0 && !isSuperseded ? RolePhase.ROLE_ABSENT : phase;
  }

  /** Only the route of {@code id} shows whether the revival of a later pointer has replaced it. */
  private boolean mayBeOfConflictingChain(RoleId id) {
    Route pointer =
        requireNonNull(pointersByShard.get(id.getShard())).getConfiguration().getRoute();
    long generation = Epochs.getGeneration(id.getEpoch());
    return generation < Epochs.getGeneration(pointer.getEpoch());
  }

  /** Returns the change that ended the configuration {@code id}, if this node knows it. */
  public @Nullable Handoff findSealingHandoff(RoleId id) {
    Replica replica = findReplica(id);
    if (replica != null) {
      return replica.getSealingHandoff();
    }
    for (Replica successor : replicas) {
      Handoff origin = successor.getStored().getOrigin();
      if (successor.getId().getEpoch() == id.getEpoch() + 1
          && Configurations.getRoleId(origin.getPredecessor()).equals(id)) {
        return origin;
      }
    }
    RoleState pointer = pointersByShard.get(id.getShard());
    return pointer != null && pointer.hasSuccessors() && isRetired(id)
        ? Handoff.newBuilder()
            .setPredecessor(pointer.getConfiguration())
            .setSuccessors(pointer.getSuccessors())
            .build()
        : null;
  }

  /**
   * Seals the predecessor and creates the replicas of the successors, as far as they name this
   * node. The seal takes effect at once, and is durable after the next sync.
   *
   * @return false if {@code handoff} belongs to a fork or a conflicting chain, and was ignored
   */
  public boolean learnHandoff(Handoff handoff) {
    Configuration predecessor = handoff.getPredecessor();
    Replica sealed = findReplica(Configurations.getRoleId(predecessor));
    Configurations.decodeOwners(predecessor);
    Configurations.checkSuccessors(predecessor, handoff.getSuccessors());
    if (forks.isFork(predecessor, handoff.getSuccessors())
        || !Iterables.all(
            handoff.getSuccessors().getConfigurationsList(),
            successor -> context.routes().resolveConflict(successor.getRoute()))) {
      return false;
    }
    addRoutes(predecessor, handoff.getSuccessors());
    List<Replica> changed = new ArrayList<>();
    if (sealed != null && !sealed.getStored().hasSuccessors()) {
      sealed.seal(handoff.getSuccessors());
      writeReplica(sealed);
      changed.add(sealed);
    }
    for (Configuration successor : handoff.getSuccessors().getConfigurationsList()) {
      Replica created =
          createReplica(RoleState.newBuilder().setConfiguration(successor).setOrigin(handoff));
      if (created != null) {

        changed.add(created);
      }
    }
    if (!changed.isEmpty()) {
      store.sync(() -> {});
      changed.forEach(this::notifyListeners);
    }
    return true;
  }

  /** Makes a joining replica active, once what it has merged is durable. */
  public void activateReplica(
      Replica replica, @Nullable Region deferredOutcomes, long deferredBytes) {
    replica.startActivation(deferredOutcomes, deferredBytes);
    writeReplica(replica);
    store.sync(
        () -> {
          replica.finishActivation();
          if (!replica.getStored().getRetired()) {
            context.countEvent("roles_activated");
            LOGGER.info(
                "Active in {} with {} owners{}",
                replica,
                replica.getOwners().size(),
                deferredOutcomes == null ? "" : ", without its old outcomes");
            notifyListeners(replica);
          }
        });
  }

  /** Lets {@code replica} vote on its deferred outcomes, once their copy is durable. */
  public void finishBackfill(Replica replica) {
    updateState(replica, replica.getStored().toBuilder().clearDeferredOutcomes());
    store.sync(
        () -> {
          replica.finishBackfill();
          context.countEvent("outcome_backfills");
          LOGGER.info("Copied the old outcomes of {}", replica);
        });
  }

  public void suspendReplica(Replica replica) {
    replica.suspend();
    notifyListeners(replica);
  }

  public void applyFences(Replica replica) {
    replica.applyFences();
    notifyListeners(replica);
  }

  public void rejectReplica(Replica replica) {
    replica.reject();
    notifyListeners(replica);
  }

  /** Records that the replica which resumes next has been needed since {@code startMillis}. */
  public void setResumptionStartMillis(long startMillis) {
    resumptionStartMillis = startMillis;
  }

  /** Returns the monotonic time at which the latest resumption began, or negative infinity. */
  public long getResumptionStartMillis() {
    return resumptionStartMillis;
  }

  public void resumeReplica(Replica replica) {
    replica.resume();
    notifyListeners(replica);
  }

  /** Gives up a replica whose state no successor needs any more. */
  public void retireReplica(Replica replica) {
    if (replica.getStored().getRetired()) {
      return;
    }
    context.countEvent("roles_retired");
    forks.handleRetirement(replica);
    removeReplica(replica);
    RoleState pointer = pointersByShard.get(replica.getShard());
    boolean isLatest = !isRetired(replica.getId());
    replica.retire();
    writeReplica(replica);
    if (isLatest) {
      pointersByShard.put(replica.getShard(), replica.getStored());
    }
    RoleState obsolete = isLatest ? pointer : replica.getStored();
    if (obsolete != null) {
      store.delete(
          createKey(NodeStore.Table.ROLES, Configurations.getRoleId(obsolete.getConfiguration())));
    }
    notifyListeners(replica);
  }

  /** Deletes a replica or a pointer of a fork, whose epoch the chosen chain may still use. */
  public void deleteState(RoleState state) {
    RoleId id = Configurations.getRoleId(state.getConfiguration());
    store.delete(createKey(NodeStore.Table.ROLES, id));
    Replica replica = findReplica(id);
    if (replica == null) {
      pointersByShard.remove(id.getShard());
    } else {
      removeReplica(replica);
      replica.setStored(state.toBuilder().setRetired(true));
      notifyListeners(replica);
    }
  }

  private void removeReplica(Replica replica) {
    replicas = ImmutableList.copyOf(Iterables.filter(replicas, other -> other != replica));
    store.delete(createKey(NodeStore.Table.WITNESSES, replica.getId()));
  }

  public void updateState(Replica replica, RoleState.Builder state) {
    replica.setStored(state);
    writeReplica(replica);
  }

  private void writeReplica(Replica replica) {
    writeState(store, replica.getStored());
  }

  /** Records how far an owner's writes have come. It becomes durable with no sync of its own. */
  public void recordObservedWrite(Replica replica, int ownerIndex, WriteMark mark) {
    WriteMark known = replica.getObservedWrites().getMarks(ownerIndex);
    if (mark.getSequence() >= known.getSequence() && !mark.equals(known)) {
      replica.setObservedWrite(ownerIndex, mark);
      store.putMessage(
          createKey(NodeStore.Table.WITNESSES, replica.getId()), replica.getObservedWrites());
    }
  }

  private @Nullable Replica createReplica(RoleState.Builder state) {
    Configuration configuration = state.getConfiguration();
    RoleId id = Configurations.getRoleId(configuration);
    int index = Configurations.findOwnerIndex(Configurations.decodeOwners(configuration), self);
    Replica predecessor = findReplica(Configurations.getRoleId(state.getOrigin().getPredecessor()));
    if (index < 0
        || getPhase(id) != RolePhase.ROLE_ABSENT
        || (fences.isReplacedByRevival(id)
            && (predecessor == null || !fences.isContestingRevival(predecessor)))
        || !lineage.contains(configuration.getIncarnations(index))
        // A resumption of the replica would pass the rows of the fork to its co-owners.
        // The rows with which this node has served the predecessor are those of the chosen chain.
        || (forks.hasFork(id.getShard()) && (predecessor == null || !predecessor.holdsState()))
        // A replica of a fork may occupy the storage key.
        || store
            .getMessage(createKey(NodeStore.Table.ROLES, id), RoleState.parser())
            .hasConfiguration()) {
      return null;
    }
    Replica replica = addReplica(state.build());
    writeReplica(replica);
    return replica;
  }

  private Replica addReplica(RoleState state) {
    Configuration configuration = state.getConfiguration();
    int index = Configurations.findOwnerIndex(Configurations.decodeOwners(configuration), self);
    checkState(
        index >= 0,
        "the store has a role of another identity than %s, so the file named identity was damaged or deleted; restore it, or start with an empty data directory",
        self);
    ObservedWriteSequences witnessed =
        store.getMessage(
            createKey(NodeStore.Table.WITNESSES, Configurations.getRoleId(configuration)),
            ObservedWriteSequences.parser());
    Replica replica =
        new Replica(
            state,
            witnessed,
            index,
            lineage.getIncarnation(),
            context.getMonotonicMillis(),
            foreignIds);

    replicas =
        ImmutableList.sortedCopyOf(
            Comparator.comparingLong((Replica other) -> -other.getId().getEpoch()),
            Iterables.concat(replicas, ImmutableList.of(replica)));
    return replica;
  }

  private boolean isRetired(RoleId id) {
    RoleState pointer = pointersByShard.get(id.getShard());
    return pointer != null && Branches.mayDescendFrom(pointer.getConfiguration().getRoute(), id);
  }

  private void addRoutes(Configuration configuration, Successors successors) {
    context.routes().addRoute(configuration.getRoute());
    for (Configuration successor : successors.getConfigurationsList()) {
      context.routes().addRoute(successor.getRoute());
    }
  }

  private void notifyListeners(Replica replica) {
    listeners.forEach(listener -> listener.accept(replica));
  }

  private static void writeState(NodeStore store, RoleState state) {
    store.putMessage(
        createKey(NodeStore.Table.ROLES, Configurations.getRoleId(state.getConfiguration())),
        state);
  }

  private static ByteString createKey(NodeStore.Table table, RoleId id) {
    return table.createKey(id.getShard(), id.getEpoch());
  }
}
