package org.quorate.node.storage;

import static java.util.Objects.requireNonNull;
import static org.quorate.node.storage.Database.checkIntegrity;

import com.google.common.collect.AbstractIterator;
import com.google.common.primitives.ImmutableLongArray;
import com.google.protobuf.ByteString;
import java.io.Closeable;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.LongBuffer;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.runtime.Storage;

/**
 * Holds the users' records in place of the row table. A checkpoint appends and syncs the changed
 * ones, commits a manifest with the other rows, and then zeroes the replaced ones.
 *
 * <p>The manifest is the log's end, the number and the locations of the records to erase, and the
 * index and the digest of each bucket that has records.
 */
final class ValueLog implements Closeable {
  static final byte TABLE_BYTE = 'r';
  static final ByteString MANIFEST_KEY = ByteString.copyFrom(new byte[] {-1, 'a'});

  /** A segment with fewer live bytes is compacted. */
  private static final int MIN_LIVE_BYTES = ValueSegments.SEGMENT_BYTES / 4;

  private final ValueSegments segments;
  private volatile ValueIndex index = new ValueIndex();
  private long committedEnd;
  private int scrubCount;

  // The prepared checkpoint.
  private ValueIndex nextIndex = index;
  private ImmutableLongArray erasures = ImmutableLongArray.of();

  /** Whether a segment may hold damaged bytes, which only a compaction erases. */
  private boolean isDamaged;

  ValueLog(Path directory) throws IOException {
    segments = new ValueSegments(directory);
  }

  static boolean isRecordKey(ByteString key) {
    return key.size() == ValueSegments.KEY_BYTES && key.byteAt(0) == TABLE_BYTE;
  }

  /** Completes the checkpoint of {@code manifest}, builds the index, and reports lost ranges. */
  void recoverIndex(@Nullable ByteString manifest, EntrySink reports) throws IOException {
    LongBuffer fields =
        manifest == null ? LongBuffer.allocate(2) : manifest.asReadOnlyByteBuffer().asLongBuffer();
    committedEnd = fields.get();
    segments.truncateLog(committedEnd);
    for (long count = fields.get(); count > 0; count--) {
      segments.eraseRecord(fields.get());
    }
    segments.syncFiles();
    long[] digests = new long[ValueIndex.BUCKET_COUNT];
    while (fields.hasRemaining()) {
      digests[(int) fields.get()] = fields.get();
    }
    for (int segment : segments.listSegments()) {
      segments.scanSegment(
          segment,
          (entry, location) -> index.addLocation(ValueIndex.getPosition(entry.key()), location));
    }
    for (int bucketIndex = 0; bucketIndex < digests.length; bucketIndex++) {
      if (index.getDigest(bucketIndex) != digests[bucketIndex]) {
        isDamaged = true;
        // An intact record may be one whose erasure was undone, so all of the bucket is lost.
        long[] bucket = index.getBucket(bucketIndex).clone();
        for (int offset = 0; offset < bucket.length; offset += 2) {
          index.replaceLocation(bucket[offset], bucket[offset + 1], 0);
        }
        reports.addEntry(
            new Entry(
                Storage.LOST_RANGE_PREFIX.concat(ValueIndex.getLowKey(bucketIndex)),
                ValueIndex.getLowKey(bucketIndex + 1)));
      }
    }
  }

  long countUsedBytes() {
    return index.countLiveBytes();
  }

  Entry readEntry(ByteString key) {
    Iterator<Entry> entries = scanEntries(key, key.concat(ByteString.copyFrom(new byte[1])));
    return entries.hasNext() ? entries.next() : new Entry(key, null);
  }

  /** Returns the records in [{@code start}, {@code end}). A checkpoint may run meanwhile. */
  Iterator<Entry> scanEntries(ByteString start, ByteString end) {
    return new RangeScan(start, end);
  }

  /** Durably appends the records of {@code overlay}; returns the rest and the manifest. */
  Overlay prepareCheckpoint(Overlay overlay) throws IOException {
    segments.truncateLog(committedEnd);
    nextIndex = new ValueIndex(index);
    ImmutableLongArray.Builder replaced = ImmutableLongArray.builder();
    Overlay rest = new Overlay();
    overlay
        .getReplacedRanges()
        .listRanges()
        .forEach(
            range -> rest.putEntry(new Entry(range.start(), ByteString.EMPTY, false, range.end())));
    for (Iterator<Entry> entries = overlay.sortEntries(); entries.hasNext(); ) {
      Entry entry = entries.next();
      if (isRecordKey(entry.key())) {
        writeRecord(entry, replaced);
      } else {
        rest.putEntry(entry);
      }
    }
    compactSegments(replaced);
    segments.syncFiles();
    erasures = replaced.build();
    if (segments.getEndAddress() > 0) {
      rest.putEntry(new Entry(MANIFEST_KEY, encodeManifest()));
    }
    return rest;
  }

  /** Erases what the committed checkpoint has replaced. Safe to retry. */
  void finishCheckpoint() throws IOException {
    index = nextIndex;
    committedEnd = segments.getEndAddress();
    isDamaged = false;
    for (int segment : segments.listSegments()) {
      if (index.getLiveBytes(segment) == 0) {
        segments.deleteSegment(segment);
      }
    }
    for (long location : erasures.stream().sorted().toArray()) {
      segments.eraseRecord(location);
    }
    segments.syncFiles();
  }

