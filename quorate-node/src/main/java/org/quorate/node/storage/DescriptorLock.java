package org.quorate.node.storage;

import com.sun.jna.LastErrorException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A Linux {@code flock} on a directory. It belongs to one descriptor, so unlike a POSIX lock it
 * stays when the process closes another one, and needs no renewal by a process that may be paused.
 */
final class DescriptorLock implements Closeable {
  private static final int LOCK_EX = 2;
  private static final int LOCK_NB = 4;
  private static final int LOCK_UN = 8;
  private static final int EWOULDBLOCK = 11;

  private final LinuxCalls calls;
  private final int descriptor;
  private boolean isClosed;

  private DescriptorLock(LinuxCalls calls, Path directory) {
    this.calls = calls;
    descriptor = calls.callFunction("open", directory.toString(), LinuxCalls.O_RDONLY);
  }

  /** Locks {@code directory}; returns null if it is in use. */
  static @Nullable DescriptorLock tryLockDirectory(Path directory) throws IOException {
    DescriptorLock lock = null;
    try {
      lock = new DescriptorLock(LinuxCalls.loadLibrary(directory), directory);
      lock.calls.callFunction("flock", lock.descriptor, LOCK_EX | LOCK_NB);
      return lock;
    } catch (LastErrorException exception) {
      if (lock != null) {
        lock.calls.callFunction("close", lock.descriptor);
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
      calls.callFunction("flock", descriptor, LOCK_UN);
      calls.callFunction("close", descriptor);
    }
  }
}
