package org.quorate.node.state;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Acceptors;
import org.quorate.protocol.KeyLayout;
import org.quorate.protocol.Keys;
import org.quorate.protocol.LockBreaks;
import org.quorate.protocol.RecordLock;
import org.quorate.protocol.Records;
import org.quorate.protocol.runtime.Environment;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.Register;
import org.quorate.protocol.wire.Row;

/**
 * A node's records, locks and registers, for all of its shards and epochs. Rows with locks or
 * registers stay in memory; other rows are cached briefly. A {@link LiveRow} is valid until the end
 * of the current task.
 *
 * <p>A key's text and its hashed key name the same record and locks. Each has its own {@link
 * LiveRow} in memory, called the twin of the other.
 *
 * <p>Invariant: a record's version never decreases, and every copy from a peer is a merge (R5).
 */
public final class RowStore {
  private static final long EVICTION_INTERVAL_MILLIS = 100;
  private static final long MAX_LOADED_BYTES = 4 << 20;
  private static final int ROW_OVERHEAD_BYTES = 400;
  private static final long UNKNOWN_POSITION = -1;

  private final Environment environment;
  private final NodeStore store;
  private final KeyLayout layout;
  private final ChangeLog changeLog;
  private final PinnedRows pinnedRows;
  private final RecordTable table;
  private final LockTable locks;
  private final LatestCommits latestCommits;
  private final RecentHistory history;
  private final LargeRecordCache largeRecords;
  private final Map<ByteString, LiveRow> rowsByKey = new LinkedHashMap<>();

  // The rows of rowsByKey, by storage key: those named by a hashed key, and all others.
  private final Map<ByteString, LiveRow> hashedRows = new HashMap<>();
  private final Map<ByteString, LiveRow> textRows = new HashMap<>();

  /** Includes every row of rowsByKey that has neither locks nor registers. */
  private final List<LiveRow> evictionCandidates = new ArrayList<>();

  private Consumer<LiveRow> listener = row -> {};
  private LongUnaryOperator versionFloors = position -> 0;
  private final LongUnaryOperator currentVersionFloors =
      position -> versionFloors.applyAsLong(position);
  private Timer evictionTimer = Timer.NONE;
  private boolean isEvictionScheduled;
  private long loadedBytes;
  private int breakRegisterCount;

  /** Loads every lock and register. */
  public RowStore(Environment environment, NodeStore store, KeyLayout layout) {
    this.layout = layout;
    this.environment = environment;
    this.store = store;
    this.changeLog = new ChangeLog(environment);
    this.pinnedRows = new PinnedRows(environment, store, this);
    this.table = new RecordTable(store);
    this.largeRecords = new LargeRecordCache(table);
    this.latestCommits = new LatestCommits(store);
    this.history = new RecentHistory(environment);
    this.locks = new LockTable(environment, store, this);
    table.loadDigests();
    locks.loadLocks();
    for (Row stored : store.loadTable(NodeStore.Table.REGISTERS, Row.parser())) {
      Register register = StoredRegisters.migrateRegister(stored.getRegisters(0));
      getRow(stored.getRecord().getKey()).registers.put(register.getAttemptId(), register);
      breakRegisterCount += register.hasLockBreak() ? 1 : 0;
    }
  }

  /** Sets the listener that runs after a merge has changed a row in memory. */
  public void setMergeListener(Consumer<LiveRow> listener) {
    this.listener = listener;
  }

  /** Sets the function from a position to the version of its keys that have no record. */
  public void setVersionFloors(LongUnaryOperator floors) {
    versionFloors = floors;
  }

  public KeyLayout getLayout() {
    return layout;
  }

  public PinnedRows getPinnedRows() {
    return pinnedRows;
  }

  public RecordTable getTable() {
    return table;
  }

  public ChangeLog getChangeLog() {
    return changeLog;
  }

  public LatestCommits getLatestCommits() {
    return latestCommits;
  }

  public RecentHistory getHistory() {
    return history;
  }

  public LockTable getLockTable() {
    return locks;
  }

  /** Returns the position of {@code key}, without reading the store. */
  public long getPosition(ByteString key) {
    LiveRow row = rowsByKey.get(key);
    return row != null ? row.position : layout.computePosition(key);
  }

  /** Returns the row of {@code key}. */
  public LiveRow getRow(ByteString key) {
    return getRow(key, UNKNOWN_POSITION);
  }

