package org.quorate.node.storage;

import com.google.common.collect.ImmutableList;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;
import org.quorate.protocol.files.DurableFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds the disk space that a start needs, so that a node also starts on a full file system. Each
 * start has a file of its own, because Btrfs frees nothing of a partly truncated extent.
 */
final class ReserveFiles {
  /** Another program may take what one start has released. */
  private static final ImmutableList<String> FILE_NAMES = ImmutableList.of("reserve", "reserve-2");

  private static final Logger LOGGER = LoggerFactory.getLogger(ReserveFiles.class);

  /** Covers the native libraries, the index of SQLite's WAL and the first batches. */
  private static final int START_BYTES = 2 << 20;

  private ReserveFiles() {}

  /** Deletes one file in {@code directory} if a start lacks free space. */
  static void releaseSpace(Path directory) {
    if (directory.toFile().getUsableSpace() >= START_BYTES) {
      return;
    }
    try {
      for (String name : FILE_NAMES) {
        if (Files.deleteIfExists(directory.resolve(name))) {
          LOGGER.warn("The file system of {} is full, so this start uses its reserve", directory);
          DurableFiles.syncFile(directory);
          return;
        }
      }
    } catch (IOException exception) {
      LOGGER.warn("Cannot release the reserve of {}: {}", directory, exception.toString());
    }
  }

  /** Writes each file that is missing or has another size, unless that leaves little space. */
  static void reserveSpace(Path directory) {
    for (String name : FILE_NAMES) {
      Path file = directory.resolve(name);
      if (file.toFile().length() == START_BYTES
          || directory.toFile().getUsableSpace() < 3L * START_BYTES) {
        continue;
      }
      // A file system may store zeros or repeated blocks in no space.
      byte[] content = new byte[START_BYTES];
      ThreadLocalRandom.current().nextBytes(content);
      try {
        DurableFiles.replaceFile(file, new byte[0]);
        Files.write(file, content);
      } catch (IOException exception) {
        LOGGER.warn("Cannot write {}: {}", file, exception.toString());
      }
    }
  }

  static void deleteFiles(Path directory) throws IOException {
    for (String name : FILE_NAMES) {
      Files.deleteIfExists(directory.resolve(name));
    }
  }

  /** Returns {@code failure}, with its cause if the release has left no usable space. */
  static IOException explainFailure(Path directory, IOException failure) {
    if (directory.toFile().getUsableSpace() > 0) {
      return failure;
    }
    return new IOException(
        "the file system of "
            + directory
            + " has no space for this user; if it reserves blocks for root, as ext4 does, free"
            + " space until df shows some as available: "
            + failure.getMessage(),
        failure);
  }
}
