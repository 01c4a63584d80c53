package org.quorate.node.decision;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.quorate.node.decision.OutcomeEvidenceQuery.Evidence;
import org.quorate.protocol.Acceptors;
import org.quorate.protocol.Ballots;
import org.quorate.protocol.ConfigurationId;
import org.quorate.protocol.Epochs;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Records;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.rpc.QuorumCall;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.transaction.AbortedReceipts;
import org.quorate.protocol.transaction.paxos.Proposals;
import org.quorate.protocol.transaction.paxos.RegisterCall;
import org.quorate.protocol.wire.AttemptOutcome;
import org.quorate.protocol.wire.Decision;
import org.quorate.protocol.wire.KeyChange;
import org.quorate.protocol.wire.Proposal;
import org.quorate.protocol.wire.QuorumOrigin;
import org.quorate.protocol.wire.Register;
import org.quorate.protocol.wire.RegisterReply;
import org.quorate.protocol.wire.RegisterRequest;

/**
 * One try to settle an attempt without its coordinator: Paxos on its register. Between the two
 * phases it resolves STAGED, or delivers the writes that a COMMIT of an earlier release carries.
 *
 * <p>Invariant: a recovery proposes only values that no later ballot replaces: ABANDON, or a COMMIT
 * whose writes it has delivered, which it marks as irrevocable.
 *
 * <p>Invariant: once a revival or a fork may hide a break, a revocable COMMIT stays only if an
 * owner knows that outcome, or if each write already has a quorum. STAGED needs such an owner.
 */
final class Recovery {
  /** Receives the end of each phase. */
  interface Listener extends RegisterCall.Listener {
    /** Phase 1 has adopted {@code commit}. {@link #resumeAfterDelivery} continues the ballot. */
    void deliverWrites(Recovery ballot, AttemptOutcome commit, List<KeyChange> writes);

    /** Phase 1 has adopted {@code staged}. {@link #resumeAfterResolution} continues the ballot. */
    void resolveStaged(Recovery ballot, Decision staged);

    /** Phase 2 has chosen {@code outcome}. */
    void handleChosenOutcome(AttemptOutcome outcome);
  }

  static final Decision EXPIRING_ABANDON =
      Records.ABANDON.toBuilder().setReceipt(AbortedReceipts.EXPIRED).build();

  private final PeerContext context;
  private final ByteString transactionId;
  private final long attemptId;
  private final Listener listener;
  private final Proposal.Builder proposal = Proposal.newBuilder().setDecision(Records.ABANDON);
  private long ballot = Ballots.FIRST_RECOVERY;
  private Timer step = Timer.NONE;

  Recovery(PeerContext context, ByteString transactionId, long attemptId, Listener listener) {
    this.context = context;
    this.transactionId = transactionId;
    this.attemptId = attemptId;
    this.listener = listener;
  }

  /** Starts at phase 1, with a new ballot above {@code highestBallot}. */
  void prepareAbove(long highestBallot) {
    ballot = Ballots.createBallotAbove(highestBallot, context.environment().random());
    startStep(new RegisterCall(context, createRequest(), listener, this::adoptValue));
  }

  /** Starts at phase 2, because a quorum of {@code origin} has sent empty promises unasked. */
  void proposeAbandon(QuorumOrigin origin) {
    proposal.setPromiseEpoch(origin.getEpoch()).addOrigins(origin);
    sendProposal();
  }

  /** Continues the ballot. ABANDON replaces a revocable COMMIT whose write is broken. */
  void resumeAfterDelivery(WriteDelivery.Result result) {
    if (result == WriteDelivery.Result.REFUSED) {
      checkLostCommit(/* mayBeAbandoned= */ false);
      return;
    }
    if (result == WriteDelivery.Result.BROKEN && isRevocable()) {
      context.countEvent("broken_commits_abandoned");
      proposal.setDecision(Records.ABANDON).clearWrites();
    }
    markIrrevocable();
    sendProposal();
  }

  /** Continues the ballot with the value that replaces STAGED, which relies on {@code origins}. */
  void resumeAfterResolution(StagedResolution.Result result, Set<QuorumOrigin> origins) {
    if (result == StagedResolution.Result.LOST) {
      checkLostCommit(/* mayBeAbandoned= */ true);
      return;
    }
    if (result == StagedResolution.Result.ABANDON) {
      proposal.setDecision(Records.ABANDON).clearWrites().clearConditionKeys();
    }
    proposal.addAllOrigins(origins);
    sendProposal();
  }

  private boolean isRevocable() {
    return Iterables.any(listRecordWrites(), write -> !write.getIrrevocable());
  }

  private void markIrrevocable() {
    for (int index = 0; index < proposal.getWritesCount(); index++) {
      proposal.setWrites(index, proposal.getWrites(index).toBuilder().setIrrevocable(true));
    }
  }

