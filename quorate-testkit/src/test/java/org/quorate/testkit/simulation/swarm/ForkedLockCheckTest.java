package org.quorate.testkit.simulation.swarm;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.quorate.protocol.Records;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.ReadReply;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.Register;
import org.quorate.protocol.wire.RegisterReply;
import org.quorate.protocol.wire.Route;
import org.quorate.protocol.wire.Vote;
import org.quorate.protocol.wire.Voter;
import org.quorate.protocol.wire.Votes;
import org.quorate.testkit.simulation.ClusterSettings;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.network.SimulatedHost;
import org.quorate.testkit.simulation.runtime.SimulationFailure;

/** The chosen chain has three owners and no resumption, and commits attempt 1 in epoch 5. */
class ForkedLockCheckTest {
  private static final int CHOSEN_EPOCH = 5;

  private final SimulatedHost host =
      new SimulatedCluster(ClusterSettings.createDefault(1)).addNode().getHost();
  private final ForkedLockCheck check = new ForkedLockCheck();

  @Test
  void rejectsLockFromOtherBranch() {
    sendGrant(1, createVoter(3, 0).setBranch(7));
    sendGrant(1, createVoter(3, 1).setBranch(7));

    assertThatThrownBy(this::commitAndCheck)
        .isInstanceOf(SimulationFailure.class)
        .hasMessageContaining("is from a fork");
  }

  @Test
  void rejectsLockFromEpochThatHadEnded() {
    sendGrant(2, createVoter(4, 0));
    sendGrant(1, createVoter(3, 0));
    sendGrant(1, createVoter(3, 1));

    assertThatThrownBy(this::commitAndCheck)
        .isInstanceOf(SimulationFailure.class)
        .hasMessageContaining("is from a fork");
  }

  @Test
  void acceptsLockWithGrantFromBeforeHandoff() {
    sendGrant(1, createVoter(3, 0));
    sendGrant(2, createVoter(4, 0));
    sendGrant(1, createVoter(3, 1));

    assertThatCode(this::commitAndCheck).doesNotThrowAnyException();
  }

  @Test
  void rejectsServedRecordOfFork() {
    sendGrant(2, createVoter(3, 0).setBranch(7));
    sendGrant(2, createVoter(3, 1).setBranch(7));
    sendRecord(2, createVoter(CHOSEN_EPOCH, 0));

    assertThatThrownBy(this::commitAndCheck).hasMessageStartingWith("forked_record_served");
  }

  @Test
  void acceptsRecordThatOnlyItsForkServes() {
    sendGrant(2, createVoter(3, 0).setBranch(7));
    sendGrant(2, createVoter(3, 1).setBranch(7));
    sendRecord(2, createVoter(3, 0).setBranch(7));

    assertThatCode(this::commitAndCheck).doesNotThrowAnyException();
  }

  private void sendRecord(long attemptId, Voter.Builder voter) {
    Record.Builder record =
        Record.newBuilder().setKey(ByteString.copyFromUtf8("key")).setWriter(attemptId);
    sendMessage(
        Message.newBuilder()
            .setReadReply(
                ReadReply.newBuilder()
                    .addEntries(ReadReply.Entry.newBuilder().setRecord(record).setVoter(voter))));
  }

  private void commitAndCheck() {
    for (int index = 0; index < 2; index++) {
      sendMessage(
          Message.newBuilder()
              .setRegisterReply(
                  RegisterReply.newBuilder()
                      .setAttemptId(1)
                      .setKind(RegisterReply.Kind.ACCEPTED)
                      .setVoter(createVoter(CHOSEN_EPOCH, index))
                      .setRegister(Register.newBuilder().setAccepted(Records.createCommit(1)))));
    }
    check.checkCommits(
        List.of(Route.newBuilder().setShard(Shards.ROOT).setEpoch(CHOSEN_EPOCH).build()));
  }

  private void sendGrant(long attemptId, Voter.Builder voter) {
    Vote.Builder grant = Vote.newBuilder().setKey(ByteString.copyFromUtf8("key")).setVoter(voter);
    sendMessage(
        Message.newBuilder().setVotes(Votes.newBuilder().setAttemptId(attemptId).addVotes(grant)));
  }

  private void sendMessage(Message.Builder message) {
    check.observeSend(host, host.getPeer(), message.build());
  }

  private static Voter.Builder createVoter(long epoch, int index) {
    return Voter.newBuilder().setShard(Shards.ROOT).setEpoch(epoch).setIndex(index).setCount(3);
  }
}
