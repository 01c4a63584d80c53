package org.quorate.node.state;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.AppliedCommit;
import org.quorate.protocol.wire.CommitListReply;
import org.quorate.protocol.wire.CommitListRequest;

/**
 * The latest commits that this node has applied for other decision shards. A record names only its
 * last writer, so a revival of such a shard may find no other evidence of a commit.
 *
 * <p>Each range of receipt positions has its own ring buffer. A shard without a quorum commits
 * nothing, so the commits of other ranges do not evict its entries before its revival.
 */
public final class AppliedCommits {
  private static final int RING_CAPACITY = 256;
  private static final int RING_COUNT = 256;
  private static final long RING_POSITION_COUNT = Shards.POSITION_LIMIT / RING_COUNT;
  private static final int MAX_PAGE_RING_COUNT = 8;

  private final NodeStore store;
  private final Map<Long, Long> lastSequencesByRing = new HashMap<>();

  public AppliedCommits(NodeStore store) {
    this.store = store;
  }

  /** Stores the commit of {@code attemptId}. Call it in the task that applies that commit. */
  public void addCommit(long receiptPosition, long attemptId, long timestamp) {
    long ringIndex = receiptPosition / RING_POSITION_COUNT;
    long sequence = lastSequencesByRing.computeIfAbsent(ringIndex, this::loadLastSequence) + 1;
    lastSequencesByRing.put(ringIndex, sequence);
    store.putMessage(
        NodeStore.Table.APPLIED_COMMITS.createKey(ringIndex, sequence % RING_CAPACITY),
        AppliedCommit.newBuilder()
            .setSequence(sequence)
            .setAttemptId(attemptId)
            .setTimestamp(timestamp)
            .build());
  }

  /**
   * Returns whether the ring of {@code receiptPosition} still has the commit of {@code attemptId}.
   */
  public boolean containsCommit(long receiptPosition, long attemptId) {
    return Iterables.any(
        loadRing(receiptPosition / RING_POSITION_COUNT),
        commit -> commit.getAttemptId() == attemptId);
  }

  /** Returns the page of {@code store} that begins with the ring of {@code request}'s start. */
  public static CommitListReply readPage(NodeStore store, CommitListRequest request) {
    checkArgument(
        request.getStart() >= 0 && request.getStart() < Shards.POSITION_LIMIT,
        "start %s is no position",
        request.getStart());
    long startIndex = request.getStart() / RING_POSITION_COUNT;
    long endIndex = Math.min(startIndex + MAX_PAGE_RING_COUNT, RING_COUNT);
    CommitListReply.Builder page =
        CommitListReply.newBuilder().setCoveredEnd(endIndex * RING_POSITION_COUNT);
    store.scanTable(
        NodeStore.Table.APPLIED_COMMITS,
        startIndex,
        endIndex,
        (key, value) -> {
          AppliedCommit commit = parseCommit(value);
          if (commit.getTimestamp() >= request.getMinTimestamp()) {
            page.addEntries(
                CommitListReply.Entry.newBuilder()
                    .setAttemptId(commit.getAttemptId())
                    .setTimestamp(commit.getTimestamp()));
          }
          return true;
        });
    return page.build();
  }

  private long loadLastSequence(long ringIndex) {
    return loadRing(ringIndex).stream().mapToLong(AppliedCommit::getSequence).max().orElse(0);
  }

  private List<AppliedCommit> loadRing(long ringIndex) {
    List<AppliedCommit> commits = new ArrayList<>();
    store.scanTable(
        NodeStore.Table.APPLIED_COMMITS,
        ringIndex,
        ringIndex + 1,
        (key, value) -> {
          commits.add(parseCommit(value));
          return true;
        });
    return commits;
  }

  private static AppliedCommit parseCommit(ByteString value) {
    return NodeStore.parseValue(AppliedCommit.parser(), value);
  }
}
