package org.quorate.api;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import java.nio.ByteBuffer;
import java.util.Random;
import java.util.UUID;
import org.quorate.protocol.TransactionIdTag;

/**
 * Identifies a transaction across retries: a UUIDv7 in network time. An ID that a member has
 * created is a UUIDv8 with the same layout, and no one else can commit it.
 */
public record TransactionId(UUID uuid) {
  /**
   * Wraps a UUID.
   *
   * @throws IllegalArgumentException if {@code uuid} is not of version 7 or 8
   */
  public TransactionId {
    checkArgument(
        uuid.version() == 7 || uuid.version() == TransactionIdTag.MEMBER_VERSION,
        "transaction ID must be a version 7 UUID, got %s",
        uuid);
  }

  /**
   * Creates a portable ID for the time {@code epochMillis}. Prefer the client's methods, which know
   * the network and its time.
   */
  public static TransactionId create(long epochMillis, Random random) {
    return new TransactionId(TransactionIdTag.OFFLINE.drawUuid(epochMillis, random));
  }

  /** Returns whether a client with a member's credential created this ID. */
  public boolean belongsToMember() {
    return uuid.version() == TransactionIdTag.MEMBER_VERSION;
  }

  /** Returns the time in this ID, in milliseconds since 1970. */
  public long getCreationMillis() {
    return uuid.getMostSignificantBits() >>> 16;
  }

  /**
   * Parses the form that {@link #toString} returns, in either case.
   *
   * @throws IllegalArgumentException if {@code text} is not a version 7 UUID
   */
  public static TransactionId parse(String text) {
    checkArgument(
        text.matches("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}"),
        "transaction ID must be a version 7 UUID, got \"%s\"",
        text);
    return new TransactionId(UUID.fromString(text));
  }

  /** Returns the ID whose {@link #toByteArray} is {@code bytes}. */
  public static TransactionId fromByteArray(byte[] bytes) {
    checkArgument(bytes.length == 16, "transaction ID has %s bytes, expected 16", bytes.length);
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    return new TransactionId(new UUID(buffer.getLong(), buffer.getLong()));
  }

  /** Returns the 16 bytes of the UUID. */
  public byte[] toByteArray() {
    return Bytes.concat(
        Longs.toByteArray(uuid.getMostSignificantBits()),
        Longs.toByteArray(uuid.getLeastSignificantBits()));
  }

  @Override
  public String toString() {
    return uuid.toString();
  }
}
