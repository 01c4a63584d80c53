package org.quorate.node.record;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Collections2;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quorate.node.owner.MemberQuota;
import org.quorate.node.owner.OwnerContext;
import org.quorate.node.replica.Replica;
import org.quorate.node.state.LiveRow;
import org.quorate.node.state.LockTable;
import org.quorate.protocol.Keys;
import org.quorate.protocol.LargeValues;
import org.quorate.protocol.Peer;
import org.quorate.protocol.RecordLock;
import org.quorate.protocol.Records;
import org.quorate.protocol.transaction.commit.FloorCheck;
import org.quorate.protocol.wire.Lock;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.ReadReply;
import org.quorate.protocol.wire.ReadRequest;
import org.quorate.protocol.wire.Record;

/** Answers reads, and holds those that an undecided lock could still affect. */
final class ReadService {
  private static final int MAX_REPLY_BYTES = 256 * 1024;
  private static final int MAX_TIMED_REPLY_BYTES = 4_096;

  private static final int MAX_MEMBER_HELD_COUNT = 512;

  /** Most read locks end sooner, and a reader would download a large value that they replace. */
  private static final long LONG_READ_LOCK_MILLIS = 2_000;

  /** With this many pending adds, the record is seldom unchanged for as long as a read takes. */
  private static final int MIN_OVERLAPPING_ADD_COUNT = 4;

  /** An attempt in time offers no timestamp that is this old. */
  private static final long OLD_TIMESTAMP_MILLIS = 2_000;

  private record HeldKey(ByteString key, LockTable.Ticket ticket) {}

  private final OwnerContext context;
  private final MemberQuota<HeldKey> memberReads;
  private final LockTable lockTable;
  private final LockHolders holders;
  private final DurableReplies replies;
  private final WriteBarriers barriers;

  ReadService(
      OwnerContext context, LockHolders holders, DurableReplies replies, WriteBarriers barriers) {
    this.barriers = barriers;
    this.replies = replies;
    this.context = context;
    this.lockTable = context.rows().getLockTable();
    this.holders = holders;
    this.memberReads =
        new MemberQuota<>(
            context.peer(),
            MAX_MEMBER_HELD_COUNT,
            (held, ageMillis, idleMillis) ->
                lockTable.findWaiter(held.key(), held.ticket()) != null);
  }

  void handleRequest(Peer sender, Message message) {
    ReadRequest request = message.getReadRequest();
    long timestamp = request.getTimestamp();
    checkArgument(
        timestamp >= 0 && timestamp < Records.TIMESTAMP_LIMIT, "invalid timestamp %s", timestamp);
    checkArgument(
        request.getStalenessMillis() >= 0,
        "invalid staleness_millis %s",
        request.getStalenessMillis());
    ReadReply.Builder reply = ReadReply.newBuilder();
    int replyBytes = 0;
    ReadReply.Builder floorReply = ReadReply.newBuilder();
    for (ReadRequest.Entry entry : request.getEntriesList()) {
      long position = context.rows().getPosition(entry.getKey());
      Replica replica =
          context.gate().admitRequest(sender, message, entry.getKey(), position, entry.getEpoch());
      if (replica == null) {
        continue;
      }
      if (Keys.FLOOR_KEYS.contains(entry.getKey())) {
        floorReply.addEntries(answerFloorRequest(entry.getKey(), timestamp, replica));
        continue;
      }
      LiveRow row = context.rows().getRow(entry.getKey());
      ReadReply.Entry answer = answerOrHold(sender, message, entry, replica, row);
      if (answer == null) {
        continue;
      }
      if (sender.principal().isMember()
          && !Iterables.all(row.getLocks(), RecordLock::isCommitted)) {
        answer = answer.toBuilder().setLocked(true).build();
      }
      if (replyBytes > MAX_REPLY_BYTES) {
        sendReply(sender, message.getRequestId(), reply, timestamp, request.getOmitValues());
        reply = ReadReply.newBuilder();
        replyBytes = 0;
      }
      reply.addEntries(answer);
      replyBytes += answer.getSerializedSize();
    }
    if (floorReply.getEntriesCount() > 0) {
      long floor = floorReply.getEntries(floorReply.getEntriesCount() - 1).getLatestTimestamp();
      sendReply(sender, message.getRequestId(), floorReply, floor, false);
    }
    if (reply.getEntriesCount() > 0) {
      sendReply(sender, message.getRequestId(), reply, timestamp, request.getOmitValues());
    }
    if (request.getEndedBarrierId() != 0) {
      barriers.endBarrier(sender, request.getEndedBarrierId());
    }
  }

