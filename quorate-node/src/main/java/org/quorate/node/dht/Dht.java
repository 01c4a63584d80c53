package org.quorate.node.dht;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.quorate.node.dht.PeerQueries.Response;
import org.quorate.node.dht.RoutingTable.Entry;
import org.quorate.protocol.Machines;
import org.quorate.protocol.NetworkClock;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.RouteCache;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.rpc.Requester;
import org.quorate.protocol.runtime.BootstrapPeers;
import org.quorate.protocol.runtime.CoalescedTask;
import org.quorate.protocol.runtime.Environment;
import org.quorate.protocol.runtime.MessageHandler;
import org.quorate.protocol.runtime.Storage;
import org.quorate.protocol.wire.FindPeersReply;
import org.quorate.protocol.wire.FindPeersRequest;
import org.quorate.protocol.wire.Genesis;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.NodeState;
import org.quorate.protocol.wire.PeerInfo;
import org.quorate.protocol.wire.Placement;
import org.quorate.protocol.wire.StatusReply;

/**
 * A node's part in the Kademlia overlay: it finds peers and routes, decides whether this node is
 * eligible, and feeds the network clock. A deterministic state machine on one event loop.
 */
public final class Dht implements PeerDirectory {
  private static final int CLOCK_PEER_COUNT = 5;
  private static final int PEER_SEARCH_SIZE = 8;
  private static final long TICK_MILLIS = 1_000;
  private static final long ANNOUNCEMENT_DELAY_MILLIS = 2_000;
  private static final long REMOTE_ROUTE_TIMEOUT_MILLIS = 1_000;
  private static final long HORIZON_REFRESH_DELAY_MILLIS = 2_000;

  /**
   * Successive exchanges may all go to siblings, or to a dead peer that an overloaded node keeps.
   * The digest listener takes that for an outage.
   */
  private static final long MAX_DIGEST_AGE_MILLIS = 16_000;

  /** Receives the digest of the revocations in each reply from another machine. */
  public interface DigestListener {
    void observeDigest(long machineId, Peer peer, long digest, boolean hasCaughtUp);
  }

  private final Environment environment;
  private final Contact self;
  private final Genesis genesis;
  private final NetworkClock clock;
  private final RoutingTable table;
  private final ProbeService probes;
  private final Reachability reachability;
  private final Eligibility eligibility;
  private final PeerQueries queries;
  private final ClockSampler clockSampler;
  private final RememberedPeers rememberedPeers;
  private final TableMaintenance maintenance;
  private final Bootstrap bootstrap;
  private final RouteMap routes;
  private final SharedRouteLookups routeLookups;
  private final RemoteRouteMaps remoteMaps;
  private final RouteWarmer routeWarmer;
  private final RouteService routeService;
  private final OwnerSweep ownerSweep;
  private final Uptime uptime;
  private final ProcessorSpeed speed;
  private final NetworkSizeEstimator sizeEstimator;
  private final CoalescedTask capacityAnnouncement;
  private final CoalescedTask horizonRefresh;
  private final CoalescedTask routeRefresh;
  private Load load = new Load(/* ownedFraction= */ 0, /* spareFraction= */ 0, /* isBusy= */ false);
  private long machineId;
  private BiConsumer<Peer, Boolean> addressListener = (peer, hasLapsed) -> {};
  private LongSupplier revocationDigest = () -> 0;
  private BooleanSupplier hasCaughtUp = () -> true;
  private DigestListener digestListener = (peerMachineId, peer, digest, hasPeerCaughtUp) -> {};
  private long digestMillis;
  private long recentRoundTripMillis;

