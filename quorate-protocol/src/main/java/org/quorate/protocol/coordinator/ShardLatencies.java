package org.quorate.protocol.coordinator;

import com.google.common.collect.Ordering;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.quorate.protocol.BoundedMap;
import org.quorate.protocol.Peer;

/** How long recently used shards, and their owners, took to answer this peer. */
final class ShardLatencies {
  /** About the shards of the last transaction. Older replies say little about a partition. */
  private static final int MAX_SHARD_COUNT = 4;

  private static final int MAX_OWNER_COUNT = 128;

  /** A slow sample may be a held read, so it raises the estimate by at most this much. */
  private static final long MAX_RISE_MILLIS = 20;

  private final Map<Long, Long> millisByShard = new BoundedMap<>(MAX_SHARD_COUNT);

  private final Map<Peer, Long> millisByOwner = new BoundedMap<>(MAX_OWNER_COUNT);

  void addOwnerSample(Peer owner, long roundTripMillis) {
    millisByOwner.put(owner, roundTripMillis);
  }

  /** Returns at most {@code count} of {@code owners}, nearest first and unmeasured ones last. */
  List<Peer> selectNearestOwners(List<Peer> owners, int count) {
    return Ordering.natural()
        .onResultOf((Peer owner) -> millisByOwner.getOrDefault(owner, Long.MAX_VALUE))
        .leastOf(owners, count);
  }

  void addSample(long shard, long quorumMillis) {
    millisByShard.merge(
        shard, quorumMillis, (known, sample) -> Math.min(sample, known + MAX_RISE_MILLIS));
  }

  /** Forgets a shard that has stopped answering. */
  void removeShard(long shard) {
    millisByShard.remove(shard);
  }

  /** Returns the nearer half of the shards whose quorums have answered last. */
  Set<Long> selectLiveShards() {
    Set<Long> shards = new HashSet<>();
    Ordering.from(Map.Entry.<Long, Long>comparingByValue())
        .leastOf(millisByShard.entrySet(), MAX_SHARD_COUNT / 2)
        .forEach(entry -> shards.add(entry.getKey()));
    return shards;
  }
}
