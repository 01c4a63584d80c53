package org.quorate.protocol.transaction.read;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import org.quorate.protocol.Peer;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.rpc.QuorumCall;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.ReadReply;
import org.quorate.protocol.wire.ReadRequest;

/**
 * Asks for a quorum of each key that has no version and no write lock above a timestamp. No commit
 * above it had then ended when the round started. A reply is true if its owner has neither.
 */
public abstract class ValidationRound extends QuorumCall<Boolean> {
  private final Map<ByteString, Long> maxTimestamps;

  protected ValidationRound(PeerContext context, Map<ByteString, Long> maxTimestamps) {
    super(context, maxTimestamps.keySet(), isCurrent -> isCurrent);
    this.maxTimestamps = maxTimestamps;
  }

  /** Runs after the round has closed with its quorums. */
  protected abstract void handleQuorums();

  /** Runs for each reply that exceeds a key's timestamp, and may close the round. */
  protected abstract void handleLaterWrite(long latestTimestamp);

  /** Returns the request without its entries. */
  protected ReadRequest.Builder createRequest() {
    return ReadRequest.newBuilder().setLatestTimestampsOnly(true);
  }

  /** Runs for each entry of a reply whose voter may count. */
  protected void handleEntry(ReadReply.Entry entry) {}

  @Override
  protected final Message.Builder buildRequest(List<Target<Boolean>> owned) {
    ReadRequest.Builder request = createRequest();
    for (Target<Boolean> target : owned) {
      request.addEntries(
          ReadRequest.Entry.newBuilder().setKey(target.getKey()).setEpoch(target.getEpoch()));
    }
    return Message.newBuilder().setReadRequest(request);
  }

  @Override
  protected final void handleReply(Peer sender, Message message) {
    long laterTimestamp = 0;
    for (ReadReply.Entry entry : message.getReadReply().getEntriesList()) {
      Target<Boolean> target = getTarget(entry.getRecord().getKey());
      boolean isCurrent =
          entry.getLatestTimestamp() <= requireNonNull(maxTimestamps.get(target.getKey()));
      if (admitVoter(target, entry.getVoter())) {
        handleEntry(entry);
      }
      addReply(target, entry.getVoter(), isCurrent);
      if (!isCurrent) {
        laterTimestamp = Math.max(laterTimestamp, entry.getLatestTimestamp());
      }
    }
    if (laterTimestamp > 0) {
      handleLaterWrite(laterTimestamp);
    }
    if (!isClosed() && isComplete()) {
      close();
      handleQuorums();
    }
  }
}
