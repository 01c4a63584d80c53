package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.ELECTION;
import static org.quorate.testkit.scenario.Messages.RECOVERY;
import static org.quorate.testkit.scenario.Messages.REGISTER_REPLY;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.quorate.api.TransactionId;
import org.quorate.protocol.Ballots;
import org.quorate.protocol.Records;
import org.quorate.protocol.transaction.paxos.OutcomeProof;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Proposal;
import org.quorate.protocol.wire.Register;
import org.quorate.protocol.wire.RegisterReply;
import org.quorate.protocol.wire.RegisterRequest;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.protocol.wire.Row;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageRule;

/** A resumption can copy an accept that its source has not synced, and then loses. */
class UnsyncedAcceptScenarioTest extends Scenario {
  private SimulatedClient client;
  private TransactionId id;

  /** All three owners promise with nothing accepted, yet a recovery can adopt COMMIT from nodeA. */
  @Test
  void emptyPromisesAroundResumptionsDoNotProveAbandon() {
    startCluster(3);
    dropMessages(RECOVERY);
    MessageRule elections = dropMessages(ELECTION);
    long epoch = getRoute().getEpoch();
    client = addClient();
    id = client.createTransactionId();
    ByteString transactionId = ByteString.copyFrom(id.toByteArray());
    OutcomeProof proof = new OutcomeProof(transactionId, (position, voter) -> true);
    proof.addRegisterReply(requestEmptyPromise(nodeA));
    proof.addRegisterReply(requestEmptyPromise(nodeC));
    nodeB.setDiskFull(true);
    Message.Builder accept =
        Message.newBuilder()
            .setRegisterRequest(
                RegisterRequest.newBuilder()
                    .setTransactionId(transactionId)
                    .setAttemptId(1)
                    .setEpoch(epoch)
                    .setProposal(Proposal.newBuilder().setDecision(Records.createCommit(1))));
    client.execute(() -> client.getSession().getContext().send(nodeB.getHost().getPeer(), accept));
    runSeconds(1);
    List<Envelope> pages = watchMessages(Messages.DELTA_REPLY.and(matchRecipients(nodeA)));
    nodeC.crash();
    nodeA.restart();
    awaitPhase(epoch, RolePhase.ROLE_ELECTING, nodeA);
    assertThat(pages)
        .flatMap(page -> page.message().getDeltaReply().getRowsList())
        .flatMap(Row::getRegistersList)
        .anyMatch(Register::hasAccepted);

    nodeB.crash();
    nodeB.setDiskFull(false);
    cluster.isolatePeers(List.of(nodeA));
    nodeB.start();
    nodeC.start();
    elections.remove();
    awaitPhase(epoch + 1, RolePhase.ROLE_ACTIVE, nodeB, nodeC);
    proof.addRegisterReply(requestEmptyPromise(nodeB));

    assertThat(proof.findDecision()).isNull();
  }

  private RegisterReply requestEmptyPromise(SimulatedNode owner) {
    RegisterReply reply = requestPromise(owner);
    assertThat(reply.getKind()).isEqualTo(RegisterReply.Kind.PROMISED);
    assertThat(reply.getRegister().hasAccepted()).isFalse();
    return reply;
  }

  private RegisterReply requestPromise(SimulatedNode owner) {
    // The owners that were asked before may repeat their replies meanwhile.
    List<Envelope> replies =
        watchMessages(REGISTER_REPLY.and(matchSenders(owner)).and(matchRecipients(client)));
    callRegister(client, owner, id, RegisterRequest.newBuilder().setBallot(Ballots.FIRST_RECOVERY));
    return replies.get(0).message().getRegisterReply();
  }
}
