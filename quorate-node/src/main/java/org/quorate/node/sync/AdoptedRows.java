package org.quorate.node.sync;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.Set;
import java.util.TreeSet;
import org.quorate.node.state.NodeStore;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.DiscardedShards;

/**
 * The prefixes that may have rows from before the store's adoption. A resumption merges only its
 * owners' rows, so any others may hold higher versions of the abandoned history.
 */
public final class AdoptedRows {
  private static final ByteString KEY = NodeStore.createMetadataKey("adopted-shards");

  private final NodeStore store;
  private final Set<Long> shards;

  AdoptedRows(NodeStore store) {
    this.store = store;
    shards = new TreeSet<>(store.getMessage(KEY, DiscardedShards.parser()).getShardsList());
  }

  /** Marks every row of {@code store}, whose node is stopped. */
  public static void markAllRows(NodeStore store) {
    store.putMessage(KEY, DiscardedShards.newBuilder().addShards(Shards.ROOT).build());
  }

  boolean overlapsShard(long shard) {
    return Iterables.any(shards, marked -> Shards.overlaps(marked, shard));
  }

  /** Records that {@code shard} has been empty since the adoption. */
  void unmarkShard(long shard) {
    long ancestor =
        Iterables.tryFind(shards, marked -> Shards.containsShard(marked, shard)).or(shard);
    shards.removeIf(marked -> Shards.overlaps(marked, shard));
    for (long prefix = shard; prefix != ancestor; prefix >>>= 1) {
      shards.add(prefix ^ 1);
    }
    store.putMessage(KEY, DiscardedShards.newBuilder().addAllShards(shards).build());
  }
}
