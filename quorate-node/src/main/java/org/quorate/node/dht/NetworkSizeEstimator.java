package org.quorate.node.dht;

import java.util.function.BooleanSupplier;
import org.quorate.node.dht.RoutingTable.Entry;
import org.quorate.protocol.Shards;
import org.quorate.protocol.runtime.Environment;

/**
 * Counts the eligible nodes. The table has every node of the buckets near this one. For each
 * farther bucket, a peer in it supplies the count, which it has added up in the same way.
 */
final class NetworkSizeEstimator {
  private static final long MIN_INTERVAL_MILLIS = 2_000;
  private static final long MAX_INTERVAL_MILLIS = 180_000;

  /** A change of more than one part in this many starts another round soon. */
  private static final int CHANGE_DIVISOR = 32;

  private final Environment environment;
  private final RoutingTable table;
  private final PeerQueries queries;
  private final BooleanSupplier isSelfEligible;
  private final int[] reportedCounts = new int[Shards.POSITION_BITS];

  /** The eligible peers in each bucket and all nearer ones. */
  private final int[] cumulativeCounts = new int[Shards.POSITION_BITS + 2];

  private long countedOfferChangeCount;
  private boolean hasNewReport;

  private int nodeCountAtRound;
  private long roundMillis;
  private long intervalMillis = MIN_INTERVAL_MILLIS;

  NetworkSizeEstimator(
      Environment environment,
      RoutingTable table,
      PeerQueries queries,
      BooleanSupplier isSelfEligible) {
    this.environment = environment;
    this.table = table;
    this.queries = queries;
    this.isSelfEligible = isSelfEligible;
  }

  /** Returns the number of eligible nodes, which lags by some minutes in a large network. */
  int getNodeCount() {
    return countPeers(0) + countSelf();
  }

  /** Returns the eligible nodes in the bucket that this node has in the table of {@code peer}. */
  int countSubtree(Contact peer) {
    return countPeers(table.getBucketIndex(peer) + 1) + countSelf();
  }

  /** Records the result of {@link #countSubtree} at {@code peer}. */
  void recordReport(Contact peer, int nodeCount) {
    int index = table.getBucketIndex(peer);
    hasNewReport |= reportedCounts[index] != nodeCount;
    reportedCounts[index] = nodeCount;
  }

  /** Asks one peer of each far bucket: often while the count changes, and rarely otherwise. */
  void handleTick() {
    int nodeCount = getNodeCount();
    if (Math.abs(nodeCount - nodeCountAtRound) > 1 + nodeCount / CHANGE_DIVISOR) {
      intervalMillis = MIN_INTERVAL_MILLIS;
    }
    if (environment.getMonotonicMillis() - roundMillis < intervalMillis) {
      return;
    }
    roundMillis = environment.getMonotonicMillis();
    nodeCountAtRound = nodeCount;
    intervalMillis = Math.min(intervalMillis * 5 / 4, MAX_INTERVAL_MILLIS);
    for (int index = 0; index < countFarBuckets(); index++) {
      for (Entry entry : table.findClosest(table.drawBucketPosition(index), 1, unused -> true)) {
        queries.sendPing(entry.contact().peer());
      }
    }
  }

  private int countSelf() {
    return isSelfEligible.getAsBoolean() ? 1 : 0;
  }

  private int countFarBuckets() {
    return table.getEntries().size() < RoutingTable.NEIGHBOR_COUNT
        ? 0
        : table.estimateDepth(RoutingTable.NEIGHBOR_COUNT) + 1;
  }

  private int countPeers(int firstBucketIndex) {
    if (hasNewReport || countedOfferChangeCount != table.getOfferChangeCount()) {
      hasNewReport = false;
      countedOfferChangeCount = table.getOfferChangeCount();
      updateCounts();
    }
    return cumulativeCounts[firstBucketIndex];
  }

  private void updateCounts() {
    int[] counts = new int[Shards.POSITION_BITS];
    for (Entry entry : table.getEntries()) {
      counts[table.getBucketIndex(entry.contact())] += entry.isEligible() ? 1 : 0;
    }
    int farBucketCount = countFarBuckets();
    for (int index = counts.length - 1; index >= 0; index--) {
      int reportedCount = index < farBucketCount && counts[index] > 0 ? reportedCounts[index] : 0;
      cumulativeCounts[index] =
          cumulativeCounts[index + 1] + Math.max(counts[index], reportedCount);
    }
  }
}
