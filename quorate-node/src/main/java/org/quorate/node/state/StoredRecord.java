package org.quorate.node.state;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.WireFormat;
import org.quorate.protocol.wire.Record;

/** A committed record or outcome as a scan finds it, parsed on demand. */
public record StoredRecord(ByteString storageKey, ByteString storageValue) {
  /** The first byte of a stored value that has its key, which a tombstone omits. */
  private static final byte KEY_TAG =
      Record.KEY_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;

  /** Returns the position that orders the record in the store. */
  public long getPosition() {
    return RecordCodec.decodePosition(storageKey);
  }

  public int getPeriod() {
    return RecordCodec.decodePeriod(storageKey);
  }

  public int getByteCount() {
    return storageKey.size() + storageValue.size();
  }

  boolean isTombstone() {
    return (storageValue.isEmpty() || storageValue.byteAt(0) != KEY_TAG)
        && getPeriod() == Region.RECORD_PERIOD
        && !NodeStore.parseValue(Record.parser(), storageValue).hasValue();
  }

  /** Returns a hash that is equal on all owners that hold the same version. */
  public long computeDigest() {
    byte[] bytes = new byte[getByteCount()];
    storageKey.copyTo(bytes, 0);
    storageValue.copyTo(bytes, storageKey.size());
    return Hashing.farmHashFingerprint64().hashBytes(bytes).asLong();
  }

  /** Returns the record. That of a tombstone has the hashed key. */
  public Record parseRecord() {
    return RecordCodec.decodeRecord(storageKey, storageValue);
  }
}
