package org.quorate.testkit.simulation;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Principal;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.node.SiblingSlot;
import org.quorate.protocol.IdScope;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.runtime.Counters;
import org.quorate.testkit.history.HistoryRecorder;
import org.quorate.testkit.history.Operation;
import org.quorate.testkit.history.check.CheckReport;
import org.quorate.testkit.history.check.HistoryChecker;
import org.quorate.testkit.simulation.invariant.BreakInvariant;
import org.quorate.testkit.simulation.invariant.ConfigurationInvariant;
import org.quorate.testkit.simulation.invariant.DecisionInvariant;
import org.quorate.testkit.simulation.invariant.DurabilityInvariant;
import org.quorate.testkit.simulation.invariant.LockInvariant;
import org.quorate.testkit.simulation.invariant.VersionInvariant;
import org.quorate.testkit.simulation.network.DatagramEndpoint;
import org.quorate.testkit.simulation.network.DatagramSettings;
import org.quorate.testkit.simulation.network.DirectEndpoint;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageObserver;
import org.quorate.testkit.simulation.network.MessageRule;
import org.quorate.testkit.simulation.network.MessageTracer;
import org.quorate.testkit.simulation.network.Partition;
import org.quorate.testkit.simulation.network.SimulatedEndpoint;
import org.quorate.testkit.simulation.network.SimulatedHost;
import org.quorate.testkit.simulation.network.SimulatedNetwork;
import org.quorate.testkit.simulation.runtime.EventQueue;
import org.quorate.testkit.simulation.runtime.SimulatedProcess;
import org.quorate.testkit.simulation.runtime.SimulationFailure;
import org.quorate.transport.Identity;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A network of production nodes and clients on simulated time. One seed gives one run.
 *
 * <p>Time passes only inside the methods that wait. A violated invariant, a timeout and an
 * exception of a state machine all propagate from them.
 */
public final class SimulatedCluster {
  private static final Logger LOGGER = LoggerFactory.getLogger(SimulatedCluster.class);
  private static final int BOOTSTRAP_PEER_COUNT = 8;
  private static final Duration SETTLE_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration SETTLE_POLL_INTERVAL = Duration.ofMillis(500);

  private final SimulatedProcedures procedures = new SimulatedProcedures();
  private final ClusterSettings settings;
  private final SplittableRandom seeds;
  private final EventQueue queue = new EventQueue();
  private final SimulatedNetwork network;
  private final List<SimulatedNode> nodes = new ArrayList<>();
  private final List<SimulatedClient> clients = new ArrayList<>();
  private final Set<String> unrecordedKeys = new HashSet<>();
  private final List<Operation> history = new ArrayList<>();
  private final HistoryRecorder recorder = new HistoryRecorder(queue::getMicros, history::add);
  private final DurabilityInvariant durability = new DurabilityInvariant();
  private final List<MessageObserver> agreementInvariants = new ArrayList<>();
  private IdScope idScope = IdScope.WITHOUT_INVITE;
  private boolean permitsStagedCommit = true;
  private List<Double> cpuSlowdowns = List.of(0.0);
  private @Nullable List<SimulatedNode> bootstrapNodes;
  private Consumer<SimulatedNode> nodeSetup = node -> {};
  private @Nullable MessageTracer tracer;
  private Predicate<ByteString> isExempt = key -> false;

  /** Creates a cluster with no nodes. The first node that is added creates the network. */
  public SimulatedCluster(ClusterSettings settings) {
    this.settings = settings;
    seeds = new SplittableRandom(settings.seed());
    network = new SimulatedNetwork(queue, createRandom(), settings.links());
    if (settings.checksInvariants()) {
      startAgreementChecks();
      network.addObserver(durability);
    }
  }

  /** Returns a settled cluster with the default settings. */
  public static SimulatedCluster startNodes(int nodeCount, long seed) {
    return startNodes(nodeCount, ClusterSettings.createDefault(seed));
  }