  /**
   * Creates the state machine, which sends nothing before {@link #start}.
   *
   * @param storage holds the remembered peers, under keys that start with {@code d}
   * @param self this node's key and advertised address
   * @param bootstrapPeers addresses of members, which may include this node's own
   * @param ownsPosition whether this node is an active owner of a position, in which case {@code
   *     routeCache} has the position's current route
   */
  public Dht(
      Environment environment,
      Requester requester,
      Storage storage,
      Peer self,
      long incarnation,
      Genesis genesis,
      BootstrapPeers bootstrapPeers,
      RouteCache routeCache,
      NetworkClock clock,
      LongPredicate ownsPosition) {
    this.environment = environment;
    this.self = Contact.fromPeer(self);
    this.genesis = genesis;
    this.clock = clock;
    table = new RoutingTable(environment, this.self.position());
    uptime = new Uptime(environment.scheduler(), genesis.getEligibilityMillis());
    speed = new ProcessorSpeed(environment.scheduler());
    queries = new PeerQueries(environment, table, this::getState, this::observeResponse);
    sizeEstimator = new NetworkSizeEstimator(environment, table, queries, this::isSelfEligible);
    probes = new ProbeService(environment, table);
    reachability =
        new Reachability(environment, self, table, probes, queries, this::handleReachabilityChange);
    eligibility = new Eligibility(reachability, incarnation, this::announceState);
    clockSampler = new ClockSampler(environment.scheduler(), self, clock, routeCache, table);
    rememberedPeers = new RememberedPeers(storage, environment.random());
    maintenance =
        new TableMaintenance(environment, table, queries, this::createLookup, this::runChecks);
    capacityAnnouncement =
        new CoalescedTask(
            environment.scheduler(), ANNOUNCEMENT_DELAY_MILLIS, maintenance::announceState);
    horizonRefresh =
        new CoalescedTask(
            environment.scheduler(), HORIZON_REFRESH_DELAY_MILLIS, maintenance::announceState);
    bootstrap =
        new Bootstrap(
            environment,
            self,
            bootstrapPeers,
            table,
            queries,
            rememberedPeers,
            maintenance::joinThrough,
            this::markAlone);
    routes = new RouteMap(environment, routeCache, ownsPosition);
    routeLookups =
        new SharedRouteLookups(
            environment, table, queries, this::createLookup, routes, bootstrap::mergeIfDue);
    ownerSweep = new OwnerSweep(routes, routeLookups);
    routeRefresh =
        new CoalescedTask(
            environment.scheduler(),
            HORIZON_REFRESH_DELAY_MILLIS,
            () -> routeLookups.lookUpRoute(this.self.position(), /* knownEpoch= */ 0, () -> {}));
    remoteMaps = new RemoteRouteMaps(environment, requester, routeCache, bootstrapPeers);
    routeWarmer =
        new RouteWarmer(environment, table, routes, routeLookups, sizeEstimator, remoteMaps);
    routeService =
        new RouteService(
            environment,
            clock,
            clockSampler::hasAgreement,
            table,
            routes,
            routeLookups,
            routeWarmer);
  }

  /** Joins the network and starts the periodic upkeep. Call it once. */
  public void start() {
    rememberedPeers.loadPeers();
    handleTick();

    maintenance.start();
    bootstrap.restart();
  }

  /** Returns the handler of each kind of message for the DHT. */
  public Map<Message.BodyCase, MessageHandler> getHandlers() {
    return ImmutableMap.<Message.BodyCase, MessageHandler>builder()
        .put(
            Message.BodyCase.FIND_PEERS_REQUEST,
            (sender, message) ->
                answerQuery(sender, message.getRequestId(), message.getFindPeersRequest()))
        .put(
            Message.BodyCase.FIND_PEERS_REPLY,
            (sender, message) -> {
              FindPeersReply reply = message.getFindPeersReply();
              queries.handleReply(
                  recordSender(sender, reply.getSender()), message.getRequestId(), reply);
            })
        .put(
            Message.BodyCase.REACHABILITY_REQUEST,
            (sender, message) ->
                probes.handleRequest(
                    reachability.getSelf(), sender, message.getReachabilityRequest()))
        .put(
            Message.BodyCase.REACHABILITY_PROBE,
            (sender, message) -> reachability.handleProbe(message.getReachabilityProbe()))
        .put(
            Message.BodyCase.OBSERVED_PEER,
            (sender, message) ->
                reachability.recordObservation(Peer.decode(message.getObservedPeer()).address()))
        .put(
            Message.BodyCase.ROUTE_REQUEST,
            (sender, message) -> {
              // Each reply carries the network time. The client retransmits until this node has
              // one.
              if (clock.isSynchronized()) {
                // The neighbors' replies carry their clocks too.
                horizonRefresh.scheduleIf(!clockSampler.hasAgreement());
                routeService.handleRequest(
                    sender, message.getRequestId(), message.getRouteRequest());
              } else {
                sampleClock();
              }
            })
        .buildOrThrow();
  }

