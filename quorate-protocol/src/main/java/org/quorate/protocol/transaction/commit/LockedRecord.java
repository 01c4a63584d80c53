package org.quorate.protocol.transaction.commit;

import org.quorate.protocol.wire.QuorumOrigin;
import org.quorate.protocol.wire.Record;

/**
 * The state of a read-locked key after all of its predecessors.
 *
 * @param lacksValue whether {@code record} omits a large value that nobody has asked for
 * @param isFolded whether the coordinator has applied guarded updates itself, so that no owner may
 *     have this version
 * @param minTimestamp the lowest commit timestamp that the version and the grants permit
 * @param exceedsDiskLimit whether some owner would refuse more data
 * @param refusesStagedCommit whether some owner has no room for the recovery of a staged commit
 * @param origin the configuration that has granted the lock
 */
record LockedRecord(
    Record record,
    boolean lacksValue,
    boolean isFolded,
    long minTimestamp,
    boolean exceedsDiskLimit,
    boolean refusesStagedCommit,
    QuorumOrigin origin) {}
