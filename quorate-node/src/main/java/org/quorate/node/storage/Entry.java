package org.quorate.node.storage;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/**
 * The state of one key.
 *
 * @param value null if the key is deleted or absent
 * @param isInsertion whether the key was absent before this write
 * @param rangeEnd if not null, this write replaces all entries from {@code key} up to this one by
 *     the StoredRows in {@code value}
 */
record Entry(
    ByteString key,
    @Nullable ByteString value,
    boolean isInsertion,
    @Nullable ByteString rangeEnd) {
  Entry(ByteString key, @Nullable ByteString value, boolean isInsertion) {
    this(key, value, isInsertion, /* rangeEnd= */ null);
  }

  Entry(ByteString key, @Nullable ByteString value) {
    this(key, value, /* isInsertion= */ false);
  }

  /** Returns the length of the key plus the length of the value. */
  int getPayloadBytes() {
    return key.size() + (value == null ? 0 : value.size());
  }
}
