package org.quorate.protocol.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.Paths;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.LoggerFactory;

/** The state of the process that a lock file names, by its process ID and PID namespace. */
enum LockHolder {
  /** The file names no process, or one that does not have it open. */
  NONE,
  /** The process has the file open. */
  RUNNING,
  /** The process is in another container or of another user, or the system has no /proc. */
  UNKNOWN;

  private static final Path PROCESSES = Paths.get("/proc");
  private static final Pattern RECORD = Pattern.compile("(\\d+)( .+\\n)");
  static final int MAX_RECORD_BYTES = 128;

  /**
   * Names this process in {@code file}, above a line that no other holder writes. A full disk does
   * not prevent the lock itself.
   */
  static void recordHolder(Path file, FileChannel channel) throws IOException {
    byte[] record = (describeProcess() + UUID.randomUUID() + "\n").getBytes(UTF_8);
    try {
      channel.write(ByteBuffer.wrap(record), 0);
      channel.truncate(record.length);
    } catch (IOException exception) {
      if (!channel.isOpen()) {
        throw exception;
      }
      LoggerFactory.getLogger(LockHolder.class)
          .warn("Cannot write the process ID to {}: {}", file, exception.toString());
    }
  }

  /** Reads the content of the lock file into {@code buffer}, and returns that. */
  static ByteBuffer readRecord(FileChannel channel, ByteBuffer buffer) throws IOException {
    ((Buffer) buffer).clear();
    channel.read(buffer, 0);
    ((Buffer) buffer).flip();
    return buffer;
  }

  /** Returns the state of the process that {@code file} names, unless that is this one. */
  static LockHolder inspectHolder(Path file, FileChannel channel) throws IOException {
    String record =
        UTF_8.decode(readRecord(channel, ByteBuffer.allocate(MAX_RECORD_BYTES))).toString();
    if (record.isEmpty()) {
      return NONE;
    }
    String ownRecord = describeProcess();
    Matcher fields = RECORD.matcher(record);
    if (!fields.lookingAt() || !ownRecord.endsWith(fields.group(2))) {
      return UNKNOWN;
    }
    return record.startsWith(ownRecord) ? NONE : inspectDescriptors(fields.group(1), file);
  }

  private static LockHolder inspectDescriptors(String processId, Path file) {
    try (DirectoryStream<Path> descriptors =
        Files.newDirectoryStream(PROCESSES.resolve(processId).resolve("fd"))) {
      for (Path descriptor : descriptors) {
        if (refersToFile(descriptor, file)) {
          return RUNNING;
        }
      }
      return NONE;
    } catch (NoSuchFileException exception) {
      return NONE;
    } catch (IOException | DirectoryIteratorException exception) {
      return UNKNOWN;
    }
  }

  private static boolean refersToFile(Path descriptor, Path file) throws IOException {
    try {
      return Files.isSameFile(descriptor, file);
    } catch (NoSuchFileException exception) {
      // The process has closed the descriptor since it was listed.
      return false;
    }
  }

  private static String describeProcess() {
    try {
      return Files.readSymbolicLink(PROCESSES.resolve("self"))
          + " "
          + Files.readSymbolicLink(PROCESSES.resolve("self/ns/pid"))
          + "\n";
    } catch (IOException exception) {
      return "unknown\n";
    }
  }
}
