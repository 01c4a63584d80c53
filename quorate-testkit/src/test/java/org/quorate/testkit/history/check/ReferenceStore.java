package org.quorate.testkit.history.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Outcome;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.VersionedValue;
import org.quorate.api.Write;

/** A store that applies each request atomically, and so keeps every promise. */
final class ReferenceStore {
  private final Map<String, VersionedValue> records = new HashMap<>();
  private final Map<TransactionId, Outcome> receipts = new HashMap<>();

  Map<String, VersionedValue> readRecords(List<String> keys) {
    Map<String, VersionedValue> result = new LinkedHashMap<>();
    keys.forEach(key -> result.put(key, getRecord(key)));
    return result;
  }

  void loadRecord(String key, String value) {
    records.put(key, new VersionedValue(1, value.getBytes(UTF_8)));
  }

  Outcome getOutcome(TransactionId id) {
    return receipts.getOrDefault(id, Outcome.UNKNOWN);
  }

  Outcome resolveOutcome(TransactionId id) {
    return receipts.computeIfAbsent(id, unused -> Outcome.ABORTED);
  }

  /** Commits {@code request} unless {@code id} has a receipt; returns why not, or null. */
  @Nullable RefusalReason commitRequest(
      TransactionId id, Map<String, VersionedValue> reads, TransactionRequest request) {
    if (receipts.containsKey(id)) {
      return RefusalReason.ABORTED;
    }
    Map<String, Long> expectedVersions = new HashMap<>(request.getExpectedVersions());
    reads.forEach((key, record) -> expectedVersions.put(key, record.getVersion()));
    Map<String, @Nullable String> values = new HashMap<>();
    for (Map.Entry<String, Long> expected : expectedVersions.entrySet()) {
      if (getRecord(expected.getKey()).getVersion() != expected.getValue()) {
        return RefusalReason.CONFLICT;
      }
      values.put(expected.getKey(), getRecord(expected.getKey()).getString());
    }
    for (Map.Entry<String, Write> entry : request.getWrites().entrySet()) {
      String old = getRecord(entry.getKey()).getString();
      String value = null;
      if (entry.getValue() instanceof Write.Put put) {
        value = new String(put.value(), UTF_8);
      } else if (entry.getValue() instanceof Write.Append append) {
        value = Objects.toString(old, "") + new String(append.suffix(), UTF_8);
      } else if (entry.getValue() instanceof Write.Add add) {
        long sum = Long.parseLong(Objects.toString(old, "0")) + add.delta();
        if (sum < add.min() || sum > add.max()) {
          return RefusalReason.GUARD;
        }
        value = Long.toString(sum);
      }
      values.put(entry.getKey(), value);
    }
    values.forEach(
        (key, value) ->
            records.put(
                key,
                new VersionedValue(
                    getRecord(key).getVersion() + 1,
                    value == null ? null : value.getBytes(UTF_8))));
    receipts.put(id, Outcome.COMMITTED);
    return null;
  }

  private VersionedValue getRecord(String key) {
    return records.getOrDefault(key, new VersionedValue(0, null));
  }
}
