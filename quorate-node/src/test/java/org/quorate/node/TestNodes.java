package org.quorate.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import org.quorate.transport.PortReservation;

/**
 * Configures nodes that keep their ports across restarts. Any socket on the machine may take an
 * ephemeral port while its node is stopped, and the invites then name a wrong address.
 */
public final class TestNodes {
  private TestNodes() {}

  /** Returns the configuration of a loopback node on the port of {@link #reservePort}. */
  public static NodeConfig.Builder createConfig(Path directory) {
    return NodeConfig.newBuilder()
        .setDataDirectory(reservePort(directory))
        .setListenAddress("127.0.0.1:0");
  }

  /**
   * Stores a reserved port in {@code directory} unless it has a port, and returns {@code
   * directory}. A node with listen port 0 prefers the stored port.
   */
  public static Path reservePort(Path directory) {
    Path portFile = directory.resolve("port");
    try {
      if (!Files.exists(portFile)) {
        int port = PortReservation.reservePorts(InetAddress.getLoopbackAddress(), 1).getFirstPort();
        Files.createDirectories(directory);
        Files.writeString(portFile, Integer.toString(port));
      }
      return directory;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
