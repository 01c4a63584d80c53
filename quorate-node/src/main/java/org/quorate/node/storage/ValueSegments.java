package org.quorate.node.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.ObjLongConsumer;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.files.DurableFiles;

/**
 * The files of a {@link ValueLog}. One thread writes, and any thread reads.
 *
 * <p>A record is a checksum, the value's length, the key and the value. Its location is its
 * address, which is never reused, and its size. An erased record is zeros.
 */
final class ValueSegments implements Closeable {
  static final int SEGMENT_BYTES = 2 << 20;
  static final int KEY_BYTES = 25;

  private static final int HEADER_BYTES = 2 * Integer.BYTES;
  private static final int ALIGNMENT_BYTES = 16;
  private static final int SIZE_BITS = 18;

  private final Path directory;
  private final NavigableMap<Integer, FileChannel> channels = new ConcurrentSkipListMap<>();
  private final Set<FileChannel> unsyncedChannels = new HashSet<>();
  private final ByteArrayOutputStream pendingBytes = new ByteArrayOutputStream();
  private long endAddress;

  ValueSegments(Path directory) throws IOException {
    this.directory = directory;
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "values-*")) {
      for (Path file : files) {
        Integer segment = Ints.tryParse(String.valueOf(file.getFileName()).replace("values-", ""));
        if (segment != null) {
          channels.put(segment, FileChannel.open(file, READ, WRITE));
        }
      }
    }
  }

  static int getSegment(long location) {
    return (int) (getAddress(location) / SEGMENT_BYTES);
  }

  static int getSize(long location) {
    return (int) (location % (1 << SIZE_BITS)) * ALIGNMENT_BYTES;
  }

  List<Integer> listSegments() {
    return List.copyOf(channels.keySet());
  }

  long getEndAddress() {
    return endAddress;
  }

  /** Discards everything from {@code address} on. */
  void truncateLog(long address) throws IOException {
    endAddress = address;
    pendingBytes.reset();
    for (int segment : channels.tailMap((int) (address / SEGMENT_BYTES)).keySet()) {
      requireNonNull(channels.get(segment))
          .truncate(Math.max(0, address - (long) segment * SEGMENT_BYTES));
    }
  }

  /** Returns the location of the appended {@code entry}. */
  long appendEntry(Entry entry) throws IOException {
    ByteString value = requireNonNull(entry.value());
    int size = computeSize(value.size());
    int freeBytes = (int) (SEGMENT_BYTES - endAddress % SEGMENT_BYTES);
    if (size >= freeBytes || pendingBytes.size() > SEGMENT_BYTES / 8) {
      flushPendingBytes();
      endAddress += size >= freeBytes ? freeBytes : 0;
    }
    ByteBuffer record = ByteBuffer.allocate(size).putInt(0).putInt(value.size());
    entry.key().copyTo(record);
    value.copyTo(record);
    pendingBytes.write(record.putInt(0, computeChecksum(record, 0, size, endAddress)).array());
    endAddress += size;
    return createLocation(endAddress - size, size);
  }

  /** Returns the entry at {@code location}, or null if it is erased or damaged. */
  @Nullable Entry readEntry(long location) throws IOException {
    return decodeEntry(readBytes(getAddress(location), getSize(location)), 0, getAddress(location));
  }

  /** Visits each intact record of {@code segment} with its location. */
  void scanSegment(int segment, ObjLongConsumer<Entry> visitor) throws IOException {
    long address = (long) segment * SEGMENT_BYTES;
    ByteBuffer content = readBytes(address, SEGMENT_BYTES);
    for (int offset = 0; offset < SEGMENT_BYTES; ) {
      Entry entry = decodeEntry(content, offset, address + offset);
      int size = entry == null ? ALIGNMENT_BYTES : computeSize(entry.getPayloadBytes() - KEY_BYTES);
      if (entry != null) {
        visitor.accept(entry, createLocation(address + offset, size));
      }
      offset += size;
    }
  }

  void eraseRecord(long location) throws IOException {
    if (channels.containsKey(getSegment(location))) {
      writeBytes(new byte[getSize(location)], getAddress(location));
    }
  }

  void deleteSegment(int segment) throws IOException {
    Files.deleteIfExists(getPath(segment));
    FileChannel channel = requireNonNull(channels.remove(segment));
    unsyncedChannels.remove(channel);
    channel.close();
  }

  void syncFiles() throws IOException {
    flushPendingBytes();
    for (FileChannel channel : unsyncedChannels) {
      channel.force(/* metaData= */ false);
    }
    unsyncedChannels.clear();
    DurableFiles.syncFile(directory);
  }

  @Override
  public void close() throws IOException {
    for (FileChannel channel : channels.values()) {
      channel.close();
    }
  }

  private static long getAddress(long location) {
    return (location >>> SIZE_BITS) * ALIGNMENT_BYTES;
  }

  private static long createLocation(long address, int size) {
    return (address / ALIGNMENT_BYTES) << SIZE_BITS | (size / ALIGNMENT_BYTES);
  }

  private static int computeSize(int valueLength) {
    return (HEADER_BYTES + KEY_BYTES + valueLength + ALIGNMENT_BYTES - 1) & -ALIGNMENT_BYTES;
  }

  private static int computeChecksum(ByteBuffer content, int offset, int size, long address) {
    CRC32 checksum = new CRC32();
    checksum.update(content.array(), offset + Integer.BYTES, size - Integer.BYTES);
    return (int) checksum.getValue() ^ Long.hashCode(address);
  }

  private static @Nullable Entry decodeEntry(ByteBuffer content, int offset, long address) {
    int length = content.getInt(offset + Integer.BYTES);
    if (content.get(offset + HEADER_BYTES) != ValueLog.TABLE_BYTE
        || length < 0
        || length > content.capacity() - offset - HEADER_BYTES - KEY_BYTES
        || content.getInt(offset)
            != computeChecksum(content, offset, computeSize(length), address)) {
      return null;
    }
    return new Entry(
        ByteString.copyFrom(content.array(), offset + HEADER_BYTES, KEY_BYTES),
        ByteString.copyFrom(content.array(), offset + HEADER_BYTES + KEY_BYTES, length));
  }

  private ByteBuffer readBytes(long address, int length) throws IOException {
    ByteBuffer content = ByteBuffer.allocate(length);
    FileChannel channel = channels.get((int) (address / SEGMENT_BYTES));
    try {
      if (channel != null) {
        channel.read(content, address % SEGMENT_BYTES);
      }
    } catch (ClosedChannelException exception) {
      // A compaction has deleted the segment, which reads as erased.
    }
    return content;
  }

  private void flushPendingBytes() throws IOException {
    byte[] bytes = pendingBytes.toByteArray();
    // One large write would make Linux cache large folios, which each erasure dirties whole.
    for (int offset = 0; offset < bytes.length; offset += PageTable.DISK_PAGE_BYTES) {
      int end = Math.min(bytes.length, offset + PageTable.DISK_PAGE_BYTES);
      writeBytes(Arrays.copyOfRange(bytes, offset, end), endAddress - bytes.length + offset);
    }
    pendingBytes.reset();
  }

  private void writeBytes(byte[] bytes, long address) throws IOException {
    int segment = (int) (address / SEGMENT_BYTES);
    FileChannel channel = channels.get(segment);
    if (channel == null) {
      channel = FileChannel.open(getPath(segment), CREATE, READ, WRITE);
      channels.put(segment, channel);
    }
    unsyncedChannels.add(channel);
    for (ByteBuffer buffer = ByteBuffer.wrap(bytes); buffer.hasRemaining(); ) {
      channel.write(buffer, address % SEGMENT_BYTES + buffer.position());
    }
  }

  private Path getPath(int segment) {
    return directory.resolve("values-" + segment);
  }
}
