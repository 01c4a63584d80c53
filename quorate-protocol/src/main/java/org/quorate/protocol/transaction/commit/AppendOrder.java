package org.quorate.protocol.transaction.commit;

import com.google.common.collect.FluentIterable;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.quorate.protocol.Keys;
import org.quorate.protocol.QuorumTally;
import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.Vote;

/** Tracks which appends of one attempt may still have to wait for an earlier append. */
final class AppendOrder {
  private final Set<ByteString> appendedKeys;

  /** All appended keys, until a round's votes show otherwise. */
  private final Set<ByteString> unorderedKeys;

  /** The unordered keys on which this attempt has an earlier append to wait for. */
  private final Set<ByteString> blockedKeys;

  /** The blocked keys on which such an append has not announced a {@link FloorCheck}. */
  private final Set<ByteString> uncheckedKeys;

  /** Whether the attempt has both an append and a change of another kind. */
  private final boolean hasOtherChanges;

  /** Whether a quorum of every key's owners has permitted the current timestamp. */
  private boolean isTimestampGranted;

  private boolean followsWaitingAppend;

  AppendOrder(Map<ByteString, Change> changes) {
    appendedKeys = ImmutableSet.copyOf(Maps.filterValues(changes, Change::hasAppend).keySet());
    unorderedKeys = new HashSet<>(appendedKeys);
    blockedKeys = new HashSet<>(appendedKeys);
    uncheckedKeys = new HashSet<>(appendedKeys);
    hasOtherChanges = !appendedKeys.isEmpty() && changes.size() > appendedKeys.size();
  }

  /** Notes that a quorum of every key of the attempt permits the current timestamp. */
  void markTimestampGranted() {
    isTimestampGranted = true;
  }

  /**
   * Then notes what the {@code votes} that permit it report of the earlier appends on {@code key}.
   */
  void addVotes(ByteString key, QuorumTally<Vote> votes) {
    if (votes.hasQuorum(vote -> !vote.getUnordered())) {
      unorderedKeys.remove(key);
    }
    if (votes.hasQuorum(vote -> !vote.getFollowsUnreadyAppend())) {
      blockedKeys.remove(key);
    }
    if (votes.hasQuorum(
        vote -> !vote.getFollowsUnreadyAppend() || vote.getFollowsOnlyFloorChecks())) {
      uncheckedKeys.remove(key);
    }
    followsWaitingAppend |= votes.countReplies(Vote::getFollowsWaitingAppend) > 0;
  }

  /** Returns whether the attempt waits, and has met an append that was waiting itself. */
  boolean followsChain() {
    return followsWaitingAppend && !isComplete();
  }

  /**
   * Returns whether the owners of a key with no append may not have the current timestamp yet. A
   * read of that key could then still be ordered before this attempt, so no append may pass it.
   */
  boolean needsOtherGrants() {
    return hasOtherChanges && !isTimestampGranted;
  }

  /** Returns whether later appends may have to wait for the earlier ones of this attempt. */
  boolean canExtendChain() {
    return appendedKeys.size() > 1;
  }

  /** Returns whether each append to wait for has announced a {@link FloorCheck}. */
  boolean followsOnlyFloorChecks() {
    return uncheckedKeys.isEmpty();
  }

  /** Notes that the floor has reached the current timestamp after this attempt's check. */
  void completeOrder() {
    unorderedKeys.clear();
    blockedKeys.clear();
  }

  /** See {@code LockRequest.append_key_hashes}. */
  List<ByteString> listAppendKeyHashes() {
    return listKeyHashes(appendedKeys);
  }

  /** See {@code LockRequest.unordered_key_hashes}. */
  List<ByteString> listUnorderedKeyHashes() {
    return needsOtherGrants() ? ImmutableList.of() : listKeyHashes(unorderedKeys);
  }

  /** A sole append has no other append to wait for, and needs no hashes. */
  private List<ByteString> listKeyHashes(Set<ByteString> keys) {
    return appendedKeys.size() <= 1
        ? ImmutableList.of()
        : FluentIterable.from(appendedKeys)
            .filter(keys::contains)
            .transform(Keys::computeKeyHash)
            .toList();
  }

  /** Returns whether no append has an earlier one to wait for. */
  boolean isComplete() {
    return blockedKeys.isEmpty();
  }

  /** Returns whether no record other than {@code key} has an earlier append to wait for. */
  boolean isReady(ByteString key) {
    return appendedKeys.contains(key)
        && !needsOtherGrants()
        && unorderedKeys.size() == (unorderedKeys.contains(key) ? 1 : 0);
  }

  /**
   * A higher timestamp could follow new appends or reads, and others may rely on one being ready.
   */
  boolean permitsHigherTimestamp() {
    return hasOtherChanges
        ? !isTimestampGranted
        : appendedKeys.size() <= 1 || unorderedKeys.size() == appendedKeys.size();
  }

  /** Forgets what the confirmation rounds at a lower timestamp have shown. */
  void resetOrder() {
    isTimestampGranted = false;
    unorderedKeys.addAll(appendedKeys);
    blockedKeys.addAll(appendedKeys);
    uncheckedKeys.addAll(appendedKeys);
  }
}
