package org.quorate.testkit.history.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Searches the dependency graph for cycles: over commits with real-time edges, over commits and
 * reads without them, and if both are acyclic, over commits, snapshots and refusals with them.
 *
 * <p>A discarded execution may see two unrelated commits in another order than real time or another
 * execution. It is in no other cycle. A stale snapshot follows the commit timestamps, on which the
 * locks of an execution that does not commit have no effect, so the two may differ in the same way.
 */
final class SerializabilityCheck {
  private static final int MAX_CITED_STEP_COUNT = 20;

  /** A time of a node. Sorting these takes far fewer cache misses than sorting the nodes. */
  private record Event(long micros, int node) {}

  private final HistoryIndex index;
  private final Findings findings;
  private final Digraph graph = new Digraph();

  /** What each node stands for: a commit, a read set or a version. Null for a point in time. */
  private final List<@Nullable Evidence> nodes = new ArrayList<>();

  private final BitSet readNodes = new BitSet();

  SerializabilityCheck(HistoryIndex index, Findings findings) {
    this.index = index;
    this.findings = findings;
  }

  void checkCycles(List<Candidate> commits) {
    commits.forEach(commit -> commit.node = addNode(commit));
    for (ReadSet readSet : index.atomicReadSets) {
      // The reads of a committed execution have the same edges as its commit.
      if (readSet.candidate == null || !readSet.candidate.committed) {
        readSet.node = addNode(readSet);
        readNodes.set(readSet.node);
      }
    }
    index.records.getValues().forEach(this::addVersionOrder);
    int firstTimeNode = nodes.size();
    Event[] acknowledgements =
        sortEvents(
            commits.stream().map(commit -> new Event(commit.getAcknowledgedMicros(), commit.node)));
    addRealTimeOrder(
        acknowledgements,
        sortEvents(commits.stream().map(commit -> new Event(commit.submitMicros, commit.node))));

    List<Integer> commitCycle = graph.findCycle(node -> !readNodes.get(node));
    reportCycle(Rule.COMMIT_CYCLE, commitCycle);
    List<Integer> cycle =
        findReadCycle(node -> node < firstTimeNode && !hasKind(node, ReadSet.Kind.STALE_SNAPSHOT));
    if (cycle.isEmpty()) {
      cycle =
          graph.findCycle(node -> node < firstTimeNode && !hasKind(node, ReadSet.Kind.EXECUTION));
    }
    long readCount = cycle.stream().filter(readNodes::get).count();
    if (readCount > 0) {
      reportCycle(readCount == 1 ? Rule.NON_ATOMIC_READ : Rule.SNAPSHOT_CYCLE, cycle);
    } else if (commitCycle.isEmpty()) {
      checkSnapshotOrder(commits, acknowledgements, firstTimeNode);
    }
  }

  /** Returns a cycle that does not have both a discarded execution and another execution. */
  private List<Integer> findReadCycle(IntPredicate isIncluded) {
    BitSet separatedNodes = new BitSet();
    while (true) {
      List<Integer> cycle =
          graph.findCycle(node -> isIncluded.test(node) && !separatedNodes.get(node));
      int discardedNode =
          cycle.stream()
              .filter(node -> matchesReads(node, ReadSet::isDiscarded))
              .findFirst()
              .orElse(-1);
      if (discardedNode < 0) {
        return cycle;
      }
      List<Integer> ownCycle =
          graph.findCycle(
              node ->
                  node == discardedNode
                      || (isIncluded.test(node) && !hasKind(node, ReadSet.Kind.EXECUTION)));
      if (!ownCycle.isEmpty()) {
        return ownCycle;
      }
      separatedNodes.set(discardedNode);
    }
  }

  private boolean hasKind(int node, ReadSet.Kind kind) {
    return matchesReads(node, reads -> reads.kind == kind);
  }

  private boolean matchesReads(int node, Predicate<ReadSet> predicate) {
    return nodes.get(node) instanceof ReadSet reads && predicate.test(reads);
  }

  /** Returns whether {@code reads} may have only the later of two unrelated commits. */
  private static boolean isUnordered(ReadSet reads) {
    return reads.kind == ReadSet.Kind.PAGE
        || reads.kind == ReadSet.Kind.STALE_SNAPSHOT
        || reads.isDiscarded();
  }