  /** Returns the conditions that an operator should know about, each a full sentence. */
  public List<String> getWarnings() {
    return Stream.of(bootstrap.getWarning(), reachability.getWarning(), speed.getWarning())
        .filter(Objects::nonNull)
        .collect(ImmutableList.toImmutableList());
  }

  /** Replaces what the host knows about this node's address. At first the address is fixed. */
  public void setAddressPolicy(AddressPolicy policy) {
    reachability.setPolicy(policy);
  }

  /** Sets who learns this node's address, and whether peers have repeatedly failed to reach it. */
  public void setAddressListener(BiConsumer<Peer, Boolean> listener) {
    addressListener = listener;
  }

  /** Schedules a ping of the neighbors, whose replies carry their horizons. Calls coalesce. */
  public void refreshHorizon() {
    horizonRefresh.scheduleIf(true);
  }

  /** Returns whether a majority of the machines supports this node's network time. */
  public boolean hasTimeAgreement() {
    return clockSampler.hasAgreement();
  }

  /** Returns whether {@code machineCount} machines, this node's among them, are a majority. */
  public boolean isMajority(int machineCount) {
    return clockSampler.hasMajority(total -> machineCount >= Shards.getQuorumSize(total));
  }

  /** Returns whether the network may have only {@code machineCount} machines, with this node's. */
  public boolean isWholeNetwork(int machineCount) {
    return clockSampler.isWholeNetwork(machineCount);
  }

  /** Makes replies carry the two local values, and passes those of peers to {@code listener}. */
  public void exchangeRevocationDigests(
      LongSupplier localDigest, BooleanSupplier isLocalComplete, DigestListener listener) {
    hasCaughtUp = isLocalComplete;
    revocationDigest = localDigest;
    digestListener = listener;
  }

  /**
   * Schedules a route lookup and a ping of the neighbors. The replies carry clocks and digests of
   * revocations, and in a small network only a route shows how many of them are a majority. Calls
   * coalesce.
   */
  public void seekMajority() {
    routeRefresh.scheduleIf(true);
    horizonRefresh.scheduleIf(true);
  }

  /** Tells a co-owner if the source address of its datagrams has changed. */
  public void observeCoOwner(Peer sender) {
    probes.observeSource(sender);
  }

  /** Returns the peers of the routing table, the closest to this node first. */
  public List<Peer> listPeersByDistance() {
    return Lists.transform(
        table.findClosest(self.position(), countRoutingEntries(), entry -> true),
        entry -> entry.contact().peer());
  }

  /** Adds the rest of the eligibility delay, and the neighbors that may own no shard. */
  public void describeNodes(StatusReply.Builder status) {
    status
        .setEligibilityWaitMillis(getSelf().getEligible() ? 0 : uptime.getRemainingDelayMillis())
        .setIneligibleForSpeed(eligibility.isIneligibleForSpeed())
        .addAllUnreachableNodes(listUnreachableNodes());
    long position = reachability.getSelf().computePosition();
    for (Entry entry : table.findClosest(position, LOOKUP_SIZE, other -> !other.isEligible())) {
      status.addIneligibleNeighbors(entry.contact().peer().encode());
    }
  }

  /** Returns the neighbors that have recently reported that peers cannot reach them. */
  List<StatusReply.UnreachableNode> listUnreachableNodes() {
    return probes.listUnreachableNodes();
  }

  /** Returns the number of peers in the routing table. */
  @Override
  public int countRoutingEntries() {
    return table.getEntries().size();
  }

