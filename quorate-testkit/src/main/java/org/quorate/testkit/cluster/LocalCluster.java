package org.quorate.testkit.cluster;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Invite;
import org.quorate.client.QuorateClient;
import org.quorate.client.status.NetworkStatus;
import org.quorate.client.status.Readiness;
import org.quorate.node.QuorateNode;
import org.quorate.node.storage.DataDirectory;
import org.quorate.protocol.Peer;
import org.quorate.protocol.files.DurableFiles;
import org.quorate.transport.PortReservation;

/**
 * Runs nodes as child processes, which exit when this process does. Thread-safe. A node that exits
 * is not restarted.
 */
public final class LocalCluster implements AutoCloseable {
  private static final int BOOTSTRAP_ADDRESS_COUNT = 8;
  private static final int LOG_TAIL_LINE_COUNT = 5;
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration READY_POLL_INTERVAL = Duration.ofMillis(500);

  private final ClusterLayout layout;
  private final IntFunction<NodeLauncher> launchers;
  private final Invite invite;
  private final FileChannel lockChannel;
  private final int[] ports;

  /** The nodes that were started and that this object has not killed. */
  private final NavigableMap<Integer, NodeProcess> nodes = new ConcurrentSkipListMap<>();

  private int nextUnusedPort;
  private Duration killedCpuTime = Duration.ZERO;
  private boolean closed;

  private LocalCluster(
      ClusterLayout layout,
      IntFunction<NodeLauncher> launchers,
      Invite invite,
      FileChannel lockChannel) {
    this.layout = layout;
    this.launchers = launchers;
    this.invite = invite;
    this.lockChannel = lockChannel;
    ports =
        IntStream.range(0, layout.nodeCount()).map(index -> layout.basePort() + index).toArray();
    nextUnusedPort = layout.basePort() + layout.nodeCount();
  }

  /**
   * Starts every node on its existing data directory, or on a new one, and returns at once.
   *
   * @param joinedNetwork the network to join. If null, the directory's own network is reopened, or
   *     a new one is created if the directory has none.
   * @throws IOException if the directory is in use or the network cannot be created
   */
  public static LocalCluster start(
      ClusterLayout layout, NodeLauncher launcher, @Nullable Invite joinedNetwork)
      throws IOException {
    return start(layout, index -> launcher, joinedNetwork);
  }

  /** Like the other overload, with the launcher that {@code launchers} returns for each index. */
  public static LocalCluster start(
      ClusterLayout layout, IntFunction<NodeLauncher> launchers, @Nullable Invite joinedNetwork)
      throws IOException {
    Files.createDirectories(layout.directory());
    FileChannel lockChannel =
        FileChannel.open(
            layout.directory().resolve("lock"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE);
    LocalCluster cluster = null;
    try {
      if (lockChannel.tryLock() == null) {
        throw new IOException("directory " + layout.directory() + " is in use by another process");
      }
      Invite invite = selectNetwork(layout, launchers.apply(0), joinedNetwork);
      cluster = new LocalCluster(layout, launchers, invite, lockChannel);
      cluster.startAllNodes();
      return cluster;
    } catch (IOException | RuntimeException exception) {
      if (cluster != null) {
        cluster.killAllNodes();
      }
      lockChannel.close();
      throw exception;
    }
  }

  /** Returns the files and the initial addresses. */
  public ClusterLayout getLayout() {
    return layout;
  }

  /** Returns an invite that names some running nodes, and those of a joined network's invite. */
  public Invite getInvite() {
    return createInvite(getRunningNodes().values());
  }

  /** Returns the address of each running or paused node, by index. Does not block. */
  public Map<Integer, Peer> getRunningNodes() {
    Map<Integer, Peer> running = new TreeMap<>();
    nodes.forEach(
        (index, node) -> {
          if (node.process().isAlive()) {
            running.put(index, node.peer());
          }
        });
    return running;
  }

  /** Returns a description, with the end of its log, of each node that exited by itself. */
  public synchronized List<String> describeExitedNodes() throws IOException {
    List<String> descriptions = new ArrayList<>();
    for (Map.Entry<Integer, NodeProcess> entry : nodes.entrySet()) {
      Process process = entry.getValue().process();
      if (!process.isAlive()) {
        descriptions.add(
            describeExit("node " + entry.getKey(), process, layout.getLogFile(entry.getKey())));
      }
    }
    return descriptions;
  }

  /**
   * Waits until every running node is eligible and every shard has its target owners.
   *
   * @throws IOException if a node exits, or if {@code timeout} passes first
   */
  public void waitUntilReady(Duration timeout) throws IOException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    try (QuorateClient client = QuorateClient.connect(getInvite())) {
      // An owner learns of a newly eligible node with a delay, so one poll is not enough.
      for (int readyPollCount = 0; readyPollCount < 3; ) {
        List<String> exits = describeExitedNodes();
        if (!exits.isEmpty()) {
          throw new IOException(exits.get(0));
        }
        List<Peer> running = List.copyOf(getRunningNodes().values());
        NetworkStatus status =
            client.withTimeout(Duration.ofSeconds(6)).getOperatorCalls().getNetworkStatus(running);
        Optional<String> problem = Readiness.findProblem(status, running);
        readyPollCount = problem.isEmpty() ? readyPollCount + 1 : 0;
        if (problem.isPresent() && System.nanoTime() > deadlineNanos) {
          throw new IOException(
              "the cluster is not ready after " + timeout.toSeconds() + " s: " + problem.get());
        }
        Uninterruptibles.sleepUninterruptibly(READY_POLL_INTERVAL);
      }
    }
  }

