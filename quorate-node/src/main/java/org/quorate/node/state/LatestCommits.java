package org.quorate.node.state;

import com.google.common.primitives.Longs;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import org.quorate.protocol.Shards;

/**
 * For each range of receipt positions, the timestamp of the latest commit whose write this node has
 * applied. A later write replaces a record's timestamp, so this may be the only evidence of a
 * commit that an older copy of its receipt's shard lacks.
 */
public final class LatestCommits {
  /** A shard with fewer positions than one range shares its timestamp with its neighbors. */
  public static final int RANGE_COUNT = 1_024;

  /** The entries are those of {@link NodeStore.Table#METADATA} whose key has this number. */
  private static final long KEY_NUMBER = 2;

  private final NodeStore store;
  private final Map<Integer, Long> timestampsByRange = new TreeMap<>();

  public LatestCommits(NodeStore store) {
    this.store = store;
    store.scanTable(
        NodeStore.Table.METADATA,
        KEY_NUMBER,
        KEY_NUMBER + 1,
        (key, value) -> {
          timestampsByRange.put(
              (int) Longs.fromByteArray(NodeStore.getKeySuffix(key).toByteArray()),
              Longs.fromByteArray(value.toByteArray()));
          return true;
        });
  }

  /** Records a commit at {@code timestamp}. Call it in the task that applies the commit's write. */
  public void addCommit(long receiptPosition, long timestamp) {
    int rangeIndex = (int) (receiptPosition / (Shards.POSITION_LIMIT / RANGE_COUNT));
    if (timestamp > timestampsByRange.getOrDefault(rangeIndex, 0L)) {
      timestampsByRange.put(rangeIndex, timestamp);
      store.putNumber(NodeStore.Table.METADATA.createKey(KEY_NUMBER, rangeIndex), timestamp);
    }
  }

  /** Returns the timestamps by the index of their range. */
  public Map<Integer, Long> getTimestamps() {
    return Collections.unmodifiableMap(timestampsByRange);
  }

  /** Deletes all timestamps, because some may be of commits that the network has discarded. */
  public void clearTimestamps() {
    for (int rangeIndex : timestampsByRange.keySet()) {
      store.delete(NodeStore.Table.METADATA.createKey(KEY_NUMBER, rangeIndex));
    }
    timestampsByRange.clear();
  }
}
