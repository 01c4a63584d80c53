package org.quorate.node.state;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.quorate.api.Limits;
import org.quorate.protocol.Keys;
import org.quorate.protocol.PageRequest;
import org.quorate.protocol.Partitions;
import org.quorate.protocol.wire.ListReply;
import org.quorate.protocol.wire.ListRequest;
import org.quorate.protocol.wire.ListedRecord;
import org.quorate.protocol.wire.Record;

/** Reads this node's page of a partition: its committed records, and the keys that have locks. */
public final class PartitionScan {
  /** Bounds the scan of tombstones, and of other keys in the partition's range. */
  private static final int MAX_SKIPPED_BYTES = 512 * 1024;

  private static final int DIGEST_BYTES = 16;

  private final RowStore rows;
  private final ListRequest request;
  private final ListReply.Builder page = ListReply.newBuilder();
  private final Hasher digest = Hashing.sha256().newHasher();
  private int pageBytes;
  private int skippedBytes;

  private PartitionScan(RowStore rows, ListRequest request) {
    this.rows = rows;
    this.request = request;
  }

  /**
   * Returns the page of the valid {@code request} within {@code region}, with its values and the
   * latest timestamp of its records, tombstones and locks.
   */
  public static ListReply.Builder readPage(
      NodeStore store, RowStore rows, ListRequest request, Region region) {
    PartitionScan scan = new PartitionScan(rows, request);
    scan.addRecords(store, region.end());
    scan.addLocks(region);
    return scan.page;
  }

  private void addRecords(NodeStore store, long endPosition) {
    PageBoundary boundary = new PageBoundary(endPosition, () -> skippedBytes >= MAX_SKIPPED_BYTES);
    store.scanKeys(
        RecordCodec.createStorageKey(request.getStart()),
        RecordCodec.createBoundKey(Region.RECORD_PERIOD, endPosition),
        (key, value) -> {
          StoredRecord stored = new StoredRecord(key, value);
          return boundary.admitRow(stored.getPosition()) && addRecord(stored);
        });
    if (page.getEnd().isEmpty() && boundary.getEnd() % Partitions.POSITION_COUNT != 0) {
      page.setEnd(Keys.createHashedKey(boundary.getEnd(), ByteString.EMPTY));
    }
    page.setDigest(ByteString.copyFrom(digest.hash().asBytes(), 0, DIGEST_BYTES));
  }

  /** Returns false if the page ends before {@code stored}. */
  private boolean addRecord(StoredRecord stored) {
    Record record = stored.parseRecord();
    ByteString key = record.getKey();
    if (!key.startsWith(request.getPartition())) {
      skippedBytes += stored.getByteCount();
    } else if (page.getRecordsCount() == request.getLimit()
        || pageBytes >= PageRequest.MAX_PAGE_BYTES) {
      page.setEnd(rows.getLayout().hashKey(key));
      return false;
    } else {
      ListedRecord listed =
          ListedRecord.newBuilder()
              .setKeySuffix(key.substring(request.getPartition().size()))
              .setVersion(record.getVersion())
              .setValue(record.getValue())
              .build();
      page.addRecords(listed);
      digest.putInt(listed.getSerializedSize()).putBytes(listed.toByteArray());
      pageBytes += key.size() + record.getValue().size();
    }
    addTimestamp(key, record.getTimestamp());
    return true;
  }

  private void addLocks(Region region) {
    NavigableMap<ByteString, LiveRow> lockedRows =
        new TreeMap<>(ByteString.unsignedLexicographicalComparator());
    for (LiveRow row : rows.getPendingRows(region.start(), region.end())) {
      if (!Keys.isReceiptKey(row.key)) {
        lockedRows.put(rows.getLayout().hashKey(row.key), row);
      }
    }
    if (!page.getEnd().isEmpty()) {
      lockedRows.tailMap(page.getEnd()).clear();
    }
    for (LiveRow row : lockedRows.tailMap(request.getStart()).values()) {
      addTimestamp(row.key, row.findLatestTimestamp(/* ignoredAttemptId= */ 0));
      // A lock under a hashed key cannot insert, so it matters only if the store has the text.
      ByteString key =
          Keys.isHashedKey(row.key) ? rows.getTable().readRecord(row.storageKey).getKey() : row.key;
      // The reader ends its page before the first locked key that one snapshot has no room for.
      if (key.startsWith(request.getPartition())
          && page.getLockedKeySuffixesCount() <= Limits.MAX_RECORD_COUNT) {
        page.addLockedKeySuffixes(key.substring(request.getPartition().size()));
      }
    }
  }

  /** A hashed key may belong to the partition. */
  private void addTimestamp(ByteString key, long timestamp) {
    if (Keys.isHashedKey(key) || key.startsWith(request.getPartition())) {
      page.setLatestTimestamp(Math.max(page.getLatestTimestamp(), timestamp));
    }
  }
}
