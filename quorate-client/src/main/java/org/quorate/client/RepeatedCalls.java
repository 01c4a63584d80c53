package org.quorate.client;

import com.google.common.base.Throwables;
import org.quorate.api.CredentialException;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionIdReusedException;
import org.quorate.api.TransactionResult;

/**
 * Interprets the rejection of a transaction that was sent again. It is no part of the supported
 * API.
 */
public final class RepeatedCalls {
  private RepeatedCalls() {}

  /**
   * Returns or throws the result of a rejected repeat, which says nothing about the first request.
   */
  public static TransactionResult handleRejection(TransactionId id, Throwable error) {
    Throwable cause = Throwables.getRootCause(error);
    Throwables.throwIfInstanceOf(cause, TransactionIdReusedException.class);
    if (cause instanceof CredentialException rejection) {
      throw rejection.getTransactionId() == null ? rejection.withTransactionId(id) : rejection;
    }
    return new TransactionResult.Unknown(id);
  }
}
