package org.quorate.node.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.quorate.protocol.files.DurableFiles;

/**
 * Tells a store from a copy of it. A restore that keeps the inode numbers and modification times
 * passes, and is left to {@link BatchFile} (R7).
 */
final class StoreMarker {
  private static final String FILE_NAME = "marker";

  private final Path storeDirectory;
  private final Path file;

  StoreMarker(Path storeDirectory) {
    this.storeDirectory = storeDirectory;
    file = storeDirectory.resolve(FILE_NAME);
  }

  /** Returns the identity of the directory and a hash of its marker file. */
  String readFingerprint() throws IOException {
    return readIdentity(storeDirectory) + " " + readHash();
  }

  /**
   * Returns what a restore into the same directory changes, and the store never does: the marker's
   * modification time, which {@code cp} sets, and the identity of the sequence file, which {@code
   * rsync} replaces. The time is in seconds, to which a backup tool may truncate it.
   */
  String readFileState() throws IOException {
    return Files.getLastModifiedTime(file).toInstant().getEpochSecond()
        + " "
        + readIdentity(storeDirectory.resolve(SequenceFile.FILE_NAME));
  }

  /** Returns true if the store shows no sign of having been copied. */
  boolean matchesFingerprint(String recordedFingerprint) throws IOException {
    // Release 0.1.0 recorded the inode number and the change time of the file before the hash.
    return Files.exists(file)
        && recordedFingerprint.endsWith(" " + readHash())
        && (matchesDirectory(recordedFingerprint)
            || recordedFingerprint.startsWith(readIdentity(file) + " "));
  }

  boolean matchesDirectory(String recordedFingerprint) throws IOException {
    return recordedFingerprint.startsWith(readIdentity(storeDirectory) + " ");
  }

  /**
   * Durably creates a marker that matches no recorded fingerprint.
   *
   * @param isConfirmed whether an operator has confirmed that this store replaces its original
   */
  void replaceMarker(boolean isConfirmed) throws IOException {
    String prefix = isConfirmed ? formatConfirmation() + readDirectoryBirthNanos() + " " : "";
    String content = prefix + UUID.randomUUID();
    DurableFiles.replaceFile(file, content.getBytes(UTF_8));
  }

  /** Returns whether the marker was created as confirmed in this directory, and not in another. */
  boolean isConfirmed() throws IOException {
    String content = Files.exists(file) ? new String(Files.readAllBytes(file), UTF_8) : "";
    Matcher matcher =
        Pattern.compile(Pattern.quote(formatConfirmation()) + "(\\d+) ").matcher(content);
    Long birthNanos = matcher.lookingAt() ? Longs.tryParse(matcher.group(1)) : null;
    return birthNanos != null && !BirthTimes.areDifferent(birthNanos, readDirectoryBirthNanos());
  }

  /** XFS gives the same inode number to the same path on each new volume. */
  long readDirectoryBirthNanos() {
    return BirthTimes.readNanos(storeDirectory, storeDirectory);
  }

  private String formatConfirmation() throws IOException {
    return "confirmed " + readIdentity(storeDirectory) + " ";
  }

  private HashCode readHash() throws IOException {
    return Hashing.sha256().hashBytes(Files.readAllBytes(file));
  }

  /**
   * Returns the inode number of {@code path}, or its real path if the file system has none. The
   * device number is omitted, because a reboot may change it.
   */
  static Object readIdentity(Path path) throws IOException {
    return path.getFileSystem().supportedFileAttributeViews().contains("unix")
        ? Files.getAttribute(path, "unix:ino")
        : path.toRealPath();
  }
}
