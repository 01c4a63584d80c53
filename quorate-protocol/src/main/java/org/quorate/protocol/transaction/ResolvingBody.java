package org.quorate.protocol.transaction;

import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionResult;

/**
 * Replaces the body of a call whose ID this client may resolve, but not commit.
 *
 * @param cause completes a sentence about the ID
 */
record ResolvingBody(TransactionBody replacedBody, String cause) implements TransactionBody {
  /** Returns {@code result}, with a detail that names the cause if it is a refusal. */
  TransactionResult explainResult(TransactionResult result) {
    return result instanceof TransactionResult.Refused
        ? new TransactionResult.Refused(
            result.id(),
            RefusalReason.ABORTED,
            "the transaction ID " + cause + "; retry with a new ID")
        : result;
  }

  @Override
  public PhaseObserver getPhaseObserver() {
    return replacedBody.getPhaseObserver();
  }

  @Override
  public void execute(TransactionContext context) {
    context.cancel();
  }

  @Override
  public void observeEarlierCommit(long fingerprint) {
    replacedBody.observeEarlierCommit(fingerprint);
  }
}
