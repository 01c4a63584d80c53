package org.quorate.node.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;

/** The times at which a store's inodes were created. Unlike their numbers, these do not repeat. */
final class BirthTimes {
  private static final int AT_FDCWD = -100;
  private static final int STATX_BTIME = 0x800;
  private static final int STATX_BYTES = 256;
  private static final int BIRTH_SECONDS_OFFSET = 80;
  private static final int BIRTH_NANOS_OFFSET = 88;

  private BirthTimes() {}

  /** Returns whether both times are known, and differ. */
  static boolean areDifferent(long firstNanos, long secondNanos) {
    return firstNanos != 0 && secondNanos != 0 && firstNanos != secondNanos;
  }

  /** Returns the birth time of {@code file} in nanoseconds, or 0 unless Linux reports one. */
  static long readNanos(Path file, Path storeDirectory) {
    if (!LinuxCalls.isLinux()) {
      return 0;
    }
    ByteBuffer status = ByteBuffer.allocateDirect(STATX_BYTES).order(ByteOrder.nativeOrder());
    try {
      LinuxCalls.loadLibrary(storeDirectory)
          .callFunction("statx", AT_FDCWD, file.toString(), /* flags */ 0, STATX_BTIME, status);
    } catch (IOException | RuntimeException | LinkageError exception) {
      // Android has no JNA, and a C library before glibc 2.28 has no statx.
      LoggerFactory.getLogger(BirthTimes.class).debug("{} has no birth time", file, exception);
      return 0;
    }
    return (status.getInt(0) & STATX_BTIME) == 0
        ? 0
        : status.getLong(BIRTH_SECONDS_OFFSET) * 1_000_000_000 + status.getInt(BIRTH_NANOS_OFFSET);
  }
}
