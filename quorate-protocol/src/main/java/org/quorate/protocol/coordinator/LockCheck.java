package org.quorate.protocol.coordinator;

import com.google.common.collect.ImmutableSet;
import com.google.protobuf.ByteString;
import org.quorate.protocol.wire.LockRequest;

/**
 * Shows that an attempt still held its locks when this round started: a quorum of the decision
 * owners grants the receipt again, which none does after a recovery promise.
 */
final class LockCheck extends LockRound {
  private final Runnable onConfirmed;

  LockCheck(Attempt attempt, Runnable onConfirmed) {
    super(attempt, ImmutableSet.of(attempt.getReceiptKey()));
    this.onConfirmed = onConfirmed;
  }

  @Override
  protected LockRequest.Builder createRequest() {
    return attempt.createLockRequest(/* timestamp= */ 0);
  }

  @Override
  protected LockRequest.Entry.Builder createEntry(ByteString key) {
    return LockRequest.Entry.newBuilder().setMode(LockRequest.Mode.READ);
  }

  @Override
  protected void evaluateVotes() {
    if (isComplete()) {
      close();
      onConfirmed.run();
    }
  }
}
