package org.quorate.client;

import com.google.common.base.Throwables;
import java.util.Map;
import org.quorate.api.CredentialException;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionIdReusedException;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;

/**
 * Builds the request of an execution that may be sent again, and interprets the rejection of a
 * repeat. It is no part of the supported API.
 */
public final class RepeatedCalls {
  private RepeatedCalls() {}

  /** Returns {@code writes} with the versions of {@code reads}, which any coordinator can check. */
  public static TransactionRequest createRequest(
      Map<String, VersionedValue> reads, TransactionRequest writes) {
    TransactionRequest.Builder request = TransactionRequest.newBuilder();
    reads.forEach((key, record) -> request.expect(key, record.getVersion()));
    writes.getWrites().forEach(request::write);
    return request.build();
  }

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
