package org.quorate.protocol.transaction.paxos;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.quorate.api.Principal;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Records;
import org.quorate.protocol.ScriptedOwners;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.Decision;
import org.quorate.protocol.wire.Register;
import org.quorate.protocol.wire.RegisterReply;
import org.quorate.protocol.wire.StagedCommit;
import org.quorate.protocol.wire.Vote;
import org.quorate.protocol.wire.Voter;

class StagedProofTest {
  private static final ByteString FIRST_KEY = ByteString.copyFromUtf8("first");
  private static final ByteString SECOND_KEY = ByteString.copyFromUtf8("second");
  private static final long TIMESTAMP = 7;

  private final ScriptedOwners owners = new ScriptedOwners(Principal.ADMINISTRATOR);
  private final ByteString transactionId =
      ByteString.copyFrom(owners.createIdOutsideShard(FIRST_KEY).toByteArray());
  private final StagedProof proof = new StagedProof(owners.getContext(), transactionId);

  @ParameterizedTest
  @CsvSource({
    "2, 2, 2, true",
    "3, 3, 3, true",
    "1, 3, 3, false",
    "3, 1, 3, false",
    "3, 3, 1, false",
    "3, 3, 0, false"
  })
  void needsQuorumOfAcceptsAndOfEachWrite(
      int acceptCount, int firstCount, int secondCount, boolean isProven) {
    IntStream.range(0, acceptCount).forEach(index -> proof.addRegisterReply(createAccept(index)));
    addVotes(FIRST_KEY, Vote.Kind.ACKNOWLEDGED, firstCount);
    addVotes(SECOND_KEY, Vote.Kind.ACKNOWLEDGED, secondCount);

    assertThat(proof.findCommit()).isEqualTo(isProven ? Records.createCommit(TIMESTAMP) : null);
  }

  @ParameterizedTest
  @EnumSource(
      names = {"ACKNOWLEDGED", "UNRECOGNIZED"},
      mode = EnumSource.Mode.EXCLUDE)
  void countsNoOtherVote(Vote.Kind kind) {
    IntStream.range(0, 3).forEach(index -> proof.addRegisterReply(createAccept(index)));
    addVotes(FIRST_KEY, Vote.Kind.ACKNOWLEDGED, 3);
    addVotes(SECOND_KEY, kind, 3);

    assertThat(proof.findCommit()).isNull();
  }

  @Test
  void acceptsOfStagedProveNoOutcome() {
    OutcomeProof outcome = new OutcomeProof(transactionId, (position, voter) -> true);

    IntStream.range(0, 3).forEach(index -> outcome.addRegisterReply(createAccept(index)));

    assertThat(outcome.findDecision()).isNull();
    assertThat(OutcomeProof.isEvidence(createAccept(0))).isFalse();
  }

  private void addVotes(ByteString key, Vote.Kind kind, int count) {
    for (int index = 0; index < count; index++) {
      proof.addVote(
          Vote.newBuilder().setKey(key).setKind(kind).setVoter(createVoter(key, index)).build());
    }
  }

  private RegisterReply createAccept(int index) {
    StagedCommit.Builder staged =
        StagedCommit.newBuilder().setTimestamp(TIMESTAMP).setWriteCount(2);
    return RegisterReply.newBuilder()
        .setKind(RegisterReply.Kind.ACCEPTED)
        .setVoter(createVoter(Keys.getReceiptKey(transactionId), index))
        .setRegister(Register.newBuilder().setAccepted(Decision.newBuilder().setStaged(staged)))
        .build();
  }

  private Voter createVoter(ByteString key, int index) {
    long shard = Shards.getShardAt(Keys.computePosition(key), 1);
    return Voter.newBuilder().setShard(shard).setEpoch(1).setIndex(index).setCount(3).build();
  }
}
