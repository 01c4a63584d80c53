package org.quorate.protocol.coordinator;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSet;
import com.google.protobuf.ByteString;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.api.RefusalKind;
import org.quorate.api.RefusalReason;
import org.quorate.protocol.Records;
import org.quorate.protocol.wire.Receipt;
import org.quorate.protocol.wire.Record;

/**
 * Reads the snapshots of one {@link TransactionCall}, one at a time.
 *
 * <p>Every snapshot includes the receipt. That detects an earlier commit of the same ID, and shows
 * that the decision shard is reachable and can write before an attempt delegates to it.
 */
final class CallSnapshots {
  private final PeerContext context;
  private final ByteString receiptKey;
  private final TransactionCall call;

  private long timestamp;
  private boolean decisionShardReachable;
  private @Nullable Fetch fetch;

  CallSnapshots(PeerContext context, ByteString receiptKey, TransactionCall call) {
    this.context = context;
    this.receiptKey = receiptKey;
    this.call = call;
  }

  /** Returns the highest timestamp of a finished snapshot, or 0. */
  long getTimestamp() {
    return timestamp;
  }

  boolean isDecisionShardReachable() {
    return decisionShardReachable;
  }

  boolean hasFetch() {
    return fetch != null;
  }

  /** Returns whether the owners of a contended key have queued or rejected the current fetch. */
  boolean isQueued() {
    return fetch != null && fetch.read.getContendedKey() != null;
  }

  /** Passes a snapshot of {@code keys} and the receipt that reflects every commit so far. */
  void fetchRecords(
      Set<ByteString> keys,
      Set<ByteString> updateKeys,
      long ignoredAttemptId,
      Consumer<Map<ByteString, Record>> consumer) {
    Set<ByteString> allKeys = new LinkedHashSet<>(keys);
    allKeys.add(receiptKey);
    startFetch(allKeys, updateKeys, ignoredAttemptId);
    requireNonNull(fetch).deliverTo(consumer);
  }

  /** Replaces the current fetch with one of {@code keys}, which include the receipt's. */
  void startFetch(Set<ByteString> keys, Set<ByteString> updateKeys, long ignoredAttemptId) {
    cancelFetch();
    fetch = new Fetch(keys, ignoredAttemptId);
    fetch.read.requestAdmission(ImmutableSet.copyOf(updateKeys), call.createAdmission());
    fetch.read.setSheddingRank(call.getSheddingRank());
    fetch.read.start();
  }

  void cancelFetch() {
    if (fetch != null) {
      fetch.read.cancel();
      fetch = null;
    }
  }

  /** Gives up the current fetch's turn, or its position in the queue, at a contended key. */
  void releaseAdmission() {
    if (fetch != null) {
      fetch.read.releaseAdmission();
    }
  }

  /** Refuses the call because the current fetch has no result. */
  void refuseUnanswered() {
    SnapshotRead read = requireNonNull(fetch).read;
    ByteString key = read.getContendedKey();
    if (read.isShed()) {
      call.refuse(RefusalReason.UNAVAILABLE, "the owners are overloaded");
    } else if (key == null) {
      call.refuse(RefusalReason.UNAVAILABLE, "a quorum of owners did not answer a read in time");
    } else {
      call.refuse(
          new FailedCondition(
              RefusalKind.CONTENDED,
              key.toStringUtf8(),
              "more transactions wait for key \""
                  + key.toStringUtf8()
                  + "\" than it can commit within the timeout"));
    }
  }

  /** A snapshot for the current execution, or one started ahead for the next. */
  private final class Fetch {
    private final SnapshotRead read;
    private @Nullable Consumer<Map<ByteString, Record>> consumer;

    Fetch(Set<ByteString> keys, long ignoredAttemptId) {
      this.read = new SnapshotRead(context, keys, this::handleRecords);
      read.ignoreAttempt(ignoredAttemptId, call::hasAttempt);
    }

    void deliverTo(Consumer<Map<ByteString, Record>> recipient) {
      consumer = recipient;
    }

    private void handleRecords(@Nullable Map<ByteString, Record> result) {
      if (result == null) {
        if (consumer == null) {
          fetch = null;
        } else {
          refuseUnanswered();
        }
        return;
      }
      decisionShardReachable = read.hasWritableQuorum(receiptKey);
      timestamp = Math.max(timestamp, read.getTimestamp());
      Record receipt = requireNonNull(result.get(receiptKey));
      Attempt open = call.getAttempt();
      if (open != null) {
        open.checkSuperseded(result);
        if (call.getAttempt() == open && open.getFailure() == null) {
          // The attempt may still win, and this snapshot would be old by the time it fails.
          fetch = null;
        }
      } else if (receipt.getVersion() > 0) {
        Receipt content = Records.parseReceipt(receipt);
        call.finishWithReceipt(content.getAborted(), content.getRequestFingerprint());
      } else if (consumer != null) {
        consumer.accept(result);
      }
    }
  }
}
