package org.quorate.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.util.UUID;

/**
 * The 16 bits before the tag of a member's ID in an adopted generation: a hash of the generation
 * and the preceding bits. Unlike the tag, it can be checked without the member's subject. An ID of
 * another generation matches with a probability of 2^-16.
 */
public final class GenerationMark {
  private static final long MARK_MASK = 0xffffL << 32;
  private static final int MARK_END_BIT = 48;

  private final HashFunction hashFunction;

  /** Creates the mark of {@code scope}. */
  public GenerationMark(IdScope scope) {
    hashFunction =
        Hashing.sipHash24(Hashing.sha256().hashString(scope.getName(), UTF_8).asLong(), 1);
  }

  /** Returns whether {@code uuid} has this mark. */
  public boolean matchesUuid(UUID uuid) {
    long low = uuid.getLeastSignificantBits();
    return applyMark(uuid.getMostSignificantBits(), low) == low;
  }

  /**
   * Returns {@code low} with the mark of the UUID whose halves are {@code high} and {@code low}.
   */
  long applyMark(long high, long low) {
    long hash =
        hashFunction.newHasher().putLong(high).putLong(low >>> MARK_END_BIT).hash().asLong();
    return (low & ~MARK_MASK) | (hash & MARK_MASK);
  }
}
