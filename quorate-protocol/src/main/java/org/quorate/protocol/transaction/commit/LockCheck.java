package org.quorate.protocol.transaction.commit;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Record;

/**
 * Keeps the function of an attempt that was abandoned unnoticed from reading one commit and missing
 * an earlier one. Each version that the call has not read before needs a quorum of new grants of
 * the receipt, requested after its writer had committed. No decision owner grants the receipt after
 * a recovery promise.
 *
 * <p>An earlier check is not enough: until the writer has committed, a snapshot can pass its read
 * lock on another key, and so order the missed commit before it.
 */
final class LockCheck {
  private final Attempt attempt;
  private final Runnable onConfirmed;
  private final Map<ByteString, Long> versionsByKey = new HashMap<>();
  private final Set<Long> writerIds = new HashSet<>();
  private final Set<Long> checkedWriterIds = new HashSet<>();
  private @Nullable Round round;

  /** Creates a check that skips {@code knownRecords}, which the call has read before. */
  LockCheck(Attempt attempt, Map<ByteString, Record> knownRecords, Runnable onConfirmed) {
    this.attempt = attempt;
    this.onConfirmed = onConfirmed;
    knownRecords.forEach((key, record) -> versionsByKey.put(key, record.getVersion()));
  }

  /** Notes that the attempt {@code writerId} has committed. */
  void addWriter(long writerId) {
    writerIds.add(writerId);
  }

  /** Notes that {@code record} is committed. */
  void addVersion(Record record) {
    if (record.getVersion() > versionsByKey.getOrDefault(record.getKey(), 0L)) {
      versionsByKey.put(record.getKey(), record.getVersion());
      // A folded version names none of its writers.
      addWriter(
          record.getWriter() != 0
              ? record.getWriter()
              : attempt.getContext().environment().createId());
    }
  }

  /** Requests the grants, unless earlier requests cover all writers. */
  void requestGrants() {
    Set<Long> uncheckedIds = Sets.difference(writerIds, checkedWriterIds);
    if (!uncheckedIds.isEmpty() && (round == null || !round.coveredIds.containsAll(uncheckedIds))) {
      close();
      attempt.getContext().countEvent("lock_checks");
      round = new Round();
      round.start();
    }
  }

  /**
   * Returns whether the function may see {@code records}, whose writers have all been added. An
   * exclusive writer has waited for the earlier versions of its key, so its check covers them.
   */
  boolean permitsRecords(Iterable<Record> records) {
    return checkedWriterIds.containsAll(writerIds)
        || Iterables.all(
            records,
            record -> record.getVersion() == 0 || checkedWriterIds.contains(record.getWriter()));
  }

  void close() {
    if (round != null) {
      round.close();
    }
  }

  private final class Round extends LockRound {
    private final Set<Long> coveredIds = ImmutableSet.copyOf(writerIds);

    Round() {
      super(LockCheck.this.attempt, ImmutableSet.of(LockCheck.this.attempt.getReceiptKey()));
    }

    @Override
    protected LockRequest.Builder createRequest() {
      return attempt.getRequests().createLockRequest(/* timestamp= */ 0);
    }

    @Override
    protected LockRequest.Entry.Builder createEntry(ByteString key) {
      return LockRequest.Entry.newBuilder().setMode(LockRequest.Mode.READ);
    }

    @Override
    protected void evaluateVotes() {
      if (isComplete()) {
        close();
        checkedWriterIds.addAll(coveredIds);
        onConfirmed.run();
      }
    }
  }
}
