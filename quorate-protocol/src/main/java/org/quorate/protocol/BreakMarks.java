package org.quorate.protocol;

import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.Record;

/**
 * The rules of a break mark, which shows a break to the survivors of a revival that have missed it.
 * Until the broken attempt has an outcome, each change of the key has the mark, and so has each
 * version that results. See model/BreakMark.tla.
 *
 * <p>Invariant: if a committed change has the mark {@code m}, no WRITE entry that expects version
 * {@code m} commits. No WRITE entry has a mark, or expects a version that has one.
 */
public final class BreakMarks {
  private BreakMarks() {}

  /** Returns the mark of a change that follows {@code record}: the latest version without one. */
  public static long getNextMark(Record record) {
    return record.hasBreakMark() ? record.getBreakMark() : record.getVersion();
  }

  /** A guarded update clears no mark, because some of its votes may precede the break. */
  static void applyMark(Record record, Change change, Record.Builder next) {
    if (change.hasBreakMark()) {
      next.setBreakMark(change.hasReplace() ? change.getBreakMark() : getNextMark(record));
    } else if (change.hasReplace()) {
      next.clearBreakMark();
    }
  }
}
