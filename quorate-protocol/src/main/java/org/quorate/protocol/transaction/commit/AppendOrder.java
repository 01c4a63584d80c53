package org.quorate.protocol.transaction.commit;

import com.google.common.collect.FluentIterable;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.quorate.protocol.Keys;
import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.Vote;

/** Tracks which appends of one attempt may still have to wait for an earlier append. */
final class AppendOrder {
  private final Set<ByteString> appendedKeys;

  /** All appended keys, until a round's votes show otherwise. */
  private final Set<ByteString> unorderedKeys;

  /** The unordered keys on which this attempt has an earlier append to wait for. */
  private final Set<ByteString> blockedKeys;

  /** Whether the attempt has both an append and a change of another kind. */
  private final boolean hasOtherChanges;

  /** Whether a quorum of every key's owners has permitted the current timestamp. */
  private boolean isTimestampGranted;

  AppendOrder(Map<ByteString, Change> changes) {
    appendedKeys = ImmutableSet.copyOf(Maps.filterValues(changes, Change::hasAppend).keySet());
    unorderedKeys = new HashSet<>(appendedKeys);
    blockedKeys = new HashSet<>(appendedKeys);
    hasOtherChanges = !appendedKeys.isEmpty() && changes.size() > appendedKeys.size();
  }

  /**
   * Notes what a quorum of {@code grants} reports of the earlier appends on {@code key}. Their
   * round must have a quorum that permits its timestamp on every key of the attempt.
   */
  void addGrants(ByteString key, List<Vote> grants) {
    isTimestampGranted = true;
    if (!Iterables.any(grants, Vote::getUnordered)) {
      unorderedKeys.remove(key);
    }
    if (!Iterables.any(grants, Vote::getFollowsUnreadyAppend)) {
      blockedKeys.remove(key);
    }
  }

  /**
   * Returns whether the owners of a key with no append may not have the current timestamp yet. A
   * read of that key could then still be ordered before this attempt, so no append may pass it.
   */
  boolean needsOtherGrants() {
    return hasOtherChanges && !isTimestampGranted;
  }

  /** Notes that a {@link FloorRound} has succeeded at the current timestamp. */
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
  }
}
