package org.quorate.protocol;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableList;
import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;

/**
 * Keys on the wire: a user's key in UTF-8; the byte 0xFF and a transaction ID for a receipt; or the
 * byte 0xFE, a position and a hash for a user's key without its text. UTF-8 has neither byte.
 */
public final class Keys {
  /** The length of an encoded transaction ID. */
  public static final int TRANSACTION_ID_BYTES = 16;

  /** The length of a result of {@link #computeKeyHash}. */
  public static final int KEY_HASH_BYTES = 16;

  /** Precedes the hex digits of a hashed key in the API. */
  public static final String HASHED_KEY_PREFIX = "\uDCFE";

  /**
   * These have no record. Their owners keep the copies of the network's floor, which cuts chains of
   * appends. Each lies in another quarter of the positions.
   */
  public static final ImmutableList<ByteString> FLOOR_KEYS =
      ImmutableList.of(
          ByteString.fromHex("fd00"), ByteString.fromHex("fd07"), ByteString.fromHex("fd01"));

  private static final BaseEncoding HEX = BaseEncoding.base16().lowerCase();
  private static final byte RECEIPT_MARKER = (byte) 0xff;
  private static final byte HASHED_KEY_MARKER = (byte) 0xfe;

  private static final int HASHED_KEY_BYTES = 1 + Long.BYTES + KEY_HASH_BYTES;

  private Keys() {}

  /** Returns the wire form of {@code key}, which may be a hashed key. */
  public static ByteString encodeKey(String key) {
    return key.startsWith(HASHED_KEY_PREFIX) && HEX.canDecode(key.substring(1))
        ? ByteString.copyFrom(
            Bytes.concat(new byte[] {HASHED_KEY_MARKER}, HEX.decode(key.substring(1))))
        : ByteString.copyFromUtf8(key);
  }

  /** The inverse of {@link #encodeKey}. */
  public static String decodeKey(ByteString key) {
    return isHashedKey(key)
        ? HASHED_KEY_PREFIX + HEX.encode(key.substring(1).toByteArray())
        : key.toStringUtf8();
  }

  /**
   * Returns the position of a receipt, a hashed key or a key in no partition. That of any other key
   * depends on the {@link KeyLayout}.
   */
  public static long computePosition(ByteString key) {
    checkArgument(Partitions.findPartition(key) == null, "a key in a partition needs a KeyLayout");
    return computeUnpartitionedPosition(key);
  }

  static long computeUnpartitionedPosition(ByteString key) {
    if (isHashedKey(key)) {
      return ByteBuffer.wrap(key.toByteArray()).getLong(1);
    }
    return Hashing.sipHash24().hashBytes(key.toByteArray()).asLong()
        >>> (Long.SIZE - Shards.POSITION_BITS);
  }

  /** Returns {@link KeyLayout#hashKey} of a key that has the same position in every layout. */
  public static ByteString hashKey(ByteString key) {
    return createHashedKey(computePosition(key), computeKeyHash(key));
  }

  /** Returns 16 bytes that identify a user's {@code key}. Its position does not. */
  public static ByteString computeKeyHash(ByteString key) {
    return isHashedKey(key)
        ? key.substring(HASHED_KEY_BYTES - KEY_HASH_BYTES)
        : ByteString.copyFrom(
            Hashing.sha256().hashBytes(key.toByteArray()).asBytes(), 0, KEY_HASH_BYTES);
  }

  /** Returns the hashed key with {@code position} and {@code hash}, which is padded with zeros. */
  public static ByteString createHashedKey(long position, ByteString hash) {
    ByteBuffer key = ByteBuffer.allocate(HASHED_KEY_BYTES).put(HASHED_KEY_MARKER).putLong(position);
    hash.copyTo(key);
    return ByteString.copyFrom(key.array());
  }

  /** Returns whether {@code key} has the form of a result of {@link #hashKey}. */
  public static boolean isHashedKey(ByteString key) {
    return key.size() == HASHED_KEY_BYTES
        && key.byteAt(0) == HASHED_KEY_MARKER
        && key.byteAt(1) >> (Byte.SIZE - (Long.SIZE - Shards.POSITION_BITS)) == 0;
  }

  /** Returns the key of the receipt of {@code transactionId}. */
  public static ByteString getReceiptKey(ByteString transactionId) {
    byte[] key = new byte[1 + transactionId.size()];
    key[0] = RECEIPT_MARKER;
    transactionId.copyTo(key, 1);
    return UnsafeByteOperations.unsafeWrap(key);
  }

  /** Returns whether {@code key} names a receipt. */
  public static boolean isReceiptKey(ByteString key) {
    return key.size() == 1 + TRANSACTION_ID_BYTES && key.byteAt(0) == RECEIPT_MARKER;
  }

  /** Returns whether {@code key} names the receipt of {@code transactionId}. */
  public static boolean isReceiptOf(ByteString key, ByteString transactionId) {
    return isReceiptKey(key) && key.substring(1).equals(transactionId);
  }

  /** Returns whether a member has created {@code transactionId}. */
  public static boolean isMemberId(ByteString transactionId) {
    return (transactionId.byteAt(6) >> 4 & 0xf) == TransactionIdTag.MEMBER_VERSION;
  }

  /** Returns the transaction ID in {@code receiptKey}. */
  public static ByteString getTransactionId(ByteString receiptKey) {
    return UnsafeByteOperations.unsafeWrap(receiptKey.substring(1).toByteArray());
  }

  /** Returns the network time at which {@code transactionId} was created. */
  public static long getCreationMillis(ByteString transactionId) {
    return Longs.fromByteArray(transactionId.toByteArray()) >>> 16;
  }
}