  /** Returns a settled cluster. */
  public static SimulatedCluster startNodes(int nodeCount, ClusterSettings settings) {
    SimulatedCluster cluster =
        new SimulatedCluster(settings.withGenesis(genesis -> genesis.setSingleNode(nodeCount < 3)));
    cluster.addNodes(nodeCount);
    cluster.waitUntilSettled();
    return cluster;
  }

  /** Starts a node with a new identity. */
  public SimulatedNode addNode() {
    return addNode(nodeSetup);
  }

  /** Starts a node with a new identity, after {@code setup} has configured it. */
  public SimulatedNode addNode(Consumer<SimulatedNode> setup) {
    SimulatedNode node = addStoppedNode(Identity.generate(createRandom()));
    setup.accept(node);
    if (nodes.size() == 1) {
      node.createNetwork();
    }
    node.start();
    return node;
  }

  /** Sets what configures the nodes that {@link #addNode()} starts from now on. */
  public void setNodeSetup(Consumer<SimulatedNode> setup) {
    nodeSetup = setup;
  }

  /** Starts a node and its siblings, {@code nodeCount} in all. */
  public List<SimulatedNode> addMachine(int nodeCount) {
    List<SimulatedNode> machine = new ArrayList<>(List.of(addNode()));
    for (int index = 1; index < nodeCount; index++) {
      machine.add(addSibling(machine.get(0), index));
    }
    return machine;
  }

  /** Starts sibling {@code index} on the machine of {@code firstNode}. */
  public SimulatedNode addSibling(SimulatedNode firstNode, int index) {
    SiblingSlot slot = new SiblingSlot(firstNode.getMachineId(), index);
    SimulatedNode sibling = addStoppedNode(slot.generateIdentity(createRandom()));
    sibling.setMachineId(slot.machineId());
    copyPlacement(firstNode, sibling);
    sibling.start();
    return sibling;
  }

  /** Starts {@code nodeCount} nodes at once. */
  public List<SimulatedNode> addNodes(int nodeCount) {
    return Stream.generate(this::addNode).limit(nodeCount).toList();
  }

  /** Starts a second node on a copy of the directory of {@code original}, at another address. */
  public SimulatedNode cloneNode(SimulatedNode original) {
    SimulatedNode copy = addStoppedNode(original.getHost().getIdentity());
    copy.restoreFiles(original.captureDisk());
    copyPlacement(original, copy);
    copy.start();
    return copy;
  }

  /** Starts a client that knows only the bootstrap addresses. */
  public SimulatedClient addClient() {
    return addClient(Principal.ADMINISTRATOR);
  }

  /** Starts a client that holds the credential of {@code principal}. */
  public SimulatedClient addClient(Principal principal) {
    SimulatedHost host =
        network.addHost("client-" + clients.size(), Identity.generate(createRandom()));
    host.setPrincipal(principal);
    SimulatedClient client = new SimulatedClient(this, host);
    client.setStagedCommitPermitted(permitsStagedCommit);
    clients.add(client);
    return client;
  }

  /** Sets whether the later calls of all present and future clients may use staged commits. */
  public void setStagedCommitPermitted(boolean isPermitted) {
    permitsStagedCommit = isPermitted;
    clients.forEach(client -> client.setStagedCommitPermitted(isPermitted));
  }

  IdScope getIdScope() {
    return idScope;
  }

  /** Sets the generation of the IDs of the nodes and clients that start from now on. */
  public void setIdScope(IdScope idScope) {
    this.idScope = idScope;
  }

  /** Passes {@code factors} in rotation to each node's {@link SimulatedHost#setCpuSlowdown}. */
  public void setCpuSlowdowns(List<Double> factors) {
    cpuSlowdowns = List.copyOf(factors);
    for (int index = 0; index < nodes.size(); index++) {
      nodes.get(index).getHost().setCpuSlowdown(factors.get(index % factors.size()));
    }
  }

  /** Fixes the nodes that the invite names. By default it names the oldest running nodes. */
  public void setBootstrapNodes(List<SimulatedNode> bootstrapNodes) {
    this.bootstrapNodes = List.copyOf(bootstrapNodes);
  }

