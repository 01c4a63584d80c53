package org.quorate.node.storage;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ImmutableList;
import com.google.common.io.Closer;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.files.DurableFiles;
import org.quorate.protocol.runtime.KeyRange;
import org.quorate.protocol.runtime.Scheduler;
import org.quorate.protocol.runtime.Storage;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.StoredRows;

/**
 * A write-back store on SQLite. Every method is called on the event loop, and none waits for a
 * sync.
 *
 * <p>A write enters the overlay and the open batch. Between two tasks the batch is cut, and one
 * thread appends it to the {@link RedoLog} and then records it in the {@link SequenceFile}. An
 * overlay that is full or old is frozen at a cut; once that batch is durable, a second thread
 * checkpoints it into the {@link RowTable}. A read consults the overlay, the frozen overlay, the
 * cache and the table, in that order.
 *
 * <p>If a task throws, its writes may be incomplete: call {@link #close} before the next task.
 */
public final class SqliteStorage implements Storage, Closeable {
  /** The files that a start reads whole. A bad sector of the rows' file costs only its page. */
  private static final String SMALL_FILES_GLOB = "{marker,sequence,redo-*.log,*-wal}";

  /** Writes that nobody syncs wait this long for a sync to share. */
  private static final long UNSYNCED_DELAY_MILLIS = 1000;

  /** Bounds the redo log, as a multiple of the overlay's size, when writes keep coalescing. */
  private static final int LOG_SIZE_FACTOR = 4;

  /** Also bounds the log, because the checkpoint that deletes it cannot run on a full disk. */
  private static final int FREE_SPACE_DIVISOR = 8;

  /** The free space is measured whenever the log has grown by this much. */
  private static final long LOG_STEP_BYTES = 1 << 20;

  /** The approximate heap cost of an entry in a batch, beyond its payload. */
  private static final int BATCH_ENTRY_BYTES = 100;

  /** The backlog always has room for a few of the largest transactions. */
  private static final long MIN_BACKLOG_BYTES = 4 << 20;

  /**
   * An overlay this old is checkpointed at any size. That erases replaced and deleted values from
   * every file, and keeps the heap small.
   */
  private static final long MAX_OVERLAY_AGE_MILLIS = 10_000;

  /** Pages that nobody reads are verified at this pace: 2.2 GB a day. */
  private static final long SCRUB_INTERVAL_MILLIS = 40_000;

  private static final int SCRUB_PAGE_COUNT = 256;

  private final Closer resources;
  private final Path directory;
  private final StoreOptions options;
  private final Scheduler scheduler;
  private final RowTable rowTable;
  private final LeafReader leaves;
  private final RowReader rowReader;
  private final OpenFileGuard rowsFileGuard;
  private final RedoLog redoLog;
  private final SequenceFile sequenceFile;
  private final boolean isSuspect;
  private final DiskWorker logWorker;
  private final DiskWorker checkpointWorker;
  private final PagePreloader preloader;
  private final boolean rolledBack;

  /** Invariant: a cached entry is the current state of its key, unless an overlay hides it. */
  private final ReadCache cache = new ReadCache();

  private Overlay overlay = new Overlay();

  /** Receives no writes, and is null unless a checkpoint is in progress. */
  private @Nullable Overlay frozenOverlay;

  private @Nullable BatchFile batchFile;
  private Batch openBatch = new Batch();
  private @Nullable Batch committingBatch;
  private Timer cutTimer = Timer.NONE;

  /** The size of the batches whose writes are in {@link #overlay}. */
  private long loggedBytes;

  /** Set from the overlay's first write until it is frozen. */
  private Timer overlayAgeTimer = Timer.NONE;

  private boolean isOverlayOld;
  private boolean isScrubScheduled;

  /** The sequence number of the last batch that was cut. */
  private long lastSequence;

  private final DiskQuota.Account quotaAccount;
  private long usedBytes;
  private long freeSpaceBytes = Long.MAX_VALUE;
  private boolean closed;

  private static final class Batch {
    final List<Entry> entries = new ArrayList<>();
    final List<Runnable> callbacks = new ArrayList<>();
    long sizeBytes;
  }

