package org.quorate.node.storage;

import com.sun.jna.Function;
import com.sun.jna.LastErrorException;
import com.sun.jna.NativeLibrary;
import com.sun.jna.NativeLong;
import java.io.IOException;
import java.nio.file.Path;

/** The functions of Linux's C library that the JDK lacks, through JNA. */
final class LinuxCalls {
  static final int O_RDONLY = 0;
  private static final int POSIX_FADV_DONTNEED = 4;
  private static final String EXTRACTION_PROPERTY = "jna.tmpdir";

  private final NativeLibrary library;

  private LinuxCalls(NativeLibrary library) {
    this.library = library;
  }

  static boolean isLinux() {
    return "Linux".equals(System.getProperty("os.name"));
  }

  /**
   * Loads JNA. Its native library stays in {@code directory} until it is loaded, unless a system
   * property names another directory.
   */
  static LinuxCalls loadLibrary(Path directory) throws IOException {
    // The monitor excludes JdbcSqliteEngine, which sets its property for a moment.
    synchronized (JdbcSqliteEngine.class) {
      boolean setsProperty = System.getProperty(EXTRACTION_PROPERTY) == null;
      if (setsProperty) {
        System.setProperty(
            EXTRACTION_PROPERTY,
            System.getProperty(JdbcSqliteEngine.EXTRACTION_PROPERTY, directory.toString()));
      }
      try {
        return new LinuxCalls(NativeLibrary.getProcess());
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

  /** Drops the clean pages of {@code file} from the page cache. */
  void evictFile(Path file) throws IOException {
    try {
      int descriptor = callFunction("open", file.toString(), O_RDONLY);
      NativeLong zero = new NativeLong(0);
      int errorNumber = callFunction("posix_fadvise", descriptor, zero, zero, POSIX_FADV_DONTNEED);
      callFunction("close", descriptor);
      if (errorNumber != 0) {
        throw new LastErrorException(errorNumber);
      }
    } catch (LastErrorException exception) {
      throw new IOException("cannot evict " + file + ": " + exception.getMessage(), exception);
    }
  }

  /** Throws {@link com.sun.jna.LastErrorException} if the function sets {@code errno}. */
  int callFunction(String name, Object... arguments) {
    return library.getFunction(name, Function.THROW_LAST_ERROR).invokeInt(arguments);
  }
}
