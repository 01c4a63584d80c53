package org.quorate.testkit.bench;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Invite;
import org.quorate.protocol.Peer;
import org.quorate.protocol.files.DurableFiles;
import org.quorate.protocol.wire.StatusReply;
import org.quorate.testkit.cluster.AddressRange;
import org.quorate.testkit.cluster.ClusterLayout;
import org.quorate.testkit.cluster.LocalCluster;
import org.quorate.testkit.cluster.NodeLauncher;
import org.quorate.testkit.profile.LinkSampler;
import org.quorate.testkit.workload.ClientHost;
import org.quorate.testkit.workload.NodeControl;
import org.quorate.testkit.workload.PeerSample;
import org.quorate.transport.BootstrapAddresses;
import org.quorate.transport.EventLoop;

/** Node processes on this machine, or an existing network, with clients on real sockets. */
public final class ProcessTestbed implements Testbed, NodeControl, Closeable {
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(10);

  private final long originMicros = TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis());
  private final long originNanos = System.nanoTime();
  private final @Nullable LocalCluster cluster;
  private final List<Peer> invitePeers;
  private final List<EventLoop> loops = new ArrayList<>();
  private final List<ClientHost> hosts = new ArrayList<>();
  private final ExecutorService processExecutor =
      Executors.newSingleThreadExecutor(
          new ThreadFactoryBuilder().setNameFormat("bench-churn").setDaemon(true).build());

  private final MachineSampler sampler = new MachineSampler(this::getMicros);

  /** Completes exceptionally when a client's task or a node's start has failed. */
  private final CompletableFuture<Void> failure = new CompletableFuture<>();

  private volatile Consumer<Throwable> failureHandler = failure::completeExceptionally;

  /** Empty while the network conditions are off. */
  private volatile Optional<PeerSample> partition = Optional.empty();

  private interface ClusterAction {
    void apply(LocalCluster cluster) throws IOException;
  }

  private ProcessTestbed(
      @Nullable LocalCluster cluster,
      Invite invite,
      @Nullable AddressRange clientHosts,
      BenchmarkSettings settings,
      int loopCount) {
    LinkSampler model = settings.createLinkSampler();
    this.cluster = cluster;
    invitePeers = new BootstrapAddresses(invite.getBootstrapAddresses()).getPeers();
    InjectedConditions conditions = new InjectedConditions(model, () -> partition);
    AtomicInteger socketCount = new AtomicInteger();
    Supplier<InetSocketAddress> clientAddresses =
        () ->
            new InetSocketAddress(
                clientHosts == null ? null : clientHosts.getAddress(socketCount.getAndIncrement()),
                0);
    for (int index = 0; index < loopCount; index++) {
      EventLoop loop = EventLoop.start("bench-clients-" + index);
      loop.setExceptionHandler(exception -> failureHandler.accept(exception));
      loops.add(loop);
      Random random = new Random();
      hosts.add(
          new SocketClientHost(
              loop,
              clientAddresses,
              invite,
              conditions,
              () ->
                  cluster == null
                      ? invitePeers
                      : pickBootstrapPeers(
                          settings.profile().clients().inviteNodeCount(), random)));
    }
  }

  /** Starts the nodes of {@code layout}, in a new network unless {@code joinedNetwork} is given. */
  public static ProcessTestbed startNodes(
      ClusterLayout layout,
      NodeLauncher launcher,
      @Nullable Invite joinedNetwork,
      @Nullable AddressRange clientHosts,
      BenchmarkSettings settings,
      int loopCount)
      throws IOException {
    LinkSampler model = settings.createLinkSampler();
    Files.deleteIfExists(getTriggerFile(layout));
    List<String> arguments =
        List.of(
            "--network-profile=" + model.profile().formatNumbers(),
            "--network-seed=" + model.seed(),
            "--network-trigger=" + getTriggerFile(layout));
    LocalCluster cluster =
        LocalCluster.start(
            layout,
            index ->
                launcher
                    .withNodeArguments(arguments)
                    .withZone(settings.profile().nodes().getZone(index)),
            joinedNetwork);
    return new ProcessTestbed(
        cluster,
        cluster.getInvite(),
        clientHosts == null ? layout.hosts() : clientHosts,
        settings,
        loopCount);
  }

  /** Runs only clients. The nodes of the network keep whatever delay and loss they have. */
  public static ProcessTestbed connectClients(
      Invite invite,
      @Nullable AddressRange clientHosts,
      BenchmarkSettings settings,
      int loopCount) {
    return new ProcessTestbed(null, invite, clientHosts, settings, loopCount);
  }

  @Override
  public List<ClientHost> getClientHosts() {
    return hosts;
  }

  @Override
  public NodeControl getNodes() {
    return this;
  }

  /** Returns the time since 1970, carried forward on the monotonic clock. */
  @Override
  public long getMicros() {
    return originMicros + TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - originNanos);
  }

  @Override
  public void waitUntilReady() throws IOException {
    if (cluster != null) {
      cluster.waitUntilReady(READY_TIMEOUT);
    }
  }

  @Override
  public void setNetworkConditionsEnabled(boolean enabled) throws IOException {
    if (cluster != null && enabled) {
      Files.write(getTriggerFile(cluster.getLayout()), new byte[0]);
    } else if (cluster != null) {
      Files.deleteIfExists(getTriggerFile(cluster.getLayout()));
    }
    partition = enabled ? Optional.of(PeerSample.EMPTY) : Optional.empty();
  }

  @Override
  public void setPartition(PeerSample side) {
    partition = Optional.of(side);
    if (cluster == null) {
      return;
    }
    changeCluster(
        target ->
            DurableFiles.replaceFile(
                getTriggerFile(target.getLayout()).toAbsolutePath(),
                side.formatNumbers().getBytes(UTF_8)));
  }

  @Override
  public void restartNode(int index) {
    changeCluster(target -> target.restartNode(index));
  }

  @Override
  public void setPaused(int index, boolean isPaused) {
    changeCluster(
        isPaused ? target -> target.pauseNode(index) : target -> target.resumeNode(index));
  }

  @Override
  public long installOutcomes(AgedOutcomes outcomes, List<StatusReply> statuses, Barrier barrier)
      throws IOException {
    checkArgument(cluster != null, "a profile with aged stores needs nodes of its own");
    return AgedStores.replaceStores(cluster, outcomes, statuses, barrier);
  }

  @Override
  public <T> T waitForResult(CompletableFuture<T> future) throws IOException {
    Testbed.joinFuture(CompletableFuture.anyOf(failure, future));
    return future.join();
  }

  @Override
  public Map<String, Long> readResourceCounts() {
    Map<String, Long> counts = new TreeMap<>();
    ProcessHandle.current()
        .info()
        .totalCpuDuration()
        .ifPresent(time -> counts.put("client_cpu_millis", time.toMillis()));
    if (cluster != null) {
      counts.put("node_cpu_millis", cluster.getCpuTime().toMillis());
    }
    return counts;
  }

  @Override
  public List<MachineLog.Sample> sampleMachine() {
    return sampler.takeSample();
  }

  @Override
  public List<Long> readResidentBytes() {
    return cluster == null ? List.of() : cluster.readResidentBytes();
  }

  @Override
  public long readDiskBytes() {
    return cluster == null ? 0 : cluster.getLayout().readDiskBytes();
  }

  @Override
  public void tolerateFailures(Consumer<Throwable> handler) {
    failureHandler = handler;
  }

  @Override
  public List<String> describeExitedNodes() throws IOException {
    return cluster == null ? List.of() : cluster.describeExitedNodes();
  }

  @Override
  public Map<Integer, Peer> getRunningNodes() {
    return cluster == null ? Map.of() : cluster.getRunningNodes();
  }

  @Override
  public void killNode(int index) {
    changeCluster(target -> target.killNode(index));
  }

  @Override
  public void replaceNode(int index) {
    changeCluster(target -> target.replaceNode(index));
  }

  @Override
  public void restartAtNewAddress(int index) {
    changeCluster(target -> target.restartAtNewAddress(index));
  }

  /** Closes the clients and kills the nodes. Idempotent. */
  @Override
  public void close() throws IOException {
    loops.forEach(EventLoop::close);
    processExecutor.shutdownNow();
    sampler.close();
    if (cluster != null) {
      try (LocalCluster closing = cluster) {
        closing.killAllNodes();
      }
    }
  }

  private void changeCluster(ClusterAction action) {
    processExecutor.execute(
        () -> {
          try {
            action.apply(requireNonNull(cluster));
          } catch (IOException | RuntimeException exception) {
            failureHandler.accept(exception);
          }
        });
  }

  private static Path getTriggerFile(ClusterLayout layout) {
    return layout.directory().resolve("network-conditions-enabled");
  }
}
