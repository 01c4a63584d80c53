package org.quorate.client;

import java.time.Instant;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.quorate.api.VersionedValue;

/**
 * The reads and writes of one execution of a {@link TransactionFunction}. Not thread-safe, and
 * valid only until the function returns.
 *
 * <p>All reads of an execution come from one snapshot, even if the execution is later discarded.
 * Only such an execution can have just the later of two unrelated commits that ran during its
 * reads. Reads also see the execution's own writes, with the version that the record had before
 * them. A read blocks for at least one round trip, so read the records together with {@link
 * #getAll}. When an earlier read has become stale or the timeout has expired, a read throws an
 * unchecked exception that unwinds the function; let it propagate.
 *
 * <p>Writes are buffered until the function returns. Every method throws {@link
 * IllegalArgumentException} if its input breaks one of the {@link org.quorate.api.Limits}.
 */
public interface Transaction {
  /** Reads {@code keys}, and returns an entry for each, in the same order. */
  Map<String, VersionedValue> getAll(Collection<String> keys);

  /** Reads {@code keys}, and returns an entry for each, in the same order. */
  default Map<String, VersionedValue> getAll(String... keys) {
    return getAll(Arrays.asList(keys));
  }

  /** Reads {@code key}. A record that never existed has no value. */
  default VersionedValue get(String key) {
    return Objects.requireNonNull(getAll(key).get(key));
  }

  /** Reads and decodes {@code key}. Returns null if the record is absent or deleted. */
  default <T> @Nullable T get(String key, Codec<T> codec) {
    return codec.decodeRecord(get(key));
  }

  /**
   * Names keys that the function expects to write without reading them. Call it before the first
   * read, which then locks them in the same round trip. It does not block, and changes no result.
   *
   * <p>That saves a round trip for {@code put} and {@code delete}, and about half of one for {@code
   * add} and {@code append}. The client still uses shared locks for an update of a busy or large
   * record. A declared key that the commit does not write costs a round trip.
   */
  void declareWrites(Collection<String> keys);

  /** See {@link #declareWrites(Collection)}. */
  default void declareWrites(String... keys) {
    declareWrites(Arrays.asList(keys));
  }

  /**
   * Returns the network's time, the median of the nodes' clocks, whatever this device's clock says.
   * It is the same throughout one execution. Use it to write and to compare expiry times.
   */
  Instant getNetworkTime();

  /**
   * Makes the transaction end without a write when the function returns. The result is {@code
   * Refused} with {@code DECLINED} and {@code detail}. Writes before and after this call are
   * discarded, and a second call changes nothing.
   */
  void decline(String detail);

  /** Sets {@code key} to a copy of {@code value}. */
  void put(String key, byte[] value);

  /** Sets {@code key} to the UTF-8 bytes of {@code value}. */
  default void put(String key, String value) {
    put(key, value, Codec.STRING);
  }

  /** Sets {@code key} to the encoding of {@code value}. */
  default <T> void put(String key, T value, Codec<T> codec) {
    put(key, codec.encodeValue(value));
  }

  /** Deletes {@code key}. Its version keeps increasing. */
  void delete(String key);

  /**
   * Adds {@code delta} to the decimal 64-bit integer in {@code key}; an absent record counts as 0.
   * The transaction is refused with {@code GUARD} if the value is not such an integer or the sum is
   * outside [{@code min}, {@code max}]. Unless the function also reads {@code key} or overwrites
   * it, a concurrent update of it does not rerun the function.
   */
  void add(String key, long delta, long min, long max);

  /**
   * Adds {@code delta} with no bounds. With a {@code delta} of 0 to 2^40 this is a credit: if it
   * precedes the function's last read, any number of transactions can add to {@code key} at once,
   * and none is slower for it.
   */
  default void add(String key, long delta) {
    add(key, delta, Long.MIN_VALUE, Long.MAX_VALUE);
  }

  /**
   * Appends {@code suffix} to {@code key}; an absent record counts as empty. The transaction is
   * refused with {@code GUARD} if the value would exceed its size limit. Concurrent updates are
   * treated as for {@link #add}.
   */
  void append(String key, byte[] suffix);

  /** Appends the UTF-8 bytes of {@code suffix}. See {@link #append(String, byte[])}. */
  default void append(String key, String suffix) {
    append(key, Codec.STRING.encodeValue(suffix));
  }
}
