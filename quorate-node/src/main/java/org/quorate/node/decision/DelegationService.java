package org.quorate.node.decision;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Collections2;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.quorate.api.Principal;
import org.quorate.api.RefusalKind;
import org.quorate.api.RefusalReason;
import org.quorate.api.Right;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.Write;
import org.quorate.node.owner.MemberQuota;
import org.quorate.node.owner.OwnerContext;
import org.quorate.node.replica.Replica;
import org.quorate.protocol.HeapLimits;
import org.quorate.protocol.IdScope;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.SheddingRanks;
import org.quorate.protocol.runtime.DurationHistogram;
import org.quorate.protocol.transaction.Coordinator;
import org.quorate.protocol.transaction.DelegationCodec;
import org.quorate.protocol.transaction.MemberRights;
import org.quorate.protocol.transaction.commit.FailedCondition;
import org.quorate.protocol.wire.DelegationReply;
import org.quorate.protocol.wire.DelegationRequest;
import org.quorate.protocol.wire.Message;

/**
 * Commits the transactions that a member may not coordinate: those with a key on which it lacks
 * {@code read} or {@code write}. This node checks the whole request once, and commits it under an
 * ID of its own, together with the receipt of the member's ID. No message of the member reaches
 * that attempt, so it cannot keep a credit and drop its debit.
 *
 * <p>Invariant: a delegation runs at most once, so its refusal is final (R9). Its ticket is older
 * than its start, and tickets that are older than a forgotten delegation's start are invalid.
 */
public final class DelegationService {
  /** Ends a vanished member's delegation within the 15 s after which its ID is aborted. */
  private static final long MAX_TIMEOUT_MILLIS = 12_000;

  private static final long MAX_SUSPEND_MILLIS = 1_000;
  private static final int MAX_RESULT_COUNT = 4_096;
  private static final int MAX_RUNNING_BYTES = HeapLimits.scaleBytes(24 << 20);
  private static final int MAX_MEMBER_BYTES = 2 << 20;
  private static final int OVERHEAD_BYTES = 32 * 1_024;

  /** A finished delegation still counts for this long, so a member cannot flush the results. */
  private static final long MIN_CHARGE_MILLIS = 250;

  private record DelegationId(ByteString transactionId, long delegationId) {}

  private record Result(long startNumber, DelegationReply reply) {}

  private final OwnerContext context;
  private final DurationHistogram durations;
  private final Coordinator coordinator;
  private final MemberQuota<DelegationId> quota;
  private final Set<DelegationId> running = new HashSet<>();
  private final Map<DelegationId, Result> results = new LinkedHashMap<>();
  private int runningBytes;

  // The valid tickets. They start at a random number, so those of another process are invalid.
  private long minTicket;
  private long maxTicket;

  /** The wall clock minus the monotonic clock, at the latest request. */
  private long wallOffsetMillis;

  /** Creates a service with no delegation. */
  public DelegationService(OwnerContext context, IdScope idScope) {
    this.context = context;
    this.durations = context.peer().environment().counters().getHistogram("delegation");
    coordinator = new Coordinator(context.peer(), idScope);
    quota =
        new MemberQuota<>(
            context.peer(),
            MAX_MEMBER_BYTES,
            (id, ageMillis, idleMillis) -> ageMillis < MIN_CHARGE_MILLIS || running.contains(id));
  }

  /** Answers with a ticket, or with the state of a delegation that it starts if it is new. */
  public void handleRequest(Peer sender, Message message) {
    DelegationRequest request = message.getDelegationRequest();
    SheddingRanks.checkRank(request.getSheddingRank());
    if (maxTicket == 0) {
      maxTicket = context.peer().environment().createId() >>> 2 | 1;
      minTicket = maxTicket;
    }
    invalidateTicketsAfterSuspend();
    if (request.getDelegationId() == 0) {
      sendTicket(sender, message);
      return;
    }
    DelegationId id = new DelegationId(request.getTransactionId(), request.getDelegationId());
    boolean hasValidTicket = request.getTicket() >= minTicket && request.getTicket() <= maxTicket;
    if (request.getEntriesCount() > 0
        && hasValidTicket
        && !isPastStartDeadline(request)
        && !running.contains(id)
        && !results.containsKey(id)) {
      int byteCount = OVERHEAD_BYTES + request.getSerializedSize();
      if (runningBytes + byteCount > MAX_RUNNING_BYTES || !quota.admitItem(sender, id, byteCount)) {
        context.peer().countEvent("delegations_deferred");
        return;
      }
      startDelegation(sender, id, request, byteCount);
    }
    Result result = results.get(id);
    sendReply(
        sender,
        message.getRequestId(),
        result != null
            ? result.reply()
            : DelegationReply.newBuilder()
                .setState(
                    running.contains(id)
                        ? DelegationReply.State.RUNNING
                        : DelegationReply.State.UNKNOWN)
                .build());
  }