  /** Returns every node that was ever added, oldest first. */
  public List<SimulatedNode> getNodes() {
    return Collections.unmodifiableList(nodes);
  }

  /** Returns the nodes that have a process, paused or not. */
  public List<SimulatedNode> getRunningNodes() {
    return nodes.stream().filter(SimulatedNode::isRunning).toList();
  }

  /** Returns the number of machines with a running node. A node and its clones count once. */
  public int countRunningMachines() {
    return countMachines(getRunningNodes());
  }

  /** Returns the number of machines that {@code nodes} are on. */
  public static int countMachines(List<SimulatedNode> nodes) {
    return Set.copyOf(Lists.transform(nodes, SimulatedNode::getMachineId)).size();
  }

  /** Returns every client that was ever added. */
  public List<SimulatedClient> getClients() {
    return Collections.unmodifiableList(clients);
  }

  /** Returns the current owners of all shards. Asks every running node. */
  public ShardMap getShardMap() {
    return new ShardMap(getRunningNodes(), settings.getLayout());
  }

  /** Returns the running, active owners of {@code key}. */
  public List<SimulatedNode> getOwners(String key) {
    return getActiveOwners(ByteString.copyFromUtf8(key));
  }

  /** Returns the running, active owners of the decision record of {@code id}. */
  public List<SimulatedNode> getDecisionOwners(TransactionId id) {
    return getActiveOwners(Keys.getReceiptKey(ByteString.copyFrom(id.toByteArray())));
  }

  /** Returns the number of undecided locks, summed over the running nodes. */
  public long countLocks() {
    return getRunningNodes().stream().mapToLong(node -> node.getStatus().getLockCount()).sum();
  }

  /** Returns each counter summed over all nodes and clients, crashed ones included. */
  public SortedMap<String, Long> sumCounters() {
    Counters sums = new Counters();
    for (SimulatedPeer peer : Iterables.concat(nodes, clients)) {
      peer.getCounters().getCounts().forEach(sums::add);
    }
    return sums.getCounts();
  }

  /** Cuts every link between {@code side} and all other hosts, later ones included. */
  public Partition isolatePeers(Collection<? extends SimulatedPeer> side) {
    logEvent("partition isolates " + side);
    Set<SimulatedHost> hosts = collectHosts(side);
    return network.blockLinks(
        (sender, recipient) -> hosts.contains(sender) != hosts.contains(recipient));
  }

  /** Cuts the links from {@code senders} to {@code recipients}, in that direction only. */
  public Partition blockLinks(
      Collection<? extends SimulatedPeer> senders, Collection<? extends SimulatedPeer> recipients) {
    logEvent("partition blocks " + senders + " -> " + recipients);
    Set<SimulatedHost> senderHosts = collectHosts(senders);
    Set<SimulatedHost> recipientHosts = collectHosts(recipients);
    return network.blockLinks(
        (sender, recipient) -> senderHosts.contains(sender) && recipientHosts.contains(recipient));
  }

  /** Drops matching messages until the rule is removed. */
  public MessageRule dropMessages(Predicate<Envelope> predicate) {
    return network.addRule(MessageRule.Action.DROP, predicate);
  }

  /** Holds matching messages until the rule is released. */
  public MessageRule holdMessages(Predicate<Envelope> predicate) {
    return network.addRule(MessageRule.Action.HOLD, predicate);
  }

  /** Lets {@code duration} pass. */
  public void runFor(Duration duration) {
    queue.runFor(duration);
  }

  /** Runs until {@code condition} holds, which is evaluated after every event. */
  public void waitUntil(BooleanSupplier condition, Duration timeout) {
    if (!queue.runUntil(condition, timeout)) {
      throw new SimulationFailure("timeout", "the condition did not hold within " + timeout);
    }
  }

  /** Runs until every shard has its target owners among the running nodes, all of them active. */
  public void waitUntilSettled() {
    // A poll asks every node, so a large cluster is polled less often.
    Duration interval = SETTLE_POLL_INTERVAL.multipliedBy(1 + nodes.size() / 5_000);
    if (!pollUntil(this::isSettled, interval, SETTLE_TIMEOUT)) {
      throw new SimulationFailure(
          "not_settled",
          "after %s with %d running nodes, %s"
              .formatted(SETTLE_TIMEOUT, getRunningNodes().size(), getShardMap()));
    }
  }

