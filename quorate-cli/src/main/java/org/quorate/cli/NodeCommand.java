package org.quorate.cli;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.io.Closer;
import com.google.common.math.LongMath;
import com.google.common.util.concurrent.Futures;
import java.io.IOException;
import java.math.RoundingMode;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Invite;
import org.quorate.gateway.http.WebServer;
import org.quorate.gateway.metrics.NodeMetricsServer;
import org.quorate.node.NodeConfig;
import org.quorate.node.QuorateNode;
import org.quorate.node.SiblingSlot;
import org.quorate.node.storage.DataDirectory;
import org.quorate.node.storage.DiskQuota;
import org.quorate.protocol.HeapLimits;
import org.quorate.transport.TransportOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "node",
    description = "Run a node until SIGINT or SIGTERM.",
    footer = {
      "%nThe first start needs an invite, unless init created the directory.",
      "On a signal the node spends up to 5 s handing off the shards that other nodes can take.",
      "%nExample:",
      "  quorate node --data-directory node-1 --listen 127.0.0.1:7001 --invite invite"
    })
final class NodeCommand implements Callable<Integer> {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeCommand.class);
  private static final Duration HANDOFF_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(20);

  @Mixin private NodeOptions nodeOptions;
  @Mixin private InviteOption inviteOption;
  @Mixin private NodeTestOptions testOptions;
  @Mixin private LogOption logOption;

  @Option(
      names = "--metrics-listen",
      paramLabel = "HOST:PORT",
      description = "TCP address for Prometheus metrics and health checks. Default: none.")
  private @Nullable String metricsAddress;

  @Option(
      names = "--disk-limit",
      paramLabel = "SIZE",
      converter = ByteSizeConverter.class,
      description =
          "Above this size of its rows, such as 2G, the node refuses new values and hands off its shards. Default: none.")
  private long diskLimitBytes = Long.MAX_VALUE;

  @Option(
      names = "--bandwidth-limit",
      paramLabel = "SIZE",
      converter = ByteSizeConverter.class,
      description =
          "Outbound bytes per second, such as 512K, for shard copies and large values. Default: none.")
  private long bandwidthLimitBytesPerSecond = TransportOptions.UNLIMITED;

  @Option(
      names = "--map-port",
      description = "Have the router forward the listen port, through PCP, NAT-PMP or UPnP.")
  private boolean mapsPort;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description =
          "Run N nodes on consecutive ports, to use N cores. They share the limits, and no two own the same shard. Best a power of 2. Default: 1.")
  private int nodeCount = 1;

  @Option(
      names = "--zone",
      paramLabel = "NAME",
      description =
          "The failure zone, such as a data center. With three or more, none gets a majority of a shard. That of the credential wins. Default: the IPv4 /16 or IPv6 /32.")
  private @Nullable String zone;

  @Override
  public Integer call() throws IOException, InterruptedException {
    logOption.applyFormat();
    checkNodeCount();
    HeapLimits.setNodeCount(nodeCount);
    testOptions.watchInput();
    Invite invite = testOptions.selectInvite(inviteOption.findInvite());
    // Equal parts would put the first node above its limit when --nodes rises.
    DiskQuota diskQuota = new DiskQuota(diskLimitBytes);
    List<NodeConfig.Builder> configs = new ArrayList<>();
    List<InetSocketAddress> metricsSockets = new ArrayList<>();
    for (int index = 0; index < nodeCount; index++) {
      configs.add(createConfig(index).setDiskQuota(diskQuota));
      if (metricsAddress != null) {
        metricsSockets.add(
            NodeConfig.resolveAddress("metrics", NodeOptions.offsetPorts(metricsAddress, index)));
      }
    }
    // Before the first node starts, because only an orderly stop keeps its founding permit.
    CompletableFuture<String> stopSignal = StopSignal.installHandlers(EXIT_TIMEOUT);
    try (Closer resources = Closer.create()) {
      List<QuorateNode> nodes = startNodes(configs, invite, resources);
      List<URI> metricsUris = new ArrayList<>();
      for (int index = 0; index < metricsSockets.size(); index++) {
        WebServer server =
            NodeMetricsServer.startServer(metricsSockets.get(index), nodes.get(index));
        resources.register(server::close);
        metricsUris.add(server.getUri());
      }
      // For several nodes, the launcher selects a collector that sizes the heap itself.
      if (nodeCount == 1) {
        HeapSizer.start();
      }
      for (QuorateNode node : nodes) {
        LOGGER.info(
            "Started node {} of network {}", node.getAddress(), node.getInvite().getNetworkId());
      }
      metricsUris.forEach(uri -> LOGGER.info("Serving metrics and health checks at {}", uri));
      CompletableFuture.anyOf(stopSignal, nodes.get(0).getRetirement()).join();
      if (!stopSignal.isDone()) {
        CompletableFuture.anyOf(stopSignal, retireNodes(nodes)).join();
      }
      if (stopSignal.isDone()) {
        ExitMessage.printMessage(() -> LOGGER.info("Stopping on {}", stopSignal.join()));
        shutDownNodes(nodes);
      } else {
        LOGGER.info("Stopping, because the node has left the network");
      }
    }
    return ExitCodes.SUCCESS;
  }

  /** A sibling that is left out may have the only copy of a shard. */
  private void checkNodeCount() {
    checkArgument(
        nodeCount >= 1 && nodeCount <= SiblingSlot.MAX_NODE_COUNT,
        "--nodes must be from 1 to %s, got %s",
        SiblingSlot.MAX_NODE_COUNT,
        nodeCount);
    Path directory = nodeOptions.getDataDirectory();
    checkArgument(
        !DataDirectory.isRetired(directory)
            || SiblingDirectories.findLastUnretired(directory) == null,
        "the node in %s is retired, but a sibling may still own shards; keep the directory, and run: quorate leave --data-directory %s",
        directory,
        directory);
    for (Path surplus : SiblingDirectories.listDirectories(directory, nodeCount)) {
      checkArgument(
          DataDirectory.isRetired(surplus),
          "--nodes %s leaves out a node that may own shards; start with the previous --nodes and, while that process runs, run: quorate leave --data-directory %s",
          nodeCount,
          surplus);
    }
  }

  private NodeConfig.Builder createConfig(int index) {
    return nodeOptions
        .createConfig(index)
        .setZone(zone)
        .setBandwidthLimitBytesPerSecond(
            bandwidthLimitBytesPerSecond == TransportOptions.UNLIMITED
                ? TransportOptions.UNLIMITED
                : LongMath.divide(bandwidthLimitBytesPerSecond, nodeCount, RoundingMode.UP))
        .setNetworkConditions(testOptions.createConditions());
  }

  private List<QuorateNode> startNodes(
      List<NodeConfig.Builder> configs, @Nullable Invite invite, Closer resources)
      throws IOException {
    List<QuorateNode> nodes = new ArrayList<>();
    for (NodeConfig.Builder config : configs) {
      PortMapping mapping = new PortMapping();
      resources.register(mapping::close);
      config.setMappedPortSource(mapping::getExternalPort);
      QuorateNode node =
          nodes.isEmpty()
              ? QuorateNode.start(config.setInvite(invite).build())
              : startSibling(nodes.get(0), nodes.size(), config);
      resources.register(node::close);
      nodes.add(node);
      if (mapsPort) {
        mapping.startMapping(node.getListenPort());
      }
    }
    return nodes;
  }

  private QuorateNode startSibling(QuorateNode firstNode, int index, NodeConfig.Builder config)
      throws IOException {
    Path directory = SiblingDirectories.getDirectory(nodeOptions.getDataDirectory(), index);
    if (DataDirectory.isRetired(directory)) {
      DataDirectory.clearRetiredDirectory(directory);
    }
    return firstNode.startSibling(index, config.setInvite(firstNode.getInvite()).build());
  }

  /**
   * The process cannot restart once its first node is retired, so the siblings leave too, on its
   * terms.
   */
  private static CompletableFuture<Void> retireNodes(List<QuorateNode> nodes)
      throws InterruptedException {
    for (QuorateNode node : nodes) {
      node.leave(Duration.ZERO);
    }
    return CompletableFuture.allOf(
        nodes.stream().map(QuorateNode::getRetirement).toArray(CompletableFuture[]::new));
  }

  /** Stops all nodes at once, so that none hands its shards to a sibling. */
  private static void shutDownNodes(List<QuorateNode> nodes) {
    ExecutorService threads = Executors.newCachedThreadPool();
    List<Future<?>> shutdowns = new ArrayList<>();
    for (QuorateNode node : nodes) {
      shutdowns.add(
          threads.submit(
              () -> {
                node.shutDown(HANDOFF_TIMEOUT);
                return node;
              }));
    }
    threads.shutdown();
    shutdowns.forEach(Futures::getUnchecked);
  }
}
