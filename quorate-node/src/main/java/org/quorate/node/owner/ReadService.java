package org.quorate.node.owner;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quorate.node.shard.Role;
import org.quorate.node.state.LiveRow;
import org.quorate.node.state.RecordAges;
import org.quorate.protocol.Keys;
import org.quorate.protocol.LargeValues;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Records;
import org.quorate.protocol.runtime.CoalescedTask;
import org.quorate.protocol.wire.Lock;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.ReadReply;
import org.quorate.protocol.wire.ReadRequest;
import org.quorate.protocol.wire.Record;

/** Answers reads, and holds those that an undecided lock could still affect. */
final class ReadService {
  private static final int MAX_HELD_READ_COUNT = 16_384;
  private static final int MAX_HELD_READS_PER_KEY = 1_024;

  /** A reader retransmits well within this time, which renews its entry. */
  private static final long HOLD_MILLIS = 5_000;

  /** A disk that is only slow exceeds this too, which costs a commit one one-way delay. */
  private static final long STALLED_SYNC_MILLIS = 500;

  private static final int MAX_REPLY_BYTES = 256 * 1024;
  private static final int MAX_TIMED_REPLY_BYTES = 4_096;

  private record HeldRead(
      Peer sender,
      long requestId,
      long epoch,
      long timestamp,
      long ignoredAttemptId,
      boolean inlinesValue,
      long arrivalMillis,
      long renewedMillis) {}

  private final OwnerContext context;
  private final Map<ByteString, Map<Long, HeldRead>> heldReadsByKey = new LinkedHashMap<>();
  private final AdmissionControl admissions;
  private final DuplicateReadFilter duplicates;
  private int heldReadCount;
  private final CoalescedTask expiry;

  ReadService(OwnerContext context) {
    this.context = context;
    this.expiry =
        new CoalescedTask(context.peer().environment().scheduler(), HOLD_MILLIS, this::expireReads);
    this.duplicates = new DuplicateReadFilter(context.peer());
    this.admissions = new AdmissionControl(context, this::handleRequest);
  }

  /** Notes that {@code lock} was granted. */
  void handleLock(LiveRow row, Lock lock) {
    admissions.removeWaitingRead(row, lock.getPriority());
  }

  void handleRequest(Peer sender, Message message) {
    ReadRequest request = message.getReadRequest();
    long timestamp = request.getTimestamp();
    checkArgument(
        timestamp >= 0 && timestamp < Records.TIMESTAMP_LIMIT, "invalid timestamp %s", timestamp);
    if (duplicates.isDuplicate(message)) {
      return;
    }
    ReadReply.Builder reply = ReadReply.newBuilder();
    int replyBytes = 0;
    for (ReadRequest.Entry entry : request.getEntriesList()) {
      long position = context.rows().getPosition(entry.getKey());
      Role role =
          context.gate().admitRequest(sender, message, entry.getKey(), position, entry.getEpoch());
      ReadReply.Entry answer =
          role == null
              ? null
              : answerOrHold(sender, message, entry, role, context.rows().getRow(entry.getKey()));
      if (answer == null) {
        continue;
      }
      if (Keys.isReceiptKey(entry.getKey())
          && context.store().getSyncDelayMillis() > STALLED_SYNC_MILLIS) {
        answer = answer.toBuilder().setDiskStalled(true).build();
      }
      if (replyBytes > MAX_REPLY_BYTES) {
        sendReply(sender, message.getRequestId(), reply, timestamp, request.getOmitValues());
        reply = ReadReply.newBuilder();
        replyBytes = 0;
      }
      reply.addEntries(answer);
      replyBytes += answer.getSerializedSize();
    }
    if (reply.getEntriesCount() > 0) {
      duplicates.recordReply(message, reply);
      sendReply(sender, message.getRequestId(), reply, timestamp, request.getOmitValues());
    }
  }

