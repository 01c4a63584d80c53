package org.quorate.node.record;

import com.google.common.math.LongMath;
import org.quorate.protocol.LargeValues;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.Voter;

/** Selects the owners whose grant of a read lock omits the record's value. */
final class GrantValues {
  /** Omitting a smaller value saves too little for the risk of a download. */
  private static final int MIN_OMITTED_BYTES = 32;

  /** Co-owners may still lack a younger version. */
  private static final long MIN_OMITTED_AGE_MICROS = 5_000_000;

  private GrantValues() {}

  /**
   * Returns whether {@code voter} omits the value of {@code record}. Every owner omits a large
   * value. Fewer than a quorum omit any other, so each quorum has a grant with a value.
   */
  static boolean omitsValue(
      Record record, LockRequest request, Voter voter, boolean hasPredecessor) {
    int byteCount = record.getValue().size();
    int rank = LongMath.mod((request.getAttemptId() >>> 8) + voter.getIndex(), voter.getCount());
    return byteCount > LargeValues.MAX_INLINE_BYTES
        || (byteCount >= MIN_OMITTED_BYTES
            && !hasPredecessor
            && request.getTimestamp() - record.getTimestamp() >= MIN_OMITTED_AGE_MICROS
            && rank < Shards.getQuorumSize(voter.getCount()) - 1);
  }
}
