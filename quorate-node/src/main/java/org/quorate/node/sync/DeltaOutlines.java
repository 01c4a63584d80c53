package org.quorate.node.sync;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import org.quorate.node.state.LiveRow;
import org.quorate.node.state.RowStore;
import org.quorate.protocol.RecordLock;
import org.quorate.protocol.Records;
import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.DeltaReply;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.Row;

/**
 * Converts the rows of a page to and from <em>outlines</em>, which have a hash for the value of a
 * record, and no value in a write lock. A resumption and its handoff wait for their slowest source,
 * and usually have those values already.
 */
final class DeltaOutlines {
  private DeltaOutlines() {}

  /** Replaces the rows of {@code page} with their outlines, if values are most of a large page. */
  static void omitValues(DeltaReply.Builder page) {
    DeltaReply.Builder outlined = DeltaReply.newBuilder();
    page.getRowsList().forEach(row -> outlined.addOutlines(createOutline(row)));
    int pageBytes = page.build().getSerializedSize();
    if (pageBytes > CopyServer.SMALL_REPLY_BYTES
        && pageBytes > 2 * outlined.build().getSerializedSize()) {
      page.clearRows().addAllOutlines(outlined.getOutlinesList());
    }
  }

  /**
   * Returns {@code reply} as one page, which ends before the first of its pages for which {@code
   * store} needs an omitted value. Returns null if that is the first one.
   */
  static @Nullable DeltaReply restorePages(RowStore store, DeltaReply reply) {
    DeltaReply first = restoreRows(store, reply);
    if (first == null) {
      return null;
    }
    DeltaReply.Builder joined = first.toBuilder().clearFollowingPages();
    for (DeltaReply following : reply.getFollowingPagesList()) {
      DeltaReply page = restoreRows(store, following);
      if (page == null) {
        break;
      }
      joined.clearNextStart().clearNextStartAttemptId().mergeFrom(page);
    }
    return joined.build();
  }

  /**
   * Returns {@code page} with rows in place of its outlines, whose merge into {@code store} equals
   * that of the source's rows. Returns null if {@code store} needs an omitted value.
   */
  private static @Nullable DeltaReply restoreRows(RowStore store, DeltaReply page) {
    DeltaReply.Builder restored = page.toBuilder().clearOutlines();
    for (Row outline : page.getOutlinesList()) {
      if (needsValue(store.getRow(outline.getRecord().getKey()), outline)) {
        return null;
      }
      restored.addRows(
          outline.toBuilder().setRecord(Record.newBuilder().setKey(outline.getRecord().getKey())));
    }
    return restored.build();
  }

  private static Row createOutline(Row row) {
    Row.Builder outline = row.toBuilder().setRecord(hashValue(row.getRecord())).clearLocks();
    for (RecordLock lock : RecordLock.decodeAll(row.getLocksList())) {
      Change.Builder change = lock.getChange().toBuilder();
      RecordLock copy =
          change.hasReplace()
              ? lock.replaceChange(
                  change.setReplace(change.getReplace().toBuilder().clearValue()).build())
              : lock;
      outline.addLocks(copy.encodeForMerge());
    }
    return outline.build();
  }

  private static Record hashValue(Record record) {
    HashCode hash = Hashing.murmur3_128().hashBytes(record.getValue().asReadOnlyByteBuffer());
    return record.hasValue()
        ? record.toBuilder().setValue(ByteString.copyFrom(hash.asBytes())).build()
        : record;
  }

  private static Record removeValue(Record record) {
    return record.toBuilder().clearValue().build();
  }

  private static boolean needsValue(LiveRow local, Row outline) {
    for (RecordLock lock : RecordLock.decodeAll(outline.getLocksList())) {
      RecordLock held = local.getLock(lock.getAttemptId());
      if (lock.getChange().hasReplace()
          && (held == null || !held.hasChange())
          && !lock.isObsolete(local.getRecord())) {
        return true;
      }
    }
    Record source = outline.getRecord();
    Record own = hashValue(local.getStoredRecord());
    // The values order two records that are otherwise equal, and their hashes do not.
    return !Records.isNewer(removeValue(own), removeValue(source))
        && (Records.isNewer(source, own) || Records.isNewer(own, source));
  }
}
