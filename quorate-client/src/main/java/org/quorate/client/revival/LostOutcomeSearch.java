package org.quorate.client.revival;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Records;
import org.quorate.protocol.Shards;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.wire.CommitListReply;
import org.quorate.protocol.wire.CommitListRequest;

/**
 * Finds the attempts of lost decision shards that one owner has applied, while another still has
 * their lock. A revived shard may have no trace of such an attempt, and would abandon it. The
 * search precedes the merge, because no such lock ends while its decision shard has no quorum.
 */
final class LostOutcomeSearch {
  private static final int MAX_ATTEMPT_COUNT = 200_000;

  /** A commit's timestamp can precede the date of its ID by the error of a clock. */
  private static final long CLOCK_MARGIN_MILLIS = TimeUnit.MINUTES.toMillis(5);

  private final PeerContext context;
  private final List<RevivalPlan> plans;
  private final List<Peer> nodes;
  private final Map<Long, ByteString> transactionIdsByAttempt = new HashMap<>();
  private final Map<Long, CommitListReply.Entry> commitsByAttempt = new LinkedHashMap<>();
  private long minCreationMillis = Long.MAX_VALUE;

  /** Creates a search of those of {@code reachableNodes} that have no diverged copy. */
  LostOutcomeSearch(PeerContext context, List<RevivalPlan> plans, List<Peer> reachableNodes) {
    this.context = context;
    this.plans = plans;
    this.nodes = new ArrayList<>(reachableNodes);
    plans.forEach(plan -> nodes.removeAll(plan.divergedPeers()));
  }

  /** Passes the ID, the attempt and the commit timestamp of each such attempt. */
  void start(Consumer<List<CommitListReply.Entry>> callback) {
    Runnable onEnd = () -> callback.accept(ImmutableList.copyOf(commitsByAttempt.values()));
    scanNodes(
        CommitListScan.createRequest(Records.TIMESTAMP_LIMIT),
        this::addLock,
        () -> {
          if (transactionIdsByAttempt.isEmpty()) {
            onEnd.run();
          } else {
            long minMillis = Math.max(0, minCreationMillis - CLOCK_MARGIN_MILLIS);
            CommitListRequest rows =
                CommitListScan.createRequest(TimeUnit.MILLISECONDS.toMicros(minMillis));
            CommitListRequest appliedCommits =
                rows.toBuilder().setListsAppliedCommits(true).build();
            scanNodes(
                rows, this::addEvidence, () -> scanNodes(appliedCommits, this::addEvidence, onEnd));
          }
        });
  }

  /** Returns whether the shard of {@code plan} has the receipt of {@code entry}. */
  static boolean hasReceiptInShard(CommitListReply.Entry entry, RevivalPlan plan) {
    return Shards.containsPosition(
        plan.getShard(), Keys.computePosition(Keys.getReceiptKey(entry.getTransactionId())));
  }

  private void scanNodes(
      CommitListRequest firstRequest, Consumer<CommitListReply.Entry> onEntry, Runnable onEnd) {
    new CommitListScan(context, firstRequest, onEntry, silentNode -> {}, onEnd).start(nodes);
  }

  private void addLock(CommitListReply.Entry entry) {
    if (entry.getTimestamp() == 0
        && entry.getAttemptId() != 0
        && transactionIdsByAttempt.size() < MAX_ATTEMPT_COUNT
        && Iterables.any(plans, plan -> hasReceiptInShard(entry, plan))) {
      transactionIdsByAttempt.put(entry.getAttemptId(), entry.getTransactionId());
      minCreationMillis =
          Math.min(minCreationMillis, Keys.getCreationMillis(entry.getTransactionId()));
    }
  }

  private void addEvidence(CommitListReply.Entry entry) {
    ByteString transactionId = transactionIdsByAttempt.get(entry.getAttemptId());
    if (transactionId != null && entry.getTimestamp() > 0) {
      commitsByAttempt.put(
          entry.getAttemptId(),
          CommitListReply.Entry.newBuilder()
              .setTransactionId(transactionId)
              .setAttemptId(entry.getAttemptId())
              .setTimestamp(entry.getTimestamp())
              .build());
    }
  }
}
