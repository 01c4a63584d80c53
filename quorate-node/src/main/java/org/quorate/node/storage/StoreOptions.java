package org.quorate.node.storage;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Longs;

/**
 * Settings of a {@link SqliteStorage}.
 *
 * @param engine the SQLite binding
 * @param checkpointBytes the heap size of the overlay at which a checkpoint starts; overlays use up
 *     to three times as much, and the backlog twice as much or 8 MiB
 * @param diskLimitBytes the size of the row table above which the store makes its caller shed load
 */
public record StoreOptions(SqliteEngine engine, long checkpointBytes, long diskLimitBytes) {
  /** Validates the sizes. */
  public StoreOptions {
    checkArgument(checkpointBytes > 0, "checkpointBytes must be positive, got %s", checkpointBytes);
    checkArgument(diskLimitBytes > 0, "diskLimitBytes must be positive, got %s", diskLimitBytes);
  }

  /** Creates options whose {@code checkpointBytes} is 1/16 of the heap limit, from 1 to 16 MiB. */
  public StoreOptions(SqliteEngine engine, long diskLimitBytes) {
    this(
        engine,
        Longs.constrainToRange(Runtime.getRuntime().maxMemory() / 16, 1L << 20, 16L << 20),
        diskLimitBytes);
  }
}
