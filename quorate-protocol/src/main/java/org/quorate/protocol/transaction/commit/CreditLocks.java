package org.quorate.protocol.transaction.commit;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.quorate.protocol.Credits;
import org.quorate.protocol.wire.Change;

/**
 * The credit locks of one attempt. A credit whose lock an owner has skipped is voted.
 *
 * <p>Invariant: the attempt commits each requested credit unchanged, because an owner that misses
 * round 2 applies the amount of its lock.
 */
final class CreditLocks {
  private final Map<ByteString, Long> amountsByKey = new HashMap<>(2);
  private final Map<ByteString, LockedRecord> grantsByKey = new LinkedHashMap<>(2);

  /** Adds the credits of {@code read}, except on keys that have another lock or need a record. */
  void addRequests(ReadPlan read, Set<ByteString> requestedKeys) {
    checkState(
        Collections.disjoint(read.keys(), amountsByKey.keySet()),
        "a key with a credit lock cannot be read");
    amountsByKey.putAll(
        Maps.filterKeys(
            read.credits(), key -> read.isSkippable(key) && !requestedKeys.contains(key)));
  }

  void addGrant(ByteString key, LockedRecord grant) {
    grantsByKey.put(key, grant);
  }

  Map<ByteString, Long> getAmounts() {
    return Collections.unmodifiableMap(amountsByKey);
  }

  /** Returns the granted locks, given the {@code changes} that the attempt commits. */
  Map<ByteString, LockedRecord> findGrants(Map<ByteString, Change> changes) {
    amountsByKey.forEach(
        (key, amount) ->
            checkState(
                Credits.createChange(amount).equals(changes.get(key)),
                "the change differs from the credit of %s that its lock has",
                amount));
    return grantsByKey;
  }
}