  /** Evaluates a costly {@code condition} once per {@code interval}; false on a timeout. */
  public boolean pollUntil(BooleanSupplier condition, Duration interval, Duration timeout) {
    long deadlineMillis = queue.getMillis() + timeout.toMillis();
    while (!condition.getAsBoolean()) {
      if (queue.getMillis() >= deadlineMillis) {
        return false;
      }
      runFor(interval);
    }
    return true;
  }

  /** Returns whether every shard has its target owners among the running nodes. */
  public boolean isSettled() {
    ShardMap shards = getShardMap();
    LOGGER.debug(
        "At {} ms, after {} events: {} shards, {} of them at their target",
        queue.getMillis(),
        queue.getEventCount(),
        shards.getEntries().size(),
        shards.getEntries().stream().filter(ShardMap.Entry::atTarget).count());
    return shards.isFullyReplicated(computeOwnerCount())
        && shards.getEntries().stream().allMatch(ShardMap.Entry::atTarget);
  }

  /** Returns how many owners the running machines allow, without a majority of volunteers. */
  public int computeOwnerCount() {
    int otherCount =
        countMachines(getRunningNodes().stream().filter(node -> !node.isVolunteer()).toList());
    return Ints.min(Shards.OWNER_COUNT, (countRunningMachines() - 1) | 1, 2 * otherCount - 1);
  }

  /** Writes text values in one transaction of a new client, and fails unless it commits. */
  public void writeRecords(Map<String, String> values) {
    TransactionRequest.Builder request = TransactionRequest.newBuilder();
    new TreeMap<>(values).forEach(request::put);
    TransactionResult result = addClient().commit(request.build());
    if (!(result instanceof TransactionResult.Committed)) {
      throw new SimulationFailure(
          "not_committed", "writing " + values.keySet() + " gave " + result);
    }
  }

  /** Returns the text values of those {@code keys} that are present, read by a new client. */
  public Map<String, String> readRecords(Collection<String> keys) {
    Map<String, String> values = new TreeMap<>();
    addClient()
        .readSnapshot(new TreeSet<>(keys))
        .forEach((key, record) -> values.compute(key, (unused, old) -> record.getString()));
    return values;
  }

  /**
   * Checks everything that clients have sent and received against the promises. Calls that are
   * still open count as having no result.
   *
   * @throws SimulationFailure if a promise is broken
   */
  public CheckReport checkHistory() {
    return checkHistory(UnaryOperator.identity());
  }

  /** Like the other overload, for what {@code filter} leaves of the history. */
  public CheckReport checkHistory(UnaryOperator<List<Operation>> filter) {
    recorder.finishOpenCalls();
    CheckReport report = HistoryChecker.checkOperations(filter.apply(history));
    if (!report.isValid()) {
      String rule = report.violations().get(0).rule().name().toLowerCase(Locale.ROOT);
      throw new SimulationFailure("history_" + rule, report.toString());
    }
    return report;
  }

  /** Checks from now on that nodes agree on configurations, decisions and values. Idempotent. */
  public void startAgreementChecks() {
    if (agreementInvariants.isEmpty()) {
      agreementInvariants.add(new ConfigurationInvariant());
      agreementInvariants.add(new DecisionInvariant(key -> isExempt.test(key)));
      agreementInvariants.add(new BreakInvariant(key -> isExempt.test(key)));
      agreementInvariants.add(new VersionInvariant(key -> isExempt.test(key)));
      agreementInvariants.forEach(network::addObserver);
    }
  }

  /** Ends those checks and discards what they have seen, as at the start of a fork. */
  public void stopAgreementChecks() {
    agreementInvariants.forEach(network::removeObserver);
    agreementInvariants.clear();
  }

