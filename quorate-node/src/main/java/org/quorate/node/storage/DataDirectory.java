package org.quorate.node.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.files.DirectoryLock;
import org.quorate.protocol.files.DurableFiles;
import org.quorate.protocol.runtime.Scheduler;

/** The files of one node, locked against every other node. See docs/storage.md for the layout. */
public final class DataDirectory implements Closeable {

  private static final String STORE_NAME = "store";
  private static final String LATEST_DAMAGED_NAME = "damaged-1";
  private static final String PREVIOUS_DAMAGED_NAME = "damaged-2";
  private static final ImmutableList<String> DAMAGED_DATA_NAMES =
      ImmutableList.of(
          LATEST_DAMAGED_NAME,
          PREVIOUS_DAMAGED_NAME,
          STORE_NAME + "/" + RowTableOpener.DAMAGED_PAGES_NAME);

  /** The small text files beside the store. */
  public enum TextFile {
    /** The node's private key. */
    IDENTITY("identity"),
    /** The machine ID of a sibling. */
    MACHINE("machine"),
    /** The invite of the node's network. */
    INVITE("invite"),
    /** The UDP port that the operating system last chose for a listen port of 0. */
    PORT("port"),
    /** The addresses of the latest start, and the secret that authorizes a request to leave. */
    CONTROL("control"),
    /** The invite of a network whose creation has not finished. */
    PENDING_INVITE("invite.pending"),
    /** The time of the restore that has created the network, and the invite that it replaces. */
    REPLACED_INVITE("replaced-invite"),
    /** Lets one incarnation found the network, which awaits its owners. */
    FOUNDING("founding"),
    /** Present once the node has left its network for good; holds the time. */
    RETIRED("retired");

    private final String fileName;

    TextFile(String fileName) {
      this.fileName = fileName;
    }
  }

  /** Thrown if another node has locked the directory. */
  public static final class InUseException extends IOException {
    private static final long serialVersionUID = 1;

    private InUseException(String message) {
      super(message);
    }
  }

  private final Path path;
  private final Path storeDirectory;
  private final DirectoryLock lock;

  private DataDirectory(Path path, DirectoryLock lock) {
    this.path = path;
    this.lock = lock;
    storeDirectory = path.resolve(STORE_NAME);
  }

  /**
   * Creates {@code directory} if necessary, and locks it until {@link #close} or the process's end.
   *
   * @throws IOException if another node uses the directory, or it is inaccessible
   */
  public static DataDirectory lockDirectory(Path directory) throws IOException {
    return lockDirectory(directory, new JdbcSqliteEngine());
  }

  /** Like the other overload, for a store on {@code engine}. */
  public static DataDirectory lockDirectory(Path directory, SqliteEngine engine)
      throws IOException {
    try {
      DurableFiles.createDirectory(directory);
    } catch (IOException exception) {
      throw new IOException(
          "cannot create data directory " + directory + ": " + exception, exception);
    }
    Path path = directory.toRealPath();
    // The lock already needs space, for its native library.
    ReserveFiles.releaseSpace(path);
    DirectoryLock lock;
    try {
      lock = DirectoryLock.tryLockDirectory(path, engine::tryLockDirectory);
    } catch (IOException exception) {
      throw ReserveFiles.explainFailure(path, exception);
    }
    if (lock == null) {
      throw new InUseException("data directory " + path + " is in use by another node");
    }
    return new DataDirectory(path, lock);
  }

  /** See {@link DirectoryLock#verifyHolder}. */
  public void verifyLock() {
    lock.verifyHolder();
  }

  /** Returns the directory's real path. */
  public Path getPath() {
    return path;
  }

  /**
   * Returns the content of {@code file} without surrounding white space, or null if it is absent.
   */
  public @Nullable String readText(TextFile file) throws IOException {
    return readText(path, file);
  }

  /** Like the other overload, for a {@code directory} that a running node may have locked. */
  public static @Nullable String readText(Path directory, TextFile file) throws IOException {
    Path filePath = directory.resolve(file.fileName);
    return Files.exists(filePath) ? new String(Files.readAllBytes(filePath), UTF_8).trim() : null;
  }

  /** Atomically and durably stores {@code text}, owner-only, unless {@code file} already has it. */
  public void writeText(TextFile file, String text) throws IOException {
    if (!text.equals(readText(file))) {
      writeText(path, file, text);
    }
  }

  /** Like the other overload, for a {@code directory} that a running node may have locked. */
  public static void writeText(Path directory, TextFile file, String text) throws IOException {
    DurableFiles.replaceFile(directory.resolve(file.fileName), (text + "\n").getBytes(UTF_8));
  }

  /** Durably deletes {@code file} in {@code directory}, if it exists. */
  public static void deleteText(Path directory, TextFile file) throws IOException {
    Files.deleteIfExists(directory.resolve(file.fileName));
    DurableFiles.syncFile(directory);
  }

