package org.quorate.protocol.coordinator;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Keys;
import org.quorate.protocol.LargeValues;
import org.quorate.protocol.Peer;
import org.quorate.protocol.QuorumTally;
import org.quorate.protocol.Records;
import org.quorate.protocol.SheddingRanks;
import org.quorate.protocol.wire.Lock;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.ReadReply;
import org.quorate.protocol.wire.ReadRequest;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.Repair;

/**
 * Reads several keys at one timestamp.
 *
 * <p>An owner that answers at timestamp {@code s} has waited for every lock that could commit at or
 * below {@code s}, and grants later locks only above it. A quorum of such answers for each key is
 * therefore a consistent snapshot. It is also fresh if {@code s} is at least every timestamp that
 * the first quorum to answer had in its rows, since each acknowledged commit is in one of them.
 */
public final class SnapshotRead {
  private static final int EXPECTED_ENTRY_BYTES = 400;

  private final PeerContext context;
  private final Collection<ByteString> keys;
  private final LockResolver locks;
  private long ignoredAttemptId;
  private BooleanSupplier mayIgnoredAttemptCommit = () -> false;
  private final Consumer<@Nullable Map<ByteString, Record>> callback;

  /** The latest timestamps reported so far, for each key that no quorum has answered yet. */
  private final Map<ByteString, QuorumTally<Long>> freshnessTallies = new HashMap<>();

  private final ValueDownloads downloads;

  /** The keys that changed before their download. Their values now come with every reply. */
  private final Set<ByteString> inlineKeys = new HashSet<>();

  private @Nullable Round round;
  private VersionAges ages;

  /** True if repairs carry even large values, because this peer is an owner that folds updates. */
  private boolean isFold;

  private Set<ByteString> updateKeys = ImmutableSet.of();
  private ReadRequest.Admission admission = ReadRequest.Admission.getDefaultInstance();
  private @Nullable ByteString contendedKey;
  private int sheddingRank = SheddingRanks.EXEMPT;
  private boolean isShed;
  private int maxValueBytes = Integer.MAX_VALUE;

  /** Creates a read whose {@code callback} gets the records, or null if a quorum is unavailable. */
  public SnapshotRead(
      PeerContext context,
      Collection<ByteString> keys,
      Consumer<@Nullable Map<ByteString, Record>> callback) {
    this.context = context;
    this.keys = keys;
    this.locks =
        new LockResolver(context, () -> requireNonNull(round).handleEntries(ImmutableList.of()));
    this.callback = callback;
    this.ages = new VersionAges(context);
    this.downloads = new ValueDownloads(context, () -> requireNonNull(round).finishIfDownloaded());
  }

  /**
   * Makes the read pass the locks of {@code attemptId}. The result is then a snapshot only if that
   * attempt does not commit. While it {@code mayCommit}, a fold could name a version that never
   * exists, so a read that would need one ends as unavailable.
   */
  void ignoreAttempt(long attemptId, BooleanSupplier mayCommit) {
    ignoredAttemptId = attemptId;
    mayIgnoredAttemptCommit = mayCommit;
  }

  /** Submits the reads of {@code keysToUpdate} to their owners' admission control. */
  void requestAdmission(Set<ByteString> keysToUpdate, ReadRequest.Admission terms) {
    updateKeys = keysToUpdate;
    admission = terms;
  }

  /** Makes the read end with no records in place of downloading a value over {@code byteCount}. */
  void limitValueBytes(int byteCount) {
    maxValueBytes = byteCount;
  }

  /** Lets overloaded owners reject this read, unless {@code rank} is exempt. */
  void setSheddingRank(int rank) {
    sheddingRank = rank;
  }

  /** Returns whether this read has failed because its owners are overloaded. */
  boolean isShed() {
    return isShed;
  }

  /** Returns a key whose owners have queued or rejected this read, or null. */
  @Nullable ByteString getContendedKey() {
    return contendedKey;
  }

  /** Gives up this reader's turn, or its place in the queue, at a contended key. */
  void releaseAdmission() {
    if (contendedKey == null || round == null) {
      return;
    }
    QuorumCall.Target<ReadReply.Entry> target = round.getTarget(contendedKey);
    ReadRequest.Builder request =
        ReadRequest.newBuilder()
            .setAdmission(admission.toBuilder().setRelease(true))
            .addEntries(
                ReadRequest.Entry.newBuilder().setKey(contendedKey).setEpoch(target.getEpoch()));
    for (int index = 0; index < target.getOwners().size(); index++) {
      ReadReply.Entry reply = target.getTally().getReply(target.getEpoch(), index);
      if (reply != null && reply.getQueuePosition() >= 0) {
        context.send(target.getOwners().get(index), Message.newBuilder().setReadRequest(request));
      }
    }
  }

  /** Starts a read that reflects every commit acknowledged so far. */
  public void start() {
    start(/* minTimestamp= */ 0);
  }

