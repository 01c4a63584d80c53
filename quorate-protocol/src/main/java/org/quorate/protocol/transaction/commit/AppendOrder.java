package org.quorate.protocol.transaction.commit;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.quorate.protocol.wire.Change;

/** Tracks which appends of one attempt may still have to wait for an earlier append. */
final class AppendOrder {
  private final Set<ByteString> appendedKeys;

  /** All appended keys, until a round's votes show otherwise. */
  private final Set<ByteString> unorderedKeys;

  AppendOrder(Map<ByteString, Change> changes) {
    appendedKeys = ImmutableSet.copyOf(Maps.filterValues(changes, Change::hasAppend).keySet());
    unorderedKeys = new HashSet<>(appendedKeys);
  }

  /** Notes that a quorum has reported no unready append before this attempt's on {@code key}. */
  void markOrdered(ByteString key) {
    unorderedKeys.remove(key);
  }

  /** Returns whether no append has an earlier one to wait for. */
  boolean isComplete() {
    return unorderedKeys.isEmpty();
  }

  /** Returns whether no record other than {@code key} has an earlier append to wait for. */
  boolean isReady(ByteString key) {
    return appendedKeys.contains(key)
        && unorderedKeys.size() == (unorderedKeys.contains(key) ? 1 : 0);
  }

  /** A higher timestamp could follow new appends, and others may rely on one being ready. */
  boolean permitsHigherTimestamp() {
    return appendedKeys.size() <= 1 || unorderedKeys.size() == appendedKeys.size();
  }

  /** Forgets what the confirmation rounds at a lower timestamp have shown. */
  void resetOrder() {
    unorderedKeys.addAll(appendedKeys);
  }
}
