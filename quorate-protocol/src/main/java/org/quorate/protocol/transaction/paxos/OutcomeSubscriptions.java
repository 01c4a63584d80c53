package org.quorate.protocol.transaction.paxos;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.RecordLock;
import org.quorate.protocol.Records;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.wire.AttemptOutcome;
import org.quorate.protocol.wire.Decision;
import org.quorate.protocol.wire.OutcomeRequest;
import org.quorate.protocol.wire.Record;

/** The outcomes of the other attempts that one read waits for. */
public final class OutcomeSubscriptions {
  private static final int MAX_QUERY_COUNT = 256;

  private final PeerContext context;
  private final Runnable onDecision;
  private final Map<Long, OutcomeQuery> queriesByAttempt = new LinkedHashMap<>(2);
  private final Map<Long, Decision> decisionsByAttempt = new HashMap<>(2);
  private final Map<Long, Long> minTimestampsByAttempt = new HashMap<>(2);
  private boolean followsProgress;

  public OutcomeSubscriptions(PeerContext context, Runnable onDecision) {
    this.context = context;
    this.onDecision = onDecision;
  }

  /** Returns the outcome of the attempt that holds {@code lock}, or null. Expired is no outcome. */
  public @Nullable Decision findDecision(RecordLock lock) {
    return lock.isCommitted()
        ? Records.createCommit(lock.getCommitTimestamp())
        : decisionsByAttempt.get(lock.getAttemptId());
  }

  /** Notes the COMMIT that has written {@code record}, and returns whether that ends a query. */
  public boolean addWriter(Record record) {
    long attemptId = Records.getAttemptId(record);
    if (attemptId == 0 || decisionsByAttempt.containsKey(attemptId)) {
      return false;
    }
    decisionsByAttempt.put(attemptId, Records.createCommit(record.getTimestamp()));
    OutcomeQuery query = queriesByAttempt.get(attemptId);
    if (query != null) {
      query.close();
    }
    return query != null;
  }

  /** Makes each rise of a read lock's {@link #getMinTimestamp} run the listener of decisions. */
  public void followProgress() {
    followsProgress = true;
  }

  /** Returns a timestamp below which the attempt that holds {@code lock} never commits. */
  public long getMinTimestamp(RecordLock lock) {
    return minTimestampsByAttempt.getOrDefault(lock.getAttemptId(), 0L);
  }

  public boolean isEmpty() {
    return queriesByAttempt.isEmpty();
  }

  /** Subscribes, once, to the attempt that holds {@code lock}. */
  public void subscribe(RecordLock lock) {
    if (findDecision(lock) != null
        || queriesByAttempt.containsKey(lock.getAttemptId())
        || queriesByAttempt.size() == MAX_QUERY_COUNT) {
      return;
    }
    context.countEvent("locks_followed");
    OutcomeQuery query =
        new OutcomeQuery(
            context,
            OutcomeRequest.newBuilder()
                .setTransactionId(lock.getTransactionId())
                .setAttemptId(lock.getAttemptId())
                .setEvidenceCopyCount(context.getCopyCount())
                .setFollowsProgress(followsProgress && !lock.hasChange())
                .build(),
            this::handleOutcome);
    queriesByAttempt.put(lock.getAttemptId(), query);
    query.setMinTimestampListener(
        timestamp -> {
          minTimestampsByAttempt.merge(lock.getAttemptId(), timestamp, Math::max);
          onDecision.run();
        });
    query.start();
    if (context.getCopyCount() > 1) {
      query.sendDuplicates();
    }
  }

  public void close() {
    queriesByAttempt.values().forEach(OutcomeQuery::close);
  }

  private void handleOutcome(AttemptOutcome outcome) {
    if (outcome.hasDecision()) {
      decisionsByAttempt.put(outcome.getAttemptId(), outcome.getDecision());
      onDecision.run();
    }
  }
}