  /** Sends SIGKILL to a node, if it is running, and waits for it to exit. */
  public synchronized void killNode(int index) throws IOException {
    NodeProcess node = nodes.remove(index);
    if (node != null) {
      killedCpuTime = killedCpuTime.plus(node.getCpuTime());
      node.kill();
      Files.deleteIfExists(layout.getPidFile(index));
    }
  }

  /** Sends SIGSTOP to a running node. A paused node outlives this process until it is resumed. */
  public void pauseNode(int index) throws IOException {
    getNode(index).sendSignal("STOP");
  }

  /** Sends SIGCONT to a paused node. */
  public void resumeNode(int index) throws IOException {
    getNode(index).sendSignal("CONT");
  }

  /** Kills a node if it is running, and starts it with the same disk and address. */
  public synchronized void restartNode(int index) throws IOException {
    killNode(index);
    writeInvite(getInvite());
    startNode(index);
  }

  /** Kills a node if it is running, and starts it with the same disk on a port not used before. */
  public synchronized void restartAtNewAddress(int index) throws IOException {
    ports[index] =
        PortReservation.reservePorts(layout.hosts().first(), nextUnusedPort, 1).getFirstPort();
    nextUnusedPort = ports[index] + 1;
    restartNode(index);
  }

  /** Kills a node if it is running, and deletes its data directory, its identity included. */
  public synchronized void wipeNode(int index) throws IOException {
    killNode(index);
    MoreFiles.deleteRecursively(
        layout.getNodeDirectory(index), RecursiveDeleteOption.ALLOW_INSECURE);
  }

  /** Starts a new identity at a node's address, so that existing invites stay usable. */
  public synchronized void replaceNode(int index) throws IOException {
    wipeNode(index);
    restartNode(index);
  }

  /** Returns the CPU time of all node processes so far, those that were killed included. */
  public synchronized Duration getCpuTime() {
    return nodes.values().stream()
        .map(NodeProcess::getCpuTime)
        .reduce(killedCpuTime, Duration::plus);
  }

  /** Returns the resident set size of each running node; none if the system does not report it. */
  public List<Long> readResidentBytes() {
    return nodes.values().stream()
        .flatMap(node -> node.readResidentBytes().stream().boxed())
        .toList();
  }

  /** Sends SIGKILL to every node. */
  public synchronized void killAllNodes() throws IOException {
    nodes.values().forEach(node -> node.process().destroyForcibly());
    for (int index : nodes.keySet()) {
      killNode(index);
    }
  }

