package org.quorate.node.state;

import com.google.common.collect.Range;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.BoundedMap;
import org.quorate.protocol.Shards;

/**
 * The totals of one period's rows for each prefix of positions, down to small leaves. Each write
 * updates it, so two owners find their differences without reading the rows that are equal.
 */
final class DigestTree {
  private static final int MAX_CACHED_RANGE_COUNT = 16;

  /** Reads the rows that the tree has counted. */
  interface RowSource {
    void scanRows(long start, long end, Consumer<StoredRecord> visitor);
  }

  /** The rows with one prefix, which is encoded like a shard. An empty child is null. */
  private static final class Node extends RowTotals {
    @Nullable Node lower;
    @Nullable Node upper;

    /** The totals of ranges within a leaf, until its next change. */
    @Nullable Map<Range<Long>, RowTotals> totalsByRange;

    boolean isLeaf() {
      return lower == null && upper == null;
    }

    /** Returns whether this node exceeds the size of a leaf divided by {@code divisor}. */
    boolean exceedsLeafSize(int divisor) {
      return rowCount > RecordTable.MAX_LEAF_ROW_COUNT / divisor
          || (rowCount > 1 && byteCount > RecordTable.MAX_LEAF_BYTES / divisor);
    }
  }

  private record Branch(Node node, long prefix) {
    Region intersectRegion(Region region) {
      return new Region(
          region.startPeriod(),
          region.endPeriod(),
          Math.max(region.start(), Shards.getStart(prefix)),
          Math.min(region.end(), Shards.getEnd(prefix)));
    }
  }

  private final RowSource source;
  private @Nullable Node root;

  DigestTree(RowSource source) {
    this.source = source;
  }

  boolean isEmpty() {
    return root == null;
  }

  /** Builds the tree from all of the period's rows, which ascend. Hashes each row once. */
  void loadRows(Iterator<StoredRecord> rows) {
    root = buildNode(Shards.ROOT, new ArrayDeque<>(), rows);
  }

  /** Adds {@code change} at {@code position}. The source has the changed row already. */
  void applyChange(long position, RowTotals change) {
    root = updateNode(root, Shards.ROOT, position, change);
  }

  /** Reads the rows in [{@code start}, {@code end}) anew, after the source has replaced them. */
  void reloadRows(long start, long end) {
    root = reloadNode(root, Shards.ROOT, start, end);
  }

  /** Adds the rows in [{@code start}, {@code end}) to {@code totals}. Reads at most two leaves. */
  void sumRows(long start, long end, RowTotals totals) {
    sumNode(root, Shards.ROOT, start, end, totals);
  }

  /** Divides the rows of {@code region} into at most about {@code partCount} parts, but no leaf. */
  List<Region> splitRegion(Region region, int partCount) {
    List<Region> parts = new ArrayList<>();
    Deque<Branch> branches = new ArrayDeque<>();
    addBranch(branches, root, Shards.ROOT, region);
    while (!branches.isEmpty()) {
      Branch branch = branches.remove();
      if (branch.node().isLeaf() || parts.size() + branches.size() + 1 >= partCount) {
        parts.add(branch.intersectRegion(region));
      } else {
        addBranch(branches, branch.node().lower, 2 * branch.prefix(), region);
        addBranch(branches, branch.node().upper, 2 * branch.prefix() + 1, region);
      }
    }
    parts.sort(Comparator.comparingLong(Region::start));
    return parts;
  }

  /**
   * Visits the parts of {@code region}, one for each leaf and in ascending order, that may have a
   * record above {@code timestamp}. Stops once they have {@code maxBytes}, and returns the end of
   * the positions that it covered.
   */
  long visitChangedLeaves(Region region, long timestamp, long maxBytes, Consumer<Region> visitor) {
    Deque<Branch> branches = new ArrayDeque<>();
    addBranch(branches, root, Shards.ROOT, region);
    long byteCount = 0;
    while (!branches.isEmpty()) {
      Branch branch = branches.removeLast();
      Node node = branch.node();
      if (node.maxTimestamp <= timestamp) {
        continue;
      }
      if (!node.isLeaf()) {
        addBranch(branches, node.upper, 2 * branch.prefix() + 1, region);
        addBranch(branches, node.lower, 2 * branch.prefix(), region);
      } else if (byteCount >= maxBytes) {
        return Shards.getStart(branch.prefix());
      } else {
        byteCount += node.byteCount;
        visitor.accept(branch.intersectRegion(region));
      }
    }
    return region.end();
  }

  private static void addBranch(
      Deque<Branch> branches, @Nullable Node node, long prefix, Region region) {
    if (node != null
        && Shards.getStart(prefix) < region.end()
        && Shards.getEnd(prefix) > region.start()) {
      branches.add(new Branch(node, prefix));
    }
  }