  /** The floor lags behind the clock, so that no sender can fail the checks that are in time. */
  private ReadReply.Entry answerFloorRequest(ByteString key, long timestamp, Replica replica) {
    long maxFloor = context.peer().clock().getTimestamp() - FloorCheck.LAG_MILLIS * 1_000;
    return ReadReply.Entry.newBuilder()
        .setVoter(replica.getVoter())
        .setRecord(Record.newBuilder().setKey(key))
        .setLatestTimestamp(context.readMarks().raiseAppendFloor(Math.min(timestamp, maxFloor)))
        .build();
  }

  private ReadReply.@Nullable Entry answerOrHold(
      Peer sender, Message message, ReadRequest.Entry entry, Replica replica, LiveRow row) {
    ReadRequest request = message.getReadRequest();
    long timestamp = request.getTimestamp();
    if (request.getLatestTimestampsOnly()) {
      ReadReply.Entry answer =
          createIncompleteAnswer(replica, row, row.findLatestTimestamp(/* ignoredAttemptId= */ 0));
      return timestamp == 0 ? answer : addSurvey(answer.toBuilder(), row, timestamp);
    }
    if (timestamp == 0) {
      Record record =
          entry.getRecordTimestamp() == 0
              ? row.getRecord()
              : findRecord(row, entry.getRecordTimestamp());
      if (request.getOmitValues()) {
        record = record.toBuilder().clearValue().build();
      }
      return ReadReply.Entry.newBuilder()
          .setVoter(replica.getVoter())
          .setRecord(sender.principal().isMember() ? hideFingerprint(record) : record)
          .setIncomplete(hasPendingChange(row, request.getAttemptId()))
          .build();
    }
    // The ID is even, so that no reader can displace an attempt from the queue.
    LockTable.Ticket ticket =
        new LockTable.Ticket(LockTable.READ_PRIORITY, message.getRequestId() << 1);
    HeldRead earlier = (HeldRead) lockTable.findWaiter(row.getKey(), ticket);
    boolean isRenewal = earlier != null && earlier.epoch == replica.getId().getEpoch();
    if (entry.getCheckFreshness() && !isRenewal) {
      long latest = findFreshTimestamp(row, request.getStalenessMillis());
      if (latest > timestamp) {
        // The next round starts after this version has committed.
        ReadReply.Entry.Builder answer = createIncompleteAnswer(replica, row, latest).toBuilder();
        return latest == row.getRecord().getTimestamp()
            ? answer.setRecord(row.getRecord().toBuilder().clearValue()).build()
            : answer.build();
      }
    }
    raiseMark(row, request);
    List<RecordLock> locks = listHoldingLocks(row, timestamp);
    if (locks.isEmpty()) {
      return createAnswer(replica, row, request, entry.getInlineValue());
    }
    if (earlier == null) {
      context.peer().countEvent("reads_held");
    }
    long arrivalMillis =
        earlier == null ? context.peer().getMonotonicMillis() : earlier.arrivalMillis;

    if (memberReads.admitItem(sender, new HeldKey(row.getKey(), ticket), 1)) {
      lockTable.putWaiter(
          row.getKey(),
          ticket,
          entry.getSerializedSize(),
          new HeldRead(sender, message, entry, replica, arrivalMillis));
    }
    ReadReply.Entry hold = describeHold(replica, row, locks, request);
    if (hold == null) {
      // The credits of a busy key are many, and nearly all of their coordinators are alive.
      locks.removeIf(
          lock -> lock.hasChange() || (lock.isCredit() && !holders.isOverdue(lock.getAttemptId())));
      locks.forEach(lock -> holders.requestOutcome(lock.getAttemptId()));
    }
    return hold;
  }

  /** Returns the lowest timestamp at which a read of {@code row} is fresh enough. */
  private long findFreshTimestamp(LiveRow row, long stalenessMillis) {
    if (stalenessMillis > 0) {
      return context.rows().getHistory().findLatestTimestamp(row, stalenessMillis);
    }
    // An export includes read locks that commit below it, so no later reader may pass those.
    return Math.max(
        row.findLatestTimestamp(/* ignoredAttemptId= */ 0), context.readMarks().getRaisedFloor());
  }

  /**
   * The many keys of a stale read would evict recent marks, which would raise those of all keys.
   */
  private void raiseMark(LiveRow row, ReadRequest request) {
    long ageMillis = context.peer().clock().getMillis() - request.getTimestamp() / 1_000;
    if (request.getStalenessMillis() > 0 && ageMillis > OLD_TIMESTAMP_MILLIS) {
      context.readMarks().raiseFloor(request.getTimestamp());
    } else {
      context.readMarks().raiseMark(row.getPosition(), request.getTimestamp());
    }
  }

