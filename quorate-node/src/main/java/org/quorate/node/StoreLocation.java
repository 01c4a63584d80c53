package org.quorate.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.Paths;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.quorate.node.storage.BlockDevices;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Identifies the volume and the machine of a data directory. A cloned volume has another device
 * number, and a cloned machine other hardware addresses. A reboot may change both too, so a change
 * is only evidence (R7).
 */
final class StoreLocation {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoreLocation.class);

  /** Linux's NET_ADDR_PERM, which the interface of a virtual machine has too. */
  private static final String PERMANENT_TYPE = "0";

  private StoreLocation() {}

  /** Returns a hash of the location of {@code dataDirectory}, which is never 0. */
  static long computeHash(Path dataDirectory) throws IOException {
    Object fileKey = Files.readAttributes(dataDirectory, BasicFileAttributes.class).fileKey();
    return Hashing.sha256()
            .hashString(fileKey + " " + listHardwareAddresses(Paths.get("/sys/class/net")), UTF_8)
            .asLong()
        | 1;
  }

  /**
   * Returns a hash of the serial numbers of the machine and of the disk of {@code dataDirectory},
   * or 0 if {@code sysfsDirectory} shows none. A container sees those of its host, so they stay
   * when it is recreated, and change when its host is cloned.
   */
  static long hashSerialNumbers(Path dataDirectory, Path sysfsDirectory) throws IOException {
    if (!Files.isDirectory(sysfsDirectory)) {
      return 0;
    }
    List<Path> files = new ArrayList<>();
    files.add(sysfsDirectory.resolve("class/dmi/id/product_uuid"));
    if (dataDirectory.getFileSystem().supportedFileAttributeViews().contains("unix")) {
      Path device = BlockDevices.findSysfsEntry(dataDirectory, sysfsDirectory);
      for (String name : List.of("serial", "wwid", "device/serial", "device/wwid")) {
        files.add(device.resolve(name));
        // The parent of a partition is its disk.
        files.add(device.resolve("..").resolve(name));
      }
    }
    StringBuilder serialNumbers = new StringBuilder();
    for (Path file : files) {
      try {
        serialNumbers.append(new String(Files.readAllBytes(file), UTF_8).trim());
      } catch (IOException exception) {
        LOGGER.debug("Cannot read a serial number: {}", exception.toString());
      }
    }
    return serialNumbers.length() == 0
        ? 0
        : Hashing.sha256().hashString(serialNumbers, UTF_8).asLong() | 1;
  }

  /**
   * Omits the addresses that {@code sysfsDirectory} shows as set by software, as a container's are.
   */
  static Set<String> listHardwareAddresses(Path sysfsDirectory) {
    Set<String> addresses = new TreeSet<>();
    try {
      for (NetworkInterface device : Collections.list(NetworkInterface.getNetworkInterfaces())) {
        Path typeFile = sysfsDirectory.resolve(device.getName()).resolve("addr_assign_type");
        if (!Files.isReadable(typeFile) || Files.readAllLines(typeFile).contains(PERMANENT_TYPE)) {
          addresses.add(Arrays.toString(device.getHardwareAddress()));
        }
      }
    } catch (IOException exception) {
      LOGGER.debug("Cannot list the hardware addresses: {}", exception.toString());
    }
    return addresses;
  }
}