  @Override
  public PeerInfo getSelf() {
    return eligibility.getState().getInfo().toBuilder()
        .setUptimeSeconds((int) (uptime.getMillis() / 1_000))
        .setOwnedFraction(load.ownedFraction())
        .setSpareFraction(load.spareFraction())
        .setBusy(load.isBusy())
        .setReferenceTaskNanos(speed.getTaskNanos())
        .setMachineId(machineId)
        .build();
  }

  /** Sets {@link PeerInfo#getMachineId} of this node. Called before {@link #start}. */
  public void setMachineId(long firstNodePosition) {
    machineId = firstNodePosition;
    table.setOwnMachineId(Machines.getMachineId(getSelf()));
  }

  /** Sets {@link PeerInfo#getPlacement} of this node. Called before {@link #start}. */
  public void setPlacement(Placement placement) {
    eligibility.setPlacement(placement);
  }

  @Override
  public int countOtherMachines() {
    return table.countOtherMachines();
  }

  @Override
  public void setLoad(Load value) {
    capacityAnnouncement.scheduleIf(value.spareFraction() != load.spareFraction());
    load = value;
  }

  @Override
  public boolean isSelfSlow() {
    return speed.isSlow();
  }

  @Override
  public void reportLostContact() {
    uptime.recordLostContact();
  }

  @Override
  public int getNodeCount() {
    return sizeEstimator.getNodeCount();
  }

  @Override
  public long getOfferChangeCount() {
    return table.getOfferChangeCount();
  }

  @Override
  public List<PeerInfo> getClosestEligiblePeers(long position, int maxCount) {
    Map<Long, PeerInfo> peersByDistance = new TreeMap<>();
    for (Entry entry : table.findClosest(position, maxCount, Entry::isEligible)) {
      peersByDistance.put(
          entry.contact().getDistance(position), entry.getInfoAt(environment.getMonotonicMillis()));
    }
    return mergeSelf(position, peersByDistance, maxCount);
  }

  @Override
  public List<PeerInfo> getCandidates(long position, int closestCount) {
    List<PeerInfo> candidates = new ArrayList<>(getClosestEligiblePeers(position, closestCount));
    for (Entry entry : DistantCandidates.findEntries(table, position, closestCount)) {
      candidates.add(entry.getInfoAt(environment.getMonotonicMillis()));
    }
    return candidates;
  }

  @Override
  public void findClosestEligiblePeers(
      long position, List<Peer> extraPeers, Consumer<List<PeerInfo>> callback) {
    Lookup lookup = createLookup(position, LOOKUP_SIZE);
    List<Contact> required = new ArrayList<>(Lists.transform(extraPeers, Contact::fromPeer));
    DistantCandidates.findEntries(table, position, LOOKUP_SIZE)
        .forEach(entry -> required.add(entry.contact()));
    required.forEach(lookup::addRequiredSeed);
    lookup.requireEligibility();
    lookup.addTableSeeds();
    lookup.setRouteTarget(routes.createTarget(position));
    lookup.start(
        results -> {
          Map<Long, PeerInfo> peersByDistance = new TreeMap<>();
          for (Response result : results) {
            peersByDistance.put(
                result.contact().getDistance(position), result.reply().getSender().getInfo());
          }
          callback.accept(
              mergeSelf(
                  position, peersByDistance, required.isEmpty() ? LOOKUP_SIZE : CANDIDATE_COUNT));
        });
  }

  @Override
  public void findPeer(Peer peer, Consumer<Peer> callback) {
    Contact contact = Contact.fromPeer(peer);
    if (contact.position() == self.position()) {
      environment.scheduler().schedule(0, () -> callback.accept(reachability.getSelf()));
      return;
    }
    Lookup lookup = createLookup(contact.position(), PEER_SEARCH_SIZE);
    lookup.addSeed(contact);
    lookup.addTableSeeds();
    lookup.setResponseListener(
        response -> {
          if (response.contact().position() == contact.position()) {
            lookup.cancel();
            callback.accept(response.contact().peer());
          }
        });
    lookup.start(results -> bootstrap.mergeIfDue());
  }

