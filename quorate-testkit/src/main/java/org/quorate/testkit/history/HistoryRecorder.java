package org.quorate.testkit.history;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.quorate.api.ChangeEvent;
import org.quorate.api.ChangePage;
import org.quorate.api.Outcome;
import org.quorate.api.RecordPage;
import org.quorate.api.TransactionId;
import org.quorate.api.VersionedValue;
import org.quorate.api.Write;
import org.quorate.protocol.PageRequest;
import org.quorate.protocol.VersionFloors;

/**
 * Turns client calls into {@link Operation}s and passes them to a sink, one at a time. Thread-safe.
 *
 * <p>Each method takes the current time as the end of its operation. Take a start time from {@link
 * #getMicros} before the operation begins. Every write to a recorded key must be recorded.
 */
public final class HistoryRecorder {
  private static final String PADDING_TEXT = "[padding]";

  /** The recorded value of a ledger that consists of its padding. */
  public static final Value PADDING_VALUE = summarizeText(PADDING_TEXT);

  private record Ledgers(String keyPrefix, String padding) {}

  private final LongSupplier clockMicros;
  private final Consumer<Operation> sink;
  private final List<Ledgers> ledgers = new CopyOnWriteArrayList<>();
  private final Set<CallRecorder> openCalls = new LinkedHashSet<>();
  private volatile boolean subtractsVersionFloors;

  /** Creates a recorder. {@code sink} is a {@link HistoryWriter}, a checker or a list's add. */
  public HistoryRecorder(LongSupplier clockMicros, Consumer<Operation> sink) {
    this.clockMicros = clockMicros;
    this.sink = sink;
  }

  /** Returns the current time on the history's clock. */
  public long getMicros() {
    return clockMicros.getAsLong();
  }

  /** Keeps the values under {@code keyPrefix} in full, which the check of appends needs. */
  public void declareLedgers(String keyPrefix) {
    declareLedgers(keyPrefix, "");
  }

  /** Like the other overload, but abbreviates {@code padding} at the start of a value. */
  public void declareLedgers(String keyPrefix, String padding) {
    ledgers.add(new Ledgers(keyPrefix, padding));
  }

  /** Records an entry that needs no conversion, such as an initial range or an outage. */
  public synchronized void recordOperation(Operation operation) {
    sink.accept(operation);
  }

  /** Records the state of {@code records} before the first operation. */
  public void recordInitialRecords(Map<String, VersionedValue> records) {
    recordOperation(new Operation.InitialRecords(convertReads(records)));
  }

  /** Starts to record a transaction call. Call it before the first message of the call. */
  public CallRecorder startCall(long client, TransactionId id) {
    return startCall(client, id, getMicros());
  }

  /** Like the other overload, for a call that has begun at {@code startMicros}. */
  public synchronized CallRecorder startCall(long client, TransactionId id, long startMicros) {
    CallRecorder call = new CallRecorder(this, client, id, startMicros);
    openCalls.add(call);
    return call;
  }

  /** Records a snapshot read that has just returned {@code records}. */
  public void recordSnapshot(long client, long startMicros, Map<String, VersionedValue> records) {
    recordOperation(
        new Operation.Snapshot(client, startMicros, getMicros(), convertReads(records)));
  }

  /** Like the other overload, for a snapshot that is stale unless {@code maxStaleness} is null. */
  public void recordSnapshot(
      long client,
      long startMicros,
      @Nullable Duration maxStaleness,
      Map<String, VersionedValue> records) {
    if (maxStaleness == null) {
      recordSnapshot(client, startMicros, records);
    } else {
      recordStaleSnapshot(client, startMicros, maxStaleness, /* isWatchEvent= */ false, records);
    }
  }

  private void recordStaleSnapshot(
      long client,
      long startMicros,
      Duration maxStaleness,
      boolean isWatchEvent,
      Map<String, VersionedValue> records) {
    recordOperation(
        new Operation.StaleSnapshot(
            client,
            startMicros,
            getMicros(),
            maxStaleness.toMillis() * 1_000,
            isWatchEvent,
            convertReads(records)));
  }

