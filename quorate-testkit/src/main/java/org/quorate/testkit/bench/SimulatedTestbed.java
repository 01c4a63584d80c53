package org.quorate.testkit.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Principal;
import org.quorate.node.state.NodeStore;
import org.quorate.node.state.RecordCodec;
import org.quorate.protocol.Peer;
import org.quorate.protocol.runtime.Counters;
import org.quorate.protocol.runtime.MessageHandler;
import org.quorate.protocol.runtime.Scheduler;
import org.quorate.protocol.wire.Genesis;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.Route;
import org.quorate.protocol.wire.StatusReply;
import org.quorate.testkit.profile.LinkSampler;
import org.quorate.testkit.simulation.ClusterSettings;
import org.quorate.testkit.simulation.ShardMap;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.disk.SimulatedStorage;
import org.quorate.testkit.simulation.network.DatagramSettings;
import org.quorate.testkit.simulation.network.LinkModel;
import org.quorate.testkit.simulation.network.SimulatedEndpoint;
import org.quorate.testkit.simulation.network.SimulatedHost;
import org.quorate.testkit.simulation.runtime.EventQueue;
import org.quorate.testkit.simulation.runtime.SimulatedProcess;
import org.quorate.testkit.workload.ClientHost;
import org.quorate.testkit.workload.Dataset;
import org.quorate.testkit.workload.NodeControl;
import org.quorate.testkit.workload.PeerSample;
import org.quorate.transport.Identity;

/** A simulated cluster. All clients share one event loop, and each has its own host. */
public final class SimulatedTestbed implements Testbed, NodeControl, ClientHost {
  private static final Duration PHASE_TIMEOUT = Duration.ofDays(2);
  private static final long MIN_DELAY_MICROS = 50;
  private static final int FIRST_WAVE_NODE_COUNT = 100;
  private static final int WAVE_DIVISOR = 50;

  /** Simulated stores are in the heap. This rate gives about 600,000 aged outcomes. */
  private static final double MAX_AGED_OUTCOMES_PER_SECOND = 1;

  private static final Duration WAVE_INTERVAL = Duration.ofMillis(20);

  /** Large enough that no packet is dropped or queued, as on loopback. */
  private static final DatagramSettings UNLIMITED_LINK = new DatagramSettings(65_536, 1L << 40);

  private final LinkSampler model;
  private final SimulatedCluster cluster;
  private final SimulatedProcess loop;
  private final Random random;
  private final int inviteNodeCount;
  private final List<SimulatedNode> nodes;
  private final DatagramAccount datagrams = new DatagramAccount();
  private @Nullable Map<Integer, Peer> cachedRunningNodes;
  private List<Route> installedRoutes = List.of();
  private PeerSample partition = PeerSample.EMPTY;
  private boolean installsRoutes;
  private int clientCount;
  private long eligibleMillis;

  /**
   * Starts the nodes of a run.
   *
   * @param usesDatagrams whether the production transport runs, which is slower and counts bytes
   */
  public SimulatedTestbed(BenchmarkSettings settings, Genesis genesis, boolean usesDatagrams) {
    model = settings.createLinkSampler();
    inviteNodeCount = settings.profile().clients().inviteNodeCount();
    cluster =
        new SimulatedCluster(
            ClusterSettings.createDefault(settings.seed())
                .withGenesis(unused -> genesis.toBuilder())
                .withDatagrams(usesDatagrams ? UNLIMITED_LINK : null)
                .withoutInvariantChecks());
    EventQueue queue = cluster.getQueue();
    loop =
        new SimulatedProcess(queue, () -> SimulatedHost.START_EPOCH_MILLIS + queue.getMillis(), 0);
    random = cluster.createRandom();
    nodes = new ArrayList<>();
    cluster.setNodeSetup(
        node -> node.setZone(settings.profile().nodes().getZone(cluster.getNodes().size() - 1)));
    startNodes(settings.profile().nodes().count());
  }

  /**
   * Starts the nodes in waves, each of which joins the overlay that the earlier ones have formed.
   */
  private void startNodes(int nodeCount) {
    nodes.addAll(cluster.addNodes(Math.min(nodeCount, FIRST_WAVE_NODE_COUNT)));
    while (nodes.size() < nodeCount) {
      cluster.runFor(WAVE_INTERVAL);

      nodes.addAll(
          cluster.addNodes(Math.min(nodeCount - nodes.size(), nodes.size() / WAVE_DIVISOR)));
    }
    eligibleMillis =
        cluster.getQueue().getMillis() + cluster.getSettings().genesis().getEligibilityMillis();
  }

