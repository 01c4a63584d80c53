package org.quorate.protocol.routing;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.Route;

/**
 * The owners of small configurations, who may know no other node, so that successors probe them.
 */
public final class FormerOwners {
  private static final int MAX_FORMER_OWNER_COUNT = 2 * Shards.OWNER_COUNT;

  private FormerOwners() {}

  /** Returns whether the owners of {@code route} may be all the nodes that they know. */
  public static boolean isSmall(Route route) {
    return route.getShard() == Shards.ROOT || route.getOwnersCount() < Shards.OWNER_COUNT;
  }

  /**
   * Returns the peers that {@code successor} probes, at their latest addresses. Only the first
   * child of a split inherits them. A full list keeps its earliest and its latest entries.
   */
  public static List<ByteString> listFormerOwners(Configuration predecessor, Route successor) {
    return collectOwners(predecessor, successor, isSmall(predecessor.getRoute()));
  }

  /** Like {@link #listFormerOwners}, with the owners of {@code lost}, which saw no handoff. */
  public static List<ByteString> listLostOwners(Configuration lost, Route revived) {
    return collectOwners(lost, revived, /* includesPredecessor= */ true);
  }

  private static List<ByteString> collectOwners(
      Configuration predecessor, Route successor, boolean includesPredecessor) {
    Route route = predecessor.getRoute();
    Map<ByteString, ByteString> peersByKey = new LinkedHashMap<>();
    if (Shards.getStart(successor.getShard()) == Shards.getStart(route.getShard())) {
      predecessor.getFormerOwnersList().forEach(peer -> peersByKey.put(getKey(peer), peer));
      if (includesPredecessor) {
        route.getOwnersList().forEach(peer -> peersByKey.put(getKey(peer), peer));
      }
      successor.getOwnersList().forEach(peer -> peersByKey.replace(getKey(peer), peer));
    }
    List<ByteString> peers = new ArrayList<>(peersByKey.values());
    while (peers.size() > MAX_FORMER_OWNER_COUNT) {
      peers.remove(Shards.OWNER_COUNT);
    }
    return peers;
  }

  private static ByteString getKey(ByteString encodedPeer) {
    return Peer.decode(encodedPeer).publicKey();
  }
}
