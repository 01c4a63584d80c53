package org.quorate.protocol.runtime;

import org.jspecify.annotations.Nullable;

/** The store failed an integrity check. The node must stop using it. */
public class CorruptStoreException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** Creates an exception whose {@code message} names the failed check. */
  public CorruptStoreException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
