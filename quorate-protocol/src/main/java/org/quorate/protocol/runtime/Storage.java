package org.quorate.protocol.runtime;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.wire.StoredRows;

/**
 * An ordered, durable map of byte strings, used from one event loop.
 *
 * <p>Writes are visible to reads at once. After a crash the store holds a prefix of the writes that
 * ends at the end of an event-loop task and includes every write whose sync callback ran. Writes
 * that nobody syncs become durable within a few seconds. Reads throw {@link CorruptStoreException}
 * and never return damaged data.
 */
public interface Storage {

  /**
   * Starts the key of an entry that reports a range of keys lost to damage. The rest of the key is
   * the range's start, and the value its end. The caller deletes the entry once it has acted on it.
   */
  ByteString LOST_RANGE_PREFIX = ByteString.copyFrom(new byte[] {-1, 'l'});

  /** The backlog above which no storage takes new work. */
  long MAX_BACKLOG_BYTES = 16L << 20;

  /** Returns the value of {@code key}, or null. */
  @Nullable ByteString get(ByteString key);

  /**
   * Visits the entries in [{@code start}, {@code end}) in unsigned lexicographic order until {@code
   * visitor} returns false. The visitor does not call this storage.
   */
  void scan(ByteString start, ByteString end, BiPredicate<ByteString, ByteString> visitor);

  /** Sets the value of {@code key}, which has at most 1,000 bytes and is below 0xFFFF. */
  void put(ByteString key, ByteString value);

  /** Like {@link #put}, for a key that is absent. If it is deleted soon, it leaves no tombstone. */
  default void insert(ByteString key, ByteString value) {
    put(key, value);
  }

  /** Removes {@code key}. */
  void delete(ByteString key);

  /**
   * Makes {@code rows}, whose keys ascend within {@code range}, the only entries of that range. A
   * store on disk does not read the old ones.
   */
  default void replaceRange(KeyRange range, StoredRows rows) {
    List<ByteString> keys = new ArrayList<>();
    scan(range.start(), range.end(), (key, value) -> keys.add(key));
    keys.forEach(this::delete);
    for (int index = 0; index < rows.getKeysCount(); index++) {
      put(rows.getKeys(index), rows.getValues(index));
    }
  }

  /**
   * Reads about the first {@code maxBytes} of {@code ranges} off the event loop, and then runs
   * {@code callback}, whose reads of them do not wait for the disk. It may also run at once.
   */
  default void preloadRanges(List<KeyRange> ranges, long maxBytes, Runnable callback) {
    callback.run();
  }

  /**
   * Runs {@code callback} in a later task once all writes so far, and those in the rest of the
   * current task, are durable. Callbacks run in order. While the disk is full or failing, the
   * storage keeps retrying and no callback runs.
   */
  void sync(Runnable callback);

  /** Returns the size of the writes that are not durable yet, so that callers can shed load. */
  long getBacklogBytes();

  /** Returns whether so much is waiting for the disk that new work has to be refused. */
  default boolean isBacklogged() {
    return getBacklogBytes() > MAX_BACKLOG_BYTES;
  }

  /** Returns whether the store is larger than its operator allows. Writes still succeed. */
  default boolean exceedsDiskLimit() {
    return !hasRoomFor(0);
  }

  /** Returns whether the store can grow by {@code byteCount} within its operator's limit. */
  default boolean hasRoomFor(long byteCount) {
    return true;
  }

  /**
   * Like {@link #hasRoomFor}, and keeps other stores under the same limit from reserving that room.
   * Replaces the previous reservation if it fits; a {@code byteCount} of 0 releases it.
   */
  default boolean reserveRoom(long byteCount) {
    return hasRoomFor(byteCount);
  }

  /** Returns the size that counts towards the operator's limit, as it was last measured. */
  default long getUsedBytes() {
    return 0;
  }

  /** Returns a generous estimate of what the writes since that measurement add to it. */
  default long getUnmeasuredBytes() {
    return 0;
  }
}
