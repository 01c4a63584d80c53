package org.quorate.protocol.transaction;

import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.api.ProcedureCall;
import org.quorate.protocol.BoundedMap;
import org.quorate.protocol.Keys;
import org.quorate.protocol.procedure.Procedure;
import org.quorate.protocol.procedure.ProcedureLoader;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.transaction.read.SnapshotRead;
import org.quorate.protocol.wire.Record;

/**
 * The procedures that a delegate has read. A call may start with an entry of any age, and has it
 * confirmed while its first round runs.
 *
 * <p>Invariant: a result rests only on an entry whose read began at most {@link #MAX_AGE_MILLIS}
 * before some moment of its call. A call takes at most 13 s, so a replacement or a removal holds
 * within 60 s.
 */
public final class ProcedureCache {
  private static final long MAX_AGE_MILLIS = 45_000;
  private static final long REFRESH_AGE_MILLIS = 10_000;
  private static final int MAX_ENTRY_COUNT = 64;
  private static final int MAX_FETCH_COUNT = 256;

  /**
   * What the network has under one name.
   *
   * @param procedure null if the name has no valid procedure, which {@code problem} explains
   */
  record Definition(ByteString source, @Nullable Procedure procedure, String problem) {}

  /** Has both clocks at the start of its read. A suspend stops the monotonic one. */
  private record Entry(Definition definition, long monotonicMillis, long wallClockMillis) {}

  private final PeerContext context;
  private final ProcedureLoader loader;
  private final Map<String, Entry> entries = new BoundedMap<>(MAX_ENTRY_COUNT);
  private final Map<String, Fetch> fetches = new HashMap<>();

  /** Creates an empty cache. */
  public ProcedureCache(PeerContext context, ProcedureLoader loader) {
    this.context = context;
    this.loader = loader;
  }

  /** Returns the definition of {@code name}, which may be outdated, or null if none is cached. */
  @Nullable Definition findLatest(String name) {
    Entry entry = entries.get(name);
    if (entry != null && computeAgeMillis(entry) > REFRESH_AGE_MILLIS) {
      var unused = joinFetch(name, definition -> {});
    }
    return entry == null ? null : entry.definition();
  }

  /**
   * Passes a current definition of {@code name}, possibly at once, or null if no quorum answers.
   * The result cancels the callback.
   */
  Timer fetchCurrent(String name, Consumer<@Nullable Definition> callback) {
    Entry entry = entries.get(name);
    if (entry != null && computeAgeMillis(entry) <= MAX_AGE_MILLIS) {
      callback.accept(entry.definition());
      return Timer.NONE;
    }
    if (!fetches.containsKey(name)) {
      return joinFetch(name, callback);
    }
    // The running read began before this call, so it may miss a first publication.
    Timer[] request = {Timer.NONE};
    request[0] =
        joinFetch(
            name,
            definition -> {
              if (definition != null && definition.source().isEmpty()) {
                request[0] = joinFetch(name, callback);
              } else {
                callback.accept(definition);
              }
            });
    return () -> request[0].cancel();
  }

  private Timer joinFetch(String name, Consumer<@Nullable Definition> callback) {
    Fetch running = fetches.get(name);
    if (running == null && fetches.size() >= MAX_FETCH_COUNT) {
      callback.accept(null);
      return Timer.NONE;
    }
    Fetch fetch = running != null ? running : new Fetch(name);
    fetch.callbacks.add(callback);
    if (running == null) {
      fetches.put(name, fetch);
      fetch.start();
    }
    return () -> fetch.callbacks.remove(callback);
  }

  private long computeAgeMillis(Entry entry) {
    return Math.max(
        context.getMonotonicMillis() - entry.monotonicMillis(),
        getWallClockMillis() - entry.wallClockMillis());
  }

  private long getWallClockMillis() {
    return context.environment().scheduler().getWallClockMillis();
  }

  /** One read of a procedure's record, and its compilation if the source has changed. */
  private final class Fetch {
    private final String name;
    private final long monotonicMillis = context.getMonotonicMillis();
    private final long wallClockMillis = getWallClockMillis();
    private final Set<Consumer<@Nullable Definition>> callbacks = new LinkedHashSet<>();

    Fetch(String name) {
      this.name = name;
    }

    private void start() {
      context.countEvent("procedure_reads");
      ByteString key = Keys.encodeKey(ProcedureCall.KEY_PREFIX + name);
      SnapshotRead read =
          new SnapshotRead(
              context,
              ImmutableList.of(key),
              records -> handleRecord(records == null ? null : records.get(key)));
      read.requireOpenShard();
      read.start();
    }

    private void handleRecord(@Nullable Record record) {
      Entry cached = entries.get(name);
      if (record == null) {
        finishFetch(null);
      } else if (!record.hasValue()) {
        finishFetch(
            new Definition(ByteString.EMPTY, null, "procedure \"" + name + "\" is not published"));
      } else if (cached != null && cached.definition().source().equals(record.getValue())) {
        finishFetch(cached.definition());
      } else {
        ByteString source = record.getValue();
        loader.loadProcedure(
            source.toByteArray(),
            procedure -> finishFetch(new Definition(source, procedure, "")),
            () ->
                finishFetch(
                    new Definition(
                        source,
                        null,
                        "the record of procedure \"" + name + "\" is invalid; publish it again")));
      }
    }

    /** An absent name is not cached, so a first publication holds at once. */
    private void finishFetch(@Nullable Definition definition) {
      fetches.remove(name);
      Entry entry =
          definition == null ? null : new Entry(definition, monotonicMillis, wallClockMillis);
      if (entry != null && entry.definition().source().isEmpty()) {
        entries.remove(name);
      } else if (entry != null) {
        entries.put(name, entry);
      }
      boolean isCurrent = entry != null && computeAgeMillis(entry) <= MAX_AGE_MILLIS;
      // One callback may cancel another.
      while (!callbacks.isEmpty()) {
        Consumer<@Nullable Definition> callback = callbacks.iterator().next();
        callbacks.remove(callback);
        callback.accept(isCurrent ? definition : null);
      }
    }
  }
}
