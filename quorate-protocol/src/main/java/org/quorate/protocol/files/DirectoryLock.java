package org.quorate.protocol.files;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The exclusive use of a directory, until {@link #close} or the end of the process.
 *
 * <p>POSIX drops a process's lock when the process closes any descriptor of the file, as an
 * application does when it reads its own files for a backup. So the file also names its {@link
 * LockHolder}, and the holder renews the lock for contenders that cannot inspect its process. Such
 * a contender can still take the lock of a paused holder, which {@link #verifyHolder} detects and a
 * {@link NativeLocker} prevents.
 */
public final class DirectoryLock implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(DirectoryLock.class);
  private static final long RENEWAL_INTERVAL_MILLIS = 1_000;

  /** Keeps a second attempt of this process from opening and closing the lock file. */
  private static final Set<Path> LOCKED_FILES = ConcurrentHashMap.newKeySet();

  /** Thrown once another process has taken the lock. */
  public static final class LostLockException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    private LostLockException(Path file) {
      super("another process has taken, overwritten or deleted the lock " + file);
    }
  }

  /** Takes a second lock, which a paused holder keeps. */
  public interface NativeLocker {
    /** Returns the lock on {@code directory}, or null if it is in use. */
    @Nullable Closeable tryLockDirectory(Path directory) throws IOException;
  }

  private final Path file;
  private final Closeable nativeLock;
  private final FileChannel channel;
  private final ByteBuffer ownRecord = ByteBuffer.allocate(LockHolder.MAX_RECORD_BYTES);

  /** Direct, because a node checks its lock several times for each sync. Guarded by itself. */
  private final ByteBuffer recordBuffer = ByteBuffer.allocateDirect(LockHolder.MAX_RECORD_BYTES);

  private final @Nullable Object fileKey;
  private final CountDownLatch closeSignal = new CountDownLatch(1);

  /** Covers byte 0 or byte 1. A contender needs both, so a renewal leaves no gap. */
  private FileLock fileLock;

  private DirectoryLock(Path file, FileChannel channel, FileLock fileLock, Closeable nativeLock)
      throws IOException {
    this.file = file;
    this.nativeLock = nativeLock;
    LockHolder.readRecord(channel, ownRecord);
    fileKey = readFileKey();
    this.channel = channel;
    this.fileLock = fileLock;
  }

  /**
   * Locks the file {@code lock} in the existing {@code directory}; returns null if it is in use.
   * Takes 2 s if the previous holder did not release it and cannot be inspected.
   */
  public static @Nullable DirectoryLock tryLockDirectory(Path directory) throws IOException {
    return tryLockDirectory(directory, unused -> () -> {});
  }

  /** Like the other overload, and also holds the lock of {@code locker}. */
  public static @Nullable DirectoryLock tryLockDirectory(Path directory, NativeLocker locker)
      throws IOException {
    Path file = directory.toRealPath().resolve("lock");
    if (!LOCKED_FILES.add(file)) {
      return null;
    }
    FileChannel channel = null;
    Closeable nativeLock = null;
    DirectoryLock lock = null;
    try {
      channel = FileChannel.open(file, CREATE, READ, WRITE);
      FileLock fileLock = tryLockUnusedFile(file, channel);
      // This precedes the record, whose change would stop a paused holder for good.
      nativeLock = fileLock == null ? null : locker.tryLockDirectory(directory);
      if (fileLock != null && nativeLock != null) {
        LockHolder.recordHolder(file, channel);
        lock = new DirectoryLock(file, channel, fileLock, nativeLock);
        Thread renewer = new Thread(lock::renewUntilClosed, "quorate-directory-lock");
        renewer.setDaemon(true);
        renewer.start();
      }
      return lock;
    } finally {
      if (lock == null) {
        releaseLock(file, channel, nativeLock);
      }
    }
  }

  /**
   * Throws {@link LostLockException} if another process has held the lock since this one took it.
   * Otherwise every later holder sees what this process has written so far. Thread-safe.
   */
  public void verifyHolder() {
    try {
      // After a deletion, a contender locks a new file of the same name.
      if (!hasOwnRecord() || !Objects.equals(readFileKey(), fileKey)) {
        throw new LostLockException(file);
      }
    } catch (NoSuchFileException exception) {
      throw new LostLockException(file);
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot read " + file, exception);
    }
  }

  /** Releases the lock. Idempotent. */
  @Override
  public synchronized void close() throws IOException {
    if (closeSignal.getCount() == 0) {
      return;
    }
    closeSignal.countDown();
    try {
      if (hasOwnRecord()) {
        channel.truncate(0);
      }
    } catch (IOException exception) {
      LOGGER.debug("Cannot clear the holder in {}", file, exception);
    }
    releaseLock(file, channel, nativeLock);
  }

  private @Nullable Object readFileKey() throws IOException {
    return Files.readAttributes(file, BasicFileAttributes.class).fileKey();
  }

  private boolean hasOwnRecord() throws IOException {
    synchronized (recordBuffer) {
      return LockHolder.readRecord(channel, recordBuffer).equals(ownRecord);
    }
  }

  private static @Nullable FileLock tryLockUnusedFile(Path file, FileChannel channel)
      throws IOException {
    FileLock fileLock = tryLockBothBytes(channel);
    if (fileLock == null) {
      return null;
    }
    return switch (LockHolder.inspectHolder(file, channel)) {
      case NONE -> fileLock;
      case RUNNING -> null;
      case UNKNOWN -> {
        fileLock.release();
        Uninterruptibles.sleepUninterruptibly(2 * RENEWAL_INTERVAL_MILLIS, MILLISECONDS);
        yield tryLockBothBytes(channel);
      }
    };
  }

  private static @Nullable FileLock tryLockBothBytes(FileChannel channel) throws IOException {
    try (FileLock firstByte = channel.tryLock(0, 1, /* shared= */ false)) {
      return firstByte == null ? null : channel.tryLock(1, 1, /* shared= */ false);
    }
  }

  private void renewUntilClosed() {
    while (!Uninterruptibles.awaitUninterruptibly(
        closeSignal, RENEWAL_INTERVAL_MILLIS, MILLISECONDS)) {
      renewLock();
    }
  }

  private synchronized void renewLock() {
    try {
      FileLock next =
          channel.isOpen()
              ? channel.tryLock(1 - fileLock.position(), 1, /* shared= */ false)
              : null;
      if (next != null) {
        fileLock.release();
        fileLock = next;
      }
    } catch (IOException exception) {
      LOGGER.warn("Cannot renew the lock on {}: {}", file, exception.toString());
    }
  }

  private static void releaseLock(
      Path file, @Nullable FileChannel channel, @Nullable Closeable nativeLock) throws IOException {
    try (channel) {
      if (nativeLock != null) {
        nativeLock.close();
      }
    } finally {
      LOCKED_FILES.remove(file);
    }
  }
}
