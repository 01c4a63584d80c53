package org.quorate.node.replica.handoff;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.quorate.node.dht.PeerDirectory;
import org.quorate.node.replica.ShardContext;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.PeerInfo;

/**
 * Looks for peers with room at random positions, when all those near a shard are full. Node IDs are
 * random, so some parts of the key space have too few nodes for their shards.
 */
final class SubstituteSearch {
  private static final long FIRST_INTERVAL_MILLIS = 3_000;
  private static final long MAX_INTERVAL_MILLIS = 600_000;
  private static final int FAILED_RESULT_COUNT = 2;

  private final ShardContext context;
  private List<PeerInfo> peers = ImmutableList.of();
  private long intervalMillis = FIRST_INTERVAL_MILLIS;
  private long startMillis;
  private long resultCount;

  SubstituteSearch(ShardContext context) {
    this.context = context;
    startMillis = context.getMonotonicMillis();
  }

  /** Runs lookups at growing intervals, for as long as {@code isNeeded}. */
  void handleTick(boolean isNeeded) {
    long nowMillis = context.getMonotonicMillis();
    if (!isNeeded) {
      startMillis = nowMillis;
      clearPeers();
    } else if (nowMillis - startMillis >= intervalMillis) {
      startMillis = nowMillis;
      intervalMillis = Math.min(intervalMillis * 3 / 2, MAX_INTERVAL_MILLIS);
      if (context.directory().getNodeCount() <= 2 * PeerDirectory.LOOKUP_SIZE) {
        // The routing table has every node.
        resultCount++;
        return;
      }
      context.peer().countEvent("substitute_searches");
      context
          .directory()
          .findClosestEligiblePeers(
              context.peer().environment().random().nextLong() & (Shards.POSITION_LIMIT - 1),
              ImmutableList.of(),
              found -> {
                peers = found;
                resultCount++;
              });
    }
  }

  /** Returns whether peers with room are rare, because the first searches have found none. */
  boolean hasFailed() {
    return resultCount >= FAILED_RESULT_COUNT;
  }

  /** Returns a number that rises with each result. */
  long getResultCount() {
    return resultCount;
  }

  /** Returns {@code candidates}, and the other peers of the latest result. */
  List<PeerInfo> addPeers(List<PeerInfo> candidates) {
    List<PeerInfo> all = new ArrayList<>(candidates);
    for (PeerInfo peer : peers) {
      ByteString key = Peer.decode(peer.getPeer()).publicKey();
      if (!Iterables.any(
          candidates, known -> Peer.decode(known.getPeer()).publicKey().equals(key))) {
        all.add(peer);
      }
    }
    return all;
  }

  /** Forgets the latest result, which nothing keeps current. */
  void clearPeers() {
    peers = ImmutableList.of();
  }
}
