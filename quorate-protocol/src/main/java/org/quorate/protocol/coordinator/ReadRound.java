package org.quorate.protocol.coordinator;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Records;
import org.quorate.protocol.coordinator.AttemptFailure.Kind;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.ReadReply;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.Vote;

/**
 * Round 1: read-locks keys and computes their records. An owner grants at once, even behind other
 * locks. This coordinator then subscribes to those predecessors, and counts their replies itself.
 *
 * <p>An attempt that was abandoned unnoticed could read one commit and miss an earlier one. A
 * version that may be younger than the attempt therefore needs a {@link LockCheck}, which starts at
 * the first sight of its change and so overlaps with the rest of the round.
 */
final class ReadRound extends LockRound {
  private static final int EXPECTED_ENTRY_BYTES = 400;

  private final LockRequest request;
  private final Set<ByteString> valueKeys;
  private final Consumer<Map<ByteString, LockedRecord>> callback;
  private final Map<ByteString, KeyGrants> grantsByKey = new HashMap<>();
  private final Map<ByteString, LockedRecord> records = new HashMap<>();
  private final OutcomeSubscriptions predecessors;
  private final ValueDownloads downloads;

  /** The attempts whose changes were seen before the latest check. */
  private final Set<Long> checkedWriters = new HashSet<>();

  private final Map<ByteString, Long> checkedVersions = new HashMap<>();
  private @Nullable LockCheck check;

  /**
   * Creates a round for {@code keys}, which may include the receipt's.
   *
   * @param valueKeys the keys whose values are needed even if they are large
   * @param knownRecords versions whose values need no download
   */
  ReadRound(
      Attempt attempt,
      Set<ByteString> keys,
      Set<ByteString> valueKeys,
      Map<ByteString, Record> knownRecords,
      Consumer<Map<ByteString, LockedRecord>> callback) {
    super(attempt, keys);
    this.request = attempt.createReadRequest(keys).build();
    this.valueKeys = valueKeys;
    this.callback = callback;
    this.predecessors = new OutcomeSubscriptions(context, this::evaluateVotes);
    predecessors.setWriteListener(
        attemptId -> {
          if (checkedWriters.add(attemptId)) {
            restartCheck();
          }
        });
    this.downloads = new ValueDownloads(context, this::evaluateVotes);
    for (ByteString key : keys) {
      KeyGrants grants = new KeyGrants(key, predecessors);
      grants.addRecord(
          knownRecords.getOrDefault(key, Record.getDefaultInstance()), /* lacksValue= */ false);
      grantsByKey.put(key, grants);
    }
  }

  /** Returns whether this round has subscribed to a predecessor. */
  boolean hasWaited() {
    return !predecessors.isEmpty();
  }

  /** Closes the round with its subscriptions and downloads. */
  void cancel() {
    close();
    predecessors.close();
    downloads.close();
    if (check != null) {
      check.close();
    }
  }

  @Override
  protected LockRequest.Builder createRequest() {
    return request.toBuilder();
  }

  @Override
  protected LockRequest.Entry.Builder createEntry(ByteString key) {
    return LockRequest.Entry.newBuilder().setMode(LockRequest.Mode.READ);
  }

  @Override
  protected int estimateReplyBytes(List<Target<Vote>> owned) {
    return EXPECTED_ENTRY_BYTES
        * Iterables.size(Iterables.filter(owned, target -> !Keys.isReceiptKey(target.getKey())));
  }

  @Override
  protected void observeVote(Peer sender, Vote vote, long networkMillis) {
    if (!isGrant(vote)) {
      return;
    }
    KeyGrants grants = getGrants(vote.getKey());
    grants.addGrant(vote);
    Record record = vote.getRecord().toBuilder().setKey(vote.getKey()).build();
    attempt.getVersionAges().addAge(record, vote.getAgeMillis(), networkMillis);
    boolean needsCheck = addVersion(record);
    for (Vote.Predecessor predecessor : vote.getPredecessorsList()) {
      needsCheck |=
          predecessor.getLock().hasChange()
              && checkedWriters.add(predecessor.getLock().getAttemptId());
    }
    if (needsCheck) {
      restartCheck();
    }
    if (vote.getOmittedValueBytes() > 0
        && grants.lacksValue()
        && valueKeys.contains(vote.getKey())) {
      downloads.addSource(
          sender,
          ReadReply.Entry.newBuilder()
              .setVoter(vote.getVoter())
              .setRecord(record)
              .setOmittedValueBytes(vote.getOmittedValueBytes())
              .build());
    }
  }

  @Override
  protected void evaluateVotes() {
    for (Target<Vote> target : getTargets()) {
      if (isSatisfied(target)) {
        continue;
      }
      ByteString key = target.getKey();
      getGrants(key).addRecord(downloads.getRecord(key), /* lacksValue= */ false);
      if (addVersion(downloads.getRecord(key))) {
        restartCheck();
      }
      LockedRecord locked = getGrants(key).findRecord(target.getTally());
      if (locked == null) {
        subscribeToPredecessors(target);
      } else if (!locked.lacksValue() || !valueKeys.contains(key)) {
        records.put(key, locked);
      }
    }
    if (records.size() == getTargets().size()
        && (check == null
            || check.isComplete()
            || Iterables.all(
                records.values(),
                locked -> attempt.getVersionAges().precedesStart(locked.record())))) {
      cancel();
      callback.accept(records);
    }
  }

  @Override
  protected boolean isSatisfied(Target<Vote> target) {
    return records.containsKey(target.getKey());
  }

  @Override
  protected void handleLongWait(Target<Vote> target) {
    boolean awaitsValue = target.getTally().hasQuorum(getGrants(target.getKey())::isEffective);
    if (awaitsValue || attempt.holdsOtherRecord(target.getKey())) {
      attempt.abandon(
          new AttemptFailure(awaitsValue ? Kind.NEEDS_SNAPSHOT : Kind.BLOCKED, target.getKey()));
    }
  }

  /** Returns whether {@code record} is a recent commit that no check covers yet. */
  private boolean addVersion(Record record) {
    if (record.getVersion() <= checkedVersions.getOrDefault(record.getKey(), 0L)
        || attempt.getVersionAges().precedesStart(record)) {
      return false;
    }
    checkedVersions.put(record.getKey(), record.getVersion());
    return record.getWriter() == 0 || checkedWriters.add(record.getWriter());
  }

  private void restartCheck() {
    if (check != null) {
      check.close();
    }
    if (attempt.readsSeveralKeys()) {
      context.countEvent("lock_checks");
      check = new LockCheck(attempt, this::evaluateVotes);
      check.start();
      if (hasWaited() && context.getCopyCount() > 1) {
        check.sendDuplicates();
      }
    }
  }

  private void subscribeToPredecessors(Target<Vote> target) {
    boolean hadWaited = hasWaited();
    for (Vote grant : target.getTally().getReplies(LockRound::isGrant)) {
      if (getGrants(target.getKey()).countUndecided(grant) <= Records.MAX_PREDECESSOR_COUNT) {
        for (Vote.Predecessor predecessor : grant.getPredecessorsList()) {
          predecessors.subscribe(predecessor.getLock(), predecessor.getPositionsList());
        }
      }
    }
    if (!hadWaited && hasWaited() && context.getCopyCount() > 1) {
      // Rivals split the owners, so each of them may need the reply of every owner.
      sendDuplicates();
    }
  }

  private KeyGrants getGrants(ByteString key) {
    return requireNonNull(grantsByKey.get(key));
  }
}