  /** Like the other overload, for a caller that has the result of {@link #getPosition}. */
  public LiveRow getRow(ByteString key, long position) {
    LiveRow row = rowsByKey.get(key);
    if (row == null) {
      row = position == UNKNOWN_POSITION ? loadRow(key) : loadRow(key, position);
      rowsByKey.put(key, row);
      getRowsOfSameForm(key).put(row.storageKey, row);
      addEvictionCandidate(row);
      countLoadedBytes(row.getRecord());
    }
    row.isRecentlyUsed = true;
    return row;
  }

  /** Returns the row of {@code key} if it has locks or registers, without reading the store. */
  public @Nullable LiveRow findPendingRow(ByteString key) {
    LiveRow row = rowsByKey.get(key);
    return row != null && row.isPending() ? row : null;
  }

  /** Returns the rows in [{@code start}, {@code end}) that have locks or registers. */
  public List<LiveRow> getPendingRows(long start, long end) {
    List<LiveRow> pending = new ArrayList<>();
    for (LiveRow row : rowsByKey.values()) {
      if (row.position >= start
          && row.position < end
          && row.isPending()
          && getPreferredKey(row).equals(row.key)) {
        pending.add(row);
      }
    }
    return pending;
  }

  /** Returns whether {@code shard} has no record, outcome, lock or register here. */
  public boolean isEmpty(long shard) {
    Region region = Region.coverShard(shard);
    return table.sumRegion(region).getRowCount() == 0
        && getPendingRows(region.start(), region.end()).isEmpty();
  }

  void handleLockRemoval(LiveRow row) {
    updateTwin(row);
    addEvictionCandidate(row);
  }

  public void putRegister(LiveRow row, Register register) {
    Register previous = row.registers.put(register.getAttemptId(), register);
    store.putTransientValue(
        createRegisterKey(row, register.getAttemptId()),
        encodeStoredRow(row, Row.REGISTERS_FIELD_NUMBER, register),
        /* isAbsent= */ previous == null);
    if (register.hasLockBreak()) {
      breakRegisterCount += previous == null ? 1 : 0;
      locks.removeLocks(row, row::isObsolete);
    }
  }

  /** Deletes the register of {@code attemptId}, which {@code row} must have. */
  public void removeRegister(LiveRow row, long attemptId) {
    breakRegisterCount -= requireNonNull(row.registers.remove(attemptId)).hasLockBreak() ? 1 : 0;
    store.delete(createRegisterKey(row, attemptId));
    handleLockRemoval(row);
  }

  public int getBreakRegisterCount() {
    return breakRegisterCount;
  }

  private static ByteString createRegisterKey(LiveRow row, long attemptId) {
    return NodeStore.Table.REGISTERS.createKey(
        attemptId, Keys.isReceiptKey(row.key) ? row.key : row.storageKey);
  }

  /**
   * Installs {@code record} if it is newer, and drops what it makes obsolete: locks that expected
   * an earlier version (R8), updates that it includes, and the registers of a written receipt.
   *
   * @return whether the record was newer
   */
  public boolean installRecord(LiveRow row, Record record) {
    if (Records.isUnwritten(record) || !Records.isNewer(record, row.getStoredRecord())) {
      return false;
    }
    ByteString key = selectStoredKey(row, record);
    pinnedRows.handleChange(row.position, replaceKey(row.getRecord(), key), row.getLocks(), record);
    history.addReplacement(row, record);
    writeRecord(row.storageKey, replaceKey(record, key));
    largeRecords.setRecord(row, record);
    updateTwin(row);
    countLoadedBytes(record);
    locks.removeLocks(row, row::isObsolete);
    if (Keys.isReceiptKey(row.key)) {
      removeRegisters(row);
    }
    return true;
  }

  /** Merges a committed record from a peer, and returns whether it was newer. */
  public boolean mergeRecord(Record record) {
    ByteString key = record.getKey();
    LiveRow row = rowsByKey.get(key);
    boolean isCached = row != null;
    if (row == null) {
      row = loadRow(key);
    }
    boolean isNewer = installRecord(row, record);
    if (isNewer && isCached) {
      listener.accept(row);
    } else if (!isNewer && suppliesKeyText(row, record)) {
      writeRecord(row.storageKey, row.getRecord());
    }
    return isNewer;
  }

