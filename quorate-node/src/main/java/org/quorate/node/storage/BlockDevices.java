package org.quorate.node.storage;

import com.google.common.collect.ImmutableList;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** What Linux's sysfs shows of the block devices under a directory. */
public final class BlockDevices {
  private BlockDevices() {}

  /** Returns the entry of the device of {@code path}, which has Unix attributes. May not exist. */
  public static Path findSysfsEntry(Path path, Path sysfsDirectory) throws IOException {
    long number = (Long) Files.getAttribute(path, "unix:dev");
    long major = number >> 8 & 0xfff;
    long minor = (number & 0xff) | (number >> 12 & 0xfff00);
    return sysfsDirectory.resolve("dev/block/" + major + ":" + minor);
  }

  /** Returns whether the volume of {@code path} has several devices, or does not show how many. */
  static boolean maySpanDevices(Path path, Path sysfsDirectory) throws IOException {
    Path entry = findSysfsEntry(path, sysfsDirectory);
    // Btrfs and ZFS manage their own devices, and an overlay hides its file system.
    // Bcachefs reports the number of its first device.
    return !Files.exists(entry)
        || hasSeveralDevices(entry)
        || Files.getFileStore(path).type().equals("bcachefs");
  }

  private static boolean hasSeveralDevices(Path entry) throws IOException {
    // A partition has the devices of its disk.
    Path disk = Files.exists(entry.resolve("partition")) ? entry.resolve("..") : entry;
    if (!Files.isDirectory(disk.resolve("slaves"))) {
      return false;
    }
    try (DirectoryStream<Path> stream = Files.newDirectoryStream(disk.resolve("slaves"))) {
      List<Path> devices = ImmutableList.copyOf(stream);
      return devices.size() > 1 || (devices.size() == 1 && hasSeveralDevices(devices.get(0)));
    }
  }
}
