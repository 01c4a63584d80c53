package org.quorate.node.state;

import java.util.LinkedHashMap;
import java.util.Map;
import org.quorate.protocol.HeapLimits;
import org.quorate.protocol.LargeValues;
import org.quorate.protocol.wire.Record;

/**
 * Bounds the large values that rows hold. One task may name more of them than fit the heap, so the
 * oldest is dropped at once, even from a locked row, and is read again when it is needed.
 *
 * <p>Invariant: the record of a row is the stored one.
 */
final class LargeRecordCache {
  private static final int MAX_BYTES = HeapLimits.scaleBytes(8 << 20);

  private final RecordTable table;

  /** Oldest first. */
  private final Map<LiveRow, Integer> valueBytesByRow = new LinkedHashMap<>();

  private long byteCount;

  LargeRecordCache(RecordTable table) {
    this.table = table;
  }

  /** Reads the stored record into {@code row}, and returns it. */
  Record loadRecord(LiveRow row) {
    return setRecord(row, table.readRecord(row.storageKey));
  }

  /** Gives {@code row} the stored record {@code stored}, and returns it under the row's key. */
  Record setRecord(LiveRow row, Record stored) {
    removeRow(row);
    Record record = RowStore.replaceKey(stored, row.key);
    row.cachedRecord = record;
    int valueBytes = record.getValue().size();
    if (valueBytes > LargeValues.MAX_INLINE_BYTES) {
      valueBytesByRow.put(row, valueBytes);
      byteCount += valueBytes;
    }
    while (byteCount > MAX_BYTES) {
      removeRow(valueBytesByRow.keySet().iterator().next());
    }
    return record;
  }

  /** Drops the record of {@code row} if it is large. */
  void removeRow(LiveRow row) {
    // The first identity hash of a row is a call into the JVM.
    Integer valueBytes = valueBytesByRow.isEmpty() ? null : valueBytesByRow.remove(row);
    if (valueBytes != null) {
      byteCount -= valueBytes;
      row.cachedRecord = null;
    }
  }
}
