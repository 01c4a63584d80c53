package org.quorate.node.storage;

import com.sun.jna.Function;
import com.sun.jna.NativeLibrary;
import java.io.IOException;
import java.nio.file.Path;

/** The functions of Linux's C library that the JDK lacks, through JNA. */
final class LinuxCalls {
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

  /** Throws {@link com.sun.jna.LastErrorException} if the function sets {@code errno}. */
  int callFunction(String name, Object... arguments) {
    return library.getFunction(name, Function.THROW_LAST_ERROR).invokeInt(arguments);
  }
}
