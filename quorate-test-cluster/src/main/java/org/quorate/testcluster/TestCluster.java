package org.quorate.testcluster;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkElementIndex;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.quorate.api.Invite;
import org.quorate.client.ClientOptions;
import org.quorate.client.QuorateClient;
import org.quorate.client.status.Readiness;
import org.quorate.gateway.Gateway;
import org.quorate.gateway.GatewayConfig;
import org.quorate.node.NodeConfig;
import org.quorate.node.QuorateNode;
import org.quorate.node.storage.JdbcSqliteEngine;
import org.quorate.protocol.Peer;
import org.quorate.transport.PortReservation;

/**
 * Real nodes in this process, on reserved loopback ports and in a temporary directory. Thread-safe.
 *
 * <pre>{@code
 * try (TestCluster cluster = TestCluster.start(3)) {
 *   QuorateClient client = cluster.connectClient();
 *   cluster.stopNode(0);      // Two of three owners are a quorum.
 *   client.getSnapshot("calendar/drill");
 *   cluster.restartNode(0);
 *   cluster.waitUntilReady();
 * }
 * }</pre>
 */
public final class TestCluster implements AutoCloseable {
  /** The most nodes in one cluster; the invite names all of them. */
  public static final int MAX_NODE_COUNT = Invite.MAX_BOOTSTRAP_ADDRESSES;

  private static final String HOST = "127.0.0.1";
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** An owner learns of a newly eligible node with a delay, so one poll is not enough. */
  private static final int READY_POLL_COUNT = 3;

  private final UdpFilter udpFilter = new UdpFilter();
  private final Path directory;
  private final int nodeCount;
  private final PortReservation ports;
  private final Map<Integer, QuorateNode> runningNodes = new TreeMap<>();
  private final Map<Integer, String> addresses = new TreeMap<>();
  private final Deque<Runnable> closeActions = new ArrayDeque<>();
  private Invite network;
  private boolean isClosed;

  private TestCluster(Path directory, int nodeCount) throws IOException {
    this.directory = directory;
    this.nodeCount = nodeCount;
    ports = PortReservation.reservePorts(InetAddress.getByName(HOST), nodeCount);
    network =
        QuorateNode.createNetwork(
            createConfig(0).build(),
            Invite.DEFAULT_GENESIS.toBuilder()
                .setEligibilityMillis(0)
                .setSingleNode(nodeCount < 3)
                .build());
  }

  /**
   * Creates a network, and returns once it {@linkplain #waitUntilReady is ready}.
   *
   * @param nodeCount from 1 to {@value #MAX_NODE_COUNT}; 3 survive one stopped node
   * @throws IllegalArgumentException if {@code nodeCount} is out of range
   * @throws IOException if a node cannot start, or the network does not become ready
   */
  public static TestCluster start(int nodeCount) throws IOException {
    checkArgument(
        nodeCount >= 1 && nodeCount <= MAX_NODE_COUNT,
        "nodeCount must be between 1 and %s, got %s",
        MAX_NODE_COUNT,
        nodeCount);
    TestCluster cluster = new TestCluster(Files.createTempDirectory("quorate-test-"), nodeCount);
    try {
      cluster.startNodes();
      return cluster;
    } catch (IOException | RuntimeException exception) {
      cluster.close();
      throw exception;
    }
  }

  /** Returns an invite that names every node. Other processes on this machine can use it. */
  public synchronized Invite getInvite() {
    return network.withBootstrapAddresses(List.copyOf(addresses.values()));
  }

  /** Returns a new client with the default options, which {@link #close} closes. */
  public QuorateClient connectClient() throws IOException {
    return connectClient(ClientOptions.DEFAULT);
  }

  /** Returns a new client, which {@link #close} closes. */
  public QuorateClient connectClient(ClientOptions options) throws IOException {
    return connectClient(getInvite(), options);
  }

  /** Returns a new client of {@code invite}, such as a member's, which {@link #close} closes. */
  public synchronized QuorateClient connectClient(Invite invite, ClientOptions options)
      throws IOException {
    checkOpen();
    QuorateClient client = udpFilter.connectExemptClient(invite, options);
    closeActions.push(client::close);
    return client;
  }

  /**
   * Starts a gateway on a free loopback port, which {@link #close} stops, and returns its URL. It
   * serves a caller that presents no invite with the full one.
   */
  public synchronized URI startGateway() throws IOException {
    Gateway gateway =
        new Gateway(
            connectClient(),
            new GatewayConfig(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                /* token= */ null,
                /* allowedHosts= */ Set.of(),
                /* maxRequestCount= */ 256,
                /* maxWatchCount= */ 10_000,
                /* clientTimeout= */ Duration.ofSeconds(30)));
    closeActions.push(gateway::close);
    return gateway.getUri();
  }