  /** Answers the held reads that no lock of {@code row} affects any more. */
  void releaseReads(LiveRow row) {
    admissions.admitReaders(row);
    Map<Long, HeldRead> reads = heldReadsByKey.get(row.getKey());
    if (reads == null) {
      return;
    }
    Role role = context.roles().findActiveRole(row.getPosition());
    long nowMillis = context.peer().getMonotonicMillis();
    for (Iterator<HeldRead> iterator = reads.values().iterator(); iterator.hasNext(); ) {
      HeldRead read = iterator.next();
      // A handoff may have merged locks that the read's freshness check did not see.
      boolean isCurrent = role != null && role.getId().getEpoch() == read.epoch();
      if (isCurrent && isHeld(row, read.timestamp(), read.ignoredAttemptId())) {
        continue;
      }
      iterator.remove();
      heldReadCount--;
      if (role != null && isCurrent) {
        ReadReply.Builder reply =
            ReadReply.newBuilder()
                .addEntries(createAnswer(role, row, read.timestamp(), read.inlinesValue()))
                .setHeldMillis((int) (nowMillis - read.arrivalMillis()));
        sendReply(read.sender(), read.requestId(), reply, read.timestamp(), false);
      }
    }
    if (reads.isEmpty()) {
      heldReadsByKey.remove(row.getKey());
    }
  }

  private ReadReply.@Nullable Entry answerOrHold(
      Peer sender, Message message, ReadRequest.Entry entry, Role role, LiveRow row) {
    ReadRequest request = message.getReadRequest();
    long timestamp = request.getTimestamp();
    if (request.getAdmission().getRelease()) {
      admissions.releaseTurn(row, request.getAdmission().getPriority());
      return null;
    }
    if (request.getLatestTimestampsOnly()) {
      return createIncompleteAnswer(role, row, findLatestTimestamp(row, /* ignoredAttemptId= */ 0));
    }
    if (timestamp == 0) {
      Record record =
          request.getOmitValues()
              ? row.getRecord().toBuilder().clearValue().build()
              : row.getRecord();
      return ReadReply.Entry.newBuilder().setVoter(role.getVoter()).setRecord(record).build();
    }
    int queuePosition =
        entry.getForUpdate()
            ? admissions.requestTurn(sender, message, entry, row)
            : AdmissionControl.ADMITTED;
    if (queuePosition != AdmissionControl.ADMITTED) {
      return createIncompleteAnswer(role, row, 0).toBuilder()
          .setQueuePosition(queuePosition)
          .build();
    }
    Map<Long, HeldRead> reads = heldReadsByKey.get(row.getKey());
    HeldRead earlier = reads == null ? null : reads.get(message.getRequestId());
    boolean isRenewal = earlier != null && earlier.epoch() == role.getId().getEpoch();
    if (entry.getCheckFreshness() && !isRenewal) {
      long latest = findLatestTimestamp(row, request.getIgnoredAttemptId());
      if (latest > timestamp) {
        return createIncompleteAnswer(role, row, latest);
      }
    }
    context.readMarks().raiseMark(row.getPosition(), timestamp);
    // A record that is already too new is not worth waiting for, and must not be sent with a lock.
    if (row.getRecord().getTimestamp() > timestamp
        || !isHeld(row, timestamp, request.getIgnoredAttemptId())) {
      return createAnswer(role, row, timestamp, entry.getInlineValue());
    }
    long nowMillis = context.peer().getMonotonicMillis();
    holdRead(
        row,
        new HeldRead(
            sender,
            message.getRequestId(),
            role.getId().getEpoch(),
            timestamp,
            request.getIgnoredAttemptId(),
            entry.getInlineValue(),
            earlier == null ? nowMillis : earlier.arrivalMillis(),
            nowMillis));
    return request.getReportLocks() ? describeHold(role, row) : null;
  }

  /** Returns an answer that the reader can complete with the lock's outcome, if there is one. */
  private static ReadReply.@Nullable Entry describeHold(Role role, LiveRow row) {
    Lock lock = row.getLocks().iterator().next();
    if (row.getLocks().size() > 1
        || !lock.getChange().hasReplace()
        || lock.getSerializedSize() + row.getRecord().getSerializedSize() > MAX_TIMED_REPLY_BYTES) {
      return null;
    }
    return ReadReply.Entry.newBuilder()
        .setVoter(role.getVoter())
        .setRecord(row.getRecord())
        .setIncomplete(true)
        .setHoldingLock(
            Lock.newBuilder()
                .setTransactionId(lock.getTransactionId())
                .setAttemptId(lock.getAttemptId())
                .setChange(lock.getChange()))
        .build();
  }

