package org.quorate.protocol.transaction;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;
import org.quorate.api.Limits;

/** Charges the values that one call of a delegate keeps in memory to the delegate's budgets. */
final class DelegatedValues {
  private final DelegatedCall.Listener listener;
  private final Map<ByteString, Integer> bytesByKey = new HashMap<>();

  DelegatedValues(DelegatedCall.Listener listener) {
    this.listener = listener;
  }

  /** Returns whether a read may keep {@code byteCount} bytes of the value of {@code key}. */
  boolean admitReadValue(ByteString key, int byteCount) {
    bytesByKey.merge(key, byteCount, Math::max);
    long totalBytes = sumBytes();
    return totalBytes <= Limits.MAX_TRANSACTION_BYTES && listener.admitValueBytes((int) totalBytes);
  }

  /** Like {@link #admitReadValue}, for a value that a submitted request needs. */
  boolean admitSubmittedValue(ByteString key, int byteCount) {
    int addedByteCount = byteCount - bytesByKey.getOrDefault(key, 0);
    if (addedByteCount > 0 && !listener.admitSubmittedBytes(addedByteCount)) {
      return false;
    }
    bytesByKey.merge(key, byteCount, Math::max);
    return true;
  }

  /** Returns whether the call may keep its values and a request that writes {@code byteCount}. */
  boolean admitWrittenBytes(long byteCount) {
    return listener.admitValueBytes(Ints.saturatedCast(sumBytes() + byteCount));
  }

  long sumBytes() {
    return bytesByKey.values().stream().mapToLong(bytes -> bytes).sum();
  }
}
