package org.quorate.node.storage;

import com.sun.jna.Function;
import com.sun.jna.LastErrorException;
import com.sun.jna.NativeLibrary;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A Linux {@code flock} on a directory. It belongs to one descriptor, so unlike a POSIX lock it
 * stays when the process closes another one, and needs no renewal by a process that may be paused.
 */
final class DescriptorLock implements Closeable {
  private static final String EXTRACTION_PROPERTY = "jna.tmpdir";
  private static final int O_RDONLY = 0;
  private static final int LOCK_EX = 2;
  private static final int LOCK_NB = 4;
  private static final int LOCK_UN = 8;
  private static final int EWOULDBLOCK = 11;

  private final NativeLibrary library;
  private final int descriptor;
  private boolean isClosed;

  private DescriptorLock(NativeLibrary library, Path directory) {
    this.library = library;
    descriptor = callFunction("open", directory.toString(), O_RDONLY);
  }

  /**
   * Locks {@code directory}; returns null if it is in use.
   *
   * @param libraryDirectory holds JNA's native library until it is loaded
   */
  static @Nullable DescriptorLock tryLockDirectory(Path directory, String libraryDirectory)
      throws IOException {
    DescriptorLock lock = null;
    try {
      lock = new DescriptorLock(loadLibrary(libraryDirectory), directory);
      lock.callFunction("flock", lock.descriptor, LOCK_EX | LOCK_NB);
      return lock;
    } catch (LastErrorException exception) {
      if (lock != null) {
        lock.callFunction("close", lock.descriptor);
      }
      if (exception.getErrorCode() == EWOULDBLOCK) {
        return null;
      }
      throw new IOException("cannot lock " + directory + ": " + exception.getMessage(), exception);
    }
  }

  /** Releases the lock. Idempotent. */
  @Override
  public synchronized void close() {
    if (!isClosed) {
      isClosed = true;
      // A child process shares the descriptor while it starts, so closing might not release it.
      callFunction("flock", descriptor, LOCK_UN);
      callFunction("close", descriptor);
    }
  }

  private int callFunction(String name, Object... arguments) {
    return library.getFunction(name, Function.THROW_LAST_ERROR).invokeInt(arguments);
  }

  private static synchronized NativeLibrary loadLibrary(String libraryDirectory)
      throws IOException {
    boolean setsProperty = System.getProperty(EXTRACTION_PROPERTY) == null;
    if (setsProperty) {
      System.setProperty(EXTRACTION_PROPERTY, libraryDirectory);
    }
    try {
      return NativeLibrary.getProcess();
    } catch (LinkageError error) {
      throw new IOException(
          "cannot load JNA's native library from "
              + System.getProperty(EXTRACTION_PROPERTY)
              + "; if that file system is full or mounted noexec, set the system property "
              + JdbcSqliteEngine.EXTRACTION_PROPERTY
              + " to another directory",
          error);
    } finally {
      if (setsProperty) {
        System.clearProperty(EXTRACTION_PROPERTY);
      }
    }
  }
}
