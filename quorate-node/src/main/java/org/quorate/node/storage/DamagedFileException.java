package org.quorate.node.storage;

import org.jspecify.annotations.Nullable;
import org.quorate.protocol.runtime.CorruptStoreException;

/**
 * A file of the store is damaged or was removed. Opening the store again finds the extent of the
 * damage and keeps what is intact.
 */
public final class DamagedFileException extends CorruptStoreException {

  private static final long serialVersionUID = 1;

  /** Creates an exception whose {@code message} names the file and the failed check. */
  public DamagedFileException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
