package org.quorate.protocol.transaction.commit;

import com.google.common.collect.ImmutableList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.rpc.QuorumCall;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.ReadReply;
import org.quorate.protocol.wire.ReadRequest;

/** Asks a quorum for the floor. A reply is true if its owner's floor is as expected. */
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
    super(context, ImmutableList.of(Keys.FLOOR_KEY), reply -> reply);
    this.requestedFloor = requestedFloor;
    this.isExpected = isExpected;
    this.callback = callback;
  }

  /** Creates a round that passes whether a quorum has a floor below {@code timestamp}. */
  static FloorRound createCheck(PeerContext context, long timestamp, Consumer<Boolean> callback) {
    return new FloorRound(context, /* requestedFloor= */ 0, floor -> floor < timestamp, callback);
  }

  /** Creates a round that passes whether a quorum has raised the floor to {@code timestamp}. */
  static FloorRound createRaise(PeerContext context, long timestamp, Consumer<Boolean> callback) {
    return new FloorRound(context, timestamp, floor -> floor >= timestamp, callback);
  }

  @Override
  protected Message.Builder buildRequest(List<Target<Boolean>> owned) {
    ReadRequest.Entry.Builder entry =
        ReadRequest.Entry.newBuilder().setKey(Keys.FLOOR_KEY).setEpoch(owned.get(0).getEpoch());
    return Message.newBuilder()
        .setReadRequest(ReadRequest.newBuilder().setTimestamp(requestedFloor).addEntries(entry));
  }

  @Override
  protected void handleReply(Peer sender, Message message) {
    Target<Boolean> target = getTarget(Keys.FLOOR_KEY);
    for (ReadReply.Entry entry : message.getReadReply().getEntriesList()) {
      addReply(target, entry.getVoter(), isExpected.test(entry.getLatestTimestamp()));
    }
    if (isComplete()) {
      finishRound(true);
    } else if (requestedFloor == 0 && target.getTally().hasQuorum(reply -> !reply)) {
      finishRound(false);
    }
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
