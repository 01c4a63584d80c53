package org.quorate.node.storage;

import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.FormatMethod;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.zip.CRC32;
import org.quorate.node.storage.SqliteEngine.Connection;

/** Settings and integrity checks of the store's files. */
final class Database {
  private static final int WRITE_VERSION_OFFSET = 18;
  private static final int REWRITE_BUFFER_BYTES = 64 * 1024;

  private Database() {}

  /** Opens {@code file}, which this process does not have open, after a stop of any kind. */
  static Connection openRecovered(SqliteEngine engine, Path file) throws IOException {
    verifyHeader(file);
    rewriteFile(file.resolveSibling(file.getFileName() + "-wal"));
    return engine.openDatabase(file);
  }

  /**
   * Checks the write version in the header of {@code file}; above 2, SQLite refuses every write
   * with the error of a read-only disk. Call it before SQLite opens the file, because closing a
   * file releases all of the process's locks on it.
   */
  private static void verifyHeader(Path file) throws IOException {
    if (Files.exists(file)) {
      try (RandomAccessFile access = new RandomAccessFile(file.toFile(), "r")) {
        access.seek(WRITE_VERSION_OFFSET);
        int writeVersion = access.read();
        checkIntegrity(
            writeVersion <= 2, "%s has write version %d, expected 2", file, writeVersion);
      } catch (FileNotFoundException exception) {
        throw exception;
      } catch (IOException exception) {
        throw new DamagedFileException(file + " has an unreadable header: " + exception, exception);
      }
    }
  }

  /** Makes each commit of {@code connection} durable, and bounds its memory and its WAL file. */
  static void configureConnection(Connection connection, int cacheKibibytes) throws IOException {
    String[] pragmas = {
      "synchronous = FULL",
      // On macOS, fsync alone does not flush the drive's cache.
      "fullfsync = ON",
      "secure_delete = ON",
      "cell_size_check = ON",
      "temp_store = MEMORY",
      "wal_autocheckpoint = 500",
      "cache_size = -" + cacheKibibytes
    };
    for (String pragma : pragmas) {
      connection.query("PRAGMA " + pragma, row -> true);
    }
  }

  /**
   * Makes durable what a killed process left in the log {@code file}, before it is read. A sync
   * alone is not enough: after a failed sync, Linux marks the pages clean although they are only in
   * memory, so they are written again first.
   */
  static void rewriteFile(Path file) throws IOException {
    if (Files.exists(file)) {
      try (RandomAccessFile access = new RandomAccessFile(file.toFile(), "rw")) {
        byte[] buffer = new byte[REWRITE_BUFFER_BYTES];
        while (access.getFilePointer() < access.length()) {
          int length = access.read(buffer);
          access.seek(access.getFilePointer() - length);
          access.write(buffer, 0, length);
        }
        access.getFD().sync();
      } catch (IOException exception) {
        throw new IOException("cannot rewrite " + file + ": " + exception.getMessage(), exception);
      }
    }
  }

  /** Checks the b-trees and the free list, whose damage can hide rows or lose later writes. */
  static boolean hasValidStructure(Connection connection) throws IOException {
    try {
      return queryLong(
              connection,
              "SELECT count(*) FROM pragma_integrity_check WHERE integrity_check <> 'ok'")
          == 0;
    } catch (DamagedFileException exception) {
      return false;
    }
  }

  /** Returns the first column of the first row of {@code sql}, or 0 if there is no row. */
  static long queryLong(Connection connection, String sql) throws IOException {
    long[] result = {0};
    connection.query(
        sql,
        row -> {
          result[0] = row.getLong(0);
          return false;
        });
    return result[0];
  }

  /** Returns the CRC-32 of {@code number} followed by {@code parts}. */
  static long computeChecksum(long number, byte[]... parts) {
    CRC32 checksum = new CRC32();
    checksum.update(Longs.toByteArray(number));
    for (byte[] part : parts) {
      checksum.update(part);
    }
    return checksum.getValue();
  }

  /** Throws {@link DamagedFileException} unless {@code condition} holds. */
  @FormatMethod
  static void checkIntegrity(boolean condition, String format, Object... arguments) {
    if (!condition) {
      throw new DamagedFileException(String.format(Locale.ROOT, format, arguments), null);
    }
  }
}
