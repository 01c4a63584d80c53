package org.quorate.node.decision;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Collections2;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Limits;
import org.quorate.api.TransactionResult;
import org.quorate.node.owner.MemberQuota;
import org.quorate.node.owner.OwnerContext;
import org.quorate.node.replica.Replica;
import org.quorate.protocol.BoundedMap;
import org.quorate.protocol.HeapLimits;
import org.quorate.protocol.IdScope;
import org.quorate.protocol.Keys;
import org.quorate.protocol.LargeValues;
import org.quorate.protocol.Peer;
import org.quorate.protocol.procedure.ProcedureLoader;
import org.quorate.protocol.runtime.CoalescedTask;
import org.quorate.protocol.runtime.DurationHistogram;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.transaction.Coordinator;
import org.quorate.protocol.transaction.DelegatedCall;
import org.quorate.protocol.transaction.DelegatedProcedure;
import org.quorate.protocol.transaction.DelegatedStep;
import org.quorate.protocol.transaction.DelegatedSteps;
import org.quorate.protocol.transaction.DelegationCodec;
import org.quorate.protocol.transaction.ProcedureCache;
import org.quorate.protocol.wire.DelegationReply;
import org.quorate.protocol.wire.DelegationReply.State;
import org.quorate.protocol.wire.DelegationRequest;
import org.quorate.protocol.wire.DelegationRequest.Kind;
import org.quorate.protocol.wire.Message;

/**
 * Keeps the sessions in which this node is a member's delegate, and passes their steps to a {@link
 * DelegatedCall}.
 *
 * <p>Invariant: a COMMIT step runs at most once, so its refusal is final (R9). It needs its
 * session's random nonce and a new step number, and a forgotten session gets another nonce.
 */
public final class DelegationService {
  private static final long MAX_SUSPEND_MILLIS = 1_000;
  private static final long CALL_REPORT_DELAY_MILLIS = 1_000;

  /** A call normally has its locks sooner. A later report would miss the 30 s of promise 4. */
  private static final long ID_REPORT_DELAY_MILLIS = 3_000;

  private static final int MAX_IDLE_SESSION_COUNT = 4_096;
  private static final int MAX_RUNNING_BYTES = HeapLimits.scaleBytes(24 << 20);

  /**
   * For the values that submitted requests read. With one budget, the requests could fill it, and
   * then all wait for room for their values.
   */
  private static final int MAX_SUBMITTED_BYTES =
      HeapLimits.scaleBytes((long) Limits.MAX_RECORD_COUNT * Limits.MAX_VALUE_BYTES);

  private static final int MAX_MEMBER_BYTES = 2 << 20;
  private static final int IDLE_SESSION_BYTES = 1_024;
  private static final int OVERHEAD_BYTES = 32 * 1_024;

  /** A session counts for at least this long, so a member cannot flush those of others at once. */
  private static final long MIN_CHARGE_MILLIS = 250;

  private record SessionId(ByteString transactionId, long delegationId) {}

  private final OwnerContext context;
  private final DurationHistogram durations;
  private final CoalescedTask onCall;
  private final Consumer<ByteString> idReporter;
  private final Coordinator coordinator;

  /** Null if this node has no evaluator. */
  private final @Nullable ProcedureCache procedures;

  private final MemberQuota<SessionId> quota;
  private final Map<SessionId, Session> runningSessions = new HashMap<>();
  private final Map<SessionId, Session> idleSessions = new BoundedMap<>(MAX_IDLE_SESSION_COUNT);
  private int runningBytes;
  private int totalSubmittedBytes;

  /**
   * Creates a service that runs {@code onCall} at most once a second while it starts calls.
   *
   * @param idReporter gets each accepted ID that its decision owners may not have stored
   */
  public DelegationService(
      OwnerContext context,
      IdScope idScope,
      @Nullable ProcedureLoader loader,
      Runnable onCall,
      Consumer<ByteString> idReporter) {
    this.idReporter = idReporter;
    this.onCall =
        new CoalescedTask(
            context.peer().environment().scheduler(), CALL_REPORT_DELAY_MILLIS, onCall);
    this.context = context;
    durations = context.peer().environment().counters().getHistogram("delegation");
    coordinator = new Coordinator(context.peer(), idScope);
    procedures = loader == null ? null : new ProcedureCache(context.peer(), loader);
    quota =
        new MemberQuota<>(
            context.peer(),
            MAX_MEMBER_BYTES,
            (id, ageMillis, idleMillis) ->
                idleMillis < MIN_CHARGE_MILLIS || runningSessions.containsKey(id));
  }

