package org.quorate.api;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import com.google.common.collect.Iterables;
import java.util.Arrays;
import java.util.Set;
import org.quorate.protocol.KeyLayout;

/** Size limits of keys, values and transactions. */
public final class Limits {
  /** The longest key, in UTF-8 bytes. */
  public static final int MAX_KEY_BYTES = 512;

  /** The largest value. */
  public static final int MAX_VALUE_BYTES = 256 * 1024;

  /** The most records in one transaction or snapshot. */
  public static final int MAX_RECORD_COUNT = 64;

  /** The most records in one stale snapshot. */
  public static final int MAX_STALE_RECORD_COUNT = 1_024;

  /** The largest sum of the values in one snapshot. Only a stale one can reach it. */
  public static final int MAX_SNAPSHOT_BYTES = MAX_RECORD_COUNT * MAX_VALUE_BYTES;

  /** The largest sum of the keys and values that one transaction writes. */
  public static final int MAX_TRANSACTION_BYTES = 1024 * 1024;

  /**
   * The largest sum of the resulting values of the records that one transaction appends to, and
   * also reads or expects a version of. Such an append rewrites its whole record.
   */
  public static final int MAX_CHECKED_APPEND_BYTES = 12 * 1024 * 1024;

  /**
   * The highest version that an import or a write may ask for. It is also the highest that commits
   * reach, so every export can be imported. No commit follows it.
   */
  public static final long MAX_IMPORTED_VERSION = (1L << 62) + (1L << 61) + 1;

  /** The most records in one page of a partition. */
  public static final int MAX_PAGE_RECORD_COUNT = 1_000;

  /** The most open watches of one client. */
  public static final int MAX_WATCH_COUNT = 20_000;

  private Limits() {}

  /**
   * Checks the key, version and value of a record to import.
   *
   * @throws IllegalArgumentException if one of them breaks a limit
   */
  public static void checkImportedRecord(String key, VersionedValue record) {
    checkKey(key);
    checkHashedKeyUse(key, !record.isPresent());
    checkArgument(record.getVersion() >= 0, "version %s is negative", record.getVersion());
    checkArgument(
        record.getSize() <= MAX_VALUE_BYTES,
        "value has %s bytes; the limit is %s",
        record.getSize(),
        MAX_VALUE_BYTES);
  }

  static void checkRequestedVersion(String name, long version) {
    checkArgument(
        version >= 0 && version <= MAX_IMPORTED_VERSION,
        "%s %s is outside [0, %s]",
        name,
        version,
        MAX_IMPORTED_VERSION);
  }

  static void checkHashedKeyUse(String key, boolean isDeletion) {
    checkArgument(
        isDeletion || !HashedKeys.isHashedKey(key), "a key hash names only a deleted record");
  }

  /**
   * Checks that {@code keys}, which are those of one transaction, name distinct records.
   *
   * @throws IllegalArgumentException if {@code keys} has both a key and its hashed key
   */
  public static void checkDistinctRecords(Set<String> keys) {
    checkDistinctRecords(keys, KeyLayout.values());
  }

  static void checkDistinctRecords(Set<String> keys, KeyLayout... layouts) {
    if (Iterables.any(keys, HashedKeys::isHashedKey)) {
      for (String key : keys) {
        checkArgument(
            HashedKeys.isHashedKey(key)
                || Arrays.stream(layouts).noneMatch(layout -> keys.contains(layout.hashKey(key))),
            "the transaction names \"%s\" by both its key and its hashed key",
            key);
      }
    }
  }

  /**
   * Returns the UTF-8 length of {@code key}.
   *
   * @throws IllegalArgumentException if {@code key} is empty, too long or not valid Unicode
   */
  public static int checkKey(String key) {
    int length = HashedKeys.isHashedKey(key) ? key.length() : Utf8.encodedLength(key);
    checkArgument(length > 0, "key is empty");
    checkArgument(
        length <= MAX_KEY_BYTES, "key has %s bytes; the limit is %s", length, MAX_KEY_BYTES);
    return length;
  }

  /**
   * Returns the UTF-8 bytes of {@code text}.
   *
   * @throws IllegalArgumentException if {@code text} has an unpaired surrogate
   */
  public static byte[] encodeText(String text) {
    int unused = Utf8.encodedLength(text);
    return text.getBytes(UTF_8);
  }

  /**
   * Checks the number of records in one transaction or snapshot.
   *
   * @throws IllegalArgumentException if {@code recordCount} is above the limit
   */
  public static void checkRecordCount(int recordCount) {
    checkArgument(
        recordCount <= MAX_RECORD_COUNT,
        "request has %s records; the limit is %s",
        recordCount,
        MAX_RECORD_COUNT);
  }

  /**
   * Checks the number of records in one snapshot.
   *
   * @throws IllegalArgumentException if {@code recordCount} is above the limit
   */
  public static void checkSnapshotSize(int recordCount, boolean isStale) {
    checkArgument(
        recordCount <= (isStale ? MAX_STALE_RECORD_COUNT : MAX_RECORD_COUNT),
        "request has %s records; the limit is %s, or %s for a snapshot with a maximum staleness",
        recordCount,
        MAX_RECORD_COUNT,
        MAX_STALE_RECORD_COUNT);
  }

  /**
   * Throws {@link IllegalStateException} if a client with {@code openCount} watches may open no
   * more.
   */
  public static void checkWatchCount(int openCount) {
    checkState(
        openCount < MAX_WATCH_COUNT, "%s watches are open, which is the limit", MAX_WATCH_COUNT);
  }
}
