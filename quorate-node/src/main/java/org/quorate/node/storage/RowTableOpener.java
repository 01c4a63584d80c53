package org.quorate.node.storage;

import static org.quorate.node.storage.Database.checkIntegrity;

import com.google.common.io.Closer;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quorate.node.state.FormatOneMigration;
import org.quorate.protocol.files.DurableFiles;
import org.quorate.protocol.runtime.CorruptStoreException;
import org.quorate.protocol.runtime.KeyRange;
import org.quorate.protocol.runtime.Storage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens the row table. One of format 1, or one with damaged pages, is first rebuilt in a new file
 * that then replaces it, so a crash at any point leaves one of the two.
 */
final class RowTableOpener {

  static final String FILE_NAME = "rows.db";

  /** Holds the remains of damaged pages, for an operator, until their rows are repaired. */
  static final String DAMAGED_PAGES_NAME = "damaged-pages";

  private static final Logger LOGGER = LoggerFactory.getLogger(RowTableOpener.class);

  /** The heap size of the entries that a rebuild writes in one transaction. */
  private static final long REBUILD_CHUNK_BYTES = 16 << 20;

  /** Passes entries to a sink, and returns the last batch that they include. */
  private interface EntrySource {
    long readEntries(EntrySink sink) throws IOException;
  }

  private final SqliteEngine engine;
  private final Path directory;
  private final Path file;
  private final Path rebuiltFile;
  private final UnreadableBlocks unreadableBlocks;

  /** What the previous pass could not read; one empty range if it could not open the table. */
  private @Nullable List<KeyRange> previousLostRanges;

  RowTableOpener(SqliteEngine engine, Path directory, UnreadableBlocks unreadableBlocks) {
    this.engine = engine;
    this.directory = directory;
    this.unreadableBlocks = unreadableBlocks;
    file = directory.resolve(FILE_NAME);
    rebuiltFile = directory.resolve("rebuilt.db");
  }

  /**
   * Returns an intact table with its index loaded, and registers it with {@code resources}. SQLite
   * reports a failed read as corruption, so rows are given up only if every pass loses the same.
   *
   * @throws CorruptStoreException if no pass can verify any row
   * @throws IOException if the passes differ, which changes no row
   */
  RowTable openTable(Closer resources) throws IOException {
    for (int pass = 1; ; pass++) {
      boolean isLastPass = pass == UnreadableBlocks.CONFIRMATION_PASS_COUNT;
      Closer passResources = resources.register(Closer.create());
      DamagedFileException damage = null;
      try {
        RowTable table = tryOpenTable(passResources, isLastPass);
        if (table != null) {
          deleteDatabase(directory.resolve(FormatOneReader.LOG_FILE_NAME));
          return table;
        }
      } catch (DamagedFileException exception) {
        damage = exception;
      }
      passResources.close();
      if (damage != null) {
        verifySameLoss(List.of(new KeyRange(ByteString.EMPTY, ByteString.EMPTY)));
      }
      // The passes also agree if the device fails every read, or so many that no pass gets far.
      var unused = unreadableBlocks.findBadSectors(List.of(file));
      if (damage != null && isLastPass) {
        throw new CorruptStoreException(String.valueOf(damage.getMessage()), damage);
      }
    }
  }

  /** Returns null if the table would lose rows, unless {@code isLossConfirmed}. */
  private @Nullable RowTable tryOpenTable(Closer resources, boolean isLossConfirmed)
      throws IOException {
    deleteDatabase(rebuiltFile);
    RowTable table = resources.register(new RowTable(engine, file));
    Checkpoint checkpoint = table.readCheckpoint();
    if (checkpoint.formatVersion() == FormatOneReader.FORMAT_VERSION) {
      table.close();
      migrateRows();
      return installRebuiltTable(resources);
    } else if (checkpoint.formatVersion() > RowTable.FORMAT_VERSION
        || checkpoint.formatVersion() < RowTable.COMPATIBLE_FORMAT_VERSION) {
      throw new IOException(
          file
              + " has format version "
              + checkpoint.formatVersion()
              + ", but this release reads only versions up to "
              + RowTable.FORMAT_VERSION);
    } else if (!table.loadIndex(checkpoint)) {
      List<KeyRange> lostRanges = table.salvageEntries(entry -> {});
      verifySameLoss(lostRanges);
      if (!lostRanges.isEmpty() && !isLossConfirmed) {
        return null;
      }
      salvageRows(table, checkpoint.sequence(), lostRanges);
      table.close();
      return installRebuiltTable(resources);
    } else if (checkpoint.formatVersion() < RowTable.FORMAT_VERSION) {
      table.raiseFormatVersion(checkpoint.sequence());
    }
    return table;
  }

