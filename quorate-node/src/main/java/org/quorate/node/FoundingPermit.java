package org.quorate.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.Paths;
import java.util.UUID;
import org.quorate.node.storage.DataDirectory;
import org.quorate.node.storage.DataDirectory.TextFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file that lets one incarnation found a network. A volume snapshot can bring the file back, so
 * its use is recorded outside the volume, in memory, and it is valid only until the next boot.
 *
 * @param dataDirectory holds the file, with the boot ID and a random token
 * @param bootId empty if the system has none
 * @param markerDirectory gets an empty file for each used permit
 */
record FoundingPermit(Path dataDirectory, String bootId, Path markerDirectory) {
  private static final Logger LOGGER = LoggerFactory.getLogger(FoundingPermit.class);

  /** Returns the permit file of {@code dataDirectory} on this machine, which may be absent. */
  static FoundingPermit locatePermit(Path dataDirectory) {
    Path sharedMemory = Paths.get("/dev/shm");
    return new FoundingPermit(
        dataDirectory,
        readBootId(),
        Files.isWritable(sharedMemory)
            ? sharedMemory
            : Paths.get(System.getProperty("java.io.tmpdir")));
  }

  /** Writes a new permit, and invalidates an unused one. A node may be running in the directory. */
  void writePermit() throws IOException {
    takePermit();
    DataDirectory.writeText(dataDirectory, TextFile.FOUNDING, bootId + ":" + UUID.randomUUID());
  }

  /** Deletes the permit, and returns whether there was one that is of this boot and unused. */
  boolean takePermit() throws IOException {
    String text = DataDirectory.readText(dataDirectory, TextFile.FOUNDING);
    if (text == null) {
      return false;
    }
    DataDirectory.deleteText(dataDirectory, TextFile.FOUNDING);
    if (!text.startsWith(bootId + ":")) {
      LOGGER.info("The founding permit in {} is from another boot", dataDirectory);
      return false;
    }
    Path marker =
        markerDirectory.resolve("quorate-founding-" + Hashing.sha256().hashString(text, UTF_8));
    try {
      Files.createFile(marker);
    } catch (FileAlreadyExistsException exception) {
      LOGGER.warn("The founding permit in {} was used before, so it was restored", dataDirectory);
      return false;
    } catch (IOException exception) {
      LOGGER.warn("Cannot record the use of the founding permit: {}", exception.toString());
    }
    return true;
  }

  private static String readBootId() {
    try {
      return new String(Files.readAllBytes(Paths.get("/proc/sys/kernel/random/boot_id")), UTF_8)
          .trim();
    } catch (IOException exception) {
      return "";
    }
  }
}
