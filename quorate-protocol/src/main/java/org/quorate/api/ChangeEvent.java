package org.quorate.api;

import static com.google.common.base.Preconditions.checkState;

/**
 * One report of the change feed.
 *
 * @param kind what has happened
 * @param value a key, a key's hash or a shard's prefix, depending on {@code kind}
 */
public record ChangeEvent(Kind kind, String value) {
  /** In lower case, the name of a constant is the field of the event's JSON form. */
  public enum Kind {
    /** The key has a new version. */
    KEY,
    /** A key under any prefix is deleted. The value is its {@link HashedKeys#formatHash}. */
    KEY_HASH,
    /** The shard may have lost reported commits. All of its keys follow. */
    RESET,
    /** The shard has no quorum. A later poll reports its changes. */
    UNAVAILABLE
  }

  private static final int DIGEST_LENGTH = 32;

  /**
   * Returns the first 32 hex digits of the key's SHA-256, which are the same for its writes and its
   * deletion, in every network. Store each key under its digest to learn which one is deleted.
   *
   * @throws IllegalStateException if the event is about a shard
   */
  public String computeKeyDigest() {
    checkState(kind == Kind.KEY || kind == Kind.KEY_HASH, "an event of kind %s has no key", kind);
    String hash = kind == Kind.KEY ? HashedKeys.formatHash(value) : value;
    return hash.substring(hash.length() - DIGEST_LENGTH);
  }
}
