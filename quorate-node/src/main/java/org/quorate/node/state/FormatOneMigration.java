package org.quorate.node.state;

import com.google.protobuf.ByteString;
import org.quorate.protocol.KeyLayout;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Records;
import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.Receipt;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.Row;

/** Translates the entries of a store of format 1, which named rows by the text of their keys. */
public final class FormatOneMigration {
  private FormatOneMigration() {}

  /** Returns the storage key that replaces {@code oldKey}. */
  public static ByteString migrateKey(ByteString oldKey) {
    if (NodeStore.Table.RECORDS.containsKey(oldKey)) {
      return createStorageKey(oldKey);
    }
    return NodeStore.Table.LOCKS.containsKey(oldKey)
        ? NodeStore.Table.LOCKS.createKey(NodeStore.getKeyNumber(oldKey), createStorageKey(oldKey))
        : oldKey;
  }

  /** Returns the value that replaces {@code oldValue} of {@code oldKey}. */
  public static ByteString migrateValue(ByteString oldKey, ByteString oldValue) {
    if (NodeStore.Table.RECORDS.containsKey(oldKey)) {
      Record.Builder record =
          NodeStore.parseValue(Record.parser(), oldValue).toBuilder()
              .setKey(NodeStore.getKeySuffix(oldKey));
      if (Keys.isReceiptKey(record.getKey())) {
        record.setValue(removeKeyList(record.getValue()));
      }
      return RecordCodec.encodeValue(record.build());
    }
    if (NodeStore.Table.LOCKS.containsKey(oldKey)
        && Keys.isReceiptKey(NodeStore.getKeySuffix(oldKey))) {
      // This lock has to install the same receipt that other owners have migrated.
      Row row = NodeStore.parseValue(Row.parser(), oldValue);
      Change.Replace replace = row.getLocks(0).getChange().getReplace();
      Change.Builder change =
          Change.newBuilder()
              .setReplace(replace.toBuilder().setValue(removeKeyList(replace.getValue())));
      return row.toBuilder()
          .setLocks(0, row.getLocks(0).toBuilder().setChange(change))
          .build()
          .toByteString();
    }
    return oldValue;
  }

  private static ByteString createStorageKey(ByteString oldKey) {
    return RecordCodec.createStorageKey(NodeStore.getKeySuffix(oldKey), KeyLayout.UNPARTITIONED);
  }

  private static ByteString removeKeyList(ByteString receipt) {
    return Receipt.newBuilder()
        .setAborted(Records.parseReceipt(receipt).getAborted())
        .build()
        .toByteString();
  }
}
