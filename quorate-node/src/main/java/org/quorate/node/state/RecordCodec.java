package org.quorate.node.state;

import com.google.common.math.LongMath;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import org.quorate.protocol.KeyLayout;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Records;
import org.quorate.protocol.Shards;
import org.quorate.protocol.runtime.CorruptStoreException;
import org.quorate.protocol.wire.Receipt;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.Row;

/**
 * The stored form of committed records. docs/storage.md has the layout.
 *
 * <p>A user's record is stored under its hashed key, and holds the key's text only while it has a
 * value. An outcome is stored under its period, the first 32 bits of its position and the 96 bits
 * of its ID that the period and the UUID's version leave open.
 */
public final class RecordCodec {
  private static final int DROPPED_POSITION_BITS = Shards.POSITION_BITS - Shards.MAX_DEPTH;
  private static final int PACKED_ID_BYTES = 12;
  private static final long PERIOD_MILLIS_MASK = (1L << Region.PERIOD_SHIFT) - 1;

  /** The 4 bits of UUID version 7 and the 2 bits of its variant. Others take one more byte. */
  private static final int USUAL_ID_FORM = 7 << 2 | 2;

  // The flags below the timestamp of an outcome.
  private static final int PACKED_FLAG = 1;
  private static final int ABORTED_FLAG = 2;
  private static final int FLAG_BITS = 2;

  private RecordCodec() {}

  /** Returns the storage key of the record or receipt {@code key}. */
  public static ByteString createStorageKey(ByteString key, KeyLayout layout) {
    return createStorageKey(key, layout.computePosition(key));
  }

  /** Like the other overload, for a key that has the same position in every layout. */
  public static ByteString createStorageKey(ByteString key) {
    return createStorageKey(key, Keys.computePosition(key));
  }

  static ByteString createStorageKey(ByteString key, long position) {
    if (!Keys.isReceiptKey(key)) {
      return NodeStore.Table.RECORDS.createKey(position, Keys.computeKeyHash(key));
    }
    ByteBuffer id = ByteBuffer.wrap(key.toByteArray(), 1, Keys.TRANSACTION_ID_BYTES);
    long high = id.getLong();
    long low = id.getLong();
    long highBits = ((high >>> 16) & PERIOD_MILLIS_MASK) << 12 | (high & 0xfff);
    int form = (int) ((high >>> 12 & 0xf) << 2 | low >>> 62);
    ByteBuffer suffix = ByteBuffer.allocate(PACKED_ID_BYTES + (form == USUAL_ID_FORM ? 0 : 1));
    suffix.putInt((int) (highBits >>> 2)).putLong(highBits << 62 | (low << 2 >>> 2));
    if (suffix.hasRemaining()) {
      suffix.put((byte) form);
    }
    return NodeStore.Table.OUTCOMES.createKey(
        computeOutcomeNumber(
            Region.computePeriod(high >>> 16), computeStoredPosition(key, position)),
        UnsafeByteOperations.unsafeWrap(suffix.array()));
  }

  /** Returns the period of the record or receipt {@code key}. */
  public static int getPeriod(ByteString key) {
    return Keys.isReceiptKey(key)
        ? Region.computePeriod(Keys.getCreationMillis(Keys.getTransactionId(key)))
        : Region.RECORD_PERIOD;
  }

  /** Returns the position that orders {@code key} in the store. It is in the shard of the key. */
  public static long computeStoredPosition(ByteString key, long position) {
    return Keys.isReceiptKey(key)
        ? position >>> DROPPED_POSITION_BITS << DROPPED_POSITION_BITS
        : position;
  }

  /** Returns the stored value of {@code record}. */
  public static ByteString encodeValue(Record record) {
    ByteString key = record.getKey();
    if (Keys.isReceiptKey(key)) {
      ByteString packed = packOutcome(record);
      return unpackOutcome(key, packed).equals(record)
          ? packed
          : ByteString.copyFrom(new byte[1])
              .concat(record.toBuilder().clearKey().build().toByteString());
    }
    boolean keepsText = record.hasValue() && !Keys.isHashedKey(key);
    return (keepsText ? record : record.toBuilder().clearKey().build()).toByteString();
  }

