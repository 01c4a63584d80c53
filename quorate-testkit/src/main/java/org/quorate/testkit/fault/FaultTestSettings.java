package org.quorate.testkit.fault;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;
import java.util.List;
import org.quorate.protocol.Shards;

/**
 * The parameters of a {@link FaultTest}.
 *
 * @param seed selects the faults and the transactions; the timing of processes is not repeatable
 * @param siblingCount the further nodes in the process of the last node
 * @param roundCount how many times each of {@code faults} is injected
 * @param maxFaultDuration the longest time for which a fault is held after it is injected
 * @param usesTmpfs whether each node has a small tmpfs, which needs the right to mount
 */
public record FaultTestSettings(
    long seed,
    int nodeCount,
    int siblingCount,
    int roundCount,
    List<FaultKind> faults,
    Duration maxFaultDuration,
    boolean usesTmpfs) {
  /** Validates the fields. */
  public FaultTestSettings {
    checkArgument(
        nodeCount >= 3 && nodeCount <= 30,
        "node count must be between 3 and 30, got %s",
        nodeCount);
    checkArgument(
        siblingCount >= 0 && siblingCount <= Math.min(7, 30 - nodeCount),
        "sibling count must be between 0 and %s, got %s",
        Math.min(7, 30 - nodeCount),
        siblingCount);
    checkArgument(roundCount > 0, "round count must be positive, got %s", roundCount);
    checkArgument(
        maxFaultDuration.toSeconds() >= 1 && maxFaultDuration.toSeconds() <= 600,
        "fault duration must be between 1 s and 600 s, got %s ms",
        maxFaultDuration.toMillis());
    faults = List.copyOf(faults);
  }

  /** Returns how many owners a shard may lose and still have a quorum. */
  int getMinoritySize() {
    return (Math.min(nodeCount, Shards.OWNER_COUNT) - 1) / 2;
  }

  /** Returns the zone of a node. The nodes take three zones in turn. */
  static String getZone(int nodeIndex) {
    return "zone-" + nodeIndex % 3;
  }

  /** Returns whether a node is a volunteer. Just under half of the nodes are. */
  boolean isVolunteer(int nodeIndex) {
    return nodeIndex > nodeCount / 2;
  }
}