  @Override
  public void reportFailure(Peer peer) {
    table.recordFailure(peer, environment.getMonotonicMillis());
  }

  @Override
  public void setDraining(boolean draining) {
    eligibility.setDraining(draining);
  }

  /** Notes that this node is a member's delegate, and so may need the route of any key. */
  public void recordDelegation() {
    routeWarmer.recordDemand();
  }

  /** Like {@link #resolveRoute}, for a member that waits. The lookup starts without a delay. */
  public void resolveDelegatedRoute(long position, long knownEpoch, Runnable callback) {
    resolveRoute(position, knownEpoch, /* lookupDelayMillis= */ 0, callback);
  }

  @Override
  public void resolveRoute(long position, long knownEpoch, Runnable callback) {
    resolveRoute(position, knownEpoch, REMOTE_ROUTE_TIMEOUT_MILLIS, callback);
  }

  /**
   * In a large network a lookup takes many queries and several round trips, so a missing route is
   * first requested from the nodes that hold the map for clients.
   */
  private void resolveRoute(
      long position, long knownEpoch, long lookupDelayMillis, Runnable callback) {
    if (routes.hasNewerRoute(position, knownEpoch)
        && routes.getAgeMillis(position) <= SharedRouteLookups.REFRESH_AGE_MILLIS) {
      environment.scheduler().schedule(0, callback);
    } else if (routes.hasNewerRoute(position, 0) || routeWarmer.isNetworkSmall()) {
      routeLookups.lookUpRoute(position, knownEpoch, callback);
    } else {
      routeWarmer.recordMiss();
      remoteMaps.requestRoute(
          position,
          lookupDelayMillis,
          onResult -> routeLookups.lookUpRoute(position, knownEpoch, onResult),
          callback);
    }
  }

  /**
   * Returns whether an active owner of every shard has confirmed its route since this node started,
   * and otherwise looks up the next ones.
   */
  public boolean pollAllOwners() {
    return ownerSweep.pollCompletion();
  }

  private boolean isSelfEligible() {
    return eligibility.getState().getInfo().getEligible();
  }

  private NodeState getState() {
    return eligibility.getState().toBuilder().setInfo(getSelf()).build();
  }

  private List<PeerInfo> mergeSelf(
      long position, Map<Long, PeerInfo> peersByDistance, int maxCount) {
    if (getSelf().getEligible()) {
      peersByDistance.put(self.getDistance(position), getSelf());
    }
    return ImmutableList.copyOf(Iterables.limit(peersByDistance.values(), maxCount));
  }

  private Lookup createLookup(long position, int resultCount) {
    return new Lookup(environment, table, queries, position, resultCount);
  }

  /** Updates the table with a node's own statement, and returns its advertised contact. */
  private Contact recordSender(Peer sender, NodeState state) {
    Contact contact = Contact.decode(state.getInfo().getPeer());
    checkArgument(
        contact.peer().publicKey().equals(sender.publicKey()),
        "node state of %s was sent by %s",
        contact.peer(),
        sender);
    if (contact.position() != self.position()) {
      if (Machines.getMachineId(state.getInfo(), contact.position()) != table.getOwnMachineId()) {
        uptime.recordMessage();
      }
      table.recordMessage(contact, state);
      probes.recordProblem(sender, state.getProblem());
      maintenance.checkNeighborChanges();
    }
    return contact;
  }

