package org.quorate.node.storage;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.PeekingIterator;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.quorate.node.storage.BlockIndex.Block;
import org.quorate.node.storage.BlockPage.Cell;
import org.quorate.protocol.runtime.KeyRange;

/** One checkpoint's changes to the blocks: merges entries into them, and repacks sparse ones. */
final class BlockRewrite {

  /** A block is repacked only after this many checkpoints without a change. */
  private static final int COLD_GENERATION_COUNT = 16;

  /** The most blocks that are rewritten to free one page. */
  private static final int REPACK_WINDOW_COUNT = 64;

  /** The most blocks that one checkpoint repacks for space, and the most for a fingerprint. */
  private static final int MAX_REPACKED_COUNT = 256;

  private final PageAllocator allocator;
  private final BlockIndex previous;
  private final PeekingIterator<Entry> entries;
  private final ReplacedRanges replacedRanges;

  /** Prepares to apply {@code overlay} to the blocks of {@code previous}. */
  BlockRewrite(PageAllocator allocator, BlockIndex previous, Overlay overlay) {
    this.allocator = allocator;
    this.previous = previous;
    this.entries = overlay.sortEntries();
    this.replacedRanges = overlay.getReplacedRanges();
  }

  BlockIndex rewriteBlocks() throws IOException {
    int generation = previous.generation + 1;
    BitSet repackedIndexes = selectSparseBlocks();
    repackedIndexes.or(selectBlocksWithoutFingerprint());
    for (KeyRange range : replacedRanges.listRanges()) {
      repackedIndexes.set(
          Math.max(0, previous.findBlockIndex(range.start().toByteArray())),
          previous.findBlockIndex(range.end().toByteArray()) + 1);
    }
    List<Block> blocks = new ArrayList<>(previous.blocks.size());
    // Adjacent rewritten blocks share a packer, so that their free space is combined.
    BlockPacker packer =
        previous.blocks.isEmpty()
            ? new BlockPacker(allocator, blocks, generation, new byte[0])
            : null;
    int changedIndex = findNextChangedIndex();
    for (int index = 0; index < previous.blocks.size(); index++) {
      Block block = previous.blocks.get(index);
      if (index == changedIndex || repackedIndexes.get(index)) {
        if (packer == null) {
          packer = new BlockPacker(allocator, blocks, generation, block.lowKey());
        }
        mergeBlock(new BlockPage(allocator.takePage(block.pageId())), packer);
        changedIndex = findNextChangedIndex();
        continue;
      }
      if (packer != null) {
        packer.finishRange(block.lowKey());
        packer = null;
      }
      blocks.add(block);
    }
    if (packer != null) {
      addEntriesBelow(BlockPage.KEY_LIMIT, packer);
      packer.finishRange(BlockPage.KEY_LIMIT.toByteArray());
    }
    return new BlockIndex(blocks, allocator.finishPages(), generation);
  }

  private int findNextChangedIndex() {
    return !entries.hasNext()
        ? -1
        : previous.findBlockIndex(requireNonNull(entries.peek()).key().toByteArray());
  }

  private void mergeBlock(BlockPage page, BlockPacker packer) throws IOException {
    for (Cell cell = page.readCell(page.lowKey); cell != null; cell = page.readCell(page.lowKey)) {
      ByteString key = UnsafeByteOperations.unsafeWrap(cell.key());
      addEntriesBelow(key, packer);
      if ((!entries.hasNext() || !requireNonNull(entries.peek()).key().equals(key))
          && !replacedRanges.containsKey(key)) {
        packer.addCell(cell);
      } else if (cell.hasOverflow()) {
        freeOverflowPages(cell);
      }
    }
    addEntriesBelow(UnsafeByteOperations.unsafeWrap(page.highKey), packer);
  }

  private void addEntriesBelow(ByteString endKey, BlockPacker packer) throws IOException {
    while (entries.hasNext()
        && Overlay.compareKeys(requireNonNull(entries.peek()).key(), endKey) < 0) {
      Entry entry = requireNonNull(entries.next());
      ByteString value = entry.value();
      if (value != null) {
        boolean isInline = BlockPage.isInline(entry.key().size(), value.size());
        packer.addCell(
            new Cell(
                entry.key().toByteArray(),
                value.size(),
                isInline ? value : writeOverflowPages(value)));
      }
    }
  }

  /** Returns the encoded ID of the first page. Pages are written last to first. */
  private ByteString writeOverflowPages(ByteString value) throws IOException {
    int pageId = 0;
    for (int end = value.size(); end > 0; ) {
      int start = (end - 1) / BlockPage.OVERFLOW_PAYLOAD_BYTES * BlockPage.OVERFLOW_PAYLOAD_BYTES;
      ByteBuffer page =
          ByteBuffer.allocate(PageTable.PAGE_BYTES).put(BlockPage.OVERFLOW_KIND).putInt(pageId);
      value.substring(start, end).copyTo(page);
      pageId = allocator.writePage(page.array());
      end = start;
    }
    return ByteString.copyFrom(Ints.toByteArray(pageId));
  }

  private void freeOverflowPages(Cell cell) throws IOException {
    int pageId = cell.getOverflowPageId();
    for (int offset = 0; offset < cell.valueLength(); offset += BlockPage.OVERFLOW_PAYLOAD_BYTES) {
      pageId = ByteBuffer.wrap(allocator.takePage(pageId)).getInt(1);
    }
  }

  private BitSet selectBlocksWithoutFingerprint() {
    BitSet selected = new BitSet();
    int selectedCount = 0;
    for (int index = 0;
        index < previous.blocks.size() && selectedCount < MAX_REPACKED_COUNT;
        index++) {
      if (!previous.blocks.get(index).hasFingerprint()) {
        selected.set(index);
        selectedCount++;
      }
    }
    return selected;
  }

  /** Returns the indexes of runs of cold blocks, each of which has a page of free space. */
  private BitSet selectSparseBlocks() {
    BitSet selected = new BitSet();
    int selectedCount = 0;
    int startIndex = 0;
    int freeBytes = 0;
    for (int index = 0;
        index < previous.blocks.size() && selectedCount < MAX_REPACKED_COUNT;
        index++) {
      Block block = previous.blocks.get(index);
      if (previous.generation - block.generation() < COLD_GENERATION_COUNT) {
        startIndex = index + 1;
        freeBytes = 0;
        continue;
      }
      freeBytes += block.freeBytes();
      while (startIndex < index && !canStartRun(startIndex, index)) {
        freeBytes -= previous.blocks.get(startIndex++).freeBytes();
      }
      if (block.freeBytes() > 0 && freeBytes > PageTable.PAGE_BYTES) {
        selected.set(startIndex, index + 1);
        selectedCount = selected.cardinality();
      }
    }
    return selected;
  }

  private boolean canStartRun(int startIndex, int endIndex) {
    Block first = previous.blocks.get(startIndex);
    return first.freeBytes() > 0
        && endIndex - startIndex < REPACK_WINDOW_COUNT
        && BlockPacker.getTableByte(first.lowKey())
            == BlockPacker.getTableByte(previous.blocks.get(endIndex).lowKey());
  }
}