  /** Merges the rows of one of {@link OutcomeBlocks}, and returns how many were new. */
  public int mergeOutcomes(List<StoredRecord> block) {
    int period = block.get(0).getPeriod();
    Region region =
        new Region(
            period,
            period + 1,
            block.get(0).getPosition(),
            block.get(block.size() - 1).getPosition() + 1);
    if (table.sumRegion(region).getRowCount() == 0
        && !Iterables.any(block, row -> textRows.containsKey(row.storageKey()))) {
      table.replacePeriod(region, OutcomeBlocks.encodeBlock(block));
      block.forEach(row -> changeLog.addChange(period, row.getPosition()));
      return block.size();
    }
    int newCount = 0;
    for (StoredRecord row : block) {
      newCount += mergeRecord(row.parseRecord()) ? 1 : 0;
    }
    return newCount;
  }

  /** Merges a peer's row: the highest version, the union of locks, and the highest ballots. */
  public void mergeRow(Row source) {
    mergeRecord(source.getRecord());
    if (source.getLocksCount() == 0 && source.getRegistersCount() == 0) {
      return;
    }
    LiveRow row = getRow(source.getRecord().getKey());
    for (RecordLock lock : RecordLock.decodeAll(source.getLocksList())) {
      locks.mergeLock(row, lock);
    }
    for (Register register : source.getRegistersList()) {
      if (register.hasLockBreak()) {
        putRegister(
            row, LockBreaks.mergeRegisters(row.getRegister(register.getAttemptId()), register));
      } else if (row.getRecord().getVersion() == 0) {
        mergeRegister(row, register);
      }
    }
    listener.accept(row);
  }

  /** Merges a peer's {@code lock} on {@code key}. */
  public void mergeLock(ByteString key, RecordLock lock) {
    mergeRow(
        Row.newBuilder()
            .setRecord(Record.newBuilder().setKey(key))
            .addLocks(lock.encodeForMerge())
            .build());
  }

  /** Deletes a row that this node no longer has to keep. */
  public void deleteRow(ByteString key) {
    LiveRow cached = rowsByKey.get(key);
    LiveRow row = cached == null ? loadRow(key) : cached;
    pinnedRows.handleChange(
        row.position, replaceKey(row.getRecord(), getPreferredKey(row)), row.getLocks(), null);
    locks.removeLocks(row, lock -> true);
    removeRegisters(row);
    history.removeKey(row);
    table.writeRecord(row.storageKey, null);
    largeRecords.setRecord(row, Record.getDefaultInstance());
    updateTwin(row);
  }

  /** Deletes the outcomes of {@code period}, a region of one period, without reading them. */
  public void deleteOutcomes(Region period) {
    checkState(period.startPeriod() != Region.RECORD_PERIOD, "an export may have pinned records");
    table.deletePeriod(period);
    for (LiveRow row : rowsByKey.values()) {
      if (row.position >= period.start()
          && row.position < period.end()
          && period.hasPeriodOf(row.key)) {
        deleteRow(row.key);
      }
    }
  }

  private void mergeRegister(LiveRow row, Register source) {
    Register local = row.getRegister(source.getAttemptId());
    Register.Builder merged =
        local.toBuilder()
            .setPromisedBallot(Math.max(local.getPromisedBallot(), source.getPromisedBallot()))
            .setAcceptedEpoch(Math.max(local.getAcceptedEpoch(), source.getAcceptedEpoch()))
            .setEmptyEpoch(Math.max(local.getEmptyEpoch(), source.getEmptyEpoch()));
    if (source.hasAccepted()
        && (!local.hasAccepted() || source.getAcceptedBallot() > local.getAcceptedBallot())) {
      merged
          .setAcceptedBallot(source.getAcceptedBallot())
          .setAccepted(source.getAccepted())
          .clearWrites()
          .addAllWrites(source.getWritesList())
          .clearConditionKeys()
          .addAllConditionKeys(source.getConditionKeysList())
          .clearAcceptors();
    }
    if (source.hasAcceptors() && source.getAcceptedBallot() == merged.getAcceptedBallot()) {
      merged.setAcceptors(Acceptors.mergeSets(merged.getAcceptors(), source.getAcceptors()));
    }
    if (merged.getAcceptedEpoch() < merged.getEmptyEpoch()) {
      // A former owner's disk can hold an accept that a later epoch has proven ABANDON without.
      merged
          .clearAccepted()
          .clearAcceptedBallot()
          .clearWrites()
          .clearConditionKeys()
          .clearAcceptors();
    }
    if (source.hasChosen()) {
      merged.setChosen(source.getChosen());
    }
    putRegister(row, merged.build());
  }

  private void removeRegisters(LiveRow row) {
    for (long attemptId : ImmutableList.copyOf(row.registers.keySet())) {
      removeRegister(row, attemptId);
    }
  }