  /** Starts such a read at {@code minTimestamp} or later. */
  void start(long minTimestamp) {
    ages = new VersionAges(context);
    for (ByteString key : keys) {
      freshnessTallies.put(key, new QuorumTally<>(timestamp -> true));
    }
    // A writer needs the versions of attempts that have just started, whose timestamps lie ahead.
    long leadMillis =
        updateKeys.isEmpty() ? 0 : context.requester().getRoundTrip().getMeanMillis() / 3;
    startAt(Math.max(minTimestamp, context.clock().getTimestamp() + leadMillis * 1_000));
  }

  /** Starts a read at {@code timestamp} or later, which may be stale, and repairs all owners. */
  public void startFold(long timestamp) {
    isFold = true;
    startAt(timestamp);
  }

  private void startAt(long timestamp) {
    if (round != null) {
      round.close();
    }
    context.countEvent("read_rounds");
    round = new Round(timestamp);
    round.setSheddingRank(sheddingRank);
    round.start();
    if (!updateKeys.isEmpty()) {
      round.sendDuplicates();
    }
  }

  /** Returns the timestamp of the latest round. Its owners grant locks only above it. */
  long getTimestamp() {
    return round == null ? 0 : round.timestamp;
  }

  /** Returns whether a quorum of the owners of {@code key} has answered with a working disk. */
  boolean hasWritableQuorum(ByteString key) {
    return round != null
        && round.getTarget(key).getTally().hasQuorum(entry -> !entry.getDiskStalled());
  }

  /** Returns whether {@code record} is known to have been committed before this read began. */
  boolean precedesStart(Record record) {
    return ages.precedesStart(record);
  }

  /** Ends the read without a callback. */
  public void cancel() {
    locks.close();
    if (round != null) {
      round.close();
    }
    downloads.close();
  }

  private void finish(@Nullable Map<ByteString, Record> records) {
    cancel();
    callback.accept(records);
  }

  private final class Round extends QuorumCall<ReadReply.Entry> {
    private final long timestamp;
    private final Set<ByteString> freshnessKeys = new HashSet<>(freshnessTallies.keySet());

    /** Replies that wait for the outcome of a lock. */
    private final Set<ReadReply.Entry> heldEntries = new LinkedHashSet<>();

    Round(long timestamp) {
      super(SnapshotRead.this.context, keys, entry -> !entry.getIncomplete());
      this.timestamp = timestamp;
    }

    @Override
    protected Message.Builder buildRequest(List<Target<ReadReply.Entry>> owned) {
      ReadRequest.Builder request =
          ReadRequest.newBuilder()
              .setTimestamp(timestamp)
              .setIgnoredAttemptId(ignoredAttemptId)
              .setReportLocks(true);
      for (Target<ReadReply.Entry> target : owned) {
        boolean isForUpdate = updateKeys.contains(target.getKey());
        request.addEntries(
            ReadRequest.Entry.newBuilder()
                .setKey(target.getKey())
                .setEpoch(target.getEpoch())
                .setCheckFreshness(freshnessKeys.contains(target.getKey()))
                .setInlineValue(inlineKeys.contains(target.getKey()))
                .setForUpdate(isForUpdate));
        if (isForUpdate) {
          request.setAdmission(admission);
        }
      }
      return Message.newBuilder().setReadRequest(request);
    }

    @Override
    protected int estimateReplyBytes(List<Target<ReadReply.Entry>> owned) {
      int recordCount = 0;
      for (Target<ReadReply.Entry> target : owned) {
        recordCount += Keys.isReceiptKey(target.getKey()) ? 0 : 1;
      }
      return recordCount * EXPECTED_ENTRY_BYTES;
    }

    @Override
    protected void handleReply(Peer sender, Message message) {
      ReadReply reply = message.getReadReply();
      sampleTimes(sender, reply.getNetworkTimeMillis(), reply.getHeldMillis());
      ages.addReply(reply);
      for (ReadReply.Entry entry : reply.getEntriesList()) {
        if (entry.getOmittedValueBytes() > maxValueBytes) {
          finish(ImmutableMap.of());
          return;
        }
        if (entry.getOmittedValueBytes() > 0) {
          downloads.addSource(sender, entry);
        }
      }
      handleEntries(reply.getEntriesList());
    }

    /** Adds {@code received}, and the held replies that can now be completed. */
    void handleEntries(List<ReadReply.Entry> received) {
      List<ReadReply.Entry> entries = new ArrayList<>(received);
      for (ReadReply.Entry entry : received) {
        if (entry.hasHoldingLock()) {
          heldEntries.add(entry);
        }
      }
      heldEntries.removeIf(
          held -> {
            ReadReply.Entry completed = locks.completeReply(held, timestamp);
            return completed != null && entries.add(completed);
          });
      long requiredTimestamp = 0;
      for (ReadReply.Entry entry : entries) {
        Target<ReadReply.Entry> target = getTarget(entry.getRecord().getKey());
        addReply(target, entry.getVoter(), entry);
        if (entry.hasHoldingLock()) {
          continue;
        }
        if (entry.getQueuePosition() == 0) {
          requiredTimestamp = Math.max(requiredTimestamp, computeRequiredTimestamp(entry));
          continue;
        }
        contendedKey = target.getKey();
        if (target.getTally().hasQuorum(other -> other.getQueuePosition() < 0)) {
          finish(null);
          return;
        }
      }
      if (requiredTimestamp > timestamp) {
        startAt(Math.max(requiredTimestamp, context.clock().getTimestamp()));
      } else if (isComplete() && freshnessTallies.isEmpty()) {
        finishRound();
      }
    }

