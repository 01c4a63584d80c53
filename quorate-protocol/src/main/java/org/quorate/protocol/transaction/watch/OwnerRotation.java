package org.quorate.protocol.transaction.watch;

import com.google.common.collect.Collections2;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.RouteCache;

/**
 * Selects the owners at which an idle watch renews its subscriptions: a few of each shard at a
 * time, in rotation. Two successive selections form a quorum.
 */
final class OwnerRotation {
  private static final int OWNERS_PER_RENEWAL = 2;

  private final RouteCache routes;
  private int renewalCount;

  OwnerRotation(RouteCache routes) {
    this.routes = routes;
  }

  /**
   * Returns the next owners of {@code keys}, with their keys. Only one owner of each key is among
   * {@code reachable}; it knows the new route if another has returned at a new address.
   */
  Map<Peer, List<ByteString>> selectOwners(Set<ByteString> keys, Set<Peer> reachable) {
    Map<Peer, List<ByteString>> keysByOwner = new LinkedHashMap<>();
    for (ByteString key : keys) {
      List<Peer> owners = new ArrayList<>(routes.findOwners(key));
      List<Peer> answering = new ArrayList<>(Collections2.filter(owners, reachable::contains));
      owners.removeAll(reachable);
      int answeringCount = Math.min(answering.size(), 1);
      for (Peer owner :
          Iterables.concat(
              selectNext(owners, OWNERS_PER_RENEWAL - answeringCount),
              selectNext(answering, answeringCount))) {
        keysByOwner.computeIfAbsent(owner, unused -> new ArrayList<>()).add(key);
      }
    }
    renewalCount++;
    return keysByOwner;
  }

  private Iterable<Peer> selectNext(List<Peer> owners, int count) {
    Collections.rotate(owners, -renewalCount * count);
    return Iterables.limit(owners, count);
  }

  /** Returns whether {@code peers} contains a quorum of the owners of each of {@code keys}. */
  boolean containsQuorums(Set<ByteString> keys, Set<Peer> peers) {
    return Iterables.all(
        Iterables.transform(keys, routes::findOwners),
        owners ->
            Collections2.filter(owners, peers::contains).size()
                >= Shards.getQuorumSize(owners.size()));
  }
}
