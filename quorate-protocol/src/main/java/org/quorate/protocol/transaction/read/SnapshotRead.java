package org.quorate.protocol.transaction.read;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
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
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Limits;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.QuorumTally;
import org.quorate.protocol.RecordLock;
import org.quorate.protocol.Records;
import org.quorate.protocol.rpc.Admission;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.rpc.QuorumCall;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.transaction.paxos.OutcomeSubscriptions;
import org.quorate.protocol.transaction.value.ValueDownloads;
import org.quorate.protocol.wire.Decision;
import org.quorate.protocol.wire.Lock;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.QuorumOrigin;
import org.quorate.protocol.wire.ReadReply;
import org.quorate.protocol.wire.ReadRequest;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.RepairHint;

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

  /** Limits the lead over a timestamp that is ahead of the clock to about 1 s. */
  private static final int MAX_LEAD_DOUBLING_COUNT = 10;

  private static final int MAX_LATE_ROUNDS_WITHOUT_LEAD = 1;

  private final PeerContext context;
  private final Collection<ByteString> keys;
  private final OutcomeSubscriptions locks;
  private final Consumer<@Nullable Map<ByteString, Record>> callback;

  /** The latest timestamps reported so far, for each key that no quorum has answered yet. */
  private final Map<ByteString, QuorumTally<Long>> freshnessTallies = new HashMap<>();

  private final ValueDownloads downloads;

  /** The keys that changed before their download. Their values now come with every reply. */
  private final Set<ByteString> inlineKeys = new HashSet<>();

  private @Nullable Round round;
  private long roundTimestamp;

  /** The rounds that an owner has found below its latest timestamp. */
  private int lateRoundCount;

  /** Null unless the reader gives up this read for a barrier; see {@link #setOverlapListener}. */
  private @Nullable LongConsumer onOverlappingAdds;

  /** Whether a round has exactly the timestamp that the caller or an owner has asked for. */
  private boolean hasExactTimestamp;

  private long stalenessMillis;
  private final Set<ByteString> busyKeys = new HashSet<>();

  /** A fold has no freshness check, and no need to ask for the outcomes that it waits for. */
  private boolean followsLocks;

  /** The timestamp of the newest version of each key that a reply or a result has had. */
  private final Map<ByteString, Long> seenTimestamps = new HashMap<>();

  /** The {@link #seenTimestamps} at the latest {@link #start}. */
  private Map<ByteString, Long> oldTimestamps = ImmutableMap.of();

  /** The updates in each key's latest result that no record of its quorum had. */
  private final SetMultimap<ByteString, RecordLock> foldedUpdates = LinkedHashMultimap.create();

  /** The largest value of each key that a reply of the current round has left out. */
  private final Map<ByteString, Integer> omittedBytesByKey = new HashMap<>();

  private Admission admission;
  private boolean needsOpenShard;
  private int maxValueBytes = Integer.MAX_VALUE;
  private BiPredicate<ByteString, Integer> valueAdmission = (key, byteCount) -> true;

  /** Creates a read whose {@code callback} gets the records, or null if a quorum is unavailable. */
  public SnapshotRead(
      PeerContext context,
      Collection<ByteString> keys,
      Consumer<@Nullable Map<ByteString, Record>> callback) {
    this.context = context;
    this.keys = keys;
    this.admission = Admission.createExempt(context);
    this.locks =
        new OutcomeSubscriptions(
            context, () -> requireNonNull(round).handleEntries(ImmutableList.of()));
    locks.followProgress();
    this.callback = callback;
    this.downloads = new ValueDownloads(context, () -> requireNonNull(round).finishIfDownloaded());
    downloads.downloadNamedVersions();
  }

  /** Starts a read that passes the record of {@code key}, or null if a quorum is unavailable. */
  public static SnapshotRead fetchRecord(
      PeerContext context, ByteString key, Consumer<@Nullable Record> callback) {
    SnapshotRead read =
        new SnapshotRead(
            context,
            ImmutableList.of(key),
            records -> callback.accept(records == null ? null : records.get(key)));
    read.start();
    return read;
  }

  /** Makes a closed shard refuse this read, although the reader may be one of its owners. */
  public void requireOpenShard() {
    needsOpenShard = true;
  }

  /** Makes the read end with no records in place of downloading over {@code byteCount} in all. */
  void limitValueBytes(int byteCount) {
    maxValueBytes = byteCount;
  }

  /** Ends the read in the same way if {@code admission} denies the download of a key's bytes. */
  void setValueAdmission(BiPredicate<ByteString, Integer> admission) {
    valueAdmission = admission;
  }

  /** Lets overloaded owners reject this read, which then waits for {@code admission}. */
  void setAdmission(Admission admission) {
    this.admission = admission;
  }

  /**
   * Makes the read end with a call of {@code listener} as soon as an owner reports overlapping adds
   * above its timestamp. The listener gets their latest timestamp.
   */
  void setOverlapListener(@Nullable LongConsumer listener) {
    onOverlappingAdds = listener;
  }

  /** Starts a read that reflects every commit acknowledged so far. */
  public void start() {
    start(/* minTimestamp= */ 0);
  }

  /** Starts such a read at {@code minTimestamp} or later. */
  void start(long minTimestamp) {
    hasExactTimestamp = false;
    stalenessMillis = 0;
    startWithFreshnessCheck(minTimestamp);
  }

  /**
   * Starts a read at {@code timestamp} or later that reflects every commit acknowledged {@code
   * stalenessMillis} ago.
   */
  void startStale(long timestamp, long stalenessMillis) {
    hasExactTimestamp = true;
    this.stalenessMillis = stalenessMillis;
    startWithFreshnessCheck(timestamp);
  }

  /** Starts a read at {@code timestamp} or later, whose freshness the caller validates. */
  void startBehindBarrier(long timestamp) {
    hasExactTimestamp = true;
    freshnessTallies.clear();
    startFollowingLocks(timestamp);
  }

  private void startWithFreshnessCheck(long minTimestamp) {
    followsLocks = true;
    oldTimestamps = ImmutableMap.copyOf(seenTimestamps);
    for (ByteString key : keys) {
      freshnessTallies.put(key, new QuorumTally<>(timestamp -> true));
    }
    startAt(computeTimestamp(minTimestamp));
  }

  /** Prepares for an unrelated later read of the same keys. */
  void forgetBusyKeys() {
    busyKeys.clear();
  }

  /** Makes the next rounds start with no lead. */
  void resetLateRoundCount() {
    lateRoundCount = 0;
  }

  /** Returns the updates in the result for {@code key} that no owner in its quorum had folded. */
  public Set<RecordLock> getFoldedUpdates(ByteString key) {
    return foldedUpdates.get(key);
  }

  /** Starts a read at {@code timestamp} or later, which may be stale. */
  public void startAt(long timestamp) {
    omittedBytesByKey.clear();
    if (round != null) {
      round.close();
    }
    context.countEvent("read_rounds");
    round = new Round(timestamp);
    roundTimestamp = timestamp;
    round.setAdmission(admission);
    round.start();
  }

  /** Like {@link #startAt}, for a reader that has checked the freshness of {@code timestamp}. */
  void startFollowingLocks(long timestamp) {
    followsLocks = true;
    startAt(timestamp);
  }

  private long computeTimestamp(long minTimestamp) {
    return hasExactTimestamp
        ? minTimestamp
        : computeTimestamp(context, minTimestamp, lateRoundCount);
  }

  /**
   * After two late rounds, the timestamp is ahead of the commits that can precede the request's
   * arrival. The lead over {@code minTimestamp} doubles, so that the oldest of several readers
   * succeeds where the commits are ahead of the clock.
   */
  static long computeTimestamp(PeerContext context, long minTimestamp, int lateRoundCount) {
    long clockTimestamp = context.clock().getTimestamp();
    if (lateRoundCount <= MAX_LATE_ROUNDS_WITHOUT_LEAD) {
      return Math.max(minTimestamp, clockTimestamp);
    }
    return Math.max(
        minTimestamp + (1_000L << Math.min(lateRoundCount, MAX_LEAD_DOUBLING_COUNT)),
        clockTimestamp + context.requester().getRoundTrip().getMeanMillis() * 1_000);
  }

  /** Returns whether {@code record} was seen committed before the latest {@link #start}. */
  boolean precedesStart(Record record) {
    return record.getTimestamp() <= oldTimestamps.getOrDefault(record.getKey(), 0L);
  }

  /**
   * Returns whether each owner of a quorum has answered with {@code result}, and with nothing above
   * it. Every later commit on that key then got a vote after {@code result} had committed.
   */
  boolean isLatestAtQuorum(Record result) {
    return requireNonNull(round).isLatestAtQuorum(result);
  }

  /**
   * Returns whether a quorum of the latest result may be a fork's, by the routes known now. The
   * versions seen so far then no longer count as committed.
   */
  boolean discardReplacedResult() {
    boolean isReplaced =
        Iterables.any(
            requireNonNull(round).getTargets(),
            target -> context.routes().isReplaced(target.getTally().getOrigin()));
    if (isReplaced) {
      seenTimestamps.clear();
    }
    return isReplaced;
  }

  /**
   * Returns the highest timestamp above the round's that an answer for {@code selected} had, or 0.
   */
  long findLaterTimestamp(Set<ByteString> selected) {
    return selected.stream()
        .flatMap(
            key -> requireNonNull(round).getTarget(key).getTally().getPositiveReplies().stream())
        .mapToLong(ReadReply.Entry::getLatestTimestamp)
        .max()
        .orElse(0);
  }

  /** Returns whether half of some key's replies in the latest round have reported a lock. */
  boolean hasLockedKey() {
    return Iterables.any(
        requireNonNull(round).getTargets(),
        target ->
            2 * target.getTally().countReplies(ReadReply.Entry::getLocked)
                >= target.getTally().countReplies(entry -> true));
  }

  /** Returns the configuration that has answered for {@code key} in the latest round. */
  QuorumOrigin getOrigin(ByteString key) {
    return requireNonNull(round).getTarget(key).getTally().getOrigin();
  }

  /** Returns the keys that an owner has reported as busy. */
  Set<ByteString> getBusyKeys() {
    return busyKeys;
  }

  private void addSeenVersion(Record record) {
    seenTimestamps.merge(record.getKey(), record.getTimestamp(), Math::max);
  }

  /** Returns the timestamp of the latest round. Its owners grant locks only above it. */
  long getTimestamp() {
    return roundTimestamp;
  }

  /** Frees the replies of an ended read, which have each owner's copy of the values. */
  void releaseReplies() {
    round = null;
  }

  /** Ends the read without a callback. */
  public void cancel() {
    admission.cancelStep();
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

    /** The latest commit of each key that any owner's reply has shown. */
    private final Map<ByteString, Long> shownTimestamps = new HashMap<>();

    /** The replies that the reader has completed with such an outcome. */
    private final Set<ReadReply.Entry> completedEntries = Sets.newIdentityHashSet();

    /**
     * Whether the round goes on beside later commits, as long as the owners' histories may give it
     * a quorum. Otherwise it repeats at the first sign of one, which would fail its validation.
     */
    private final boolean passesLaterCommits =
        followsLocks && (hasExactTimestamp || lateRoundCount > MAX_LATE_ROUNDS_WITHOUT_LEAD);

    /** The timestamp that the next round needs, unless this one gets its quorums. */
    private long requiredTimestamp;

    /** The value of {@link #requiredTimestamp} at the latest transmission. */
    private long transmittedRequiredTimestamp;

    private Timer followTimer = Timer.NONE;
    private boolean isFollowing;

    Round(long timestamp) {
      super(SnapshotRead.this.context, keys, entry -> !entry.getIncomplete());
      this.timestamp = timestamp;
    }

    @Override
    protected Message.Builder buildRequest(List<Target<ReadReply.Entry>> owned) {
      ReadRequest.Builder request =
          ReadRequest.newBuilder()
              .setTimestamp(timestamp)
              .setUsesHistory(followsLocks)
              .setNeedsOpenShard(needsOpenShard)
              .setStalenessMillis(stalenessMillis);
      for (Target<ReadReply.Entry> target : owned) {
        request.addEntries(
            ReadRequest.Entry.newBuilder()
                .setKey(target.getKey())
                .setEpoch(target.getEpoch())
                .setCheckFreshness(freshnessKeys.contains(target.getKey()))
                .setInlineValue(inlineKeys.contains(target.getKey())));
      }
      return Message.newBuilder().setReadRequest(request);
    }

    @Override
    protected int getMaxRequestKeyCount() {
      return Limits.MAX_RECORD_COUNT;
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
      for (ReadReply.Entry entry : reply.getEntriesList()) {
        addSeenVersion(entry.getRecord());
        if (entry.getBusy() || entry.getHasOverlappingAdds()) {
          busyKeys.add(entry.getRecord().getKey());
        }
        if (entry.getHasOverlappingAdds()
            && entry.getLatestTimestamp() > timestamp
            && onOverlappingAdds != null) {
          cancel();
          onOverlappingAdds.accept(entry.getLatestTimestamp());
          return;
        }
        if (entry.getOmittedValueBytes() > 0) {
          omittedBytesByKey.merge(
              entry.getRecord().getKey(), entry.getOmittedValueBytes(), Math::max);
          if (omittedBytesByKey.values().stream().mapToLong(Integer::longValue).sum()
                  > maxValueBytes
              || !valueAdmission.test(entry.getRecord().getKey(), entry.getOmittedValueBytes())) {
            finish(ImmutableMap.of());
            return;
          }
          downloads.addSource(sender, entry);
        }
      }
      handleEntries(reply.getEntriesList());
    }

    /** Adds {@code received}, and the held replies that can now be completed. */
    void handleEntries(List<ReadReply.Entry> received) {
      List<ReadReply.Entry> entries = new ArrayList<>(received);
      for (ReadReply.Entry entry : received) {
        if (entry.hasHoldingLock() && followsLocks) {
          heldEntries.add(entry);
        }
        long shownTimestamp = entry.getRecord().getTimestamp();
        for (Lock update : entry.getUpdatesList()) {
          shownTimestamp = Math.max(shownTimestamp, update.getCommitTimestamp());
        }
        shownTimestamps.merge(entry.getRecord().getKey(), shownTimestamp, Math::max);
      }
      heldEntries.removeIf(
          held -> {
            ReadReply.Entry completed = completeReply(held);
            return completed != null && completedEntries.add(completed) && entries.add(completed);
          });
      for (ReadReply.Entry entry : entries) {
        Target<ReadReply.Entry> target = getTarget(entry.getRecord().getKey());
        if (!admitVoter(target, entry.getVoter())) {
          continue;
        }
        addReply(target, entry.getVoter(), entry);
        if (!entry.hasHoldingLock()) {
          requiredTimestamp = Math.max(requiredTimestamp, computeRequiredTimestamp(entry));
        }
      }
      if (requiredTimestamp > timestamp
          && (!passesLaterCommits
              || Iterables.any(
                  getTargets(),
                  target -> target.getTally().excludesQuorum() && !hasHeldReply(target)))) {
        repeatRound();
      } else if (isComplete() && freshnessTallies.isEmpty()) {
        finishRound();
      }
    }

    private static boolean hasHeldReply(Target<ReadReply.Entry> target) {
      return target
              .getTally()
              .countReplies(entry -> entry.getIncomplete() && entry.hasHoldingLock())
          > 0;
    }

    private void repeatRound() {
      lateRoundCount++;
      startAt(computeTimestamp(requiredTimestamp));
    }

    /** Returns what the owner of {@code held} will answer, or null until the reader can tell. */
    private ReadReply.@Nullable Entry completeReply(ReadReply.Entry held) {
      boolean passesOtherLocks = true;
      for (RecordLock other : RecordLock.decodeAll(held.getOtherHoldingLocksList())) {
        Decision otherDecision = followLock(other);
        passesOtherLocks &= otherDecision != null && !Records.isCommit(otherDecision);
      }
      RecordLock lock = RecordLock.decode(held.getHoldingLock());
      Decision decision = followLock(lock);
      if (decision == null || !passesOtherLocks) {
        return null;
      }
      ReadReply.Entry.Builder reply = held.toBuilder().clearHoldingLock().clearLatestTimestamp();

      if (decision.getCommitTimestamp() > timestamp) {
        return passesLaterCommits
            ? null
            : reply.setLatestTimestamp(decision.getCommitTimestamp()).build();
      }
      if (decision.getCommitTimestamp() > held.getRecord().getTimestamp()) {
        if (!lock.canApplyTo(held.getRecord())
            || !isKnownToOwner(held, decision.getCommitTimestamp())) {
          return null;
        }
        if (lock.isShared()) {
          reply.addUpdates(lock.markCommitted(decision.getCommitTimestamp()).encodeForFold());
        } else {
          reply.setRecord(Records.applyLock(held.getRecord(), lock, decision.getCommitTimestamp()));
        }
      }
      return reply.clearIncomplete().build();
    }

    /** A revival of the decision shard abandons a commit that no owner of a record shows. */
    private boolean isKnownToOwner(ReadReply.Entry held, long commitTimestamp) {
      return shownTimestamps.getOrDefault(held.getRecord().getKey(), 0L) >= commitTimestamp;
    }

    /** Returns the outcome of {@code lock} for this read, or subscribes to it and returns null. */
    private @Nullable Decision followLock(RecordLock lock) {
      // An attempt that can only commit above the timestamp has no effect on this read.
      Decision decision =
          locks.getMinTimestamp(lock) > timestamp ? Records.ABANDON : locks.findDecision(lock);
      if (decision != null) {
        return decision;
      } else if (isFollowing) {
        locks.subscribe(lock);
      } else if (followTimer == Timer.NONE) {
        long delayMillis = context.requester().getRoundTrip().getMeanMillis();
        followTimer = context.schedule(delayMillis, this::startFollowing);
      }
      return null;
    }

    /** Most locks end within a round trip, and their owners then answer without a subscription. */
    private void startFollowing() {
      if (!isClosed()) {
        isFollowing = true;
        heldEntries.removeIf(held -> getTarget(held.getRecord().getKey()).getTally().hasQuorum());
        handleEntries(ImmutableList.of());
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
      tally.addReply(entry.getVoter(), entry.getIncomplete() ? entry.getLatestTimestamp() : 0);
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

    boolean isLatestAtQuorum(Record result) {
      return getTarget(result.getKey())
          .getTally()
          .hasQuorum(
              entry ->
                  !entry.getIncomplete()
                      && !completedEntries.contains(entry)
                      && entry.getLatestTimestamp() == 0
                      && computeVersion(entry) == result.getVersion());
    }

    /** Counts the commits that {@code entry} shows, with or without its value. */
    private static long computeVersion(ReadReply.Entry entry) {
      Record record = entry.getRecord();
      return record.getVersion()
          + Iterables.size(
              Iterables.filter(
                  RecordLock.decodeAll(entry.getUpdatesList()),
                  update -> update.getCommitTimestamp() > record.getTimestamp()));
    }

    @Override
    protected void handleTimeout() {
      if (isStalled()) {
        finish(null);
      } else if (isClockCorrected()) {
        SnapshotRead.this.start(/* minTimestamp= */ 0);
      } else if (transmittedRequiredTimestamp > timestamp) {
        repeatRound();
      } else {
        transmittedRequiredTimestamp = requiredTimestamp;
      }
    }

    @Override
    protected void handleOverload() {
      close();
      heldEntries.clear();
      downloads.close();
      admission.runWhenAdmitted(keys, () -> startWithFreshnessCheck(timestamp));
    }

    private void finishRound() {
      close();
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
            startAt(
                hasExactTimestamp
                    ? timestamp
                    : Math.max(timestamp, context.clock().getTimestamp()));
          }
          return;
        }
      }
      Map<ByteString, Record> records = new HashMap<>();
      for (Target<ReadReply.Entry> target : getTargets()) {
        records.put(target.getKey(), mergeReplies(target));
      }
      records.values().forEach(SnapshotRead.this::addSeenVersion);
      finish(records);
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
      List<RecordLock> updates = new ArrayList<>();
      for (ReadReply.Entry entry : target.getTally().getPositiveReplies()) {
        updates.addAll(RecordLock.decodeAll(entry.getUpdatesList()));
      }
      Record record = updates.isEmpty() ? newest : Records.foldUpdates(newest, updates);
      updates.removeIf(update -> update.getCommitTimestamp() <= newest.getTimestamp());
      foldedUpdates.replaceValues(target.getKey(), updates);
      if (updates.isEmpty()
          && context.clock().getTimestamp() - record.getTimestamp()
              > 2_000 * context.getSlowRoundTripMillis()) {
        sendRepairHints(target, record.getVersion());
      }
      return record;
    }

    /** Tells the owners that lack {@code version}, whose outcome is no longer in flight. */
    private void sendRepairHints(Target<ReadReply.Entry> target, long version) {
      RepairHint hint = RepairHint.newBuilder().setKey(target.getKey()).setVersion(version).build();
      List<Peer> owners = target.getOwners();
      for (int index = 0; index < owners.size(); index++) {
        ReadReply.Entry entry = target.getTally().getReply(target.getEpoch(), index);
        if (entry != null && !entry.getIncomplete() && entry.getRecord().getVersion() < version) {
          context.countEvent("repair_hints");
          context.send(owners.get(index), Message.newBuilder().setRepairHint(hint));
        }
      }
    }
  }
}
