package org.quorate.node.record;

import com.google.protobuf.ByteString;
import org.quorate.api.TransactionId;
import org.quorate.protocol.runtime.Counters;
import org.slf4j.Logger;

/** Counts and logs the IDs that this node stops tracking because a table is full (promise 4). */
final class DroppedIdLog {
  private static final long INTERVAL_MILLIS = 60_000;

  private final Logger logger;
  private final Counters counters;
  private long droppedCount;
  private long nextLogMillis = Long.MIN_VALUE;

  DroppedIdLog(Logger logger, Counters counters) {
    this.logger = logger;
    this.counters = counters;
  }

  /** Logs at most one ID in {@link #INTERVAL_MILLIS}, with the number of all dropped ones. */
  void recordDrop(ByteString transactionId, long nowMillis) {
    counters.increment("overdue_attempts_dropped");
    droppedCount++;
    if (nowMillis >= nextLogMillis) {
      nextLogMillis = nowMillis + INTERVAL_MILLIS;
      logger.warn(
          "Dropped transaction ID {}, because too many IDs wait for their decision owners; {}"
              + " dropped since the start. A dropped ID may have no outcome until a client resolves"
              + " it.",
          TransactionId.fromByteArray(transactionId.toByteArray()),
          droppedCount);
    }
  }
}