  /** Encodes a {@link Row} that has {@code key} and one lock or register, without building it. */
  static ByteString encodeRow(ByteString key, int fieldNumber, MessageLite field) {
    int recordBytes = CodedOutputStream.computeBytesSize(Record.KEY_FIELD_NUMBER, key);
    byte[] row =
        new byte
            [CodedOutputStream.computeUInt32Size(Row.RECORD_FIELD_NUMBER, recordBytes)
                + recordBytes
                + CodedOutputStream.computeMessageSize(fieldNumber, field)];
    CodedOutputStream output = CodedOutputStream.newInstance(row);
    try {
      output.writeTag(Row.RECORD_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED);
      output.writeUInt32NoTag(recordBytes);
      output.writeBytes(Record.KEY_FIELD_NUMBER, key);
      output.writeMessage(fieldNumber, field);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return UnsafeByteOperations.unsafeWrap(row);
  }

  /** Returns the record of a stored entry. That of a tombstone has the hashed key. */
  public static Record decodeRecord(ByteString storageKey, ByteString value) {
    if (NodeStore.Table.OUTCOMES.containsKey(storageKey)) {
      return unpackOutcome(decodeReceiptKey(storageKey), value);
    }
    Record record = NodeStore.parseValue(Record.parser(), value);
    if (!record.getKey().isEmpty()) {
      return record;
    }
    ByteString hashedKey =
        Keys.createHashedKey(
            NodeStore.getKeyNumber(storageKey), NodeStore.getKeySuffix(storageKey));
    return record.toBuilder().setKey(hashedKey).build();
  }

  /** Returns the commit timestamp in the stored {@code value} of a user's record. */
  static long decodeTimestamp(ByteString value) {
    try {
      CodedInputStream input = value.newCodedInput();
      for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
        if (WireFormat.getTagFieldNumber(tag) == Record.TIMESTAMP_FIELD_NUMBER) {
          return input.readUInt64();
        }
        input.skipField(tag);
      }
      return 0;
    } catch (IOException exception) {
      throw new CorruptStoreException("a stored record does not parse", exception);
    }
  }

  /** Returns the storage key of the lock of {@code attemptId} on {@code key}. */
  public static ByteString createLockKey(long attemptId, ByteString key) {
    return NodeStore.Table.LOCKS.createKey(attemptId, createStorageKey(key));
  }

  /**
   * Returns the lowest storage key of {@code period} whose position is not below {@code position}.
   */
  static ByteString createBoundKey(int period, long position) {
    return period == Region.RECORD_PERIOD
        ? NodeStore.Table.RECORDS.createKey(position, ByteString.EMPTY)
        : NodeStore.Table.OUTCOMES.createKey(
            computeOutcomeNumber(period, position), ByteString.EMPTY);
  }

  static boolean isOutcomeKey(ByteString storageKey) {
    return NodeStore.Table.OUTCOMES.containsKey(storageKey)
        && storageKey.size() > Long.BYTES + PACKED_ID_BYTES;
  }

  static int decodePeriod(ByteString storageKey) {
    return NodeStore.Table.OUTCOMES.containsKey(storageKey)
        ? (int) (NodeStore.getKeyNumber(storageKey) >>> Shards.MAX_DEPTH)
        : Region.RECORD_PERIOD;
  }

  /** Returns the time in the transaction ID of the outcome {@code storageKey}. */
  static long decodeIdMillis(ByteString storageKey) {
    int offset = 1 + Long.BYTES;
    int firstBits =
        Ints.fromBytes(
            storageKey.byteAt(offset),
            storageKey.byteAt(offset + 1),
            storageKey.byteAt(offset + 2),
            storageKey.byteAt(offset + 3));
    return (decodePeriod(storageKey) - 1L) << Region.PERIOD_SHIFT
        | firstBits >>> (Integer.SIZE - Region.PERIOD_SHIFT);
  }

  static long decodePosition(ByteString storageKey) {
    long number = NodeStore.getKeyNumber(storageKey);
    return NodeStore.Table.OUTCOMES.containsKey(storageKey)
        ? (number & 0xffff_ffffL) << DROPPED_POSITION_BITS
        : number;
  }

