package org.quorate.testkit.workload;

import java.util.List;

/**
 * The part that a share has in observing a run's nodes. Each share observes those that it runs.
 *
 * @param runHasNodes false if the run uses an existing network and starts no node
 * @param isFirst whether this is the first share with nodes, or share 0 if none has any
 */
public record NodeScope(boolean runHasNodes, boolean isFirst) {
  /** Returns the scope of {@code share}, given the number of nodes of each share. */
  public static NodeScope computeScope(Share share, List<Long> nodeCounts) {
    boolean runHasNodes = nodeCounts.stream().anyMatch(count -> count > 0);
    long firstIndex = runHasNodes ? nodeCounts.stream().takeWhile(count -> count == 0).count() : 0;
    return new NodeScope(runHasNodes, share.index() == firstIndex);
  }

  /** Returns whether this share observes all owners, which no share runs. */
  public boolean observesAllOwners() {
    return !runHasNodes && isFirst;
  }
}