  @Override
  public List<ClientHost> getClientHosts() {
    return List.of(this);
  }

  @Override
  public NodeControl getNodes() {
    return this;
  }

  @Override
  public long getMicros() {
    return cluster.getQueue().getMicros();
  }

  @Override
  public void waitUntilReady() {
    cluster.runFor(Duration.ofMillis(Math.max(0, eligibleMillis - cluster.getQueue().getMillis())));
    cluster.waitUntilSettled();
  }

  /** The owners of a record share its stored key and value, which saves most of the memory. */
  @Override
  public boolean installRecords(Dataset dataset) {
    ShardMap shards = cluster.getShardMap();
    Record.Builder record = Record.newBuilder().setVersion(1);
    Map<ByteString, ByteString> values = new HashMap<>();
    for (int index = 0; index < dataset.getRecordCount(); index++) {
      ByteString key = ByteString.copyFromUtf8(dataset.getKey(index));
      ByteString storageKey = RecordCodec.createStorageKey(key);
      // Concatenated messages parse as one, and a rope shares the value among records.
      ByteString stored =
          Record.newBuilder()
              .setKey(key)
              .build()
              .toByteString()
              .concat(
                  values.computeIfAbsent(
                      ByteString.copyFrom(dataset.createInitialValue(index)),
                      value -> record.setValue(value).build().toByteString()));
      for (SimulatedNode owner : shards.findEntry(key).orElseThrow().activeOwners()) {
        owner.getStorage().installEntry(storageKey, stored);
      }
    }
    cluster.getRunningNodes().forEach(SimulatedNode::reloadDigests);
    return true;
  }

  @Override
  public void setNetworkConditionsEnabled(boolean enabled) {
    cluster
        .getNetwork()
        .setLinkModel(enabled ? this::sampleDelayMicros : cluster.getSettings().links());
    cluster.getNetwork().removeObserver(datagrams);
    if (enabled) {
      cluster.getNetwork().addObserver(datagrams);
    }
  }

  @Override
  public <T> T waitForResult(CompletableFuture<T> future) throws IOException {
    cluster.waitUntil(future::isDone, PHASE_TIMEOUT);
    return Testbed.joinFuture(future);
  }

  @Override
  public Map<String, Long> readResourceCounts() {
    return datagrams.getCounts();
  }

  @Override
  public List<Long> readResidentBytes() {
    return List.of();
  }

  /** Returns none, because the failure of a simulated node ends the run with an exception. */
  @Override
  public List<String> describeExitedNodes() {
    return List.of();
  }

  @Override
  public Map<Integer, Peer> getRunningNodes() {
    if (cachedRunningNodes == null) {
      ImmutableSortedMap.Builder<Integer, Peer> running = ImmutableSortedMap.naturalOrder();
      IntStream.range(0, nodes.size())
          .filter(index -> nodes.get(index).isRunning())
          .forEach(index -> running.put(index, nodes.get(index).getHost().getPeer()));
      cachedRunningNodes = running.buildOrThrow();
    }
    return cachedRunningNodes;
  }

  @Override
  public void killNode(int index) {
    nodes.get(index).crash();
    cachedRunningNodes = null;
  }

  @Override
  public void replaceNode(int index) {
    nodes.set(index, cluster.addNode(node -> node.setZone(nodes.get(index).getZone())));
    cachedRunningNodes = null;
  }

  @Override
  public void restartAtNewAddress(int index) {
    nodes.get(index).changeAddress();
    nodes.get(index).start();
    cachedRunningNodes = null;
  }

  @Override
  public void restartNode(int index) {
    nodes.get(index).restart();
    cachedRunningNodes = null;
  }

  @Override
  public void setPaused(int index, boolean isPaused) {
    if (isPaused) {
      nodes.get(index).pause();
    } else {
      nodes.get(index).resume();
    }
  }

  @Override
  public void setPartition(PeerSample side) {
    partition = side;
  }

