package org.quorate.protocol.transaction;

import org.quorate.protocol.wire.DelegationReply;

/** The events of a delegate's call that its last reply passes on to the member. */
final class ResultDetails implements CallListener {
  private boolean isBelowFutureWatermark;
  private long commitTimestamp;

  @Override
  public void handleEvent(CallEvent event) {
    if (event instanceof CallEvent.FutureWatermark) {
      isBelowFutureWatermark = true;
    } else if (event instanceof CallEvent.CommitTimestamp commit) {
      commitTimestamp = commit.timestamp();
    }
  }

  /** Returns {@code reply} with those events. */
  DelegationReply.Builder completeReply(DelegationReply.Builder reply) {
    if (reply.getState() == DelegationReply.State.COMMITTED) {
      reply.setCommitTimestamp(commitTimestamp);
    }
    return reply.setIsBelowFutureWatermark(isBelowFutureWatermark);
  }
}
