package org.quorate.protocol.transaction;

import com.google.protobuf.ByteString;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Limits;
import org.quorate.api.RefusalKind;
import org.quorate.api.TransactionRequest;
import org.quorate.api.Write;
import org.quorate.protocol.Keys;
import org.quorate.protocol.transaction.commit.FailedCondition;
import org.quorate.protocol.wire.Record;

/** The appends of a request whose versions are checked, so that their locks hold whole values. */
final class CheckedAppends {
  private int byteCount;
  private int unreadCount;
  private @Nullable String firstExcessKey;

  /** Counts those of {@code records} that are in {@code readKeys} or have an expected version. */
  CheckedAppends(
      TransactionRequest request, Set<ByteString> readKeys, Map<ByteString, Record> records) {
    for (Map.Entry<String, Write> entry : request.getWrites().entrySet()) {
      if (entry.getValue() instanceof Write.Append append) {
        ByteString key = Keys.encodeKey(entry.getKey());
        Record record = records.get(key);
        if (!readKeys.contains(key) && !request.getExpectedVersions().containsKey(entry.getKey())) {
          continue;
        }
        if (record == null) {
          unreadCount++;
        } else {
          addValue(entry.getKey(), record.getValue().size() + append.suffix().length);
        }
      }
    }
  }

  /** Returns the total size of the new values. */
  int getByteCount() {
    return byteCount;
  }

  /** Returns {@link #getByteCount} plus the largest value for each append without a record. */
  int getMaxByteCount() {
    return byteCount + unreadCount * Limits.MAX_VALUE_BYTES;
  }

  /** Describes the first append beyond {@link Limits#MAX_CHECKED_APPEND_BYTES}, or returns null. */
  @Nullable FailedCondition findExceededLimit() {
    return firstExcessKey == null
        ? null
        : new FailedCondition(
            RefusalKind.VALUE_TOO_LARGE,
            firstExcessKey,
            String.format(
                Locale.ROOT,
                "the appends to records that were read or have an expected version would rewrite %d bytes; the limit is %d",
                byteCount,
                Limits.MAX_CHECKED_APPEND_BYTES));
  }

  private void addValue(String key, int valueBytes) {
    byteCount += valueBytes;
    if (firstExcessKey == null && byteCount > Limits.MAX_CHECKED_APPEND_BYTES) {
      firstExcessKey = key;
    }
  }
}