  /**
   * Blocks or unblocks UDP for the clients that the app has connected itself, in any process.
   * Gateways and the clients from {@link #connectClient()} keep working. Only the nodes' replies
   * are dropped, so a blocked client's transaction may still commit.
   */
  public void setUdpBlocked(boolean isBlocked) {
    udpFilter.setBlocked(isBlocked);
  }

  /**
   * Stops a node without a handoff, which to its peers is a crash. Idempotent.
   *
   * @param index from 0 to the node count minus 1
   */
  public synchronized void stopNode(int index) {
    checkElementIndex(index, nodeCount, "node index");
    QuorateNode node = runningNodes.remove(index);
    if (node != null) {
      node.close();
    }
  }

  /**
   * Stops a node if it is running, and starts it with the same store and port. It rejoins in the
   * background.
   *
   * @param index from 0 to the node count minus 1
   * @throws IOException if the node cannot start
   */
  public synchronized void restartNode(int index) throws IOException {
    checkOpen();
    stopNode(index);
    QuorateNode node = QuorateNode.start(createConfig(index).setInvite(getInvite()).build());
    runningNodes.put(index, node);
    addresses.put(index, node.getAddress().address());
  }

  /**
   * Restarts the network in a new generation, as after the restore of a backup that lacks no
   * commit. Closes this cluster's clients and gateways. Through a new gateway, the calls of an
   * earlier invite throw {@link org.quorate.api.GenerationChangedException}.
   *
   * @throws IOException if a node cannot start, or the network does not become ready
   */
  public synchronized void restoreNetwork() throws IOException {
    checkOpen();
    stopAll();
    long generation = network.getGeneration() + 1;
    for (int index = 0; index < nodeCount; index++) {
      QuorateNode.adopt(getDataDirectory(index), new JdbcSqliteEngine(), generation);
    }
    network = network.withGeneration(generation);
    startNodes();
  }

  /**
   * Waits until every running node may own shards and all owners of every shard are active. A
   * stopped owner prevents that until it is restarted or another node has replaced it.
   *
   * @throws IOException if that takes more than 2 minutes
   */
  public void waitUntilReady() throws IOException {
    long startNanos = System.nanoTime();
    try (QuorateClient client =
        udpFilter.connectExemptClient(
            getInvite(), ClientOptions.DEFAULT.withTimeout(STATUS_TIMEOUT))) {
      for (int readyPollCount = 0; readyPollCount < READY_POLL_COUNT; ) {
        Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
        List<Peer> peers = getRunningPeers();
        Optional<String> problem =
            Readiness.findProblem(client.getOperatorCalls().getNetworkStatus(peers), peers);
        readyPollCount = problem.isEmpty() ? readyPollCount + 1 : 0;
        if (problem.isPresent() && System.nanoTime() - startNanos > READY_TIMEOUT.toNanos()) {
          throw new IOException(
              "the cluster is not ready after "
                  + READY_TIMEOUT.toSeconds()
                  + " s: "
                  + problem.get());
        }
      }
    }
  }

  /** Closes the clients and gateways, stops the nodes and deletes their directories. Idempotent. */
  @Override
  public synchronized void close() throws IOException {
    if (!isClosed) {
      isClosed = true;
      stopAll();
      ports.close();
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private void startNodes() throws IOException {
    for (int index = 0; index < nodeCount; index++) {
      restartNode(index);
    }
    waitUntilReady();
  }

  private void stopAll() {
    closeActions.forEach(Runnable::run);
    closeActions.clear();
    List.copyOf(runningNodes.keySet()).forEach(this::stopNode);
  }

  private Path getDataDirectory(int index) {
    return directory.resolve("node-" + index);
  }

  private synchronized List<Peer> getRunningPeers() {
    checkOpen();
    return runningNodes.values().stream()
        .map(node -> Peer.decode(node.getStatus().getNode().getPeer()))
        .toList();
  }

  private NodeConfig.Builder createConfig(int index) {
    return NodeConfig.newBuilder()
        .setDataDirectory(getDataDirectory(index))
        .setNetworkConditions(udpFilter)
        .setListenAddress(HOST + ":" + (ports.getFirstPort() + index));
  }

  private void checkOpen() {
    checkState(!isClosed, "the cluster is closed");
  }
}