  /** Prints faults, calls and the delivered messages that match {@code filter} from now on. */
  public void traceMessages(PrintWriter output, Predicate<Envelope> filter) {
    tracer = new MessageTracer(queue, network, output, filter);
    network.addObserver(tracer);
  }

  /** Adds a line to the trace, if there is one. */
  public void logEvent(String description) {
    if (tracer != null) {
      tracer.printLine(description);
    }
  }

  /** Returns a new source of randomness that the seed determines. */
  public Random createRandom() {
    return new Random(seeds.nextLong());
  }

  /** Returns the settings. */
  public ClusterSettings getSettings() {
    return settings;
  }

  /** Returns the simulated time. */
  public EventQueue getQueue() {
    return queue;
  }

  /** Returns the network, for link models and observers. */
  public SimulatedNetwork getNetwork() {
    return network;
  }

  /** Returns the recorder of the history that {@link #checkHistory} checks. */
  public HistoryRecorder getRecorder() {
    return recorder;
  }

  /** Returns the addresses in a current invite, apart from that of {@code joiner}. */
  public List<Peer> getBootstrapPeers(@Nullable SimulatedPeer joiner) {
    Stream<SimulatedNode> candidates =
        bootstrapNodes != null
            ? bootstrapNodes.stream()
            : Stream.concat(
                nodes.stream().filter(SimulatedNode::isRunning),
                nodes.stream().filter(node -> !node.isRunning()));
    return candidates
        .filter(node -> !node.equals(joiner))
        .limit(BOOTSTRAP_PEER_COUNT)
        .map(node -> new Peer(Peer.UNKNOWN_KEY, node.getHost().getAddress()))
        .toList();
  }

  /** Opens the socket of {@code process}, of the kind that the settings name. */
  public SimulatedEndpoint createEndpoint(
      SimulatedHost host, SimulatedProcess process, Counters counters) {
    DatagramSettings datagrams = settings.datagrams();
    return datagrams == null
        ? new DirectEndpoint(network, host, process, counters)
        : new DatagramEndpoint(network, host, process, datagrams, createRandom(), counters);
  }

  BiConsumer<ByteString, @Nullable ByteString> createDurabilityListener(SimulatedNode node) {
    return settings.checksInvariants()
        ? durability
            .watchStore(node.getHost())
            .andThen(new LockInvariant(node.getHost(), key -> isExempt.test(key)))
        : (key, value) -> {};
  }

  /** Leaves {@code keys}, whose writers are not recorded, out of the history of each export. */
  public void addUnrecordedKeys(Iterable<String> keys) {
    keys.forEach(key -> unrecordedKeys.addAll(List.of(key, settings.getLayout().hashKey(key))));
  }

  Map<String, VersionedValue> selectRecordedKeys(Map<String, VersionedValue> records) {
    return Maps.filterKeys(records, key -> !unrecordedKeys.contains(key));
  }

  /** Exempts the records and receipts that a dishonest client may harm from the invariants. */
  void exemptKeys(Predicate<ByteString> isHarmed) {
    isExempt = isExempt.or(isHarmed);
  }

  /** Adds a node with an empty disk, and does not start it. */
  public SimulatedNode addStoppedNode(Identity identity) {
    SimulatedNode node = new SimulatedNode(this, network.addHost("node-" + nodes.size(), identity));
    node.getHost().setCpuSlowdown(cpuSlowdowns.get(nodes.size() % cpuSlowdowns.size()));
    node.getHost().markAsNode();
    nodes.add(node);
    return node;
  }

  private static void copyPlacement(SimulatedNode source, SimulatedNode target) {
    target.setZone(source.getZone());
    if (source.isVolunteer()) {
      target.markAsVolunteer();
    }
  }

  private List<SimulatedNode> getActiveOwners(ByteString key) {
    return getShardMap().findEntry(key).map(ShardMap.Entry::activeOwners).orElse(List.of());
  }

  private static Set<SimulatedHost> collectHosts(Collection<? extends SimulatedPeer> peers) {
    return peers.stream().map(SimulatedPeer::getHost).collect(Collectors.toSet());
  }

  SimulatedProcedures getProcedures() {
    return procedures;
  }
}
