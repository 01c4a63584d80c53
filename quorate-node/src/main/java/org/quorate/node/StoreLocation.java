package org.quorate.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.Collections;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Identifies the volume and the machine of a data directory. A cloned volume has another device
 * number, and a cloned machine other hardware addresses. A reboot may change both too, so a change
 * is only evidence (R7).
 */
final class StoreLocation {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoreLocation.class);

  private StoreLocation() {}

  /** Returns a hash of the location of {@code dataDirectory}, which is never 0. */
  static long computeHash(Path dataDirectory) throws IOException {
    Object fileKey = Files.readAttributes(dataDirectory, BasicFileAttributes.class).fileKey();
    return Hashing.sha256().hashString(fileKey + " " + listHardwareAddresses(), UTF_8).asLong() | 1;
  }

  private static Set<String> listHardwareAddresses() {
    Set<String> addresses = new TreeSet<>();
    try {
      for (NetworkInterface device : Collections.list(NetworkInterface.getNetworkInterfaces())) {
        addresses.add(Arrays.toString(device.getHardwareAddress()));
      }
    } catch (SocketException exception) {
      LOGGER.debug("Cannot list the hardware addresses: {}", exception.toString());
    }
    return addresses;
  }
}
