package org.quorate.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Principal;

/**
 * The last 24 bits of a transaction ID: a hash of its other bits and of where the ID may commit.
 * That leaves 50 random bits for each millisecond. An ID from another source matches a tag with a
 * probability of 2^-24. A member's tag also covers its subject, has 32 bits, and is checked by the
 * owners.
 */
public final class TransactionIdTag {
  /** Which clock has dated an ID that has a tag. The 12 bits after the version record it. */
  public enum TimeSource {
    /** Network time. The 12 bits are random, and below those of the other sources. */
    NETWORK(0xffd),
    /** A local clock. No client commits the ID before network time has reached its date. */
    LOCAL(0xffe),
    /**
     * The local clock of a release before 0.3.0. That release committed the ID whatever its date.
     */
    UNCHECKED_LOCAL(0xfff);

    private final long field;

    TimeSource(long field) {
      this.field = field;
    }
  }

  /** The tag of an ID that was created without an invite. */
  public static final TransactionIdTag OFFLINE =
      new TransactionIdTag("offline", /* isMember= */ false);

  /** The UUID version of a member's IDs. */
  public static final int MEMBER_VERSION = 8;

  private static final long TIME_SOURCE_MASK = 0xfff;

  private final String scope;
  private final long scopeHash;
  private final int version;
  private final long tagMask;
  private final HashFunction hashFunction;
  private final @Nullable GenerationMark mark;

  private TransactionIdTag(String scope, boolean isMember) {
    this(scope, isMember, /* mark= */ null);
  }

  private TransactionIdTag(String scope, boolean isMember, @Nullable GenerationMark mark) {
    this.scope = scope;
    this.mark = mark;
    scopeHash = Hashing.sha256().hashString(scope, UTF_8).asLong();
    version = isMember ? MEMBER_VERSION : 7;
    tagMask = isMember ? 0xffff_ffffL : 0xff_ffffL;
    hashFunction = isMember ? Hashing.sipHash24(scopeHash, 0) : Hashing.farmHashFingerprint64();
  }

  /** Returns the tag of an ID that only the client that created it may commit. */
  public static TransactionIdTag createBoundTag(String networkId) {
    return new TransactionIdTag("bound " + networkId, /* isMember= */ false);
  }

  /** Returns the tag of an ID that every client of the network may commit. */
  public static TransactionIdTag createPortableTag(String networkId) {
    return new TransactionIdTag("portable " + networkId, /* isMember= */ false);
  }

  /** Returns this tag, narrowed to the subject of {@code principal} if that is a member. */
  public TransactionIdTag restrictTo(Principal principal) {
    return principal.isMember()
        ? new TransactionIdTag(scope + " member " + principal.subject(), /* isMember= */ true)
        : this;
  }

  /**
   * Returns this tag, whose new UUIDs have the {@link GenerationMark} of {@code idScope} if they
   * are a member's and that generation is adopted. It still matches the UUIDs without the mark.
   */
  public TransactionIdTag withGenerationMark(IdScope idScope) {
    return version == MEMBER_VERSION && idScope.isAdopted()
        ? new TransactionIdTag(scope, /* isMember= */ true, new GenerationMark(idScope))
        : this;
  }

  /** Returns whether a {@link GenerationMark} leaves only 26 random bits in a new UUID. */
  public boolean hasGenerationMark() {
    return mark != null;
  }

  /** Returns a random UUID with this tag and the time {@code epochMillis}. */
  public UUID drawUuid(long epochMillis, Random random) {
    return drawUuid(epochMillis, TimeSource.NETWORK, random);
  }

  /** Like the other overload, for a time from {@code source}. */
  public UUID drawUuid(long epochMillis, TimeSource source, Random random) {
    long bits = random.nextLong();
    long field =
        source == TimeSource.NETWORK
            ? Math.min(bits & TIME_SOURCE_MASK, source.field)
            : source.field;
    long high = epochMillis << 16 | (long) version << 12 | field;
    long low = bits >>> 2 | Long.MIN_VALUE;
    return applyTag(high, mark == null ? low : mark.applyMark(high, low));
  }

  /** Returns which clock has dated {@code uuid}, which has a tag. */
  public static TimeSource getTimeSource(UUID uuid) {
    long field = uuid.getMostSignificantBits() & TIME_SOURCE_MASK;
    if (field <= TimeSource.NETWORK.field) {
      return TimeSource.NETWORK;
    }
    return field == TimeSource.LOCAL.field ? TimeSource.LOCAL : TimeSource.UNCHECKED_LOCAL;
  }

  /** Returns whether {@code uuid} has one of {@code tags}. */
  public static boolean matchesAny(List<TransactionIdTag> tags, UUID uuid) {
    for (int index = 0; index < tags.size(); index++) {
      if (tags.get(index).matchesUuid(uuid)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether {@code uuid} has this tag. */
  public boolean matchesUuid(UUID uuid) {
    return uuid.version() == version
        && uuid.equals(applyTag(uuid.getMostSignificantBits(), uuid.getLeastSignificantBits()));
  }

  private UUID applyTag(long high, long low) {
    long untagged = low & ~tagMask;
    byte[] input =
        ByteBuffer.allocate(24).putLong(scopeHash).putLong(high).putLong(untagged).array();
    return new UUID(high, untagged | (hashFunction.hashBytes(input).asLong() & tagMask));
  }
}
