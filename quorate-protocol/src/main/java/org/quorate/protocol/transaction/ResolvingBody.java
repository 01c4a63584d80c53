package org.quorate.protocol.transaction;

import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionResult;

/** Replaces the body of a call whose bound ID this client may resolve, but not commit. */
record ResolvingBody(TransactionBody replacedBody) implements TransactionBody {
  /** Returns {@code result}, with a detail that names the cause if it is a refusal. */
  static TransactionResult explainResult(TransactionResult result) {
    return result instanceof TransactionResult.Refused
        ? new TransactionResult.Refused(
            result.id(),
            RefusalReason.ABORTED,
            "the transaction ID was refused before, or is bound to the client that created it;"
                + " retry with a new ID")
        : result;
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
