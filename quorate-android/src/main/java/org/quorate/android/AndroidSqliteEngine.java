package org.quorate.android;

import android.database.Cursor;
import android.database.DatabaseUtils;
import android.database.sqlite.SQLiteCursor;
import android.database.sqlite.SQLiteDatabase;
import android.database.sqlite.SQLiteDatabaseCorruptException;
import android.database.sqlite.SQLiteException;
import android.net.LocalSocket;
import android.net.LocalSocketAddress;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import org.jspecify.annotations.Nullable;
import org.quorate.node.storage.DamagedFileException;
import org.quorate.node.storage.SqliteEngine;

/**
 * The platform's SQLite, API 26 and later. Pass it to {@code NodeConfig.Builder.setStorageEngine}.
 */
public final class AndroidSqliteEngine implements SqliteEngine {
  private static final int OPEN_FLAGS =
      SQLiteDatabase.CREATE_IF_NECESSARY
          | SQLiteDatabase.ENABLE_WRITE_AHEAD_LOGGING
          | SQLiteDatabase.NO_LOCALIZED_COLLATORS;

  /** Creates the engine. */
  public AndroidSqliteEngine() {}

  @Override
  public Connection openDatabase(Path file) throws IOException {
    try {
      // The default error handler deletes a corrupt database.
      return new AndroidConnection(
          file, SQLiteDatabase.openDatabase(file.toString(), null, OPEN_FLAGS, database -> {}));
    } catch (SQLiteException exception) {
      throw translateException(file, exception);
    }
  }

  /**
   * Binds an abstract Unix socket that is named after {@code directory}. A paused process keeps it,
   * no file operation releases it, and it ends with the process.
   */
  @Override
  public @Nullable Closeable tryLockDirectory(Path directory) throws IOException {
    Object fileKey = Files.readAttributes(directory, BasicFileAttributes.class).fileKey();
    LocalSocket socket = new LocalSocket();
    try {
      socket.bind(new LocalSocketAddress("quorate-lock" + fileKey));
      return socket;
    } catch (IOException exception) {
      socket.close();
      // The platform reports the error number only as its text.
      if (exception.toString().contains("Address already in use")) {
        return null;
      }
      throw exception;
    }
  }

  private static IOException translateException(Path file, SQLiteException exception) {
    String message = file + ": " + exception.getMessage();
    if (exception instanceof SQLiteDatabaseCorruptException
        || DamagedFileException.isSchemaError(exception)) {
      throw new DamagedFileException(message, exception);
    }
    return new IOException(message, exception);
  }

  private record CursorRow(Cursor cursor) implements Row {
    @Override
    public long getLong(int columnIndex) {
      return cursor.getType(columnIndex) == Cursor.FIELD_TYPE_INTEGER
          ? cursor.getLong(columnIndex)
          : 0;
    }

    @Override
    public byte @Nullable [] getBytes(int columnIndex) {
      return cursor.getType(columnIndex) == Cursor.FIELD_TYPE_BLOB
          ? cursor.getBlob(columnIndex)
          : null;
    }
  }

  private record AndroidConnection(Path file, SQLiteDatabase database) implements Connection {
    @Override
    public void execute(String sql, @Nullable Object... arguments) throws IOException {
      try {
        database.execSQL(sql, arguments);
      } catch (SQLiteException exception) {
        throw translateException(file, exception);
      }
    }

    @Override
    public void query(String sql, RowVisitor visitor, @Nullable Object... arguments)
        throws IOException {
      // rawQuery binds only strings; a cursor factory can bind any type.
      SQLiteDatabase.CursorFactory factory =
          (unused, driver, table, query) -> {
            for (int index = 0; index < arguments.length; index++) {
              DatabaseUtils.bindObjectToProgram(query, index + 1, arguments[index]);
            }
            return new SQLiteCursor(driver, table, query);
          };
      try (Cursor cursor = database.rawQueryWithFactory(factory, sql, null, null)) {
        Row row = new CursorRow(cursor);
        boolean continuing = true;
        while (continuing && cursor.moveToNext()) {
          continuing = visitor.visitRow(row);
        }
      } catch (SQLiteException exception) {
        throw translateException(file, exception);
      }
    }

    @Override
    public void runTransaction(TransactionBody body) throws IOException {
      try {
        database.beginTransactionNonExclusive();
        try {
          body.executeStatements();
          database.setTransactionSuccessful();
        } finally {
          database.endTransaction();
        }
      } catch (SQLiteException exception) {
        throw translateException(file, exception);
      }
    }

    @Override
    public void close() {
      database.close();
    }
  }
}
