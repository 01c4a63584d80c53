package org.quorate.protocol.transaction.commit;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.quorate.api.Limits;
import org.quorate.protocol.LargeValues;
import org.quorate.protocol.transaction.MemberRights;
import org.quorate.protocol.wire.Change;

/**
 * The declared keys that an attempt has read-locked without their large values. The call treats
 * them as skipped. A small append becomes the write of a suffix, which can be staged; any other
 * update is voted, and its vote replaces the lock.
 */
final class OmittedValues {
  private final Map<ByteString, LockedRecord> recordsByKey = new HashMap<>();

  void addRecord(ByteString key, LockedRecord locked) {
    recordsByKey.put(key, locked);
  }

  /**
   * Returns {@code changes} with a suffix in place of each such append, and adds its record to
   * {@code lockedRecords}.
   *
   * @param uploadedKeys the keys whose changes travel as references
   */
  Map<ByteString, Change> convertAppends(
      Map<ByteString, Change> changes,
      Set<ByteString> uploadedKeys,
      Map<ByteString, LockedRecord> lockedRecords) {
    Map<ByteString, Change> converted = new LinkedHashMap<>(changes);
    changes.forEach(
        (key, change) -> {
          LockedRecord locked = recordsByKey.get(key);
          if (locked != null && !uploadedKeys.contains(key) && canAppend(locked, change)) {
            lockedRecords.put(key, locked);
            converted.put(
                key,
                Change.newBuilder()
                    .setReplace(
                        Change.Replace.newBuilder()
                            .setExpectedVersion(locked.record().getVersion())
                            .setSuffix(change.getAppend()))
                    .build());
          }
        });
    return converted;
  }

  /** The vote reports a broken guard, and needs no version that a member may not name. */
  private static boolean canAppend(LockedRecord locked, Change change) {
    int suffixBytes = change.getAppend().size();
    return change.hasAppend()
        && suffixBytes <= LargeValues.MAX_INLINE_BYTES
        && locked.omittedValueBytes() + suffixBytes <= Limits.MAX_VALUE_BYTES
        && locked.record().getVersion() <= MemberRights.MAX_LOCKED_VERSION;
  }
}
