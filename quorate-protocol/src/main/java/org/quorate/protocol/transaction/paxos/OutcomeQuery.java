package org.quorate.protocol.transaction.paxos;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongConsumer;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Records;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.rpc.QuorumCall;
import org.quorate.protocol.wire.AttemptOutcome;
import org.quorate.protocol.wire.Decision;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.OutcomeRequest;
import org.quorate.protocol.wire.RegisterReply;

/** Subscribes to an attempt's outcome until an owner reports it or the replies prove it. */
public final class OutcomeQuery extends QuorumCall<RegisterReply> {
  /** The epoch in a request that goes to the learner alone, by no route. */
  public static final long LEARNER_EPOCH = Long.MAX_VALUE;

  /** The owners answer only after their recovery, and a node has few round-trip samples. */
  private static final long MIN_FALLBACK_DELAY_MILLIS = 2_000;

  /** Every owner of a lock has a query, and they accumulate while a shard has no quorum. */
  private static final long RETRANSMIT_MILLIS_PER_QUERY = 250;

  private static final int EXPECTED_REPLY_BYTES = 400;

  private final OutcomeRequest request;
  private final OutcomeProof proof;
  private final Consumer<AttemptOutcome> callback;
  private LongConsumer onMinTimestamp = timestamp -> {};
  private IntSupplier queryCounter = () -> 0;

  /** Creates a query that sends {@code request} to the decision owners. */
  public OutcomeQuery(
      PeerContext context, OutcomeRequest request, Consumer<AttemptOutcome> callback) {
    this(
        context,
        request,
        new OutcomeProof(request.getTransactionId(), context::admitVoter),
        callback);
  }

  public OutcomeQuery(
      PeerContext context,
      OutcomeRequest request,
      OutcomeProof proof,
      Consumer<AttemptOutcome> callback) {
    super(
        context, ImmutableList.of(Keys.getReceiptKey(request.getTransactionId())), reply -> false);
    this.request = request;
    this.proof = proof;
    this.callback = callback;
  }

  /**
   * Asks {@code learner} at once, and starts the query only if it does not answer. In a large
   * network, that spares a node the lookup of a route that it would use once.
   */
  public void startThrough(Peer learner) {
    Message.Builder message =
        Message.newBuilder()
            .setRequestId(getRequestId())
            .setOutcomeRequest(request.toBuilder().setEpoch(LEARNER_EPOCH));
    context.send(learner, message);
    // After one lost datagram, the probes of a lock break would cost about 30 others.
    context.schedule(
        context.getSlowRoundTripMillis(),
        () -> {
          if (!isClosed() && context.getCopyCount() > 1) {
            context.send(learner, message);
          }
        });
    context.schedule(
        Math.max(2 * context.getSlowRoundTripMillis(), MIN_FALLBACK_DELAY_MILLIS),
        () -> {
          if (!isClosed()) {
            start();
          }
        });
  }

  void setMinTimestampListener(LongConsumer listener) {
    onMinTimestamp = listener;
  }

  @Override
  protected long getExpectedSilenceMillis() {
    return 2 * MIN_FALLBACK_DELAY_MILLIS;
  }

  /** Makes retransmissions rarer while {@code counter} reports many concurrent queries. */
  public void setQueryCounter(IntSupplier counter) {
    queryCounter = counter;
  }

  @Override
  protected long computeRetransmitMillis() {
    return Math.max(
        super.computeRetransmitMillis(),
        Math.min(
            queryCounter.getAsInt() * RETRANSMIT_MILLIS_PER_QUERY, getExpectedSilenceMillis()));
  }

  @Override
  protected Message.Builder buildRequest(List<Target<RegisterReply>> owned) {
    return Message.newBuilder()
        .setOutcomeRequest(request.toBuilder().setEpoch(owned.get(0).getEpoch()));
  }

  @Override
  protected int estimateReplyBytes(List<Target<RegisterReply>> owned) {
    return request.hasEvidenceCopyCount() ? EXPECTED_REPLY_BYTES : 0;
  }

  @Override
  protected void handleReply(Peer sender, Message reply) {
    if (reply.hasOutcomeReply()) {
      finish(reply.getOutcomeReply());
      return;
    }
    if (reply.hasProgressCopy()) {
      onMinTimestamp.accept(reply.getProgressCopy().getMinTimestamp());
      return;
    }
    if (reply.hasRegisterReply()) {
      RegisterReply evidence = reply.getRegisterReply();
      addReply(getTargets().iterator().next(), evidence.getVoter(), evidence);
      proof.addRegisterReply(evidence);
    }
    Decision decision = proof.findDecision();
    if (decision != null) {
      finish(Records.createOutcome(request.getTransactionId(), request.getAttemptId(), decision));
    }
  }

  private void finish(AttemptOutcome outcome) {
    checkArgument(
        outcome.getAttemptId() == request.getAttemptId(),
        "outcome of attempt %s",
        outcome.getAttemptId());
    close();
    callback.accept(outcome);
  }
}
