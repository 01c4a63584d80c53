package org.quorate.protocol.transaction;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.math.LongMath;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.protocol.Keys;
import org.quorate.protocol.LargeValues;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Records;
import org.quorate.protocol.rpc.Admission;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.rpc.ProbedCall;
import org.quorate.protocol.rpc.QuorumCall;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.transaction.commit.CommitStep;
import org.quorate.protocol.transaction.read.ReadBarrier;
import org.quorate.protocol.transaction.read.SnapshotRead;
import org.quorate.protocol.wire.DelegationNotice;
import org.quorate.protocol.wire.DelegationReply;
import org.quorate.protocol.wire.DelegationRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Receipt;
import org.quorate.protocol.wire.Record;

/**
 * Has a decision owner commit the requests of one call that its member may not coordinate. The
 * first owner to send a ticket is the delegate; if it falls silent, the next request goes to
 * another.
 */
final class Delegation {
  private static final int MAX_SILENT_ROUND_TRIP_COUNT = 3;
  private static final long MIN_SILENT_MILLIS = 1_500;
  private static final int MAX_DOUBLING_COUNT = 4;
  private static final long MIN_SLOW_FUNCTION_MILLIS = 250;

  /** A notice is not retransmitted, so four fit in the 15 s after which an ID is aborted. */
  private static final long NOTICE_INTERVAL_MILLIS = IdRenewal.INTERVAL_MILLIS / 2;

  /** The reads of a rerun, its delegation, and the rounds of the delegate. */
  private static final int RERUN_ROUND_TRIP_COUNT = 6;

  private final PeerContext context;
  private final TransactionId id;
  private final DelegationRequest ticketRequest;
  private final TransactionBody body;
  private final ReadBarrier barrier;
  private final Set<Long> fingerprints = new HashSet<>();
  private @Nullable TicketCall ticketCall;
  private @Nullable Peer delegate;
  private long ticket;

  /** The delegate's monotonic clock minus the local one, too low by the ticket's transit time. */
  private long delegateClockOffsetMillis;

  private int staleReadCount;
  private long firstReadMillis;
  private long functionMillis;
  private @Nullable Submission submission;
  private int unansweredCount;
  private boolean hasReplacedUnavailableDelegate;

  Delegation(PeerContext context, TransactionId id, TransactionBody body) {
    this.context = context;
    this.id = id;
    this.body = body;
    this.barrier = new ReadBarrier(context, id.getCreationMillis());
    this.ticketRequest =
        DelegationRequest.newBuilder()
            .setTransactionId(ByteString.copyFrom(id.toByteArray()))
            .build();
  }

  ByteString getReceiptKey() {
    return Keys.getReceiptKey(ticketRequest.getTransactionId());
  }

  /** Starts to select a delegate, unless that has started. It overlaps with an admitted read. */
  void selectDelegate() {
    requestTicket(Admission.createExempt(context));
  }

  private void requestTicket(Admission admission) {
    if (delegate == null && (ticketCall == null || ticketCall.isClosed())) {
      ticketCall = new TicketCall();
      ticketCall.setAdmission(admission);
      ticketCall.start();
    }
  }

  /** Returns the barrier that the call's reads share, or null if its client needs no delegate. */
  @Nullable ReadBarrier getBarrier() {
    return MemberRights.hasPartialRights(context.environment().network().getLocalPrincipal())
        ? barrier
        : null;
  }

  /** Records that the function has received records. Its time counts from its first read. */
  void startFunctionTimer(boolean isFirstRead) {
    if (isFirstRead) {
      firstReadMillis = context.getMonotonicMillis();
    }
  }

  /** Records that the function has submitted its request. */
  void stopFunctionTimer() {
    functionMillis = context.getMonotonicMillis() - firstReadMillis;
  }

  /**
   * Makes the owners defer other writers of {@code readKeys}, which the member cannot lock, and
   * returns the delay of the function's rerun. The lease is periodic, because a member gets those
   * beyond its quota too. A slow function fits in a lease only once, so after its second conflict
   * it waits for the start of one, unless it outlasts every lease or would then end after {@code
   * deadlineMillis}.
   */
  long requestBarrier(Set<ByteString> readKeys, long deadlineMillis) {
    long slowMillis = Math.max(context.getSlowRoundTripMillis(), MIN_SLOW_FUNCTION_MILLIS);
    if (staleReadCount++ > 0
        && functionMillis > slowMillis
        && functionMillis < ReadBarrier.MAX_PERIOD_MILLIS / 2) {
      long delayMillis = barrier.reserveLease(readKeys, functionMillis);
      long rerunMillis = functionMillis + RERUN_ROUND_TRIP_COUNT * context.getSlowRoundTripMillis();
      if (context.getMonotonicMillis() + delayMillis + rerunMillis < deadlineMillis) {
        return delayMillis;
      }
      releaseBarrier();
    }
    barrier.requestLease(readKeys, /* isPeriodic= */ true);
    return 0;
  }