  /** Atomically and durably replaces {@code target} with {@code source}. */
  public void moveText(TextFile source, TextFile target) throws IOException {
    DurableFiles.moveFile(path.resolve(source.fileName), path.resolve(target.fileName));
  }

  /** Returns true if the directory has a store, even an empty one. */
  public boolean hasStore() {
    return hasStore(path);
  }

  /** Returns the inode number of {@code path}, or its real path on a file system that has none. */
  public static String readInode(Path path) throws IOException {
    return StoreMarker.readIdentity(path).toString();
  }

  /** Returns true if the node in {@code directory} has left its network for good. */
  public static boolean isRetired(Path directory) {
    return Files.exists(directory.resolve(TextFile.RETIRED.fileName));
  }

  /**
   * Prepares the retired {@code directory} for a new node. Keeps the records that are set aside.
   */
  public static void clearRetiredDirectory(Path directory) throws IOException {
    Path marker = directory.resolve(TextFile.RETIRED.fileName);
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory)) {
      for (Path entry : entries) {
        if (!entry.equals(marker) && !entry.equals(getArchivePath(directory))) {
          DurableFiles.deleteDirectory(entry);
        }
      }
    }
    // The marker is last, so that the retired identity never starts again.
    DurableFiles.syncFile(directory);
    Files.delete(marker);
  }

  /** Returns where the node in {@code directory} sets records aside. Nothing deletes them. */
  public static Path getArchivePath(Path directory) {
    return directory.resolve("set-aside");
  }

  /** Like the other overload, without locking {@code directory}. */
  public static boolean hasStore(Path directory) {
    return Files.exists(directory.resolve(STORE_NAME));
  }

  /**
   * Opens or creates the store as {@link SqliteStorage#open} does, and checks its marker.
   *
   * @param networkId identifies the network without revealing its secret
   * @throws IllegalArgumentException if the store belongs to another network
   */
  public OpenedStore openStore(
      ByteString networkId, StoreOptions options, Scheduler scheduler, Executor loop)
      throws IOException {
    ReserveFiles.reserveSpace(path);
    SqliteStorage storage =
        SqliteStorage.open(
            storeDirectory,
            options,
            scheduler,
            loop,
            RedoLog.Syncer.FDATASYNC,
            UnreadableBlocks.Reader.DEFAULT,
            this::verifyLock);
    try {
      return new OpenedStore(storage, storeDirectory, networkId);
    } catch (IOException | RuntimeException exception) {
      storage.close();
      throw exception;
    }
  }

  /**
   * Moves the closed store to the returned path. Of earlier damaged stores it keeps the first,
   * because the later ones started empty.
   */
  public Path quarantineStore() throws IOException {
    verifyLock();
    Path latestCopy = path.resolve(LATEST_DAMAGED_NAME);
    Path previousCopy = path.resolve(PREVIOUS_DAMAGED_NAME);
    if (Files.exists(previousCopy)) {
      DurableFiles.deleteDirectory(latestCopy);
    } else if (Files.exists(latestCopy)) {
      DurableFiles.moveFile(latestCopy, previousCopy);
    }
    DurableFiles.moveFile(storeDirectory, latestCopy);
    return latestCopy;
  }

  /** Returns whether a quarantined store or the remains of damaged pages exist. */
  public boolean hasDamagedData() {
    return hasDamagedData(path);
  }

  /** Like the other overload, without locking {@code directory}. */
  public static boolean hasDamagedData(Path directory) {
    return DAMAGED_DATA_NAMES.stream().anyMatch(name -> Files.exists(directory.resolve(name)));
  }

  /** Deletes the quarantined stores and the remains of damaged pages. */
  public void deleteDamagedData() throws IOException {
    verifyLock();
    for (String name : DAMAGED_DATA_NAMES) {
      DurableFiles.deleteDirectory(path.resolve(name));
    }
  }

  /**
   * Deletes the store, which must be closed. Damaged data that no repair has deleted may have the
   * last copy of a record, so it moves to the {@linkplain #getArchivePath archive}.
   */
  public void deleteStores() throws IOException {
    verifyLock();
    if (hasDamagedData()) {
      Path archive = getArchivePath(path);
      DurableFiles.createDirectory(archive);
      Path target = Files.createTempDirectory(archive, "damaged-");
      DurableFiles.syncFile(archive);
      for (String name : DAMAGED_DATA_NAMES) {
        Path source = path.resolve(name);
        if (Files.exists(source)) {
          Files.move(source, target.resolve(source.getFileName()));
        }
      }
      DurableFiles.syncFile(target);
    }
    DurableFiles.deleteDirectory(storeDirectory);
    ReserveFiles.deleteFiles(path);
    DurableFiles.syncFile(path);
  }

  /** Releases the lock. */
  @Override
  public void close() throws IOException {
    lock.close();
  }

  /**
   * Makes the store count as a copy at its next start, so that it resumes no replica, and confirms
   * that it replaces its original.
   */
  public void markStoreAsCopy() throws IOException {
    new StoreMarker(storeDirectory).replaceMarker(/* isConfirmed= */ true);
  }
}
