package org.quorate.node.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quorate.node.storage.BlockIndex.Block;
import org.quorate.node.storage.BlockPage.Cell;

/**
 * Reads the row table, and verifies each page against the index. Used by one thread at a time.
 *
 * <p>A checkpoint overwrites pages in place while reads go on. A page that fails its checksum is
 * therefore read again under the checkpoint's index. Both indexes give the same result for every
 * key that the checkpoint does not change.
 */
final class RowReader {

  private final PageTable pages;
  private final Path file;
  private final Supplier<BlockIndex> latestIndex;
  private BlockIndex index;

  // The block of the last read. A copy looks up many ascending keys in one block.
  private @Nullable Block lastBlock;
  private byte @Nullable [] lastContent;

  /** Creates a reader; {@code latestIndex} changes before a checkpoint commits. */
  RowReader(PageTable pages, Path file, Supplier<BlockIndex> latestIndex) {
    this.pages = pages;
    this.file = file;
    this.latestIndex = latestIndex;
    index = latestIndex.get();
  }

  /** Returns the value of {@code cell}, or null if one of its pages fails its checksum. */
  static @Nullable ByteString readValue(PageTable pages, int[] checksums, Cell cell)
      throws IOException {
    if (!cell.hasOverflow()) {
      return cell.content();
    }
    byte[] value = new byte[cell.valueLength()];
    int pageId = cell.getOverflowPageId();
    for (int offset = 0; offset < value.length; offset += BlockPage.OVERFLOW_PAYLOAD_BYTES) {
      byte[] page = pages.readVerifiedPage(pageId, checksums);
      if (page == null) {
        return null;
      }
      int length = Math.min(BlockPage.OVERFLOW_PAYLOAD_BYTES, value.length - offset);
      System.arraycopy(page, BlockPage.OVERFLOW_HEADER_BYTES, value, offset, length);
      pageId = ByteBuffer.wrap(page).getInt(1);
    }
    return UnsafeByteOperations.unsafeWrap(value);
  }

  /** Switches to the index of a checkpoint that has committed. */
  void adoptLatestIndex() {
    index = latestIndex.get();
  }

  /** Runs {@code task}, whose reads use and fill {@code pagesById}. */
  void runWithCache(Map<Integer, byte[]> pagesById, Runnable task) {
    lastBlock = null;
    pages.setCache(pagesById);
    try {
      task.run();
    } finally {
      pages.setCache(null);
    }
  }

  /** Returns the entry of {@code key}, whose value is null if there is no such row. */
  Entry readEntry(ByteString key) throws IOException {
    byte[] start = key.toByteArray();
    @Nullable ByteString[] value = {null};
    scanRange(
        start,
        Arrays.copyOf(start, start.length + 1),
        entry -> {
          value[0] = entry.value();
          return false;
        });
    return new Entry(key, value[0]);
  }

  /** Visits the rows in [{@code start}, {@code end}) until {@code visitor} returns false. */
  void scanEntries(ByteString start, ByteString end, Predicate<Entry> visitor) throws IOException {
    scanRange(start.toByteArray(), end.toByteArray(), visitor);
  }

  private void scanRange(byte[] start, byte[] end, Predicate<Entry> visitor) throws IOException {
    byte[] failedKey = scanBlocks(index, start, end, visitor);
    if (failedKey != null && scanBlocks(latestIndex.get(), failedKey, end, visitor) != null) {
      throw new DamagedFileException(file + ": a page fails its checksum", null);
    }
  }

  @SuppressWarnings("ReferenceEquality") // A rewritten page always gets a new instance.
  private byte @Nullable [] readBlock(Block block, int[] checksums) throws IOException {
    if (block != lastBlock || lastContent == null) {
      lastContent = pages.readVerifiedPage(block.pageId(), checksums);
      lastBlock = block;
    }
    return lastContent;
  }

  /** Returns null, or the first unvisited key if a page fails its checksum. */
  private byte @Nullable [] scanBlocks(
      BlockIndex blocks, byte[] start, byte[] end, Predicate<Entry> visitor) throws IOException {
    byte[] nextKey = start;
    for (int blockIndex = Math.max(0, blocks.findBlockIndex(start));
        blockIndex < blocks.blocks.size() && BlockPage.KEY_ORDER.compare(nextKey, end) < 0;
        blockIndex++) {
      byte[] content = readBlock(blocks.blocks.get(blockIndex), blocks.checksums);
      if (content == null) {
        return nextKey;
      }
      BlockPage page = new BlockPage(content);
      for (Cell cell = page.readCell(start);
          cell != null && BlockPage.KEY_ORDER.compare(cell.key(), end) < 0;
          cell = page.readCell(start)) {
        ByteString value = readValue(pages, blocks.checksums, cell);
        if (value == null) {
          return cell.key();
        }
        if (!visitor.test(new Entry(UnsafeByteOperations.unsafeWrap(cell.key()), value))) {
          return null;
        }
      }
      nextKey = page.highKey;
    }
    return null;
  }
}