  private void adoptValue(List<RegisterReply> promises) {
    proposal.setPromiseEpoch(promises.get(0).getVoter().getEpoch());
    promises.stream()
        .map(promise -> ConfigurationId.fromVoter(promise.getVoter()).toOrigin())
        .distinct()
        .forEach(proposal::addOrigins);
    Register adopted = RegisterCall.findHighestAccepted(promises);
    if (adopted != null) {
      context.countEvent("accepted_values_adopted");
      proposal
          .setDecision(adopted.getAccepted())
          .addAllWrites(adopted.getWritesList())
          .addAllConditionKeys(adopted.getConditionKeysList());
    }
    if (adopted != null && adopted.getAccepted().hasStaged()) {
      adoptStaged(adopted);
    } else if (adopted != null
        && Records.isCommit(adopted.getAccepted())
        && precedesRevival(adopted)) {
      checkLostCommit(
          adopted.getAcceptedEpoch() < promises.get(0).getMinorityRevivalEpoch()
              || !Records.commitsTransaction(adopted.getAccepted())
              || !Acceptors.isQuorum(adopted.getAcceptors()));
    } else {
      deliverAndPropose();
    }
  }

  private void adoptStaged(Register adopted) {
    Decision staged = adopted.getAccepted();
    proposal
        .setDecision(Proposals.toCommit(staged))
        .addAllConditionKeys(Proposals.listStagedKeys(staged));
    if (precedesRevival(adopted)) {
      // Quorums prove nothing, because every store may be restored from before a renunciation.
      checkLostCommit(/* mayBeAbandoned= */ true);
    } else {
      listener.resolveStaged(this, staged);
    }
  }

  private boolean precedesRevival(Register adopted) {
    return Epochs.getGeneration(adopted.getAcceptedEpoch())
        < Epochs.getGeneration(proposal.getPromiseEpoch());
  }

  /**
   * Checks a COMMIT that was accepted before a revival, or whose write is refused, against what the
   * owners of its keys know.
   *
   * @param mayBeAbandoned whether lost or restored owners could have chosen ABANDON. The ID may
   *     then have been refused, so the attempt commits only if an owner shows that it has.
   */
  private void checkLostCommit(boolean mayBeAbandoned) {
    Set<ByteString> keys = new LinkedHashSet<>(proposal.getConditionKeysList());
    listRecordWrites().forEach(write -> keys.add(write.getKey()));
    keys.remove(Keys.getReceiptKey(transactionId));
    Consumer<Evidence> onEvidence =
        evidence -> {
          Decision known = evidence.decision();
          if (known != null && Records.isCommit(known)) {
            // A confirmation may have raised the timestamp of the accepted proposal.
            proposal.setDecision(
                proposal.getDecision().toBuilder().setCommitTimestamp(known.getCommitTimestamp()));
          } else if (known != null || mayBeAbandoned || lacksWrite(evidence)) {
            context.countEvent("unproven_commits_abandoned");
            proposal.setDecision(EXPIRING_ABANDON).clearWrites();
            proposal.clearConditionKeys().addAllConditionKeys(keys);
          }
          if (isRevocable()) {
            markIrrevocable();
          }
          deliverAndPropose();
        };
    if (keys.isEmpty()) {
      onEvidence.accept(new Evidence(null, keys));
    } else {
      startStep(new OutcomeEvidenceQuery(context, attemptId, keys, onEvidence));
    }
  }

  private boolean lacksWrite(Evidence evidence) {
    return isRevocable()
        && Iterables.any(
            listRecordWrites(),
            write ->
                !Keys.isReceiptKey(write.getKey())
                    && !evidence.writtenKeys().contains(write.getKey()));
  }

  /** A member's receipt is delivered like a record. */
  private List<KeyChange> listRecordWrites() {
    return ImmutableList.copyOf(
        Iterables.filter(
            proposal.getWritesList(), write -> !Keys.isReceiptOf(write.getKey(), transactionId)));
  }

  private void deliverAndPropose() {
    List<KeyChange> writes = listRecordWrites();
    if (writes.isEmpty()) {
      sendProposal();
    } else {
      listener.deliverWrites(this, createOutcome(), writes);
    }
  }

  private void sendProposal() {
    startStep(
        new RegisterCall(
            context,
            createRequest().setProposal(proposal),
            listener,
            accepts -> listener.handleChosenOutcome(createOutcome())));
  }

  private AttemptOutcome createOutcome() {
    return Records.createOutcome(transactionId, attemptId, proposal.getDecision());
  }

  /** Stops without a callback. */
  void close() {
    step.cancel();
  }

  private void startStep(QuorumCall<?> call) {
    step = call::close;
    call.start();
  }

  private RegisterRequest.Builder createRequest() {
    return RegisterRequest.newBuilder()
        .setTransactionId(transactionId)
        .setAttemptId(attemptId)
        .setBallot(ballot);
  }
}
