package org.quorate.client;

import org.quorate.api.TransactionIdReusedException;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.protocol.transaction.RequestFingerprint;
import org.quorate.protocol.transaction.TransactionBody;
import org.quorate.protocol.transaction.TransactionContext;

/** Commits a fixed request, and checks that an earlier commit of its ID was the same request. */
final class RequestBody implements TransactionBody {
  private final TransactionRequest request;
  private boolean isIdReused;

  RequestBody(TransactionRequest request) {
    this.request = request;
  }

  @Override
  public void execute(TransactionContext context) {
    context.commit(request);
  }

  @Override
  public boolean hasFixedRequest() {
    return true;
  }

  @Override
  public void observeEarlierCommit(long fingerprint) {
    isIdReused = !RequestFingerprint.matchesRequest(fingerprint, request);
  }

  /** Returns {@code result}, or throws if it is the commit of a different request. */
  TransactionResult checkResult(TransactionResult result) {
    if (isIdReused) {
      throw new TransactionIdReusedException(result.id());
    }
    return result;
  }
}
