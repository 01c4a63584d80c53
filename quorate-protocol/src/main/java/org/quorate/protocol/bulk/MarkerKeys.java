package org.quorate.protocol.bulk;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.ByteString;
import org.quorate.protocol.Keys;

/**
 * The hashed keys of the tombstones that mark an import's unmatched deletions. Their hashes end
 * with a constant, so exports and imports recognize them in any layout.
 */
public final class MarkerKeys {
  private static final ByteString SUFFIX = ByteString.copyFrom("deletion", US_ASCII);

  private MarkerKeys() {}

  /** Returns the key at {@code position} for the marker whose name has the hash {@code digest}. */
  public static ByteString createKey(long position, ByteString digest) {
    return Keys.createHashedKey(
        position, digest.substring(0, Keys.KEY_HASH_BYTES - SUFFIX.size()).concat(SUFFIX));
  }

  /** Returns whether {@code key} is a result of {@link #createKey}. */
  public static boolean isMarkerKey(ByteString key) {
    return Keys.isHashedKey(key) && key.endsWith(SUFFIX);
  }
}