  private void holdRead(LiveRow row, HeldRead read) {
    Map<Long, HeldRead> reads =
        heldReadsByKey.computeIfAbsent(row.getKey(), key -> new LinkedHashMap<>(2));
    if (reads.containsKey(read.requestId())) {
      reads.put(read.requestId(), read);
    } else if (heldReadCount < MAX_HELD_READ_COUNT && reads.size() < MAX_HELD_READS_PER_KEY) {
      context.peer().countEvent("reads_held");
      reads.put(read.requestId(), read);
      heldReadCount++;
    }
    scheduleExpiry();
  }

  private void scheduleExpiry() {
    expiry.scheduleIf(!heldReadsByKey.isEmpty());
  }

  private void expireReads() {
    long limitMillis = context.peer().getMonotonicMillis() - HOLD_MILLIS;
    heldReadCount = 0;
    for (Map<Long, HeldRead> reads : heldReadsByKey.values()) {
      reads.values().removeIf(read -> read.renewedMillis() < limitMillis);
      heldReadCount += reads.size();
    }
    heldReadsByKey.values().removeIf(Map::isEmpty);
    scheduleExpiry();
  }

  private static boolean isHeld(LiveRow row, long timestamp, long ignoredAttemptId) {
    for (Lock lock : row.getLocks()) {
      if (lock.getCommitTimestamp() == 0
          && lock.getTimestamp() <= timestamp
          && lock.getAttemptId() != ignoredAttemptId) {
        return true;
      }
    }
    return false;
  }

  /** Returns the highest timestamp at which a commit in {@code row} may have been acknowledged. */
  static long findLatestTimestamp(LiveRow row, long ignoredAttemptId) {
    long latest = row.getRecord().getTimestamp();
    for (Lock lock : row.getLocks()) {
      if (lock.getAttemptId() != ignoredAttemptId) {
        latest = Math.max(latest, Math.max(lock.getMaxTimestamp(), lock.getCommitTimestamp()));
      }
    }
    return latest;
  }

  private ReadReply.Entry createAnswer(
      Role role, LiveRow row, long timestamp, boolean inlinesValue) {
    if (row.getRecord().getTimestamp() > timestamp) {
      return createIncompleteAnswer(role, row, row.getRecord().getTimestamp());
    }
    ReadReply.Entry.Builder answer =
        ReadReply.Entry.newBuilder().setVoter(role.getVoter()).setRecord(row.getRecord());
    if (row.getRecord().getVersion() > 0) {
      answer.setAgeMillis(
          context.rows().getPinnedRows().getRecordAges().getAgeMillis(row.getPosition()));
    }
    int valueBytes = row.getRecord().getValue().size();
    if (valueBytes > LargeValues.MAX_INLINE_BYTES && !inlinesValue) {
      answer.setRecord(row.getRecord().toBuilder().clearValue()).setOmittedValueBytes(valueBytes);
    }
    for (Lock lock : row.getLocks()) {
      if (lock.getCommitTimestamp() != 0 && lock.getCommitTimestamp() <= timestamp) {
        answer.addUpdates(
            Lock.newBuilder()
                .setAttemptId(lock.getAttemptId())
                .setCommitTimestamp(lock.getCommitTimestamp())
                .setChange(lock.getChange()));
      }
    }
    return answer.build();
  }

  private static ReadReply.Entry createIncompleteAnswer(Role role, LiveRow row, long latest) {
    return ReadReply.Entry.newBuilder()
        .setVoter(role.getVoter())
        .setRecord(Record.newBuilder().setKey(row.getKey()))
        .setLatestTimestamp(latest)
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
      for (int index = 0; index < reply.getEntriesCount(); index++) {
        if (reply.getEntries(index).getAgeMillis() < RecordAges.MAX_AGE_MILLIS) {
          reply.setEntries(index, reply.getEntries(index).toBuilder().clearAgeMillis());
        }
      }
    } else {
      reply.setNetworkTimeMillis(context.peer().clock().getMillis());
    }
    context.peer().send(reader, Message.newBuilder().setRequestId(requestId).setReadReply(reply));
  }

  private void sendReply(
      Peer reader, long requestId, ReadReply.Builder reply, long timestamp, boolean isDurable) {
    Runnable send = () -> transmitReply(reader, requestId, reply);
    if (!isDurable && context.readMarks().isDurable(timestamp)) {
      send.run();
    } else if (!context.store().isBacklogged()) {
      context.store().sync(send);
    }
  }
}
