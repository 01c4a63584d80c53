package org.quorate.node.decision;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.quorate.protocol.Ballots;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Records;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.rpc.QuorumCall;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.transaction.paxos.RegisterCall;
import org.quorate.protocol.wire.AttemptOutcome;
import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Proposal;
import org.quorate.protocol.wire.Register;
import org.quorate.protocol.wire.RegisterReply;
import org.quorate.protocol.wire.RegisterRequest;
import org.quorate.protocol.wire.Vote;

/**
 * One try to settle an attempt without its coordinator: Paxos on its register, and after a COMMIT
 * the delivery of its writes. Nobody learns of that COMMIT before the writes are durable.
 */
final class Recovery implements RegisterCall.Listener {
  private final PeerContext context;
  private final ByteString transactionId;
  private final long attemptId;
  private final Consumer<AttemptOutcome> onOutcome;
  private final LongConsumer onRejection;
  private Timer step = Timer.NONE;

  Recovery(
      PeerContext context,
      ByteString transactionId,
      long attemptId,
      Consumer<AttemptOutcome> onOutcome,
      LongConsumer onRejection) {
    this.context = context;
    this.transactionId = transactionId;
    this.attemptId = attemptId;
    this.onOutcome = onOutcome;
    this.onRejection = onRejection;
  }

  /** Starts at phase 1, with a new ballot above {@code highestBallot}. */
  void prepareAbove(long highestBallot) {
    long ballot = Ballots.createBallotAbove(highestBallot, context.environment().random());
    startStep(
        new RegisterCall(
            context, createRequest(ballot), this, promises -> adoptValue(ballot, promises)));
  }

  /** Starts at phase 2, because a quorum of {@code epoch} has sent empty promises unasked. */
  void proposeAbandon(long epoch) {
    propose(
        Ballots.FIRST_RECOVERY,
        Proposal.newBuilder().setDecision(Records.ABANDON).setPromiseEpoch(epoch).build());
  }

  private void adoptValue(long ballot, List<RegisterReply> promises) {
    Proposal.Builder proposal =
        Proposal.newBuilder()
            .setDecision(Records.ABANDON)
            .setPromiseEpoch(promises.get(0).getVoter().getEpoch());
    Register adopted = RegisterCall.findHighestAccepted(promises);
    if (adopted != null) {
      context.countEvent("accepted_values_adopted");
      proposal.setDecision(adopted.getAccepted()).addAllWrites(adopted.getWritesList());
    }
    propose(ballot, proposal.build());
  }

  private void propose(long ballot, Proposal proposal) {
    startStep(
        new RegisterCall(
            context,
            createRequest(ballot).setProposal(proposal),
            this,
            accepts -> pushWrites(proposal)));
  }

  private void pushWrites(Proposal chosen) {
    Map<ByteString, Change> changes = new LinkedHashMap<>();
    chosen.getWritesList().forEach(write -> changes.put(write.getKey(), write.getChange()));
    changes.remove(Keys.getReceiptKey(transactionId));
    AttemptOutcome outcome = Records.createOutcome(transactionId, attemptId, chosen.getDecision());
    if (changes.isEmpty()) {
      handleOutcome(outcome);
    } else {
      context.countEvent("writes_pushed");
      startStep(new WritePush(changes, outcome));
    }
  }

  @Override
  public void handleOutcome(AttemptOutcome outcome) {
    close();
    onOutcome.accept(outcome);
  }

  @Override
  public void handleRejection(long promisedBallot) {
    onRejection.accept(promisedBallot);
  }

  /** Stops without a callback. */
  void close() {
    step.cancel();
  }

  private void startStep(QuorumCall<?> call) {
    step = call::close;
    call.start();
  }

  private RegisterRequest.Builder createRequest(long ballot) {
    return RegisterRequest.newBuilder()
        .setTransactionId(transactionId)
        .setAttemptId(attemptId)
        .setBallot(ballot);
  }

  private final class WritePush extends QuorumCall<Vote> {
    private final Map<ByteString, Change> changes;
    private final AttemptOutcome outcome;

    WritePush(Map<ByteString, Change> changes, AttemptOutcome outcome) {
      super(
          Recovery.this.context,
          changes.keySet(),
          vote -> vote.getKind() == Vote.Kind.ACKNOWLEDGED);
      this.changes = changes;
      this.outcome = outcome;
    }

    @Override
    protected Message.Builder buildRequest(List<Target<Vote>> owned) {
      long timestamp = outcome.getDecision().getCommitTimestamp();
      LockRequest.Builder request =
          LockRequest.newBuilder()
              .setTransactionId(transactionId)
              .setAttemptId(attemptId)
              .setPriority(timestamp)
              .setTimestamp(timestamp);
      for (Target<Vote> target : owned) {
        request.addEntries(
            LockRequest.Entry.newBuilder()
                .setKey(target.getKey())
                .setEpoch(target.getEpoch())
                .setMode(LockRequest.Mode.WRITE)
                .setChange(requireNonNull(changes.get(target.getKey()))));
      }
      // A shard that awaits an import has to take these writes, or the import waits for their
      // locks.
      return Message.newBuilder().setIsImport(true).setLockRequest(request);
    }

    @Override
    protected void handleReply(Peer sender, Message reply) {
      for (Vote vote : reply.getVotes().getVotesList()) {
        addReply(getTarget(vote.getKey()), vote.getVoter(), vote);
      }
      if (isComplete() || reply.getOutcomeReply().hasDecision()) {
        handleOutcome(outcome);
      }
    }
  }
}
