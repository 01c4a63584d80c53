package org.quorate.protocol.transaction.paxos;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.quorate.protocol.Ballots;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Records;
import org.quorate.protocol.wire.Decision;
import org.quorate.protocol.wire.Register;
import org.quorate.protocol.wire.RegisterReply;
import org.quorate.protocol.wire.Voter;

class OutcomeProofTest {
  private static final Decision COMMIT = Records.createCommit(7);

  private final OutcomeProof proof =
      new OutcomeProof(
          ByteString.copyFrom(new byte[Keys.TRANSACTION_ID_BYTES]), (position, voter) -> true);

  @Test
  void commitNeedsQuorumOfAccepts() {
    addAccept(Ballots.FIRST_PROPOSAL, 0);
    assertThat(proof.findDecision()).isNull();

    addAccept(Ballots.FIRST_PROPOSAL, 1);
    assertThat(proof.findDecision()).isEqualTo(COMMIT);
  }

  @Test
  void acceptsOfDifferentBallotsProveNothing() {
    addAccept(Ballots.FIRST_PROPOSAL, 0);
    addAccept(Ballots.CONFIRMED_PROPOSAL, 1);

    assertThat(proof.findDecision()).isNull();
  }

  @Test
  void emptyPromisesProveAbandonOnlyFromAllOwnersOfOneEpoch() {
    addEmptyPromise(1, 0);
    addEmptyPromise(2, 1);
    addEmptyPromise(2, 2);
    assertThat(proof.findDecision()).isNull();
    assertThat(proof.findEmptyQuorumEpoch()).isEqualTo(2);

    addEmptyPromise(2, 0);
    assertThat(proof.findDecision()).isEqualTo(Records.ABANDON);
  }

  private void addAccept(long ballot, int index) {
    proof.addRegisterReply(
        RegisterReply.newBuilder()
            .setKind(RegisterReply.Kind.ACCEPTED)
            .setBallot(ballot)
            .setVoter(createVoter(1, index))
            .setRegister(Register.newBuilder().setAccepted(COMMIT))
            .build());
  }

  private void addEmptyPromise(long epoch, int index) {
    proof.addRegisterReply(
        RegisterReply.newBuilder()
            .setKind(RegisterReply.Kind.PROMISED)
            .setBallot(Ballots.FIRST_RECOVERY)
            .setVoter(createVoter(epoch, index))
            .build());
  }

  private static Voter createVoter(long epoch, int index) {
    return Voter.newBuilder().setEpoch(epoch).setIndex(index).setCount(3).build();
  }
}
