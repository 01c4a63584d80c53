package org.quorate.node.storage;

import com.google.common.primitives.Ints;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/** Frees and writes the pages of one checkpoint, inside its transaction. */
final class PageAllocator {

  private final PageTable pages;
  private final Path file;
  private final int[] previousChecksums;

  /** Freed by this checkpoint, and still holding their previous content. */
  private final Deque<Integer> freedPageIds = new ArrayDeque<>();

  private int[] checksums;
  private int pageCount;

  /** No page below this ID has been free since before this checkpoint. */
  private int searchStartId;

  PageAllocator(PageTable pages, Path file, int[] previousChecksums) {
    this.pages = pages;
    this.file = file;
    this.previousChecksums = previousChecksums;
    checksums = previousChecksums.clone();
    pageCount = checksums.length;
  }

  /** Frees a page of the previous checkpoint, and returns its verified content. */
  byte[] takePage(int pageId) throws IOException {
    byte[] page = pages.readVerifiedPage(pageId, previousChecksums);
    if (page == null) {
      throw new DamagedFileException(file + ": page " + pageId + " fails its checksum", null);
    }
    checksums[pageId] = 0;
    freedPageIds.add(pageId);
    return page;
  }

  /** Stores {@code page} and returns its ID. */
  int writePage(byte[] page) throws IOException {
    int pageId = freedPageIds.isEmpty() ? findFreePageId() : freedPageIds.remove();
    if (pageId < pageCount) {
      pages.updatePage(pageId, page);
    } else {
      pages.insertPage(pageId, page);
      pageCount++;
      checksums = Ints.ensureCapacity(checksums, pageCount, pageCount / 8);
    }
    checksums[pageId] = PageTable.computeChecksum(pageId, page);
    return pageId;
  }

  /** Erases the pages that stay free, and stores and returns the checksums of all pages. */
  int[] finishPages() throws IOException {
    byte[] zeros = new byte[PageTable.PAGE_BYTES];
    for (int pageId : freedPageIds) {
      pages.updatePage(pageId, zeros);
    }
    int[] finalChecksums = Arrays.copyOf(checksums, pageCount);
    pages.writeChecksums(previousChecksums, finalChecksums);
    return finalChecksums;
  }

  private int findFreePageId() {
    while (searchStartId < pageCount && checksums[searchStartId] != 0) {
      searchStartId++;
    }
    return searchStartId;
  }
}
