package org.quorate.api;

import com.google.protobuf.ByteString;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One committed version of a record. Immutable. */
public final class VersionedValue {
  private final long version;
  private final @Nullable ByteString value;

  /** Creates a version whose {@code value} is null if the record is absent or deleted. */
  public VersionedValue(long version, @Nullable ByteString value) {
    this.version = version;
    this.value = value;
  }

  /** Returns the version: 0 if the record never existed, and higher after every commit. */
  public long getVersion() {
    return version;
  }

  /** Returns whether the record has a value. */
  public boolean isPresent() {
    return value != null;
  }

  /** Returns the length of the value in bytes, or 0 if there is none. */
  public int getSize() {
    return value == null ? 0 : value.size();
  }

  /** Returns a copy of the value, or null if the record is absent or deleted. */
  public byte @Nullable [] getBytes() {
    return value == null ? null : value.toByteArray();
  }

  /** Returns the value decoded as UTF-8, or null if the record is absent or deleted. */
  public @Nullable String getString() {
    return value == null ? null : value.toStringUtf8();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof VersionedValue that
        && version == that.version
        && Objects.equals(value, that.value);
  }

  @Override
  public int hashCode() {
    return Objects.hash(version, value);
  }

  @Override
  public String toString() {
    return "version " + version + (value == null ? ", absent" : ", " + value.size() + " bytes");
  }
}