  @Override
  public long installOutcomes(
      AgedOutcomes outcomes, List<StatusReply> unusedStatuses, Barrier barrier) {
    AgedOutcomes limited =
        new AgedOutcomes(
            Math.min(outcomes.outcomesPerSecond(), MAX_AGED_OUTCOMES_PER_SECOND),
            outcomes.retentionMillis(),
            outcomes.endMillis());
    List<StatusReply> statuses = nodes.stream().map(SimulatedNode::getStatus).toList();
    for (SimulatedNode node : nodes) {
      SimulatedStorage storage = node.getStorage();
      Map.copyOf(Maps.filterKeys(storage.getVisibleEntries(), NodeStore.Table.ROLES::containsKey))
          .forEach(
              (key, value) ->
                  node.execute(
                      () -> {
                        storage.put(key, limited.ageValue(key, value));
                        storage.sync(() -> {});
                      }));
    }
    long rowCount = 0;
    for (int sliceIndex = 0; sliceIndex < limited.countSlices(); sliceIndex++) {
      List<List<Map.Entry<ByteString, ByteString>>> slice =
          limited.createSlice(sliceIndex, statuses);
      Streams.forEachPair(
          nodes.stream(),
          slice.stream(),
          (node, entries) ->
              entries.forEach(
                  entry -> node.getStorage().installEntry(entry.getKey(), entry.getValue())));
      rowCount += slice.stream().mapToLong(List::size).sum();
    }
    cluster.runFor(Duration.ofMillis(100));
    nodes.forEach(SimulatedNode::restart);

    return rowCount;
  }

  @Override
  public Scheduler getScheduler() {
    return loop;
  }

  @Override
  public void execute(Runnable task) {
    loop.schedule(0, task);
  }

  @Override
  public Socket openSocket(Principal principal, MessageHandler handler) {
    SimulatedHost host =
        cluster.getNetwork().addHost("client-" + clientCount++, Identity.generate(random));
    host.setOutboundOnly(true);
    host.setPrincipal(principal);
    datagrams.addHost(
        host,
        principal.isMember() ? DatagramAccount.Party.CLIENTS : DatagramAccount.Party.OBSERVERS);
    Counters counters = new Counters();
    SimulatedEndpoint endpoint = cluster.createEndpoint(host, loop, counters);
    endpoint.listen(handler);
    return new Socket(
        host.getPublicKey(), endpoint, counters, () -> endpoint.listen((sender, message) -> {}));
  }

  @Override
  public List<Peer> getBootstrapPeers() {
    return pickBootstrapPeers(inviteNodeCount, random);
  }

  /** Returns no limit unless the transport runs: only its queues make a node a bottleneck. */
  @Override
  public int getWarmUpConcurrency() {
    return cluster.getSettings().datagrams() == null
        ? Integer.MAX_VALUE
        : ClientHost.super.getWarmUpConcurrency();
  }

  /** Charges the nodes for CPU time; see {@link SimulatedCluster#setCpuSlowdowns}. */
  public void setCpuSlowdowns(List<Double> factors) {
    cluster.setCpuSlowdowns(factors);
  }

  /** Gives clients the shard map without a download, which takes long in a large network. */
  public void enableRouteInstallation() {
    installsRoutes = true;
  }

  @Override
  public List<Route> getInstalledRoutes() {
    if (installsRoutes && installedRoutes.isEmpty()) {
      installedRoutes =
          cluster.getShardMap().getEntries().stream().map(ShardMap.Entry::getRoute).toList();
    }
    return installedRoutes;
  }

  /** Lets the network idle for {@code duration}, with delay and loss, and measures its nodes. */
  public JsonNode measureFootprint(Duration duration) {
    setNetworkConditionsEnabled(true);
    return Footprint.measureIdleCluster(cluster, duration);
  }

  public SimulatedCluster getCluster() {
    return cluster;
  }

  private long sampleDelayMicros(SimulatedHost sender, SimulatedHost recipient, Random source) {
    long delayMillis =
        model.sampleDelayMillis(
            sender.getPublicKey(),
            recipient.getPublicKey(),
            cluster.getQueue().getMillis(),
            source);
    // A closed loop would never advance the simulated time over links without any delay.
    return delayMillis == LinkSampler.LOST
            || partition.separatesPeers(sender.getPublicKey(), recipient.getPublicKey())
        ? LinkModel.LOST
        : Math.max(MIN_DELAY_MICROS, delayMillis * EventQueue.MICROS_PER_MILLI);
  }
}