  /** Sends SIGTERM to every node, and SIGKILL to those that remain after 10 s. Idempotent. */
  @Override
  public synchronized void close() throws IOException {
    closed = true;
    // Process.destroy would also close the node's input, which ends it at once.
    nodes.values().forEach(node -> node.process().toHandle().destroy());
    CompletableFuture.allOf(
            nodes.values().stream()
                .map(node -> node.process().onExit())
                .toArray(CompletableFuture[]::new))
        .completeOnTimeout(null, STOP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .join();
    killAllNodes();
    lockChannel.close();
  }

  private static Invite selectNetwork(
      ClusterLayout layout, NodeLauncher launcher, @Nullable Invite joinedNetwork)
      throws IOException {
    if (Files.exists(layout.getInviteFile())) {
      Invite stored = Invite.parse(Files.readString(layout.getInviteFile()));
      checkArgument(
          joinedNetwork == null || joinedNetwork.getNetworkId().equals(stored.getNetworkId()),
          "directory %s belongs to another network than the invite",
          layout.directory());
      if (joinedNetwork == null && DataDirectory.hasStore(layout.getNodeDirectory(0))) {
        // The last run may have been killed before three owners. All nodes start together here, so
        // those of a founded network contradict a restored first node before it resumes.
        QuorateNode.permitFounding(layout.getNodeDirectory(0));
      }
      return joinedNetwork == null ? stored : joinedNetwork;
    }
    if (joinedNetwork != null) {
      return joinedNetwork;
    }
    Process init =
        launcher
            .createInitCommand(
                layout.getNodeDirectory(0),
                createPeer(layout, 0, layout.basePort()).formatAddress(),
                layout.nodeCount())
            .redirectError(layout.getLogFile(0).toFile())
            .start();
    String output = new String(init.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (init.onExit().join().exitValue() != 0) {
      throw new IOException(describeExit("quorate init", init, layout.getLogFile(0)));
    }
    return Invite.parse(output).withBootstrapAddresses(List.of());
  }

  private static String describeExit(String name, Process process, Path logFile)
      throws IOException {
    List<String> lines =
        new String(Files.readAllBytes(logFile), StandardCharsets.UTF_8).lines().toList();
    return "%s exited with code %d; %s ends with:%n%s"
        .formatted(
            name,
            process.exitValue(),
            logFile,
            String.join(
                "\n",
                lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT), lines.size())));
  }

  private static Peer createPeer(ClusterLayout layout, int index, int port) {
    return new Peer(
        Peer.UNKNOWN_KEY, new InetSocketAddress(layout.hosts().getAddress(index), port));
  }

  private synchronized void startAllNodes() throws IOException {
    writeInvite(
        createInvite(
            IntStream.range(0, ports.length)
                .mapToObj(index -> createPeer(layout, index, ports[index]))
                .toList()));
    for (int index = 0; index < layout.nodeCount(); index++) {
      if (DataDirectory.isRetired(layout.getNodeDirectory(index))) {
        DataDirectory.clearRetiredDirectory(layout.getNodeDirectory(index));
      }
      startNode(index);
    }
  }

  private void startNode(int index) throws IOException {
    checkState(!closed, "the cluster in %s is closed", layout.directory());
    Peer peer = createPeer(layout, index, ports[index]);
    Process process =
        launchers
            .apply(index)
            .createNodeCommand(
                layout.getNodeDirectory(index), peer.formatAddress(), layout.getInviteFile())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(layout.getLogFile(index).toFile()))
            .start();
    nodes.put(index, new NodeProcess(process, peer));
    Files.writeString(layout.getPidFile(index), process.pid() + "\n");
  }

  private Invite createInvite(Collection<Peer> localPeers) {
    // Inherited addresses come first, because a joining cluster's own nodes know nobody yet.
    return invite.withBootstrapAddresses(
        Stream.concat(
                invite.getBootstrapAddresses().stream().limit(BOOTSTRAP_ADDRESS_COUNT),
                localPeers.stream().limit(BOOTSTRAP_ADDRESS_COUNT).map(Peer::formatAddress))
            .distinct()
            .toList());
  }

  private void writeInvite(Invite current) throws IOException {
    DurableFiles.replaceFile(
        layout.getInviteFile().toAbsolutePath(), (current.encode() + "\n").getBytes(UTF_8));
  }

  private NodeProcess getNode(int index) {
    NodeProcess node = nodes.get(index);
    if (node == null) {
      throw new IllegalStateException("node " + index + " is not running");
    }
    return node;
  }
}
