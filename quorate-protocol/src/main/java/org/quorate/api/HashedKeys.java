package org.quorate.api;

import static com.google.common.base.Preconditions.checkArgument;

import org.quorate.protocol.KeyLayout;
import org.quorate.protocol.Keys;

/**
 * Names of deleted records. A store keeps no text of a deleted key, so an export gives its hashed
 * key, which an import accepts. A hashed key starts with an unpaired surrogate, so it equals no
 * real key; {@link #formatHash} gives a form that can be saved as text.
 */
public final class HashedKeys {
  private HashedKeys() {}

  /**
   * Returns the hashed key of {@code key} in a network without partitions. Unless {@code key}
   * contains {@code /~/}, it is the same in every network. Idempotent.
   */
  public static String hashKey(String key) {
    return KeyLayout.UNPARTITIONED.hashKey(key);
  }

  /** Returns the hashed key of {@code key} in the network of {@code invite}. Idempotent. */
  public static String hashKey(String key, Invite invite) {
    return KeyLayout.fromGenesis(invite.getGenesis()).hashKey(key);
  }

  /** Returns whether {@code key} is a hashed key. */
  public static boolean isHashedKey(String key) {
    return key.startsWith(Keys.HASHED_KEY_PREFIX) && Keys.isHashedKey(Keys.encodeKey(key));
  }

  /** Returns 48 hex digits, of which the last 32 are the start of the key's SHA-256. */
  public static String formatHash(String key) {
    return hashKey(key).substring(Keys.HASHED_KEY_PREFIX.length());
  }

  /**
   * Returns the hashed key for a result of {@link #formatHash}.
   *
   * @throws IllegalArgumentException if {@code hash} has another form
   */
  public static String parseHash(String hash) {
    String key = Keys.HASHED_KEY_PREFIX + hash;
    checkArgument(isHashedKey(key), "expected the 48 lowercase hex digits of a key hash");
    return key;
  }
}
