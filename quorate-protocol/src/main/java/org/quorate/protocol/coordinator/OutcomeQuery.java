package org.quorate.protocol.coordinator;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableList;
import java.util.List;
import java.util.function.Consumer;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.wire.AttemptOutcome;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.OutcomeRequest;

/** Asks the decision owners for an attempt's outcome until one of them knows it. */
public final class OutcomeQuery extends QuorumCall<AttemptOutcome> {
  /** The owners answer only after their recovery, and a node has few round-trip samples. */
  private static final long MIN_FALLBACK_DELAY_MILLIS = 2_000;

  private final OutcomeRequest request;
  private final Consumer<AttemptOutcome> callback;

  /** Creates a query that sends {@code request} with the epoch of its route. */
  public OutcomeQuery(
      PeerContext context, OutcomeRequest request, Consumer<AttemptOutcome> callback) {
    super(
        context, ImmutableList.of(Keys.getReceiptKey(request.getTransactionId())), outcome -> true);
    this.request = request;
    this.callback = callback;
  }

  /**
   * Asks {@code likelyOwners} at once, and starts the query only if they do not answer. In a large
   * network, that spares a node the lookup of a route that it would use once.
   */
  public void startThrough(List<Peer> likelyOwners) {
    if (likelyOwners.isEmpty()) {
      start();
      return;
    }
    for (int index = 0; index < likelyOwners.size(); index++) {
      // The epoch 0 makes one owner attach its route, in case the query has to start.
      OutcomeRequest.Builder body = request.toBuilder().setEpoch(index == 0 ? 0 : Long.MAX_VALUE);
      context.send(
          likelyOwners.get(index),
          Message.newBuilder().setRequestId(getRequestId()).setOutcomeRequest(body));
    }
    context.schedule(
        Math.max(2 * context.getSlowRoundTripMillis(), MIN_FALLBACK_DELAY_MILLIS),
        () -> {
          if (!isClosed()) {
            start();
          }
        });
  }

  @Override
  protected Message.Builder buildRequest(List<Target<AttemptOutcome>> owned) {
    return Message.newBuilder()
        .setOutcomeRequest(request.toBuilder().setEpoch(owned.get(0).getEpoch()));
  }

  @Override
  protected void handleReply(Peer sender, Message reply) {
    AttemptOutcome outcome = reply.getAttemptOutcome();
    checkArgument(
        outcome.getAttemptId() == request.getAttemptId(),
        "outcome of attempt %s",
        outcome.getAttemptId());
    close();
    callback.accept(outcome);
  }
}
