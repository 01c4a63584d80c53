package org.quorate.protocol.transaction.commit;

import com.google.protobuf.ByteString;

/**
 * Why an attempt did not commit.
 *
 * @param key the key that caused it; empty if no single key did
 */
public record AttemptFailure(Kind kind, ByteString key) {
  /** Each kind has its own next step in {@code RetryPlan}. */
  public enum Kind {
    /** A possible deadlock, split votes or a timestamp that is too low or too high. */
    CONFLICT,
    /** The decision owners took the coordinator for dead. */
    RECOVERED,
    /** The key has a queue, in which an attempt waits without other record locks. */
    DENIED,
    /** The key's earlier locks do not end, or it is a receipt whose owners are silent. */
    BLOCKED,
    /** No quorum of the record's owners has answered. */
    SILENT,
    /** The key's queue is longer than the call's timeout allows. */
    QUEUE_TOO_LONG,
    /** Some owners find the key's guard or expected version broken, which is no proof. */
    CHECK_FAILED,
    /** The function should read without locks: others decline, or a download is slow. */
    NEEDS_SNAPSHOT,
    /** The function or an upload has held the locks for too long. */
    IDLE,
    UNAVAILABLE,
    /** Overloaded owners have rejected the first round, so the call waits for its admission. */
    SHED,
    OVERLOADED,
    EXPIRED
  }

  public AttemptFailure(Kind kind) {
    this(kind, ByteString.EMPTY);
  }
}
