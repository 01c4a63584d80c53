package org.quorate.node.storage;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.ThreadLocalRandom;
import org.quorate.protocol.files.DurableFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Holds the disk space that a start needs, so that a node also starts on a full file system. */
final class ReserveFile {
  static final String FILE_NAME = "reserve";

  private static final Logger LOGGER = LoggerFactory.getLogger(ReserveFile.class);

  /** Covers the native libraries, the index of SQLite's WAL and the first batches. */
  private static final long START_BYTES = 2 << 20;

  /** Another program may take what one start has released. */
  private static final long RESERVE_BYTES = 2 * START_BYTES;

  private static final int CHUNK_BYTES = 64 * 1024;

  private ReserveFile() {}

  /** Shortens the file in {@code directory} until a start has enough free space. */
  static void releaseSpace(Path directory) {
    Path file = directory.resolve(FILE_NAME);
    long missingBytes = START_BYTES - directory.toFile().getUsableSpace();
    if (missingBytes > 0 && Files.exists(file)) {
      LOGGER.warn("The file system of {} is full, so this start uses its reserve", directory);
      try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
        channel.truncate(Math.max(channel.size() - missingBytes, 0)).force(/* metaData= */ true);
      } catch (IOException exception) {
        LOGGER.warn("Cannot truncate {}: {}", file, exception.toString());
      }
    }
  }

  /** Restores the size of the file in {@code directory}, unless that leaves less than it free. */
  static void reserveSpace(Path directory) {
    Path file = directory.resolve(FILE_NAME);
    long missingBytes = RESERVE_BYTES - file.toFile().length();
    if (missingBytes <= 0 || directory.toFile().getUsableSpace() < missingBytes + RESERVE_BYTES) {
      return;
    }
    try {
      if (!Files.exists(file)) {
        DurableFiles.replaceFile(file, new byte[0]);
      }
      try (OutputStream output = Files.newOutputStream(file, StandardOpenOption.APPEND)) {
        byte[] chunk = new byte[CHUNK_BYTES];
        for (; missingBytes > 0; missingBytes -= CHUNK_BYTES) {
          // A file system may store zeros or repeated blocks in no space.
          ThreadLocalRandom.current().nextBytes(chunk);
          output.write(chunk);
        }
      }
    } catch (IOException exception) {
      LOGGER.warn("Cannot write {}: {}", file, exception.toString());
    }
  }
}
