package org.quorate.node.state;

/** The sum of the digests of some rows, their number and their stored size. */
public class RowTotals {
  long digest;
  long byteCount;
  int rowCount;

  RowTotals() {}

  public long getDigest() {
    return digest;
  }

  public long getByteCount() {
    return byteCount;
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Adds {@code row} if {@code sign} is 1, and removes it if {@code sign} is -1. */
  final void addRow(StoredRecord row, int sign) {
    digest += sign * row.computeDigest();
    byteCount += (long) sign * row.getByteCount();
    rowCount += sign;
  }

  final void addTotals(RowTotals other) {
    digest += other.digest;
    byteCount += other.byteCount;
    rowCount += other.rowCount;
  }
}