  private SqliteStorage(
      Closer resources,
      Path directory,
      StoreOptions options,
      Scheduler scheduler,
      Executor loop,
      RedoLog.Syncer syncer,
      UnreadableBlocks.Reader blockReader,
      Runnable lockCheck)
      throws IOException {
    this.resources = resources;
    this.directory = directory;
    this.options = options;
    this.scheduler = scheduler;
    DurableFiles.createDirectory(directory);
    Path rowsFile = directory.resolve(RowTableOpener.FILE_NAME);
    Closer closedLast = resources.register(Closer.create());
    UnreadableBlocks unreadableBlocks = new UnreadableBlocks(directory, blockReader);
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, SMALL_FILES_GLOB)) {
      unreadableBlocks.truncateAtBadSectors(ImmutableList.copyOf(files));
    }
    rowTable =
        new RowTableOpener(options.engine(), directory, unreadableBlocks).openTable(resources);
    leaves = closedLast.register(new LeafReader(rowsFile));
    rowTable.locateLeaves(leaves);
    quotaAccount = options.diskQuota().openAccount();
    resources.register(quotaAccount::close);
    setUsedBytes(rowTable.getLatestIndex().countUsedBytes());
    rowReader = openReader(rowsFile);
    rowsFileGuard = new OpenFileGuard(rowsFile);
    redoLog = resources.register(new RedoLog(directory, syncer));
    boolean isLogComplete =
        redoLog.replayEntries(
            rowTable.readCheckpoint().sequence(),
            entry -> {
              overlay.putEntry(entry);
              loggedBytes += entry.getPayloadBytes() + BATCH_ENTRY_BYTES;
            });
    lastSequence = redoLog.getLastSequence();
    sequenceFile = resources.register(new SequenceFile(directory, syncer));
    rolledBack = !isLogComplete || sequenceFile.readSequence() > lastSequence;
    // Without that number, a damaged last batch passes as a torn one. A kill can precede the first.
    isSuspect =
        sequenceFile.isChangedExternally(lastSequence)
            || (sequenceFile.readSequence() == 0 && lastSequence > 1);
    DurableFiles.syncFile(directory);
    logWorker = resources.register(new DiskWorker("quorate-redo-log", loop, lockCheck));
    checkpointWorker = resources.register(new DiskWorker("quorate-checkpoint", loop, lockCheck));
    RowReader scanReader = openReader(rowsFile);
    preloader =
        new PagePreloader(
            resources.register(new DiskWorker("quorate-scan", loop, lockCheck)),
            scanReader,
            rowReader);
  }

  /**
   * Opens or creates the store in {@code directory} and verifies all of it. Migrates an earlier
   * format, and reports damaged rows under {@link #LOST_RANGE_PREFIX}. May be called from any
   * thread. The caller ensures that nothing else has the store open.
   *
   * @param scheduler the timers of the event loop
   * @param loop runs a task on the event loop; thread-safe
   * @throws org.quorate.protocol.runtime.CorruptStoreException if no part of the store can be
   *     verified
   * @throws IOException if the store is inaccessible or has an unsupported format version
   */
  public static SqliteStorage open(
      Path directory, StoreOptions options, Scheduler scheduler, Executor loop) throws IOException {
    return open(
        directory,
        options,
        scheduler,
        loop,
        RedoLog.Syncer.FDATASYNC,
        UnreadableBlocks.Reader.DEFAULT,
        () -> {});
  }

  /**
   * Like the other overload. {@code lockCheck} throws once another process may have the store open.
   * It runs before each disk operation, and between each sync and its acknowledgement.
   */
  static SqliteStorage open(
      Path directory,
      StoreOptions options,
      Scheduler scheduler,
      Executor loop,
      RedoLog.Syncer syncer,
      UnreadableBlocks.Reader blockReader,
      Runnable lockCheck)
      throws IOException {
    lockCheck.run();
    RedoLog.Syncer checkedSyncer =
        channel -> {
          syncer.syncData(channel);
          lockCheck.run();
        };
    Closer resources = Closer.create();
    try {
      return new SqliteStorage(
          resources, directory, options, scheduler, loop, checkedSyncer, blockReader, lockCheck);
    } catch (IOException | RuntimeException exception) {
      try {
        throw resources.rethrow(exception);
      } finally {
        resources.close();
      }
    }
  }

  /**
   * Returns true if the store was intact when opened, but lacked batches that it had acknowledged.
   * The next batch erases the evidence.
   */
  public boolean isRolledBack() {
    return rolledBack;
  }

  /**
   * Returns whether the sequence file is damaged or {@linkplain SequenceFile#isChangedExternally
   * changed}. The first batch erases that evidence.
   */
  boolean isSuspect() {
    return isSuspect;
  }

  /** Returns a sentence for each condition that currently delays or refuses writes. */
  public List<String> getWarnings() {
    List<String> warnings = new ArrayList<>();
    for (DiskWorker worker : List.of(logWorker, checkpointWorker)) {
      String failureMessage = worker.getFailureMessage();
      if (failureMessage != null) {
        warnings.add("A disk write is failing and is being retried: " + failureMessage + ".");
      }
    }
    if (exceedsDiskLimit()) {
      warnings.add(
          "The store uses "
              + options.diskQuota().getUsedBytes()
              + " bytes, above its disk limit of "
              + options.diskQuota().getLimitBytes()
              + " bytes, so this node refuses new values and asks to be replaced.");
    }
    return warnings;
  }

  @Override
  public @Nullable ByteString get(ByteString key) {
    Entry entry = overlay.getEntry(key);
    if (entry == null && frozenOverlay != null) {
      entry = frozenOverlay.getEntry(key);
    }
    if (entry == null) {
      entry = cache.getEntry(key);
    }
    if (entry == null) {
      try {
        entry = rowReader.readEntry(key);
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
      cache.addEntry(entry);
    }
    return entry.value();
  }

  @Override
  public void scan(ByteString start, ByteString end, BiPredicate<ByteString, ByteString> visitor) {
    if (Overlay.compareKeys(start, end) >= 0) {
      return;
    }
    // The table may or may not include the frozen overlay yet; the merge hides the difference.
    Overlay frozen = frozenOverlay == null ? new Overlay() : frozenOverlay;
    overlay.scanMerged(
        start,
        end,
        (range, olderVisitor) ->
            frozen.scanMerged(range.start(), range.end(), this::scanRows, olderVisitor),
        entry -> {
          ByteString value = entry.value();
          return value == null || visitor.test(entry.key(), value);
        });
  }

  @Override
  public void put(ByteString key, ByteString value) {
    writeEntry(new Entry(key, value));
  }

  @Override
  public void insert(ByteString key, ByteString value) {
    writeEntry(new Entry(key, value, /* isInsertion= */ true));
  }

  @Override
  public void delete(ByteString key) {
    writeEntry(new Entry(key, null));
  }

  @Override
  public void replaceRange(KeyRange range, StoredRows rows) {
    if (Overlay.compareKeys(range.start(), range.end()) < 0) {
      writeEntry(
          new Entry(range.start(), rows.toByteString(), /* isInsertion= */ false, range.end()));
    }
  }

  @Override
  public void preloadRanges(List<KeyRange> ranges, long maxBytes, Runnable callback) {
    preloader.preloadRanges(ranges, maxBytes, callback);
  }

  @Override
  public void sync(Runnable callback) {
    checkState(!closed, "the store is closed");
    if (openBatch.callbacks.isEmpty() && committingBatch == null) {
      scheduleCut(0);
    }
    openBatch.callbacks.add(callback);
  }

  @Override
  public long getBacklogBytes() {
    return openBatch.sizeBytes + (committingBatch == null ? 0 : committingBatch.sizeBytes);
  }

  @Override
  public boolean isBacklogged() {
    return getBacklogBytes() > getBacklogLimitBytes();
  }

  /** Returns whether the backlog is twice its limit, so that nothing more may cause a write. */
  public boolean isBacklogFull() {
    return getBacklogBytes() > 2 * getBacklogLimitBytes();
  }

  /**
   * Closes the store like a crash: writes that are not durable may be lost, and no further callback
   * runs. May also be called from another thread once the loop has stopped.
   */
  @Override
  public void close() throws IOException {
    closed = true;
    resources.close();
  }

  long getLastSequence() {
    return lastSequence;
  }

  /** Makes each batch rename {@code file} before it is acknowledged. Precedes the first write. */
  void setBatchFile(BatchFile file) {
    batchFile = file;
  }

  boolean isCheckpointing() {
    return frozenOverlay != null;
  }

  private RowReader openReader(Path rowsFile) throws IOException {
    SqliteEngine.Connection connection =
        resources.register(options.engine().openDatabase(rowsFile));
    Database.configureConnection(connection, /* cacheKibibytes= */ 128);
    return new RowReader(new PageTable(connection, leaves), rowsFile, rowTable::getLatestIndex);
  }

  private long getBacklogLimitBytes() {
    return Longs.constrainToRange(options.checkpointBytes(), MIN_BACKLOG_BYTES, MAX_BACKLOG_BYTES);
  }

  private void scanRows(KeyRange range, Predicate<Entry> visitor) {
    try {
      rowReader.scanEntries(range.start(), range.end(), visitor);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void writeEntry(Entry entry) {
    checkState(!closed, "the store is closed");
    checkState(
        entry.key().size() <= BlockPage.MAX_KEY_BYTES
            && Overlay.compareKeys(entry.key(), BlockPage.KEY_LIMIT) < 0,
        "a key of %s bytes is too long or starts with 0xFFFF",
        entry.key().size());
    if (overlayAgeTimer == Timer.NONE) {
      overlayAgeTimer = scheduler.schedule(MAX_OVERLAY_AGE_MILLIS, this::expireOverlay);
      scheduleScrub();
    }
    if (openBatch.entries.isEmpty() && openBatch.callbacks.isEmpty() && committingBatch == null) {
      scheduleCut(UNSYNCED_DELAY_MILLIS);
    }
    overlay.putEntry(entry);
    openBatch.entries.add(entry);
    openBatch.sizeBytes += entry.getPayloadBytes() + BATCH_ENTRY_BYTES;
  }

  @Override
  public boolean hasRoomFor(long byteCount) {
    return byteCount <= options.diskQuota().getLimitBytes() - options.diskQuota().getUsedBytes();
  }

  @Override
  public boolean reserveRoom(long byteCount) {
    return quotaAccount.reserveRoom(byteCount);
  }

  private void setUsedBytes(long byteCount) {
    usedBytes = byteCount;
    quotaAccount.setUsedBytes(byteCount);
  }

  @Override
  public long getUsedBytes() {
    return usedBytes;
  }

  /** An entry that is just too large for a block takes a page of about twice its size. */
  @Override
  public long getUnmeasuredBytes() {
    return 2
        * (overlay.getHeapBytes() + (frozenOverlay == null ? 0 : frozenOverlay.getHeapBytes()));
  }

  private boolean exceedsCheckpointSize(int factor) {
    long logLimitBytes =
        Math.min(
            LOG_SIZE_FACTOR * options.checkpointBytes(),
            Math.max(LOG_STEP_BYTES, freeSpaceBytes / FREE_SPACE_DIVISOR));
    return overlay.getHeapBytes() >= factor * options.checkpointBytes()
        || loggedBytes >= factor * logLimitBytes;
  }

  private void expireOverlay() {
    isOverlayOld = true;
    cutBatch();
  }

  private void scheduleScrub() {
    if (!isScrubScheduled) {
      isScrubScheduled = true;
      scheduler.schedule(SCRUB_INTERVAL_MILLIS, this::startScrub);
    }
  }

  private void startScrub() {
    if (closed) {
      return;
    }
    checkpointWorker.submitOperation(
        () -> {
          rowsFileGuard.verifyFile(/* minSize= */ 1);
          return rowTable.verifyNextPages(SCRUB_PAGE_COUNT);
        },
        unused -> {
          isScrubScheduled = false;
          scheduleScrub();
        });
  }

  private void scheduleCut(long delayMillis) {
    cutTimer.cancel();
    cutTimer = scheduler.schedule(delayMillis, this::cutBatch);
  }

  /** Starts to commit the open batch if possible. Called only at the start of a task. */
  private void cutBatch() {
    // While a checkpoint lags, batches wait, so the backlog grows and the caller sheds load.
    boolean checkpointLagging = frozenOverlay != null && exceedsCheckpointSize(/* factor= */ 2);
    if (closed || committingBatch != null || checkpointLagging) {
      return;
    }
    cutTimer.cancel();
    Batch batch = openBatch;
    openBatch = new Batch();
    boolean measuresFreeSpace = loggedBytes % LOG_STEP_BYTES + batch.sizeBytes >= LOG_STEP_BYTES;
    loggedBytes += batch.sizeBytes;
    // Above the disk limit, only a checkpoint shows whether deletions have freed enough space.
    boolean checkpointDue =
        exceedsCheckpointSize(/* factor= */ 1)
            || isOverlayOld
            || (exceedsDiskLimit() && loggedBytes > 0);
    Overlay checkpointOverlay = frozenOverlay == null && checkpointDue ? freezeOverlay() : null;
    if (batch.entries.isEmpty() && checkpointOverlay == null) {
      runCallbacks(batch);
      return;
    }
    committingBatch = batch;
    long batchSequence = batch.entries.isEmpty() ? lastSequence : ++lastSequence;
    logWorker.submitOperation(
        () -> {
          redoLog.appendBatch(batchSequence, batch.entries);
          rowsFileGuard.verifyFile(/* minSize= */ 1);
          if (!batch.entries.isEmpty()) {
            sequenceFile.writeSequence(batchSequence);
            if (batchFile != null) {
              batchFile.recordBatch(batchSequence);
            }
          }
          if (checkpointOverlay != null) {
            redoLog.rotateFile();
          }
          return measuresFreeSpace ? directory.toFile().getUsableSpace() : freeSpaceBytes;
        },
        freeBytes -> {
          freeSpaceBytes = freeBytes;
          committingBatch = null;
          if (checkpointOverlay != null) {
            startCheckpoint(checkpointOverlay, batchSequence);
          }
          // An empty batch would complete at once, ahead of this batch's callbacks.
          if (!openBatch.callbacks.isEmpty() && !openBatch.entries.isEmpty()) {
            cutBatch();
          } else {
            scheduleNextCut();
          }
          runCallbacks(batch);
        });
  }

  private void scheduleNextCut() {
    if (!openBatch.callbacks.isEmpty() || (isOverlayOld && frozenOverlay == null)) {
      scheduleCut(0);
    } else if (!openBatch.entries.isEmpty()) {
      scheduleCut(UNSYNCED_DELAY_MILLIS);
    }
  }

  private void runCallbacks(Batch batch) {
    for (Runnable callback : batch.callbacks) {
      if (!closed) {
        callback.run();
      }
    }
  }

  private Overlay freezeOverlay() {
    Overlay frozen = overlay;
    frozenOverlay = frozen;
    overlay = new Overlay();
    overlayAgeTimer.cancel();
    overlayAgeTimer = Timer.NONE;
    isOverlayOld = false;
    loggedBytes = 0;
    return frozen;
  }

  private void startCheckpoint(Overlay frozen, long sequence) {
    checkpointWorker.submitOperation(
        () -> {
          if (rowTable.readCheckpoint().sequence() < sequence) {
            rowTable.writeEntries(frozen, sequence);
          }
          rowTable.flushWriteAheadLog();
          locateAddedLeaves();
          redoLog.deleteFilesBefore(sequence + 1);
          return rowTable.getLatestIndex().countUsedBytes();
        },
        tableBytes -> {
          setUsedBytes(tableBytes);
          rowReader.adoptLatestIndex();
          cache.clear();
          frozenOverlay = null;
          cutBatch();
        });
  }

  private void locateAddedLeaves() {
    try {
      rowTable.locateLeaves(leaves);
    } catch (IOException exception) {
      // The worker would retry an IOException forever; only opening the store repairs a bad sector.
      throw new DamagedFileException(
          directory.resolve(RowTableOpener.FILE_NAME) + " has an unreadable page: " + exception,
          exception);
    }
  }
}