  private void answerQuery(Peer sender, long requestId, FindPeersRequest request) {
    long position = request.getPosition();
    RouteService.checkPosition(position);
    RouteService.checkPosition(request.getRouteTarget().getPosition());
    Contact requester = recordSender(sender, request.getSender());
    if (!request.getIntroducedPeer().isEmpty() && !reachability.hasOtherMachineAnswered()) {
      queries.sendPing(Peer.decode(request.getIntroducedPeer()));
    } else if (reachability.isReachedProvisionally()
        && Machines.getMachineId(request.getSender().getInfo(), requester.position())
            != table.getOwnMachineId()) {
      queries.sendPing(sender);
    }
    FindPeersReply.Builder reply =
        FindPeersReply.newBuilder()
            .setSender(getState())
            .setSubtreeNodeCount(sizeEstimator.countSubtree(requester))
            .setWallClockMillis(environment.scheduler().getWallClockMillis())
            .setRevocationDigest(revocationDigest.getAsLong())
            .setIsCatchingUp(!hasCaughtUp.getAsBoolean())
            .setIdFloorMillis(clock.getIdFloorMillis())
            .setTimestampBoundMillis(clock.getTimestampBoundMillis())
            .setHorizonMillis(clock.getHorizonMillis());
    if (!sender.equals(requester.peer())) {
      reply.setObservedPeer(sender.encode());
    }
    if (request.hasRouteTarget()) {
      routes.attachRoute(request.getRouteTarget(), reply);
    }
    int[] knownFingerprints = new int[request.getKnownFingerprintsCount()];
    Arrays.setAll(knownFingerprints, request::getKnownFingerprints);
    Arrays.sort(knownFingerprints);
    List<Entry> closest =
        table.findClosest(
            position,
            Ints.constrainToRange(request.getMaxPeerCount(), 0, RoutingTable.NEIGHBOR_COUNT),
            request.getMaxDistance(),
            entry ->
                entry.contact().position() != requester.position()
                    && Arrays.binarySearch(knownFingerprints, entry.contact().fingerprint()) < 0);
    Message.Builder message = Message.newBuilder().setRequestId(requestId);
    // One byte is reserved for the growth of the reply's length prefix.
    int messageBytes = message.setFindPeersReply(reply).build().getSerializedSize() + 1;
    for (Entry entry : closest) {
      ByteString encoded = entry.contact().encoded();
      messageBytes +=
          CodedOutputStream.computeBytesSize(FindPeersReply.PEERS_FIELD_NUMBER, encoded);
      if (messageBytes > PeerQueries.MAX_REPLY_BYTES) {
        break;
      }
      reply.addPeers(encoded);
    }
    environment.network().send(sender, message.setFindPeersReply(reply).build());
  }

  /** Returns the round trip of the last few queries to other nodes; 0 before the first. */
  public long getRecentRoundTripMillis() {
    return recentRoundTripMillis;
  }

  /** Pings a random peer, whose answer updates {@link #getRecentRoundTripMillis}. */
  public void sampleRoundTrip() {
    long position = environment.random().nextLong() & (Shards.POSITION_LIMIT - 1);
    for (Entry entry : table.findClosest(position, 1, Entry::isEligible)) {
      queries.sendPing(entry.contact().peer());
    }
  }

  private void observeResponse(FindPeersRequest request, Response response, long roundTripMillis) {
    if (response.contact().position() == self.position()) {
      return;
    }
    Peer peer = response.contact().peer();
    FindPeersReply reply = response.reply();
    long peerMachineId =
        Machines.getMachineId(reply.getSender().getInfo(), response.contact().position());
    if (request.hasRouteTarget() && reply.hasRoute()) {
      routes.learnRoute(request.getRouteTarget().getPosition(), reply);
    }
    if (!clock.isSynchronized()) {
      sampleClock();
    }
    recentRoundTripMillis = (recentRoundTripMillis + roundTripMillis) / 2;
    clockSampler.addSample(peerMachineId, peer, reply.getWallClockMillis(), roundTripMillis);
    clockSampler
        .pollDoubtedPeers(peer, reply.getWallClockMillis(), roundTripMillis)
        .forEach(this::resampleClock);
    if (peerMachineId != table.getOwnMachineId()) {
      // A restart contacts all neighbors anyway. After an outage, one of them may have caught up.
      horizonRefresh.scheduleIf(reply.getIsCatchingUp() && digestMillis != 0 && hasOldDigest());
      digestMillis = environment.getMonotonicMillis();
      digestListener.observeDigest(
          peerMachineId, peer, reply.getRevocationDigest(), !reply.getIsCatchingUp());
    }
    clock.raiseIdFloor(reply.getIdFloorMillis());
    clock.raiseHorizon(reply.getHorizonMillis());
    clock.raiseTimestampBound(reply.getTimestampBoundMillis());
    if (reply.getSubtreeNodeCount() > 0 && reply.getSender().getInfo().getEligible()) {
      sizeEstimator.recordReport(response.contact(), reply.getSubtreeNodeCount());
    }
    if (peerMachineId != table.getOwnMachineId() && !reachability.hasOtherMachineAnswered()) {
      introduceToSiblings(peer);
    }
    reachability.recordResponder(peerMachineId, peer, reply.getObservedPeer());
    if (request.getSender().getVersion() != eligibility.getState().getVersion()) {
      // The state changed while the request was in flight, so the announcement may have missed it.
      queries.sendPing(peer);
    }
  }