    private long computeRequiredTimestamp(ReadReply.Entry entry) {
      ByteString key = entry.getRecord().getKey();
      QuorumTally<Long> tally = freshnessTallies.get(key);
      if (tally == null) {
        // An incomplete reply matters only while the key lacks a quorum of complete ones.
        return entry.getIncomplete() && !getTarget(key).getTally().hasQuorum()
            ? entry.getLatestTimestamp()
            : 0;
      }
      tally.addReply(entry.getVoter(), entry.getLatestTimestamp());
      QuorumTally<ReadReply.Entry> roundTally = getTarget(key).getTally();
      if (roundTally.hasQuorum()) {
        // Complete replies to a freshness check report nothing above the timestamp.
        freshnessTallies.remove(key);
        return 0;
      }
      if (!tally.hasQuorum()) {
        return 0;
      }
      freshnessTallies.remove(key);
      return Collections.max(tally.getPositiveReplies());
    }

    @Override
    protected void handleTimeout() {
      if (isStalled()) {
        finish(null);
      }
    }

    @Override
    protected void handleOverload() {
      isShed = true;
      finish(null);
    }

    private void finishRound() {
      close();
      if (mayIgnoredAttemptCommit.getAsBoolean() && Iterables.any(getTargets(), Round::needsFold)) {
        finish(null);
        return;
      }
      finishIfDownloaded();
    }

    /** Ends a round that has its quorums once the values that they omit are here. */
    private void finishIfDownloaded() {
      if (!isClosed()) {
        return;
      }
      for (Target<ReadReply.Entry> target : getTargets()) {
        ReadReply.Entry newest = findNewestReply(target);
        Record downloaded = downloads.getRecord(target.getKey());
        if (newest.getOmittedValueBytes() > 0
            && !downloaded.toBuilder().clearValue().build().equals(newest.getRecord())) {
          if (!downloads.isPending(target.getKey())) {
            // The record has changed since, or all of its sources have failed.
            if (downloaded.getVersion() >= newest.getRecord().getVersion()) {
              inlineKeys.add(target.getKey());
            }
            startAt(Math.max(timestamp, context.clock().getTimestamp()));
          }
          return;
        }
      }
      Map<ByteString, Record> records = new HashMap<>();
      for (Target<ReadReply.Entry> target : getTargets()) {
        records.put(target.getKey(), mergeReplies(target));
      }
      finish(records);
    }

    private static boolean needsFold(Target<ReadReply.Entry> target) {
      return target.getTally().countReplies(entry -> entry.getUpdatesCount() > 0) > 0;
    }

    private static ReadReply.Entry findNewestReply(Target<ReadReply.Entry> target) {
      return Collections.max(
          target.getTally().getPositiveReplies(),
          Comparator.comparingLong(entry -> entry.getRecord().getVersion()));
    }

    private Record mergeReplies(Target<ReadReply.Entry> target) {
      ReadReply.Entry newestReply = findNewestReply(target);
      Record newest =
          newestReply.getOmittedValueBytes() > 0
              ? downloads.getRecord(target.getKey())
              : newestReply.getRecord();
      List<Lock> updates = new ArrayList<>();
      for (ReadReply.Entry entry : target.getTally().getPositiveReplies()) {
        updates.addAll(entry.getUpdatesList());
      }
      Record record = updates.isEmpty() ? newest : Records.foldUpdates(newest, updates);
      boolean sendsValue = isFold || record.getValue().size() <= LargeValues.MAX_INLINE_BYTES;
      // Without the value, an owner can only be told to fetch a version that a co-owner holds.
      Record repaired = sendsValue ? record : newest.toBuilder().clearValue().build();
      List<Peer> owners = target.getOwners();
      for (int index = 0; index < owners.size(); index++) {
        ReadReply.Entry entry = target.getTally().getReply(target.getEpoch(), index);
        Record held = entry == null || entry.getIncomplete() ? newest : entry.getRecord();
        if (held.getVersion() < repaired.getVersion()) {
          context.countEvent("read_repairs");
          Repair.Builder repair = Repair.newBuilder();
          context.send(
              owners.get(index),
              Message.newBuilder()
                  .setRepair(
                      sendsValue
                          ? repair.addRecords(repaired)
                          : repair.addRecordsWithoutValues(repaired)));
        }
      }
      return record;
    }
  }
}
