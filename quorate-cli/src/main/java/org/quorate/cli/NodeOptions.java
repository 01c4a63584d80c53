package org.quorate.cli;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.quorate.node.NodeConfig;
import picocli.CommandLine.Option;

/** The directory and addresses of a node. */
final class NodeOptions {
  @Option(
      names = "--data-directory",
      required = true,
      paramLabel = "DIR",
      description = "Holds the node's identity, invite and store. Created if needed.")
  private Path dataDirectory;

  @Option(
      names = "--listen",
      required = true,
      paramLabel = "HOST:PORT",
      description = "UDP address to bind.")
  private String listenAddress;

  @Option(
      names = "--advertise",
      paramLabel = "HOST:PORT",
      description =
          "Address at which peers reach this node, or an IPv4 and an IPv6 one with a comma between. Default: learned from the peers.")
  private @Nullable String advertiseAddress;

  NodeConfig.Builder createConfig() {
    NodeConfig.Builder config =
        NodeConfig.newBuilder().setDataDirectory(dataDirectory).setListenAddress(listenAddress);
    return advertiseAddress == null ? config : config.setAdvertiseAddress(advertiseAddress);
  }
}
