package org.quorate.client;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.time.Instant;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Limits;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.api.Write;
import org.quorate.protocol.Credits;
import org.quorate.protocol.transaction.WritePreview;
import org.quorate.protocol.transaction.commit.FailedCondition;

/** One execution of a transaction function: its cached reads and its buffered writes. */
final class FunctionExecution implements Transaction {
  /** The blocking source of an execution's reads. */
  interface Reader {
    /** Reads {@code keys} in one snapshot with the earlier reads, or returns null if discarded. */
    @Nullable Map<String, VersionedValue> readRecords(
        List<String> keys, List<String> declaredKeys, Map<String, Long> credits);

    /** Returns whether the client's credential allows reading {@code key}. */
    boolean canRead(String key);

    /** Returns the network's time, or null if no node has answered within the timeout. */
    @Nullable Instant readNetworkTime();
  }

  private final Reader reader;
  private final Set<String> touchedKeys = new HashSet<>();
  private final Set<String> declaredKeys = new LinkedHashSet<>();
  private final Map<String, VersionedValue> reads = new HashMap<>();
  private final Map<String, Write> writes = new LinkedHashMap<>();

  // Kept beside the exception that unwinds the function, because the function may swallow that.
  private boolean isDiscarded;
  private @Nullable FailedCondition guardViolation;
  private @Nullable String declineDetail;
  private @Nullable Instant networkTime;
  private boolean isFinished;

  FunctionExecution(Reader reader) {
    this.reader = reader;
  }

  /**
   * Runs {@code function}, and propagates an exception of its own.
   *
   * @return the writes to commit, or null if a read was discarded or the execution is refused
   */
  @Nullable TransactionRequest runFunction(TransactionFunction function) {
    try {
      function.run(this);
    } catch (RuntimeException exception) {
      if (!isUnwinding()) {
        throw exception;
      }
    } finally {
      isFinished = true;
    }
    if (isUnwinding() || declineDetail != null) {
      return null;
    }
    TransactionRequest.Builder request = TransactionRequest.newBuilder();
    writes.forEach(request::write);
    return request.build();
  }

  /** Returns the refusal if the function declined or its own values violated a guard, or null. */
  TransactionResult.@Nullable Refused findRefusal(TransactionId id) {
    if (declineDetail != null) {
      return new TransactionResult.Refused(id, RefusalReason.DECLINED, declineDetail);
    }
    return guardViolation == null ? null : guardViolation.createRefusal(id);
  }

  Set<String> getReadKeys() {
    return reads.keySet();
  }

  Set<String> getTouchedKeys() {
    return touchedKeys;
  }

  @Override
  public Instant getNetworkTime() {
    touchKeys(ImmutableList.of());
    if (networkTime == null) {
      networkTime = requireResult(reader.readNetworkTime());
    }
    return networkTime;
  }

  @Override
  public void decline(String detail) {
    Objects.requireNonNull(detail, "detail");
    touchKeys(ImmutableList.of());
    if (declineDetail == null) {
      declineDetail = detail;
    }
  }

  private <T> T requireResult(@Nullable T result) {
    if (result == null) {
      isDiscarded = true;
      throw new UnwindException();
    }
    return result;
  }

  @Override
  public Map<String, VersionedValue> getAll(Collection<String> keys) {
    touchKeys(keys);
    List<String> missingKeys =
        ImmutableList.copyOf(Sets.difference(Sets.newLinkedHashSet(keys), reads.keySet()));
    if (!missingKeys.isEmpty()) {
      List<String> declaredKeys =
          ImmutableList.copyOf(Sets.union(this.declaredKeys, writes.keySet()));
      reads.putAll(
          requireResult(
              reader.readRecords(missingKeys, declaredKeys, Credits.findAmounts(writes))));
    }
    Map<String, VersionedValue> records = new LinkedHashMap<>();
    for (String key : keys) {
      VersionedValue stored = Objects.requireNonNull(reads.get(key));
      Write write = writes.get(key);
      records.put(
          key,
          write == null
              ? stored
              : new VersionedValue(
                  stored.getVersion(), toBytes(applyWrite(key, write, getValue(stored)))));
    }
    return Collections.unmodifiableMap(records);
  }

  @Override
  public void declareWrites(Collection<String> keys) {
    touchKeys(keys);
    declaredKeys.addAll(keys);
  }

  @Override
  public void put(String key, byte[] value) {
    bufferWrite(key, new Write.Put(value, 0));
  }

  @Override
  public void delete(String key) {
    bufferWrite(key, new Write.Delete(0));
  }

  @Override
  public void add(String key, long delta, long min, long max) {
    bufferWrite(key, new Write.Add(delta, min, max));
  }

  @Override
  public void append(String key, byte[] suffix) {
    bufferWrite(key, new Write.Append(suffix));
  }

  /**
   * Buffers {@code write}. A request has one write per key, so a second is folded into the first.
   */
  private void bufferWrite(String key, Write write) {
    // The builder checks the key and the value.
    TransactionRequest.newBuilder().write(key, write);
    touchKeys(ImmutableList.of(key));
    Write previous = writes.get(key);
    if (previous == null) {
      writes.put(key, write);
      return;
    }
    Write combined = WritePreview.combineUpdates(previous, write, reader.canRead(key));
    if (combined != null && !reads.containsKey(key)) {
      writes.put(key, combined);
      return;
    }
    boolean isGuarded = previous instanceof Write.Add || previous instanceof Write.Append;
    ByteString before = isGuarded ? getValue(get(key)) : applyWrite(key, previous, null);
    ByteString after = applyWrite(key, write, before);
    // A member may have the right to update the key, but not to put it.
    Write replacement = after == null ? new Write.Delete(0) : new Write.Put(after.toByteArray(), 0);
    writes.put(key, combined != null ? combined : replacement);
  }

  private @Nullable ByteString applyWrite(String key, Write write, @Nullable ByteString value) {
    WritePreview preview = WritePreview.previewWrite(key, write, value);
    guardViolation = preview.brokenGuard();
    if (guardViolation != null) {
      throw new UnwindException();
    }
    return preview.value();
  }

  private void touchKeys(Collection<String> keys) {
    checkState(!isFinished, "the transaction was used after its function returned");
    if (isUnwinding()) {
      throw new UnwindException();
    }
    keys.forEach(Limits::checkKey);
    Set<String> allKeys = Sets.union(touchedKeys, new HashSet<>(keys));
    Limits.checkRecordCount(allKeys.size());
    Limits.checkDistinctRecords(allKeys);
    touchedKeys.addAll(keys);
  }

  private boolean isUnwinding() {
    return isDiscarded || guardViolation != null;
  }

  private static @Nullable ByteString getValue(VersionedValue record) {
    byte[] bytes = record.getBytes();
    return bytes == null ? null : ByteString.copyFrom(bytes);
  }

  private static byte @Nullable [] toBytes(@Nullable ByteString value) {
    return value == null ? null : value.toByteArray();
  }

  private static final class UnwindException extends RuntimeException {
    private static final long serialVersionUID = 1;

    UnwindException() {
      super("this execution of the transaction function has ended", null, false, false);
    }
  }
}