  private static long computeOutcomeNumber(int period, long position) {
    return ((long) period << Shards.MAX_DEPTH)
        + LongMath.divide(position, 1L << DROPPED_POSITION_BITS, RoundingMode.CEILING);
  }

  private static ByteString decodeReceiptKey(ByteString storageKey) {
    ByteBuffer suffix = ByteBuffer.wrap(NodeStore.getKeySuffix(storageKey).toByteArray());
    long firstBits = suffix.getInt() & 0xffff_ffffL;
    long lastBits = suffix.getLong();
    long highBits = firstBits << 2 | lastBits >>> 62;
    long form = suffix.hasRemaining() ? suffix.get() : USUAL_ID_FORM;
    long millis = decodeIdMillis(storageKey);
    ByteBuffer id =
        ByteBuffer.allocate(Keys.TRANSACTION_ID_BYTES)
            .putLong(millis << 16 | form >>> 2 << 12 | (highBits & 0xfff))
            .putLong(form << 62 | (lastBits << 2 >>> 2));
    return Keys.getReceiptKey(UnsafeByteOperations.unsafeWrap(id.array()));
  }

  /**
   * Returns the timestamp's offset from the ID's time with the flags, the attempt, any fingerprint,
   * and after that any position of the first write and the prefixes of all writes.
   */
  private static ByteString packOutcome(Record record) {
    Receipt receipt = Records.parseReceipt(record);
    long offset = record.getTimestamp() - getIdTimestamp(record.getKey());
    long header =
        CodedOutputStream.encodeZigZag64(offset) << FLAG_BITS
            | PACKED_FLAG
            | (receipt.getAborted() ? ABORTED_FLAG : 0);
    long fingerprint = receipt.getRequestFingerprint();
    long position = fingerprint == 0 ? 0 : receipt.getFirstWritePosition();
    ByteString prefixes = position == 0 ? ByteString.EMPTY : receipt.getWritePrefixes();
    byte[] packed =
        new byte
            [CodedOutputStream.computeUInt64SizeNoTag(header)
                + prefixes.size()
                + (fingerprint == 0 ? 1 : position == 0 ? 2 : 3) * Long.BYTES];
    CodedOutputStream output = CodedOutputStream.newInstance(packed);
    try {
      output.writeUInt64NoTag(header);
      output.writeFixed64NoTag(record.getWriter());
      if (fingerprint != 0) {
        output.writeFixed64NoTag(fingerprint);
      }
      if (position != 0) {
        output.writeFixed64NoTag(position);
        output.writeRawBytes(prefixes);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return UnsafeByteOperations.unsafeWrap(packed);
  }

  private static Record unpackOutcome(ByteString key, ByteString value) {
    if (value.byteAt(0) == 0) {
      return NodeStore.parseValue(Record.parser(), value.substring(1)).toBuilder()
          .setKey(key)
          .build();
    }
    try {
      CodedInputStream input = value.newCodedInput();
      long header = input.readUInt64();
      long attemptId = input.readFixed64();
      Receipt receipt =
          Receipt.newBuilder()
              .setAborted((header & ABORTED_FLAG) != 0)
              .setRequestFingerprint(input.isAtEnd() ? 0 : input.readFixed64())
              .setFirstWritePosition(input.isAtEnd() ? 0 : input.readFixed64())
              .setWritePrefixes(value.substring(input.getTotalBytesRead()))
              .build();
      return Record.newBuilder()
          .setKey(key)
          .setVersion(1)
          .setTimestamp(getIdTimestamp(key) + CodedInputStream.decodeZigZag64(header >>> FLAG_BITS))
          .setWriter(attemptId)
          .setValue(receipt.toByteString())
          .build();
    } catch (IOException exception) {
      throw new CorruptStoreException("a stored outcome does not parse", exception);
    }
  }

  private static long getIdTimestamp(ByteString receiptKey) {
    return Keys.getCreationMillis(Keys.getTransactionId(receiptKey)) * 1_000;
  }
}
