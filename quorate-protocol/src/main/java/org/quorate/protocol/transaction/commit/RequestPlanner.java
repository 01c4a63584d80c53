package org.quorate.protocol.transaction.commit;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.math.LongMath;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Limits;
import org.quorate.api.RefusalKind;
import org.quorate.api.TransactionRequest;
import org.quorate.api.Write;
import org.quorate.protocol.Escrow;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Records;
import org.quorate.protocol.Shards;
import org.quorate.protocol.WritePrefixes;
import org.quorate.protocol.routing.RouteCache;
import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.Receipt;
import org.quorate.protocol.wire.Record;

/** Turns an application's request, and the records read for it, into one change per key. */
public final class RequestPlanner {
  private RequestPlanner() {}

  /** Returns the keys whose versions or values {@code request} needs. */
  public static Set<ByteString> findKeysToRead(TransactionRequest request) {
    return selectKeys(
        request,
        (key, write) -> isGuarded(write) == request.getExpectedVersions().containsKey(key));
  }

  /** Returns the keys of the guarded updates. */
  public static Set<ByteString> findGuardedKeys(TransactionRequest request) {
    return selectKeys(request, (key, write) -> isGuarded(write));
  }

  /** Returns the keys of guarded updates with an expected version, which need the value. */
  public static Set<ByteString> findKeysToUpdateLocally(TransactionRequest request) {
    return selectKeys(
        request,
        (key, write) -> isGuarded(write) && request.getExpectedVersions().containsKey(key));
  }

  /** Returns the keys that have an expected version. */
  public static Set<ByteString> findExpectedKeys(TransactionRequest request) {
    return ImmutableSet.copyOf(
        Iterables.transform(request.getExpectedVersions().keySet(), Keys::encodeKey));
  }

  /** Returns the size of the keys and values that {@code request} writes. */
  public static long countWrittenBytes(TransactionRequest request) {
    long byteCount = 0;
    for (Map.Entry<String, Write> entry : request.getWrites().entrySet()) {
      byteCount += Keys.encodeKey(entry.getKey()).size();
      if (entry.getValue() instanceof Write.Put put) {
        byteCount += put.value().length;
      } else if (entry.getValue() instanceof Write.Append append) {
        byteCount += append.suffix().length;
      }
    }
    return byteCount;
  }

  /** Returns the change of {@code key}, which has not been read, or null if it needs a read. */
  public static @Nullable Change findVotedChange(TransactionRequest request, ByteString key) {
    String name = Keys.decodeKey(key);
    Write write = request.getWrites().get(name);
    Long version = request.getExpectedVersions().get(name);
    if (findKeysToRead(request).contains(key) || (write == null && version == null)) {
      return null;
    }
    TransactionRequest.Builder part = TransactionRequest.newBuilder();
    if (write != null) {
      part.write(name, write);
    }
    if (version != null) {
      part.expect(name, version);
    }
    return createChanges(part.build(), ImmutableSet.of(), ImmutableMap.of()).get(key);
  }

  /**
   * Describes an expected version of {@code request} that {@code records} contradict, or null.
   *
   * @param valueHashes the {@link Records#hashValue} that some of those versions must have
   */
  public static @Nullable FailedCondition findVersionMismatch(
      TransactionRequest request,
      Map<ByteString, Long> valueHashes,
      Map<ByteString, Record> records) {
    for (Record record : records.values()) {
      if (Keys.isReceiptKey(record.getKey()) && record.getVersion() > 0) {
        return FailedCondition.MEMBER_RECEIPT;
      }
    }
    for (Map.Entry<String, Long> expected : request.getExpectedVersions().entrySet()) {
      ByteString key = Keys.encodeKey(expected.getKey());
      Record record = records.get(key);
      if (record != null
          && record.getVersion() != expected.getValue()
          && !(expected.getValue() == 0 && Records.isUnwritten(record))) {
        return new FailedCondition(
            RefusalKind.VERSION_MISMATCH,
            expected.getKey(),
            String.format(
                Locale.ROOT,
                "key \"%s\" has version %d, expected %d",
                expected.getKey(),
                record.getVersion(),
                expected.getValue()));
      }
      Long valueHash = valueHashes.get(key);
      if (record != null && valueHash != null && valueHash != Records.hashValue(record)) {
        return new FailedCondition(
            RefusalKind.VERSION_MISMATCH,
            expected.getKey(),
            "key \"" + expected.getKey() + "\" has another value than the one that was read");
      }
    }
    return null;
  }

  /** Describes a guard of {@code request} that breaks on {@code records}, or null. */
  public static @Nullable FailedCondition findBrokenGuard(
      TransactionRequest request, Map<ByteString, Record> records) {
    Map<String, Long> versions = new LinkedHashMap<>(request.getExpectedVersions());
    records.forEach((key, record) -> versions.put(key.toStringUtf8(), record.getVersion()));
    for (Map.Entry<String, Long> entry : versions.entrySet()) {
      if (Records.isVersionExhausted(entry.getValue())) {
        return new FailedCondition(
            RefusalKind.VERSION_EXHAUSTED,
            entry.getKey(),
            "no commit can follow version "
                + entry.getValue()
                + " of key \""
                + entry.getKey()
                + "\"");
      }
    }
    for (Map.Entry<String, Write> entry : request.getWrites().entrySet()) {
      Record record = records.get(Keys.encodeKey(entry.getKey()));
      Write write = entry.getValue();
      if (record != null
          && isGuarded(write)
          && !Escrow.permitsChange(record, createGuardedChange(write))) {
        return new FailedCondition(
            classifyBrokenGuard(record, write),
            entry.getKey(),
            "key \"" + entry.getKey() + "\" " + describeBrokenGuard(record, write));
      }
    }
    return null;
  }

