package org.quorate.node.storage;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Longs;
import org.quorate.protocol.HeapLimits;

/**
 * Settings of a {@link SqliteStorage}.
 *
 * @param engine the SQLite binding
 * @param checkpointBytes the heap size of the overlay at which a checkpoint starts; overlays use up
 *     to three times as much, and the backlog twice as much or 8 MiB
 * @param diskQuota the size of the row tables above which the store makes its caller shed load
 */
public record StoreOptions(SqliteEngine engine, long checkpointBytes, DiskQuota diskQuota) {
  /** Validates the sizes. */
  public StoreOptions {
    checkArgument(checkpointBytes > 0, "checkpointBytes must be positive, got %s", checkpointBytes);
  }

  /** Creates the options of a store that has {@code diskLimitBytes} to itself. */
  public StoreOptions(SqliteEngine engine, long checkpointBytes, long diskLimitBytes) {
    this(engine, checkpointBytes, new DiskQuota(diskLimitBytes));
  }

  /** Like the next constructor, for a store that has {@code diskLimitBytes} to itself. */
  public StoreOptions(SqliteEngine engine, long diskLimitBytes) {
    this(engine, new DiskQuota(diskLimitBytes));
  }

  /** Creates options whose {@code checkpointBytes} is 1/16 of a node's heap, from 1 to 16 MiB. */
  public StoreOptions(SqliteEngine engine, DiskQuota diskQuota) {
    this(
        engine,
        Longs.constrainToRange(HeapLimits.getNodeHeapBytes() / 16, 1L << 20, 16L << 20),
        diskQuota);
  }
}
