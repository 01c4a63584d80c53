package org.quorate.node.storage;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.quorate.node.storage.BlockIndex.Block;
import org.quorate.node.storage.BlockPage.Cell;

/**
 * Packs ascending cells into blocks that tile one range of keys. All but the last two are full.
 *
 * <p>A block with cells covers only keys with the same first byte, which callers use to name a
 * table. The loss of one block then affects one table.
 */
final class BlockPacker {

  private final PageAllocator allocator;
  private final List<Block> output;
  private final int generation;
  private final List<Cell> cells = new ArrayList<>();
  private int cellBytes;
  private byte[] lowKey;

  /** Creates a packer that appends the blocks from {@code lowKey} on to {@code output}. */
  BlockPacker(PageAllocator allocator, List<Block> output, int generation, byte[] lowKey) {
    this.allocator = allocator;
    this.output = output;
    this.generation = generation;
    this.lowKey = lowKey;
  }

  static int getTableByte(byte[] key) {
    return key.length == 0 ? 0 : key[0] & 0xff;
  }

  void addCell(Cell cell) throws IOException {
    if (getTableByte(cell.key()) != getTableByte(lowKey)) {
      finishRange(new byte[] {cell.key()[0]});
    }
    cells.add(cell);
    cellBytes += computeCellSize(cells.size() - 1);
    if (cellBytes > 2 * PageTable.PAGE_BYTES) {
      writeLeadingCells(PageTable.PAGE_BYTES);
    }
  }

  /** Writes the remaining cells, in blocks that end at {@code highKey}. */
  void finishRange(byte[] highKey) throws IOException {
    if (!cells.isEmpty()) {
      int tableByte = getTableByte(lowKey);
      byte[] end =
          tableByte == getTableByte(highKey) ? highKey : new byte[] {(byte) (tableByte + 1)};
      while (cellBytes > BlockPage.computeCapacity(lowKey.length, end.length)) {
        writeLeadingCells(cellBytes / 2);
      }
      writeBlock(
          cells.size(), end, BlockPage.computeCapacity(lowKey.length, end.length) - cellBytes);
    }
    if (!Arrays.equals(lowKey, highKey)) {
      writeBlock(0, highKey, PageTable.PAGE_BYTES);
    }
  }

  /** Writes a block of about {@code targetBytes}, and leaves at least one cell. */
  private void writeLeadingCells(int targetBytes) throws IOException {
    int cellCount = 1;
    int byteCount = computeCellSize(0);
    boolean isFull = false;
    while (!isFull && byteCount < targetBytes && cellCount + 1 < cells.size()) {
      int nextByteCount = byteCount + computeCellSize(cellCount);
      isFull =
          nextByteCount
              > BlockPage.computeCapacity(lowKey.length, computeSeparatorLength(cellCount + 1));
      if (!isFull) {
        byteCount = nextByteCount;
        cellCount++;
      }
    }
    byte[] separator = Arrays.copyOf(cells.get(cellCount).key(), computeSeparatorLength(cellCount));
    int capacity = BlockPage.computeCapacity(lowKey.length, separator.length);
    writeBlock(cellCount, separator, isFull ? 0 : capacity - byteCount);
  }

  /** Returns the length of the shortest prefix of a cell's key that is above the previous key. */
  private int computeSeparatorLength(int index) {
    return BlockPage.countSharedBytes(cells.get(index - 1).key(), cells.get(index).key()) + 1;
  }

  private int computeCellSize(int index) {
    return cells.get(index).computeSize(index == 0 ? lowKey : cells.get(index - 1).key());
  }

  private void writeBlock(int cellCount, byte[] highKey, int freeBytes) throws IOException {
    List<Cell> leadingCells = cells.subList(0, cellCount);
    int pageId =
        allocator.writePage(BlockPage.encodeBlock(lowKey, highKey, leadingCells, freeBytes));
    output.add(new Block(lowKey, pageId, freeBytes, generation, /* hasFingerprint= */ true));
    leadingCells.clear();
    lowKey = highKey;
    cellBytes = 0;
    for (int index = 0; index < cells.size(); index++) {
      cellBytes += computeCellSize(index);
    }
  }
}
