package org.quorate.api;

import org.quorate.protocol.CursorRanges;

/**
 * How far a consumer has read the change feed. It does not expire.
 *
 * @param text the opaque ASCII form to store, of about 40 bytes for each shard
 */
public record ChangeCursor(String text) {
  /**
   * Parses the {@code text} of an earlier cursor.
   *
   * @throws IllegalArgumentException if it is malformed or damaged
   */
  public ChangeCursor {
    CursorRanges unused = CursorRanges.decode(text);
  }

  /**
   * Returns a cursor that reads every shard again, also if this one is in the middle of a poll. No
   * progress is lost.
   */
  public ChangeCursor restartPoll() {
    CursorRanges ranges = CursorRanges.decode(text);
    ranges.startPoll();
    return new ChangeCursor(ranges.encode());
  }
}