  void releaseBarrier() {
    barrier.releaseLease(/* delayMillis= */ 0);
  }

  /** Returns whether a request without a result may have committed, or may still commit (R9). */
  boolean hasUnansweredRequest() {
    return unansweredCount > 0;
  }

  /** Returns whether a receipt with {@code fingerprint} is from a request of this call. */
  boolean hasSubmitted(long fingerprint) {
    return fingerprints.contains(fingerprint);
  }

  /** Returns whether a request has been sent, and its callback is yet to run. */
  boolean awaitsResult() {
    return submission != null && delegate != null;
  }

  /** Submits {@code request}. A refusal is not final while {@link #hasUnansweredRequest}. */
  void submitRequest(
      TransactionRequest request,
      Map<ByteString, Record> readRecords,
      Admission admission,
      long deadlineMillis,
      Consumer<TransactionResult> callback) {
    long fingerprint =
        RequestFingerprint.markCall(
            RequestFingerprint.computeCallFingerprint(request, context.environment().createId()),
            body);
    fingerprints.add(fingerprint);
    DelegationRequest.Builder message =
        ticketRequest.toBuilder()
            .setRequestFingerprint(fingerprint)
            .addAllEntries(DelegationCodec.encodeRequest(request, readRecords));
    submission = new Submission(message, admission, deadlineMillis, callback);
    if (delegate == null) {
      requestTicket(admission);
    } else {
      submission.sendRequest();
    }
  }

  /** Stops without a callback. */
  void close() {
    if (ticketCall != null) {
      ticketCall.close();
    }
    if (submission != null) {
      submission.step.cancel();
      submission.noticeTimer.cancel();
      context.requester().unregisterHandler(submission.delegationId);
      submission = null;
    }
  }

  private final class Submission {
    private final DelegationRequest.Builder request;
    private final Admission admission;
    private final long deadlineMillis;
    private final Consumer<TransactionResult> callback;
    private final long delegationId =
        context.requester().registerHandler((sender, reply) -> handleReply(reply));
    private final long startMillis = context.getMonotonicMillis();
    private Timer step = Timer.NONE;
    private Timer noticeTimer = Timer.NONE;

    Submission(
        DelegationRequest.Builder request,
        Admission admission,
        long deadlineMillis,
        Consumer<TransactionResult> callback) {
      this.request = request.setDelegationId(delegationId);
      this.admission = admission;
      this.deadlineMillis = deadlineMillis;
      this.callback = callback;
    }

    private void sendRequest() {
      Peer recipient = requireNonNull(delegate);
      context.countEvent("delegations");
      unansweredCount++;
      long remainingMillis = Math.max(deadlineMillis - context.getMonotonicMillis(), 0);
      long reserveMillis = Math.min(remainingMillis / 4, context.getSlowRoundTripMillis());
      request
          .setTicket(ticket)
          .setSheddingRank(admission.getRank())
          .setTimeoutMillis(Ints.saturatedCast(remainingMillis - reserveMillis));
      // A small request is abandoned after one reply timeout. The second covers the offset's error.
      long validityMillis =
          isSmallRequest()
              ? Math.min(remainingMillis, 2 * getReplyTimeoutMillis())
              : remainingMillis;
      request.setStartDeadlineMillis(
          LongMath.saturatedAdd(
              context.getMonotonicMillis() + delegateClockOffsetMillis, validityMillis));
      body.observeStep(CommitStep.SENDING_LOCKS);
      callDelegate();
      sendNotices();
      Message.Builder copy =
          Message.newBuilder().setRequestId(delegationId).setDelegationRequest(request);
      if (context.getCopyCount() > 1
          && copy.getDelegationRequest().getSerializedSize() <= LargeValues.MAX_INLINE_BYTES) {
        context.schedule(1, () -> context.send(recipient, copy));
      }
      request.clearEntries();
      body.observeStep(CommitStep.SENT_LOCKS);
      body.observeStep(CommitStep.SENT_NEXT_STEP);
    }

    /** The decision owners abort the ID once these stop, even if the delegate has failed. */
    private void sendNotices() {
      ByteString transactionId = request.getTransactionId();
      Message.Builder notice =
          Message.newBuilder()
              .setDelegationNotice(DelegationNotice.newBuilder().setTransactionId(transactionId));
      for (Peer owner : context.routes().findOwners(Keys.getReceiptKey(transactionId))) {
        context.send(owner, notice);
      }
      noticeTimer = context.schedule(NOTICE_INTERVAL_MILLIS, this::sendNotices);
    }

    private boolean isSmallRequest() {
      return request.build().getSerializedSize() <= LargeValues.MAX_PIECE_BYTES;
    }

    private long getReplyTimeoutMillis() {
      return Math.max(
          MAX_SILENT_ROUND_TRIP_COUNT * context.getSlowRoundTripMillis(), MIN_SILENT_MILLIS);
    }

