package org.quorate.node.record;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.Set;
import org.quorate.node.owner.OwnerContext;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.transaction.read.CommittedRead;

/**
 * Finds out whether the decision shard of an overdue lock has no quorum, by reading its receipt.
 */
final class LostShardDetector {
  /** Exceeds the pause of a handoff. */
  private static final long TIMEOUT_MILLIS = 2_000;

  private static final int MAX_PROBE_COUNT = 8;

  private final OwnerContext context;
  private final Set<ByteString> probedKeys = new HashSet<>();
  private final Set<ByteString> lostKeys = new HashSet<>();

  LostShardDetector(OwnerContext context) {
    this.context = context;
  }

  /** Returns whether a probe has timed out and is still unanswered. */
  boolean hasLostShard() {
    return !lostKeys.isEmpty() && !isOverloaded();
  }

  /** Reads {@code receiptKey} until a quorum answers, unless too many probes are running. */
  void probeShard(ByteString receiptKey) {
    if (probedKeys.size() < MAX_PROBE_COUNT && !isOverloaded() && probedKeys.add(receiptKey)) {
      readReceipt(
          receiptKey, context.scheduleAfterBacklog(TIMEOUT_MILLIS, () -> markLost(receiptKey)));
    }
  }

  private void markLost(ByteString receiptKey) {
    context.peer().countEvent("decision_probes_timed_out");
    lostKeys.add(receiptKey);
  }

  private void readReceipt(ByteString receiptKey, Timer timeout) {
    CommittedRead.fetchRecord(
        context.peer(),
        receiptKey,
        receipt -> {
          if (receipt == null) {
            readReceipt(receiptKey, timeout);
          } else {
            timeout.cancel();
            probedKeys.remove(receiptKey);
            lostKeys.remove(receiptKey);
          }
        });
  }

  /** R11: replies are late under overload, which must not add probes or rounds. */
  private boolean isOverloaded() {
    return context.peer().environment().load().isOverloaded();
  }
}
