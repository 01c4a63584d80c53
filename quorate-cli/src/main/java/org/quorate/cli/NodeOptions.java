package org.quorate.cli;

import java.nio.file.Path;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.quorate.node.NodeConfig;
import picocli.CommandLine.Option;

/** The directory and addresses of a node. */
final class NodeOptions {
  private static final Pattern PORT = Pattern.compile(":0*([1-9][0-9]{0,4})(?=,|$)");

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

  Path getDataDirectory() {
    return dataDirectory;
  }

  NodeConfig.Builder createConfig() {
    return createConfig(/* index= */ 0);
  }

  /** Returns the directory and the addresses of the machine's node {@code index}. */
  NodeConfig.Builder createConfig(int index) {
    NodeConfig.Builder config =
        NodeConfig.newBuilder()
            .setDataDirectory(SiblingDirectories.getDirectory(dataDirectory, index))
            .setListenAddress(offsetPorts(listenAddress, index));
    return advertiseAddress == null
        ? config
        : config.setAdvertiseAddress(offsetPorts(advertiseAddress, index));
  }

  /** Adds {@code offset} to each port but 0 in a comma-separated list of HOST:PORT. */
  static String offsetPorts(String addresses, int offset) {
    return PORT.matcher(addresses)
        .replaceAll(match -> ":" + (Integer.parseInt(match.group(1)) + offset));
  }
}
