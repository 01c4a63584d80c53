package org.quorate.testkit.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Streams;
import com.google.common.io.Files;
import com.sun.management.OperatingSystemMXBean;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.quorate.transport.PortReservation;

/**
 * The files and addresses of a {@link LocalCluster}.
 *
 * @param hosts the addresses that the nodes listen on
 * @param basePort the port of node 0; node {@code i} listens on {@code basePort + i}
 */
public record ClusterLayout(Path directory, AddressRange hosts, int basePort, int nodeCount) {
  /** The most node processes on one machine. */
  public static final int MAX_NODE_COUNT = 2_000;

  private static final long MIN_NODE_MEBIBYTES = 100;
  private static final int MAX_PORT = 65_535;

  /** Validates the fields. */
  public ClusterLayout {
    checkArgument(
        nodeCount >= 1 && nodeCount <= MAX_NODE_COUNT,
        "node count must be between 1 and %s on one machine, got %s",
        MAX_NODE_COUNT,
        nodeCount);
    checkArgument(
        basePort >= 1 && basePort <= MAX_PORT + 1 - nodeCount,
        "base port of %s nodes must be between 1 and %s, got %s",
        nodeCount,
        MAX_PORT + 1 - nodeCount,
        basePort);
    directory = directory.toAbsolutePath();
  }

  /** Creates a layout whose nodes all listen on {@code host}. */
  public ClusterLayout(Path directory, InetAddress host, int basePort, int nodeCount) {
    this(directory, new AddressRange(host, 1), basePort, nodeCount);
  }

  /** Returns a layout on a random range of free ports, which are reserved for this process. */
  public static ClusterLayout createOnFreePorts(Path directory, InetAddress host, int nodeCount)
      throws IOException {
    ClusterLayout validated = new ClusterLayout(directory, host, /* basePort= */ 1, nodeCount);
    int basePort = PortReservation.reservePorts(host, validated.nodeCount()).getFirstPort();
    return new ClusterLayout(directory, host, basePort, nodeCount);
  }

  /**
   * Refuses a cluster that would exhaust this machine's memory.
   *
   * @throws IllegalArgumentException if the machine has less than 100 MiB for each node
   */
  public void checkMemory() {
    long memoryMebibytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
    checkArgument(
        nodeCount * MIN_NODE_MEBIBYTES <= memoryMebibytes,
        "%s node processes need at least %s MiB each, but this machine has %s MiB; use fewer nodes or a lower --scale",
        nodeCount,
        MIN_NODE_MEBIBYTES,
        memoryMebibytes);
  }

  /** Returns the file that holds an invite with the addresses of running nodes. */
  public Path getInviteFile() {
    return directory.resolve("invite");
  }

  /** Returns the data directory of node {@code index}. */
  public Path getNodeDirectory(int index) {
    return directory.resolve("node-" + index);
  }

  /** Returns the file that holds the process ID of node {@code index}. */
  public Path getPidFile(int index) {
    return directory.resolve("node-" + index + ".pid");
  }

  /** Returns the file to which node {@code index} appends its output. */
  public Path getLogFile(int index) {
    return directory.resolve("node-" + index + ".log");
  }

  /** Returns the size of the nodes' data directories. A file deleted meanwhile counts as empty. */
  public long readDiskBytes() {
    List<File> roots =
        IntStream.range(0, nodeCount).mapToObj(index -> getNodeDirectory(index).toFile()).toList();
    return Streams.stream(Files.fileTraverser().breadthFirst(roots)).mapToLong(File::length).sum();
  }
}
