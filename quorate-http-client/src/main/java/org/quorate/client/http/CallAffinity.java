package org.quorate.client.http;

import org.jspecify.annotations.Nullable;
import org.quorate.client.CallDeadline;

/** Where the requests of one call may go. One thread at a time uses it. */
final class CallAffinity {
  private final Gateways gateways;
  private final int replacementCount;
  private @Nullable String lockHolder;
  private CallDeadline holdDeadline = new CallDeadline(0);

  CallAffinity(Gateways gateways) {
    this.gateways = gateways;
    replacementCount = gateways.getReplacementCount();
  }

  /** Returns whether another transport has replaced the gateways since the call started. */
  boolean isReplaced() {
    return gateways.getReplacementCount() != replacementCount;
  }

  /** Notes that {@code lockHolder}, unless it is null, has the locks for {@code holdMillis}. */
  void setLockHolder(@Nullable String lockHolder, long holdMillis) {
    this.lockHolder = lockHolder;
    holdDeadline = new CallDeadline(holdMillis);
  }

  /** Returns the only gateway that should run the next request, or null if any may. */
  @Nullable String findLockHolder() {
    return holdDeadline.isExpired() ? null : lockHolder;
  }
}
