package org.quorate.node;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Principal;
import org.quorate.node.decision.DelegationService;
import org.quorate.node.dht.AddressPolicy;
import org.quorate.node.dht.Dht;
import org.quorate.node.dispatch.AccessPolicy;
import org.quorate.node.dispatch.AdmissionService;
import org.quorate.node.dispatch.LoadShedder;
import org.quorate.node.dispatch.MessageDispatcher;
import org.quorate.node.dispatch.TimestampFilter;
import org.quorate.node.owner.FingerprintFilter;
import org.quorate.node.owner.OutcomeOriginNetwork;
import org.quorate.node.owner.OwnerContext;
import org.quorate.node.owner.RequestGate;
import org.quorate.node.record.ImportService;
import org.quorate.node.record.RecordOwner;
import org.quorate.node.replica.AddressBook;
import org.quorate.node.replica.Availability;
import org.quorate.node.replica.BackgroundBudget;
import org.quorate.node.replica.Configurations;
import org.quorate.node.replica.DrainMode;
import org.quorate.node.replica.Replica;
import org.quorate.node.replica.ReplicaTable;
import org.quorate.node.replica.ShardContext;
import org.quorate.node.replica.StartLineage;
import org.quorate.node.replica.restart.FoundingGate;
import org.quorate.node.revocation.CredentialGate;
import org.quorate.node.revocation.RevocationCatchUp;
import org.quorate.node.revocation.RevocationGossip;
import org.quorate.node.revocation.RevocationTable;
import org.quorate.node.shard.ShardManager;
import org.quorate.node.state.NodeStore;
import org.quorate.node.state.ReadMarks;
import org.quorate.node.state.RowStore;
import org.quorate.node.state.StoreDamage;
import org.quorate.node.sync.AdoptedRows;
import org.quorate.protocol.Epochs;
import org.quorate.protocol.KeyLayout;
import org.quorate.protocol.Machines;
import org.quorate.protocol.NetworkClock;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Release;
import org.quorate.protocol.Shards;
import org.quorate.protocol.Zones;
import org.quorate.protocol.routing.Branches;
import org.quorate.protocol.routing.QuorumOrigins;
import org.quorate.protocol.routing.RouteCache;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.rpc.Requester;
import org.quorate.protocol.runtime.Environment;
import org.quorate.protocol.runtime.MessageHandler;
import org.quorate.protocol.runtime.Storage;
import org.quorate.protocol.wire.CredentialRejection;
import org.quorate.protocol.wire.Genesis;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.QuorumOrigin;
import org.quorate.protocol.wire.Revocation;
import org.quorate.protocol.wire.RoleId;
import org.quorate.protocol.wire.Route;
import org.quorate.protocol.wire.StatusReply;

/**
 * All protocol logic of one node, free of I/O. Every method is called on the event loop, and any
 * task may throw {@link org.quorate.protocol.runtime.CorruptStoreException}.
 */
public final class NodeStateMachine implements MessageHandler {
  private final Environment environment;
  private final AddressBook addresses;
  private final NodeStore store;
  private final ReplicaTable replicas;
  private final RowStore rows;
  private final RouteCache routes;
  private final Dht dht;
  private final ShardManager shards;
  private final RecordOwner owner;
  private final AccessPolicy access;
  private final RevocationTable revocations;
  private final CredentialGate credentialGate;
  private final RevocationGossip revocationGossip;
  private final MessageDispatcher dispatcher;
  private final String zone;
  private final long startMillis;
  private boolean isStarted;

