package org.quorate.node.storage;

import com.google.common.primitives.ImmutableIntArray;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/**
 * Reads a page from its leaf in SQLite's file, with one system call in place of a query. The result
 * is only a candidate for the page's checksum, because the WAL may have a later one. Thread-safe.
 *
 * <p>Close it after all connections: closing a file releases the process's locks on it.
 */
final class LeafReader implements Closeable {
  // The layout of an interior page of a table's b-tree, from SQLite's file format.
  private static final int INTERIOR_KIND = 5;
  private static final int CELL_COUNT_OFFSET = 3;
  private static final int LAST_CHILD_OFFSET = 8;
  private static final int CELL_POINTERS_OFFSET = 12;
  private static final int MIN_CELL_BYTES = 7;
  private static final int MAX_CELL_COUNT = PageTable.DISK_PAGE_BYTES / MIN_CELL_BYTES;

  private final FileChannel channel;

  /** SQLite's number of the leaf of each page. */
  private volatile ImmutableIntArray leafNumbers = ImmutableIntArray.of();

  LeafReader(Path file) throws IOException {
    channel = FileChannel.open(file);
  }

  int getPageCount() {
    return leafNumbers.length();
  }

  /**
   * Finds the leaves of the {@code pageCount} pages below SQLite's page {@code rootNumber}. Keeps
   * the known ones if the file has another number, as it may until SQLite has applied its WAL.
   */
  void locateLeaves(int rootNumber, int pageCount) throws IOException {
    ImmutableIntArray level = ImmutableIntArray.of(rootNumber);
    for (int parentCount = 0; parentCount < level.length() && level.length() < pageCount; ) {
      parentCount = level.length();
      level = listChildren(level);
    }
    if (level.length() == pageCount) {
      leafNumbers = level;
    }
  }

  /** Returns what the file has for a page, unverified; empty if its leaf is unknown. */
  byte[] readPage(int pageId) throws IOException {
    ImmutableIntArray numbers = leafNumbers;
    return pageId < numbers.length()
        ? readTail(numbers.get(pageId), PageTable.PAGE_BYTES)
        : new byte[0];
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private ImmutableIntArray listChildren(ImmutableIntArray parentNumbers) throws IOException {
    ImmutableIntArray.Builder children = ImmutableIntArray.builder();
    for (int parentNumber : parentNumbers.toArray()) {
      ByteBuffer parent = ByteBuffer.wrap(readTail(parentNumber, PageTable.DISK_PAGE_BYTES));
      if (parent.get(0) == INTERIOR_KIND) {
        // The page may be torn, so the count and the offsets are kept in bounds.
        int cellCount = Math.min(parent.getChar(CELL_COUNT_OFFSET), MAX_CELL_COUNT);
        for (int index = 0; index < cellCount; index++) {
          int offset = parent.getChar(CELL_POINTERS_OFFSET + index * Character.BYTES);
          children.add(parent.getInt(Math.min(offset, parent.capacity() - Integer.BYTES)));
        }
        children.add(parent.getInt(LAST_CHILD_OFFSET));
      }
    }
    return children.build().trimmed();
  }

  /** Returns the last {@code length} bytes of SQLite's page {@code number}; the first is 1. */
  private byte[] readTail(int number, int length) throws IOException {
    ByteBuffer tail = ByteBuffer.allocate(length);
    if (number > 0) {
      channel.read(tail, (long) number * PageTable.DISK_PAGE_BYTES - length);
    }
    return tail.array();
  }
}
