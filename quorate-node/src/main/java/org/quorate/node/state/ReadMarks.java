package org.quorate.node.state;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.quorate.protocol.Partitions;

/**
 * The highest timestamp at which each key was read. Evicted marks raise a floor for all keys, so a
 * mark is never underestimated. A durable bound stands in for the marks after a restart.
 */
public final class ReadMarks {
  private static final int MAX_MARK_COUNT = 2_048;

  /** The bound runs this far ahead of the marks, so that reads rarely wait for a sync. */
  private static final long LEASE_MICROS = 10_000_000;

  private static final ByteString BOUND_KEY = NodeStore.createMetadataKey("read-bound");

  private final NodeStore store;
  private final Map<Long, Long> marksByPosition = new LinkedHashMap<>(16, 0.75f, true);
  private final long boundAtStart;
  private long floor;
  private long raisedFloor;
  private long appendFloor;
  private long highestMark;
  private long writtenBound;
  private long durableBound;

  /** Loads the durable bound. */
  public ReadMarks(NodeStore store) {
    this.store = store;
    boundAtStart = store.getNumber(BOUND_KEY);
    writtenBound = boundAtStart;
    durableBound = boundAtStart;
  }

  /** Returns the mark of the keys at {@code position}. */
  public long getMark(long position) {
    return Longs.max(
        floor,
        marksByPosition.getOrDefault(position, 0L),
        marksByPosition.getOrDefault(getPartitionSlot(position), 0L));
  }

  /** Returns an upper bound of the marks of earlier incarnations. */
  public long getBoundAtStart() {
    return boundAtStart;
  }

  /** Returns an upper bound of the exports' timestamps, in this epoch and earlier ones. */
  public long getRaisedFloor() {
    return raisedFloor;
  }

  /** Returns the highest mark of any key. */
  public long getHighestMark() {
    return highestMark;
  }

  /** Records a read at {@code timestamp}. */
  public void raiseMark(long position, long timestamp) {
    marksByPosition.merge(position, timestamp, Math::max);
    if (marksByPosition.size() > MAX_MARK_COUNT) {
      Iterator<Long> oldest = marksByPosition.values().iterator();
      floor = Math.max(floor, oldest.next());
      oldest.remove();
    }
    extendBound(timestamp);
  }

  /** Records a read of every key, stored or not, in the partition's range at {@code position}. */
  public void raisePartitionMark(long position, long timestamp) {
    raiseMark(getPartitionSlot(position), timestamp);
  }

  /** Raises the mark of every key. The append floor stays. */
  public void raiseFloor(long timestamp) {
    raisedFloor = Math.max(raisedFloor, timestamp);
    floor = Math.max(floor, timestamp);
    extendBound(timestamp);
  }

  /** Raises every mark and the append floor to {@code bound}, which covers other owners' marks. */
  public void mergeMarks(long bound) {
    raiseFloor(bound);
    raiseAppendFloor(bound);
  }

  /**
   * Raises the floor of {@code FloorCheck} to {@code timestamp}, and returns it. Handoffs and
   * restarts carry it like a mark, but no read raises it.
   */
  public long raiseAppendFloor(long timestamp) {
    appendFloor = Math.max(appendFloor, timestamp);
    extendBound(timestamp);
    return appendFloor;
  }

  /** Makes handoffs and restarts carry {@code timestamp}, without raising any key's mark yet. */
  public void reserveMark(long timestamp) {
    extendBound(timestamp);
  }

  /** Restores the marks of earlier incarnations, before this node resumes one of their replicas. */
  public void restoreMarks() {
    raisedFloor = Math.max(raisedFloor, boundAtStart);
    floor = Math.max(floor, boundAtStart);
    appendFloor = Math.max(appendFloor, boundAtStart);
    highestMark = Math.max(highestMark, floor);
  }

  /** Returns whether a read at {@code timestamp} would be remembered after a crash. */
  public boolean isDurable(long timestamp) {
    return timestamp <= durableBound;
  }

  /** Returns a negative number, which is no key's position. */
  private static long getPartitionSlot(long position) {
    return ~Partitions.getRangeStart(position);
  }

  private void extendBound(long timestamp) {
    highestMark = Math.max(highestMark, timestamp);
    if (timestamp > writtenBound - LEASE_MICROS / 2) {
      long bound = timestamp + LEASE_MICROS;
      writtenBound = bound;
      store.putNumber(BOUND_KEY, bound);
      store.sync(() -> durableBound = bound);
    }
  }
}