  /** Loads the state in {@code storage} and draws a new incarnation. */
  public NodeStateMachine(Environment environment, Storage storage, NodeSettings settings) {
    this.environment = environment;
    startMillis = environment.getMonotonicMillis();
    LoadShedder shedder = new LoadShedder(environment);
    NetworkClock clock = new NetworkClock(environment.scheduler());
    revocations = new RevocationTable(storage, settings.revocationVerifier());
    RevocationCatchUp catchUp =
        new RevocationCatchUp(
            environment.scheduler(), revocations, this::isMajority, this::isWholeNetwork);
    credentialGate =
        new CredentialGate(environment, clock, this::hasTimeAgreement, revocations, catchUp);
    addresses = new AddressBook(credentialGate, settings.self());
    Environment forwarding =
        new Environment(
            environment.scheduler(),
            new OutcomeOriginNetwork(
                new FingerprintFilter(addresses, settings.idScope()), this::getReplicas),
            environment.random(),
            environment.idRandom(),
            environment.counters(),
            environment.load());
    Requester requester = new Requester(forwarding, settings.self());
    store = new NodeStore(storage, environment::getMonotonicMillis);
    store.setSyncDurations(environment.counters().getHistogram("sync"));
    StoreDamage damage = StoreDamage.takeReports(store);
    StartLineage lineage =
        new StartLineage(
            store, environment.createId(), !damage.hasLostVotes() && settings.storeAuthentic());
    routes = new RouteCache(KeyLayout.fromGenesis(settings.genesis()));
    dht =
        new Dht(
            environment,
            requester,
            storage,
            settings.self(),
            lineage.getIncarnation(),
            settings.genesis(),
            settings.bootstrapPeers(),
            routes,
            clock,
            this::ownsPosition);
    dht.setMachineId(settings.machineId());
    Principal principal = credentialGate.getLocalPrincipal();
    zone = principal.zone().isEmpty() ? settings.zone() : principal.zone();
    dht.setPlacement(Zones.createPlacement(zone, principal.isVolunteer()));
    PeerContext peer = new PeerContext(forwarding, requester, routes, dht, clock);
    replicas = new ReplicaTable(peer, store, lineage, settings.self(), settings.idScope());
    replicas.recordLostRegions(damage.lostRegions());
    rows = new RowStore(environment, store, routes.getLayout());
    ReadMarks readMarks = new ReadMarks(store);
    TimestampFilter timestamps =
        new TimestampFilter(
            peer,
            store,
            () ->
                Longs.max(
                    readMarks.getBoundAtStart(),
                    readMarks.getHighestMark(),
                    rows.getPinnedRows().getHighestRecordTimestamp()),
            dht::refreshHorizon);
    Availability availability = new Availability(store, environment.scheduler());
    dht.setAddressListener(
        (self, hasLapsed) -> {
          addresses.setSelf(self);
          replicas.setSelf(self);
          availability.setUnreachable(hasLapsed);
        });
    BackgroundBudget budget = new BackgroundBudget(environment.scheduler(), environment.load());
    shards =
        new ShardManager(
            new ShardContext(
                peer,
                store,
                rows,
                readMarks,
                replicas,
                lineage,
                dht,
                settings.genesis(),
                availability,
                addresses,
                budget),
            settings.archive());
    if (damage.hasLostVotes()) {
      shards.markOrphanedRows();
    }
    RequestGate gate = new RequestGate(peer, replicas, this);
    OwnerContext ownerContext = new OwnerContext(peer, store, rows, readMarks, replicas, gate);
    OwnerContext delegateContext =
        new OwnerContext(
            new PeerContext(forwarding, requester, routes, dht::resolveDelegatedRoute, clock),
            store,
            rows,
            readMarks,
            replicas,
            gate);
    owner = new RecordOwner(ownerContext, budget);
    access =
        new AccessPolicy(peer, rows, settings.idScope(), settings.genesis().getRetentionMillis());
    dispatcher = new MessageDispatcher(timestamps, shedder, requester);
    dispatcher.addHandlers(new AdmissionService(peer, replicas, shedder).getHandlers());
    dispatcher.addHandlers(owner.getHandlers());
    dispatcher.addHandlers(
        ImmutableMap.of(
            Message.BodyCase.DELEGATION_REQUEST,
            new DelegationService(
                    delegateContext,
                    settings.idScope(),
                    settings.procedureLoader(),
                    dht::recordDelegation,
                    owner::reportDelegatedId)
                ::handleRequest,
            Message.BodyCase.IMPORT_REQUEST,
            new ImportService(ownerContext, settings.idScope())::handleRequest));
    dispatcher.addHandlers(shards.getHandlers());
    dispatcher.addHandlers(dht.getHandlers());
    revocationGossip =
        new RevocationGossip(
            peer,
            Machines.getMachineId(dht.getSelf()),
            revocations,
            catchUp,
            credentialGate::getNewestSecretNumber,
            dht::listPeersByDistance);
    dht.exchangeRevocationDigests(
        revocations::getDigest, catchUp::isComplete, revocationGossip::observeDigest);
    dispatcher.addHandlers(revocationGossip.getHandlers());
  }

  /** Writes a new network's first configuration, with {@code self} as its owner. Does not sync. */
  public static void createNetwork(Storage storage, Peer self, Genesis genesis, Random random) {
    createFirstReplica(
        storage,
        self,
        genesis,
        random,
        /* awaitsImport= */ false,
        /* versionFloor= */ 0,
        /* revivalMillis= */ 0);
  }