  /** Answers with the state of a step, which it starts if it is new. */
  public void handleRequest(Peer sender, Message message) {
    DelegationRequest request = message.getDelegationRequest();
    checkArgument(request.getKind() != Kind.UNRECOGNIZED, "unknown kind of delegation step");
    if (request.hasProcedure() && procedures == null) {
      if (request.getKind() != Kind.OPEN) {
        sendUnknown(sender, request);
      }
      return;
    }
    SessionId id = new SessionId(request.getTransactionId(), request.getDelegationId());
    Session session = runningSessions.getOrDefault(id, idleSessions.get(id));
    boolean opensSession =
        request.getNonce() == 0
            && (request.getKind() == Kind.OPEN || request.getKind() == Kind.READ);
    if (session == null && opensSession) {
      if (!canServe(sender, message) || !quota.admitItem(sender, id, IDLE_SESSION_BYTES)) {
        return;
      }
      session = new Session(id, sender);
      idleSessions.put(id, session);
    }
    // The keepalives of a first READ precede the reply with the nonce.
    boolean needsNonce =
        !opensSession && (request.getNonce() != 0 || request.getKind() != Kind.KEEPALIVE);
    if (session != null && (!needsNonce || request.getNonce() == session.nonce)) {
      session.handleRequest(sender, request);
    } else if (request.getKind() != Kind.KEEPALIVE && request.getKind() != Kind.RELEASE) {
      sendUnknown(sender, request);
    }
  }

  /** An owner that is cut off from its co-owners is no delegate. */
  private boolean canServe(Peer sender, Message message) {
    DelegationRequest request = message.getDelegationRequest();
    if (request.getKind() == Kind.READ) {
      List<Replica> replicas = context.replicas().getReplicas();
      return replicas.isEmpty() || Iterables.any(replicas, DelegationService::hearsQuorum);
    }
    long position = Keys.computePosition(OwnerContext.toReceiptKey(request.getTransactionId()));
    Replica replica = context.gate().admitRequest(sender, message, position, request.getEpoch());
    return replica != null && hearsQuorum(replica);
  }

  private static boolean hearsQuorum(Replica replica) {
    return Collections2.filter(replica.getViews(), view -> !view.health.hasMissedHeartbeat()).size()
        >= replica.getQuorumSize();
  }

  /** Returns whether the call has locked its receipt, which stores the member's ID, before it. */
  private static boolean followsReceiptLock(DelegationReply reply) {
    return reply.getHoldsLocks()
        || reply.getHasValidatedReads()
        || reply.getHasLockedReceipt()
        || reply.getState() == State.COMMITTED;
  }

  private void sendUnknown(Peer member, DelegationRequest request) {
    context
        .peer()
        .send(
            member,
            Message.newBuilder()
                .setRequestId(request.getDelegationId())
                .setDelegationReply(
                    DelegationReply.newBuilder()
                        .setNonce(request.getNonce())
                        .setStepNumber(request.getStepNumber())));
  }

  /** Returns the wall clock minus the monotonic clock, which a suspend raises. */
  private long getWallOffsetMillis() {
    return context.peer().environment().scheduler().getWallClockMillis()
        - context.peer().getMonotonicMillis();
  }

  private final class Session implements DelegatedCall.Listener {
    private final SessionId id;
    private final long nonce = context.peer().environment().createId();
    private final long wallOffsetMillis = getWallOffsetMillis();
    private Peer member;
    private int stepNumber;

    /** The state of the step with {@code stepNumber}. */
    private DelegationReply reply = DelegationReply.getDefaultInstance();

    /** Null while the session is idle. */
    private @Nullable DelegatedSteps call;

    /** Runs while this node may be the only one that knows the member's ID (promise 4). */
    private @Nullable Timer idReportTimer;

    private long stepStartMillis;
    private int requestBytes;
    private int chargedBytes;
    private int submittedBytes;

    Session(SessionId id, Peer member) {
      this.id = id;
      this.member = member;
    }

    private void handleRequest(Peer sender, DelegationRequest request) {
      member = sender;
      boolean isNew = request.getStepNumber() > stepNumber && (call == null || call.acceptsStep());
      switch (request.getKind()) {
        case KEEPALIVE -> {
          if (call != null) {
            call.postponeRelease();
          }
        }
        case RELEASE -> {
          if (isNew) {
            stepNumber = request.getStepNumber();
            reply = DelegationReply.getDefaultInstance();
          }
          if (isNew && call != null) {
            call.releaseLocks(/* isDeclined= */ true);
          }
        }
        case READ, COMMIT, DECLINE -> {
          if (!isNew) {
            sendState(request);
          } else if (isPastStartDeadline(request)) {
            sendUnknown(sender, request);
          } else {
            startStep(request);
          }
        }
        case OPEN, POLL, UNRECOGNIZED -> {
          if (call != null) {
            call.postponeRelease();
          }
          if (call != null && !isPastStartDeadline(request)) {
            call.extendTransfer();
          }
          sendState(request);
        }
      }
    }

