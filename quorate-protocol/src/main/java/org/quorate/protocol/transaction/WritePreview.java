package org.quorate.protocol.transaction;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.math.LongMath;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Limits;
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

  /** Returns one update with the effect and the guards of both, or null if there is none. */
  public static @Nullable Write combineUpdates(Write first, Write second, boolean mayAddBound) {
    if (first instanceof Write.Append head && second instanceof Write.Append tail) {
      byte[] suffix = Bytes.concat(head.suffix(), tail.suffix());
      return suffix.length <= Limits.MAX_VALUE_BYTES ? new Write.Append(suffix) : null;
    }
    if (!(first instanceof Write.Add head && second instanceof Write.Add tail)) {
      return null;
    }
    try {
      long min = Math.max(shiftBound(head.min(), Long.MIN_VALUE, tail.delta()), tail.min());
      long max = Math.min(shiftBound(head.max(), Long.MAX_VALUE, tail.delta()), tail.max());
      // With opposite signs, only the first sum may overflow. A bound needs the right to read.
      if (head.delta() > 0 && tail.delta() < 0 && mayAddBound) {
        max = Math.min(max, Long.MAX_VALUE + tail.delta());
      } else if (head.delta() < 0 && tail.delta() > 0 && mayAddBound) {
        min = Math.max(min, Long.MIN_VALUE + tail.delta());
      }
      return min <= max ? new Write.Add(Math.addExact(head.delta(), tail.delta()), min, max) : null;
    } catch (ArithmeticException overflow) {
      return null;
    }
  }

  private static long shiftBound(long bound, long unbounded, long delta) {
    // A bound that moves past the range of long on its own side excludes no number.
    return bound == unbounded || LongMath.saturatedAdd(bound, delta) == unbounded
        ? unbounded
        : Math.addExact(bound, delta);
  }
}
