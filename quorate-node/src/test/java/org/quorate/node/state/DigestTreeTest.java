package org.quorate.node.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.Record;

class DigestTreeTest {
  private static final long MIDDLE = Shards.POSITION_LIMIT / 2;

  private final List<StoredRecord> rows = new ArrayList<>();
  private int scanCount;
  private final DigestTree tree =
      new DigestTree(
          (start, end, visitor) -> {
            scanCount++;
            listRows(start, end).forEach(visitor);
          });

  @Test
  void scansEachRangeOfLeafOnceAfterEachChange() {
    for (int index = 0; index < 20; index++) {
      addRow("key/" + index);
      scanCount = 0;

      for (long start : new long[] {0, MIDDLE, 0, MIDDLE}) {
        RowTotals totals = new RowTotals();
        tree.sumRows(start, start + MIDDLE, totals);
        List<StoredRecord> expectedRows = listRows(start, start + MIDDLE);
        assertThat(totals.getRowCount()).isEqualTo(expectedRows.size());
        assertThat(totals.getDigest())
            .isEqualTo(expectedRows.stream().mapToLong(StoredRecord::computeDigest).sum());
      }

      assertThat(scanCount).isEqualTo(2);
    }
  }

  private List<StoredRecord> listRows(long start, long end) {
    return rows.stream()
        .filter(row -> row.getPosition() >= start && row.getPosition() < end)
        .toList();
  }

  private void addRow(String key) {
    Record record = Record.newBuilder().setKey(ByteString.copyFromUtf8(key)).setVersion(1).build();
    StoredRecord row =
        new StoredRecord(
            RecordCodec.createStorageKey(record.getKey()), RecordCodec.encodeValue(record));
    rows.add(row);
    RowTotals change = new RowTotals();
    change.addRow(row, 1);
    tree.applyChange(row.getPosition(), change);
  }
}
