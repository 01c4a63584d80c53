package org.quorate.client.status;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.quorate.protocol.Peer;

/** Remembers the nodes that have stopped answering, which a status omits once they are replaced. */
public final class PeerHistory {
  private static final Duration RETENTION = Duration.ofDays(1);
  private static final int MAX_SILENT_NODE_COUNT = 1_000;

  /** A node, and the time of the latest status in which it answered. */
  public record Sighting(Peer peer, Instant time) {}

  private Map<ByteString, Sighting> reachableNodes = new HashMap<>();
  private List<Sighting> silentNodes = ImmutableList.of();

  /**
   * Adds {@code status}, and returns the nodes that answered in the past day but no longer do, the
   * latest 1,000 at most.
   */
  public synchronized List<Sighting> recordStatus(NetworkStatus status, Instant time) {
    Map<ByteString, Sighting> missing = reachableNodes;
    reachableNodes = indexReachableNodes(status, time);
    missing.keySet().removeAll(reachableNodes.keySet());
    if (status.unaskedOwnerCount() > 0) {
      // A node that is not listed may be one that was not asked.
      missing
          .keySet()
          .retainAll(
              ImmutableSet.copyOf(
                  Lists.transform(status.nodes(), node -> node.peer().publicKey())));
    }
    silentNodes =
        Stream.concat(missing.values().stream(), silentNodes.stream())
            .filter(node -> !reachableNodes.containsKey(node.peer().publicKey()))
            .filter(node -> node.time().plus(RETENTION).isAfter(time))
            .limit(MAX_SILENT_NODE_COUNT)
            .collect(Collectors.toList());
    return ImmutableList.copyOf(silentNodes);
  }

  private static Map<ByteString, Sighting> indexReachableNodes(NetworkStatus status, Instant time) {
    Map<ByteString, Sighting> sightings = new HashMap<>();
    for (NodeStatus node : status.nodes()) {
      if (node.isReachable()) {
        sightings.put(node.peer().publicKey(), new Sighting(node.peer(), time));
      }
    }
    return sightings;
  }
}
