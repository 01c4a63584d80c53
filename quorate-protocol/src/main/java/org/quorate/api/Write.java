package org.quorate.api;

import com.google.protobuf.ByteString;

/** What a transaction does to one record. */
public sealed interface Write {
  /** Sets the value. A {@code minVersion} above the next version is installed in its place. */
  record Put(ByteString value, long minVersion) implements Write {
    /** Rejects a {@code minVersion} outside [0, {@link Limits#MAX_IMPORTED_VERSION}]. */
    public Put {
      Limits.checkRequestedVersion("minVersion", minVersion);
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
  record Append(ByteString suffix) implements Write {}
}