  void verifyNextSegment() throws IOException {
    List<Integer> numbers = segments.listSegments();
    if (!numbers.isEmpty()) {
      int segment = numbers.get(scrubCount++ % numbers.size());
      int[] byteCount = {0};
      segments.scanSegment(
          segment, (entry, location) -> byteCount[0] += ValueSegments.getSize(location));
      checkIntegrity(byteCount[0] >= index.getLiveBytes(segment), "segment %d is damaged", segment);
    }
  }

  @Override
  public void close() throws IOException {
    segments.close();
  }

  private void writeRecord(Entry entry, ImmutableLongArray.Builder replaced) throws IOException {
    long position = ValueIndex.getPosition(entry.key());
    long location = entry.value() == null ? 0 : segments.appendEntry(entry);
    long[] bucket = index.getBucket(ValueIndex.getBucketIndex(position));
    for (int offset = ValueIndex.findOffset(bucket, position);
        offset < bucket.length && bucket[offset] == position;
        offset += 2) {
      if (readVerifiedEntry(bucket[offset + 1]).key().equals(entry.key())) {
        replaced.add(bucket[offset + 1]);
        nextIndex.replaceLocation(position, bucket[offset + 1], location);
        return;
      }
    }
    if (location != 0) {
      nextIndex.addLocation(position, location);
    }
  }

  private void compactSegments(ImmutableLongArray.Builder replaced) throws IOException {
    Set<Integer> selected = new HashSet<>(segments.listSegments());
    selected.removeIf(
        segment ->
            segment >= committedEnd / ValueSegments.SEGMENT_BYTES
                || (!isDamaged && nextIndex.getLiveBytes(segment) >= MIN_LIVE_BYTES));
    for (int bucketIndex = 0;
        !selected.isEmpty() && bucketIndex < ValueIndex.BUCKET_COUNT;
        bucketIndex++) {
      long[] bucket = nextIndex.getBucket(bucketIndex);
      for (int offset = 0; offset < bucket.length; offset += 2) {
        long location = bucket[offset + 1];
        if (selected.contains(ValueSegments.getSegment(location))) {
          replaced.add(location);
          nextIndex.replaceLocation(
              bucket[offset], location, segments.appendEntry(readVerifiedEntry(location)));
        }
      }
    }
  }

  private Entry readVerifiedEntry(long location) throws IOException {
    Entry entry = segments.readEntry(location);
    checkIntegrity(entry != null, "the record at location %d fails its checksum", location);
    return requireNonNull(entry);
  }

  private ByteString encodeManifest() throws IOException {
    ByteString.Output bytes = ByteString.newOutput();
    DataOutputStream output = new DataOutputStream(bytes);
    output.writeLong(segments.getEndAddress());
    output.writeLong(erasures.length());
    for (long location : erasures.toArray()) {
      output.writeLong(location);
    }
    for (int bucketIndex = 0; bucketIndex < ValueIndex.BUCKET_COUNT; bucketIndex++) {
      if (nextIndex.getDigest(bucketIndex) != 0) {
        output.writeLong(bucketIndex);
        output.writeLong(nextIndex.getDigest(bucketIndex));
      }
    }
    return bytes.toByteString();
  }

  private static long getBoundPosition(ByteString key) {
    int order = key.isEmpty() ? -1 : (key.byteAt(0) & 0xff) - TABLE_BYTE;
    if (order == 0) {
      return ValueIndex.getPosition(key);
    }
    return order < 0 ? 0 : -1;
  }

  /** Reads one position at a time, under the latest index. */
  private final class RangeScan extends AbstractIterator<Entry> {
    private final ByteString start;
    private final ByteString end;
    private final long lastPosition;
    private final Queue<Entry> entries =
        new PriorityQueue<>(1, (left, right) -> Overlay.compareKeys(left.key(), right.key()));
    private long position;
    private boolean isFinished;

    RangeScan(ByteString start, ByteString end) {
      this.start = start;
      this.end = end;
      position = getBoundPosition(start);
      lastPosition = getBoundPosition(end);
    }

    @Override
    protected @Nullable Entry computeNext() {
      try {
        while (entries.isEmpty() && !isFinished) {
          ValueIndex used = index;
          checkIntegrity(readPosition(used) || used != index, "a record fails its checksum");
        }
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
      return entries.isEmpty() ? endOfData() : entries.remove();
    }

    /** Advances past the next position or bucket; returns false if a record is unreadable. */
    private boolean readPosition(ValueIndex used) throws IOException {
      int bucketIndex = ValueIndex.getBucketIndex(position);
      long[] bucket = used.getBucket(bucketIndex);
      int offset = ValueIndex.findOffset(bucket, position);
      long found =
          offset < bucket.length
              ? bucket[offset]
              : ValueIndex.getPosition(ValueIndex.getLowKey(bucketIndex + 1)) - 1;
      int order = Long.compareUnsigned(found, lastPosition);
      for (; order <= 0 && offset < bucket.length && bucket[offset] == found; offset += 2) {
        Entry entry = segments.readEntry(bucket[offset + 1]);
        if (entry == null) {
          entries.clear();
          return false;
        }
        if (Overlay.compareKeys(entry.key(), start) >= 0
            && Overlay.compareKeys(entry.key(), end) < 0) {
          entries.add(entry);
        }
      }
      isFinished = order >= 0;
      position = found + 1;
      return true;
    }
  }
}
