package org.quorate.protocol.transaction;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;
import org.quorate.protocol.transaction.commit.CommitStep;

/** Tells the body of a call, once, that the call has seen a key in two epochs. */
final class EpochSpanObserver {
  private final TransactionBody body;
  private final Map<ByteString, Long> firstEpochs = new HashMap<>();
  private boolean spannedEpochs;

  EpochSpanObserver(TransactionBody body) {
    this.body = body;
  }

  void observeEpoch(ByteString key, long epoch) {
    Long firstEpoch = firstEpochs.putIfAbsent(key, epoch);
    if (firstEpoch != null && firstEpoch != epoch && !spannedEpochs) {
      spannedEpochs = true;
      body.observeStep(CommitStep.SPANNED_EPOCHS);
    }
  }
}
