package org.quorate.node.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.Paths;
import java.nio.file.StandardOpenOption;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells bad sectors, which are damage, from a volume that fails reads for a while and loses
 * nothing. Closing a file releases the process's locks on it, so SQLite must not have these files
 * open.
 */
final class UnreadableBlocks {
  /** A failure counts as damage once this many passes over the files have found the same. */
  static final int CONFIRMATION_PASS_COUNT = 5;

  private static final Logger LOGGER = LoggerFactory.getLogger(UnreadableBlocks.class);
  private static final int BLOCK_BYTES = PageTable.DISK_PAGE_BYTES;
  private static final int PROBE_COUNT = 16;

  /** Reads one block of a file. A test overrides it to inject errors. */
  static class Reader {
    static final Reader DEFAULT = new Reader();

    void readBlock(Path file, FileChannel channel, long offset) throws IOException {
      channel.read(ByteBuffer.allocate(BLOCK_BYTES), offset);
    }

    /** Drops the clean pages of {@code file} from the page cache. Only Linux with JNA can. */
    void evictFile(Path file) throws IOException {
      if (!LinuxCalls.isLinux()) {
        throw new IOException("only Linux can drop a file from the page cache");
      }
      LinuxCalls.loadLibrary(file.resolveSibling(".")).evictFile(file);
    }

    Path getSysfsDirectory() {
      return Paths.get("/sys");
    }
  }

  private final Path directory;
  private final Reader reader;

  UnreadableBlocks(Path directory, Reader reader) {
    this.directory = directory;
    this.reader = reader;
  }

  /** Returns the error for a failure that a later pass did not repeat, so nothing is discarded. */
  static IOException createUnstableReadError(Object files) {
    return new IOException(
        "reads of "
            + files
            + " fail, and not at the same bad sectors each time; the disk is failing");
  }

  /**
   * Truncates each of {@code files} at its first bad sector. Opening the store detects the loss.
   */
  void truncateAtBadSectors(List<Path> files) throws IOException {
    for (Map.Entry<Path, BitSet> entry : findBadSectors(files).entrySet()) {
      long offset = (long) entry.getValue().nextSetBit(0) * BLOCK_BYTES;
      LOGGER.error("{} is unreadable at offset {}, and is truncated there", entry.getKey(), offset);
      try (FileChannel channel = FileChannel.open(entry.getKey(), StandardOpenOption.WRITE)) {
        channel.truncate(offset).force(/* metaData= */ true);
      } catch (IOException exception) {
        throw new IOException("cannot truncate " + entry.getKey() + ": " + exception, exception);
      }
    }
  }

  /**
   * Returns the indexes of the blocks that fail in every pass, for each file that has one.
   *
   * @throws IOException if two passes differ, or if the whole device may be failing
   */
  Map<Path, BitSet> findBadSectors(List<Path> files) throws IOException {
    Map<Path, BitSet> first = scanFiles(files);
    for (int pass = 1; pass < CONFIRMATION_PASS_COUNT && !first.isEmpty(); pass++) {
      verifyDeviceIsReadable(first.keySet());
      if (!scanFiles(files).equals(first)) {
        throw createUnstableReadError(first.keySet());
      }
    }
    return first;
  }

  /**
   * While a device fails every read, its uncached blocks look like bad sectors in each pass. Most
   * blocks of a sample must therefore be readable after their eviction, which a few may escape.
   * That proves nothing about the other devices of a volume.
   */
  private void verifyDeviceIsReadable(Set<Path> failingFiles) throws IOException {
    Path file = directory.resolve(RowTableOpener.FILE_NAME);
    IOException error = createVolumeError(failingFiles, "the device does not serve uncached reads");
    int readableCount = 0;
    try (FileChannel channel = FileChannel.open(file)) {
      channel.force(/* metaData= */ false);
      reader.evictFile(file);
      long blockCount = channel.size() / BLOCK_BYTES;
      for (int index = 0; index < PROBE_COUNT && blockCount > 0; index++) {
        try {
          reader.readBlock(file, channel, index * blockCount / PROBE_COUNT * BLOCK_BYTES);
          readableCount++;
        } catch (IOException exception) {
          error.addSuppressed(exception);
        }
      }
    } catch (IOException | LinkageError exception) {
      error.addSuppressed(exception);
    }
    if (readableCount <= PROBE_COUNT / 2) {
      throw error;
    }
    if (BlockDevices.maySpanDevices(file, reader.getSysfsDirectory())) {
      throw createVolumeError(failingFiles, "one of the volume's devices may be offline");
    }
  }

  private IOException createVolumeError(Set<Path> failingFiles, String evidence) {
    return new IOException(
        "reads of "
            + failingFiles
            + " fail, and "
            + evidence
            + "; repair the volume, or remove "
            + directory
            + " if co-owners have its records");
  }

  private Map<Path, BitSet> scanFiles(List<Path> files) throws IOException {
    Map<Path, BitSet> failedIndexesByFile = new HashMap<>();
    for (Path file : files) {
      try (FileChannel channel = FileChannel.open(file)) {
        long size = channel.size();
        for (int index = 0; (long) index * BLOCK_BYTES < size; index++) {
          try {
            reader.readBlock(file, channel, (long) index * BLOCK_BYTES);
          } catch (ClosedChannelException exception) {
            throw exception;
          } catch (IOException exception) {
            failedIndexesByFile.computeIfAbsent(file, unused -> new BitSet()).set(index);
          }
        }
      }
    }
    return failedIndexesByFile;
  }
}
