package org.quorate.protocol.transaction.read;

import com.google.common.collect.Collections2;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.quorate.protocol.RecordLock;
import org.quorate.protocol.Records;
import org.quorate.protocol.wire.ReadReply;
import org.quorate.protocol.wire.Record;

/**
 * The commits of one key at or below a timestamp that any of its owners has reported. An owner
 * misses some announcements, so only their union is likely to be complete.
 */
final class CommitSurvey {
  private final long timestamp;
  private final Map<Long, Long> commitTimestampsByAttempt = new HashMap<>();
  private final Set<Long> pendingAttemptIds = new HashSet<>();
  private Record newest = Record.getDefaultInstance();

  CommitSurvey(long timestamp) {
    this.timestamp = timestamp;
  }

  void addReply(ReadReply.Entry entry) {
    addRecord(entry.getRecord());
    for (RecordLock update : RecordLock.decodeAll(entry.getUpdatesList())) {
      commitTimestampsByAttempt.put(update.getAttemptId(), update.getCommitTimestamp());
    }
    pendingAttemptIds.addAll(entry.getPendingAttemptIdsList());
  }

  void addRecord(Record record) {
    if (record.getTimestamp() <= timestamp && record.getVersion() > newest.getVersion()) {
      newest = record;
    }
  }

  /**
   * Returns whether a write that was reported since the previous call is not known to be decided.
   */
  boolean pollPendingWrites() {
    pendingAttemptIds.remove(Records.getAttemptId(newest));
    boolean hasPendingWrite = !commitTimestampsByAttempt.keySet().containsAll(pendingAttemptIds);
    pendingAttemptIds.clear();
    return hasPendingWrite;
  }

  /** Returns the version of the key at the timestamp if no other commit is at or below it. */
  long computeVersion() {
    return newest.getVersion()
        + Collections2.filter(
                commitTimestampsByAttempt.values(), committed -> committed > newest.getTimestamp())
            .size();
  }
}
