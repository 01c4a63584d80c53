package org.quorate.client;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ListMultimap;
import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Partitions;
import org.quorate.protocol.Records;
import org.quorate.protocol.wire.Record;

/**
 * Merges the rows of an export with their {@link OrphanTombstones}, so that it names each key once.
 * Deletions and keys with {@code /~/} are therefore deferred until every tombstone is read.
 */
final class OrphanMerger implements AutoCloseable {
  private final BiConsumer<String, VersionedValue> consumer;
  private final BiConsumer<String, String> orphanListener;
  private final RecordSpool tombstones;
  private final RecordSpool liveRecords;
  private final RecordSpool omittedKeys;
  private final RecordSpool deletions;
  private long recordCount;

  /** {@code orphanListener} gets each exported key that has an orphan, and the orphan's key. */
  OrphanMerger(
      BiConsumer<String, VersionedValue> consumer,
      BiConsumer<String, String> orphanListener,
      Path temporaryDirectory) {
    this.consumer = consumer;
    this.orphanListener = orphanListener;
    tombstones = new RecordSpool(temporaryDirectory);
    liveRecords = new RecordSpool(temporaryDirectory);
    omittedKeys = new RecordSpool(temporaryDirectory);
    deletions = new RecordSpool(temporaryDirectory);
  }

  /**
   * Adds a page's selected {@code records}, all its tombstones with offsets as versions, and its
   * live keys that were not selected, whose orphans are no deletions.
   */
  void addPage(
      Map<String, VersionedValue> records,
      List<Record> pageTombstones,
      List<ByteString> pageOmittedKeys) {
    pageOmittedKeys.forEach(key -> omittedKeys.addRow(Record.newBuilder().setKey(key).build()));
    pageTombstones.forEach(tombstones::addRow);
    records.forEach(
        (key, value) -> {
          if (!value.isPresent()) {
            deletions.addRecord(key, value);
          } else if (key.contains(Partitions.SEPARATOR)) {
            liveRecords.addRecord(key, value);
          } else {
            emitRecord(key, value);
          }
        });
  }

  /** Passes the deferred records to the consumer, and returns the export's record count. */
  long finishExport() {
    HashBuckets.processBuckets(
        ImmutableList.of(tombstones, omittedKeys, liveRecords, deletions),
        HashBuckets.MAX_ROW_COUNT,
        parts -> mergeBucket(parts.get(0), parts.get(1), parts.get(2), parts.get(3)));
    return recordCount;
  }

  private void mergeBucket(
      RecordSpool tombstonePart,
      RecordSpool omittedPart,
      RecordSpool livePart,
      RecordSpool deletionPart) {
    ListMultimap<ByteString, Record> tombstonesByHash = ArrayListMultimap.create();
    replayRows(tombstonePart, tombstonesByHash::put);
    replayRows(omittedPart, (hash, row) -> tombstonesByHash.removeAll(hash));
    replayRows(livePart, (hash, row) -> mergeRow(row, tombstonesByHash.removeAll(hash)));
    replayRows(
        deletionPart,
        (hash, row) -> {
          List<Record> candidates = tombstonesByHash.get(hash);
          if (!candidates.isEmpty()
              && Collections.max(candidates, Comparator.comparingLong(Record::getTimestamp))
                  .getKey()
                  .equals(row.getKey())) {
            mergeRow(row, candidates);
          }
        });
  }

  private static void replayRows(RecordSpool spool, BiConsumer<ByteString, Record> listener) {
    spool.replayRows(row -> listener.accept(Keys.computeKeyHash(row.getKey()), row));
  }

  private void mergeRow(Record row, List<Record> keyTombstones) {
    String key = Keys.decodeKey(row.getKey());
    long version = row.getVersion();
    for (Record tombstone : keyTombstones) {
      if (!tombstone.getKey().equals(row.getKey())) {
        version = OrphanTombstones.addOffset(version, tombstone.getVersion());
        orphanListener.accept(key, Keys.decodeKey(tombstone.getKey()));
      }
    }
    emitRecord(key, Records.toVersionedValue(row.toBuilder().setVersion(version).build()));
  }

  private void emitRecord(String key, VersionedValue value) {
    recordCount++;
    consumer.accept(key, value);
  }

  @Override
  public void close() {
    tombstones.close();
    liveRecords.close();
    omittedKeys.close();
    deletions.close();
  }
}