  /**
   * Returns the record at {@code timestamp} if the history has it, and otherwise the current one.
   */
  private Record findRecord(LiveRow row, long timestamp) {
    Record earlier =
        row.getRecord().getTimestamp() > timestamp
            ? context.rows().getHistory().findRecord(row, timestamp)
            : null;
    return earlier == null ? row.getRecord() : earlier;
  }

  private static ReadReply.Entry addSurvey(
      ReadReply.Entry.Builder answer, LiveRow row, long timestamp) {
    answer.setRecord(row.getRecord().toBuilder().clearValue());
    for (RecordLock lock : row.getLocks()) {
      if (lock.isCommitted() && lock.getCommitTimestamp() <= timestamp) {
        answer.addUpdates(lock.encodeForFold().toBuilder().clearChange());
      } else if (lock.hasChange()
          && lock.blocksReadAt(timestamp, row.getRecord())
          && lock.getGrantTimestamp() <= timestamp) {
        answer.addPendingAttemptIds(lock.getAttemptId());
      }
    }
    return answer.build();
  }

  /** Returns whether {@code row} has a change of {@code attemptId}. On a receipt, 0 names any. */
  private static boolean hasPendingChange(LiveRow row, long attemptId) {
    boolean matchesAny = attemptId == 0 && Keys.isReceiptKey(row.getKey());
    return Iterables.any(
        row.getLocks(),
        lock -> lock.hasChange() && (matchesAny || lock.getAttemptId() == attemptId));
  }

  /** A receipt's fingerprint would confirm guesses of the values that its request wrote. */
  private static Record hideFingerprint(Record record) {
    return Keys.isReceiptKey(record.getKey()) && record.hasValue()
        ? record.toBuilder()
            .setValue(Records.redactReceipt(Records.parseReceipt(record)).toByteString())
            .build()
        : record;
  }

  /** Returns an answer that the reader can complete by following {@code locks}, or null. */
  private ReadReply.@Nullable Entry describeHold(
      Replica replica, LiveRow row, List<RecordLock> locks, ReadRequest request) {
    boolean isSoleSmallLock =
        locks.size() == 1 && row.getRecord().getValue().size() <= LargeValues.MAX_INLINE_BYTES;
    if (row.isBusy() || !(isSoleSmallLock || areLongReadLocks(locks))) {
      return null;
    }
    List<Lock> descriptions =
        Lists.transform(locks, lock -> lock.encodeForWaiter(/* includesChange= */ true));
    return createAnswer(replica, row, request, /* inlinesValue= */ false).toBuilder()
        .setIncomplete(true)
        .setHoldingLock(descriptions.get(0))
        .addAllOtherHoldingLocks(Iterables.skip(descriptions, 1))
        .build();
  }

  /**
   * A function may hold such locks until its timeout, and a reader passes them by their progress.
   */
  private boolean areLongReadLocks(List<RecordLock> locks) {
    return locks.size() <= Records.MAX_PREDECESSOR_COUNT + 1
        && !Iterables.any(locks, RecordLock::hasChange)
        && Iterables.any(
            locks, lock -> holders.getHeldMillis(lock.getAttemptId()) > LONG_READ_LOCK_MILLIS);
  }

  /**
   * Returns whether the updates of {@code row} are likely to overlap. An append that waits for an
   * earlier one holds its lock for seconds, so a low rate of those suffices.
   */
  private static boolean needsBarrier(LiveRow row) {
    return row.isBusy()
        || Iterables.any(
            row.getLocks(), lock -> !lock.isCommitted() && !lock.getUnorderedKeyHashes().isEmpty());
  }

  private static boolean hasOverlappingAdds(LiveRow row) {
    return row.getLocks().size() >= MIN_OVERLAPPING_ADD_COUNT
        && Collections2.filter(
                    row.getLocks(),
                    lock -> lock.isShared() && !lock.isCommitted() && !lock.getChange().hasAppend())
                .size()
            >= MIN_OVERLAPPING_ADD_COUNT;
  }

  private static List<RecordLock> listHoldingLocks(LiveRow row, long timestamp) {
    List<RecordLock> locks = new ArrayList<>(row.getLocks());
    locks.removeIf(lock -> !lock.blocksReadAt(timestamp, row.getRecord()));
    return locks;
  }

