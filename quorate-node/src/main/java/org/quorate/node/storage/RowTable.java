package org.quorate.node.storage;

import static org.quorate.node.storage.Database.checkIntegrity;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quorate.node.storage.BlockIndex.Block;
import org.quorate.node.storage.BlockPage.Cell;
import org.quorate.node.storage.SqliteEngine.Connection;
import org.quorate.protocol.runtime.KeyRange;

/** Verifies and writes the checkpointed rows. Used by one thread at a time. */
final class RowTable implements Closeable {

  /** Covers the row table, the redo log and their values. */
  static final long FORMAT_VERSION = 6;

  /**
   * The versions after this one only add fields and kinds of entry, so its stores open in place.
   */
  static final long COMPATIBLE_FORMAT_VERSION = 2;

  /** Bounds the time that a start spends on a table with many damaged pages. */
  private static final int MAX_TWO_BYTE_SEARCH_COUNT = 16;

  private final Connection connection;
  private final Path file;
  private final PageTable pages;
  private BlockIndex index = BlockIndex.EMPTY;
  private volatile BlockIndex latestIndex = BlockIndex.EMPTY;
  private final List<Integer> damagedPageIds = new ArrayList<>();
  private int nextScrubbedPageId;

  /** Opens {@code file}. Call {@link #readCheckpoint} and {@link #loadIndex} next. */
  RowTable(SqliteEngine engine, Path file) throws IOException {
    this.file = file;
    connection = Database.openRecovered(engine, file);
    pages = new PageTable(connection);
  }

  /** Returns the checkpoint row, after creating an empty table if the file is new. */
  Checkpoint readCheckpoint() throws IOException {
    Database.configureConnection(connection, /* cacheKibibytes= */ 512);
    if (Database.queryLong(connection, "SELECT count(*) FROM sqlite_master") == 0) {
      connection.runTransaction(
          () -> {
            Checkpoint.createTable(connection);
            pages.createTables();
            writeCheckpoint(0, BlockIndex.EMPTY);
          });
    }
    return Checkpoint.readRow(connection, file);
  }

  /**
   * Reads every page, and returns whether the table is intact. If it is not, only {@link
   * #salvageEntries} and {@link #copyDamagedPages} may follow.
   */
  boolean loadIndex(Checkpoint checkpoint) throws IOException {
    int[] checksums = pages.readChecksums();
    checkIntegrity(
        PageTable.computeDigest(checksums) == checkpoint.digest(),
        "%s: the pages' checksums differ from the checkpoint's digest",
        file);
    List<Block> blocks = new ArrayList<>();
    for (int pageId = 0; pageId < checksums.length; pageId++) {
      if (checksums[pageId] == 0) {
        continue;
      }
      byte[] content = pages.readVerifiedPage(pageId, checksums);
      if (content == null) {
        damagedPageIds.add(pageId);
        content = correctBlock(pageId, checksums);
      }
      if (content != null && content[0] == BlockPage.BLOCK_KIND) {
        BlockPage page = new BlockPage(content);
        blocks.add(
            new Block(
                page.lowKey,
                pageId,
                page.freeBytes,
                /* generation= */ 0,
                BlockPage.hasValidFingerprint(content)));
      }
    }
    blocks.sort(Comparator.comparing(Block::lowKey, BlockPage.KEY_ORDER));
    index = new BlockIndex(blocks, checksums, /* generation= */ 0);
    latestIndex = index;
    return damagedPageIds.isEmpty() && Database.hasValidStructure(connection);
  }

  /** Returns the index of the last checkpoint that has begun to commit. Thread-safe. */
  BlockIndex getLatestIndex() {
    return latestIndex;
  }

  /**
   * Atomically applies {@code overlay}, which brings the rows up to batch {@code sequence}. Safe to
   * retry after a failure.
   */
  void writeEntries(Overlay overlay, long sequence) throws IOException {
    // If a reader's snapshot is between two transactions of the WAL, SQLite copies the earlier one
    // without a sync, and does not copy it again after a failed write-back.
    flushWriteAheadLog();
    connection.runTransaction(
        () -> {
          PageAllocator allocator = new PageAllocator(pages, file, index.checksums);
          latestIndex = new BlockRewrite(allocator, index, overlay).rewriteBlocks();
          writeCheckpoint(sequence, latestIndex);
        });
    index = latestIndex;
  }

