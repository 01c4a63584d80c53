package org.quorate.protocol.transaction;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;
import org.quorate.protocol.transaction.commit.CommitStep;

/** Tells the listener of a call, once, that the call has seen a key in two epochs. */
final class EpochSpanObserver {
  private final CallListener listener;
  private final Map<ByteString, Long> firstEpochs = new HashMap<>();
  private boolean spannedEpochs;

  EpochSpanObserver(CallListener listener) {
    this.listener = listener;
  }

  void observeEpoch(ByteString key, long epoch) {
    Long firstEpoch = firstEpochs.putIfAbsent(key, epoch);
    if (firstEpoch != null && firstEpoch != epoch && !spannedEpochs) {
      spannedEpochs = true;
      listener.handleEvent(new CallEvent.Step(CommitStep.SPANNED_EPOCHS));
    }
  }
}
