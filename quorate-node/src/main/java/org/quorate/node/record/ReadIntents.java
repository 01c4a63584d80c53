package org.quorate.node.record;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Table;
import com.google.protobuf.ByteString;
import org.quorate.node.owner.MemberQuota;
import org.quorate.node.owner.OwnerContext;
import org.quorate.node.replica.Replica;
import org.quorate.node.state.LiveRow;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Records;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Voter;

/**
 * The intents of snapshots on this owner's keys. An intent counts as an earlier append that has
 * announced a floor check. It is volatile, and a snapshot that loses one is validated as usual. See
 * model/ReadIntent.tla.
 *
 * <p>Invariant: while an intent exists, each vote that this owner has given on its key above its
 * timestamp has told an append to wait.
 */
final class ReadIntents {
  /** Outlasts the appends of a chain, for which the snapshot waits. */
  private static final long LEASE_MILLIS = 8_000;

  private static final int MAX_INTENT_COUNT = 4_096;
  private static final int MAX_MEMBER_INTENT_COUNT = 128;

  /** The hash is the same for a key's text and its hashed key. */
  private record IntentId(ByteString keyHash, long readId) {}

  private record Intent(ByteString key, Voter voter, long timestamp, Timer expiry) {}

  private final OwnerContext context;
  private final Table<ByteString, Long, Intent> intents = HashBasedTable.create();
  private final MemberQuota<IntentId> memberIntents;

  ReadIntents(OwnerContext context) {
    this.context = context;
    this.memberIntents =
        new MemberQuota<>(
            context.peer(),
            MAX_MEMBER_INTENT_COUNT,
            (id, ageMillis, idleMillis) -> intents.contains(id.keyHash(), id.readId()));
  }

  /** Adds an intent or raises it to {@code timestamp}. Returns false if a limit is reached. */
  boolean putIntent(Peer sender, Replica replica, LiveRow row, long readId, long timestamp) {
    IntentId id = new IntentId(Keys.computeKeyHash(row.getKey()), readId);
    Intent previous = intents.get(id.keyHash(), readId);
    if (previous == null
        && (intents.size() >= MAX_INTENT_COUNT || !memberIntents.admitItem(sender, id, 1))) {
      return false;
    }
    ByteString key = row.getKey();
    intents.put(
        id.keyHash(),
        readId,
        new Intent(
            key,
            replica.getVoter(),
            Math.max(timestamp, findLatestTimestamp(replica, row, readId)),
            previous != null
                ? previous.expiry()
                : context.peer().schedule(LEASE_MILLIS, () -> removeIntent(key, readId))));
    if (previous != null) {
      context.rows().getLockTable().retryWaiters(row);
    }
    return true;
  }

  void removeIntent(ByteString key, long readId) {
    Intent intent = intents.remove(Keys.computeKeyHash(key), readId);
    if (intent != null) {
      intent.expiry().cancel();
      // The caller may be computing the vote of a waiter.
      context
          .peer()
          .schedule(
              0,
              () ->
                  context.rows().getLockTable().retryWaiters(context.rows().getRow(intent.key())));
    }
  }

  /** Returns a timestamp above which no commit of {@code row} has a vote that ignores the read. */
  long findLatestTimestamp(Replica replica, LiveRow row, long readId) {
    Intent intent = intents.get(Keys.computeKeyHash(row.getKey()), readId);
    return intent != null && intent.voter().equals(replica.getVoter())
        ? intent.timestamp()
        : row.findLatestTimestamp(/* ignoredAttemptId= */ 0);
  }

  /**
   * Returns whether the change of {@code entry} has to wait for an intent. One whose attempt cannot
   * use the floor ends the earlier intents instead, so that no write waits for a reader alone.
   */
  boolean delayChange(LockRequest request, LockRequest.Entry entry) {
    if (intents.isEmpty() || !entry.hasChange()) {
      return false;
    }
    long timestamp = Records.getOfferedTimestamp(request);
    Iterable<Long> earlierIds =
        Maps.filterValues(
                intents.row(Keys.computeKeyHash(entry.getKey())),
                intent -> intent.timestamp() < timestamp)
            .keySet();
    if (entry.getMode() == LockRequest.Mode.VOTE
        && entry.getChange().hasAppend()
        && request.getAppendKeyHashesCount() > 0) {
      return !Iterables.isEmpty(earlierIds);
    }
    ImmutableList.copyOf(earlierIds).forEach(readId -> removeIntent(entry.getKey(), readId));
    return false;
  }
}
