package org.quorate.node.shard;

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
import org.quorate.node.shard.restart.ConflictGuard;
import org.quorate.node.shard.restart.ForkGuard;
import org.quorate.node.shard.restart.RevivalFences;
import org.quorate.node.shard.restart.StartLineage;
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
import org.quorate.protocol.transaction.ForeignIds;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.Genesis;
import org.quorate.protocol.wire.Handoff;
import org.quorate.protocol.wire.RoleId;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.protocol.wire.RoleState;
import org.quorate.protocol.wire.Route;
import org.quorate.protocol.wire.Successors;
import org.quorate.protocol.wire.WitnessedMarks;
import org.quorate.protocol.wire.WriteMark;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The roles of this node, and their durable transitions: create, activate, seal, retire.
 *
 * <p>Invariant: a role that was retired is never created again, because its votes are forgotten.
 * The latest retired role of each shard stays as a forwarding pointer and enforces that.
 */
public final class RoleTable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RoleTable.class);

  public static final long FIRST_EPOCH = 1;

  /** A role with more lost regions counts its whole shard as lost. */
  private static final int MAX_LOST_REGION_COUNT = 256;

  private final PeerContext context;
  private final NodeStore store;
  private final StartLineage lineage;
  private Peer self;
  private final RevivalFences fences;
  private final ForkGuard forks;
  private final ConflictGuard conflicts;
  private final ForeignIds foreignIds;
  private final Map<Long, RoleState> pointersByShard = new HashMap<>();

  private final List<Consumer<Role>> listeners = new ArrayList<>();

  /** Highest epoch first. Replaced on each change, so that callers can iterate while it changes. */
  private ImmutableList<Role> roles = ImmutableList.of();

  /** Loads the stored roles, all of them suspended. */
  public RoleTable(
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
        addRole(state);
      }
    }
  }

  /** Writes the only configuration that is made from nothing (R4). */
  public static void createFirstRole(
      NodeStore store,
      Peer self,
      long incarnation,
      Genesis genesis,
      boolean awaitsImport,
      long versionFloor) {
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
            .build();
    writeState(
        store, RoleState.newBuilder().setConfiguration(configuration).setActivated(true).build());
  }

  /** Lets the stored roles resume without the rows that they have lost, on an operator's word. */
  public static void acceptLostRegions(NodeStore store) {
    for (RoleState state : store.loadTable(NodeStore.Table.ROLES, RoleState.parser())) {
      writeState(store, state.toBuilder().clearLostRegions().build());
    }
  }

  /** Records in each stored role which of {@code lostRegions} are in its shard. */
  public void recordLostRegions(List<Region> lostRegions) {
    for (Role role : roles) {
      Region shard = Region.coverShard(role.getShard());
      RoleState.Builder state = role.getStored().toBuilder();
      lostRegions.stream()
          .filter(shard::overlaps)
          .map(Region::encode)
          .forEach(state::addLostRegions);
      if (state.getLostRegionsCount() > MAX_LOST_REGION_COUNT) {
        state.clearLostRegions().addLostRegions(shard.encode());
      }
      if (role.getStored().getActivated() && state.getLostRegionsCount() > 0) {
        updateState(role, state);
      }
    }
  }

  /** Adds a listener that is told when a role is created or changes its phase. */
  public void addListener(Consumer<Role> listener) {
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

  /** Returns the states of the roles and of the forwarding pointers. */
  public List<RoleState> listStates() {
    return ImmutableList.copyOf(
        Iterables.concat(
            Iterables.transform(roles, role -> role.getStored()), pointersByShard.values()));
  }

  /** Returns the roles that are not retired. */
  public List<Role> getRoles() {
    return roles;
  }

  /** Returns the role in which this node votes on {@code position}, or null. */
  public @Nullable Role findActiveRole(long position) {
    for (int index = 0; index < roles.size(); index++) {
      Role role = roles.get(index);
      if (Shards.containsPosition(role.getShard(), position) && role.isActive()) {
        return role;
      }
    }
    return null;
  }

  /** Like {@link #findActiveRole}, but null if the role has yet to copy the outcome {@code key}. */
  public @Nullable Role findVotingRole(ByteString key, long position) {
    Role role = findActiveRole(position);
    return role == null || role.lacksKey(key) ? null : role;
  }

  /** Returns the role of the highest epoch, in any phase, that covers {@code position}, or null. */
  public @Nullable Role findLatestRole(long position) {
    return Iterables.find(roles, role -> Shards.containsPosition(role.getShard(), position), null);
  }

  /**
   * Like {@link #findLatestRole}, but returns null while the rows of a fork are being deleted. A
   * new row would keep the shard from becoming empty, and so from being copied.
   */
  public @Nullable Role findWritableRole(long position) {
    Role role = findLatestRole(position);
    return role == null || (!role.getStored().getActivated() && forks.isDiscarded(role.getShard()))
        ? null
        : role;
  }

  /** Returns the role {@code id} unless it is absent or retired. */
  public @Nullable Role findRole(RoleId id) {
    for (Role role : roles) {
      if (role.getId().getShard() == id.getShard()
          && role.getId().getEpoch() == id.getEpoch()
          && role.getId().getBranch() == id.getBranch()) {
        return role;
      }
    }
    return null;
  }

  /**
   * Returns a retired role through which the revival {@code id} reads the rows of a forwarding
   * pointer. Returns null if there is none, or if {@code id} is not the first of its generation.
   */
  public @Nullable Role createRevivalSource(RoleId id) {
    for (RoleState pointer : pointersByShard.values()) {
      Configuration configuration = pointer.getConfiguration();
      Route route = configuration.getRoute();
      if (Epochs.isRevivalEpoch(id.getEpoch())
          && route.getEpoch() < id.getEpoch()
          && Shards.overlaps(route.getShard(), id.getShard())) {
        return new Role(
            pointer.toBuilder()
                .clearDeferredOutcomes()
                .setConfiguration(
                    configuration.toBuilder().setRoute(route.toBuilder().setShard(id.getShard())))
                .build(),
            WitnessedMarks.getDefaultInstance(),
            Configurations.findOwnerIndex(Configurations.decodeOwners(configuration), self),
            lineage.getIncarnation(),
            context.getMonotonicMillis(),
            foreignIds);
      }
    }
    return null;
  }

  public List<Role> findOverlappingRoles(long shard) {
    return ImmutableList.copyOf(
        Iterables.filter(roles, role -> Shards.overlaps(role.getShard(), shard)));
  }

  /** Returns the epoch of the best known route of {@code position}, or 0. */
  public long getKnownEpoch(long position) {
    ShardRoute route = context.routes().findRoute(position);
    return route == null ? 0 : route.getEpoch();
  }

  /**
   * Creates the only role of a revived configuration. Its route outranks all earlier ones, so it
   * becomes known only once the role and the merged rows are durable.
   */
  public void createRevivedRole(Configuration configuration, Runnable onActive) {
    RoleState state =
        RoleState.newBuilder().setConfiguration(configuration).setActivated(true).build();
    writeState(store, state);
    store.sync(
        () -> {
          context.routes().addRoute(configuration.getRoute());
          notifyListeners(addRole(state));
          onActive.run();
        });
  }

  public RolePhase getPhase(RoleId id) {
    Role role = findRole(id);
    if (role != null) {
      return role.getPhase();
    }
    return isRetired(id) && !mayBeOfUnknownRevival(id)
        ? RolePhase.ROLE_RETIRED
        : RolePhase.ROLE_ABSENT;
  }

  /**
   * Like {@link #getPhase}, but a role is absent if an unopened revival may be the only reason for
   * its retirement. A co-owner that hears of a retirement retires its own role.
   */
  public RolePhase getReportedPhase(RoleId id) {
    RolePhase phase = getPhase(id);
    if (phase != RolePhase.ROLE_RETIRED) {
      return phase;
    }
    RoleState pointer = requireNonNull(pointersByShard.get(id.getShard()));
    ShardRoute known = context.routes().findRoute(Shards.getStart(id.getShard()));
    boolean isOutlived =
        known != null && RevivalIds.getLastOpenEpoch(known.wire()) >= id.getEpoch() + 2;
    boolean wasInRevival =
        pointer.getFencesCount() > 0 || pointer.getConfiguration().getRoute().hasLostEpoch();
    return wasInRevival && !isOutlived ? RolePhase.ROLE_ABSENT : phase;
  }

  /** Only the route of {@code id} shows whether the revival of a later pointer has replaced it. */
  private boolean mayBeOfUnknownRevival(RoleId id) {
    Route pointer =
        requireNonNull(pointersByShard.get(id.getShard())).getConfiguration().getRoute();
    long generation = Epochs.getGeneration(id.getEpoch());
    return generation > 0 && generation < Epochs.getGeneration(pointer.getEpoch());
  }

  /** Returns the change that ended the configuration {@code id}, if this node knows it. */
  public @Nullable Handoff findSealingHandoff(RoleId id) {
    Role role = findRole(id);
    if (role != null) {
      return role.getSealingHandoff();
    }
    for (Role successor : roles) {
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
   * Seals the predecessor and creates the roles of the successors, as far as they name this node.
   * The seal takes effect at once, and is durable after the next sync.
   *
   * @return false if {@code handoff} belongs to a fork or a conflicting chain, and was ignored
   */
  public boolean learnHandoff(Handoff handoff) {
    Configuration predecessor = handoff.getPredecessor();
    Role sealed = findRole(Configurations.getRoleId(predecessor));
    Configurations.decodeOwners(predecessor);
    Configurations.checkSuccessors(predecessor, handoff.getSuccessors());
    if (forks.isFork(predecessor, handoff.getSuccessors())
        || !Iterables.all(
            handoff.getSuccessors().getConfigurationsList(),
            successor -> context.routes().resolveConflict(successor.getRoute()))) {
      return false;
    }
    addRoutes(predecessor, handoff.getSuccessors());
    List<Role> changed = new ArrayList<>();
    if (sealed != null && !sealed.getStored().hasSuccessors()) {
      sealed.seal(handoff.getSuccessors());
      writeRole(sealed);
      changed.add(sealed);
    }
    for (Configuration successor : handoff.getSuccessors().getConfigurationsList()) {
      Role created =
          createRole(RoleState.newBuilder().setConfiguration(successor).setOrigin(handoff));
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

  /** Makes a joining role active, once what it has merged is durable. */
  public void activateRole(Role role, @Nullable Region deferredOutcomes, long deferredBytes) {
    role.startActivation(deferredOutcomes, deferredBytes);
    writeRole(role);
    store.sync(
        () -> {
          role.finishActivation();
          if (!role.getStored().getRetired()) {
            context.countEvent("roles_activated");
            LOGGER.info(
                "Active in {} with {} owners{}",
                role,
                role.getOwners().size(),
                deferredOutcomes == null ? "" : ", without its old outcomes");
            notifyListeners(role);
          }
        });
  }

  /** Lets {@code role} vote on its deferred outcomes, once their copy is durable. */
  public void finishBackfill(Role role) {
    updateState(role, role.getStored().toBuilder().clearDeferredOutcomes());
    store.sync(
        () -> {
          role.finishBackfill();
          context.countEvent("outcome_backfills");
          LOGGER.info("Copied the old outcomes of {}", role);
        });
  }

  public void suspendRole(Role role) {
    role.suspend();
    notifyListeners(role);
  }

  public void applyFences(Role role) {
    role.applyFences();
    notifyListeners(role);
  }

  public void rejectRole(Role role) {
    role.reject();
    notifyListeners(role);
  }

  public void resumeRole(Role role) {
    role.resume();
    notifyListeners(role);
  }

  /** Gives up a role whose state no successor needs any more. */
  public void retireRole(Role role) {
    if (role.getStored().getRetired()) {
      return;
    }
    context.countEvent("roles_retired");
    forks.handleRetirement(role);
    removeRole(role);
    RoleState pointer = pointersByShard.get(role.getShard());
    boolean isLatest = !isRetired(role.getId());
    role.retire();
    writeRole(role);
    if (isLatest) {
      pointersByShard.put(role.getShard(), role.getStored());
    }
    RoleState obsolete = isLatest ? pointer : role.getStored();
    if (obsolete != null) {
      store.delete(
          createKey(NodeStore.Table.ROLES, Configurations.getRoleId(obsolete.getConfiguration())));
    }
    notifyListeners(role);
  }

  /** Deletes a role or a pointer of a fork, whose epoch the chosen chain may still use. */
  public void deleteState(RoleState state) {
    RoleId id = Configurations.getRoleId(state.getConfiguration());
    store.delete(createKey(NodeStore.Table.ROLES, id));
    Role role = findRole(id);
    if (role == null) {
      pointersByShard.remove(id.getShard());
    } else {
      removeRole(role);
      role.setStored(state.toBuilder().setRetired(true));
      notifyListeners(role);
    }
  }

  private void removeRole(Role role) {
    roles = ImmutableList.copyOf(Iterables.filter(roles, other -> other != role));
    store.delete(createKey(NodeStore.Table.WITNESSES, role.getId()));
  }

  public void updateState(Role role, RoleState.Builder state) {
    role.setStored(state);
    writeRole(role);
  }

  private void writeRole(Role role) {
    writeState(store, role.getStored());
  }

  /** Records how far an owner's writes have come. It becomes durable with no sync of its own. */
  public void recordWitnessedMark(Role role, int ownerIndex, WriteMark mark) {
    WriteMark known = role.getWitnessed().getMarks(ownerIndex);
    if (mark.getSequence() >= known.getSequence() && !mark.equals(known)) {
      role.setWitnessedMark(ownerIndex, mark);
      store.putMessage(createKey(NodeStore.Table.WITNESSES, role.getId()), role.getWitnessed());
    }
  }

  private @Nullable Role createRole(RoleState.Builder state) {
    Configuration configuration = state.getConfiguration();
    RoleId id = Configurations.getRoleId(configuration);
    int index = Configurations.findOwnerIndex(Configurations.decodeOwners(configuration), self);
    Role predecessor = findRole(Configurations.getRoleId(state.getOrigin().getPredecessor()));
    if (index < 0
        || getPhase(id) != RolePhase.ROLE_ABSENT
        || (fences.isReplacedByRevival(id)
            && (predecessor == null || !fences.isContestingRevival(predecessor)))
        || !lineage.contains(configuration.getIncarnations(index))
        // A resumption of the role would pass the rows of the fork to its co-owners.
        || forks.hasFork(id.getShard())
        // A role of a fork may occupy the storage key.
        || store
            .getMessage(createKey(NodeStore.Table.ROLES, id), RoleState.parser())
            .hasConfiguration()) {
      return null;
    }
    Role role = addRole(state.build());
    writeRole(role);
    return role;
  }

  private Role addRole(RoleState state) {
    Configuration configuration = state.getConfiguration();
    int index = Configurations.findOwnerIndex(Configurations.decodeOwners(configuration), self);
    checkState(
        index >= 0,
        "the store has a role of another identity than %s, so the file named identity was damaged or deleted; restore it, or start with an empty data directory",
        self);
    WitnessedMarks witnessed =
        store.getMessage(
            createKey(NodeStore.Table.WITNESSES, Configurations.getRoleId(configuration)),
            WitnessedMarks.parser());
    Role role =
        new Role(
            state,
            witnessed,
            index,
            lineage.getIncarnation(),
            context.getMonotonicMillis(),
            foreignIds);

    roles =
        ImmutableList.sortedCopyOf(
            Comparator.comparingLong((Role other) -> -other.getId().getEpoch()),
            Iterables.concat(roles, ImmutableList.of(role)));
    return role;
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

  private void notifyListeners(Role role) {
    listeners.forEach(listener -> listener.accept(role));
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