    /**
     * A request may wait in the socket of a paused node until long after its call has ended. A
     * suspend also stops the monotonic clock, and with it the start deadline.
     */
    private boolean isPastStartDeadline(DelegationRequest request) {
      return getWallOffsetMillis() - wallOffsetMillis > MAX_SUSPEND_MILLIS
          || (request.hasStartDeadlineMillis()
              && context.peer().getMonotonicMillis() > request.getStartDeadlineMillis());
    }

    private void startStep(DelegationRequest request) {
      DelegatedStep step = new DelegatedStep(member.principal(), request);
      checkArgument(
          call == null || call.matchesStep(step),
          "the step belongs to another call than its session");
      requestBytes = request.getSerializedSize();
      if (!admitValueBytes(0)) {
        context.peer().countEvent("delegations_deferred");
        return;
      }
      TransactionResult violation = step.findViolation();
      if (violation != null && call != null) {
        call.releaseLocks(/* isDeclined= */ false);
      }
      stepNumber = request.getStepNumber();
      stepStartMillis = context.peer().getMonotonicMillis();
      if (violation != null) {
        context.peer().countEvent("messages_forbidden");
        handleEnd();
        handleReply(DelegationCodec.encodeResult(violation, /* limit= */ null));
        return;
      }
      reply = DelegationReply.newBuilder().setState(State.RUNNING).build();
      boolean startsProcedure = call == null && step.getProcedureCall() != null;
      if (!startsProcedure) {
        sendState(request);
      }
      if (call != null) {
        call.startStep(step);
        return;
      }
      idleSessions.remove(id);
      runningSessions.put(id, this);
      if (idReportTimer == null) {
        idReportTimer =
            context
                .peer()
                .schedule(ID_REPORT_DELAY_MILLIS, () -> endIdReportTimer(/* isStored= */ false));
      }
      call =
          step.getProcedureCall() == null
              ? new DelegatedCall(context.peer(), coordinator, step, this)
              : new DelegatedProcedure(
                  context.peer(), coordinator, requireNonNull(procedures), step, this);
      call.start();
      if (startsProcedure && call != null) {
        reply = reply.toBuilder().setHasRequestedLocks(call.hasRequestedLocks()).build();
        sendState(request);
      }
      onCall.scheduleIf(context.peer().isWideArea());
    }

    /** Reports the member's ID, unless a quorum of its decision owners has stored it. */
    private void endIdReportTimer(boolean isStored) {
      if (idReportTimer == null) {
        return;
      }
      idReportTimer.cancel();
      idReportTimer = null;
      if (!isStored) {
        idReporter.accept(id.transactionId());
      }
    }

    @Override
    public boolean admitValueBytes(int valueBytes) {
      int byteCount = Math.max(chargedBytes, OVERHEAD_BYTES + requestBytes + valueBytes);
      if (runningBytes - chargedBytes + byteCount > MAX_RUNNING_BYTES
          || !quota.admitItem(member, id, byteCount)) {
        return false;
      }
      runningBytes += byteCount - chargedBytes;
      chargedBytes = byteCount;
      return true;
    }

    @Override
    public boolean admitSubmittedBytes(int addedByteCount) {
      if (addedByteCount > MAX_SUBMITTED_BYTES - totalSubmittedBytes) {
        context.peer().countEvent("delegated_downloads_denied");
        return false;
      }
      totalSubmittedBytes += addedByteCount;
      submittedBytes += addedByteCount;
      return true;
    }

    @Override
    public void handleReply(DelegationReply.Builder result) {
      durations.addSample(context.peer().getMonotonicMillis() - stepStartMillis);
      reply = result.build();
      endIdReportTimer(followsReceiptLock(reply));
      boolean isSmall = reply.getSerializedSize() <= LargeValues.MAX_INLINE_BYTES;
      sendReply(result.setStepNumber(stepNumber), isSmall ? context.peer().getCopyCount() : 1);
    }

    @Override
    public void handleEnd() {
      call = null;
      runningBytes -= chargedBytes;
      chargedBytes = 0;
      totalSubmittedBytes -= submittedBytes;
      submittedBytes = 0;
      runningSessions.remove(id);
      idleSessions.put(id, this);
      if (reply.getState() == State.READ) {
        // An idle session keeps no records.
        reply = DelegationReply.getDefaultInstance();
      }
    }

    /** A request about another step learns only that this node is alive. */
    private void sendState(DelegationRequest request) {
      sendReply(
          request.getStepNumber() == stepNumber
              ? reply.toBuilder().setStepNumber(stepNumber)
              : DelegationReply.newBuilder(),
          /* copyCount= */ 1);
    }

    private void sendReply(DelegationReply.Builder state, int copyCount) {
      state.setNonce(nonce).setMonotonicMillis(context.peer().getMonotonicMillis());
      Message message =
          Message.newBuilder().setRequestId(id.delegationId()).setDelegationReply(state).build();
      context.peer().sendCopies(member, message, copyCount);
    }
  }
}
