package org.quorate.node.storage;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.runtime.CorruptStoreException;

/**
 * A file of the store is damaged or was removed. Opening the store again finds the extent of the
 * damage and keeps what is intact.
 */
public final class DamagedFileException extends CorruptStoreException {

  private static final long serialVersionUID = 1;
  private static final Pattern SCHEMA_ERROR =
      Pattern.compile(
          "no such (table|column)|has no column named|columns but \\d+ values|unsupported file format");

  /** Creates an exception whose {@code message} names the file and the failed check. */
  public DamagedFileException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }

  /**
   * Returns whether SQLite's {@code error} says that the file lacks the store's schema. It has the
   * generic code SQLITE_ERROR, which SQLite also reports for failures that leave the file intact.
   */
  public static boolean isSchemaError(Exception error) {
    return SCHEMA_ERROR.matcher(error.toString()).find();
  }
}
