package org.quorate.api;

import org.jspecify.annotations.Nullable;

/**
 * A member's credential does not allow a call, which has changed nothing. A transaction that lacks
 * a right on a key is {@link TransactionResult.Refused} instead.
 */
public final class ForbiddenException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final @Nullable String key;

  /** Creates an exception about the unreadable {@code key}, or about no key if that is null. */
  public ForbiddenException(String message, @Nullable String key) {
    super(message);
    this.key = key;
  }

  /** Returns the key on which {@link Right#READ} is missing, or null if no key is the cause. */
  public @Nullable String getKey() {
    return key;
  }
}
