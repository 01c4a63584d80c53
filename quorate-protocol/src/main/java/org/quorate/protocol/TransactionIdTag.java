package org.quorate.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.util.Random;
import java.util.UUID;

/**
 * The last 24 bits of a transaction ID: a hash of its other bits and of where the ID may commit.
 * That leaves 50 random bits for each millisecond. An ID from another source matches a tag with a
 * probability of 2^-24.
 */
public final class TransactionIdTag {
  /** The tag of an ID that was created without an invite. */
  public static final TransactionIdTag OFFLINE = new TransactionIdTag("offline");

  private static final long TAG_MASK = 0xff_ffff;

  private final long scopeHash;

  private TransactionIdTag(String scope) {
    scopeHash = Hashing.sha256().hashString(scope, UTF_8).asLong();
  }

  /** Returns the tag of an ID that only the client that created it may commit. */
  public static TransactionIdTag createBoundTag(String networkId) {
    return new TransactionIdTag("bound " + networkId);
  }

  /** Returns the tag of an ID that every client of the network may commit. */
  public static TransactionIdTag createPortableTag(String networkId) {
    return new TransactionIdTag("portable " + networkId);
  }

  /** Returns a random UUIDv7 with this tag and the time {@code epochMillis}. */
  public UUID drawUuid(long epochMillis, Random random) {
    long bits = random.nextLong();
    long high = epochMillis << 16 | 0x7000 | (bits & 0xfff);
    return applyTag(high, bits >>> 2 | Long.MIN_VALUE);
  }

  /** Returns whether {@code uuid} has this tag. */
  public boolean matchesUuid(UUID uuid) {
    return uuid.equals(applyTag(uuid.getMostSignificantBits(), uuid.getLeastSignificantBits()));
  }

  private UUID applyTag(long high, long low) {
    long untagged = low & ~TAG_MASK;
    byte[] input =
        ByteBuffer.allocate(24).putLong(scopeHash).putLong(high).putLong(untagged).array();
    long hash = Hashing.farmHashFingerprint64().hashBytes(input).asLong();
    return new UUID(high, untagged | (hash & TAG_MASK));
  }
}
