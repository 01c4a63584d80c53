package org.quorate.api;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What a transaction does to one record. */
public sealed interface Write {
  /** Sets the value. A {@code minVersion} above the next version is installed in its place. */
  @SuppressWarnings("ArrayRecordComponent") // The array is copied, and compared by content.
  record Put(byte[] value, long minVersion) implements Write {
    /** Rejects a {@code minVersion} outside [0, {@link Limits#MAX_IMPORTED_VERSION}]. */
    public Put {
      Limits.checkRequestedVersion("minVersion", minVersion);
      value = value.clone();
    }

    /** Returns a copy of the value. */
    @Override
    public byte[] value() {
      return value.clone();
    }

    int getSize() {
      return value.length;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Put put
          && minVersion == put.minVersion
          && Arrays.equals(value, put.value);
    }

    @Override
    public int hashCode() {
      return Objects.hash(Arrays.hashCode(value), minVersion);
    }
  }

  /** Deletes the record. A {@code minVersion} above the next version is installed in its place. */
  record Delete(long minVersion) implements Write {
    /** Rejects a {@code minVersion} outside [0, {@link Limits#MAX_IMPORTED_VERSION}]. */
    public Delete {
      Limits.checkRequestedVersion("minVersion", minVersion);
    }
  }

  /** Adds {@code delta} to a decimal integer if the result lies in [{@code min}, {@code max}]. */
  record Add(long delta, long min, long max) implements Write {}

  /** Appends {@code suffix} if the result is within the value size limit. */
  @SuppressWarnings("ArrayRecordComponent") // The array is copied, and compared by content.
  record Append(byte[] suffix) implements Write {
    /** Copies {@code suffix}. */
    public Append {
      suffix = suffix.clone();
    }

    /** Returns a copy of the suffix. */
    @Override
    public byte[] suffix() {
      return suffix.clone();
    }

    int getSize() {
      return suffix.length;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Append append && Arrays.equals(suffix, append.suffix);
    }

    @Override
    public int hashCode() {
      return Arrays.hashCode(suffix);
    }
  }
}
