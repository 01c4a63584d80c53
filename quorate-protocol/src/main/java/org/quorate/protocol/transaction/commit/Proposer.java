package org.quorate.protocol.transaction.commit;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Ballots;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.transaction.paxos.Proposals;
import org.quorate.protocol.transaction.paxos.RegisterCall;
import org.quorate.protocol.wire.Proposal;
import org.quorate.protocol.wire.Register;
import org.quorate.protocol.wire.RegisterReply;
import org.quorate.protocol.wire.RegisterRequest;

/**
 * Round 2 at the decision owners: the coordinator's ballots on its attempt's register.
 *
 * <p>Invariant: at most one phase is open.
 */
final class Proposer {
  /** The ballot of a confirmation. Its promises and the votes arrive in either order. */
  private static final class Confirmation {
    @Nullable List<RegisterReply> promises;
    long timestamp;
  }

  private final PeerContext context;
  private final Attempt attempt;

  /** Null until the first proposal. */
  private @Nullable RegisterCall call;

  /** Null unless the votes need a higher timestamp than the proposed one. */
  private @Nullable Confirmation confirmation;

  Proposer(PeerContext context, Attempt attempt) {
    this.context = context;
    this.attempt = attempt;
  }

  /** Proposes STAGED, or the changes with their conditions, whose votes the backups count. */
  void proposeBeforeVotes() {
    WritePhase writes = requireNonNull(attempt.getWrites());
    if (attempt.isStaged()) {
      sendProposal(
          Ballots.FIRST_PROPOSAL,
          writes
              .getWriteSet()
              .createStagedProposal(writes.getRequest().getTimestamp())
              .addAllRelayShards(writes.getRequest().getRelayShardsList()));
      return;
    }
    Proposal.Builder proposal =
        writes.getWriteSet().createProposal(writes.getRequest().getTimestamp());
    if (writes.getWriteSet().hasConditions()) {
      // The coordinator needs nearly every backup's accept, so one loss would delay it.
      proposal
          .addAllBackups(writes.getRequest().getBackupsList())
          .setReplyCopyCount(2 * context.getCopyCount() - 1);
    }
    sendProposal(Ballots.FIRST_PROPOSAL, proposal);
  }

  /** Starts the first phase that a higher timestamp than the proposed one needs. */
  void prepareConfirmation() {
    if (confirmation != null) {
      return;
    }
    Confirmation prepared = new Confirmation();
    confirmation = prepared;
    startPhase(
        attempt.getRequests().createRegisterRequest(Ballots.CONFIRMED_PROPOSAL),
        promises -> {
          prepared.promises = promises;
          // An accept shows that the first proposal has met its conditions.
          if (RegisterCall.findHighestAccepted(promises) != null) {
            attempt.handleConditionsMet();
          }
          proposeConfirmed(prepared);
        });
  }

  /** Proposes COMMIT at {@code timestamp}, which quorums of all keys permit. */
  void proposeAfterVotes(long timestamp, boolean hasRepeatedRound) {
    if (call == null) {
      sendUnconditionalProposal(Ballots.FIRST_PROPOSAL, timestamp);
    } else if (confirmation != null) {
      confirmation.timestamp = timestamp;
      proposeConfirmed(confirmation);
    } else {
      call.removeConditions(attempt.getOrigins());
      if (hasRepeatedRound) {
        call.sendDuplicates();
      }
    }
  }

  void close() {
    if (call != null) {
      call.close();
    }
  }

  private void proposeConfirmed(Confirmation prepared) {
    if (prepared.promises != null && attempt.getState() == AttemptState.COMMITTING) {
      Register adopted = RegisterCall.findHighestAccepted(prepared.promises);
      sendUnconditionalProposal(
          Ballots.CONFIRMED_PROPOSAL,
          adopted == null ? prepared.timestamp : adopted.getAccepted().getCommitTimestamp());
    }
  }

  private void sendUnconditionalProposal(long ballot, long timestamp) {
    WriteSet writeSet = requireNonNull(attempt.getWrites()).getWriteSet();
    sendProposal(ballot, Proposals.removeConditions(writeSet.createProposal(timestamp).build()));
  }

  private void sendProposal(long ballot, Proposal.Builder proposal) {
    proposal.setLearner(attempt.getOwners().getLearner()).addAllOrigins(attempt.getOrigins());
    RegisterCall started =
        startPhase(
            attempt.getRequests().createRegisterRequest(ballot).setProposal(proposal),
            accepts -> {
              accepts.forEach(attempt::countRegisterReply);
              attempt.evaluateReplies();
            });
    attempt.sendWaiterDuplicates(started);
    attempt.reportNextStep();
  }

  private RegisterCall startPhase(
      RegisterRequest.Builder request, Consumer<List<RegisterReply>> onQuorum) {
    close();
    call = new RegisterCall(context, request, attempt, onQuorum);
    call.start();
    return call;
  }
}