  /** Like {@link #createNetwork}, for a network that is closed until an import has finished. */
  static void restoreNetwork(
      Storage storage,
      Peer self,
      Genesis genesis,
      Random random,
      long versionFloor,
      long exportMillis,
      Set<Revocation> authenticRevocations) {
    createFirstReplica(
        storage, self, genesis, random, /* awaitsImport= */ true, versionFloor, exportMillis + 1);
    RevocationTable.storeRevocations(storage, authenticRevocations);
  }

  private static void createFirstReplica(
      Storage storage,
      Peer self,
      Genesis genesis,
      Random random,
      boolean awaitsImport,
      long versionFloor,
      long revivalMillis) {
    NodeStore store = new NodeStore(storage, () -> 0);
    StartLineage lineage = new StartLineage(store, random.nextLong() | 1, /* isAuthentic= */ true);
    ReplicaTable.createFirstReplica(
        store, self, lineage.getIncarnation(), genesis, awaitsImport, versionFloor, revivalMillis);
  }

  /** Lets a moved or restored store resume its replicas, on an operator's word. Does not sync. */
  public static void adoptStore(Storage storage) {
    NodeStore store = new NodeStore(storage, () -> 0);
    StartLineage.adoptStarts(store);
    AdoptedRows.markAllRows(store);
    ReplicaTable.acceptLostRegions(store);
  }

  /** Starts the node. It sends and answers nothing until the start itself is durable (R7). */
  public void start() {
    store.sync(
        () -> {
          isStarted = true;
          dht.start();
          owner.start();
          shards.start();
          revocationGossip.start();
        });
  }

  /** Hands off every shard, and then runs {@code onDrained}. */
  public void drain(DrainMode mode, Runnable onDrained) {
    store.sync(() -> shards.drain(mode, onDrained));
  }

  /** Returns what decides whether this incarnation may found a new network. */
  public FoundingGate getFoundingGate() {
    return shards.getFoundingGate();
  }

  /** See {@link Dht#setAddressPolicy}. */
  public void setAddressPolicy(AddressPolicy policy) {
    dht.setAddressPolicy(policy);
  }

  /** Returns this node's key and the address that it advertises now. */
  public Peer getSelf() {
    return replicas.getSelf();
  }

  /** Returns this node's view of itself. */
  public StatusReply getStatus() {
    StatusReply.Builder status =
        StatusReply.newBuilder()
            .setRelease(Release.VERSION)
            .setWireVersion(Release.WIRE_VERSION)
            .setNode(dht.getSelf())
            .setSubject(credentialGate.getLocalPrincipal().subject())
            .setZone(zone)
            .setSecretNumber(credentialGate.getLocalPrincipal().secretNumber())
            .setLatestRevocationMillis(revocations.getLatestCutoffMillis())
            .setRoutingEntryCount(dht.countRoutingEntries())
            .setCachedRouteCount(routes.countRoutes())
            .setLockCount(owner.countLocks())
            .setActivity(owner.getActivity())
            .setUptimeMillis(environment.getMonotonicMillis() - startMillis)
            .putAllCounters(environment.counters().getCounts())
            .putAllDurations(environment.counters().encodeHistograms())
            .addAllWarnings(dht.getWarnings())
            .addAllWarnings(credentialGate.getWarnings());
    dht.describeNodes(status);
    shards.describeReplicas(status);
    return status.build();
  }

  /**
   * Handles one message.
   *
   * @throws IllegalArgumentException if it is malformed and has changed no row or replica; the
   *     caller counts and drops it
   */
  @Override
  public void handleMessage(Peer sender, Message message) {
    long changeCount = store.getChangeCount();
    try {
      routeMessage(sender, message);
    } catch (IllegalArgumentException exception) {
      if (store.getChangeCount() == changeCount) {
        throw exception;
      }
      // Only a restart from the store discards the writes of this task.
      throw new IllegalStateException(
          "a " + message.getBodyCase() + " message from " + sender + " failed after a write",
          exception);
    }
  }

  private ReplicaTable getReplicas() {
    return replicas;
  }

  /** An owner that ignores an outcome in error asks for it once the lock is overdue. */
  private boolean isOutcomeOfFork(Message message) {
    return message.hasOutcomeOrigin()
        && Iterables.any(
            replicas.getReplicas(),
            replica -> isOnOtherBranch(replica, message.getOutcomeOrigin()));
  }

