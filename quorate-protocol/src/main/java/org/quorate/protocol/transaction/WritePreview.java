package org.quorate.protocol.transaction;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.protobuf.ByteString;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quorate.api.TransactionRequest;
import org.quorate.api.Write;
import org.quorate.protocol.transaction.commit.FailedCondition;
import org.quorate.protocol.transaction.commit.RequestPlanner;
import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.Record;

/**
 * The effect that committing a write would have, so that a transaction can read its own writes.
 *
 * @param value the new value; null if the write deletes the record or breaks its guard
 * @param brokenGuard the guard that the write breaks, or null
 */
public record WritePreview(@Nullable ByteString value, @Nullable FailedCondition brokenGuard) {
  /** Applies {@code write} to {@code value}, which is null for an absent record. */
  public static WritePreview previewWrite(String key, Write write, @Nullable ByteString value) {
    TransactionRequest request = TransactionRequest.newBuilder().write(key, write).build();
    ByteString encodedKey = ByteString.copyFromUtf8(key);
    Record record =
        value == null ? Record.getDefaultInstance() : Record.newBuilder().setValue(value).build();
    Map<ByteString, Record> records = ImmutableMap.of(encodedKey, record);
    FailedCondition brokenGuard = RequestPlanner.findBrokenGuard(request, records);
    if (brokenGuard != null) {
      return new WritePreview(null, brokenGuard);
    }
    Map<ByteString, Change> changes =
        RequestPlanner.createChanges(request, records.keySet(), records);
    Change.Replace replace = requireNonNull(changes.get(encodedKey)).getReplace();
    return new WritePreview(replace.getDelete() ? null : replace.getValue(), null);
  }
}