  /** Makes earlier releases refuse the store, before it gets entries that they would misread. */
  void raiseFormatVersion(long sequence) throws IOException {
    connection.runTransaction(() -> writeCheckpoint(sequence, index));
  }

  /** Moves SQLite's WAL into the file and truncates it, so that neither holds a replaced page. */
  void flushWriteAheadLog() throws IOException {
    if (Database.queryLong(connection, "PRAGMA wal_checkpoint(TRUNCATE)") != 0) {
      throw new IOException(file + ": another connection blocks the truncation of the WAL");
    }
  }

  /** Gives {@code leaves} the location of each page, unless the WAL has added pages. */
  void locateLeaves(LeafReader leaves) throws IOException {
    if (leaves.getPageCount() < index.checksums.length) {
      long rootNumber =
          Database.queryLong(connection, "SELECT rootpage FROM sqlite_master WHERE name = 'pages'");
      leaves.locateLeaves((int) rootNumber, index.checksums.length);
    }
  }

  /** Verifies up to {@code maxPageCount} pages after those of the last call; returns how many. */
  int verifyNextPages(int maxPageCount) throws IOException {
    int[] checksums = index.checksums;
    int pageCount = Math.min(maxPageCount, checksums.length);
    for (int step = 0; step < pageCount; step++) {
      int pageId = nextScrubbedPageId % checksums.length;
      checkIntegrity(
          checksums[pageId] == 0 || pages.readVerifiedPage(pageId, checksums) != null,
          "%s: page %d fails its checksum",
          file,
          pageId);
      nextScrubbedPageId = pageId + 1;
    }
    return pageCount;
  }

  /** Passes on every intact or corrected entry, and returns the ranges of keys that are lost. */
  List<KeyRange> salvageEntries(EntrySink sink) throws IOException {
    List<KeyRange> lostRanges = new ArrayList<>();
    ByteString coveredEnd = ByteString.EMPTY;
    for (Block block : index.blocks) {
      byte[] content = pages.readVerifiedPage(block.pageId(), index.checksums);
      if (content == null) {
        content = correctBlock(block.pageId(), index.checksums);
      }
      if (content == null) {
        continue;
      }
      BlockPage page = new BlockPage(content);
      if (!coveredEnd.equals(ByteString.copyFrom(page.lowKey))) {
        lostRanges.add(new KeyRange(coveredEnd, ByteString.copyFrom(page.lowKey)));
      }
      for (Cell cell = page.readCell(page.lowKey);
          cell != null;
          cell = page.readCell(page.lowKey)) {
        ByteString key = ByteString.copyFrom(cell.key());
        ByteString value = RowReader.readValue(pages, index.checksums, cell);
        if (value == null) {
          lostRanges.add(
              new KeyRange(key, ByteString.copyFrom(Arrays.copyOf(cell.key(), key.size() + 1))));
        } else {
          sink.addEntry(new Entry(key, value));
        }
      }
      coveredEnd = ByteString.copyFrom(page.highKey);
    }
    if (index.checksums.length > 0 && !coveredEnd.equals(BlockPage.KEY_LIMIT)) {
      lostRanges.add(new KeyRange(coveredEnd, BlockPage.KEY_LIMIT));
    }
    return lostRanges;
  }

  /** Writes what is left of the damaged pages to {@code output}. */
  void copyDamagedPages(OutputStream output) throws IOException {
    for (int pageId : damagedPageIds) {
      output.write(pages.readPage(pageId));
    }
  }

  @Override
  public void close() throws IOException {
    connection.close();
  }

  private byte @Nullable [] correctBlock(int pageId, int[] checksums) throws IOException {
    byte[] page = pages.readPage(pageId);
    byte[] corrected = BlockCorrector.correctBlock(pageId, page, checksums[pageId]);
    return corrected == null
            && Iterables.contains(
                Iterables.limit(damagedPageIds, MAX_TWO_BYTE_SEARCH_COUNT), pageId)
        ? BlockCorrector.correctTwoBytes(pageId, page, checksums[pageId])
        : corrected;
  }

  private void writeCheckpoint(long sequence, BlockIndex written) throws IOException {
    new Checkpoint(FORMAT_VERSION, sequence, PageTable.computeDigest(written.checksums))
        .writeRow(connection);
  }
}
