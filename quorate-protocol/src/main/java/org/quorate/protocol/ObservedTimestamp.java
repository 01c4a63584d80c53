package org.quorate.protocol;

import java.util.Collection;
import java.util.concurrent.atomic.AtomicLong;
import org.quorate.protocol.wire.Record;

/**
 * An upper bound of the commit timestamps of all that one client has read or committed. A stale
 * read includes the commits up to it, so that no version falls. Thread-safe.
 */
public final class ObservedTimestamp {
  private final AtomicLong timestamp = new AtomicLong();

  public long getTimestamp() {
    return timestamp.get();
  }

  /**
   * Notes a commit at or below {@code commitTimestamp}. Call it before the user sees that commit.
   */
  public void raiseTimestamp(long commitTimestamp) {
    timestamp.accumulateAndGet(commitTimestamp, Math::max);
  }

  /** Does so for the versions in {@code records}. */
  public void observeRecords(Collection<Record> records) {
    raiseTimestamp(Records.findNewestTimestamp(records));
  }
}
