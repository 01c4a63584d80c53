package org.quorate.protocol.transaction.commit;

import com.google.protobuf.ByteString;
import org.quorate.protocol.rpc.Admission;

/**
 * What all rounds of one attempt have in common.
 *
 * @param abandonedAttemptNonce that of the previous attempt of this call, or 0
 * @param snapshotTimestamp see {@code LockRequest.snapshot_timestamp}
 * @param admission gives the first round's requests their shedding rank
 * @param isUnprompted see {@code LockRequest.unprompted}
 * @param memberTransactionId see {@code LockRequest.member_transaction_id}
 * @param permitsStagedCommit whether round 2 may be a staged commit
 */
public record AttemptPlan(
    ByteString transactionId,
    long priority,
    long expiresAtMillis,
    int recoveryDelayMillis,
    long abandonedAttemptNonce,
    long snapshotTimestamp,
    Admission admission,
    boolean isUnprompted,
    ByteString memberTransactionId,
    boolean permitsStagedCommit) {}