  private boolean isOnOtherBranch(Replica replica, QuorumOrigin origin) {
    Route route = replica.getRoute().wire();
    if (replica.isActing() && !replica.getStored().hasSuccessors()) {
      return QuorumOrigins.lacksState(route, origin);
    }
    // This replica may be behind its chain, but a resumption or a handoff passes its rows on.
    return !replica.getStored().getRetired()
        && replica == replicas.findWritableReplica(Shards.getStart(replica.getShard()))
        && QuorumOrigins.contradictsOrigin(route, origin)
        && Iterables.all(
            replica.getStored().getSuccessors().getConfigurationsList(),
            successor ->
                !Shards.overlaps(successor.getRoute().getShard(), origin.getShard())
                    || QuorumOrigins.contradictsOrigin(successor.getRoute(), origin));
  }

  private void routeMessage(Peer sender, Message message) {
    if (!admitCredential(sender, message)
        || !access.admitMessage(sender, message)
        || isOutcomeOfFork(message)) {
      return;
    }
    addresses.confirmAddress(sender);
    if (message.hasHeartbeat()) {
      dht.observeCoOwner(sender);
    }
    if (message.hasStatusRequest()) {
      List<RoleId> known = message.getStatusRequest().getKnownRolesList();
      StatusReply status =
          known.isEmpty()
              ? getStatus()
              : StatusReply.newBuilder().addAllLaterRoutes(routes.listLaterRoutes(known)).build();
      environment
          .network()
          .send(
              sender,
              Message.newBuilder()
                  .setRequestId(message.getRequestId())
                  .setStatusReply(status)
                  .build());
    } else if (isStarted) {
      dispatcher.handleMessage(sender, message);
    }
  }

  /**
   * Returns whether the credential of {@code sender} is valid now, and otherwise tells it why not.
   */
  public boolean admitCredential(Peer sender, Message message) {
    boolean isAdmitted = credentialGate.admitMessage(sender, message);
    if (!isAdmitted && sender.principal().isMember() && !credentialGate.canServeMembers()) {
      dht.seekMajority();
    }
    return isAdmitted;
  }

  /** See {@link CredentialGate#getOwnRejection}. */
  public CredentialRejection.@Nullable Cause getOwnRejection() {
    return credentialGate.getOwnRejection();
  }

  /**
   * Returns whether other owners have replaced what this node lost: it is an active owner, waits
   * for no replica of an earlier start, and has every replica that a known route gives it. A
   * revived shard, or one with a single owner, proves nothing. No route may be left of a shard
   * whose owners are all damaged, so every shard must have shown an active owner.
   */
  public boolean isRepaired() {
    return !replicas.getReplicas().isEmpty()
        && replicas.getReplicas().stream()
            .allMatch(replica -> replica.holdsState() && replica.getOwners().size() > 1)
        && routes.getRoutes().stream()
            .allMatch(route -> Epochs.getGeneration(route.getEpoch()) == 0)
        && dht.pollAllOwners()
        && !checkLostReplicas();
  }

  /**
   * Returns whether this node lacks a replica, and looks up each such route, which may be stale.
   */
  private boolean checkLostReplicas() {
    List<ShardRoute> lostRoutes = routes.getRoutes();
    lostRoutes.removeIf(route -> !lacksReplica(route));
    for (ShardRoute route : lostRoutes) {
      long start = Shards.getStart(route.getShard());
      long position =
          route.equals(routes.findRoute(start)) ? start : Shards.getEnd(route.getShard()) - 1;
      dht.resolveRoute(position, route.getEpoch(), () -> {});
    }
    return !lostRoutes.isEmpty();
  }

  /**
   * Returns whether {@code route} is the latest of some position, and this node has lost its
   * replica.
   */
  private boolean lacksReplica(ShardRoute route) {
    return Configurations.findOwnerIndex(route.owners(), getSelf()) >= 0
        && replicas.findReplica(Branches.getRoleId(route.wire())) == null
        && (route.equals(routes.findRoute(Shards.getStart(route.getShard())))
            || route.equals(routes.findRoute(Shards.getEnd(route.getShard()) - 1)));
  }

  /** Takes account of rows that were loaded straight into the storage, as by a benchmark. */
  public void reloadDigests() {
    rows.getTable().loadDigests();
  }

  /** Returns the recent round trip to other nodes; 0 if none has answered yet. */
  public long getRoundTripMillis() {
    return dht.getRecentRoundTripMillis();
  }

  /** See {@link Dht#sampleRoundTrip}. */
  public void sampleRoundTrip() {
    dht.sampleRoundTrip();
  }

  private boolean hasTimeAgreement() {
    return dht.hasTimeAgreement();
  }

  private boolean isMajority(int machineCount) {
    return dht.isMajority(machineCount);
  }

  private boolean isWholeNetwork(int machineCount) {
    return dht.isWholeNetwork(machineCount);
  }

  private boolean ownsPosition(long position) {
    return replicas.findActiveReplica(position) != null;
  }
}
