package org.quorate.protocol.transaction.commit;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.rpc.QuorumCall;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.ReadReply;
import org.quorate.protocol.wire.ReadRequest;

/**
 * Asks for a majority of the floor's copies, each at a quorum of its owners. A reply is true if its
 * owner's floor is as expected. See model/FloorCopies.tla.
 */
final class FloorRound extends QuorumCall<Boolean> {
  private static final int MAX_SEND_COUNT = 3;

  private final long requestedFloor;
  private final LongPredicate isExpected;
  private final Consumer<Boolean> callback;

  private FloorRound(
      PeerContext context,
      long requestedFloor,
      LongPredicate isExpected,
      Consumer<Boolean> callback) {
    super(context, Keys.FLOOR_KEYS, reply -> reply);
    this.requestedFloor = requestedFloor;
    this.isExpected = isExpected;
    this.callback = callback;
  }

  /** Creates a round that passes whether a majority has a floor below {@code timestamp}. */
  static FloorRound createCheck(PeerContext context, long timestamp, Consumer<Boolean> callback) {
    return new FloorRound(context, /* requestedFloor= */ 0, floor -> floor < timestamp, callback);
  }

  /** Creates a round that passes whether a majority has raised the floor to {@code timestamp}. */
  static FloorRound createRaise(PeerContext context, long timestamp, Consumer<Boolean> callback) {
    return new FloorRound(context, timestamp, floor -> floor >= timestamp, callback);
  }

  @Override
  protected Message.Builder buildRequest(List<Target<Boolean>> owned) {
    ReadRequest.Builder request = ReadRequest.newBuilder().setTimestamp(requestedFloor);
    for (Target<Boolean> target : owned) {
      request.addEntries(
          ReadRequest.Entry.newBuilder().setKey(target.getKey()).setEpoch(target.getEpoch()));
    }
    return Message.newBuilder().setReadRequest(request);
  }

  @Override
  protected void handleReply(Peer sender, Message message) {

    for (ReadReply.Entry entry : message.getReadReply().getEntriesList()) {
      addReply(
          getTarget(entry.getRecord().getKey()),
          entry.getVoter(),
          isExpected.test(entry.getLatestTimestamp()));
    }
    if (hasMajority(/* expectedReply= */ true)) {
      finishRound(true);
    } else if (requestedFloor == 0 && hasMajority(/* expectedReply= */ false)) {
      finishRound(false);
    }
  }

  private boolean hasMajority(boolean expectedReply) {
    int copyCount = 0;
    for (Target<Boolean> target : getTargets()) {
      copyCount += target.getTally().hasQuorum(reply -> reply == expectedReply) ? 1 : 0;
    }
    return copyCount >= Shards.getQuorumSize(Keys.FLOOR_KEYS.size());
  }

  @Override
  protected void handleTimeout() {
    if (getSendCount() >= MAX_SEND_COUNT) {
      lookUpUnansweredRoutes();
      finishRound(false);
    }
  }

  private void finishRound(boolean hasSucceeded) {
    close();
    callback.accept(hasSucceeded);
  }
}
