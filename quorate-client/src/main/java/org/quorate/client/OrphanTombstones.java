package org.quorate.client;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.math.LongMath;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.quorate.api.Limits;
import org.quorate.api.TransactionRequest;
import org.quorate.api.VersionedValue;
import org.quorate.api.Write;
import org.quorate.protocol.KeyLayout;

/**
 * The orphan tombstones of one batch of an import. An orphan is an imported deletion at its key's
 * position in the other {@link KeyLayout}. Commits do not see it and count from the floor again, so
 * the key's version in imports and exports is that of its row plus the orphan's offset.
 */
final class OrphanTombstones {
  /** {@code offset} is the distance of {@code version} from its shard's floor. */
  private record Orphan(String hashedKey, long version, long offset) {}

  private final Map<String, Orphan> orphansByKey = new HashMap<>();

  /** Reads the hashed keys in {@code orphanKeysByKey}, at which its keys may have an orphan. */
  OrphanTombstones(QuorateClient client, Map<String, String> orphanKeysByKey, long timeoutMillis) {
    if (orphanKeysByKey.isEmpty()) {
      return;
    }
    List<String> orphanKeys = ImmutableList.copyOf(orphanKeysByKey.values());
    Map<String, VersionedValue> stored = client.getSnapshot(orphanKeys);
    ImportFloors floors = new ImportFloors(client.getConnection(), orphanKeys, timeoutMillis);
    orphanKeysByKey.forEach(
        (key, orphanKey) -> {
          long version = requireNonNull(stored.get(orphanKey)).getVersion();
          long offset = version - floors.findRoute(orphanKey, version).getVersionFloor();
          if (offset > 0 && version != KeyLayout.RETIRED_ORPHAN_VERSION) {
            orphansByKey.put(key, new Orphan(orphanKey, version, offset));
          }
        });
  }

  /** Returns {@code version + offset}, or the highest version if that is lower. */
  static long addOffset(long version, long offset) {
    return Math.min(LongMath.saturatedAdd(version, offset), Limits.MAX_IMPORTED_VERSION);
  }

  int getCount() {
    return orphansByKey.size();
  }

  /** Returns the offset of the orphan of {@code key}, or 0 if it has none. */
  long getOffset(String key) {
    Orphan orphan = orphansByKey.get(key);
    return orphan == null ? 0 : orphan.offset();
  }

  /** Retires the orphan of {@code key} in the transaction that adds its offset to the key's row. */
  void addRetirement(String key, TransactionRequest.Builder builder) {
    Orphan orphan = requireNonNull(orphansByKey.get(key));
    builder
        .expect(orphan.hashedKey(), orphan.version())
        .write(orphan.hashedKey(), new Write.Delete(KeyLayout.RETIRED_ORPHAN_VERSION));
  }
}
