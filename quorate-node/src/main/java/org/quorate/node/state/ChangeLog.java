package org.quorate.node.state;

import java.util.Arrays;
import java.util.function.Consumer;
import org.quorate.protocol.runtime.Environment;
import org.quorate.protocol.wire.ChangeCursor;

/**
 * The periods and positions of recently changed rows, kept only while some peer is copying from
 * this node. It lets a handoff move just the differences after the seal.
 */
public final class ChangeLog {
  private static final int MAX_ENTRY_COUNT = 1 << 19;
  private static final long TRACKING_MILLIS = 30_000;
  private static final long[] NO_POSITIONS = {};
  private static final int[] NO_PERIODS = {};

  /** Selects the rows that this node serves to copies. */
  public interface Filter {
    boolean containsRow(int period, long position);
  }

  private final Environment environment;
  private final long logId;
  private long[] positions = NO_POSITIONS;
  private int[] periods = NO_PERIODS;
  private int entryCount;
  private Filter filter = (period, position) -> true;

  /** The sequence number of {@code positions[0]}. */
  private long firstSequence;

  private long trackUntilMillis = Long.MIN_VALUE;

  ChangeLog(Environment environment) {
    this.environment = environment;
    this.logId = environment.createId();
  }

  /** Logs only the rows of {@code filter}, so that incoming copies do not fill the log. */
  public void setFilter(Filter filter) {
    this.filter = filter;
  }

  /** Returns the current end of the log, and keeps the log going for a while. */
  public ChangeCursor renewCursor() {
    trackUntilMillis = environment.getMonotonicMillis() + TRACKING_MILLIS;
    return ChangeCursor.newBuilder()
        .setLogId(logId)
        .setSequence(firstSequence + entryCount)
        .build();
  }

  /** Returns whether the log has every change since {@code cursor}. */
  public boolean covers(ChangeCursor cursor) {
    return cursor.getLogId() == logId
        && cursor.getSequence() >= firstSequence
        && cursor.getSequence() <= firstSequence + entryCount;
  }

  /** Passes each stored position in [{@code start}, {@code end}) changed since a covered cursor. */
  public void visitChanges(ChangeCursor cursor, long start, long end, Consumer<Region> visitor) {
    for (int index = (int) (cursor.getSequence() - firstSequence); index < entryCount; index++) {
      if (positions[index] >= start && positions[index] < end) {
        visitor.accept(
            new Region(periods[index], periods[index] + 1, positions[index], positions[index] + 1));
      }
    }
  }

  void addChange(int period, long position) {
    if (environment.getMonotonicMillis() > trackUntilMillis) {
      firstSequence += entryCount + 1L;
      entryCount = 0;
      positions = NO_POSITIONS;
      periods = NO_PERIODS;
      return;
    }
    if (!filter.containsRow(period, position)) {
      return;
    }
    if (entryCount == MAX_ENTRY_COUNT) {
      entryCount /= 2;
      firstSequence += entryCount;
      System.arraycopy(positions, entryCount, positions, 0, entryCount);
      System.arraycopy(periods, entryCount, periods, 0, entryCount);
    } else if (entryCount == positions.length) {
      positions = Arrays.copyOf(positions, Math.max(64, 2 * entryCount));
      periods = Arrays.copyOf(periods, positions.length);
    }
    periods[entryCount] = period;
    positions[entryCount++] = position;
  }
}
