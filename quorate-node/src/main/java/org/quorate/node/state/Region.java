package org.quorate.node.state;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.RowRegion;

/**
 * The committed rows whose period is in [{@code startPeriod}, {@code endPeriod}) and whose stored
 * position is in [{@code start}, {@code end}). Users' records have the period 0. An outcome has the
 * period of its ID's time, so the outcomes that expire together are stored together.
 */
public record Region(int startPeriod, int endPeriod, long start, long end) {
  /** The period of users' records. */
  public static final int RECORD_PERIOD = 0;

  /** A period lasts 2^22 ms, about 70 minutes. */
  static final int PERIOD_SHIFT = 22;

  /** One more than the period of the latest 48-bit time. */
  public static final int PERIOD_LIMIT = 1 + (1 << (48 - PERIOD_SHIFT));

  /**
   * Validates the bounds.
   *
   * @throws IllegalArgumentException if they are out of range or out of order
   */
  public Region {
    checkArgument(
        0 <= startPeriod && startPeriod <= endPeriod && endPeriod <= PERIOD_LIMIT,
        "invalid periods [%s, %s)",
        startPeriod,
        endPeriod);
    checkArgument(
        0 <= start && start <= end && end <= Shards.POSITION_LIMIT,
        "invalid positions [%s, %s)",
        start,
        end);
  }

  /** Returns the records and outcomes of {@code shard}. */
  public static Region coverShard(long shard) {
    return new Region(RECORD_PERIOD, PERIOD_LIMIT, Shards.getStart(shard), Shards.getEnd(shard));
  }

  /** Returns the period of the outcomes whose IDs have the time {@code idMillis}. */
  public static int computePeriod(long idMillis) {
    return (int) Longs.constrainToRange(1 + (idMillis >> PERIOD_SHIFT), 1, PERIOD_LIMIT - 1);
  }

  /** Returns the region that {@link #encode} describes. */
  public static Region decode(RowRegion wire) {
    return new Region(wire.getStartPeriod(), wire.getEndPeriod(), wire.getStart(), wire.getEnd());
  }

  /** Returns the form that messages and replicas hold. */
  public RowRegion encode() {
    return RowRegion.newBuilder()
        .setStartPeriod(startPeriod)
        .setEndPeriod(endPeriod)
        .setStart(start)
        .setEnd(end)
        .build();
  }

  /** Returns the same positions in other periods. */
  public Region withPeriods(int newStartPeriod, int newEndPeriod) {
    return new Region(newStartPeriod, newEndPeriod, start, end);
  }

  /** Returns the same positions in one period. */
  public Region withPeriod(int period) {
    return withPeriods(period, period + 1);
  }

  /** Returns the same positions in the periods of the IDs up to the time {@code idMillis}. */
  public Region withOutcomesUpTo(long idMillis) {
    return withPeriods(computePeriod(0), computePeriod(idMillis) + 1);
  }

  /** Returns whether the period of the record or receipt {@code key} is one of this region's. */
  public boolean hasPeriodOf(ByteString key) {
    return hasPeriod(RecordCodec.getPeriod(key));
  }

  /** Returns whether {@code period} is one of this region's. */
  public boolean hasPeriod(int period) {
    return startPeriod <= period && period < endPeriod;
  }

  /** Returns whether a row can be in both regions. */
  public boolean overlaps(Region other) {
    return Math.max(startPeriod, other.startPeriod) < Math.min(endPeriod, other.endPeriod)
        && Math.max(start, other.start) < Math.min(end, other.end);
  }
}
