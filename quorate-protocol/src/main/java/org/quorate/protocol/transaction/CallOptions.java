package org.quorate.protocol.transaction;

import org.jspecify.annotations.Nullable;
import org.quorate.api.ProcedureCall;

/**
 * How one call runs its {@link TransactionBody}.
 *
 * @param callTag the number by which a caller that repeats one call at several coordinators
 *     recognizes its commit, up to {@link RequestFingerprint#MAX_CALL_TAG}. The receipt stores it
 * @param hasFixedRequest whether every execution, in every call of the ID, submits the same request
 * @param isStagedCommitEnabled false if the coordinator forbids staged commits
 * @param phaseObserver learns what the call waits for
 * @param remoteFunction the function for which the body stands, or {@link RemoteFunction#NONE}
 * @param delegator the member for whom this node commits, or {@link Delegator#NONE}
 * @param procedureCall what {@link TransactionContext#callProcedure} calls, or a delegate runs; or
 *     null
 */
public record CallOptions(
    int callTag,
    boolean hasFixedRequest,
    boolean isStagedCommitEnabled,
    PhaseObserver phaseObserver,
    RemoteFunction remoteFunction,
    Delegator delegator,
    @Nullable ProcedureCall procedureCall) {
  /** The options of a local function that one coordinator runs for itself. */
  public static final CallOptions DEFAULT =
      new CallOptions(
          RequestFingerprint.NO_CALL_TAG,
          /* hasFixedRequest= */ false,
          /* isStagedCommitEnabled= */ true,
          PhaseObserver.NONE,
          RemoteFunction.NONE,
          Delegator.NONE,
          /* procedureCall= */ null);

  /** Returns a copy with {@code tag} as its call tag. */
  public CallOptions withCallTag(int tag) {
    return new CallOptions(
        tag,
        hasFixedRequest,
        isStagedCommitEnabled,
        phaseObserver,
        remoteFunction,
        delegator,
        procedureCall);
  }

  /** Returns a copy whose request is fixed if {@code isFixed}. */
  public CallOptions withFixedRequest(boolean isFixed) {
    return new CallOptions(
        callTag,
        isFixed,
        isStagedCommitEnabled,
        phaseObserver,
        remoteFunction,
        delegator,
        procedureCall);
  }

  /** Returns a copy that permits staged commits only if {@code isEnabled}. */
  public CallOptions withStagedCommit(boolean isEnabled) {
    return new CallOptions(
        callTag,
        hasFixedRequest,
        isEnabled,
        phaseObserver,
        remoteFunction,
        delegator,
        procedureCall);
  }

  /** Returns a copy that reports its phases to {@code observer}. */
  public CallOptions withPhaseObserver(PhaseObserver observer) {
    return new CallOptions(
        callTag,
        hasFixedRequest,
        isStagedCommitEnabled,
        observer,
        remoteFunction,
        delegator,
        procedureCall);
  }

  /** Returns a copy for a body that stands for {@code function}. */
  public CallOptions withRemoteFunction(RemoteFunction function) {
    return new CallOptions(
        callTag,
        hasFixedRequest,
        isStagedCommitEnabled,
        phaseObserver,
        function,
        delegator,
        procedureCall);
  }

  /** Returns a copy for a delegate that commits for {@code member}. */
  public CallOptions withDelegator(Delegator member) {
    return new CallOptions(
        callTag,
        hasFixedRequest,
        isStagedCommitEnabled,
        phaseObserver,
        remoteFunction,
        member,
        procedureCall);
  }

  /** Returns a copy for {@code call}. */
  public CallOptions withProcedureCall(@Nullable ProcedureCall call) {
    return new CallOptions(
        callTag,
        hasFixedRequest,
        isStagedCommitEnabled,
        phaseObserver,
        remoteFunction,
        delegator,
        call);
  }

  /** Returns whether the call's attempts, and those of its delegate, may be staged commits. */
  boolean permitsStagedCommit() {
    return isStagedCommitEnabled && delegator.permitsStagedCommit();
  }

  /** Returns whether a delegate runs the call for a member. */
  boolean hasDelegator() {
    return !delegator.getTransactionId().isEmpty();
  }
}