  private LiveRow loadRow(ByteString key) {
    return loadRow(key, layout.computePosition(key));
  }

  private LiveRow loadRow(ByteString key, long position) {
    ByteString storageKey = RecordCodec.createStorageKey(key, position);
    return new LiveRow(
        key, position, storageKey, largeRecords, currentVersionFloors, findTwin(key, storageKey));
  }

  private void writeRecord(ByteString storageKey, Record record) {
    table.writeRecord(storageKey, record);
    changeLog.addChange(
        RecordCodec.decodePeriod(storageKey), RecordCodec.decodePosition(storageKey));
  }

  private Map<ByteString, LiveRow> getRowsOfSameForm(ByteString key) {
    return Keys.isHashedKey(key) ? hashedRows : textRows;
  }

  private @Nullable LiveRow findTwin(ByteString key, ByteString storageKey) {
    return (Keys.isHashedKey(key) ? textRows : hashedRows).get(storageKey);
  }

  /** Passes the record of {@code row} to its twin, whose own waiters then have to be told. */
  private void updateTwin(LiveRow row) {
    LiveRow twin = findTwin(row.key, row.storageKey);
    if (twin != null) {
      largeRecords.setRecord(twin, row.getRecord());
      addEvictionCandidate(twin);
      environment.scheduler().schedule(0, () -> listener.accept(getRow(twin.key)));
    }
  }

  /** Returns the text of the key of {@code row} if a row in memory has it. */
  private ByteString getPreferredKey(LiveRow row) {
    return Keys.isHashedKey(row.key) ? textRows.getOrDefault(row.storageKey, row).key : row.key;
  }

  /** Returns the text of the key if {@code row}, {@code next} or the store has it. */
  private ByteString selectStoredKey(LiveRow row, Record next) {
    ByteString key = Keys.isHashedKey(next.getKey()) ? getPreferredKey(row) : next.getKey();
    ByteString storedKey = Keys.isHashedKey(key) ? table.readRecord(row.storageKey).getKey() : key;
    return storedKey.isEmpty() ? key : storedKey;
  }

  /** A value that was first merged under its hashed key gets the text from a later merge. */
  private boolean suppliesKeyText(LiveRow row, Record record) {
    return record.getVersion() == row.getStoredRecord().getVersion()
        && record.hasValue()
        && !Keys.isHashedKey(row.key)
        && Keys.isHashedKey(table.readRecord(row.storageKey).getKey());
  }

  static Record replaceKey(Record record, ByteString key) {
    return record.getKey().equals(key) ? record : record.toBuilder().setKey(key).build();
  }

  /** Returns the encoding of a {@link Row} with the key of {@code row} and one more field. */
  ByteString encodeStoredRow(LiveRow row, int fieldNumber, MessageLite field) {
    return RecordCodec.encodeRow(getPreferredKey(row), fieldNumber, field);
  }

  private void countLoadedBytes(Record record) {
    boolean wasWithinLimit = loadedBytes <= MAX_LOADED_BYTES;
    loadedBytes += ROW_OVERHEAD_BYTES + record.getValue().size();
    if (wasWithinLimit && loadedBytes > MAX_LOADED_BYTES) {
      evictionTimer.cancel();
      isEvictionScheduled = true;
      evictionTimer = environment.scheduler().schedule(0, this::evictRows);
    } else {
      scheduleEviction();
    }
  }

  private void addEvictionCandidate(LiveRow row) {
    if (!row.isEvictionCandidate) {
      row.isEvictionCandidate = true;
      evictionCandidates.add(row);
      scheduleEviction();
    }
  }

  private void scheduleEviction() {
    if (!isEvictionScheduled) {
      isEvictionScheduled = true;
      evictionTimer = environment.scheduler().schedule(EVICTION_INTERVAL_MILLIS, this::evictRows);
    }
  }

  /** Runs as a task of its own, so that no caller holds an evicted row. */
  private void evictRows() {
    isEvictionScheduled = false;
    loadedBytes = 0;
    evictionCandidates.removeIf(
        row -> {
          row.isEvictionCandidate = row.isRecentlyUsed && !row.isPending();
          if (row.isEvictionCandidate) {
            row.isRecentlyUsed = false;
            scheduleEviction();
          } else if (!row.isPending() && rowsByKey.remove(row.key, row)) {
            getRowsOfSameForm(row.key).remove(row.storageKey);
            largeRecords.removeRow(row);
          }
          return !row.isEvictionCandidate;
        });
  }
}
