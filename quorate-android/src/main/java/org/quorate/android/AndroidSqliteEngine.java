package org.quorate.android;

import android.database.Cursor;
import android.database.DatabaseUtils;
import android.database.sqlite.SQLiteCursor;
import android.database.sqlite.SQLiteDatabase;
import android.database.sqlite.SQLiteDatabaseCorruptException;
import android.database.sqlite.SQLiteException;
import java.io.IOException;
import java.nio.file.Path;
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

  private static IOException translateException(Path file, SQLiteException exception) {
    String message = file + ": " + exception.getMessage();
    // SQLITE_ERROR, such as a column that a damaged schema lacks, has no subclass.
    if (exception instanceof SQLiteDatabaseCorruptException
        || (exception.getClass() == SQLiteException.class
            && message.matches("(?s).*code 1\\b.*"))) {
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
