package org.quorate.cli;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.quorate.gateway.http.WebServer;
import org.quorate.gateway.metrics.NodeMetricsServer;
import org.quorate.node.NodeConfig;
import org.quorate.node.QuorateNode;
import org.quorate.transport.TransportOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "node",
    description = "Run one node until SIGINT or SIGTERM.",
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

  @Override
  public Integer call() throws IOException, InterruptedException {
    logOption.applyFormat();
    InetSocketAddress metricsSocket =
        metricsAddress == null ? null : NodeConfig.resolveAddress("metrics", metricsAddress);
    testOptions.watchInput();
    NodeConfig.Builder config =
        nodeOptions
            .createConfig()
            .setInvite(testOptions.selectInvite(inviteOption.findInvite()))
            .setDiskLimitBytes(diskLimitBytes)
            .setBandwidthLimitBytesPerSecond(bandwidthLimitBytesPerSecond)
            .setNetworkConditions(testOptions.createConditions());
    try (PortMapping mapping = new PortMapping();
        QuorateNode node =
            QuorateNode.start(config.setMappedPortSource(mapping::getExternalPort).build());
        WebServer metrics =
            metricsSocket == null ? null : NodeMetricsServer.startServer(metricsSocket, node)) {
      if (mapsPort) {
        mapping.startMapping(node.getListenPort());
      }
      HeapSizer.start();
      CompletableFuture<String> stopSignal = StopSignal.installHandlers(EXIT_TIMEOUT);
      LOGGER.info(
          "Started node {} of network {}", node.getAddress(), node.getInvite().getNetworkId());
      if (metrics != null) {
        LOGGER.info("Serving metrics and health checks at {}", metrics.getUri());
      }
      CompletableFuture.anyOf(stopSignal, node.getRetirement()).join();
      if (stopSignal.isDone()) {
        ExitMessage.printMessage(() -> LOGGER.info("Stopping on {}", stopSignal.join()));
        node.shutDown(HANDOFF_TIMEOUT);
      } else {
        LOGGER.info("Stopping, because the node has left the network");
      }
    }
    return ExitCodes.SUCCESS;
  }
}