  /** Records that {@code request} has just returned {@code page}. */
  public void recordPage(long client, long startMicros, PageRequest request, RecordPage page) {
    recordOperation(
        new Operation.Page(
            client,
            startMicros,
            getMicros(),
            request.partition(),
            request.cursor(),
            page.cursor(),
            convertReads(page.records())));
  }

  /** Records that the change feed has just returned {@code page}. */
  public void recordChanges(long client, long startMicros, ChangePage page, boolean isCaughtUp) {
    recordOperation(
        new Operation.Changes(
            client,
            startMicros,
            getMicros(),
            selectValues(page, ChangeEvent.Kind.KEY),
            selectValues(page, ChangeEvent.Kind.KEY_HASH),
            isCaughtUp));
  }

  private static List<String> selectValues(ChangePage page, ChangeEvent.Kind kind) {
    return page.changes().stream()
        .filter(event -> event.kind() == kind)
        .map(ChangeEvent::value)
        .toList();
  }

  /**
   * Records that a watch, which is stale unless {@code maxStaleness} is null, is delivering {@code
   * records}.
   */
  public void recordWatchEvent(
      long client,
      long startMicros,
      @Nullable Duration maxStaleness,
      Map<String, VersionedValue> records) {
    if (maxStaleness == null) {
      recordOperation(
          new Operation.WatchEvent(client, startMicros, getMicros(), convertReads(records)));
    } else {
      recordStaleSnapshot(client, startMicros, maxStaleness, /* isWatchEvent= */ true, records);
    }
  }

  /** Records a resolution of {@code id} that has just returned {@code outcome}. */
  public void recordResolution(long client, TransactionId id, long startMicros, Outcome outcome) {
    recordOperation(new Operation.Resolution(client, id.uuid(), startMicros, getMicros(), outcome));
  }

  /** Records one batch of the final read, which has just returned {@code records}. */
  public void recordAudit(long startMicros, Map<String, VersionedValue> records) {
    recordOperation(new Operation.Audit(startMicros, getMicros(), convertReads(records)));
  }

  /** Records every call that is still open as one without a result. Call it before a check. */
  public void finishOpenCalls() {
    List<CallRecorder> calls;
    synchronized (this) {
      calls = List.copyOf(openCalls);
    }
    calls.forEach(CallRecorder::finishWithoutResult);
  }

  synchronized void finishCall(CallRecorder call, Operation.Call operation) {
    if (openCalls.remove(call)) {
      sink.accept(operation);
    }
  }

  List<Read> convertReads(Map<String, VersionedValue> records) {
    List<Read> reads = new ArrayList<>(records.size());
    records.forEach(
        (key, record) -> {
          byte[] bytes = record.getBytes();
          reads.add(
              new Read(
                  key,
                  convertVersion(record.getVersion()),
                  bytes == null ? null : convertValue(key, bytes)));
        });
    return reads;
  }

  Mutation convertWrite(String key, Write write) {
    if (write instanceof Write.Put put) {
      return new Mutation.Put(key, convertValue(key, put.value()), put.minVersion());
    }
    if (write instanceof Write.Delete delete) {
      return new Mutation.Delete(key, delete.minVersion());
    }
    if (write instanceof Write.Add add) {
      return new Mutation.Add(key, add.delta(), add.min(), add.max());
    }
    byte[] suffix = ((Write.Append) write).suffix();
    return new Mutation.Append(key, new String(suffix, StandardCharsets.ISO_8859_1));
  }

  private Value convertValue(String key, byte[] bytes) {
    for (Ledgers declared : ledgers) {
      if (key.startsWith(declared.keyPrefix())) {
        String text = new String(bytes, StandardCharsets.ISO_8859_1);
        return summarizeText(
            !declared.padding().isEmpty() && text.startsWith(declared.padding())
                ? PADDING_TEXT + text.substring(declared.padding().length())
                : text);
      }
    }
    return Value.summarize(bytes, false);
  }

  private static Value summarizeText(String text) {
    return Value.summarize(text.getBytes(StandardCharsets.ISO_8859_1), true);
  }

  /** From now on records each version without the floor that a revival has added to it. */
  public void subtractVersionFloors() {
    subtractsVersionFloors = true;
  }

  long convertVersion(long version) {
    return subtractsVersionFloors ? version % VersionFloors.ALIGNMENT : version;
  }
}
