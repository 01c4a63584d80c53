package org.quorate.node.owner;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/**
 * An attempt with one of its keys, or with its transaction ID, as an item of a {@link MemberQuota}.
 */
public record AttemptKey(long attemptId, ByteString key) {
  // The generated equals and hashCode use method handles, which only the C2 compiler inlines.
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof AttemptKey item && attemptId == item.attemptId && key.equals(item.key);
  }

  @Override
  public int hashCode() {
    return 31 * key.hashCode() + Long.hashCode(attemptId);
  }
}
