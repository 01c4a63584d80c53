package org.quorate.client.status;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.quorate.protocol.Peer;

/** Decides from a status whether a network has absorbed a set of nodes. */
public final class Readiness {
  private Readiness() {}

  /** Returns why the network is not ready, or nothing if it is. */
  public static Optional<String> findProblem(NetworkStatus status, List<Peer> expectedNodes) {
    Set<InetSocketAddress> eligibleAddresses =
        status.nodes().stream()
            .filter(node -> node.isEligible() || node.isIneligibleForSpeed())
            .map(node -> node.peer().address())
            .collect(Collectors.toSet());
    long missingCount =
        expectedNodes.stream().filter(node -> !eligibleAddresses.contains(node.address())).count();
    // A lone node has no peer that could confirm that it is reachable.
    if (missingCount > 0 && (expectedNodes.size() > 1 || status.nodes().size() > 1)) {
      return Optional.of(
          missingCount + " of " + expectedNodes.size() + " nodes are unreachable or not eligible");
    }
    if (!status.unroutedShards().isEmpty()) {
      return Optional.of(status.unroutedShards().size() + " shards have no known route");
    }
    int ownerCount = ShardMap.computeOwnerCount(status.nodes(), NodeStatus::isEligible);
    long unsettledCount =
        status.shards().stream()
            .filter(shard -> !shard.isAtTarget() || shard.activeOwnerCount() < ownerCount)
            .count();
    return unsettledCount == 0
        ? Optional.empty()
        : Optional.of(
            unsettledCount + " of " + status.shards().size() + " shards lack their target owners");
  }
}
