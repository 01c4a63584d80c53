package org.quorate.client;

import com.google.common.base.Throwables;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.quorate.api.CredentialException;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionIdReusedException;
import org.quorate.api.TransactionResult;

/**
 * Interprets the answer to a transaction that was sent again. The repeat finds the commit of the
 * first request as an earlier one, which is known to be its own only if no other call has used the
 * ID. Thread-safe. It is no part of the supported API.
 */
public final class RepeatedCalls {
  private static final int MAX_ID_COUNT = 4_096;

  private final Cache<TransactionId, AtomicInteger> callCounts =
      CacheBuilder.newBuilder().maximumSize(MAX_ID_COUNT).build();

  /** Records that {@code id} is new, and returns it. */
  public TransactionId recordCreation(TransactionId id) {
    callCounts.put(id, new AtomicInteger());
    return id;
  }

  /** Records a call, and returns a check of whether it is still the only one under {@code id}. */
  public BooleanSupplier recordCall(TransactionId id) {
    AtomicInteger callCount = callCounts.getIfPresent(id);
    if (callCount == null) {
      return () -> false;
    }
    callCount.incrementAndGet();
    return () -> callCount.get() == 1;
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