    private void callDelegate() {
      Peer recipient = requireNonNull(delegate);
      Message.Builder message = Message.newBuilder().setDelegationRequest(request);
      long timeoutMillis = getReplyTimeoutMillis();
      if (isSmallRequest()) {
        step = context.requester().call(recipient, message, timeoutMillis, this::handleReply);
        return;
      }
      // The upload may delay the probe, so each replacement of a delegate doubles its timeout.
      ProbedCall.Probe probe =
          new ProbedCall.Probe(
              Message.newBuilder().setDelegationRequest(request.clone().clearEntries()),
              timeoutMillis << Math.min(unansweredCount - 1, MAX_DOUBLING_COUNT),
              Message::hasDelegationReply);
      step = new ProbedCall(context, recipient, probe, this::handleReply).start(message);
    }

    private void handleReply(@Nullable Message message) {
      step.cancel();
      DelegationReply reply =
          message == null ? DelegationReply.getDefaultInstance() : message.getDelegationReply();
      if (reply.getState() == DelegationReply.State.RUNNING) {
        step = context.schedule(context.getSlowRoundTripMillis(), this::callDelegate);
        return;
      }
      TransactionResult result = DelegationCodec.decodeResult(id, reply);
      if (result instanceof TransactionResult.Unknown) {
        context.countEvent("delegations_unanswered");
        delegate = null;
      } else {
        unansweredCount--;
      }
      if (result instanceof TransactionResult.Refused refused
          && refused.key() != null
          && (refused.key().isEmpty() || hasUnansweredRequest())) {
        readReceipt(refused);
      } else if (reply.hasLimit()) {
        admission.recordRejection(reply.getLimit());
        // The ticket may expire during the wait.
        delegate = null;
        finish(new TransactionResult.Unknown(id));
      } else if (mayBeIsolated(result)) {
        hasReplacedUnavailableDelegate = true;
        delegate = null;
        finish(new TransactionResult.Unknown(id));
      } else {
        finish(result);
      }
    }

    /** A delegate that waited for a quorum in vain may be cut off, so one more gets the request. */
    private boolean mayBeIsolated(TransactionResult result) {
      long nowMillis = context.getMonotonicMillis();
      return result instanceof TransactionResult.Refused refused
          && refused.reason() == RefusalReason.UNAVAILABLE
          && !hasReplacedUnavailableDelegate
          && Math.min(nowMillis - startMillis, deadlineMillis - nowMillis) > MIN_SILENT_MILLIS;
    }

    /** The cause of {@code refused} may be a commit of this ID. */
    private void readReceipt(TransactionResult.Refused refused) {
      ByteString key = getReceiptKey();
      SnapshotRead read =
          new SnapshotRead(
              context,
              ImmutableList.of(key),
              records ->
                  finish(
                      records == null
                          ? new TransactionResult.Unknown(id)
                          : interpretReceipt(requireNonNull(records.get(key)), refused)));
      step = read::cancel;
      context.requester().unregisterHandler(delegationId);
      read.start();
    }

    private TransactionResult interpretReceipt(Record record, TransactionResult.Refused refused) {
      if (record.getVersion() == 0) {
        return "".equals(refused.key()) ? new TransactionResult.Unknown(id) : refused;
      }
      Receipt receipt = Records.parseReceipt(record);
      if (receipt.getAborted()) {
        return AbortedReceipts.createResult(
            id, receipt.getRequestFingerprint(), /* refusal= */ null);
      }
      body.observeCommitTimestamp(record.getTimestamp());
      boolean byEarlierCall = !hasSubmitted(receipt.getRequestFingerprint());
      if (byEarlierCall) {
        body.observeEarlierCommit(receipt.getRequestFingerprint());
      }
      return new TransactionResult.Committed(id, byEarlierCall);
    }

    private void finish(TransactionResult result) {
      close();
      callback.accept(result);
    }
  }

  private final class TicketCall extends QuorumCall<Boolean> {
    TicketCall() {
      super(Delegation.this.context, ImmutableList.of(getReceiptKey()), reply -> false);
    }

    @Override
    protected Message.Builder buildRequest(List<Target<Boolean>> owned) {
      return Message.newBuilder()
          .setDelegationRequest(ticketRequest.toBuilder().setEpoch(owned.get(0).getEpoch()));
    }

    @Override
    protected void handleReply(Peer sender, Message reply) {
      close();
      delegate = sender;
      ticket = reply.getDelegationReply().getTicket();
      delegateClockOffsetMillis =
          reply.getDelegationReply().getMonotonicMillis() - context.getMonotonicMillis();
      if (submission != null) {
        submission.sendRequest();
      }
    }

    @Override
    protected boolean completesAdmission() {
      return false;
    }

    @Override
    protected void handleOverload() {
      requireNonNull(submission).finish(new TransactionResult.Unknown(id));
    }

    @Override
    protected void handleTimeout() {
      if (isStalled() && submission != null) {
        submission.finish(
            new TransactionResult.Refused(
                id, RefusalReason.UNAVAILABLE, "no decision owner answered in time"));
      }
    }
  }
}
