package org.quorate.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One committed version of a record. Immutable. */
public final class VersionedValue {
  private final long version;
  private final byte @Nullable [] value;

  /** Creates a version whose {@code value} is null if the record is absent or deleted. */
  public VersionedValue(long version, byte @Nullable [] value) {
    this.version = version;
    this.value = value == null ? null : value.clone();
  }

  /**
   * Returns the version: 0 if the record never existed, and higher after every commit and every
   * revival of its shard.
   */
  public long getVersion() {
    return version;
  }

  /** Returns whether the record has a value. */
  public boolean isPresent() {
    return value != null;
  }

  /** Returns the length of the value in bytes, or 0 if there is none. */
  public int getSize() {
    return value == null ? 0 : value.length;
  }

  /** Returns a copy of the value, or null if the record is absent or deleted. */
  public byte @Nullable [] getBytes() {
    return value == null ? null : value.clone();
  }

  /** Returns the value decoded as UTF-8, or null if the record is absent or deleted. */
  public @Nullable String getString() {
    return value == null ? null : new String(value, UTF_8);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof VersionedValue that
        && version == that.version
        && Arrays.equals(value, that.value);
  }

  @Override
  public int hashCode() {
    return Objects.hash(version, Arrays.hashCode(value));
  }

  @Override
  public String toString() {
    return "version " + version + (value == null ? ", absent" : ", " + value.length + " bytes");
  }
}
