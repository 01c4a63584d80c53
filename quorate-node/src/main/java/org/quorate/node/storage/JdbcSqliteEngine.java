package org.quorate.node.storage;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quorate.node.storage.SqliteEngine.Connection;
import org.quorate.protocol.files.DurableFiles;
import org.quorate.protocol.transaction.TransactionBody;
import org.quorate.protocol.wire.Row;
import org.sqlite.SQLiteConfig;
import org.sqlite.SQLiteConnection;
import org.sqlite.SQLiteErrorCode;
import org.sqlite.SQLiteJDBCLoader;

/** SQLite from the sqlite-jdbc library, for desktop and server JVMs. */
public final class JdbcSqliteEngine implements SqliteEngine {
  static final String EXTRACTION_PROPERTY = "org.sqlite.tmpdir";

  private static final Set<Integer> CORRUPTION_CODES =
      Set.of(SQLiteErrorCode.SQLITE_CORRUPT.code, SQLiteErrorCode.SQLITE_NOTADB.code);

  /** Creates the engine. The native library is loaded with the first database. */
  public JdbcSqliteEngine() {}

  @Override
  public Connection openDatabase(Path file) throws IOException {
    // Windows cannot delete a loaded library, so there it stays in the temporary directory.
    if (DurableFiles.isPosix(file)) {
      loadNativeLibrary(file.resolveSibling("native"));
    }
    SQLiteConfig config = new SQLiteConfig();
    config.setGetGeneratedKeys(false);
    JdbcConnection connection;
    try {
      connection =
          new JdbcConnection(
              file, (SQLiteConnection) config.createConnection("jdbc:sqlite:" + file.toUri()));
    } catch (SQLException exception) {
      throw translateException(file, exception);
    }
    try {
      connection.query("PRAGMA journal_mode = WAL", row -> true);
      return connection;
    } catch (IOException | RuntimeException exception) {
      connection.close();
      throw exception;
    }
  }

  /**
   * By default the driver extracts its library into the temporary directory under a new name, and
   * leaks it on SIGKILL. This extracts it into {@code directory} and deletes it once it is loaded.
   */
  private static synchronized void loadNativeLibrary(Path directory) throws IOException {
    if (System.getProperty(EXTRACTION_PROPERTY) != null) {
      return;
    }
    Files.createDirectories(directory);
    System.setProperty(EXTRACTION_PROPERTY, directory.toString());
    try {
      SQLiteJDBCLoader.initialize();
    } catch (Exception exception) {
      throw new IOException(
          "cannot load SQLite's native library from "
              + directory
              + "; if that file system is full or mounted noexec, set the system property "
              + EXTRACTION_PROPERTY
              + " to another directory",
          exception);
    } finally {
      System.clearProperty(EXTRACTION_PROPERTY);
      DurableFiles.deleteDirectory(directory);
    }
  }

  private static IOException translateException(Path file, SQLException exception) {
    String message = file + ": " + exception.getMessage();
    if (CORRUPTION_CODES.contains(exception.getErrorCode())
        || DamagedFileException.isSchemaError(exception)) {
      throw new DamagedFileException(message, exception);
    }
    return new IOException(message, exception);
  }

  private static final class JdbcConnection implements Connection, Row {
    private final Path file;
    private final SQLiteConnection connection;

    /** Bounded, because the store uses a fixed set of statements. */
    private final Map<String, PreparedStatement> statements = new HashMap<>();

    private @Nullable ResultSet currentResults;

    JdbcConnection(Path file, SQLiteConnection connection) {
      this.file = file;
      this.connection = connection;
      // Clears only the driver's flag, with which it executes BEGIN and COMMIT after each
      // statement.
      connection.getConnectionConfig().setAutoCommit(false);
    }

    @Override
    public void execute(String sql, @Nullable Object... arguments) throws IOException {
      try {
        PreparedStatement statement = bindStatement(sql, arguments);
        statement.executeUpdate();
        statement.clearParameters();
      } catch (SQLException exception) {
        throw discardStatement(sql, exception);
      }
    }

    @Override
    public void query(String sql, RowVisitor visitor, @Nullable Object... arguments)
        throws IOException {
      try {
        PreparedStatement statement = bindStatement(sql, arguments);
        if (!statement.execute()) {
          return;
        }
        try (ResultSet results = statement.getResultSet()) {
          currentResults = results;
          boolean continuing = true;
          while (continuing && results.next()) {
            continuing = visitor.visitRow(this);
          }
        }
      } catch (SQLException exception) {
        throw discardStatement(sql, exception);
      }
    }

    @Override
    public void runTransaction(TransactionBody body) throws IOException {
      execute("BEGIN IMMEDIATE");
      try {
        body.executeStatements();
        execute("COMMIT");
      } catch (IOException | RuntimeException exception) {
        try (Statement rollback = connection.createStatement()) {
          rollback.execute("ROLLBACK");
        } catch (SQLException rollbackException) {
          // SQLite has already rolled back after most I/O errors.
          exception.addSuppressed(rollbackException);
        }
        throw exception;
      }
    }

    @Override
    public long getLong(int columnIndex) throws IOException {
      try {
        return requireNonNull(currentResults).getLong(columnIndex + 1);
      } catch (SQLException exception) {
        throw translateException(file, exception);
      }
    }

    @Override
    public byte @Nullable [] getBytes(int columnIndex) throws IOException {
      try {
        return requireNonNull(currentResults).getBytes(columnIndex + 1);
      } catch (SQLException exception) {
        throw translateException(file, exception);
      }
    }

    @Override
    public void close() throws IOException {
      try {
        connection.close();
      } catch (SQLException exception) {
        throw new IOException(file + ": " + exception.getMessage(), exception);
      }
    }

    private PreparedStatement bindStatement(String sql, @Nullable Object... arguments)
        throws SQLException {
      PreparedStatement statement = statements.get(sql);
      if (statement == null) {
        statement = connection.prepareStatement(sql);
        statements.put(sql, statement);
      }
      for (int index = 0; index < arguments.length; index++) {
        statement.setObject(index + 1, arguments[index]);
      }
      return statement;
    }

    /** The driver finalizes a statement that fails, so the next use must prepare it again. */
    private IOException discardStatement(String sql, SQLException exception) {
      PreparedStatement statement = statements.remove(sql);
      if (statement != null) {
        try {
          statement.close();
        } catch (SQLException closeException) {
          exception.addSuppressed(closeException);
        }
      }
      return translateException(file, exception);
    }
  }
}
