package org.quorate.node.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A binding to SQLite 3.18 or later. The store supplies all SQL.
 *
 * <p>Every method throws {@link DamagedFileException} if SQLite reports a damaged file or schema,
 * and {@link IOException} for any other failure, such as a full disk. Statement arguments are
 * {@code Long}, {@code byte[]} or null.
 */
public interface SqliteEngine {
  /** Opens or creates the database {@code file} in write-ahead-log mode. */
  Connection openDatabase(Path file) throws IOException;

  /**
   * Adds the platform's own lock to a data {@code directory}, for which the JDK has only a POSIX
   * lock. Returns null if the directory is in use. The default is {@code flock} through JNA on
   * Linux, the only system whose PID namespaces hide a paused holder of the POSIX lock.
   *
   * @throws IOException if the lock is unavailable, as the default is on Android
   */
  default @Nullable Closeable tryLockDirectory(Path directory) throws IOException {
    try {
      return LinuxCalls.isLinux() ? DescriptorLock.tryLockDirectory(directory) : () -> {};
    } catch (NoClassDefFoundError error) {
      throw new IOException(
          "cannot lock "
              + directory
              + ": add JNA to the class path, or implement SqliteEngine.tryLockDirectory",
          error);
    }
  }

  /** One connection. It is used by one thread at a time, but not always by the same thread. */
  interface Connection extends Closeable {
    /** Executes a statement that returns no rows. */
    void execute(String sql, @Nullable Object... arguments) throws IOException;

    /** Executes a query or a pragma, and visits its rows until {@code visitor} returns false. */
    void query(String sql, RowVisitor visitor, @Nullable Object... arguments) throws IOException;

    /** Runs {@code body} in one transaction, which rolls back if {@code body} throws. */
    void runTransaction(TransactionBody body) throws IOException;
  }

  /** The current row of a query. Column indexes start at 0. */
  interface Row {
    /** Returns an integer column; 0 for SQL NULL. */
    long getLong(int columnIndex) throws IOException;

    /** Returns a blob column; null for SQL NULL. */
    byte @Nullable [] getBytes(int columnIndex) throws IOException;
  }

  /** Receives the rows of a query. It does not call the connection. */
  interface RowVisitor {
    /** Returns false to end the query. */
    boolean visitRow(Row row) throws IOException;
  }

  /** The statements of one transaction. */
  interface TransactionBody {
    /** Executes the statements. */
    void executeStatements() throws IOException;
  }
}
