package org.quorate.node.replica.handoff;

import org.quorate.node.replica.Replica;
import org.quorate.node.replica.ShardContext;
import org.quorate.protocol.transaction.origin.RestoreMark;

/**
 * Reads the {@link RestoreMark} for a shard whose route has no import watermark, as after an
 * upgrade or a revival. If there was no import, a handoff records the watermark 0, and the shard's
 * IDs no longer depend on the shard of the mark.
 */
final class ImportMarkCheck {
  private static final long READ_INTERVAL_MILLIS = 20_000;

  private final ShardContext context;
  private final Replica replica;
  private long nextReadMillis = Long.MIN_VALUE;
  private boolean isMarkAbsent;

  ImportMarkCheck(ShardContext context, Replica replica) {
    this.context = context;
    this.replica = replica;
  }

  /** Returns whether the successors of the replica may record that there was no import. */
  boolean isMarkAbsent() {
    return isMarkAbsent;
  }

  void startReadIfDue() {
    if (replica.getRoute().wire().hasImportWatermarkMillis()
        || replica.getConfiguration().getAwaitsImport()
        || context.getMonotonicMillis() < nextReadMillis) {
      return;
    }
    nextReadMillis = context.getMonotonicMillis() + READ_INTERVAL_MILLIS;
    new RestoreMark(context.peer(), READ_INTERVAL_MILLIS, () -> {})
        .checkRestored(
            isRestored -> {
              nextReadMillis = Long.MAX_VALUE;
              isMarkAbsent = !isRestored;
            });
  }
}