  /** A suspend stops the monotonic clock, and with it the start deadlines of earlier tickets. */
  private void invalidateTicketsAfterSuspend() {
    long offsetMillis =
        context.peer().environment().scheduler().getWallClockMillis()
            - context.peer().getMonotonicMillis();
    if (offsetMillis - wallOffsetMillis > MAX_SUSPEND_MILLIS) {
      minTicket = ++maxTicket;
    }
    wallOffsetMillis = offsetMillis;
  }

  /** A request may wait in the socket of a paused node until long after its call has ended. */
  private boolean isPastStartDeadline(DelegationRequest request) {
    return request.hasStartDeadlineMillis()
        && context.peer().getMonotonicMillis() > request.getStartDeadlineMillis();
  }

  private void sendReply(Peer member, long requestId, DelegationReply reply) {
    context
        .peer()
        .send(member, Message.newBuilder().setRequestId(requestId).setDelegationReply(reply));
  }

  /** An owner that is cut off from its co-owners is no delegate. */
  private void sendTicket(Peer sender, Message message) {
    DelegationRequest request = message.getDelegationRequest();
    long position = Keys.computePosition(OwnerContext.toReceiptKey(request.getTransactionId()));
    Replica decisionReplica =
        context.gate().admitRequest(sender, message, position, request.getEpoch());
    if (decisionReplica != null
        && Collections2.filter(
                    decisionReplica.getViews(), view -> !view.health.hasMissedHeartbeat())
                .size()
            >= decisionReplica.getQuorumSize()) {
      sendReply(
          sender,
          message.getRequestId(),
          DelegationReply.newBuilder()
              .setTicket(maxTicket)
              .setMonotonicMillis(context.peer().getMonotonicMillis())
              .build());
    }
  }

  private void startDelegation(
      Peer sender, DelegationId id, DelegationRequest message, int byteCount) {
    TransactionRequest request = DelegationCodec.decodeRequest(message.getEntriesList());
    TransactionId memberId = TransactionId.fromByteArray(id.transactionId().toByteArray());
    long startNumber = maxTicket++;
    long startMillis = context.peer().getMonotonicMillis();
    running.add(id);
    runningBytes += byteCount;
    commitRequest(
        sender.principal(),
        memberId,
        request,
        message,
        reply -> {
          durations.addSample(context.peer().getMonotonicMillis() - startMillis);
          running.remove(id);
          runningBytes -= byteCount;
          results.put(id, new Result(startNumber, reply));
          if (results.size() > MAX_RESULT_COUNT) {
            Result oldest = requireNonNull(results.remove(results.keySet().iterator().next()));
            minTicket = Math.max(minTicket, oldest.startNumber() + 1);
          }
          context
              .peer()
              .sendCopies(
                  sender,
                  Message.newBuilder()
                      .setRequestId(id.delegationId())
                      .setDelegationReply(reply)
                      .build(),
                  context.peer().getCopyCount());
        });
  }

  private void commitRequest(
      Principal member,
      TransactionId memberId,
      TransactionRequest request,
      DelegationRequest message,
      Consumer<DelegationReply> callback) {
    FailedCondition violation = MemberRights.findViolation(member, request);
    Set<String> debitKeys = MemberRights.findUnboundedDebits(member, request);
    Map<String, Write> writes = new LinkedHashMap<>(request.getWrites());
    for (String key : debitKeys) {
      Write.Add debit = (Write.Add) requireNonNull(writes.get(key));
      writes.put(key, new Write.Add(debit.delta(), 0, debit.max()));
      if (violation == null && debit.max() < 0) {
        violation = MemberRights.describeNegativeDebit(key);
      }
    }
    if (violation != null) {
      context.peer().countEvent("messages_forbidden");
      callback.accept(
          DelegationCodec.encodeResult(violation.createRefusal(memberId), /* limit= */ null));
      return;
    }
    TransactionRequest.Builder bounded = TransactionRequest.newBuilder();
    request.getExpectedVersions().forEach(bounded::expect);
    writes.forEach(bounded::write);
    coordinator.commitForMember(
        member,
        memberId,
        message.getRequestFingerprint(),
        bounded.build(),
        DelegationCodec.decodeValueHashes(message.getEntriesList()),
        message.getSheddingRank(),
        Longs.constrainToRange(message.getTimeoutMillis(), 0, MAX_TIMEOUT_MILLIS),
        (result, limit) ->
            callback.accept(
                DelegationCodec.encodeResult(explainResult(member, debitKeys, result), limit)));
  }

  /** Names the right behind an imposed minimum, and hides the values of unreadable keys. */
  private static TransactionResult explainResult(
      Principal member, Set<String> debitKeys, TransactionResult result) {
    if (!(result instanceof TransactionResult.Refused refused) || refused.kind() == null) {
      return result;
    }
    String key = requireNonNull(refused.key());
    if (refused.kind() == RefusalKind.BELOW_MINIMUM && debitKeys.contains(key)) {
      return MemberRights.describeNegativeDebit(key).createRefusal(result.id());
    }
    return refused.reason() != RefusalReason.GUARD || member.hasRight(Right.READ, key)
        ? result
        : new FailedCondition(
                refused.kind(), key, "the update of key \"" + key + "\" would break its guard")
            .createRefusal(result.id());
  }
}
