package org.quorate.node.record;

import com.google.protobuf.ByteString;
import java.util.List;
import org.quorate.node.state.NodeStore;
import org.quorate.protocol.wire.OutcomeRequest;

/**
 * The stored IDs whose lock is gone although their decision owners may not know them (promise 4).
 * An entry is written in the task that deletes the lock, so a crash keeps one of the two.
 */
final class UnreportedIds {
  private final NodeStore store;

  UnreportedIds(NodeStore store) {
    this.store = store;
  }

  void addAttempt(ByteString transactionId, long attemptId) {
    store.putMessage(
        createKey(attemptId),
        OutcomeRequest.newBuilder()
            .setTransactionId(transactionId)
            .setAttemptId(attemptId)
            .build());
  }

  void removeAttempt(long attemptId) {
    store.delete(createKey(attemptId));
  }

  List<OutcomeRequest> loadAttempts() {
    return store.loadTable(NodeStore.Table.UNREPORTED_IDS, OutcomeRequest.parser());
  }

  private static ByteString createKey(long attemptId) {
    return NodeStore.Table.UNREPORTED_IDS.createKey(attemptId, ByteString.EMPTY);
  }
}
