package org.quorate.protocol.transaction.commit;

import org.quorate.protocol.wire.QuorumOrigin;
import org.quorate.protocol.wire.Record;

/**
 * The state of a read-locked key after all of its predecessors.
 *
 * @param omittedValueBytes the size of a large value that nobody has asked for, or 0
 * @param isFolded whether the coordinator has applied guarded updates itself, so that no owner may
 *     have this version
 * @param minTimestamp the lowest commit timestamp that the version and the grants permit
 * @param exceedsDiskLimit whether some owner would refuse more data
 * @param refusesStagedCommit whether some owner has no room for the recovery of a staged commit
 * @param origin the configuration that has granted the lock
 */
record LockedRecord(
    Record record,
    int omittedValueBytes,
    boolean isFolded,
    long minTimestamp,
    boolean exceedsDiskLimit,
    boolean refusesStagedCommit,
    QuorumOrigin origin) {
  boolean lacksValue() {
    return omittedValueBytes > 0;
  }
}
