package org.quorate.api;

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
}