  /** Here a commit begins with its execution, whose reads may already have taken the locks. */
  private void checkSnapshotOrder(
      List<Candidate> commits, Event[] acknowledgements, int firstTimeNode) {
    List<ReadSet> snapshots =
        index.atomicReadSets.stream()
            .filter(reads -> reads.node >= 0 && !isUnordered(reads))
            .toList();
    if (snapshots.isEmpty()) {
      return;
    }
    int firstOwnTimeNode = nodes.size();
    addRealTimeOrder(
        sortEvents(
            Stream.concat(
                Arrays.stream(acknowledgements),
                snapshots.stream().map(reads -> new Event(reads.endMicros, reads.node)))),
        sortEvents(
            Stream.concat(
                commits.stream().map(commit -> new Event(commit.startMicros, commit.node)),
                snapshots.stream().map(reads -> new Event(reads.startMicros, reads.node)))));
    reportCycle(
        Rule.SNAPSHOT_OUT_OF_ORDER,
        graph.findCycle(
            node ->
                !matchesReads(node, SerializabilityCheck::isUnordered)
                    && (node < firstTimeNode || node >= firstOwnTimeNode)));
  }

  private int addNode(@Nullable Evidence evidence) {
    nodes.add(evidence);
    return graph.addNode();
  }

  /**
   * Chains the writers of {@code record} and puts each read between two of them. Where reads differ
   * in version with no known writer between them, a node for the version stands in for it.
   */
  private void addVersionOrder(RecordHistory record) {
    List<Access> accesses = record.accesses;
    List<Integer> readers = new ArrayList<>();
    int writer = -1;
    int accessIndex = 0;
    long readVersion = 0;
    for (Observation read : record.observations) {
      if (read.readSet().node < 0) {
        continue;
      }
      for (;
          accessIndex < accesses.size()
              && accesses.get(accessIndex).previousVersion < read.version();
          accessIndex++) {
        writer = addCommit(writer, readers, accesses.get(accessIndex));
      }
      if (!readers.isEmpty() && read.version() > readVersion) {
        writer =
            addWriter(
                writer, readers, addNode(new RecordVersion(record, read.version(), read.value())));
      }
      if (writer >= 0) {
        graph.addEdge(writer, read.readSet().node);
      }
      readers.add(read.readSet().node);
      readVersion = read.version();
    }
    for (; accessIndex < accesses.size(); accessIndex++) {
      writer = addCommit(writer, readers, accesses.get(accessIndex));
    }
  }

  private int addCommit(int lastWriter, List<Integer> readers, Access access) {
    return access.isCommittedAtKnownVersion()
        ? addWriter(lastWriter, readers, access.candidate.node)
        : lastWriter;
  }

  /** Orders {@code writer} after {@code lastWriter} and its readers, and returns it. */
  private int addWriter(int lastWriter, List<Integer> readers, int writer) {
    if (lastWriter >= 0) {
      graph.addEdge(lastWriter, writer);
    }
    readers.forEach(reader -> graph.addEdge(reader, writer));
    readers.clear();
    return writer;
  }

  /** Adds a chain of end times, which takes a linear number of edges. Both arrays are sorted. */
  private void addRealTimeOrder(Event[] ends, Event[] starts) {
    int timeNode = addNode(null);
    int endedCount = 0;
    for (Event start : starts) {
      int lastTimeNode = timeNode;
      while (endedCount < ends.length
          && index.timeline.isBefore(ends[endedCount].micros(), start.micros())) {
        if (timeNode == lastTimeNode) {
          timeNode = addNode(null);
          graph.addEdge(lastTimeNode, timeNode);
        }
        graph.addEdge(ends[endedCount++].node(), timeNode);
      }
      graph.addEdge(timeNode, start.node());
    }
  }

  private static Event[] sortEvents(Stream<Event> unsorted) {
    Event[] events = unsorted.toArray(Event[]::new);
    Arrays.parallelSort(events, Comparator.comparingLong(Event::micros));
    return events;
  }

  private void reportCycle(Rule rule, List<Integer> cycle) {
    if (cycle.isEmpty()) {
      return;
    }
    List<Object> steps = new ArrayList<>();
    for (int node : cycle) {
      Object step = Objects.requireNonNullElse(nodes.get(node), "real time");
      if (steps.isEmpty() || !steps.get(steps.size() - 1).equals(step)) {
        steps.add(step);
      }
    }
    int citedCount = Math.min(steps.size(), MAX_CITED_STEP_COUNT);
    findings.addViolation(
        rule,
        "each of "
            + steps.size()
            + " steps precedes the next, and the last precedes the first:"
            + "\n    %s".repeat(citedCount)
            + (citedCount < steps.size() ? "\n    ..." : ""),
        steps.subList(0, citedCount).toArray());
  }
}