  /** Behind a firewall, they would trust each other's probes until an exchange names the peer. */
  private void introduceToSiblings(Peer peer) {
    for (Entry entry : table.getEntries()) {
      if (entry.getMachineId() == table.getOwnMachineId()) {
        queries.sendQuery(
            entry.contact().peer(),
            FindPeersRequest.newBuilder().setIntroducedPeer(peer.encode()),
            response -> {});
      }
    }
  }

  private void handleReachabilityChange() {
    eligibility.updateState();
    addressListener.accept(reachability.getSelf(), reachability.hasLapsed());
  }

  private void announceState() {
    maintenance.announceState();
    if (!table.hasOtherMachine()) {
      // Nodes that start together are all unreachable at first, so none has entered a table yet.
      bootstrap.restart();
    }
  }

  private void markAlone() {
    eligibility.markAlone();
    clockSampler.releaseSamples();
  }

  private void sampleClock() {
    if (clockSampler.sampleOwnClock()) {
      pingOtherMachines();
    }
  }

  private void pingOtherMachines() {
    for (Entry entry : Iterables.limit(table.listOtherMachines(any -> true), CLOCK_PEER_COUNT)) {
      queries.sendPing(entry.contact().peer());
    }
  }

  private void resampleClock(Peer peer) {
    queries.sendQuery(
        peer,
        FindPeersRequest.newBuilder(),
        response -> {
          if (response == null) {
            clock.removeSample(peer);
          }
        });
  }

  private void handleTick() {
    environment.scheduler().schedule(TICK_MILLIS, this::handleTick);
    uptime.handleTick();
    if (uptime.isInBackoff() && isNeededForGrowth()) {
      uptime.skipBackoff();
    }
    boolean wasMeasured = speed.getTaskNanos() > 0;
    speed.handleTick(this::getSelf, table.getEntries());
    capacityAnnouncement.scheduleIf(!wasMeasured && speed.getTaskNanos() > 0);
    eligibility.setSlow(speed.isSlow());
    eligibility.setUptimeElapsed(uptime.isSufficient());
    sizeEstimator.handleTick();
    if (!clock.isSynchronized()) {
      sampleClock();
    }
  }

  /** Returns whether the shard at this node's position can grow only with ineligible nodes. */
  private boolean isNeededForGrowth() {
    ShardRoute route = routes.findRoute(self.position());
    if (route == null) {
      return false;
    }
    int grownOwnerCount = route.owners().size() + 2;
    return grownOwnerCount <= Math.min(Shards.OWNER_COUNT, countOtherMachines() + 1)
        && table.listOtherMachines(Entry::isEligible).size() < grownOwnerCount;
  }

  private boolean hasOldDigest() {
    return environment.getMonotonicMillis() - digestMillis > MAX_DIGEST_AGE_MILLIS;
  }

  private void runChecks() {
    sampleClock();
    if (hasOldDigest()
        && (environment.load().isOverloaded()
            || Iterables.any(
                table.getEntries(), entry -> entry.getMachineId() == table.getOwnMachineId()))) {
      pingOtherMachines();
    }
    rememberedPeers.updatePeers(table);
    bootstrap.checkConnection();
  }
}
