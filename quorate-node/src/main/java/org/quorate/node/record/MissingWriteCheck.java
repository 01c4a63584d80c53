package org.quorate.node.record;

import com.google.common.collect.ImmutableList;
import java.util.List;
import org.quorate.protocol.Peer;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.rpc.QuorumCall;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.ReadReply;
import org.quorate.protocol.wire.ReadRequest;
import org.quorate.protocol.wire.Record;

/**
 * Shows that a quorum has neither an attempt's change of a record nor a newer version than this
 * owner. An honest COMMIT leaves one of them at a quorum, so there is nothing to wait for.
 */
final class MissingWriteCheck extends QuorumCall<ReadReply.Entry> {
  private final long attemptId;
  private final Runnable onMissing;

  MissingWriteCheck(PeerContext context, Record record, long attemptId, Runnable onMissing) {
    super(
        context,
        ImmutableList.of(record.getKey()),
        entry -> !entry.getIncomplete() && entry.getRecord().getVersion() <= record.getVersion());
    this.attemptId = attemptId;
    this.onMissing = onMissing;
  }

  @Override
  protected Message.Builder buildRequest(List<Target<ReadReply.Entry>> owned) {
    return Message.newBuilder()
        .setReadRequest(
            ReadRequest.newBuilder()
                .setOmitValues(true)
                .setAttemptId(attemptId)
                .addEntries(
                    ReadRequest.Entry.newBuilder()
                        .setKey(owned.get(0).getKey())
                        .setEpoch(owned.get(0).getEpoch())));
  }

  @Override
  protected void handleReply(Peer sender, Message reply) {
    for (ReadReply.Entry entry : reply.getReadReply().getEntriesList()) {
      addReply(getTarget(entry.getRecord().getKey()), entry.getVoter(), entry);
    }
    if (isComplete()) {
      close();
      context.countEvent("unwritten_locks_dropped");
      onMissing.run();
    }
  }

  /** The owner asks again for as long as it has the lock. */
  @Override
  protected void handleTimeout() {
    if (getSendCount() > 2) {
      close();
    }
  }
}