  /**
   * Returns the changes of the records. A guarded update of a record that is version-checked or in
   * {@code records} becomes a version-checked write.
   *
   * @param readKeys the keys that the application read
   * @param records at least {@code readKeys} and the result of {@link #findKeysToRead}, with no
   *     {@link #findVersionMismatch}
   */
  public static Map<ByteString, Change> createChanges(
      TransactionRequest request, Set<ByteString> readKeys, Map<ByteString, Record> records) {
    Map<ByteString, Change.Replace.Builder> checked = new LinkedHashMap<>();
    for (ByteString key : readKeys) {
      checked.put(key, expectVersion(requireNonNull(records.get(key)).getVersion()));
    }
    for (Map.Entry<String, Long> expected : request.getExpectedVersions().entrySet()) {
      ByteString key = Keys.encodeKey(expected.getKey());
      // The two differ if version 0 is expected of an unwritten key in a revived shard.
      Record record = records.get(key);
      checked.put(key, expectVersion(record == null ? expected.getValue() : record.getVersion()));
    }
    Map<ByteString, Change> changes = new LinkedHashMap<>();
    for (Map.Entry<String, Write> entry : request.getWrites().entrySet()) {
      ByteString key = Keys.encodeKey(entry.getKey());
      Write write = entry.getValue();
      if (isGuarded(write) && !checked.containsKey(key) && !records.containsKey(key)) {
        changes.put(key, createGuardedChange(write));
        continue;
      }
      Change.Replace.Builder replace =
          checked.computeIfAbsent(
              key, unused -> expectVersion(requireNonNull(records.get(key)).getVersion()));
      if (write instanceof Write.Put put) {
        replace
            .setValue(UnsafeByteOperations.unsafeWrap(put.value()))
            .setNewVersion(put.minVersion());
      } else if (write instanceof Write.Delete delete) {
        replace.setDelete(true).setNewVersion(delete.minVersion());
      } else {
        replace.setValue(
            Records.computeUpdatedValue(
                requireNonNull(records.get(key)), createGuardedChange(write)));
      }
    }
    checked.forEach(
        (key, replace) -> changes.put(key, Change.newBuilder().setReplace(replace).build()));
    return changes;
  }

  /** Returns the receipt of {@code request}, without its fingerprint. */
  public static Receipt.Builder createReceipt(TransactionRequest request, RouteCache routes) {
    Set<String> keys = request.getWrites().keySet();
    return Receipt.newBuilder()
        .setWritePrefixes(
            WritePrefixes.encodePositions(
                Iterables.transform(keys, key -> routes.computePosition(Keys.encodeKey(key)))))
        .setFirstWritePosition(
            keys.isEmpty()
                ? Shards.POSITION_LIMIT
                : routes.computePosition(Keys.encodeKey(Collections.min(keys))));
  }

  /** Returns the change that writes {@code receipt}. */
  public static Change createReceiptChange(Receipt.Builder receipt) {
    return Change.newBuilder()
        .setReplace(expectVersion(0).setValue(receipt.build().toByteString()))
        .build();
  }

  private static Set<ByteString> selectKeys(
      TransactionRequest request, BiPredicate<String, Write> predicate) {
    Set<ByteString> keys = new LinkedHashSet<>();
    for (Map.Entry<String, Write> entry : request.getWrites().entrySet()) {
      if (predicate.test(entry.getKey(), entry.getValue())) {
        keys.add(Keys.encodeKey(entry.getKey()));
      }
    }
    return keys;
  }

  private static Change.Replace.Builder expectVersion(long version) {
    return Change.Replace.newBuilder().setExpectedVersion(version);
  }

  private static boolean isGuarded(Write write) {
    return write instanceof Write.Add || write instanceof Write.Append;
  }

  /** Returns the change of an {@code add} or an {@code append}. */
  public static Change createGuardedChange(Write write) {
    if (!(write instanceof Write.Add add)) {
      return Change.newBuilder()
          .setAppend(UnsafeByteOperations.unsafeWrap(((Write.Append) write).suffix()))
          .build();
    }
    Change.Add.Builder change = Change.Add.newBuilder().setDelta(add.delta());
    if (add.min() != Long.MIN_VALUE) {
      change.setMin(add.min());
    }
    if (add.max() != Long.MAX_VALUE) {
      change.setMax(add.max());
    }
    return Change.newBuilder().setAdd(change).build();
  }

  private static RefusalKind classifyBrokenGuard(Record record, Write write) {
    if (!(write instanceof Write.Add add)) {
      return RefusalKind.VALUE_TOO_LARGE;
    }
    Long number = Records.parseNumber(record);
    if (number == null) {
      return RefusalKind.NOT_A_NUMBER;
    }
    long sum = LongMath.saturatedAdd(number, add.delta());
    return sum < add.min() || sum == Long.MIN_VALUE
        ? RefusalKind.BELOW_MINIMUM
        : RefusalKind.ABOVE_MAXIMUM;
  }

  private static String describeBrokenGuard(Record record, Write write) {
    if (!(write instanceof Write.Add add)) {
      return "would exceed the value limit of " + Limits.MAX_VALUE_BYTES + " bytes";
    }
    Long number = Records.parseNumber(record);
    return number == null
        ? "does not hold a decimal 64-bit integer"
        : String.format(
            Locale.ROOT,
            "holds %d, and adding %d leaves the range [%d, %d]",
            number,
            add.delta(),
            add.min(),
            add.max());
  }
}
