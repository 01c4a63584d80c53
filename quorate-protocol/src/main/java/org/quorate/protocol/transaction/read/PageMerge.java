package org.quorate.protocol.transaction.read;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.quorate.api.Limits;
import org.quorate.api.RecordPage;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.KeyLayout;
import org.quorate.protocol.Keys;
import org.quorate.protocol.PageRequest;
import org.quorate.protocol.Partitions;
import org.quorate.protocol.Records;
import org.quorate.protocol.wire.ListReply;
import org.quorate.protocol.wire.ListedRecord;
import org.quorate.protocol.wire.Record;

/**
 * Combines a quorum's pages with the downloaded values. A key is <em>unsettled</em> if it has a
 * lock, or if those differ on it. It then needs a read of its own at the page's timestamp.
 */
final class PageMerge {
  private static final Comparator<ByteString> KEY_ORDER =
      ByteString.unsignedLexicographicalComparator();

  private final PageRequest request;
  private final ByteString partition;

  // By hashed key.
  private final NavigableMap<ByteString, Record> records = new TreeMap<>(KEY_ORDER);
  private final NavigableMap<ByteString, ByteString> unsettledKeys = new TreeMap<>(KEY_ORDER);

  /** The hashed key before which the page ends, or empty at the end of the partition. */
  private ByteString end = ByteString.EMPTY;

  /** Each of {@code replies} is an outline, or has the digest of {@code download}. */
  PageMerge(PageRequest request, ListReply download, List<ListReply> replies) {
    this.request = request;
    partition = Keys.encodeKey(request.partition());
    for (ListedRecord listed : download.getRecordsList()) {
      putRecord(
          Record.newBuilder()
              .setKey(partition.concat(listed.getKeySuffix()))
              .setVersion(listed.getVersion())
              .setValue(listed.getValue())
              .build());
    }
    for (ListReply reply : replies) {
      reply.getLockedKeySuffixesList().forEach(this::addUnsettledKey);
      if (!reply.getDigest().equals(download.getDigest())) {
        Sets.symmetricDifference(
                ImmutableSet.copyOf(
                    Lists.transform(download.getRecordsList(), Partitions::outlineRecord)),
                ImmutableSet.copyOf(reply.getRecordsList()))
            .forEach(listed -> addUnsettledKey(listed.getKeySuffix()));
      }
    }
    endBefore(download.getEnd());
    replies.forEach(reply -> endBefore(reply.getEnd()));
    limitUnsettledKeys(Limits.MAX_RECORD_COUNT);
  }

  List<ByteString> getUnsettledKeys() {
    return ImmutableList.copyOf(unsettledKeys.values());
  }

  /** Shortens the page to at most {@code maxCount} unsettled keys, which must be positive. */
  void limitUnsettledKeys(int maxCount) {
    if (unsettledKeys.size() > maxCount) {
      endBefore(ImmutableList.copyOf(unsettledKeys.keySet()).get(maxCount));
    }
  }

  /**
   * Adds a snapshot of the unsettled keys, which may be later than the page's {@code timestamp}. A
   * record above that timestamp ends the page, or is a page of its own.
   */
  void settleKeys(Map<ByteString, Record> snapshot, long timestamp) {
    snapshot.values().forEach(this::putRecord);
    for (Record record : snapshot.values()) {
      if (record.getTimestamp() > timestamp) {
        ByteString hashedKey = KeyLayout.PARTITIONED.hashKey(record.getKey());
        endBefore(hashedKey.equals(request.getStart()) ? computeSuccessor(hashedKey) : hashedKey);
      }
    }
  }

  /** Returns the page, once it has no unsettled key or {@link #settleKeys} has run. */
  RecordPage buildPage() {
    Map<String, VersionedValue> page = new LinkedHashMap<>();
    int byteCount = 0;
    for (Map.Entry<ByteString, Record> entry :
        Maps.filterValues(records, Record::hasValue).entrySet()) {
      if (page.size() == request.limit() || byteCount >= PageRequest.MAX_PAGE_BYTES) {
        return new RecordPage(page, PageRequest.formatCursor(entry.getKey()));
      }
      Record record = entry.getValue();
      page.put(record.getKey().toStringUtf8(), Records.toVersionedValue(record));
      byteCount += record.getKey().size() + record.getValue().size();
    }
    return new RecordPage(page, end.isEmpty() ? null : PageRequest.formatCursor(end));
  }

  private void putRecord(Record record) {
    records.put(KeyLayout.PARTITIONED.hashKey(record.getKey()), record);
  }

  private void addUnsettledKey(ByteString suffix) {
    ByteString key = partition.concat(suffix);
    unsettledKeys.put(KeyLayout.PARTITIONED.hashKey(key), key);
  }

  private void endBefore(ByteString hashedKey) {
    if (!hashedKey.isEmpty() && (end.isEmpty() || KEY_ORDER.compare(hashedKey, end) < 0)) {
      end = hashedKey;
      records.tailMap(end).clear();
      unsettledKeys.tailMap(end).clear();
    }
  }

  /** The first byte of a hashed key keeps the length of the sum. */
  private static ByteString computeSuccessor(ByteString hashedKey) {
    return ByteString.copyFrom(
        new BigInteger(hashedKey.toByteArray()).add(BigInteger.ONE).toByteArray());
  }
}
