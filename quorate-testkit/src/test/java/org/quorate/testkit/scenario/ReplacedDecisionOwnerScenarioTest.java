package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.quorate.api.Outcome;
import org.quorate.api.TransactionId;
import org.quorate.node.state.NodeStore;
import org.quorate.protocol.wire.DelegationNotice;
import org.quorate.protocol.wire.Message;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;

/** The only decision owner that has heard of a member's ID is replaced while it runs. */
class ReplacedDecisionOwnerScenarioTest extends MemberScenario {
  @Test
  void settlesMemberIdThatOnlyReplacedOwnerHasSeen() {
    startLendingCluster(4);
    SimulatedClient member = addMember("ada");
    TransactionId id = member.createTransactionId();
    SimulatedNode owner = cluster.getDecisionOwners(id).get(0);
    Message.Builder notice =
        Message.newBuilder()
            .setDelegationNotice(
                DelegationNotice.newBuilder()
                    .setTransactionId(ByteString.copyFrom(id.toByteArray())));
    member.execute(() -> member.getSession().getContext().send(owner.getHost().getPeer(), notice));
    waitUntil(
        () ->
            !NodeState.listStoredRows(owner, NodeStore.Table.REGISTERS, getReceiptKey(id))
                .isEmpty());
    member.crash();

    // A majority without this owner supplies the successor's rows.
    dropMessages(Messages.RANGE_REPLY.or(Messages.DELTA_REPLY).and(Messages.matchSenders(owner)));
    runSeconds(1);
    owner.setDiskFull(true);
    startCommit(createCheckedPut("9"));
    waitUntil(() -> !cluster.getDecisionOwners(id).contains(owner));
    owner.setDiskFull(false);
    runSeconds(2);
    removeNetworkFaults();
    cluster.runFor(SETTLE_BOUND);
    Outcome outcome = addClient().startPeekOutcome(id).awaitResult();

    assertThat(resolveOutcome(id)).isEqualTo(Outcome.ABORTED);
    assertThat(outcome).isEqualTo(Outcome.ABORTED);
  }
}
