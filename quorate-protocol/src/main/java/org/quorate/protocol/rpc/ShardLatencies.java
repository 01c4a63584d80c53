package org.quorate.protocol.rpc;

import com.google.common.collect.Lists;
import com.google.common.collect.Ordering;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.BoundedMap;
import org.quorate.protocol.Peer;

/** How long recently used shards, and their owners, took to answer this peer. */
public final class ShardLatencies {
  /** About the shards of the last transaction. Older replies say little about a partition. */
  private static final int MAX_SHARD_COUNT = 4;

  private static final int MAX_OWNER_COUNT = 512;

  /** A slow sample may be a held read, so it raises the estimate by at most this much. */
  private static final long MAX_RISE_MILLIS = 20;

  private final Map<Long, Long> millisByShard = new BoundedMap<>(MAX_SHARD_COUNT);

  private final Map<Peer, Long> millisByOwner = new BoundedMap<>(MAX_OWNER_COUNT);

  private final Set<Peer> silentOwners =
      Collections.newSetFromMap(new BoundedMap<>(MAX_OWNER_COUNT));

  /**
   * Records whether {@code owner} has left a piece of an upload unanswered since its last reply.
   */
  public void setSilent(Peer owner, boolean isSilent) {
    if (isSilent) {
      silentOwners.add(owner);
    } else {
      silentOwners.remove(owner);
    }
  }

  /** See {@link #setSilent}. */
  public boolean isSilent(Peer owner) {
    return silentOwners.contains(owner);
  }

  /** Returns the node with the shortest measured round trip, or null if none is measured. */
  public @Nullable Peer findNearestNode() {
    return millisByOwner.isEmpty()
        ? null
        : Collections.min(millisByOwner.entrySet(), Map.Entry.comparingByValue()).getKey();
  }

  /** Returns the measured round trip to {@code node}, or 0. */
  public long getRoundTripMillis(Peer node) {
    return millisByOwner.getOrDefault(node, 0L);
  }

  /** Forgets the round trip of {@code node}, which has stopped answering. */
  public void removeNode(Peer node) {
    millisByOwner.remove(node);
  }

  /** Records that {@code owner} has answered after {@code roundTripMillis}. */
  public void addOwnerSample(Peer owner, long roundTripMillis) {
    millisByOwner.merge(owner, roundTripMillis, ShardLatencies::mergeSample);
  }

  /** Returns the round trip to a quorum of {@code owners}, taking a default for unmeasured ones. */
  public long estimateQuorumMillis(List<Peer> owners, long defaultMillis) {
    return Ordering.natural()
        .sortedCopy(
            Lists.transform(owners, owner -> millisByOwner.getOrDefault(owner, defaultMillis)))
        .get(owners.size() / 2);
  }

  /** Returns at most {@code count} of {@code owners}, nearest first and unmeasured ones last. */
  public List<Peer> selectNearestOwners(List<Peer> owners, int count) {
    return Ordering.natural()
        .onResultOf((Peer owner) -> millisByOwner.getOrDefault(owner, Long.MAX_VALUE))
        .leastOf(owners, count);
  }

  void addSample(long shard, long quorumMillis) {
    millisByShard.merge(shard, quorumMillis, ShardLatencies::mergeSample);
  }

  private static long mergeSample(long knownMillis, long sampleMillis) {
    return Math.min(sampleMillis, knownMillis + MAX_RISE_MILLIS);
  }

  /** Forgets a shard that has stopped answering. */
  void removeShard(long shard) {
    millisByShard.remove(shard);
  }

  /** Returns the nearer half of the shards whose quorums have answered last. */
  public Set<Long> selectLiveShards() {
    Set<Long> shards = new HashSet<>();
    Ordering.from(Map.Entry.<Long, Long>comparingByValue())
        .leastOf(millisByShard.entrySet(), MAX_SHARD_COUNT / 2)
        .forEach(entry -> shards.add(entry.getKey()));
    return shards;
  }
}
