package org.quorate.node.state;

/** The sum of the digests of some rows, their number and their stored size. */
public class RowTotals {
  long digest;
  long byteCount;
  long tombstoneBytes;
  int rowCount;

  /** An upper bound of the records' commit timestamps. The removal of a row does not lower it. */
  long maxTimestamp;

  RowTotals() {}

  public long getDigest() {
    return digest;
  }

  public long getByteCount() {
    return byteCount;
  }

  public long getTombstoneBytes() {
    return tombstoneBytes;
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Adds {@code row} if {@code sign} is 1, and removes it if {@code sign} is -1. */
  final void addRow(StoredRecord row, int sign) {
    digest += sign * row.computeDigest();
    byteCount += (long) sign * row.getByteCount();
    tombstoneBytes += row.isTombstone() ? (long) sign * row.getByteCount() : 0;
    rowCount += sign;
    if (sign > 0 && row.getPeriod() == Region.RECORD_PERIOD) {
      maxTimestamp = Math.max(maxTimestamp, RecordCodec.decodeTimestamp(row.storageValue()));
    }
  }

  final void addTotals(RowTotals other) {
    digest += other.digest;
    byteCount += other.byteCount;
    tombstoneBytes += other.tombstoneBytes;
    rowCount += other.rowCount;
    maxTimestamp = Math.max(maxTimestamp, other.maxTimestamp);
  }
}
