package org.quorate.client.revival;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Shards;

/**
 * The result of a {@link RevivalSettlement}.
 *
 * @param openedShards the shards whose revival has finished; an empty one still awaits its import
 * @param failures one sentence for each shard that stays closed, or whose result is unknown
 * @param inDoubt null if no shard was closed, or if the settlement failed before the listing
 */
public record RevivalReport(
    List<Long> openedShards, List<String> failures, @Nullable InDoubtList inDoubt) {
  static String formatShard(long shard) {
    return "shard " + (shard == Shards.ROOT ? "(root)" : Shards.formatPrefix(shard));
  }
}
