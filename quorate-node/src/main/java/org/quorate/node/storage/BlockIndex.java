package org.quorate.node.storage;

import java.util.Arrays;
import java.util.List;

/**
 * The state of the row table at one checkpoint, held in memory and never modified.
 *
 * <p>Invariant: the blocks tile the key space, each from its low key to that of the next. A page
 * that matches its checksum therefore proves the absence of a key as well as its value.
 */
final class BlockIndex {

  /**
   * One page of sorted entries.
   *
   * @param freeBytes the space that repacking would recover
   * @param generation the {@link BlockIndex#generation} that wrote the page
   * @param hasFingerprint false if format 2 wrote the page, so that its damage cannot be corrected
   */
  @SuppressWarnings("ArrayRecordComponent") // A ByteString would add half to the index's size.
  record Block(byte[] lowKey, int pageId, int freeBytes, int generation, boolean hasFingerprint) {}

  static final BlockIndex EMPTY = new BlockIndex(List.of(), new int[0], 0);

  final List<Block> blocks;

  /** The checksum of each page, by ID; 0 for a free page, which holds only zeros. */
  final int[] checksums;

  /** The number of checkpoints since the table was opened. */
  final int generation;

  private final long[] lowKeyPrefixes;

  BlockIndex(List<Block> blocks, int[] checksums, int generation) {
    this.blocks = blocks;
    this.checksums = checksums;
    this.generation = generation;
    lowKeyPrefixes =
        blocks.stream().mapToLong(block -> KeyPrefixes.computePrefix(block.lowKey())).toArray();
  }

  /** Returns the index of the block that covers {@code key}, or -1 if there is no block. */
  int findBlockIndex(byte[] key) {
    return KeyPrefixes.findFloorIndex(
        lowKeyPrefixes, blocks.size(), key, index -> blocks.get(index).lowKey());
  }

  long countUsedBytes() {
    return Arrays.stream(checksums).filter(checksum -> checksum != 0).count()
        * PageTable.DISK_PAGE_BYTES;
  }
}
