package org.quorate.protocol.coordinator;

import com.google.protobuf.ByteString;

/**
 * What all rounds of one attempt have in common.
 *
 * @param abandonedAttemptId the previous attempt of this call, or 0
 * @param minReadBound the highest timestamp that an earlier attempt has met
 * @param snapshotTimestamp see {@code LockRequest.snapshot_timestamp}
 * @param sheddingRank the rank of the first round's requests
 */
record AttemptPlan(
    ByteString transactionId,
    long priority,
    long expiresAtMillis,
    int recoveryDelayMillis,
    long abandonedAttemptId,
    long minReadBound,
    long snapshotTimestamp,
    int sheddingRank) {}