  private void sumNode(@Nullable Node node, long prefix, long start, long end, RowTotals totals) {
    long nodeStart = Shards.getStart(prefix);
    long nodeEnd = Shards.getEnd(prefix);
    if (node == null || nodeStart >= end || nodeEnd <= start) {
      return;
    }
    if (start <= nodeStart && nodeEnd <= end) {
      totals.addTotals(node);
    } else if (node.isLeaf()) {
      totals.addTotals(sumLeafRange(node, Math.max(start, nodeStart), Math.min(end, nodeEnd)));
    } else {
      sumNode(node.lower, 2 * prefix, start, end, totals);
      sumNode(node.upper, 2 * prefix + 1, start, end, totals);
    }
  }

  /** A small period is one leaf for several shards, and every comparison of a shard sums it. */
  private RowTotals sumLeafRange(Node leaf, long start, long end) {
    if (leaf.totalsByRange == null) {
      leaf.totalsByRange = new BoundedMap<>(MAX_CACHED_RANGE_COUNT);
    }
    return leaf.totalsByRange.computeIfAbsent(
        Range.closedOpen(start, end),
        unused -> {
          RowTotals totals = new RowTotals();
          source.scanRows(start, end, row -> totals.addRow(row, 1));
          return totals;
        });
  }

  private @Nullable Node updateNode(
      @Nullable Node existing, long prefix, long position, RowTotals change) {
    Node node = existing == null ? new Node() : existing;
    node.addTotals(change);
    node.totalsByRange = null;
    if (node.rowCount == 0) {
      return null;
    }
    if (node.isLeaf()) {
      return node.exceedsLeafSize(1) ? splitLeaf(prefix) : node;
    }
    if (!node.exceedsLeafSize(2)) {
      node.lower = null;
      node.upper = null;
    } else if (Shards.containsPosition(2 * prefix, position)) {
      node.lower = updateNode(node.lower, 2 * prefix, position, change);
    } else {
      node.upper = updateNode(node.upper, 2 * prefix + 1, position, change);
    }
    return node;
  }

  private @Nullable Node reloadNode(@Nullable Node node, long prefix, long start, long end) {
    if (Shards.getStart(prefix) >= end || Shards.getEnd(prefix) <= start) {
      return node;
    }
    boolean isCovered = start <= Shards.getStart(prefix) && Shards.getEnd(prefix) <= end;
    return node == null || node.isLeaf() || isCovered
        ? splitLeaf(prefix)
        : joinNodes(
            reloadNode(node.lower, 2 * prefix, start, end),
            reloadNode(node.upper, 2 * prefix + 1, start, end));
  }

  private static @Nullable Node joinNodes(@Nullable Node lower, @Nullable Node upper) {
    Node node = new Node();
    node.lower = lower;
    node.upper = upper;
    if (lower != null) {
      node.addTotals(lower);
    }
    if (upper != null) {
      node.addTotals(upper);
    }
    return node.rowCount == 0 ? null : node;
  }

  private @Nullable Node splitLeaf(long prefix) {
    Deque<StoredRecord> rows = new ArrayDeque<>();
    source.scanRows(Shards.getStart(prefix), Shards.getEnd(prefix), rows::add);
    return buildNode(prefix, rows, Collections.emptyIterator());
  }

  /** Builds a node from the leading rows that have {@code prefix}: those read, then the unread. */
  private static @Nullable Node buildNode(
      long prefix, Deque<StoredRecord> readRows, Iterator<StoredRecord> unreadRows) {
    Node node = measureLeadingRows(Shards.getEnd(prefix), readRows, unreadRows);
    int rowCount = node.rowCount;
    boolean isLeaf = !node.exceedsLeafSize(1) || Shards.getDepth(prefix) == Shards.POSITION_BITS;
    node = new Node();
    if (isLeaf) {
      while (node.rowCount < rowCount) {
        node.addRow(readRows.remove(), 1);
      }
      return rowCount == 0 ? null : node;
    }
    return joinNodes(
        buildNode(2 * prefix, readRows, unreadRows),
        buildNode(2 * prefix + 1, readRows, unreadRows));
  }

  /** Returns the size, without a digest, of the rows below {@code end}, up to just over a leaf. */
  private static Node measureLeadingRows(
      long end, Deque<StoredRecord> readRows, Iterator<StoredRecord> unreadRows) {
    Node size = new Node();
    Iterator<StoredRecord> rows = readRows.iterator();
    int readCount = readRows.size();
    while (!size.exceedsLeafSize(1) && (size.rowCount < readCount || unreadRows.hasNext())) {
      if (size.rowCount >= readCount) {
        readRows.add(unreadRows.next());
      }
      StoredRecord row = size.rowCount < readCount ? rows.next() : readRows.getLast();
      if (row.getPosition() >= end) {
        break;
      }
      size.rowCount++;
      size.byteCount += row.getByteCount();
    }
    return size;
  }
}