  private void verifySameLoss(List<KeyRange> lostRanges) throws IOException {
    if (previousLostRanges != null && !previousLostRanges.equals(lostRanges)) {
      throw UnreadableBlocks.createUnstableReadError(file);
    }
    previousLostRanges = lostRanges;
  }

  private void migrateRows() throws IOException {
    LOGGER.info("Migrating the store in {} to format {}", directory, RowTable.FORMAT_VERSION);
    long sequence =
        rebuildTable(
            sink ->
                FormatOneReader.readEntries(
                    engine, file, entry -> sink.addEntry(migrateEntry(entry))));
    RedoLog.createFile(directory, sequence + 1);
  }

  private static Entry migrateEntry(Entry entry) {
    ByteString value = entry.value();
    return new Entry(
        FormatOneMigration.migrateKey(entry.key()),
        value == null ? null : FormatOneMigration.migrateValue(entry.key(), value));
  }

  private void salvageRows(RowTable damaged, long sequence, List<KeyRange> lostRanges)
      throws IOException {
    Set<ByteString> loggedKeys = readLoggedReportKeys(sequence);
    rebuildTable(
        sink -> {
          verifySameLoss(damaged.salvageEntries(sink));
          for (KeyRange range : lostRanges) {
            sink.addEntry(new Entry(createReportKey(range.start(), loggedKeys), range.end()));
          }
          return sequence;
        });
    if (lostRanges.isEmpty()) {
      LOGGER.error("{} was damaged and is rebuilt with all of its rows", file);
      return;
    }
    try (OutputStream output =
        Files.newOutputStream(
            directory.resolve(DAMAGED_PAGES_NAME),
            StandardOpenOption.CREATE,
            StandardOpenOption.APPEND)) {
      damaged.copyDamagedPages(output);
    }
    LOGGER.error(
        "{} was damaged and has lost {} ranges of keys; the other rows are kept",
        file,
        lostRanges.size());
  }

  /** Returns the keys of the earlier reports that the replay after {@code sequence} deletes. */
  private Set<ByteString> readLoggedReportKeys(long sequence) throws IOException {
    Set<ByteString> keys = new HashSet<>();
    try (RedoLog log = new RedoLog(directory, RedoLog.Syncer.FDATASYNC)) {
      log.replayEntries(
          sequence,
          entry -> {
            if (entry.key().startsWith(Storage.LOST_RANGE_PREFIX)) {
              keys.add(entry.key());
            }
          });
    }
    return keys;
  }

  /**
   * Returns the key of a report of the range from {@code start}. If that is in {@code loggedKeys},
   * the range begins at the next possible key: the table has had no row at {@code start} since the
   * earlier report.
   */
  private static ByteString createReportKey(ByteString start, Set<ByteString> loggedKeys) {
    ByteString key = Storage.LOST_RANGE_PREFIX.concat(start);
    while (loggedKeys.contains(key)) {
      key = key.concat(ByteString.copyFrom(new byte[1]));
    }
    return key;
  }

  private long rebuildTable(EntrySource source) throws IOException {
    try (RowTable rebuilt = new RowTable(engine, rebuiltFile)) {
      rebuilt.readCheckpoint();
      Overlay[] chunk = {new Overlay()};
      long sequence =
          source.readEntries(
              entry -> {
                chunk[0].putEntry(new Entry(entry.key(), entry.value()));
                if (chunk[0].getHeapBytes() >= REBUILD_CHUNK_BYTES) {
                  rebuilt.writeEntries(chunk[0], /* sequence= */ 0);
                  chunk[0] = new Overlay();
                }
              });
      rebuilt.writeEntries(chunk[0], sequence);
      rebuilt.flushWriteAheadLog();
      if (!rebuilt.loadIndex(rebuilt.readCheckpoint())) {
        throw new IOException(rebuiltFile + " differs from what was written; the disk is failing");
      }
      return sequence;
    }
  }

  private RowTable installRebuiltTable(Closer resources) throws IOException {
    // SQLite would apply a WAL of the old file to the new one.
    deleteSideFiles(file);
    DurableFiles.syncFile(directory);
    DurableFiles.moveFile(rebuiltFile, file);
    deleteSideFiles(rebuiltFile);
    RowTable table = resources.register(new RowTable(engine, file));
    checkIntegrity(
        table.loadIndex(table.readCheckpoint()), "%s is damaged after its rebuild", file);
    return table;
  }

  private static void deleteDatabase(Path database) throws IOException {
    deleteSideFiles(database);
    Files.deleteIfExists(database);
  }

  private static void deleteSideFiles(Path database) throws IOException {
    for (String suffix : List.of("-wal", "-shm", "-journal")) {
      Files.deleteIfExists(database.resolveSibling(database.getFileName() + suffix));
    }
  }
}