  private ReadReply.Entry createAnswer(
      Replica replica, LiveRow row, ReadRequest request, boolean inlinesValue) {
    long timestamp = request.getTimestamp();
    Record record = request.getUsesHistory() ? findRecord(row, timestamp) : row.getRecord();
    if (record.getTimestamp() > timestamp) {
      return createIncompleteAnswer(replica, row, record.getTimestamp());
    }
    if (row.getRecord().getTimestamp() > timestamp) {
      context.peer().countEvent("reads_from_history");
    }
    ReadReply.Entry.Builder answer =
        ReadReply.Entry.newBuilder()
            .setVoter(replica.getVoter())
            .setRecord(record)
            .setBusy(needsBarrier(row))
            .setHasOverlappingAdds(hasOverlappingAdds(row));
    long latest = row.findLatestTimestamp(/* ignoredAttemptId= */ 0);
    if (latest > timestamp) {
      answer.setLatestTimestamp(latest);
    }
    int valueBytes = record.getValue().size();
    if (valueBytes > LargeValues.MAX_INLINE_BYTES && !inlinesValue) {
      answer.setRecord(record.toBuilder().clearValue()).setOmittedValueBytes(valueBytes);
    }
    for (RecordLock lock : row.getLocks()) {
      if (lock.isCommitted() && lock.getCommitTimestamp() <= timestamp) {
        answer.addUpdates(lock.encodeForFold());
      }
    }
    return answer.build();
  }

  private static ReadReply.Entry createIncompleteAnswer(Replica replica, LiveRow row, long latest) {
    return ReadReply.Entry.newBuilder()
        .setVoter(replica.getVoter())
        .setRecord(Record.newBuilder().setKey(row.getKey()))
        .setLatestTimestamp(latest)
        .setBusy(needsBarrier(row))
        .setHasOverlappingAdds(hasOverlappingAdds(row))
        .setIncomplete(true)
        .build();
  }

  /**
   * A large reply carries no times. The answer to a retransmitted request then equals the one that
   * is still in transfer, and the transport does not send it twice.
   */
  private void transmitReply(Peer reader, long requestId, ReadReply.Builder reply) {
    int byteCount = 0;
    for (ReadReply.Entry entry : reply.getEntriesList()) {
      byteCount += entry.getSerializedSize();
    }
    if (byteCount > MAX_TIMED_REPLY_BYTES) {
      reply.clearHeldMillis();
    } else {
      reply.setNetworkTimeMillis(context.peer().clock().getMillis());
    }
    context.peer().send(reader, Message.newBuilder().setRequestId(requestId).setReadReply(reply));
  }

  private void sendReply(
      Peer reader, long requestId, ReadReply.Builder reply, long timestamp, boolean isDurable) {
    replies.sendReply(
        isDurable || !context.readMarks().isDurable(timestamp) || showsUnsyncedCommit(reply),
        () -> reply.build().getSerializedSize(),
        () -> transmitReply(reader, requestId, reply));
  }

  private boolean showsUnsyncedCommit(ReadReply.Builder reply) {
    return replies.hasAnyUnsyncedCommit()
        && Iterables.any(
            reply.getEntriesList(),
            entry ->
                (entry.getRecord().getVersion() > 0 || entry.getUpdatesCount() > 0)
                    && replies.hasUnsyncedCommit(
                        context.rows().getPosition(entry.getRecord().getKey())));
  }

  private final class HeldRead implements LockTable.Waiter {
    private final Peer reader;
    private final long requestId;
    private final ReadRequest request;
    private final boolean inlinesValue;
    private final long epoch;
    private final long arrivalMillis;

    /** Checked first, so that most outcomes on a busy record cost no scan of its locks. */
    private long holdingAttemptId;

    HeldRead(
        Peer reader,
        Message message,
        ReadRequest.Entry entry,
        Replica replica,
        long arrivalMillis) {
      this.reader = reader;
      this.requestId = message.getRequestId();
      this.request = message.getReadRequest().toBuilder().clearEntries().build();
      this.inlinesValue = entry.getInlineValue();
      this.epoch = replica.getId().getEpoch();
      this.arrivalMillis = arrivalMillis;
    }

    @Override
    public boolean retry(LiveRow row) {
      Replica replica = context.replicas().findActiveReplica(row.getPosition());
      if (replica == null) {
        return false;
      }
      if (replica.getId().getEpoch() != epoch) {
        // A handoff may have merged locks that the read's freshness check did not see.
        return true;
      }
      long timestamp = request.getTimestamp();
      RecordLock holdingLock = row.getLock(holdingAttemptId);
      if (holdingLock != null && holdingLock.blocksReadAt(timestamp, row.getRecord())) {
        return false;
      }
      List<RecordLock> locks = listHoldingLocks(row, timestamp);
      if (!locks.isEmpty()) {
        holdingAttemptId = locks.get(locks.size() - 1).getAttemptId();
        return false;
      }
      ReadReply.Builder reply =
          ReadReply.newBuilder()
              .addEntries(createAnswer(replica, row, request, inlinesValue))
              .setHeldMillis((int) (context.peer().getMonotonicMillis() - arrivalMillis));
      sendReply(reader, requestId, reply, timestamp, false);
      return true;
    }
  }
}
